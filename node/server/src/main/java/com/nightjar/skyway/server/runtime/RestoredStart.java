package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.cluster.StartPositions;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The positions that precede the first start of a restored cluster. Only its predecessor issued
 * lower ones, whatever the clock of the restore showed. Nodes pass them on. Thread-safe.
 */
final class RestoredStart {
  /** What a member tells its group of the first start. */
  enum MemberState {
    /** It has yet to read its disk. */
    LOADING,
    /** It knows of no start, and lacks the restored stores. */
    EMPTY,
    /** It knows of no start, and has the restored stores. */
    RESTORED,
    STARTED
  }

  /** A voting node polls its peers until they have answered in this many checks. */
  private static final int POLL_COUNT = 40;

  private final NodeDirectory directory;
  private final String nodeName;
  private final Lineage restoredLineage;
  private final long originPosition;
  private final boolean hasStartedBefore;
  private final AtomicBoolean hasNewResponse = new AtomicBoolean();
  private volatile Supplier<MemberState> memberStateSource = () -> MemberState.LOADING;

  /** For each peer, the lowest start position that was known before its latest answer. */
  private final Map<String, Long> answeredPositionsByNode = new ConcurrentHashMap<>();

  /** The lowest start position, once no shard can have started before it. */
  private volatile long confirmedPosition = Positions.ORIGIN;

  private volatile Lineage lineage;
  private volatile long beforeStartNanos = System.nanoTime();

  /** Whether the members have confirmed that {@link #beforeStartNanos} precedes the first start. */
  private volatile boolean isTimeConfirmed;

  private volatile boolean hasOwnPosition;
  private volatile StartPositions positions = StartPositions.NONE;
  private StartPositions storedPositions;
  private final AtomicInteger remainingPollCount = new AtomicInteger();

  /** The launch of a node that may have missed the start position, or else the origin. */
  private volatile long lateLaunchPosition = Positions.ORIGIN;

  private record FirstLaunch(long position) {}

  /** That launch, if it was the node's first. The founder may stay down beyond the polls. */
  private final GossipedValue<FirstLaunch> firstLaunch;

  RestoredStart(
      Lineage restoredLineage,
      long originPosition,
      NodeDirectory directory,
      String nodeName,
      boolean hasStartedBefore)
      throws IOException {
    this.nodeName = nodeName;
    this.directory = directory;
    this.restoredLineage = restoredLineage;
    this.hasStartedBefore = hasStartedBefore;
    lineage = restoredLineage;
    this.originPosition = originPosition;
    remainingPollCount.set(lineage.lostRanges().isEmpty() ? 0 : POLL_COUNT);
    firstLaunch =
        new GossipedValue<>(
            directory.root().resolve("first-launch.json"),
            FirstLaunch.class,
            new FirstLaunch(Positions.ORIGIN),
            (stored, other) -> stored.position() == Positions.ORIGIN ? other : stored);
    storedPositions = directory.readStartPositions();
    addPositions(storedPositions);
  }

  /**
   * A shard in an unknown state may have started earlier, which makes the extension ambiguous. So
   * is the time until this node's launch, while it lacks a founder's position.
   */
  Lineage getLineage(BooleanSupplier isEveryShardKnown) {
    long launchPosition =
        Math.max(
            firstLaunch.getValue().position(),
            remainingPollCount.get() > 0 ? lateLaunchPosition : Positions.ORIGIN);
    if (launchPosition > originPosition
        && getPositions().findLowestPosition() == Positions.ORIGIN) {
      return restoredLineage.withAmbiguousRanges(
          restoredLineage.extendLoss(originPosition, launchPosition).lostRanges());
    }
    return restoredLineage.lostRanges().isEmpty() || isEveryShardKnown.getAsBoolean()
        ? lineage
        : restoredLineage.withAmbiguousRanges(lineage.lostRanges());
  }

  /**
   * Returns whether each shard has a position, or had not started when the lowest one was known.
   * Only the answers of all its nodes show the latter, as a founder can stop before it stores one.
   */
  boolean isEveryShardKnown(Topology topology, StartedShards startedShards) {
    long position = getPositions().findLowestPosition();
    if (position == confirmedPosition) {
      return true;
    }
    // An answer is recorded after its content, so it is read before.
    boolean isKnown =
        topology.nodes().stream()
            .allMatch(node ->
                getPositions().hasPosition(node.shard())
                    || ((node.name().equals(nodeName)
                            || answeredPositionsByNode.getOrDefault(node.name(), Positions.ORIGIN)
                                >= position)
                        && !startedShards.listShards().contains(node.shard())));
    if (isKnown) {
      confirmedPosition = position;
    }
    return isKnown;
  }

  /** Records the answer to a request that was sent when {@code lowestPosition} was known. */
  void recordResponse(String peerName, long lowestPosition) {
    answeredPositionsByNode.merge(peerName, lowestPosition, Math::max);
    hasNewResponse.set(true);
  }

  MemberState getMemberState() {
    return memberStateSource.get();
  }

  void setMemberStateSource(Supplier<MemberState> source) {
    memberStateSource = source;
  }

  /**
   * Records the {@code states} that members of the group had after {@code timeNanos}, and returns
   * whether all are known. A group without any restored store may only have lost its disks. Without
   * some member, only a majority of restored ones shows that no plan has committed.
   */
  boolean recordMemberStates(long timeNanos, List<MemberState> states, int memberCount) {
    boolean isComplete = states.size() == memberCount && !states.contains(MemberState.LOADING);
    if (Collections.frequency(states, MemberState.RESTORED) > (isComplete ? 0 : memberCount / 2)
        && !states.contains(MemberState.STARTED)) {
      beforeStartNanos = timeNanos;
      isTimeConfirmed = true;
    }
    return isComplete;
  }

  StartPositions getPositions() {
    return positions;
  }

  synchronized void addPositions(StartPositions other) {
    StartPositions merged = positions.mergePositions(other);
    // A reader that finds every position must also find their lineage.
    lineage = restoredLineage.extendLoss(originPosition, merged.findLowestPosition());
    positions = merged;
  }

  /**
   * Records that this node blocked the first start at {@code timeNanos}, unless a bootstrap
   * overrode it.
   */
  void recordBlockedStart(long timeNanos, ReplicationStatus status) {
    if (!status.recovery().isFounder() && !isTimeConfirmed) {
      beforeStartNanos = timeNanos;
    }
  }

  /**
   * Adds this node's launch if it preceded the first start of the group with {@code status}.
   *
   * @param expectsPosition whether the release of the first start has stored positions
   */
  void addOwnLaunch(IntSupplier ownShard, ReplicationStatus status, boolean expectsPosition)
      throws IOException {
    // Until a member votes, serviceMicros follows only its own clock.
    if (!status.isVoting() || restoredLineage.lostRanges().isEmpty() || hasOwnPosition) {
      return;
    }
    long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - beforeStartNanos);
    long launchPosition = Positions.createPosition(status.serviceMicros() - elapsedMicros, 0);
    if (status.recovery().isFounder() || isTimeConfirmed) {
      addPositions(StartPositions.createForShard(ownShard.getAsInt(), launchPosition));
      // A restarted node is no founder, so the position must be durable before the first request.
      writeChangedPositions();
      hasOwnPosition = true;
    } else if (expectsPosition || !hasStartedBefore) {
      lateLaunchPosition = launchPosition;
      if (expectsPosition
          && !hasStartedBefore
          && getPositions().findLowestPosition() == Positions.ORIGIN) {
        var _ = firstLaunch.mergeValue(new FirstLaunch(launchPosition));
      }
    }
  }

  /** Stores changed positions, and returns whether to ask the peers. One thread calls it. */
  boolean storePosition(boolean isVoting, boolean isAlone) throws IOException {
    writeChangedPositions();
    if (isVoting && remainingPollCount.get() > 0 && (hasNewResponse.getAndSet(false) || isAlone)) {
      remainingPollCount.decrementAndGet();
    }
    return remainingPollCount.get() > 0;
  }

  private synchronized void writeChangedPositions() throws IOException {
    if (!positions.equals(storedPositions)) {
      directory.writeStartPositions(positions);
      storedPositions = positions;
    }
  }
}
