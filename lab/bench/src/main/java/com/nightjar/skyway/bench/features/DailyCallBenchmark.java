package com.nightjar.skyway.bench.features;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanSize;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The cases for the calls of docs/flights.md. */
public record DailyCallBenchmark(FeatureFixture fixture, CallTimer<ServiceInterface> timer) {
  private static final int LARGE_COUNT = PlanSize.MAX_SMALL_PLAN_SIZE;

  public void measureFeatures() throws IOException, InterruptedException {
    for (int pointCount : List.of(2, 1000)) {
      timer.measureCall(
          "file coordinates",
          "points: " + pointCount,
          PlanStatus.ADMITTED,
          () -> {
            FlightCoordinates route = fixture.createRoute(pointCount);
            return service -> service.submitRoute(route);
          });
    }
    measureAlternatives(10, 5);
    measureAlternatives(10, 1800);
    measureAlternatives(LARGE_COUNT, 30);
    for (int size : List.of(1, LARGE_COUNT)) {
      measureReads(size);
    }
    if (fixture.canQuarantine()) {
      measureQuarantine();
    }
  }

  private void measureAlternatives(int cellCount, int slotCount)
      throws IOException, InterruptedException {
    Plan flight = fixture.createBlockedFlight(cellCount, slotCount);
    Duration delay = fixture.getDuration(slotCount);
    timer.measureCall(
        "alternatives",
        "cells: %d, slots: %d".formatted(cellCount, slotCount),
        delay.toSeconds(),
        () -> service -> service.findDelaySeconds(flight, delay));
  }

  private void measureReads(int size) throws IOException, InterruptedException {
    AreaRequest area = new AreaRequest(fixture.getCells(size), fixture.takeWindow(1));
    fixture.saveFlights(size, area.window());
    timer.measureCall(
        "active flights",
        "plans: " + size,
        size,
        () -> service -> service.listActiveFlights(fixture.getOperator(), area.window()));
    timer.measureCall(
        "inquiry", "plans: " + size, size, () -> service -> service.listAreaHistory(area));
    PlanId id = fixture.saveStartedFlight(size);
    timer.measureCall(
        "clearance", "cells: " + size, true, () -> service -> service.confirmClearance(id));
  }

  private void measureQuarantine() throws IOException, InterruptedException {
    timer.measureCall(
        "review",
        "revision",
        PlanStatus.ADMITTED,
        () -> {
          PlanId id = fixture.saveQuarantinedPlans(1).getFirst().id();
          Plan revision = fixture.createFlight(fixture.getCells(1), fixture.takeWindow(1));
          return service -> service.revisePlan(id, revision);
        });
    for (int size : List.of(1, 1000)) {
      PlanId id = fixture.saveQuarantinedPlans(size).getLast().id();
      timer.measureCall(
          "quarantine queue",
          "plans: " + size,
          true,
          () -> service -> service.listQuarantineQueue().contains(id));
    }
  }
}
