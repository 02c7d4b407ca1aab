package com.nightjar.skyway.model;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where and when an airborne flight starts to leave a freeze. For {@link #DURATION}, the freezes
 * that cover this cell, layer and time do not bind the plan, and nor do those over {@code current}.
 *
 * @param current where the aircraft is when it amends a version that already has this exit
 */
public record FreezeExit(long cell, int layer, long timeNanos, @Nullable Position current) {
  public static final Duration DURATION = Duration.ofMinutes(10);

  /** How far the time of a position may be from the service time. */
  private static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofSeconds(30);

  /** Where an aircraft is at one time. */
  public record Position(long cell, int layer, long timeNanos) {
    private static Position readFrom(BinaryReader reader) {
      return new Position(reader.readVarint(), reader.readInt(), reader.readVarint());
    }

    private void writeTo(BinaryWriter writer) {
      writer.writeVarint(cell).writeVarint(layer).writeVarint(timeNanos);
    }

    private boolean isUnder(Constraint.Freeze freeze, Airspace airspace) {
      return isIn(freeze.cells(), freeze.layerMask())
          && freeze.coversSlot(getSlot(airspace), airspace);
    }

    private boolean isReservedBy(Plan flight, Airspace airspace) {
      return flight.reservations().stream()
          .anyMatch(reservation ->
              isIn(reservation.cells(), reservation.layerMask())
                  && airspace.overlapsSlot(reservation.window(), getSlot(airspace)));
    }

    private boolean isIn(CellSet cells, long layerMask) {
      return cells.contains(cell) && (layerMask >>> layer & 1) != 0;
    }

    private long getSlot(Airspace airspace) {
      return airspace.getStartSlot(new Window(timeNanos, timeNanos + 1));
    }

    private String formatPosition() {
      return "cell %s, layer %d, time %s"
          .formatted(Cells.formatCell(cell), layer, PlanValidator.formatTime(timeNanos));
    }
  }

  /** Creates an exit without a current position. */
  public FreezeExit(long cell, int layer, long timeNanos) {
    this(cell, layer, timeNanos, null);
  }

  /**
   * Checks that the exit of {@code plan} starts where one of its {@code targets} is airborne, and
   * that it does not prolong an earlier exit.
   */
  public static void validateExit(Plan plan, List<Plan> targets, long nowNanos, Airspace airspace) {
    FreezeExit exit = plan.options().exit();
    for (Plan target : targets) {
      if (target.options().exit() instanceof FreezeExit earlier
          && !earlier.isStatedBy(plan)
          && !plan.reservations().isEmpty()
          && nowNanos < earlier.getExpiryNanos(airspace)) {
        throw RequestException.createInvalid(
            "a plan in replaces has the exit %s, expected the same exit in its amendments until %s; state a later position as exit.current",
            earlier.getOrigin().formatPosition(),
            PlanValidator.formatTime(earlier.getExpiryNanos(airspace)));
      }
    }
    if (exit != null) {
      List<Plan> anchors =
          targets.stream().filter(target -> target.units() >= plan.units()).toList();
      exit.validateOrigin(anchors, plan.units(), nowNanos, airspace);
      exit.validateCurrent(anchors, nowNanos, airspace);
    }
  }

  private void validateOrigin(List<Plan> targets, int units, long nowNanos, Airspace airspace) {
    if (targets.stream()
        .noneMatch(target -> isStatedBy(target) || getOrigin().isReservedBy(target, airspace))) {
      throw RequestException.createInvalid(
          "exit is %s, expected a triple that a plan in replaces reserves with at least %d units",
          getOrigin().formatPosition(), units);
    }
    if (timeNanos > nowNanos + MAX_CLOCK_DIFFERENCE.toNanos()) {
      throw RequestException.createInvalid(
          "exit.time is %s, more than the limit of %d seconds ahead",
          PlanValidator.formatTime(timeNanos), MAX_CLOCK_DIFFERENCE.toSeconds());
    }
  }

  /**
   * Without the bound on the time, a triple that is booked for another day would open its freeze.
   */
  private void validateCurrent(List<Plan> targets, long nowNanos, Airspace airspace) {
    if (!(current instanceof Position position)) {
      return;
    }
    if (Math.abs(position.timeNanos() - nowNanos) > MAX_CLOCK_DIFFERENCE.toNanos()) {
      throw RequestException.createInvalid(
          "exit.current.time is %s, expected a time within %d seconds of %s",
          PlanValidator.formatTime(position.timeNanos()),
          MAX_CLOCK_DIFFERENCE.toSeconds(),
          PlanValidator.formatTime(nowNanos));
    }
    if (targets.stream()
        .noneMatch(target -> isStatedBy(target) && position.isReservedBy(target, airspace))) {
      throw RequestException.createInvalid(
          "exit.current is %s, expected a triple that a plan in replaces with the same exit reserves",
          position.formatPosition());
    }
  }

  static FreezeExit readFrom(BinaryReader reader, boolean hasCurrent) {
    Position origin = Position.readFrom(reader);
    return new FreezeExit(
        origin.cell(),
        origin.layer(),
        origin.timeNanos(),
        hasCurrent ? Position.readFrom(reader) : null);
  }

  void writeTo(BinaryWriter writer) {
    listPositions().forEach(position -> position.writeTo(writer));
  }

  public FreezeExit withCurrent(@Nullable Position position) {
    return new FreezeExit(cell, layer, timeNanos, position);
  }

  public Position getOrigin() {
    return new Position(cell, layer, timeNanos);
  }

  /** Returns the origin, and then {@link #current} if it is present. */
  public List<Position> listPositions() {
    return current == null ? List.of(getOrigin()) : List.of(getOrigin(), current);
  }

  public Window getWindow() {
    return new Window(timeNanos, timeNanos + DURATION.toNanos());
  }

  /**
   * Returns the time until which every amendment of the flight must state this exit. By then, an
   * exit that starts in the last slot of this one has ended too.
   */
  public long getExpiryNanos(Airspace airspace) {
    return airspace.alignWindow(getWindow()).endNanos() + DURATION.toNanos();
  }

  /**
   * Returns whether a plan with {@code annotations} may reserve the cells of {@code freeze} in
   * {@code slot}.
   */
  public boolean passesFreeze(
      Constraint.Freeze freeze, long slot, PlanAnnotations annotations, Airspace airspace) {
    return airspace.overlapsSlot(getWindow(), slot)
        && (startsUnder(freeze, airspace)
            || annotations.exitFreezeWindows().contains(freeze.window()));
  }

  public boolean startsUnder(Constraint.Freeze freeze, Airspace airspace) {
    return listPositions().stream().anyMatch(position -> position.isUnder(freeze, airspace));
  }

  private boolean isStatedBy(Plan plan) {
    return plan.options().exit() instanceof FreezeExit other
        && getOrigin().equals(other.getOrigin());
  }
}
