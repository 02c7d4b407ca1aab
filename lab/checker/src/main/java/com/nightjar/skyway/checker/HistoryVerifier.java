package com.nightjar.skyway.checker;

import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks every promise that histories and a listing can witness. It uses no engine code. */
public final class HistoryVerifier {
  private static final int MIN_SLICE_PLAN_COUNT = 50_000;
  private static final int SLICES_PER_PROCESSOR = 3;

  private final Airspace airspace;
  private final List<DecidedPlan> plans;
  private final List<DecidedPlan> admittedChanges;
  private final Map<PlanId, DecidedPlan> planById = new HashMap<>();

  /** The first send and the first verdict of each plan, since histories may repeat one. */
  private final Map<PlanId, HistoryEntry.Submission> submissionById = new HashMap<>();

  private final List<HistoryEntry.Submission> submissions = new ArrayList<>();
  private final List<HistoryEntry.Read> answeredReads = new ArrayList<>();
  private final IntPredicate isListedZone;
  private final List<PositionInterval> salvagedIntervals;
  private final Findings findings = new Findings();

  private HistoryVerifier(Airspace airspace, ClusterRecord record, IntPredicate isListedZone) {
    this.isListedZone = isListedZone;
    this.airspace = airspace;
    plans = record.plans();
    salvagedIntervals = record.salvagedIntervals();
    admittedChanges = plans.stream().filter(DecidedPlan::isAdmittedChange).toList();
  }

  /**
   * Verifies the entries of one or several histories, in any order.
   *
   * @param clockSkew the largest difference between the clocks of the histories' machines
   */
  public static Findings verifyHistory(
      Airspace airspace, List<HistoryEntry> history, ClusterRecord record, Duration clockSkew) {
    return verifyHistory(
        airspace,
        history,
        record,
        clockSkew,
        new SessionChecker(),
        _ -> true,
        selectSliceCount(record.plans()));
  }

  /**
   * {@code sessionChecker} holds the acknowledgements of plans outside {@code record}, which has
   * the families that touch a zone of {@code isListedZone}.
   */
  static Findings verifyHistory(
      Airspace airspace,
      List<HistoryEntry> history,
      ClusterRecord record,
      Duration clockSkew,
      SessionChecker sessionChecker,
      IntPredicate isListedZone,
      int sliceCount) {
    HistoryVerifier verifier = new HistoryVerifier(airspace, record, isListedZone);
    // The other checks presume distinct plans in position order.
    if (verifier.indexListing()) {
      history.forEach(verifier::indexEntry);
      verifier.checkSubmissions();
      verifier.checkSessions(sessionChecker, clockSkew);
      record.stateByNode().forEach(verifier::checkState);
      verifier.replayPlans(clockSkew, sliceCount);
    }
    return verifier.findings;
  }

  /** More slices than processors need less memory, but replay more plans repeatedly. */
  static int selectSliceCount(List<DecidedPlan> plans) {
    int maxCount = SLICES_PER_PROCESSOR * Runtime.getRuntime().availableProcessors();
    return Math.clamp(
        plans.size() / MIN_SLICE_PLAN_COUNT, 1, Math.min(maxCount, PeriodSplitter.MAX_SLICE_COUNT));
  }

  private boolean indexListing() {
    long previousPosition = Positions.ORIGIN;
    for (DecidedPlan plan : plans) {
      if (plan.position() <= previousPosition || planById.put(plan.getId(), plan) != null) {
        findings.addViolation(
            Violation.WRONG_LISTING, "plan %s is repeated or out of order".formatted(plan.getId()));
      }
      previousPosition = plan.position();
    }
    addCoverage("listed plans", _ -> true);
    addCoverage("conflicts", plan -> plan.verdict().conflict() != null);
    addCoverage("instance certificates", plan -> plan.evidence().path().hasPassedGuard());
    return findings.getViolations().isEmpty();
  }

  /** Counts each plan only in the part of its home zone. */
  private void addCoverage(String name, Predicate<DecidedPlan> isCounted) {
    findings.addCoverage(
        name, plans.stream().filter(plan -> isOwn(plan.getId()) && isCounted.test(plan)).count());
  }

  private boolean isOwn(PlanId id) {
    return isListedZone.test(id.getHomeZone());
  }

  private boolean isOwn(HistoryEntry.Read read) {
    return isListedZone.test(Zones.getCellZone(read.cells().getCell(0)));
  }

  private void indexEntry(HistoryEntry entry) {
    Outcome outcome = entry.exchange().outcome();
    if (outcome == Outcome.REJECTED) {
      findings.addViolation(
          Violation.REJECTED_REQUEST,
          entry instanceof HistoryEntry.Submission submission
              ? "plan " + submission.id()
              : "an occupancy read");
    }
    if (entry instanceof HistoryEntry.Submission submission) {
      if (isOwn(submission.id())) {
        submissions.add(submission);
      }
      submissionById.merge(submission.id(), submission, HistoryVerifier::mergeSubmissions);
    } else if (entry instanceof HistoryEntry.Read read && outcome == Outcome.ANSWERED) {
      answeredReads.add(read);
    }
  }

  private static HistoryEntry.Submission mergeSubmissions(
      HistoryEntry.Submission first, HistoryEntry.Submission second) {
    HistoryEntry.Exchange request =
        (first.exchange().sendMicros() <= second.exchange().sendMicros() ? first : second)
            .exchange();
    HistoryEntry.Submission response =
        getVerdictMicros(first) <= getVerdictMicros(second) ? first : second;
    return new HistoryEntry.Submission(
        new HistoryEntry.Exchange(
            response.exchange().outcome(),
            request.sendMicros(),
            response.exchange().endMicros(),
            request.requestSession()),
        response.id(),
        response.session(),
        response.position(),
        response.verdict());
  }

  private static long getVerdictMicros(HistoryEntry.Submission submission) {
    return submission.verdict() == null ? Long.MAX_VALUE : submission.exchange().endMicros();
  }

  private void checkSubmissions() {
    Set<PlanId> refusedIds =
        submissions.stream()
            .filter(HistoryVerifier::isRefused)
            .map(HistoryEntry.Submission::id)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    for (HistoryEntry.Submission submission : submissions) {
      DecidedPlan listed = planById.get(submission.id());
      if (!isRefused(submission)) {
        refusedIds.remove(submission.id());
      }
      if (listed == null && isAcknowledged(submission)) {
        findings.addViolation(Violation.LOST_PLAN, "plan " + submission.id());
      } else if (listed != null) {
        checkAnswer(submission, listed, findings);
      }
    }
    refusedIds.stream()
        .filter(planById::containsKey)
        .forEach(id -> findings.addViolation(Violation.REFUSED_BUT_SAVED, "plan " + id));
    findings.addCoverage(
        "acknowledged plans", submissions.stream().filter(HistoryVerifier::isAcknowledged).count());
    findings.addCoverage("refused plans", refusedIds.size());
    addCoverage("listed plans in no history", plan -> !submissionById.containsKey(plan.getId()));
  }

  static void checkAnswer(
      HistoryEntry.Submission submission, DecidedPlan listed, Findings findings) {
    if (submission.verdict() != null
        && (listed.position() != submission.position()
            || !listed.verdict().equals(submission.verdict()))) {
      findings.addViolation(
          Violation.CHANGED_VERDICT,
          "plan %s was answered %s at %s, and is listed %s at %s"
              .formatted(
                  submission.id(),
                  submission.verdict(),
                  Positions.formatPosition(submission.position()),
                  listed.verdict(),
                  Positions.formatPosition(listed.position())));
    }
  }

  private void checkSessions(SessionChecker checker, Duration clockSkew) {
    for (HistoryEntry.Submission submission : submissions) {
      DecidedPlan listed = planById.get(submission.id());
      if (listed != null && isAcknowledged(submission)) {
        checker.addAcknowledgement(submission.session(), listed.position());
        if (submission.session() < listed.position()) {
          findings.addViolation(
              Violation.STALE_SESSION,
              "plan %s is above its own session token".formatted(submission.id()));
        }
      }
    }
    List<HistoryEntry.Read> ownReads = answeredReads.stream().filter(this::isOwn).toList();
    findings.addCoverage("occupancy reads", ownReads.size());
    for (HistoryEntry.Read read : ownReads) {
      if (read.through() < read.exchange().requestSession()) {
        findings.addViolation(
            Violation.STALE_SESSION,
            "a read through %s is below its session token"
                .formatted(Positions.formatPosition(read.through())));
      } else {
        checker.checkRequest(read, read.through(), findings);
      }
    }
    for (HistoryEntry.Submission submission : selectLowestSessions(clockSkew)) {
      DecidedPlan listed = planById.get(submission.id());
      if (listed != null) {
        checker.checkRequest(submission, listed.position(), findings);
      }
    }
  }

  /**
   * Returns, for each plan, the lowest session among the submissions that may have set its
   * position: those that were not refused, and were sent before its first verdict. The lowest
   * attempt counts, so a copy can still lower the position of a pending plan.
   */
  private List<HistoryEntry.Submission> selectLowestSessions(Duration clockSkew) {
    Map<PlanId, Long> verdictMicrosById =
        submissions.stream()
            .filter(entry -> entry.verdict() != null)
            .collect(
                Collectors.toMap(
                    HistoryEntry.Submission::id,
                    entry -> entry.exchange().endMicros() + clockSkew.toNanos() / 1_000,
                    Math::min));
    Map<PlanId, HistoryEntry.Submission> lowestById = new HashMap<>();
    for (HistoryEntry.Submission entry : submissions) {
      if (!isRefused(entry)
          && entry.exchange().sendMicros()
              <= verdictMicrosById.getOrDefault(entry.id(), Long.MAX_VALUE)) {
        lowestById.merge(
            entry.id(),
            entry,
            (first, second) ->
                first.exchange().requestSession() <= second.exchange().requestSession()
                    ? first
                    : second);
      }
    }
    return List.copyOf(lowestById.values());
  }

  private static StateSummary summarizePlan(DecidedPlan plan) {
    return StateSummary.EMPTY.addPlan(
        plan, PlanCodec.decodeHeader(plan.plan().content()).replaces());
  }

  private void checkState(String node, StateAnswer state) {
    long through = Positions.parsePosition("through", state.appliedSet().through());
    StateSummary summary =
        plans.parallelStream()
            .filter(plan -> plan.position() <= through)
            .map(HistoryVerifier::summarizePlan)
            .reduce(StateSummary.EMPTY, StateSummary::addSummary);
    StateAnswer expected =
        new StateAnswer(
            summary.admittedCount(),
            summary.excludedCount(),
            summary.quarantinedCount(),
            summary.formatDigest(),
            state.appliedSet());
    findings.addCoverage("regional states", 1);
    if (!state.equals(expected)) {
      findings.addViolation(
          Violation.WRONG_STATE, "%s has %s, expected %s".formatted(node, state, expected));
    }
  }

  private void replayPlans(Duration clockSkew, int sliceCount) {
    Set<PlanId> confirmedQuarantines = ConcurrentHashMap.newKeySet();
    List<Runnable> checks = new ArrayList<>();
    // Real-time order also holds between slots, so its check takes all periods.
    checks.add(() ->
        new RealTimeChecker(airspace, planById, submissionById, clockSkew, findings)
            .checkPlans(plans));
    for (Slice slice :
        PeriodSplitter.splitPeriods(airspace, isListedZone, plans, answeredReads, sliceCount)) {
      checks.add(() ->
          confirmedQuarantines.addAll(
              new RuleChecker(airspace, slice, planById::containsKey, salvagedIntervals, findings)
                  .checkSlice(admittedChanges)));
    }
    checks.parallelStream().forEach(Runnable::run);
    plans.stream()
        .filter(plan -> plan.verdict().status() == Status.QUARANTINED)
        .filter(plan -> !confirmedQuarantines.contains(plan.getId()) && hasOwnNetworks(plan))
        .forEach(plan ->
            findings.addViolation(
                Violation.WRONG_VERDICT,
                "plan %s is quarantined, but no component is over the limit"
                    .formatted(plan.getId())));
  }

  /** The networks of a quarantined plan belong to one part, and sort after the cells' zones. */
  private boolean hasOwnNetworks(DecidedPlan plan) {
    int[] zones = Zones.listPlanZones(plan.getId(), plan.plan().decodePlan(), List.of(), airspace);
    return isListedZone.test(zones[zones.length - 1]);
  }

  static boolean isAcknowledged(HistoryEntry.Submission submission) {
    Outcome outcome = submission.exchange().outcome();
    return outcome == Outcome.ANSWERED || outcome == Outcome.PENDING;
  }

  static boolean isRefused(HistoryEntry.Submission submission) {
    Outcome outcome = submission.exchange().outcome();
    return outcome == Outcome.REFUSED || outcome == Outcome.REJECTED;
  }
}
