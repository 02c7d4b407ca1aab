package com.nightjar.skyway.model;

import java.time.Duration;
import java.util.List;

/**
 * Where and when an airborne flight starts to leave a freeze. For {@link #DURATION}, the freezes
 * that cover this cell, layer and time do not bind the plan.
 */
public record FreezeExit(long cell, int layer, long timeNanos) {
  public static final Duration DURATION = Duration.ofMinutes(10);

  /** How far a client's clock may be ahead. */
  private static final Duration MAX_LEAD = Duration.ofSeconds(30);

  /**
   * Checks that the exit of {@code plan} starts where one of its {@code targets} is airborne, and
   * that it does not prolong an earlier exit.
   */
  public static void validateExit(Plan plan, List<Plan> targets, long nowNanos, Airspace airspace) {
    FreezeExit exit = plan.options().exit();
    boolean isAnchored = false;
    for (Plan target : targets) {
      FreezeExit earlier = target.options().exit();
      if (earlier != null
          && !earlier.equals(exit)
          && !plan.reservations().isEmpty()
          && !plan.isEmergency()) {
        earlier.requireLapsed(nowNanos, airspace);
      }
      isAnchored |=
          exit != null
              && target.units() >= plan.units()
              && (exit.equals(earlier) || exit.isReservedBy(target, airspace));
    }
    if (exit != null && !isAnchored) {
      throw RequestException.createInvalid(
          "exit is %s, expected a triple that a plan in replaces reserves with at least %d units",
          exit.formatExit(), plan.units());
    }
    if (exit != null && exit.timeNanos > nowNanos + MAX_LEAD.toNanos()) {
      throw RequestException.createInvalid(
          "exit.time is %s, more than the limit of %d seconds ahead",
          PlanValidator.formatTime(exit.timeNanos), MAX_LEAD.toSeconds());
    }
  }

  static FreezeExit readFrom(BinaryReader reader) {
    return new FreezeExit(reader.readVarint(), reader.readInt(), reader.readVarint());
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarint(cell).writeVarint(layer).writeVarint(timeNanos);
  }

  public Window getWindow() {
    return new Window(timeNanos, timeNanos + DURATION.toNanos());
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
    return startsIn(freeze.cells(), freeze.layerMask())
        && freeze.coversSlot(airspace.getStartSlot(getWindow()), airspace);
  }

  private boolean isReservedBy(Plan flight, Airspace airspace) {
    long slot = airspace.getStartSlot(getWindow());
    return flight.reservations().stream()
        .anyMatch(reservation ->
            startsIn(reservation.cells(), reservation.layerMask())
                && airspace.overlapsSlot(reservation.window(), slot));
  }

  /** After that time, an exit that starts in the last slot of this one has ended too. */
  private void requireLapsed(long nowNanos, Airspace airspace) {
    long lapseNanos = airspace.alignWindow(getWindow()).endNanos() + DURATION.toNanos();
    if (nowNanos < lapseNanos) {
      throw RequestException.createInvalid(
          "a plan in replaces has the exit %s, expected the same exit in its amendments until %s",
          formatExit(), PlanValidator.formatTime(lapseNanos));
    }
  }

  private String formatExit() {
    return "cell %s, layer %d, time %s"
        .formatted(Cells.formatCell(cell), layer, PlanValidator.formatTime(timeNanos));
  }

  private boolean startsIn(CellSet cells, long layerMask) {
    return cells.contains(cell) && (layerMask >>> layer & 1) != 0;
  }
}
