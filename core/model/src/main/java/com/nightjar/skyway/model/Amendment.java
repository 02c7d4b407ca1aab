package com.nightjar.skyway.model;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a version of a flight records of the request that created it. The id includes it. With it, a
 * later change needs no earlier version.
 *
 * @param asOfNanos the request's {@code as_of}. The plan reserves no slot that had ended by then
 * @param shiftSeconds the request's {@code shift_seconds}, if it is a shift
 * @param releaseAfterNanos the request's {@code release_after}, if it is a release
 * @param startsInAir whether the route begins after the take-off, as that of a diversion in the air
 * @param passedRoute the unclipped reservations that begin before the slot of {@code asOfNanos}
 */
public record Amendment(
    long asOfNanos,
    @Nullable Long shiftSeconds,
    @Nullable Long releaseAfterNanos,
    boolean startsInAir,
    List<Reservation> passedRoute) {
  /** Sorts {@code passedRoute}, so that its order does not change the id. */
  public Amendment {
    passedRoute = passedRoute.stream().sorted().distinct().toList();
  }

  /** Returns the reservations of {@code plan} as they were before the passed slots were omitted. */
  public static List<Reservation> listRoute(Plan plan) {
    Amendment amendment = plan.options().amendment();
    if (amendment == null || amendment.passedRoute.isEmpty()) {
      return plan.reservations();
    }
    Set<Reservation> route = new LinkedHashSet<>(plan.reservations());
    // If any reservation was clipped, the plan starts where it was.
    if (plan.findFlightWindow() instanceof Window window) {
      Amendments.clipReservations(
              amendment.passedRoute, Window.createOpenEnded(window.startNanos()))
          .forEach(route::remove);
    }
    route.addAll(amendment.passedRoute);
    return List.copyOf(route);
  }

  static Amendment readFrom(BinaryReader reader) {
    long asOfNanos = reader.readVarint();
    return new Amendment(
        asOfNanos,
        reader.readOptional(BinaryReader::readSignedVarint),
        reader.readOptional(BinaryReader::readSignedVarint),
        reader.readBoolean(),
        reader.readList(_ ->
            new Reservation(
                CellSet.readFrom(reader),
                reader.readVarint(),
                new Window(
                    asOfNanos + reader.readSignedVarint(),
                    asOfNanos + reader.readSignedVarint()))));
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarint(asOfNanos)
        .writeOptional(shiftSeconds, (value, _) -> writer.writeSignedVarint(value))
        .writeOptional(releaseAfterNanos, (value, _) -> writer.writeSignedVarint(value))
        .writeBoolean(startsInAir)
        .writeList(
            passedRoute,
            (reservation, _) -> {
              reservation.cells().writeTo(writer);
              writer
                  .writeVarint(reservation.layerMask())
                  .writeSignedVarint(reservation.window().startNanos() - asOfNanos)
                  .writeSignedVarint(reservation.window().endNanos() - asOfNanos);
            });
  }
}
