package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.IndexTerm;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.Resources;
import com.nightjar.skyway.storage.StateIdentity;
import com.nightjar.skyway.workload.Profile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.agrona.collections.Long2LongHashMap;

/**
 * Copies the decided plans of the rush into the stores of a node's partitions, and then reads them.
 * The arguments are a directory, which keeps the plans for later runs, their count, and the number
 * of partitions.
 */
public final class StoreBenchmark {
  private static final int PLANS_PER_BATCH = 400;
  private static final int PLANS_PER_CHECKPOINT = 50_000;
  private static final int SAMPLE_INTERVAL = 50;
  private static final int PAGE_PLAN_COUNT = 1000;
  private static final int LISTING_COUNT = 300;

  /** The first characters of the names of the stores' and of RocksDB's threads. */
  private static final List<String> THREAD_PREFIXES = List.of("store", "rocksdb");

  private final ShardMap shardMap;
  private final List<DiskPlanStore> stores = new ArrayList<>();
  private final List<DecidedPlan> samples = new ArrayList<>();
  private final Long2LongHashMap positionByHash = new Long2LongHashMap(-1);

  private StoreBenchmark(ShardMap shardMap) {
    this.shardMap = shardMap;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path sourceDirectory = Path.of(arguments[0], "source");
    int planCount = Integer.parseInt(arguments[1]);
    int partitionCount = Integer.parseInt(arguments[2]);
    if (!Files.exists(sourceDirectory)) {
      PlanLog log = PlanLog.generateLog(Profile.LOCAL_RUSH, planCount, 1);
      try (EngineDriver driver = new EngineDriver(log, sourceDirectory)) {
        driver.runPlans(EngineDriver.Delays.WIDE_AREA);
      }
    }
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    StoreBenchmark benchmark = new StoreBenchmark(ShardMap.createHashed(partitionCount, airspace));
    Path copies = Files.createTempDirectory(Path.of(arguments[0]), "copies-");
    try (Resources resources = new Resources()) {
      for (int partition = 0; partition < partitionCount; partition++) {
        benchmark.stores.add(
            resources.addResource(
                openStore(copies.resolve("store-" + partition), partition, benchmark.shardMap)));
      }
      benchmark.measureAppends(
          resources.addResource(openStore(sourceDirectory, 0, ShardMap.createHashed(1, airspace))),
          planCount);
      try (Stream<Path> files = Files.walk(copies)) {
        printFigure(
            "disk bytes per plan",
            (double) files.mapToLong(file -> file.toFile().length()).sum() / planCount);
      }
      benchmark.measureReads();
    } finally {
      IoUtil.delete(copies.toFile(), false);
    }
  }

  private static DiskPlanStore openStore(Path directory, int partition, ShardMap shardMap)
      throws IOException {
    return DiskPlanStore.open(
        directory, StateIdentity.createStandalone(partition), shardMap, System.err::println);
  }

  private void measureAppends(PlanStore source, int planCount)
      throws IOException, InterruptedException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long callerNanos = 0;
    for (int index = 0; index < planCount; index += PLANS_PER_BATCH) {
      long through = PlanLog.getPosition(index + PLANS_PER_BATCH - 1);
      List<Runnable> steps = new ArrayList<>();
      source.scanPlans(
          PlanLog.getPosition(index - 1), through, plan -> steps.add(prepareAppend(plan)));
      long startNanos = threads.getCurrentThreadCpuTime();
      steps.forEach(Runnable::run);
      stores.forEach(store -> store.advanceThrough(through));
      callerNanos += threads.getCurrentThreadCpuTime() - startNanos;
      if ((index + PLANS_PER_BATCH) % (stores.size() * PLANS_PER_CHECKPOINT) == 0) {
        stores.forEach(PlanStore::requestCheckpoint);
        while (stores.stream().anyMatch(DiskPlanStore::isWritingCheckpoint)) {
          Thread.sleep(1);
        }
      }
    }
    for (long nanos = -1; nanos != readCpuNanos("rocksdb"); Thread.sleep(500)) {
      nanos = readCpuNanos("rocksdb");
    }
    printFigure("calling thread, us per plan", callerNanos / 1e3 / planCount);
    for (String prefix : THREAD_PREFIXES) {
      printFigure(prefix + " threads, us per plan", readCpuNanos(prefix) / 1e3 / planCount);
    }
  }

  /** Like the engine, passes the position of each target as a hint. */
  private Runnable prepareAppend(DecidedPlan plan) {
    positionByHash.put(plan.getId().hashHigh(), plan.position());
    if (positionByHash.size() % SAMPLE_INTERVAL == 0) {
      samples.add(plan);
    }
    PlanStore store = getHomeStore(plan);
    List<PlanId> targets = PlanCodec.decodePreamble(plan.plan().content()).replaces();
    long[] positions =
        targets.stream().mapToLong(id -> positionByHash.get(id.hashHigh())).toArray();
    return () -> {
      store.appendPlan(plan);
      for (int index = 0; index < positions.length; index++) {
        store.addPositionHint(targets.get(index), positions[index]);
      }
    };
  }

  private void measureReads() {
    Collections.shuffle(samples, new Random(1));
    measureRead(
        "plan by position",
        samples,
        (store, plan) -> plan.equals(store.findPlanAtPosition(plan.position())));
    measureRead(
        "plan by id", samples, (store, plan) -> plan.equals(store.findPlanById(plan.getId())));
    measureRead(
        "absent id",
        samples,
        (store, plan) ->
            store.findPlanById(new PlanId(plan.getId().prefix(), plan.getId().hashHigh(), 0))
                == null);
    measureListing(
        "reference",
        (_, header) -> List.of(IndexTerm.ofLabel(header.operator(), header.reference())));
    measureListing("operator", (_, header) -> List.of(IndexTerm.ofOperator(header.operator())));
    measureListing(
        "zone",
        (plan, _) ->
            IndexTerm.listFlightTerms(
                plan.getId().getHomeZone(),
                Objects.requireNonNull(plan.plan().decodePlan().findFlightWindow())));
  }

  /** Reads one page that starts at an admitted flight. */
  private void measureListing(
      String name, BiFunction<DecidedPlan, PlanCodec.Header, List<IndexTerm>> listTerms) {
    measureRead(
        "page by " + name,
        samples.stream()
            .filter(plan ->
                plan.verdict().status() == Status.ADMITTED
                    && plan.plan().decodePlan().findFlightWindow() != null)
            .limit(LISTING_COUNT)
            .toList(),
        (store, plan) -> {
          List<DecidedPlan> page = new ArrayList<>();
          store.scanCandidates(
              listTerms.apply(plan, PlanCodec.decodeHeader(plan.plan().content())),
              plan.position() - 1,
              store.getAppendPosition(),
              candidate -> page.add(candidate) && page.size() < PAGE_PLAN_COUNT);
          return page.contains(plan);
        });
  }

  private void measureRead(
      String name, List<DecidedPlan> plans, BiPredicate<PlanStore, DecidedPlan> isResultCorrect) {
    long startNanos = System.nanoTime();
    for (DecidedPlan plan : plans) {
      if (!isResultCorrect.test(getHomeStore(plan), plan)) {
        throw new IllegalStateException(name + " gave a wrong result for " + plan.getId());
      }
    }
    printFigure(name + ", us", (System.nanoTime() - startNanos) / 1e3 / plans.size());
  }

  private PlanStore getHomeStore(DecidedPlan plan) {
    return stores.get(shardMap.getHomePartition(plan.getId()));
  }

  private static long readCpuNanos(String threadPrefix) throws IOException {
    long nanos = 0;
    for (Path task : Directories.listDirectories(Path.of("/proc/self/task"), "*")) {
      if (Files.readString(task.resolve("comm")).startsWith(threadPrefix)) {
        nanos += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", 2)[0]);
      }
    }
    return nanos;
  }

  private static void printFigure(String name, double value) {
    System.out.printf(Locale.ROOT, "%-40s %10.2f%n", name, value);
  }
}
