package com.nightjar.skyway.bench.features;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The cases for the calls of docs/api.md. */
public record FeatureBenchmark(
    SkywayClient client, FeatureFixture fixture, CallTimer<ServiceInterface> timer) {
  private static final int LARGE_COUNT = PlanSize.MAX_SMALL_PLAN_SIZE;
  private static final int PAGE_SIZE = 1000;
  private static final int READ_SLOT_COUNT = 10;

  public void measureFeatures() throws IOException, InterruptedException {
    measureListing();
    for (int size : List.of(1, LARGE_COUNT)) {
      measureFlight(size);
    }
    for (int size : List.of(1, PlanValidator.MAX_REPLACES_COUNT)) {
      timer.measureCall(
          "cancel",
          "plans: " + size,
          PlanStatus.ADMITTED,
          () -> {
            Plan plan =
                fixture.createCancellation(fixture.saveFlights(size, fixture.takeWindow(1)));
            return service -> service.submitPlan(plan);
          });
    }
    for (int size : List.of(1, LARGE_COUNT)) {
      timer.measureCall(
          "reopen area",
          "cells: " + size,
          PlanStatus.ADMITTED,
          () -> {
            Plan plan =
                fixture.createCancellation(
                    List.of(fixture.saveFreeze(size, fixture.takeWindow(1))));
            return service -> service.submitPlan(plan);
          });
    }
    measureOccupancy(1, 1);
    measureOccupancy(LARGE_COUNT, READ_SLOT_COUNT);
    // Constraints come last, because they cover the slots of the other cases.
    measureConstraints(1, 1);
    measureConstraints(LARGE_COUNT, 7 * 24);
    // An inquiry would list them, so later cases take later slots.
    fixture.takeWindow((int) Duration.ofDays(8).dividedBy(fixture.getDuration(1)));
  }

  private void measureListing() throws IOException, InterruptedException {
    String start = client.readState().appliedSet().through();
    Window window = fixture.takeWindow(1);
    fixture.saveFlights(LARGE_COUNT, window);
    List<String> positions = new ClientInterface(client).listPlans(start, LARGE_COUNT, false);
    for (int size : List.of(10, LARGE_COUNT)) {
      timer.measureCall(
          "list",
          "plans: " + size,
          positions.subList(0, size),
          () -> service -> service.listPlans(start, size, false));
      timer.measureCall(
          "list with content",
          "plans: " + size,
          positions.subList(0, size),
          () -> service -> service.listPlans(start, size, true));
      timer.measureCall(
          "replay feed",
          "plans: " + size,
          positions.get(size - 1),
          () -> service -> service.readFeed(start, size));
    }
    timer.measureCall(
        "page listing",
        "10 pages of " + PAGE_SIZE,
        positions.getLast(),
        () ->
            service -> {
              String after = start;
              for (int page = 0; page < LARGE_COUNT / PAGE_SIZE; page++) {
                after = service.listPlans(after, PAGE_SIZE, false).getLast();
              }
              return after;
            });
    for (int size : List.of(1, PAGE_SIZE)) {
      AreaRequest area = new AreaRequest(fixture.getCells(size), window);
      timer.measureCall(
          "active plans", "plans: " + size, size, () -> service -> service.listActivePlans(area));
    }
    timer.measureCall(
        "state", "-", true, () -> service -> service.readAdmittedCount() >= LARGE_COUNT);
  }

  private void measureFlight(int tripleCount) throws IOException, InterruptedException {
    String input = "triples: " + tripleCount;
    CellSet cells = fixture.getCells(tripleCount);
    timer.measureCall(
        "submit",
        input,
        PlanStatus.ADMITTED,
        () -> {
          Plan plan = fixture.createFlight(cells, fixture.takeWindow(1));
          return service -> service.submitPlan(plan);
        });
    Plan plan = fixture.createFlight(cells, fixture.takeWindow(1));
    timer.measureCall(
        "check", input, PlanStatus.ADMITTED, () -> service -> service.checkPlan(plan));
    PlanId id = fixture.savePlan(plan).id();
    timer.measureCall(
        "resubmit", input, PlanStatus.ADMITTED, () -> service -> service.submitPlan(plan));
    timer.measureCall(
        "read plan", input, PlanStatus.ADMITTED, () -> service -> service.readPlan(id));
    timer.measureCall(
        "find plan",
        input,
        1,
        () -> service -> service.findPlans(fixture.getOperator(), plan.reference()));
    timer.measureCall("explain", input, id.toString(), () -> service -> service.explainPlan(id));
  }

  private void measureOccupancy(int cellCount, int slotCount)
      throws IOException, InterruptedException {
    CellSet cells = fixture.getCells(cellCount);
    List<Window> slots = Stream.generate(() -> fixture.takeWindow(1)).limit(slotCount).toList();
    fixture.savePlans(slots.stream().map(slot -> fixture.createFlight(cells, slot)).toList());
    AreaRequest area =
        new AreaRequest(
            cells, new Window(slots.getFirst().startNanos(), slots.getLast().endNanos()));
    timer.measureCall(
        "occupancy",
        "entries: " + cellCount * slotCount,
        cellCount * slotCount,
        () -> service -> service.readOccupancy(area));
  }

  private void measureConstraints(int cellCount, int hourCount)
      throws IOException, InterruptedException {
    long nowSeconds = Instant.now().getEpochSecond();
    Window window = Window.ofSeconds(nowSeconds + 3600, nowSeconds + 3600L * (1 + hourCount));
    CellSet cells = fixture.getCells(cellCount);
    Map<String, Constraint> constraints = new LinkedHashMap<>();
    constraints.put(
        "capacity cap",
        new Constraint.CapacityCap(window, cells, client.getAirspace().getAllLayersMask(), 3));
    constraints.put("noise cap", new Constraint.NoiseCap(window, cells, 70));
    constraints.put("freeze", new Constraint.Freeze(window, cells));
    for (Map.Entry<String, Constraint> entry : constraints.entrySet()) {
      List<Plan> plans = new ArrayList<>();
      timer.measureCall(
          entry.getKey(),
          "cells: %d, hours: %d".formatted(cellCount, hourCount),
          PlanStatus.ADMITTED,
          () -> {
            Plan plan = fixture.createOrder(entry.getValue());
            plans.add(plan);
            return service -> service.submitPlan(plan);
          });
      // Cancelling them leaves the area free for another run.
      fixture.savePlans(List.of(fixture.createCancellation(fixture.savePlans(plans))));
    }
  }
}
