package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.PromiseViolation.requirePromise;

import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.history.FilterRules;
import com.nightjar.skyway.solver.SerialRule;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks the replica's queries that {@link HistoryAdapter} cannot pass on, against a replay. */
final class QueryChecker {
  private final History history;
  private final Airspace airspace;
  private final List<DecidedPlan> listing;
  private final Map<PlanId, DecidedPlan> planById = new HashMap<>();
  private final Map<PlanId, DecidedPlan> replacementByTarget = new HashMap<>();
  private final SerialRule rule;

  QueryChecker(History history, Airspace airspace, List<DecidedPlan> listing) {
    this.history = history;
    this.airspace = airspace;
    this.listing = listing;
    listing.forEach(plan -> planById.put(plan.getId(), plan));
    rule = new SerialRule(airspace);
  }

  void checkQueries() {
    replayListing();
    history.getLatestReads().forEach(this::checkLatestRead);
    history
        .getConfigurationByPosition()
        .forEach((position, known) ->
            requirePromise(
                listVersionIds(known)
                    .equals(listVersionIds(rule.getConfiguration().truncateAt(position))),
                Violation.WRONG_READ,
                "a node had the configuration %s at position %d",
                known.listVersions(),
                position));
  }

  private static List<PlanId> listVersionIds(Configuration configuration) {
    return configuration.listVersions().stream().map(Configuration.Version::id).toList();
  }

  /**
   * Requires every plan that was acknowledged before the read, and whose home zone the read
   * concerns.
   */
  private void checkLatestRead(History.Exchange<? extends Query<?>, ? extends ReadResult<?>> read) {
    int[] zones = read.request.findZones(airspace);
    for (History.Exchange<Submission, Acknowledgement> write : history.getSubmissions()) {
      PlanId id = write.request.encodedPlan().id();
      if (read.result != null
          && write.result != null
          && write.receiveMicros <= read.sendMicros
          && (zones == null || Arrays.binarySearch(zones, id.getHomeZone()) >= 0)) {
        requirePromise(
            Objects.requireNonNull(planById.get(id)).position() <= read.result.through(),
            Violation.STALE_SESSION,
            "the latest read %s lacks %s",
            read.request,
            id);
      }
    }
  }

  /**
   * Applies the listing, and checks each read at the moment when the replay reaches its position.
   */
  private void replayListing() {
    List<History.Exchange<? extends Query<?>, ? extends ReadResult<?>>> reads =
        history.getReads().stream()
            .filter(read -> read.result != null)
            .sorted(Comparator.comparingLong(read -> Objects.requireNonNull(read.result).through()))
            .toList();
    int appliedCount = 0;
    for (History.Exchange<? extends Query<?>, ? extends ReadResult<?>> read : reads) {
      ReadResult<?> result = Objects.requireNonNull(read.result);
      while (appliedCount < listing.size()
          && listing.get(appliedCount).position() <= result.through()) {
        applyPlan(listing.get(appliedCount++));
      }
      requirePromise(
          result.through() >= read.session,
          Violation.STALE_SESSION,
          "%s read through %d",
          read.request,
          result.through());
      checkRead(read.request, result, listing.subList(0, appliedCount));
    }
    listing.subList(appliedCount, listing.size()).forEach(this::applyPlan);
  }

  /** Requires the serial rule's own conflict, where the verifier accepts any minimal one. */
  private void applyPlan(DecidedPlan decided) {
    Plan plan = decided.plan().decodePlan();
    Verdict expected = rule.applyPlan(decided.getId(), plan, decided.position());
    requirePromise(
        expected.equals(decided.verdict()),
        Violation.WRONG_VERDICT,
        "%s, expected %s for %s",
        decided,
        expected,
        plan);
    if (decided.verdict().status() == Status.ADMITTED) {
      plan.replaces().forEach(target -> replacementByTarget.put(target, decided));
    }
  }

  private void checkRead(Query<?> query, ReadResult<?> result, List<DecidedPlan> applied) {
    boolean isCorrect =
        switch (query) {
          // HistoryVerifier checks these two.
          case Query.State _, Query.Occupancy _ -> true;
          case Query.Listing page ->
              isPageCorrect(page, (PlanPage) result.value(), applied)
                  && isPageEndCorrect(page, (PlanPage) result.value(), result.through());
          case Query.PlanById read ->
              isPlanStateCorrect(read.id(), (PlanState) result.value(), result.through());
          case Query.StoredPlan read ->
              result.value() instanceof PlanState state
                  && (state.decided() == null
                      || isPlanStateCorrect(read.id(), state, result.through()));
          case Query.DryRun dryRun ->
              rule.checkPlan(dryRun.plan().decodePlan(), result.through()).equals(result.value());
          case Query.Violations change ->
              result.value() instanceof RuleViolations found
                  && found
                      .mergeViolations(rule.listViolations(change.getEdit(), result.through() + 1))
                      .equals(found);
          case Query.ActivePlans area ->
              result.value() instanceof List<?> positions
                  && areActivePlansCorrect(area, positions, applied);
          case Query.AppendPosition _, Query.AcknowledgedPosition _ ->
              throw new IllegalArgumentException("no client sends " + query);
        };
    requirePromise(isCorrect, Violation.WRONG_READ, "%s gave %s", query, result);
  }

  private boolean isPageCorrect(Query.Listing query, PlanPage page, List<DecidedPlan> applied) {
    List<DecidedPlan> expected =
        applied.stream()
            .filter(plan ->
                plan.position() > query.after()
                    && plan.position() <= page.completeThrough()
                    && FilterRules.matchesPlan(query.filter(), plan, airspace))
            .toList();
    return expected.size() <= query.limit()
        && listOutcomes(page.records().stream().map(PlanRecord::decided).toList())
            .equals(listOutcomes(expected))
        && page.records().stream()
            .allMatch(record -> {
              DecidedPlan replacement = replacementByTarget.get(record.decided().getId());
              return Objects.equals(
                  record.getReplacedBy(), replacement == null ? null : replacement.getId());
            });
  }

  /** A client continues after the page's end, so that must advance and must be applied. */
  private static boolean isPageEndCorrect(Query.Listing query, PlanPage page, long through) {
    long lastPosition = Math.min(through, query.until());
    return page.completeThrough() == lastPosition
        || (query.after() < page.completeThrough() && page.completeThrough() < lastPosition);
  }

  private boolean isPlanStateCorrect(PlanId id, PlanState state, long through) {
    DecidedPlan expected = planById.get(id);
    if (expected == null) {
      return state.decided() == null && !state.isPending();
    }
    DecidedPlan replacement = replacementByTarget.get(id);
    if (state.decided() == null) {
      return expected.position() > through
          && (!state.isPending() || expected.position() <= state.pendingPosition());
    }
    return listOutcomes(List.of(state.decided())).equals(listOutcomes(List.of(expected)))
        && Objects.equals(state.replacedBy(), replacement == null ? null : replacement.getId());
  }

  /** Requires only active plans, in order, and among them all that reserve the area. */
  private boolean areActivePlansCorrect(
      Query.ActivePlans area, List<?> positions, List<DecidedPlan> applied) {
    List<DecidedPlan> active =
        applied.stream()
            .filter(plan ->
                plan.verdict().status() == Status.ADMITTED
                    && !replacementByTarget.containsKey(plan.getId()))
            .toList();
    return active.stream()
            .map(DecidedPlan::position)
            .filter(positions::contains)
            .toList()
            .equals(positions)
        && active.stream()
            .filter(plan -> reservesArea(plan, area))
            .map(DecidedPlan::position)
            .allMatch(positions::contains);
  }

  private boolean reservesArea(DecidedPlan plan, Query.ActivePlans area) {
    return plan.plan().decodePlan().reservations().stream()
        .anyMatch(reservation ->
            reservation.cells().stream().anyMatch(area.cells()::contains)
                && airspace.getStartSlot(reservation.window()) < airspace.getEndSlot(area.window())
                && airspace.getStartSlot(area.window())
                    < airspace.getEndSlot(reservation.window()));
  }

  /** Drops the evidence, in which replicas may differ. */
  private static List<List<Object>> listOutcomes(List<?> plans) {
    return plans.stream()
        .map(DecidedPlan.class::cast)
        .map(plan ->
            List.<Object>of(plan.getId(), plan.position(), plan.getFiledMicros(), plan.verdict()))
        .toList();
  }
}
