package com.nightjar.skyway.server.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import com.nightjar.skyway.server.admission.RequestContent;
import com.nightjar.skyway.server.admission.WriteSummary;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;

/** Classifies a request for admission. */
record MessageContent(Message message, boolean isSubmission) implements RequestContent {
  @Override
  public int getByteCount() {
    return message.getSerializedSize();
  }

  @Override
  public boolean isUrgent() {
    return switch (message) {
      case SkywayProto.ClearanceRequest _, SkywayProto.CloseAreaRequest _ -> true;
      case SkywayProto.SubmitRequest submit -> isUrgentPlan(submit.getPlan(), List.of());
      case SkywayProto.FlightRequest flight ->
          isSubmission
              && isUrgentPlan(
                  flight.getPlan(), listStart(flight.getCoordinates(), flight.getStart()));
      case SkywayProto.AmendRequest amend ->
          isUrgentWrite(
              new WriteSummary(/* hasTarget= */ true, /* isEmergency= */ false)
                  .setChangesAirspace(true),
              amend.getReservationsList(),
              listStart(amend.getCoordinates(), amend.getStart()));
      default -> false;
    };
  }

  @Override
  public long findFirstCell() {
    List<SkywayProto.Reservation> reservations =
        switch (message) {
          case SkywayProto.SubmitRequest submit -> submit.getPlan().getReservationsList();
          case SkywayProto.FlightRequest flight -> flight.getPlan().getReservationsList();
          case SkywayProto.AmendRequest amend -> amend.getReservationsList();
          default -> List.of();
        };
    if (!reservations.isEmpty() && reservations.getFirst().getCellsCount() > 0) {
      try {
        return HexFormat.fromHexDigitsToLong(reservations.getFirst().getCells(0));
      } catch (IllegalArgumentException _) {
        // The request's validation reports it.
      }
    }
    return 0;
  }

  @Override
  public int computeFingerprint() {
    // The session and the request id may differ between the attempts of a plan.
    return (message instanceof SkywayProto.SubmitRequest submit ? submit.getPlan() : message)
        .hashCode();
  }

  private static boolean isUrgentPlan(SkywayProto.Plan plan, List<Instant> coordinateStarts) {
    return isUrgentWrite(
        new WriteSummary(plan.getReplacesCount() > 0, plan.getEmergency())
            .setChangesAirspace(plan.getConstraintsCount() > 0 || plan.getUnlessStarted()),
        plan.getReservationsList(),
        coordinateStarts);
  }

  private static boolean isUrgentWrite(
      WriteSummary summary,
      List<SkywayProto.Reservation> reservations,
      List<Instant> coordinateStarts) {
    reservations.forEach(
        reservation -> summary.addRoute(toInstant(reservation.getWindow().getStart())));
    coordinateStarts.forEach(summary::addRoute);
    return summary.isUrgent(Instant.now());
  }

  private static List<Instant> listStart(String coordinates, Timestamp start) {
    return coordinates.isEmpty() ? List.of() : List.of(toInstant(start));
  }

  /** An absent or invalid time counts as the far future. */
  private static Instant toInstant(Timestamp time) {
    return time.getSeconds() > 0 && time.getSeconds() < Instant.MAX.getEpochSecond()
        ? Instant.ofEpochSecond(time.getSeconds())
        : Instant.MAX;
  }
}
