package com.nightjar.skyway.bench.features;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Calls a node through the Java client, which the caller closes. */
public record ClientInterface(SkywayClient client) implements ServiceInterface {

  @Override
  public PlanStatus submitPlan(Plan plan) {
    return client.submitPlan(plan).status();
  }

  @Override
  public PlanStatus checkPlan(Plan plan) {
    return client.checkPlan(plan).status();
  }

  @Override
  public PlanStatus readPlan(PlanId id) {
    return client.readPlan(id).status();
  }

  @Override
  public int findPlans(String operator, String reference) {
    return client.findPlans(operator, reference).size();
  }

  @Override
  public int readOccupancy(AreaRequest area) {
    return client.readOccupancy(area.cells(), area.window()).entries().size();
  }

  @Override
  public int listActivePlans(AreaRequest area) {
    return client.listActivePlans(area.cells(), area.window()).size();
  }

  @Override
  public List<String> listPlans(String after, int limit, boolean includesPlans) {
    return client.listPlans(after, limit, includesPlans).plans().stream()
        .map(ListedPlan::position)
        .toList();
  }

  @Override
  public String readFeed(String after, int planCount) throws InterruptedException {
    try (Feed feed = client.openFeed(after)) {
      int remainingCount = planCount;
      while (true) {
        FeedEvent event = Objects.requireNonNull(feed.takeEvent());
        if (event.plan() != null && --remainingCount == 0) {
          return event.position();
        }
      }
    }
  }

  @Override
  public PlanStatus submitRoute(FlightCoordinates route) {
    return submitPlan(client.convertFlight(route).plan());
  }

  @Override
  public long submitFlights(List<Plan> flights, Duration maxDelay) {
    return client.submitFlights(flights, maxDelay).stream()
        .filter(answer ->
            Objects.requireNonNull(answer.join().verdict()).status() == PlanStatus.ADMITTED)
        .count();
  }

  @Override
  public PlanStatus shiftFlight(PlanId id, Instant asOf, long shiftSeconds) {
    return client.amendPlan(id, AmendRequest.ofShift(asOf, shiftSeconds)).status();
  }

  @Override
  public PlanStatus closeArea(Plan closure) {
    return client.closeArea(closure).status();
  }

  /** The Java client imports a file by itself, as the command does. */
  @Override
  public @Nullable Integer syncZones(String operator, String source, String file) {
    return null;
  }

  @Override
  public long findDelaySeconds(Plan flight, Duration maxDelay) {
    return Objects.requireNonNull(client.findAlternatives(flight, maxDelay).delay()).delaySeconds();
  }

  @Override
  public int listActiveFlights(String operator, Window window) {
    return client.listActiveFlights(operator, window).size();
  }

  @Override
  public boolean confirmClearance(PlanId id) {
    return client.confirmClearance(id).cleared();
  }

  @Override
  public int listAreaHistory(AreaRequest area) {
    return client.listAreaHistory(area.cells(), area.window(), /* isHeldOnly= */ false).size();
  }

  @Override
  public List<PlanId> listQuarantineQueue() {
    return client.listQuarantineQueue().stream().map(ListedPlan::id).toList();
  }

  @Override
  public PlanStatus revisePlan(PlanId id, Plan revision) {
    return Objects.requireNonNull(client.reviewPlan(id, revision).revision()).status();
  }

  @Override
  public long readAdmittedCount() {
    return client.readState().admitted();
  }

  @Override
  public String explainPlan(PlanId id) {
    return client.readJson("/v1/plans/" + id + "/explanation", JsonNode.class).path("id").asText();
  }

  @Override
  public void close() {}
}
