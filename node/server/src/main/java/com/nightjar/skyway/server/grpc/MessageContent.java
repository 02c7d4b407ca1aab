package com.nightjar.skyway.server.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import com.nightjar.skyway.model.Window;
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
      case SkywayProto.SubmitRequest submit ->
          isUrgentWrite(
              summarizePlan(submit.getPlan()),
              submit.getPlan().getReservationsList(),
              "",
              Timestamp.getDefaultInstance(),
              Timestamp.getDefaultInstance());
      case SkywayProto.FlightRequest flight ->
          isSubmission
              && isUrgentWrite(
                  summarizePlan(flight.getPlan()),
                  flight.getPlan().getReservationsList(),
                  flight.getCoordinates(),
                  flight.getStart(),
                  flight.getEnd());
      case SkywayProto.FlightBatchRequest batch ->
          batch.getFlightsList().stream()
              .allMatch(flight -> new MessageContent(flight, isSubmission).isUrgent());
      case SkywayProto.AmendRequest amend ->
          isUrgentWrite(
              new WriteSummary(
                  /* hasTarget= */ true, /* isEmergency= */ false, /* isIntervention= */ true),
              amend.getReservationsList(),
              amend.getCoordinates(),
              amend.getStart(),
              amend.getEnd());
      default -> false;
    };
  }

  @Override
  public boolean isRetiming() {
    return message instanceof SkywayProto.AmendRequest amend
        && amend.getReservationsCount() == 0
        && amend.getCoordinates().isEmpty();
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

  private static WriteSummary summarizePlan(SkywayProto.Plan plan) {
    return new WriteSummary(
        plan.getReplacesCount() > 0,
        plan.getEmergency(),
        plan.getUnlessStarted()
            || plan.getConstraintsList().stream().anyMatch(MessageContent::isClosure));
  }

  private static boolean isClosure(SkywayProto.Constraint constraint) {
    return !constraint.hasNoiseCap() && constraint.getCapacityCap().getLimit() == 0;
  }

  /** {@code start} and {@code end} are those of {@code coordinates}, unless that is empty. */
  private static boolean isUrgentWrite(
      WriteSummary summary,
      List<SkywayProto.Reservation> reservations,
      String coordinates,
      Timestamp start,
      Timestamp end) {
    for (SkywayProto.Reservation reservation : reservations) {
      SkywayProto.Window window = reservation.getWindow();
      summary.addRoute(convertToNanos(window.getStart()), convertToNanos(window.getEnd()));
    }
    if (!coordinates.isEmpty()) {
      summary.addRoute(convertToNanos(start), convertToNanos(end));
    }
    return summary.isUrgent(Instant.now());
  }

  private static long convertToNanos(Timestamp time) {
    return time.getSeconds() > 0 && time.getSeconds() < Window.MAX_UNIX_SECONDS
        ? time.getSeconds() * Window.NANOS_PER_SECOND
        : WriteSummary.UNKNOWN_NANOS;
  }
}
