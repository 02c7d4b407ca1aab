package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivePlanner;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which two shards remove archived plans. */
final class RetentionScheduleTest {
  private static final long DAY_MICROS = 86_400 * SECOND_MICROS;

  private final Map<Long, DecidedPlan> archivedPlans = new TreeMap<>();
  private ArchivedRange range = ArchivedRange.NONE;
  private ScriptedCluster script = new ScriptedCluster(3, 2);

  @Test
  void keepsStandingConstraintAndGivesNoSecondVerdictAfterAllDisksAreReplaced() {
    Plan flight = script.createFlight(1, script.getCell(0), script.getCell(1));
    Plan cancellation = script.createCancellation(submitPlan(flight).id());
    submitPlan(cancellation);
    Plan liftedClosure = createClosure(0, 0);
    submitPlan(script.createCancellation(submitPlan(liftedClosure).id()));
    Plan futureClosure = createClosure(0, 3 * DAY_MICROS);
    Acknowledgement futureCancellation =
        submitPlan(script.createCancellation(submitPlan(futureClosure).id()));
    PlanId closure = submitPlan(createClosure(1, 0)).id();
    skipDays(2);

    archivePlans();
    for (SimulatedNode node : script.cluster.getNodes()) {
      for (Plan plan : List.of(flight, cancellation, cancellation.withReference("new"))) {
        assertThat(script.awaitError(script.sendPlan(node, plan))).isEqualTo(ErrorCode.ARCHIVED);
      }
      eraseDisk(node);
    }

    assertThat(submitPlan(liftedClosure).replacedBy()).isNotNull();
    assertThat(submitPlan(futureClosure).replacedBy()).isEqualTo(futureCancellation.id());
    assertThat(
            script.awaitError(script.sendQuery(getNode(), new Query.Listing(Positions.ORIGIN, 10))))
        .isEqualTo(ErrorCode.ARCHIVED);
    assertThat(fileFlight(0)).isEqualTo(Status.ADMITTED);
    assertThat(fileFlight(1)).isEqualTo(Status.EXCLUDED);
    submitPlan(script.createCancellation(closure));
    assertThat(fileFlight(1)).isEqualTo(Status.ADMITTED);
    skipDays(3);
    archivePlans();
    assertThat(listRetainedPlans())
        .hasSize(8)
        .allMatch(plan -> plan.plan().decodePlan().reservations().isEmpty());
    script.cluster.getNodes().forEach(SimulatedNode::restartNode);
    checkPromises();
  }

  @Test
  void repeatsVerdictOfRecentPlanWhoseTargetIsArchived() {
    Plan cancellation =
        script.createCancellation(submitPlan(script.createFlight(1, script.getCell(1))).id());
    skipDays(2);
    Acknowledgement answer = submitPlan(cancellation);

    archivePlans();

    assertThat(submitPlan(cancellation)).isEqualTo(answer);
    checkPromises();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatMissedArchivedPlansServesOnlyWithNewStores(boolean keepsLog) {
    SimulatedNode absent = script.getNode(0, 2);
    if (keepsLog) {
      // A log that has dropped no plan would advance an empty store by its watermarks.
      absent.crashNode();
    }
    PlanId closure = submitPlan(createClosure(0, 0)).id();
    script.loop.runFor(6 * SECOND_MICROS);
    absent.crashNode();
    script.loop.runFor(SECOND_MICROS);
    submitPlan(script.createCancellation(closure));
    skipDays(2);
    archivePlans();

    SplittableRandom random = new SplittableRandom(1);
    SimulatedDisk returnedDisk = absent.getDisk().copyDurableState(random);
    absent.startNode();
    script.loop.runFor(5 * SECOND_MICROS);

    assertThat(Objects.requireNonNull(absent.getProcess()).getStatus().detail())
        .contains("empty store");
    if (keepsLog) {
      // A real node exits at once, before it drops entries from its log.
      absent.replaceDisk(returnedDisk.copyWithStoreOf(absent.getDisk(), random));
      absent.getDisk().setStoresAside(absent.createEmptyDisk());
    }
    eraseDisk(keepsLog ? script.getNode(0, 0) : absent);
    checkPromises();
  }

  /** Its shard is idle meanwhile, so the node's log catches up without a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nodeWhoseDeferredAttemptIsArchivedDiscardsItsStore(int shard) {
    SimulatedNode absent = script.getNode(shard, 2);
    script.connectShards();
    script.cluster.getNetwork().setFilter((_, _, category) -> category == MessageCategory.WORKER);
    script.sendPlan(getNode(), script.createFlight(1, script.getCell(0), script.getCell(1)));
    script.loop.runFor(15 * SECOND_MICROS);
    assertThat(
            Objects.requireNonNull(absent.getProcess())
                .getStatus()
                .counters()
                .get("deferred_attempts"))
        .isPositive();
    absent.crashNode();
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.loop.runFor(5 * SECOND_MICROS);
    skipDays(2);
    archivePlans();

    absent.startNode();
    script.loop.runFor(20 * SECOND_MICROS);

    assertThat(Objects.requireNonNull(absent.getProcess()).getStatus().detail())
        .contains("empty store");
    eraseDisk(absent);
    checkPromises();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorStartsFromArchiveAndExtendsIt(boolean waitsForRemoval) {
    Plan flight = script.createFlight(1, script.getCell(0), script.getCell(1));
    submitPlan(flight);
    Plan cancellation = script.createCancellation(submitPlan(flight.withReference("second")).id());
    skipDays(1);
    Plan closure = createClosure(1, 0);
    submitPlan(closure);
    skipDays(2);
    Acknowledgement answer = submitPlan(cancellation);
    commitArchive();
    if (waitsForRemoval) {
      waitUntilFreed();
    }

    LayoutScheduleTest.finishChange(script, LayoutScheduleTest.prepareChange(script, 3, 4));

    assertThat(script.awaitError(script.sendPlan(getNode(), flight))).isEqualTo(ErrorCode.ARCHIVED);
    assertThat(submitPlan(cancellation)).isEqualTo(answer);
    assertThat(submitPlan(closure).position()).isEqualTo(range.through());
    skipDays(2);
    archivePlans();
    checkPromises();
  }

  /** A copy that starts after the archive would have other digests than an earlier one. */
  @Test
  void archiveAfterPreparationAbandonsSuccessor() {
    for (int shard = 0; shard < 2; shard++) {
      submitPlan(script.createFlight(1, script.getCell(shard)));
    }
    skipDays(2);
    LayoutChange change = LayoutScheduleTest.prepareChange(script, 3, 4);
    commitArchive();
    SimulatedNode lateNode = change.getSuccessor().listGroup(0).getLast();
    lateNode.replaceDisk(lateNode.createEmptyDisk());
    lateNode.startNode();
    script.loop.runFor(3 * SECOND_MICROS);
    change.setDecision(LayoutChange.Decision.HAND_OVER);
    script.cluster.requireProgress("the change", 20 * SECOND_MICROS, change::isFinished);
    checkPromises();

    assertThat(script.cluster.getGeneration()).isNotSameAs(change.getSuccessor());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void cancellationsOfOldPlansRaceWithRemovalUnderFaults(long seed) {
    script =
        new ScriptedCluster(
            new SimulationConfig(
                seed, 3, 1 + (int) (seed % 2), 1 + (int) (seed / 2 % 2), 2000, 0, PlantedBug.NONE));
    RandomClients clients = startClients();
    script.loop.runFor(3 * SECOND_MICROS);
    clients.stopClients();
    script.loop.runFor(8 * SECOND_MICROS);
    List<DecidedPlan> oldPlans =
        listRetainedPlans().stream().filter(plan -> !plan.getId().isChange()).toList();
    skipDays(32);
    commitArchive();

    RandomFaults faults = new RandomFaults(script.cluster);
    faults.scheduleFault();
    clients = startClients();
    for (int step = 0; step < 300; step++) {
      DecidedPlan plan = oldPlans.get(script.cluster.getRandom().nextInt(oldPlans.size()));
      script.sendPlan(
          script.cluster.selectRandomNode(),
          step % 2 == 0 ? plan.plan().decodePlan() : script.createCancellation(plan.getId()));
      script.loop.runFor(SECOND_MICROS / 20);
    }
    faults.repairAllFaults();
    clients.stopClients();

    checkPromises();
  }

  private static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("skyway.retention.seeds", 4));
  }

  /**
   * Checks all answers, and each node's listing and digest, against the archive and the later
   * plans.
   */
  private void checkPromises() {
    script.simulator.startCluster();
    waitUntilFreed();
    script.loop.runFor(12 * SECOND_MICROS);
    History history = script.simulator.getHistory();
    history.abandonOpenRequests();
    Map<Long, DecidedPlan> plans = new TreeMap<>(archivedPlans);
    for (SimulatedNode node : script.cluster.getNodes()) {
      script.awaitResult(script.sendQuery(node, new Query.State()));
      readListing(node, new Query.Listing(range.through(), 10_000))
          .forEach(plan -> plans.put(plan.position(), plan));
    }
    script.cluster.getNodes().forEach(node -> checkStubs(node, plans.values()));
    Set<PlanId> removedIds =
        plans.values().stream()
            .filter(plan -> range.isRemoved(plan.position()))
            .map(DecidedPlan::getId)
            .collect(Collectors.toSet());
    history
        .getReads()
        .removeIf(read ->
            switch (read.request) {
              case Query.Listing listing -> listing.omitsArchived();
              case Query.PlanById(PlanId id) -> removedIds.contains(id);
              default -> false;
            });
    List<DecidedPlan> listing = List.copyOf(plans.values());
    Airspace airspace = script.cluster.getAirspace().getAirspace();
    assertThat(listing).extracting(DecidedPlan::getId).doesNotHaveDuplicates();
    HistoryAdapter.verifyHistory(history, airspace, listing);
    new QueryChecker(history, airspace, listing).checkQueries();
  }

  /** Checks that {@code node} has the verdict and the replacement of each removed plan. */
  private void checkStubs(SimulatedNode node, Collection<DecidedPlan> plans) {
    Map<PlanId, Replacement> replacements = new HashMap<>();
    for (DecidedPlan plan : plans) {
      if (plan.verdict().status() == Status.ADMITTED) {
        plan.plan()
            .decodePlan()
            .replaces()
            .forEach(target -> replacements.put(target, Replacement.of(plan)));
      }
    }
    Query.Listing listing =
        new Query.Listing(
            PlanFilter.WithStubs.ALL_PLANS,
            Positions.ORIGIN,
            Long.MAX_VALUE,
            10_000,
            /* omitsArchived= */ true);
    assertThat(readRecords(node, listing))
        .filteredOn(record -> range.isRemoved(record.getPosition()))
        .isEqualTo(
            plans.stream()
                .filter(plan -> range.isRemoved(plan.position()))
                .map(plan ->
                    PlanStubs.createStub(new PlanRecord(plan, replacements.get(plan.getId()))))
                .toList());
  }

  private List<DecidedPlan> readListing(SimulatedNode node, Query.Listing listing) {
    return readRecords(node, listing).stream().map(PlanRecord::decided).toList();
  }

  private List<PlanRecord> readRecords(SimulatedNode node, Query.Listing listing) {
    List<PlanRecord> plans = new ArrayList<>();
    ReadResult<PlanPage> page;
    long after = listing.after();
    do {
      page = script.awaitResult(script.sendQuery(node, listing.selectPage(after, listing.limit())));
      plans.addAll(page.value().records());
      after = page.value().completeThrough();
    } while (after < page.through());
    return plans;
  }

  private RandomClients startClients() {
    RandomClients clients = new RandomClients(script.cluster, script.simulator.getHistory());
    clients.sendOperations();
    return clients;
  }

  private void archivePlans() {
    commitArchive();
    waitUntilFreed();
  }

  /** Archives the plans that are a day old. */
  private void commitArchive() {
    Configuration configuration =
        Objects.requireNonNull(getNode().getProcess()).getService().getConfiguration();
    Archive previous = configuration.getArchive();
    ArchivePlanner planner =
        new ArchivePlanner(
            previous.range(),
            previous.summary(),
            (script.cluster.getUnixMicros() - DAY_MICROS) / SECOND_MICROS);
    List<DecidedPlan> plans = listRetainedPlans().stream().takeWhile(planner::addPlan).toList();
    assertThat(planner.getPlanCount()).isPositive();
    plans.forEach(plan -> archivedPlans.put(plan.position(), plan));
    range = planner.createRange();
    Plan change =
        new ConfigurationChange(configuration.getVersion(), planner.createEdit())
            .toPlan("authority", "archive");
    assertThat(script.awaitStatus(script.sendPlan(getNode(), change))).isEqualTo(Status.ADMITTED);
  }

  private void waitUntilFreed() {
    script.cluster.requireProgress(
        "the removal",
        SimulatedCluster.PROGRESS_TIMEOUT_MICROS,
        () ->
            script.cluster.getNodes().stream()
                .map(SimulatedNode::getProcess)
                .allMatch(process ->
                    process == null || process.getStatus().freedThrough() == range.through()));
  }

  private List<DecidedPlan> listRetainedPlans() {
    Query.Listing listing =
        new Query.Listing(
            PlanFilter.ALL, Positions.ORIGIN, Long.MAX_VALUE, 10_000, /* omitsArchived= */ true);
    return readListing(getNode(), listing);
  }

  private void eraseDisk(SimulatedNode node) {
    node.replaceDisk(node.createEmptyDisk());
    script.simulator.startCluster();
    script.loop.runFor(2 * SECOND_MICROS);
  }

  private void skipDays(int dayCount) {
    script.cluster.skipTime(dayCount * DAY_MICROS);
    script.loop.runFor(4 * SECOND_MICROS);
  }

  private Plan createClosure(int shard, long delayMicros) {
    Window window = Window.createOpenEnded(1000 * (script.cluster.getUnixMicros() + delayMicros));
    return script
        .createPlan(1, List.of(), List.of())
        .withEffects(
            List.of(),
            List.of(new Constraint.CapacityCap(window, CellSet.of(script.getCell(shard)), 1, 0)),
            List.of());
  }

  private Status fileFlight(int shard) {
    long startSeconds = script.cluster.getUnixMicros() / SECOND_MICROS;
    Reservation reservation =
        new Reservation(
            CellSet.of(script.getCell(shard)),
            1,
            Window.ofSeconds(startSeconds, startSeconds + 60));
    return script.awaitStatus(
        script.sendPlan(getNode(), script.createPlan(1, List.of(reservation), List.of())));
  }

  private Acknowledgement submitPlan(Plan plan) {
    return script.submitPlan(getNode(), plan);
  }

  private SimulatedNode getNode() {
    return script.getNode(0, 0);
  }
}
