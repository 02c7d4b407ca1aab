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
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.storage.DiskPlanStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Hashing;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/**
 * Feeds a {@link PlanLog} to an engine and a disk store under the conditions of a node: twelve
 * streams with their own delays, watermarks and quiet promises, and cold caches for each batch.
 */
final class ReplicaDriver implements EngineListener, Closeable {
  private static final int STREAM_COUNT = 12;

  /** The plans of one millisecond of the rush. The next four constants count such batches. */
  private static final int BATCH_SIZE = 40;

  private static final int STREAM_DELAY_STEP = 6;
  private static final int COMMIT_DELAY = 30;
  private static final int PROMISE_INTERVAL = 50;
  private static final int CHECKPOINT_INTERVAL = 5000;

  /** Between batches, other threads and nodes replace this many words of the processor's caches. */
  private static final int EVICTED_WORD_COUNT = 1 << 18;

  private static final int CACHE_LINE_WORD_COUNT = 8;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  private record Arrival(Stream stream, long position, int[] zones) {}

  private static final class Stream {
    final IntArrayList planIndexes = new IntArrayList();
    final IntHashSet coarseZones = new IntHashSet();
    final ArrayDeque<Attempt> uncommittedAttempts = new ArrayDeque<>();
    int[] activeCoarseZones = {};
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

  ReplicaDriver(PlanLog log, Path storeDirectory) throws IOException {
    this.log = log;
    ShardMap shardMap = ShardMap.createHashed(1, log.getAirspace());
    EngineConfig config = new EngineConfig(log.getAirspace(), shardMap, 0, STREAM_COUNT);
    store =
        DiskPlanStore.open(
            storeDirectory,
            shardMap,
            0,
            exception -> {
              throw new UncheckedIOException(exception);
            });
    engine = Engines.createEngine(config, store, this);
  }

  Engine getEngine() {
    return engine;
  }

  /** Returns the CPU time of all batches, without the cache evictions between them. */
  long getTotalNanos() {
    return totalNanos;
  }

  Histogram getBatchNanos() {
    return batchNanos;
  }

  /** Returns the counts and the digest of all verdicts, conflicts included. */
  StateSummary getSummary() {
    return store.getSummary(engine.getThrough());
  }

  /** Decides all plans. It follows {@link #assignStreams}. */
  void runPlans() {
    long lastPosition = PlanLog.getPosition(log.getPlanCount() - 1);
    for (int batch = 0; engine.getThrough() < lastPosition; batch++) {
      evictCaches(batch);
      long startNanos = THREADS.getCurrentThreadCpuTime();
      runBatch(batch);
      long elapsedNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
      totalNanos += elapsedNanos;
      batchNanos.recordValue(elapsedNanos);
    }
  }

  /** Loads the stored plans into the engine of a new driver, as at startup. */
  void loadEngine() {
    store.scanLivePlans(0, engine::createPlanPreparer, engine::loadPlan);
    engine.skipThrough(store.getDurableThrough());
  }

  @Override
  public void onApplied(DecidedPlan plan) {
    store.appendPlan(plan);
  }

  @Override
  public void onDecided(Attempt attempt, DecidedPlan plan) {}

  @Override
  public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {}

  @Override
  public void onDoomed(Attempt attempt) {}

  @Override
  public void onDropped(Attempt attempt) {}

  @Override
  public void close() throws IOException {
    store.close();
  }

  /** Gives all plans of one coarse home zone to one stream. */
  void assignStreams() {
    for (int index = 0; index < log.getPlanCount(); index++) {
      BinaryReader reader = log.openRecord(index);
      int homeZone = Zones.getCoarseZone(EncodedPlan.readFrom(reader).id().getHomeZone());
      Stream stream = streams.get(Math.floorMod(Hashing.hash(homeZone), STREAM_COUNT));
      stream.planIndexes.addInt(index);
      for (int zone : reader.readInts()) {
        stream.coarseZones.add(Zones.getCoarseZone(zone));
      }
    }
    for (Stream stream : streams) {
      stream.activeCoarseZones = stream.coarseZones.stream().mapToInt(i -> i).sorted().toArray();
    }
  }

  private void runBatch(int batch) {
    addAttempts(batch);
    for (int streamIndex = 0; streamIndex < STREAM_COUNT; streamIndex++) {
      Stream stream = streams.get(streamIndex);
      int endIndex = getEndIndex(streamIndex, batch);
      engine.advanceWatermark(streamIndex, PlanLog.getPosition(endIndex) - 1);
      long commitPosition = PlanLog.getPosition(endIndex - COMMIT_DELAY * BATCH_SIZE);
      while (!stream.uncommittedAttempts.isEmpty()
          && PlanLog.getPosition(
                  stream.planIndexes.getInt(stream.addedCount - stream.uncommittedAttempts.size()))
              < commitPosition) {
        engine.commitAttempt(stream.uncommittedAttempts.removeFirst());
      }
      if (batch % PROMISE_INTERVAL == streamIndex) {
        long position = PlanLog.getPosition((batch + 2 * PROMISE_INTERVAL) * BATCH_SIZE);
        engine.addQuietPromise(streamIndex, position, stream.activeCoarseZones);
      }
    }
    engine.evaluateAttempts();
    store.advanceThrough(engine.getThrough());
    if (batch % CHECKPOINT_INTERVAL == 0) {
      store.requestCheckpoint();
    }
    if (batch % PROMISE_INTERVAL == 0) {
      engine.getStatistics();
    }
  }

  /** Returns the index below which the plans of a stream have arrived. */
  private static int getEndIndex(int streamIndex, int batch) {
    return (batch - streamIndex * STREAM_DELAY_STEP) * BATCH_SIZE;
  }

  private void addAttempts(int batch) {
    List<Arrival> arrivals = new ArrayList<>(2 * BATCH_SIZE);
    List<EncodedPlan> plans = new ArrayList<>(2 * BATCH_SIZE);
    for (int streamIndex = 0; streamIndex < STREAM_COUNT; streamIndex++) {
      Stream stream = streams.get(streamIndex);
      while (stream.addedCount < stream.planIndexes.size()
          && stream.planIndexes.getInt(stream.addedCount) < getEndIndex(streamIndex, batch)) {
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
