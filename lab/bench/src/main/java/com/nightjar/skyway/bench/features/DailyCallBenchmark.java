package com.nightjar.skyway.bench.features;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** The cases for the calls of docs/flights.md. */
public record DailyCallBenchmark(FeatureFixture fixture, CallTimer<ServiceInterface> timer) {
  private static final int LARGE_COUNT = PlanSize.MAX_SMALL_PLAN_SIZE;

  static final int LARGE_ZONE_COUNT = 1000;
  private static final int HUB_ORDER_COUNT = 200;
  private static final int HUB_SLOT_COUNT = 60;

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
      measureChanges(size);
    }
    for (int orderCount : List.of(1, HUB_ORDER_COUNT)) {
      measureHub(orderCount);
    }
    for (int zoneCount : List.of(1, LARGE_ZONE_COUNT)) {
      measureZoneSync(zoneCount);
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

  private void measureChanges(int cellCount) throws IOException, InterruptedException {
    CellSet cells = fixture.getCells(cellCount);
    timer.measureCall(
        "amend",
        "triples: " + cellCount,
        PlanStatus.ADMITTED,
        () -> {
          PlanId id = fixture.savePlan(fixture.createFlight(cells, fixture.takeWindow(1))).id();
          Window _ = fixture.takeWindow(1);
          return service ->
              service.shiftFlight(id, Instant.now(), fixture.getDuration(1).toSeconds());
        });
    timer.measureCall(
        "close area",
        "cells: " + cellCount,
        PlanStatus.ADMITTED,
        () -> {
          Plan closure = fixture.createOrder(new Constraint.Freeze(fixture.takeWindow(1), cells));
          return service -> service.closeArea(closure);
        });
  }

  /** All orders ask for the same triple. */
  private void measureHub(int orderCount) throws IOException, InterruptedException {
    timer.measureCall(
        "schedule a hub",
        "orders: " + orderCount,
        (long) orderCount,
        () -> {
          Window window = fixture.takeWindow(1);
          Window _ = fixture.takeWindow(HUB_SLOT_COUNT);
          List<Plan> orders =
              Stream.generate(() -> fixture.createFlight(fixture.getCells(1), window))
                  .limit(orderCount)
                  .toList();
          return service -> service.submitFlights(orders, fixture.getDuration(HUB_SLOT_COUNT));
        });
  }

  private void measureZoneSync(int zoneCount) throws IOException, InterruptedException {
    String file = fixture.formatZoneFile(zoneCount);
    timer.measureCall(
        "sync zones",
        "new zones: " + zoneCount,
        zoneCount,
        () -> {
          String source = fixture.takeSource();
          return service -> service.syncZones(fixture.getOperator(), source, file);
        });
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
