package com.nightjar.skyway.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RequestTime;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The calls on a saved closure that take several requests. */
final class ClosureCalls {
  private ClosureCalls() {}

  static SubmitAnswer changePermits(SkywayClient client, PlanId id, UnaryOperator<Permits> edit) {
    PlanAnswer closure = readActiveVersion(client, id);
    Plan plan = Objects.requireNonNull(closure.plan());
    List<Constraint> remaining = listRemainingConstraints(client, plan);
    // A zone's next activation takes the permits of its ended closure.
    if (remaining.isEmpty() && plan.reference().startsWith(ZoneSync.REFERENCE_PREFIX)) {
      remaining = plan.constraints();
    }
    if (plan.isFlight() || remaining.stream().noneMatch(Constraint.Freeze.class::isInstance)) {
      throw RequestException.createInvalid(
          "plan %s is no closure, expected a freeze that has not ended and no reservations",
          closure.id());
    }
    List<Constraint> edited = Closures.editPermits(remaining, edit);
    return edited.equals(remaining)
        ? new SubmitAnswer(
            closure.id(),
            closure.status(),
            true,
            closure.position(),
            closure.session(),
            null,
            null,
            null,
            closure.originalId())
        : client.submitPlan(
            plan.withEffects(List.of(), edited, List.of(closure.id()))
                .withOptions(Plan.Options.DEFAULT));
  }

  static List<ListedPlan> listCoveredFlights(SkywayClient client, PlanId id) {
    Plan plan = Objects.requireNonNull(readActiveVersion(client, id).plan());
    if (Closures.listClosures(plan).isEmpty()) {
      throw RequestException.createInvalid(
          "plan %s is no closure, expected a freeze or a capacity cap of 0", id);
    }
    Plan remaining = plan.withEffects(List.of(), listRemainingConstraints(client, plan), List.of());
    // A request cannot state an open end, and no flight is booked beyond this one.
    long endNanos =
        TimeUnit.SECONDS.toNanos(
            client.readServiceTime().getEpochSecond()
                + PlanValidator.MAX_FUTURE_SECONDS
                + PlanValidator.MAX_PAST_SECONDS);
    if (!(remaining.findEnclosingWindow() instanceof Window closed)
        || closed.startNanos() >= endNanos) {
      return List.of();
    }
    Window window = new Window(closed.startNanos(), Math.min(closed.endNanos(), endNanos));
    List<Constraint.CellConstraint> closures = Closures.listClosures(remaining);
    Airspace airspace = client.getAirspace();
    return closures.isEmpty()
        ? List.of()
        : client
            .listActivePlans(PlanParts.listCells(remaining), window, AreaSelection.CELLS)
            .stream()
            .filter(listed ->
                closures.stream()
                    .anyMatch(closure ->
                        Closures.coversFlight(
                            closure, Objects.requireNonNull(listed.plan()), airspace)))
            .toList();
  }

  static ZoneSync prepareZoneSync(
      SkywayClient client,
      String operator,
      String source,
      List<PublishedZone> zones,
      Instant asOf) {
    String token = client.getSession().getToken();
    long session = token.isEmpty() ? Positions.ORIGIN : Positions.parsePosition("session", token);
    return new ZoneSync(
        new SyncService(client), operator, source, zones, RequestTime.of(asOf, session));
  }

  private static PlanAnswer readActiveVersion(SkywayClient client, PlanId id) {
    PlanAnswer answer = client.readPlan(id);
    while (answer.current() instanceof PlanId current && !current.equals(PlanId.REDACTED)) {
      answer = client.readPlan(current);
    }
    if (!Boolean.TRUE.equals(answer.active())) {
      throw new RequestException(
          ErrorCode.NOT_FOUND, "plan %s has no active version".formatted(id));
    }
    return answer;
  }

  private static List<Constraint> listRemainingConstraints(SkywayClient client, Plan plan) {
    Airspace airspace = client.getAirspace();
    return Amendments.clipConstraints(
        plan.constraints(),
        airspace.getSlotStartNanos(
            airspace.getStartSlot(client.readServiceTime().getEpochSecond())));
  }

  /** The calls of a {@link ZoneSync} that runs in the client. */
  record SyncService(SkywayClient client) implements ZoneSync.Service {
    @Override
    public Airspace getAirspace() {
      return client.getAirspace();
    }

    @Override
    public Instant readServiceTime() {
      return client.readServiceTime();
    }

    @Override
    public ClusterVersion readClusterVersion() {
      return ClusterVersion.findNearest(
          client.readJson("/v1/status", JsonNode.class).at("/cluster_version/active").asInt());
    }

    @Override
    public ListingAnswer listUnreplacedPlans(
        String operator, String referencePrefix, @Nullable String after) {
      return client.listUnreplacedPlans(operator, referencePrefix, after);
    }

    @Override
    public ListingAnswer listAdmittedPlans(
        String operator, String referencePrefix, @Nullable String after) {
      return client.listAdmittedPlans(operator, referencePrefix, after);
    }

    @Override
    public PlanAnswer readPlan(PlanId id) {
      return client.readPlan(id);
    }

    @Override
    public @Nullable SubmitAnswer submitUnlessReplaced(Plan plan) {
      try {
        return client.submitPlan(plan);
      } catch (InactivePlanException _) {
        return null;
      }
    }
  }
}
