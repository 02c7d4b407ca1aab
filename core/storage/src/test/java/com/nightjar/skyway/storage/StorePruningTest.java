package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.StateSummary;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StorePruningTest {
  /** Spreads the plans over ten minutes, because one key of the index can cover eight seconds. */
  private static final long POSITION_FACTOR = 1 << 16;

  private final BlockingQueue<IOException> failures = new LinkedBlockingQueue<>();
  private final List<DecidedPlan> plans =
      TestPlans.createHistory(3, 10_000).stream()
          .map(plan ->
              TestPlans.decidePlan(plan.plan(), plan.position() * POSITION_FACTOR, plan.verdict()))
          .toList();
  @TempDir private Path root;

  @Test
  void freesDiskAndKeepsOtherPlansAndSummariesAcrossRestarts() throws Exception {
    List<StateSummary> summaries;
    Map<Long, Replacement> replacements;
    try (DiskPlanStore store = openStore("store")) {
      // Every seventh plan is a late one.
      plans.stream().filter(plan -> plan.position() % 7 != 0).forEach(store::appendPlan);
      plans.stream().filter(plan -> plan.position() % 7 == 0).forEach(store::insertLatePlan);
      store.advanceThrough(plans.getLast().position());
      summaries = listLastSummaries(store);
      replacements = store.findReplacements(plans);
    }
    long blockKibibytes = measureKibibytes("store/plans.blocks");
    long indexKibibytes = measureKibibytes("store/index");

    for (int planCount : new int[] {4000, 9500}) {
      try (DiskPlanStore store = openStore("store")) {
        pruneStore(store, createBase(store, planCount));
        assertContent(store, summaries, replacements);
      }
    }

    assertThat(measureKibibytes("store/plans.blocks")).isLessThan(blockKibibytes / 5);
    assertThat(measureKibibytes("store/index")).isLessThan(indexKibibytes / 5);

    assertThat(measureKibibytes("store/stubs")).isLessThan(blockKibibytes / 3);
    try (DiskPlanStore store = openStore("store");
        DiskPlanStore copy = openStore("copy")) {
      assertContent(store, summaries, replacements);
      assertThat(
              (Files.size(root.resolve("store/plans.blocks")) - store.estimateFreedBytes()) / 1024)
          .isCloseTo(measureKibibytes("store/plans.blocks"), Percentage.withPercentage(50));
      copy.setBase(store.getBase());
      listStubs(store).forEach(copy::addStub);
      TestPlans.appendPlans(copy, TestPlans.listPlans(store, Positions.ORIGIN, Long.MAX_VALUE));
      pruneStore(copy, store.getBase());
      assertThat(listLastSummaries(copy)).isEqualTo(summaries);
      assertThat(listStubs(copy)).isEqualTo(listStubs(store));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stubs/LOCK/obstacle", "index/deletions.table/obstacle"})
  void repeatsFreeingAfterFailedWrite(String obstacleName) throws Exception {
    try (DiskPlanStore store = openStore("store");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      TestPlans.appendPlans(store, plans);
      Path obstacle = Files.createDirectories(root.resolve("store").resolve(obstacleName));
      Future<?> pruning = executor.submit(() -> pruneStore(store, createBase(store, 9500)));
      try {
        assertThatThrownBy(() -> pruning.get(2, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);

        Directories.deleteTree(obstacle.getParent());

        pruning.get(60, TimeUnit.SECONDS);
      } finally {
        pruning.cancel(true);
      }
    }
  }

  @Test
  void outdatedStubsAreCorruption() throws IOException {
    try (DiskPlanStore store = openStore("store")) {
      TestPlans.appendPlans(store, plans);
      pruneStore(store, createBase(store, 5000));
    }
    DurableFiles.copyDirectory(root.resolve("store/stubs"), root.resolve("outdated"));
    try (DiskPlanStore store = openStore("store")) {
      pruneStore(store, createBase(store, 9500));
    }
    openStore("store").close();

    Directories.deleteTree(root.resolve("store/stubs"));
    Files.move(root.resolve("outdated"), root.resolve("store/stubs"));

    assertThatThrownBy(() -> openStore("store").close()).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void missingStubsAreCorruption() throws IOException {
    try (DiskPlanStore store = openStore("store")) {
      TestPlans.appendPlans(store, plans);
      pruneStore(store, createBase(store, 9500));
    }

    Directories.deleteTree(root.resolve("store/stubs"));

    assertThatThrownBy(() -> openStore("store")).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void scanThatOverlapsFreeingReportsNoCorruption() throws Exception {
    try (DiskPlanStore store = openStore("store")) {
      TestPlans.appendPlans(store, plans);
    }
    try (DiskPlanStore store = openStore("store")) {
      List<DecidedPlan> visited = new ArrayList<>();
      store.scanPlans(
          Positions.ORIGIN,
          Long.MAX_VALUE,
          plan -> {
            if (visited.isEmpty()) {
              pruneStore(store, createBase(store, 9500));
            }
            return visited.add(plan);
          });
      assertThat(visited).hasSizeLessThan(1000).containsAll(plans.subList(9500, 10_000));
    }
  }

  @Test
  void findsLastingPlansWithoutReadingAllBlocks() throws Exception {
    long endSeconds = 11_000;
    try (DiskPlanStore store = openStore("store")) {
      TestPlans.appendPlans(store, plans);
    }
    try (DiskPlanStore store = openStore("store")) {
      List<DecidedPlan> visited = new ArrayList<>();
      store.scanLastingPlans(endSeconds, Positions.ORIGIN, Long.MAX_VALUE, visited::add);
      assertThat(plans)
          .filteredOn(plan -> PlanCodec.decodeLatestEndSeconds(plan.plan().content()) > endSeconds)
          .isNotEmpty()
          .isSubsetOf(visited);
      assertThat(visited).hasSizeLessThan(plans.size() / 2);
    }
  }

  @Test
  void discardedStoreFailsTheNode() throws IOException {
    try (DiskPlanStore store = openStore("store")) {
      store.discardStore("it is too old", 7);
    }
    assertThat(failures).singleElement().asString().contains("it is too old");
  }

  private void assertContent(
      DiskPlanStore store, List<StateSummary> summaries, Map<Long, Replacement> replacements) {
    ArchivedRange range = store.getBase().range();
    List<DecidedPlan> expected =
        plans.stream().filter(plan -> !range.isRemoved(plan.position())).toList();
    List<DecidedPlan> candidates = new ArrayList<>();
    store.scanCandidates(
        List.of(IndexTerm.ofOperator("acme")), Positions.ORIGIN, Long.MAX_VALUE, candidates::add);
    RecordingLoader.loadStore(store, 0).assertPlans(expected);
    assertThat(TestPlans.listPlans(store, Positions.ORIGIN, Long.MAX_VALUE))
        .isEqualTo(expected)
        .isEqualTo(candidates);
    for (DecidedPlan plan : plans) {
      boolean isRemoved = range.isRemoved(plan.position());
      assertThat(store.findPlanById(plan.getId())).isEqualTo(isRemoved ? null : plan);
      assertThat(store.findReplacement(plan.getId()))
          .isEqualTo(isRemoved ? null : replacements.get(plan.position()));
      assertThat(store.findStub(plan.getId()))
          .isEqualTo(
              isRemoved && TestPlans.SHARD_MAP.getHomePartition(plan.getId()) == TestPlans.SHARD
                  ? PlanStubs.createStub(new PlanRecord(plan, replacements.get(plan.position())))
                  : null);
    }
    assertThat(listLastSummaries(store)).isEqualTo(summaries);
    assertThatThrownBy(() -> store.getSummary(range.through() - 1)).hasMessageContaining("archive");
  }

  private List<StateSummary> listLastSummaries(PlanStore store) {
    return plans.stream().skip(9499).map(plan -> store.getSummary(plan.position())).toList();
  }

  private StoreBase createBase(PlanStore store, int planCount) {
    long through = plans.get(planCount - 1).position();
    List<Long> keptPositions =
        plans.stream()
            .limit(planCount)
            .map(DecidedPlan::position)
            .filter(position -> position % 997 == 0)
            .toList();
    return new StoreBase(
        new ArchivedRange(through, 0, keptPositions), through, store.getSummary(through));
  }

  private static List<PlanRecord> listStubs(PlanStore store) {
    List<PlanRecord> stubs = new ArrayList<>();
    store.scanStubs(Positions.ORIGIN, Long.MAX_VALUE, stubs::add);
    return stubs;
  }

  private void pruneStore(DiskPlanStore store, StoreBase base) {
    while (!store.prepareRemoval(base.range()) && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(1_000_000);
    }
    store.setBase(base);
    store.advanceThrough(store.getAppendPosition() + 1);
    store.requestCheckpoint();
    while (store.getFreedThrough() < base.range().through()
        && !Thread.currentThread().isInterrupted()) {
      assertThat(failures).isEmpty();
      LockSupport.parkNanos(1_000_000);
    }
  }

  private long measureKibibytes(String name) throws IOException {
    Process process = new ProcessBuilder("du", "-sk", root.resolve(name).toString()).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return Long.parseLong(output.substring(0, output.indexOf('\t')));
  }

  private DiskPlanStore openStore(String name) throws IOException {
    return DiskPlanStore.open(
        root.resolve(name),
        StateIdentity.createStandalone(TestPlans.SHARD),
        TestPlans.SHARD_MAP,
        failures::add);
  }
}
