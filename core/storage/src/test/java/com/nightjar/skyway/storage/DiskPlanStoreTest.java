package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

class DiskPlanStoreTest extends PlanStoreContract {
  private final BlockingQueue<IOException> failures = new LinkedBlockingQueue<>();
  private final List<DecidedPlan> plans = TestPlans.createHistory(2, 300);
  @TempDir private Path root;
  private Path directory;
  private DiskPlanStore store;

  @BeforeEach
  void createStore() throws IOException {
    directory = root.resolve("store");
    store = openStore();
  }

  @AfterEach
  void closeStore() throws IOException {
    if (store != null) {
      store.close();
      store = null;
    }
  }

  @Override
  PlanStore getStore() {
    return store;
  }

  @Override
  void completeCheckpoint(long through) throws InterruptedException {
    while (store.getDurableAppendPosition() < through) {
      assertThat(failures.poll(1, TimeUnit.MILLISECONDS)).isNull();
      store.advanceThrough(through);
    }
    store.advanceThrough(through);
  }

  @Override
  void crashStore() throws IOException {
    Path copy = root.resolve("copy");
    DurableFiles.copyDirectory(directory, copy);
    closeStore();
    directory = copy;
    store = openStore();
  }

  @Test
  void closeMakesEverythingDurableAndLeavesNoNativeLibrary() throws IOException {
    TestPlans.appendPlans(store, plans.subList(0, 100));
    store.requestCheckpoint();
    TestPlans.appendPlans(store, plans.subList(100, 300));
    closeStore();
    store = openStore();
    assertThat(TestPlans.listPlans(store, 0, Long.MAX_VALUE)).isEqualTo(plans);
    assertThat(TestFiles.listFiles(directory.resolve("index"), ".so")).isEmpty();
  }

  @Test
  void discardsBlocksOfCheckpointThatTheIndexDidNotCommit() throws IOException {
    writePlans(plans.subList(0, 100));
    Path copy = root.resolve("copy");
    DurableFiles.copyDirectory(directory, copy);
    store = openStore();
    writePlans(plans.subList(100, 300));
    for (String name : List.of(BlockWriter.DATA_FILE_NAME, BlockWriter.DESCRIPTOR_FILE_NAME)) {
      Files.copy(directory.resolve(name), copy.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
    directory = copy;

    store = openStore();
    assertThat(TestPlans.listPlans(store, 0, Long.MAX_VALUE)).isEqualTo(plans.subList(0, 100));
    writePlans(plans.subList(100, 300));
    store = openStore();
    assertThat(TestPlans.listPlans(store, 0, Long.MAX_VALUE)).isEqualTo(plans);
  }

  @Test
  void largeBatchesStartCheckpointsWithoutRequest() throws IOException {
    byte[] content = Arrays.copyOf(plans.getFirst().plan().content(), 3 << 20);
    for (int position = 1; position <= 50; position++) {
      EncodedPlan plan = new EncodedPlan(new PlanId(0, 0, position), content);
      TestPlans.appendPlans(store, List.of(TestPlans.decidePlan(plan, position, Verdict.ADMITTED)));
    }
    assertThat(store.getDurableThrough()).isPositive();
    assertThat(store.findPlanById(new PlanId(0, 0, 2)).plan().content()).isEqualTo(content);
  }

  /** Spans several descriptor pages and scan tasks, with ids that share their leading bits. */
  @Test
  void findsEveryPlanOfLongHistory() throws Exception {
    byte[] content =
        Arrays.copyOf(
            TestPlans.encodePlan("r", 1, List.of(), List.of(new PlanId(1, 1, 1))).content(), 2048);
    List<DecidedPlan> history = new ArrayList<>();
    for (int position = 1; position <= 36_000; position++) {
      EncodedPlan plan = new EncodedPlan(new PlanId(position % 3 - 1, -position, 0), content);
      history.add(TestPlans.decidePlan(plan, position, Verdict.QUARANTINED));
      TestPlans.appendPlans(store, List.of(history.getLast()));
      if (position % 12_000 == 0) {
        store.requestCheckpoint();
        completeCheckpoint(position);
        history.forEach(stored -> assertThat(store.findPlanById(stored.getId())).isEqualTo(stored));
      }
    }
    RecordingLoader.loadStore(store, 0).assertPlans(history);
  }

  @ParameterizedTest
  @ValueSource(strings = {BlockWriter.DATA_FILE_NAME, BlockWriter.DESCRIPTOR_FILE_NAME})
  void damagedFileFailsTheReadAndTheNextOpen(String name) throws IOException {
    writePlans(plans);
    TestFiles.invertByte(directory.resolve(name), 3 * BlockDescriptor.BYTES + 7);
    store = openStore();
    assertThatThrownBy(() -> RecordingLoader.loadStore(store, 0))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(name);
    closeStore();
    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {".blocks", ".descriptors", ".sst", ".run", "CURRENT"})
  void missingFileIsCorruption(String suffix) throws IOException {
    writePlans(plans);
    try (Stream<Path> files = Files.walk(directory)) {
      Files.delete(files.filter(file -> file.toString().endsWith(suffix)).findAny().orElseThrow());
    }
    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
  }

  /** A read beyond the end of a mapped file gets the same signal as that of a bad sector. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200_000})
  void failedReadOfMappedRunIsCorruption(int warmUpCount) throws IOException {
    writePlans(plans);
    store = openStore();
    for (int count = 0; count < warmUpCount; count++) {
      assertThat(store.findPlanById(new PlanId(0, count, 0))).isNull();
    }
    for (Path run : TestFiles.listFiles(directory.resolve("index"), ".run")) {
      Files.write(run, new byte[0]);
    }
    for (DecidedPlan plan : plans.subList(0, 20)) {
      assertThatThrownBy(() -> store.findPlanById(plan.getId()))
          .isInstanceOf(CorruptDataException.class);
    }
    assertThat(directory.resolve("corruption.txt")).exists();
  }

  @Test
  void checkpointsAccumulateNoMappingsOfDescriptors() throws Exception {
    for (DecidedPlan plan : plans.subList(0, 5)) {
      TestPlans.appendPlans(store, List.of(plan));
      store.requestCheckpoint();
      completeCheckpoint(plan.position());
      assertThat(store.findPlanAtPosition(plan.position())).isEqualTo(plan);
    }
    String file = directory.resolve(BlockWriter.DESCRIPTOR_FILE_NAME).toString();
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(line -> line.endsWith(file))
        .hasSizeLessThan(2);
  }

  @Test
  void failedCheckpointIsReportedOnceAndItsPlansStayReadable() throws Exception {
    Files.move(directory.resolve("index"), directory.resolve("moved"));
    Files.createFile(directory.resolve("index"));
    TestPlans.appendPlans(store, plans.subList(0, 100));
    store.requestCheckpoint();
    assertThat(failures.take()).hasMessageContaining("index");

    TestPlans.appendPlans(store, plans.subList(100, 300));
    store.requestCheckpoint();
    assertThat(TestPlans.listPlans(store, 0, Long.MAX_VALUE)).isEqualTo(plans);
    assertThatThrownBy(store::close).isInstanceOf(IOException.class);
    assertThat(store.getDurableThrough()).isEqualTo(Positions.ORIGIN);
    assertThat(failures).isEmpty();
    store = null;
  }

  private DiskPlanStore openStore() throws IOException {
    return DiskPlanStore.open(
        directory,
        StateIdentity.createStandalone(TestPlans.SHARD),
        TestPlans.SHARD_MAP,
        failures::add);
  }

  private void writePlans(List<DecidedPlan> newPlans) throws IOException {
    TestPlans.appendPlans(store, newPlans);
    closeStore();
  }

  @Test
  void findsPlansByEachTermInBlocksAndBatches() throws Exception {
    List<DecidedPlan> history = createMixedHistory();
    TestPlans.appendPlans(store, history.subList(0, 2500));
    store.requestCheckpoint();
    completeCheckpoint(history.get(2499).position());
    TestPlans.appendPlans(store, history.subList(2500, history.size()));

    assertTermsFindPlans(history);
  }

  @Test
  void indexesStoreOfFormat1WhenItOpens() throws Exception {
    List<DecidedPlan> history = createMixedHistory();
    TestPlans.appendPlans(store, history);
    closeStore();
    try (RocksDB database = RocksDB.open(directory.resolve("index").toString())) {
      database.deleteRange(new byte[] {'t'}, new byte[] {'u'});
      database.delete(new byte[] {'v'});
    }
    store = openStore();

    assertTermsFindPlans(history);
  }

  @Test
  void servesReaderThreadDuringAppendsAndCheckpoints() throws Exception {
    List<DecidedPlan> history = createMixedHistory();
    AtomicInteger appendedCount = new AtomicInteger();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(() -> {
          for (int count = 0; count < history.size(); ) {
            count = appendedCount.get();
            long through = count * TestPlans.POSITION_STEP;
            assertThat(TestPlans.listPlans(store, 0, through)).isEqualTo(history.subList(0, count));
            assertThat(
                    listCandidates(List.of(IndexTerm.ofStatus(Status.EXCLUDED, null)), 0, through))
                .containsAll(
                    history.stream()
                        .limit(count)
                        .filter(plan -> plan.verdict().conflict() != null)
                        .toList());
          }
        });
    for (int end = 20; end <= history.size(); end += 20) {
      TestPlans.appendPlans(store, history.subList(end - 20, end));
      appendedCount.set(end);
      if (end % 60 == 0) {
        store.requestCheckpoint();
        completeCheckpoint(end * TestPlans.POSITION_STEP);
      }
    }
    reader.get();
  }

  /** Returns 3,000 plans of acme, apart from every 50th, which faa files with the same targets. */
  private static List<DecidedPlan> createMixedHistory() {
    List<DecidedPlan> history = new ArrayList<>(TestPlans.createHistory(3, 3000));
    for (int index = 0; index < history.size(); index += 50) {
      DecidedPlan decided = history.get(index);
      Plan plan = decided.plan().decodePlan();
      EncodedPlan foreign =
          PlanCodec.encodePlan(
              new Plan(
                  "faa",
                  plan.reference(),
                  1,
                  0,
                  false,
                  plan.reservations(),
                  List.of(),
                  plan.replaces()),
              TestPlans.AIRSPACE);
      history.set(index, TestPlans.decidePlan(foreign, decided.position(), decided.verdict()));
    }
    return history;
  }

  private void assertTermsFindPlans(List<DecidedPlan> history) {
    Set<PlanId> ids = history.stream().map(DecidedPlan::getId).collect(Collectors.toSet());
    Predicate<DecidedPlan> isForeign = plan -> plan.plan().decodePlan().operator().equals("faa");
    Predicate<DecidedPlan> isAdmitted = plan -> plan.verdict().status() == Status.ADMITTED;
    int zone = history.get(1).getId().getHomeZone();
    Map<List<IndexTerm>, Predicate<DecidedPlan>> predicateByTerms =
        Map.of(
            List.of(IndexTerm.ofOperator("acme")), isForeign.negate(),
            List.of(IndexTerm.ofOperator("faa"), IndexTerm.ofStatus(Status.EXCLUDED, "acme")),
                isForeign.or(isAdmitted.negate()),
            List.of(IndexTerm.ofStatus(Status.QUARANTINED, null)), _ -> false,
            List.of(IndexTerm.ofWithdrawal("acme")),
                isForeign
                    .and(isAdmitted)
                    .and(plan ->
                        plan.plan().decodePlan().replaces().stream().anyMatch(ids::contains)),
            IndexTerm.listFlightTerms(zone, Window.ofSeconds(0, 1)),
                isAdmitted.and(plan ->
                    plan.plan().decodePlan().reservations().stream()
                        .flatMapToLong(reservation -> reservation.cells().stream())
                        .anyMatch(cell -> Zones.getCellZone(cell) == zone)),
            IndexTerm.listFlightTerms("acme", Window.ofSeconds(86_400, 86_401)), _ -> false);
    long after = history.get(9).position();
    predicateByTerms.forEach((terms, predicate) -> {
      List<DecidedPlan> candidates = listCandidates(terms, after, Long.MAX_VALUE);
      // Only the plans that are still in memory can be false positives.
      candidates.removeIf(
          plan -> plan.position() > store.getDurableThrough() && !predicate.test(plan));
      assertThat(candidates).isEqualTo(history.stream().skip(10).filter(predicate).toList());
    });
    Map<Long, Replacement> replacements = store.findReplacements(history);
    assertThat(replacements).isNotEmpty();
    history.forEach(plan ->
        assertThat(replacements.get(plan.position()))
            .isEqualTo(store.findReplacement(plan.getId())));
  }

  private List<DecidedPlan> listCandidates(List<IndexTerm> terms, long after, long through) {
    List<DecidedPlan> candidates = new ArrayList<>();
    store.scanCandidates(terms, after, through, candidates::add);
    return candidates;
  }
}
