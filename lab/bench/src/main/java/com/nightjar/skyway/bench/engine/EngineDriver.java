package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineConfig;
import com.nightjar.skyway.engine.EngineListener;
import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.StateIdentity;
import com.sun.management.ThreadMXBean;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Hashing;
import org.agrona.collections.IntArrayList;

/**
 * Feeds a {@link PlanLog} to an engine and a disk store under the conditions of a node: twelve
 * streams with their own delays and watermarks, and cold caches for each batch.
 */
final class EngineDriver implements EngineListener, Closeable {
  /**
   * Delays, in plans of the log.
   *
   * @param streamStep by which each stream's entries arrive later than the previous stream's
   * @param watermark from an entry to the watermark that passes it
   * @param commit from an entry to its commit
   */
  record Delays(int streamStep, int watermark, int commit) {
    /** One-way delays of up to 66 ms and commits after 30 ms more, at 40,000 plans a second. */
    static final Delays WIDE_AREA = new Delays(240, 0, 1200);

    static final Delays NONE = new Delays(0, 0, 0);

    /** Keeps {@code undecidedCount} plans in flight, 30% of them indexed. */
    static Delays createBacklog(int undecidedCount) {
      return new Delays(4, undecidedCount / 10 * 7, undecidedCount);
    }
  }

  private static final int STREAM_COUNT = 12;

  /** One plan in this many is sent from a random region, and the others from their home's. */
  private static final int REMOTE_PLAN_INTERVAL = 10;

  /** This many consecutive zone numbers, about 12,000 square kilometres, have one region. */
  private static final int HOME_AREA_ZONE_COUNT = 512;

  /** The prefix that {@link #checkVerdicts} compares. The serial rule is far slower. */
  private static final int CHECKED_PLAN_COUNT = 20_000;

  /** The plans of one millisecond of the rush. The next two constants count such batches. */
  private static final int BATCH_SIZE = 40;

  private static final int STATISTICS_INTERVAL = 50;
  private static final int CHECKPOINT_INTERVAL = 5000;

  /** Between batches, other threads and nodes replace this many words of the processor's caches. */
  private static final int EVICTED_WORD_COUNT = 1 << 18;

  private static final int CACHE_LINE_WORD_COUNT = 8;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  private record Arrival(Stream stream, long position, int[] zones) {}

  private static final class Stream {
    final IntArrayList planIndexes = new IntArrayList();

    final ArrayDeque<Attempt> uncommittedAttempts = new ArrayDeque<>();

    int addedCount;
  }

  private final PlanLog log;

  private final DiskPlanStore store;
  private final Engine engine;
  private final List<Stream> streams =
      IntStream.range(0, STREAM_COUNT).mapToObj(_ -> new Stream()).toList();
  private final long[] evictionWords = new long[32 * EVICTED_WORD_COUNT];
  private final Histogram batchNanos = new Histogram(2);
  private long totalNanos;
  private long allocatedBytes;
  private int assignedCount;
  private Status lastStatus = Status.ADMITTED;

  EngineDriver(PlanLog log, Path storeDirectory) throws IOException {
    this.log = log;
    ShardMap shardMap = ShardMap.createHashed(1, log.getAirspace());
    EngineConfig config = new EngineConfig(log.getAirspace(), shardMap, 0, STREAM_COUNT);
    store =
        DiskPlanStore.open(
            storeDirectory,
            StateIdentity.createStandalone(0),
            shardMap,
            exception -> {
              throw new UncheckedIOException(exception);
            });
    engine = Engines.createEngine(config, store, this);
  }

  DiskPlanStore getStore() {
    return store;
  }

  Engine getEngine() {
    return engine;
  }

  /** Returns the CPU time of the last run, without the cache evictions between its batches. */
  long getTotalNanos() {
    return totalNanos;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  Status getLastStatus() {
    return lastStatus;
  }

  Histogram getBatchNanos() {
    return batchNanos;
  }

  /** Returns the counts and the digest of all verdicts, conflicts included. */
  StateSummary getSummary() {
    return store.getSummary(engine.getAppliedPosition());
  }

  /** Decides the log's remaining plans. */
  void runPlans(Delays delays) {
    int firstBatch = assignedCount / BATCH_SIZE + 1;
    assignStreams();
    totalNanos = 0;
    batchNanos.reset();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long lastPosition = PlanLog.getPosition(log.getPlanCount() - 1);
    for (int batch = firstBatch; engine.getAppliedPosition() < lastPosition; batch++) {
      evictCaches(batch);
      long startNanos = THREADS.getCurrentThreadCpuTime();
      runBatch(batch, delays);
      long elapsedNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
      totalNanos += elapsedNanos;
      batchNanos.recordValue(elapsedNanos);
    }
    allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  /** Raises {@link IllegalStateException} if an early verdict is not the serial rule's. */
  void checkVerdicts() {
    SerialRule serialRule = new SerialRule(log.getAirspace());
    store.scanPlans(
        Positions.ORIGIN,
        PlanLog.getPosition(CHECKED_PLAN_COUNT - 1),
        plan -> {
          Verdict expected = serialRule.applyPlan(plan.plan(), plan.position());
          if (!expected.equals(plan.verdict())) {
            throw new IllegalStateException(
                "plan %s is %s, expected %s".formatted(plan.getId(), plan.verdict(), expected));
          }
          return true;
        });
  }

  DecidedPlan getPlanAtPosition(long position) {
    return Objects.requireNonNull(store.findPlanAtPosition(position));
  }

  /** Loads the stored plans into the engine of a new driver, as at startup. */
  void loadEngine() {
    store.loadIndex(0, engine.startLoad());
    engine.skipThrough(store.getDurableThrough());
  }

  @Override
  public void onApplied(DecidedPlan plan) {
    store.appendPlan(plan);
    lastStatus = plan.verdict().status();
  }

  @Override
  public void onDecided(Attempt attempt, DecidedPlan plan) {}

  @Override
  public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {}

  @Override
  public void onInadmissible(Attempt attempt) {}

  @Override
  public void onDropped(Attempt attempt) {}

  @Override
  public void close() throws IOException {
    store.close();
  }

  private void assignStreams() {
    while (assignedCount < log.getPlanCount()) {
      int index = assignedCount++;
      int homeArea = PlanId.readFrom(log.openRecord(index)).getHomeZone() & -HOME_AREA_ZONE_COUNT;
      int key = index % REMOTE_PLAN_INTERVAL == 0 ? index : homeArea;
      streams.get(Math.floorMod(Hashing.hash(key), STREAM_COUNT)).planIndexes.addInt(index);
    }
  }

  private void runBatch(int batch, Delays delays) {
    addAttempts(batch, delays);
    for (int streamIndex = 0; streamIndex < STREAM_COUNT; streamIndex++) {
      Stream stream = streams.get(streamIndex);
      int endIndex = getEndIndex(streamIndex, batch, delays);
      int openIndex = Math.min(endIndex - delays.watermark(), log.getPlanCount());
      engine.advanceWatermark(streamIndex, PlanLog.getPosition(openIndex) - 1);
      long commitPosition = PlanLog.getPosition(endIndex - delays.commit());
      while (!stream.uncommittedAttempts.isEmpty()
          && PlanLog.getPosition(
                  stream.planIndexes.getInt(stream.addedCount - stream.uncommittedAttempts.size()))
              < commitPosition) {
        engine.commitAttempt(stream.uncommittedAttempts.removeFirst());
      }
    }
    engine.evaluateNextAttempts();
    store.advanceThrough(engine.getAppliedPosition());
    if (batch % CHECKPOINT_INTERVAL == 0) {
      store.requestCheckpoint();
    }
    if (batch % STATISTICS_INTERVAL == 0) {
      engine.getStatistics();
    }
  }

  /** Returns the index below which the plans of a stream have arrived. */
  private static int getEndIndex(int streamIndex, int batch, Delays delays) {
    return batch * BATCH_SIZE - streamIndex * delays.streamStep();
  }

  private void addAttempts(int batch, Delays delays) {
    List<Arrival> arrivals = new ArrayList<>(2 * BATCH_SIZE);
    List<EncodedPlan> plans = new ArrayList<>(2 * BATCH_SIZE);
    for (int streamIndex = 0; streamIndex < STREAM_COUNT; streamIndex++) {
      Stream stream = streams.get(streamIndex);
      while (stream.addedCount < stream.planIndexes.size()
          && stream.planIndexes.getInt(stream.addedCount)
              < getEndIndex(streamIndex, batch, delays)) {
        int index = stream.planIndexes.getInt(stream.addedCount++);
        BinaryReader reader = log.openRecord(index);
        plans.add(EncodedPlan.readFrom(reader));
        arrivals.add(new Arrival(stream, PlanLog.getPosition(index), reader.readInts()));
      }
    }
    engine.prefetchPlans(plans);
    for (int index = 0; index < plans.size(); index++) {
      Arrival arrival = arrivals.get(index);
      arrival.stream()
          .uncommittedAttempts
          .add(engine.addAttempt(arrival.position(), plans.get(index), arrival.zones(), false));
    }
  }

  private void evictCaches(int batch) {
    int startIndex = batch % (evictionWords.length / EVICTED_WORD_COUNT) * EVICTED_WORD_COUNT;
    for (int index = 0; index < EVICTED_WORD_COUNT; index += CACHE_LINE_WORD_COUNT) {
      evictionWords[startIndex + index]++;
    }
  }
}
