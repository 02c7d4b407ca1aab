package com.nightjar.skyway.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.workload.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants one violation at a time in a correct history, and expects exactly that violation. */
final class HistoryVerifierTest {
  private static final long CELL = 0x8926cb91287ffffL;
  private static final long DISTANT_CELL = Cells.H3.latLngToCell(47.6, -122.3, 9);
  private static final long CORRIDOR_CELL = Cells.H3.latLngToCell(25.8, -80.2, 9);
  private static final Window WINDOW = Window.ofSeconds(600, 660);
  private static final Airspace AIRSPACE =
      new Airspace(
          new AirspaceConfig(
              9,
              4,
              30,
              60,
              2,
              24,
              List.of(),
              List.of(
                  new AirspaceConfig.CorridorNetwork(
                      "miami",
                      List.of(new AirspaceConfig.Corridor("north", CellSet.of(CORRIDOR_CELL)))))));

  /** The plans, whose positions are 10, 20, 30 and so on. */
  private static final int FIRST = 0;

  private static final int SECOND = 1;
  private static final int DISTANT = 2;
  private static final int OVER_CAPACITY = 3;
  private static final int CROSSING = 5;
  private static final int CLOSURE = 6;

  private final SerialRule rule = new SerialRule(AIRSPACE);
  private final List<DecidedPlan> listing = new ArrayList<>();
  private final List<HistoryEntry> history = new ArrayList<>();
  private final Map<String, StateAnswer> states = new HashMap<>();

  @BeforeEach
  void createCorrectHistory() {
    addFlight("first", CELL);
    addFlight("second", CELL);
    addFlight("distant", DISTANT_CELL);
    addFlight("over-capacity", CELL);
    addPlan("cancellation", List.of(), List.of(), List.of(listing.get(FIRST).getId()));
    addFlight("crossing", CORRIDOR_CELL);
    addPlan(
        "closure",
        List.of(),
        List.of(new Constraint.CorridorConstraint(WINDOW, true, List.of("north"), 1)),
        List.of());
  }

  @Test
  void passesCorrectHistory() {
    addRead(20, 45, 2);
    addRead(50, 50, 1);
    states.put(
        "node", new StateAnswer(0, 0, 0, StateSummary.EMPTY.formatDigest(), AppliedSet.of(5)));

    Findings findings = verifyHistory(Duration.ZERO);

    assertThat(findings.getViolations()).isEmpty();
    assertThat(findings.getCoverage())
        .containsEntry("conflicts", 2L)
        .containsEntry("occupancy reads", 2L);
  }

  @Test
  void partsCoverEveryPlanOnce() {
    assertThat(verifyParts())
        .map(part -> part.getCoverage().get("listed plans"))
        .containsExactlyInAnyOrder(4L, 2L, 1L);
  }

  @Test
  void detectsReadBelowPendingPlanOfAnotherPart() {
    setOutcome(DISTANT, Outcome.PENDING);
    addRead(30, 25, 2);
    assertViolations(Violation.STALE_SESSION);
  }

  @Test
  void replaysLaterDayWithItsTargetOnly() {
    for (int day = 1; day <= 2; day++) {
      Window window = Window.ofSeconds(day * 86_400L, day * 86_400L + 60);
      addPlan(
          "day-" + day,
          List.of(new Reservation(CellSet.of(CELL), 1, window)),
          List.of(),
          day == 1 ? List.of(listing.get(SECOND).getId()) : List.of());
    }

    assertThat(PeriodSplitter.splitPeriods(AIRSPACE, _ -> true, listing, List.of(), 3))
        .map(period -> period.plans().size())
        .containsExactly(8, 2, 1);
    assertViolations();
  }

  @ParameterizedTest
  @EnumSource(names = {"ANSWERED", "PENDING"})
  void detectsLostPlan(Outcome outcome) {
    setOutcome(DISTANT, outcome);
    listing.remove(DISTANT);
    assertViolations(Violation.LOST_PLAN);
  }

  @Test
  void reportsLostCoreMemberAsLostPlan() {
    history.clear();
    listing.remove(SECOND);
    assertViolations(Violation.LOST_PLAN);
  }

  @Test
  void judgesLaterPlansByAmendmentOfLostTarget() {
    addPlan(
        "amendment",
        List.of(new Reservation(CellSet.of(CELL), 1, WINDOW)),
        List.of(),
        List.of(listing.get(DISTANT).getId()));
    addFlight("excluded-by-amendment", CELL);
    history.clear();
    listing.remove(DISTANT);
    assertViolations(Violation.LOST_PLAN);

    DecidedPlan last = listing.removeLast();
    listing.add(new DecidedPlan(last.plan(), last.position(), Verdict.ADMITTED, last.evidence()));
    assertViolations(Violation.LOST_PLAN, Violation.WRONG_VERDICT);
  }

  @Test
  void allowsUnknownOutcomeToBeListedOrNot() {
    setOutcome(DISTANT, Outcome.UNKNOWN);
    setOutcome(SECOND, Outcome.UNKNOWN);
    listing.remove(DISTANT);
    assertViolations();
  }

  @Test
  void detectsRefusedPlanInListing() {
    setOutcome(DISTANT, Outcome.REFUSED);
    assertViolations(Violation.REFUSED_BUT_SAVED);
  }

  @Test
  void allowsRefusedPlanThatAnotherHistorySaved() {
    history.add(history.get(DISTANT));
    setOutcome(DISTANT, Outcome.REFUSED);
    assertViolations();
  }

  @Test
  void detectsRejectedRequest() {
    setOutcome(DISTANT, Outcome.REJECTED);
    listing.remove(DISTANT);
    assertViolations(Violation.REJECTED_REQUEST);
  }

  @Test
  void detectsPlanListedTwice() {
    DecidedPlan plan = listing.get(DISTANT);
    listing.add(new DecidedPlan(plan.plan(), 900, plan.verdict(), plan.evidence()));
    assertViolations(Violation.WRONG_LISTING);
  }

  @Test
  void detectsChangedContent() {
    DecidedPlan plan = listing.get(DISTANT);
    Plan other =
        new Plan(
            "operator",
            "other",
            1,
            Noise.SILENT,
            false,
            plan.plan().decodePlan().reservations(),
            List.of(),
            List.of());
    EncodedPlan changed =
        new EncodedPlan(plan.getId(), PlanCodec.encodePlan(other, AIRSPACE).content());
    listing.set(
        DISTANT, new DecidedPlan(changed, plan.position(), plan.verdict(), plan.evidence()));
    assertViolations(Violation.WRONG_LISTING);
  }

  @Test
  void detectsChangedStatus() {
    setResponse(OVER_CAPACITY, 40, Verdict.ADMITTED);
    assertViolations(Violation.CHANGED_VERDICT);
  }

  @Test
  void detectsChangedPosition() {
    setResponse(DISTANT, 29, Verdict.ADMITTED);
    assertViolations(Violation.CHANGED_VERDICT);
  }

  @ParameterizedTest
  @ValueSource(ints = {OVER_CAPACITY, CLOSURE})
  void detectsWrongAdmission(int index) {
    setVerdict(index, Verdict.ADMITTED);
    assertViolations(Violation.WRONG_VERDICT);
  }

  @Test
  void detectsNeedlessQuarantine() {
    setVerdict(DISTANT, Verdict.QUARANTINED);
    assertViolations(Violation.WRONG_VERDICT);
  }

  @Test
  void detectsInsufficientCore() {
    setVerdict(OVER_CAPACITY, createExclusion(FIRST));
    assertViolations(Violation.INVALID_CONFLICT);
  }

  @Test
  void detectsCoreThatIsNotMinimal() {
    setVerdict(OVER_CAPACITY, createExclusion(FIRST, SECOND, DISTANT));
    assertViolations(Violation.INVALID_CONFLICT);
  }

  @Test
  void detectsCertificateThatReliesOnRelease() {
    addFlight("successor", CELL);
    DecidedPlan plan = listing.removeLast();
    listing.add(
        new DecidedPlan(
            plan.plan(),
            plan.position(),
            plan.verdict(),
            new Evidence(Evidence.Path.CERTIFIED, 45, 9)));
    assertViolations(Violation.INVALID_CERTIFICATE);
  }

  @Test
  void detectsReadThatMissesCancellation() {
    addRead(0, 50, 2);
    assertViolations(Violation.WRONG_OCCUPANCY);
  }

  @Test
  void detectsReadBelowItsSession() {
    addRead(20, 15, 1);
    assertViolations(Violation.STALE_SESSION);
  }

  @Test
  void detectsReadBelowTokenThatCoversNoMissingPlan() {
    addRead(25, 22, 2);
    assertViolations(Violation.STALE_SESSION);
  }

  @Test
  void detectsTokenBelowItsOwnPlan() {
    HistoryEntry.Submission old = getSubmission(DISTANT);
    history.set(
        DISTANT, new HistoryEntry.Submission(old.exchange(), old.id(), 29, 30, old.verdict()));
    assertViolations(Violation.STALE_SESSION);
  }

  @Test
  void detectsRealTimeInversionAfterVerdictOfRetry() {
    history.add(history.get(SECOND));
    setOutcome(SECOND, Outcome.UNKNOWN);
    setExchange(SECOND, new HistoryEntry.Exchange(Outcome.UNKNOWN, 0, 1, 0));
    setExchange(FIRST, new HistoryEntry.Exchange(Outcome.ANSWERED, 2600, 9000, 0));
    assertViolations(Violation.REAL_TIME_ORDER);
  }

  @Test
  void detectsPlanBelowItsSession() {
    setExchange(DISTANT, new HistoryEntry.Exchange(Outcome.ANSWERED, 3000, 3500, 40));
    assertViolations(Violation.STALE_SESSION);
  }

  @ParameterizedTest
  @CsvSource({"UNKNOWN, 3100, true", "UNKNOWN, 3600, false", "REFUSED, 3100, false"})
  void allowsLowerSessionOnlyFromCopyThatMayHaveSavedPlan(
      Outcome outcome, long sendMicros, boolean isAllowed) {
    setExchange(DISTANT, new HistoryEntry.Exchange(Outcome.ANSWERED, 3000, 3500, 40));
    history.add(
        new HistoryEntry.Submission(
            new HistoryEntry.Exchange(outcome, sendMicros, 4000, 0),
            listing.get(DISTANT).getId(),
            0,
            0,
            null));
    assertThat(verifyHistory(Duration.ZERO).getViolations().contains(Violation.STALE_SESSION))
        .isEqualTo(!isAllowed);
  }

  @Test
  void allowsLowerSessionFromCopyOfPendingPlan() {
    PlanId id = listing.get(DISTANT).getId();
    setExchange(DISTANT, new HistoryEntry.Exchange(Outcome.ANSWERED, 3200, 3500, 0));
    history.add(
        new HistoryEntry.Submission(
            new HistoryEntry.Exchange(Outcome.PENDING, 3000, 3100, 40), id, 41, 0, null));
    assertThat(verifyHistory(Duration.ZERO).getViolations())
        .doesNotContain(Violation.STALE_SESSION);
  }

  @Test
  void judgesRuleChangeInComponentThatItViolates() {
    addCapacityChange(0, null);
    assertThat(listing.getLast().verdict().conflict().core()).isNotEmpty();
    assertViolations();

    listing.removeLast();
    addCapacityChange(0, Verdict.ADMITTED);
    assertViolations(Violation.WRONG_VERDICT);
  }

  @Test
  void acceptsFlightsAboveInitialCapacityOnlyAfterRaise() {
    int changeIndex = listing.size();
    addCapacityChange(9, null);
    IntStream.range(0, 4).forEach(index -> addFlight("raised-" + index, CELL));
    assertViolations();

    listing.remove(changeIndex);
    assertViolations(Violation.WRONG_VERDICT);
  }

  @Test
  void detectsWrongDigest() {
    states.put(
        "node", new StateAnswer(1, 0, 0, StateSummary.EMPTY.formatDigest(), AppliedSet.of(10)));
    assertThat(verifyHistory(Duration.ZERO).getViolations()).containsExactly(Violation.WRONG_STATE);
  }

  /** The lower plan shares a cell, a target's cell or a corridor with the next plan on it. */
  @ParameterizedTest
  @CsvSource({FIRST + ", 2600", OVER_CAPACITY + ", 5600", CROSSING + ", 7600"})
  void detectsRealTimeInversionBeyondClockSkew(int index, long sendMicros) {
    setExchange(index, new HistoryEntry.Exchange(Outcome.ANSWERED, sendMicros, 9000, 0));
    assertViolations(Violation.REAL_TIME_ORDER);
    assertThat(verifyHistory(Duration.ofMillis(1)).getViolations()).isEmpty();
  }

  @Test
  void allowsRealTimeInversionOnDisjointCells() {
    setExchange(DISTANT, new HistoryEntry.Exchange(Outcome.ANSWERED, 8000, 9000, 0));
    assertViolations();
  }

  /**
   * Lists a change of the default capacity with {@code verdict}, or else with the serial rule's.
   */
  private void addCapacityChange(long capacity, Verdict verdict) {
    RuleEdit edit = new RuleEdit(capacity, List.of(), CellSet.of(), List.of(), List.of(), null);
    EncodedPlan plan =
        PlanCodec.encodePlan(
            new ConfigurationChange(0, edit).toPlan("authority", "change"), AIRSPACE);
    long position = 10L * (listing.size() + 1);
    listing.add(
        new DecidedPlan(
            plan,
            position,
            verdict != null ? verdict : rule.applyPlan(plan, position),
            new Evidence(Evidence.Path.RESIDUE, 0, 0)));
  }

  private void addFlight(String reference, long cell) {
    addPlan(reference, List.of(new Reservation(CellSet.of(cell), 1, WINDOW)), List.of(), List.of());
  }

  private void addPlan(
      String reference,
      List<Reservation> reservations,
      List<Constraint> constraints,
      List<PlanId> targets) {
    EncodedPlan plan =
        PlanCodec.encodePlan(
            new Plan(
                "operator", reference, 1, Noise.SILENT, false, reservations, constraints, targets),
            AIRSPACE);
    long position = 10L * (listing.size() + 1);
    Verdict verdict = rule.applyPlan(plan, position);
    listing.add(
        new DecidedPlan(plan, position, verdict, new Evidence(Evidence.Path.RESIDUE, 0, 0)));
    history.add(
        new HistoryEntry.Submission(
            new HistoryEntry.Exchange(Outcome.ANSWERED, position * 100, position * 100 + 500, 0),
            plan.id(),
            position,
            position,
            verdict));
  }

  private void addRead(long session, long through, long units) {
    history.add(
        new HistoryEntry.Read(
            new HistoryEntry.Exchange(Outcome.ANSWERED, 0, 0, session),
            CellSet.of(CELL),
            WINDOW,
            through,
            List.of(new OccupancyEntry(CELL, 0, 10, units, 2))));
  }

  private Verdict createExclusion(int... coreIndexes) {
    return Verdict.createExcluded(
        Conflict.createCapacity(
            10,
            CELL,
            0,
            IntStream.of(coreIndexes).mapToObj(index -> listing.get(index).getId()).toList()));
  }

  private HistoryEntry.Submission getSubmission(int index) {
    return (HistoryEntry.Submission) history.get(index);
  }

  private void setOutcome(int index, Outcome outcome) {
    HistoryEntry.Submission old = getSubmission(index);
    history.set(
        index,
        new HistoryEntry.Submission(
            new HistoryEntry.Exchange(
                outcome, old.exchange().sendMicros(), old.exchange().endMicros(), 0),
            old.id(),
            old.session(),
            old.position(),
            outcome == Outcome.ANSWERED ? old.verdict() : null));
  }

  private void setExchange(int index, HistoryEntry.Exchange exchange) {
    HistoryEntry.Submission old = getSubmission(index);
    history.set(
        index,
        new HistoryEntry.Submission(
            exchange, old.id(), old.session(), old.position(), old.verdict()));
  }

  private void setResponse(int index, long position, Verdict verdict) {
    HistoryEntry.Submission old = getSubmission(index);
    history.set(
        index,
        new HistoryEntry.Submission(old.exchange(), old.id(), old.session(), position, verdict));
  }

  private void setVerdict(int index, Verdict verdict) {
    DecidedPlan old = listing.get(index);
    listing.set(index, new DecidedPlan(old.plan(), old.position(), verdict, old.evidence()));
    setResponse(index, old.position(), verdict);
  }

  private Findings verifyHistory(Duration clockSkew) {
    return HistoryVerifier.verifyHistory(
        AIRSPACE, history, new ClusterRecord(listing, states), clockSkew);
  }

  private void assertViolations(Violation... expected) {
    assertThat(verifyHistory(Duration.ZERO).getViolations()).containsExactlyInAnyOrder(expected);
    assertThat(verifyParts().stream().flatMap(part -> part.getViolations().stream()).distinct())
        .containsExactlyInAnyOrder(expected);
  }

  /** The three cities are three parts. */
  private List<Findings> verifyParts() {
    return IntStream.range(0, 3)
        .mapToObj(index ->
            PartVerifier.verifyPart(
                AIRSPACE,
                history.reversed()::forEach,
                listing.reversed()::forEach,
                List.of(),
                new Part(index, 3),
                Duration.ZERO))
        .toList();
  }
}
