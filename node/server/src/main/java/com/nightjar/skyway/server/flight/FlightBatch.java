package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.FlightBatchAnswer;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.admission.RequestCost;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.service.ApiServices;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request to file several flights. It has no identity: each flight is filed as its own request
 * would be, so it books once however the flights are resent or regrouped.
 */
public final class FlightBatch {

  private static final int RESPONSE_BYTES_PER_CELL = 18;
  private static final List<String> FIELDS = List.of("flights");

  private final ApiServices services;
  private final RequestContext context;
  private final List<CompletableFuture<FlightAnswer>> conversions = new ArrayList<>();
  private final Set<List<String>> labels = new HashSet<>();
  private long cellCount;

  public FlightBatch(ApiServices services, RequestContext context) {
    this.services = services;
    this.context = context;
  }

  /** Returns a parser for each flight, so that an invalid one does not fail the others. */
  public static List<Supplier<FlightRequest>> readRequests(JsonInput input, PlanReader planReader)
      throws IOException {
    List<byte[]> flights = List.of();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      flights = input.readList(JsonInput::readDocumentBytes, FlightBatchAnswer.MAX_FLIGHT_COUNT);
    }
    fields.requireFields(FIELDS);
    return flights.stream()
        .<Supplier<FlightRequest>>map(json ->
            () ->
                JsonInput.parseDocument(
                    json, flight -> FlightRequest.readRequest(flight, planReader)))
        .toList();
  }

  /**
   * Yields a result for each of {@code requests}. The future fails only before anything is saved.
   *
   * @param maxDelaySeconds null to file each flight as it is, and wait {@code waitMillis}
   */
  public CompletableFuture<FlightBatchAnswer> submitFlights(
      List<Supplier<FlightRequest>> requests, @Nullable Long maxDelaySeconds, long waitMillis) {
    context.caller().authorizeReading();
    if (requests.isEmpty()) {
      throw RequestException.createInvalid("flights is empty, expected at least one flight");
    }
    PlanValidator.requireLimit("flights", requests.size(), FlightBatchAnswer.MAX_FLIGHT_COUNT);
    services.flights().validateMaxDelay(maxDelaySeconds);
    services
        .admission()
        .chargeCaller(
            context.caller(), RequestCost.estimateBatch(requests.size()), context.isUrgent());
    return Futures.visitAll(requests.iterator(), this::convertFlight)
        .thenComposeAsync(
            _ -> fileFlights(maxDelaySeconds, waitMillis), services.workers().getExecutor(context));
  }

  private CompletableFuture<Boolean> convertFlight(Supplier<FlightRequest> request) {
    FlightService flights = services.flights();
    // If the batches of an overload took turns, none would finish before its timeout.
    conversions.add(
        flights.runConversion(
            context,
            /* isContinuation= */ !conversions.isEmpty(),
            () -> flights.convertRequest(request.get())));
    return conversions
        .getLast()
        .handle((flight, _) -> {
          if (flight != null) {
            checkBatchLimits(flight.plan());
          }
          return true;
        });
  }

  private void checkBatchLimits(Plan plan) {
    if (!labels.add(List.of(plan.operator(), plan.reference()))) {
      throw RequestException.createInvalid(
          "flights[%d] repeats the reference \"%s\", expected one for each flight",
          conversions.size() - 1, plan.reference());
    }
    cellCount += FlightBatchAnswer.countCells(plan);
    if (cellCount > FlightBatchAnswer.MAX_CELL_COUNT) {
      throw RequestException.createLimitExceeded(
          "the first %d flights list more than the limit of %d cells; send smaller batches",
          conversions.size(), FlightBatchAnswer.MAX_CELL_COUNT);
    }
    context.reserveResponse(cellCount * RESPONSE_BYTES_PER_CELL);
  }

  private CompletableFuture<FlightBatchAnswer> fileFlights(
      @Nullable Long maxDelaySeconds, long waitMillis) {
    List<CompletableFuture<FlightBatchAnswer.Result>> results = new ArrayList<>();
    for (CompletableFuture<FlightAnswer> conversion : conversions) {
      RequestContext item = context.createItem();
      results.add(
          services
              .refusals()
              .runOperation(
                  item,
                  () ->
                      conversion.thenCompose(flight ->
                          services.flights().fileFlight(item, flight, maxDelaySeconds, waitMillis)))
              .thenApply(flight -> new FlightBatchAnswer.Result(flight, null))
              .exceptionally(failure ->
                  new FlightBatchAnswer.Result(
                      null, ErrorAnswer.of(Failures.getRequestException(failure)).error())));
    }
    services.replica().flushRequests();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            new FlightBatchAnswer(results.stream().map(CompletableFuture::resultNow).toList()));
  }
}
