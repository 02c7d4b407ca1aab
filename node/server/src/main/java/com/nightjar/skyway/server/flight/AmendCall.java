package com.nightjar.skyway.server.flight;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.importer.CoordinateConverter;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call to amend a flight.
 *
 * @param request if there are {@code coordinates}, it is a diversion that lacks its reservations
 */
public record AmendCall(
    AmendRequest request, @Nullable JsonNode coordinates, ImportOptions options, int coverVersion) {
  private static final List<String> CHANGE_FIELDS =
      List.of("shift_seconds", "release_after", "reservations", "coordinates");
  private static final List<String> FIELDS =
      Stream.of(
              List.of("as_of", "exit", "reference", "starts_in_air"),
              CHANGE_FIELDS,
              CoordinateFields.OPTION_NAMES)
          .flatMap(List::stream)
          .toList();

  /** Returns the change of a request, which must state exactly one. */
  public static AmendRequest.Change selectChange(
      @Nullable Long shiftSeconds,
      @Nullable Instant releaseAfter,
      List<Reservation> reservations,
      boolean hasCoordinates,
      boolean startsInAir) {
    long changeCount =
        Stream.of(
                shiftSeconds != null, releaseAfter != null, !reservations.isEmpty(), hasCoordinates)
            .filter(Boolean::booleanValue)
            .count();
    if (changeCount != 1) {
      throw RequestException.createInvalid(
          "the request has %d changes, expected exactly one of %s",
          changeCount, String.join(", ", CHANGE_FIELDS));
    }
    if (startsInAir && (shiftSeconds != null || releaseAfter != null)) {
      throw RequestException.createInvalid(
          "starts_in_air is true, expected reservations or coordinates");
    }
    if (shiftSeconds != null) {
      return new AmendRequest.Shift(shiftSeconds);
    }
    return releaseAfter != null
        ? new AmendRequest.Release(releaseAfter)
        : new AmendRequest.Diversion(reservations, startsInAir);
  }

  /** Returns the request with the reservations that cover its coordinates, if it has any. */
  AmendRequest convertCoordinates(Airspace airspace) {
    if (coordinates == null || !(request.change() instanceof AmendRequest.Diversion diversion)) {
      return request;
    }
    CoordinateConverter.Result result =
        CoordinateConverter.convertToReservations(
            coordinates, airspace, options.withStartInAir(diversion.startsInAir()));
    return request.withChange(
        new AmendRequest.Diversion(result.reservations(), diversion.startsInAir()));
  }

  public static AmendCall readCall(JsonInput input, PlanReader planReader) throws IOException {
    long asOfNanos = 0;
    Long shiftSeconds = null;
    Instant releaseAfter = null;
    List<Reservation> reservations = List.of();
    boolean startsInAir = false;
    FreezeExit exit = null;
    String reference = null;
    CoordinateFields route = new CoordinateFields();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "as_of" -> asOfNanos = input.readTimeNanos();
        case "shift_seconds" ->
            shiftSeconds =
                input.readLong(-PlanValidator.MAX_FUTURE_SECONDS, PlanValidator.MAX_FUTURE_SECONDS);
        case "release_after" -> releaseAfter = Instant.EPOCH.plusNanos(input.readTimeNanos());
        case "reservations" -> reservations = input.readList(planReader::readReservation);
        case "starts_in_air" -> startsInAir = input.readBoolean();
        case "exit" -> exit = planReader.readExit(input);
        case "reference" -> reference = input.readString();
        default -> route.readField(fields.getName(), input);
      }
    }
    fields.requireFields(List.of("as_of"));
    AmendRequest.Change change =
        selectChange(
            shiftSeconds, releaseAfter, reservations, route.getCoordinates() != null, startsInAir);
    return new AmendCall(
        new AmendRequest(Instant.EPOCH.plusNanos(asOfNanos), change, exit, reference),
        route.getCoordinates(),
        route.toOptions(),
        route.getCoverVersion());
  }
}
