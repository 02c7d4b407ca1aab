package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.MemoryStatus;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The latest immutable report of each thread of a node. Each value has one writer, and any thread
 * may read it, so publishing wakes nobody.
 */
public final class StatusRegistry {
  private record StatisticsSum(long version, EngineStatistics engine) {}

  /** After a longer outage, a request that must wait is faster at another region. */
  public static final long MAX_SHORT_OUTAGE_MICROS = 500_000;

  /** A partition that has not published for this long has a stalled thread. */
  private static final long MAX_PROGRESS_AGE_MICROS = 300_000;

  /** A queueing delay above this explains why a node is not healthy. */
  private static final long MIN_BACKLOG_MICROS = 1_000_000;

  /** Equally loaded nodes' backlogs differ, and the peers' reports are late. */
  private static final int BACKLOG_ALLOWANCE_FACTOR = 2;

  /** Longer than any takeover. */
  private static final long MAX_HEALTHY_LAG_MICROS = 5_000_000;

  /** After an outage this long, the region's nodes of other shards may be stale too. */
  private static final long MIN_LONG_OUTAGE_MICROS = 5_000_000;

  private final ReplicaConfig config;
  private final WorkerLayout layout;
  private final LongSupplier monotonicClock;
  private final NodeLoads loads;
  private final AtomicReferenceArray<PartitionProgress> progress;
  private final AtomicReferenceArray<WorkerStatistics> statistics;
  private final AtomicLong statisticsVersion = new AtomicLong();
  private volatile @Nullable StatisticsSum statisticsSum;
  private final AtomicLongArray freedPositions;
  private final AtomicLongArray indexedPositions;
  private final AtomicLongArray awaitedPositions;
  private final AtomicIntegerArray waitingFlags;
  private volatile SequencerReport report;
  private volatile ClockLag clockLag = ClockLag.NONE;
  private final AtomicReference<GenerationRange> generationRange;
  private volatile long majorityCheckedMicros;
  private volatile long outageEndMicros;
  private volatile long highestEntryPosition;
  private volatile boolean hasDurableStart;
  private volatile boolean isServiceTimeConfirmed;
  private volatile long predecessorPosition;
  private volatile boolean hasLimitedLinks;
  private volatile long linkBacklogMicros;
  private final AtomicReference<Configuration> configuration =
      new AtomicReference<>(Configuration.INITIAL);
  private final AtomicLong configurationThrough = new AtomicLong(Positions.ORIGIN);
  private volatile ClusterVersion clusterVersion = ClusterVersion.OLDEST;
  private volatile @Nullable HandoffRoute handoffRoute;
  private volatile long apiDelayMicros;
  private volatile long groupDelayMicros;
  private volatile long majorityBacklogMicros;
  private volatile MemoryLevels memoryLevels = new MemoryLevels(List.of());

  private volatile long otherIndexBytes;
  private volatile boolean isCopyPaused;
  private volatile MemoryLevel ownDiskLevel = MemoryLevel.NORMAL;
  private volatile MemoryLevels diskLevels = new MemoryLevels(List.of());
  private final Map<Integer, MemoryLevel> deferralLevelByPartition = new ConcurrentHashMap<>();
  private final Map<Integer, List<String>> differingNodesByPartition = new ConcurrentHashMap<>();
  private volatile MemoryLevels deferralLevels = new MemoryLevels(List.of());

  public StatusRegistry(ReplicaConfig config, LongSupplier monotonicClock, long wallClockMicros) {
    this.config = config;
    this.monotonicClock = monotonicClock;
    layout = new WorkerLayout(config);
    loads = new NodeLoads(config.nodeIndex(), config.topology().nodes().size());
    waitingFlags = new AtomicIntegerArray(layout.getPartitionCount());
    indexedPositions = new AtomicLongArray(layout.getPartitionCount());
    awaitedPositions = new AtomicLongArray(layout.getPartitionCount());
    freedPositions = new AtomicLongArray(config.shardMap().getPartitionCount());
    generationRange = new AtomicReference<>(GenerationRange.createInitial(config.generation()));
    progress =
        new AtomicReferenceArray<>(
            Collections.nCopies(layout.getPartitionCount(), PartitionProgress.LOADING)
                .toArray(PartitionProgress[]::new));
    statistics =
        new AtomicReferenceArray<>(
            Collections.nCopies(
                    layout.getWorkerCount(), new WorkerStatistics(0, List.of(), new Counters()))
                .toArray(WorkerStatistics[]::new));
    report =
        new SequencerReport(
            new ReplicationStatus(false, false, 0, "loading the stored plans", List.of()),
            wallClockMicros - monotonicClock.getAsLong(),
            Map.of());
  }

  public WorkerLayout getLayout() {
    return layout;
  }

  public NodeLoads getLoads() {
    return loads;
  }

  public long getMonotonicMicros() {
    return monotonicClock.getAsLong();
  }

  /** Returns the steered wall clock in Unix microseconds. */
  public long getClockMicros() {
    return getMonotonicMicros() + report.clockOffsetMicros();
  }

  /** The sequencer calls this for each entry before it votes for it. */
  public void publishEntryPosition(long position) {
    if (position > highestEntryPosition) {
      highestEntryPosition = position;
    }
  }

  public long getHighestEntryPosition() {
    return highestEntryPosition;
  }

  public void publishReport(SequencerReport newReport) {
    long nowMicros = getMonotonicMicros();
    if (nowMicros - majorityCheckedMicros > MIN_LONG_OUTAGE_MICROS
        || hasStalePartition(nowMicros)) {
      outageEndMicros = nowMicros;
    }
    if (hasMajority()) {
      majorityCheckedMicros = nowMicros;
    }
    ClockLag previousLag = clockLag;
    clockLag = previousLag.withReport(newReport, nowMicros + newReport.clockOffsetMicros());
    report = newReport;
  }

  /** See {@link ClockLag#coversAllAttempts}. */
  public boolean coversAllAttempts(long position, long expiryMicros) {
    return clockLag.coversAllAttempts(position, expiryMicros, getClockMicros());
  }

  public SequencerReport getReport() {
    return report;
  }

  public void publishProgress(int partition, PartitionProgress newProgress) {
    progress.setRelease(layout.getLocalIndex(partition), newProgress);
  }

  public void publishIndexedPosition(int partition, long position) {
    indexedPositions.setRelease(layout.getLocalIndex(partition), position);
  }

  /** Returns the position through which every partition of the node has indexed all attempts. */
  public long getLowestIndexedPosition() {
    long position = Long.MAX_VALUE;
    for (int index = 0; index < indexedPositions.length(); index++) {
      position = Math.min(position, indexedPositions.get(index));
    }
    return position;
  }

  /** Reports that an urgent read waits for the partition's append position to reach this one. */
  public void publishAwaitedPosition(int partition, long position) {
    awaitedPositions.accumulateAndGet(layout.getLocalIndex(partition), position, Math::max);
  }

  public long getAwaitedPosition(int partition) {
    return awaitedPositions.get(layout.getLocalIndex(partition));
  }

  public void publishDifferingRegions(int partition, BitSet regions) {
    differingNodesByPartition.put(
        partition, regions.stream().mapToObj(config.listPeerNames()::get).toList());
  }

  /** Returns the nodes whose last comparable digest of some partition differed from this node's. */
  public List<String> listDifferingNodes() {
    return differingNodesByPartition.values().stream()
        .flatMap(List::stream)
        .distinct()
        .sorted()
        .toList();
  }

  public void publishWaiting(int partition, boolean isWaiting) {
    waitingFlags.setRelease(layout.getLocalIndex(partition), isWaiting ? 1 : 0);
  }

  /** Returns whether a read or a committed plan of this node waits for the partition's events. */
  public boolean isWaiting(int partition) {
    return waitingFlags.get(layout.getLocalIndex(partition)) != 0;
  }

  public PartitionProgress getProgress(int partition) {
    return progress.get(layout.getLocalIndex(partition));
  }

  /** Adds what one partition knows. Unlike the other values, this one has several writers. */
  public void publishGenerationRange(GenerationRange range) {
    generationRange.accumulateAndGet(range, GenerationRange::mergeRange);
  }

  /** A successor is ready for the handover only while {@code isConfirmed} is true. */
  public void publishServiceTimeConfirmation(boolean isConfirmed) {
    isServiceTimeConfirmed = isConfirmed;
  }

  /** Sets how far the predecessor had decided at the last page of its history. */
  public void publishPredecessorPosition(long position) {
    predecessorPosition = position;
  }

  public long getPredecessorPosition() {
    return predecessorPosition;
  }

  public GenerationRange getGenerationRange() {
    return Objects.requireNonNull(generationRange.get());
  }

  public GenerationStatus getGenerationStatus() {
    GenerationRange range = getGenerationRange();
    return new GenerationStatus(
        findPhase(range), range.startPosition(), range.endPosition(), range.successorId());
  }

  /** Reports that the group's origin, below which no store may end, is the generation's start. */
  public void publishDurableStart() {
    hasDurableStart = true;
  }

  /** Any partition's thread calls this. */
  public void publishConfiguration(Configuration decided, long through) {
    if (decided.getVersion() > getConfiguration().getVersion()) {
      configuration.accumulateAndGet(
          decided, BinaryOperator.maxBy(Comparator.comparingLong(Configuration::getVersion)));
    }
    configurationThrough.accumulateAndGet(through, Math::max);
  }

  /** Returns the highest version that a partition has decided. */
  public Configuration getConfiguration() {
    return Objects.requireNonNull(configuration.get());
  }

  public void publishHandoffRoute(@Nullable HandoffRoute route) {
    // A repeated write would evict the readers' cache line.
    if (handoffRoute != null || route != null) {
      handoffRoute = route;
    }
  }

  /** Returns the node to which {@code submission} is handed off, or -1. */
  public int selectHandoffNode(Submission submission) {
    HandoffRoute route = handoffRoute;
    return route == null ? -1 : route.selectNode(submission, getMonotonicMicros());
  }

  public void publishClusterVersion(ClusterVersion version) {
    clusterVersion = version;
  }

  /** Returns whether every node reads the messages of {@code version}. */
  public boolean isVersionActive(ClusterVersion version) {
    return clusterVersion.compareTo(version) >= 0;
  }

  public void publishFreedPosition(int partition, long position) {
    if (freedPositions.get(partition) != position) {
      freedPositions.set(partition, position);
    }
  }

  /**
   * Returns a position through which a later {@link #getConfiguration} has every admitted change.
   */
  public long getConfigurationThrough() {
    return configurationThrough.get();
  }

  public void publishStatistics(int worker, WorkerStatistics newStatistics) {
    statistics.set(worker, newStatistics);
    statisticsVersion.incrementAndGet();
  }

  public void publishApiDelay(long delayMicros) {
    apiDelayMicros = delayMicros;
  }

  /** Returns the longest queueing delay of any thread, or 0 while the node is catching up. */
  public long getQueueDelayMicros() {
    if (hasPartition(partition -> !partition.isActive())) {
      return 0;
    }
    long partitionDelayMicros = -getMinimum(partition -> -partition.queueDelayMicros());
    return Math.max(
        partitionDelayMicros, Math.max(apiDelayMicros, report.getReplicationDelayMicros()));
  }

  public void publishLinkBacklog(long backlogMicros, boolean areLinksLimited) {
    hasLimitedLinks = areLinksLimited;
    linkBacklogMicros = backlogMicros;
  }

  public boolean hasLimitedLinks() {
    return hasLimitedLinks;
  }

  public long getLinkBacklogMicros() {
    return linkBacklogMicros;
  }

  public void publishGroupDelay(long delayMicros) {
    groupDelayMicros = delayMicros;
  }

  public long getGroupDelayMicros() {
    return groupDelayMicros;
  }

  /** Sets how far the group's fastest majority is behind its entries. */
  public void publishMajorityBacklog(long backlogMicros) {
    majorityBacklogMicros = backlogMicros;
  }

  public long getMajorityBacklogMicros() {
    return majorityBacklogMicros;
  }

  /**
   * Returns the backlog that does not count against this node's health, because its group is
   * overloaded as a whole. No other node would do better, so its plans get delays or 429, not 503.
   */
  public long getBacklogAllowanceMicros() {
    return BACKLOG_ALLOWANCE_FACTOR * majorityBacklogMicros;
  }

  public void publishMemoryLevels(MemoryLevels levels) {
    memoryLevels = levels;
  }

  public MemoryLevels getMemoryLevels() {
    return memoryLevels;
  }

  /**
   * Sets the size of the index of the node's other generation, and whether the node is too short of
   * space to go on copying a predecessor's history.
   */
  public void publishOtherGeneration(long indexBytes, boolean pausesCopy) {
    otherIndexBytes = indexBytes;
    isCopyPaused = pausesCopy;
  }

  public long getOtherIndexBytes() {
    return otherIndexBytes;
  }

  public boolean isCopyPaused() {
    return isCopyPaused;
  }

  /** Sets which new plans this node's own disk has space for. */
  public void publishOwnDiskLevel(MemoryLevel level) {
    ownDiskLevel = level;
  }

  public MemoryLevel getOwnDiskLevel() {
    return ownDiskLevel;
  }

  public void publishDiskLevels(MemoryLevels levels) {
    diskLevels = levels;
  }

  /** Returns one node of each shard that refuses plans for lack of disk space. */
  public MemoryLevels getDiskLevels() {
    return diskLevels;
  }

  public void publishDeferralLevel(int partition, MemoryLevel level) {
    if (deferralLevelByPartition.get(partition) != level) {
      deferralLevelByPartition.put(partition, level);
    }
  }

  /** Returns the highest level of this node's partitions. */
  public MemoryLevel getOwnDeferralLevel() {
    return deferralLevelByPartition.values().stream()
        .max(Comparator.naturalOrder())
        .orElse(MemoryLevel.NORMAL);
  }

  public void publishDeferralLevels(MemoryLevels levels) {
    deferralLevels = levels;
  }

  /** Returns the nodes whose shards have too many deferred plans across partitions. */
  public MemoryLevels getDeferralLevels() {
    return deferralLevels;
  }

  /** Returns the progress of the first partition that satisfies {@code predicate}. */
  public @Nullable PartitionProgress findProgress(Predicate<PartitionProgress> predicate) {
    for (int index = 0; index < progress.length(); index++) {
      PartitionProgress candidate = progress.get(index);
      if (predicate.test(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  public boolean hasPartition(Predicate<PartitionProgress> predicate) {
    return findProgress(predicate) != null;
  }

  /** Returns the lowest value of any partition. */
  public long getMinimum(ToLongFunction<PartitionProgress> getValue) {
    long minimum = Long.MAX_VALUE;
    for (int index = 0; index < progress.length(); index++) {
      minimum = Math.min(minimum, getValue.applyAsLong(progress.get(index)));
    }
    return minimum;
  }

  public long getMaximum(ToLongFunction<PartitionProgress> getValue) {
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < progress.length(); index++) {
      maximum = Math.max(maximum, getValue.applyAsLong(progress.get(index)));
    }
    return maximum;
  }

  public boolean hasMajority() {
    return report.replication().hasMajority();
  }

  /**
   * Returns whether the majority is missing for longer than a node needs to resume from a pause.
   */
  public boolean hasLostMajority() {
    return !hasMajority() && getMonotonicMicros() - majorityCheckedMicros > MAX_SHORT_OUTAGE_MICROS;
  }

  /**
   * Returns whether the node has a majority, and its last long outage, pause or catch-up is too old
   * to explain a stale read result.
   */
  public boolean hasStableMajority() {
    long nowMicros = getMonotonicMicros();
    return hasMajority()
        && nowMicros - majorityCheckedMicros <= MIN_LONG_OUTAGE_MICROS
        && !hasStalePartition(nowMicros)
        && nowMicros - outageEndMicros > PartitionProgress.STALE_MICROS;
  }

  private boolean hasStalePartition(long nowMicros) {
    return hasPartition(partition -> partition.isStale(nowMicros));
  }

  public boolean isServing() {
    return getDetail().isEmpty();
  }

  /** Raises {@link RequestException} unless every partition serves. */
  public void requireServing() {
    String detail = getDetail();
    if (!detail.isEmpty()) {
      throw NodeStatus.createNotServingError(detail);
    }
  }

  /**
   * Returns whether every partition can decide plans without delay, so that other shards should use
   * this node.
   */
  public boolean isHealthy() {
    return !hasPartition(partition -> !partition.isHealthy())
        && getMonotonicMicros() - getMinimum(PartitionProgress::publishedMicros)
            < MAX_PROGRESS_AGE_MICROS + getBacklogAllowanceMicros();
  }

  /** Returns the sum over the node's partitions. */
  public EngineStatistics getEngineStatistics() {
    long version = statisticsVersion.get();
    if (statisticsSum instanceof StatisticsSum known && known.version() == version) {
      return known.engine();
    }
    List<EngineStatistics> engines = new ArrayList<>();
    for (int worker = 0; worker < statistics.length(); worker++) {
      engines.addAll(statistics.get(worker).engines());
    }
    EngineStatistics sum = EngineTotals.sumStatistics(engines);
    statisticsSum = new StatisticsSum(version, sum);
    return sum;
  }

  /** Builds a report on the whole node. It takes tens of microseconds. */
  public NodeStatus createNodeStatus() {
    SequencerReport currentReport = report;
    Map<String, Long> counters = currentReport.counters();
    int waitingRequestCount = 0;
    for (int worker = 0; worker < statistics.length(); worker++) {
      counters = statistics.get(worker).counters().addToMap(counters);
      waitingRequestCount += statistics.get(worker).waitingRequestCount();
    }
    MemoryLevels.NodeLevel memory =
        Objects.requireNonNullElse(
            memoryLevels.findHighestLevel(config.getShard()),
            new MemoryLevels.NodeLevel(
                config.topology().nodes().get(config.nodeIndex()), MemoryLevel.NORMAL));
    String detail = getDetail();
    return new NodeStatus(
        detail.isEmpty(),
        detail,
        getMinimum(PartitionProgress::appliedPosition),
        waitingRequestCount,
        currentReport.replication(),
        getEngineStatistics(),
        new MemoryStatus(
            config.indexLimitBytes(), memory.level(), memory.node().name(), ownDiskLevel),
        counters,
        detail.isEmpty() ? findHealthProblem(currentReport.replication()) : detail,
        Arrays.stream(layout.listPartitions()).mapToLong(freedPositions::get).min().orElseThrow());
  }

  private GenerationStatus.Phase findPhase(GenerationRange range) {
    if (range.hasKnownEnd()) {
      return hasReached(range.endPosition())
          ? GenerationStatus.Phase.ENDED
          : GenerationStatus.Phase.ENDING;
    }
    if (hasDurableStart || !config.generation().hasPredecessor()) {
      return GenerationStatus.Phase.ACTIVE;
    }
    if (range.hasKnownStart()) {
      return hasReached(range.startPosition())
          ? GenerationStatus.Phase.STARTED
          : GenerationStatus.Phase.STARTING;
    }
    if (range.isAbandoned()) {
      return GenerationStatus.Phase.ABANDONED;
    }
    return isHealthy()
            && majorityBacklogMicros < PartitionProgress.MAX_LAG_MICROS
            && isServiceTimeConfirmed
        ? GenerationStatus.Phase.FOLLOWING
        : GenerationStatus.Phase.COPYING;
  }

  private boolean hasReached(long position) {
    return getClockMicros() >= Positions.getMicros(position)
        || getMinimum(PartitionProgress::appendPosition) >= position;
  }

  /** Returns why a node that answers reads cannot get a plan decided, or an empty string. */
  private String findHealthProblem(ReplicationStatus replication) {
    if (!replication.isVoting()) {
      return "recovering: " + replication.recoveryDetail();
    }
    // With a long backlog the sequencer drops frames, so a missing majority may be only its effect.
    if (hasPartition(
        partition -> !partition.isHealthy() && partition.queueDelayMicros() > MIN_BACKLOG_MICROS)) {
      return "catching up: its deciding threads are behind its log";
    }
    if (!replication.hasMajority()) {
      return "it reaches no majority";
    }
    if (hasPartition(partition -> !partition.isHealthy())
        || getClockMicros() - Positions.getMicros(getMinimum(PartitionProgress::appendPosition))
            > MAX_HEALTHY_LAG_MICROS + replication.syncAllowanceMicros()) {
      return hasPartition(PartitionProgress::isBacklogFull)
          ? "too many plans wait to be applied behind an undecided one"
          : "catching up";
    }
    if (getGenerationStatus().startPosition() == GenerationStatus.UNKNOWN_POSITION) {
      return "its layout is not in effect";
    }
    if (isExhausted(memoryLevels)) {
      return "its shard's memory is exhausted";
    }
    return isExhausted(diskLevels) ? "its shard's disks are full" : "";
  }

  private boolean isExhausted(MemoryLevels levels) {
    MemoryLevels.NodeLevel highest = levels.findHighestLevel(config.getShard());
    return highest != null && highest.level() == MemoryLevel.EXHAUSTED;
  }

  private String getDetail() {
    PartitionProgress stopped = findProgress(partition -> !partition.isServing());
    return stopped == null ? "" : stopped.detail();
  }
}
