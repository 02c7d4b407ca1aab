package com.nightjar.skyway.replication;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Steers this member's {@link ServiceClock} and {@link PositionClock} by the clocks of its peers.
 */
final class ClockSynchronizer {
  private static final long SAMPLE_LIFETIME_MICROS = 2_000_000;

  /** A wall clock confirms a service time that differs from it by at most this much. */
  private static final long CONFIRMATION_TOLERANCE_MICROS = 5_000_000;

  /** A wall clock that is this far behind the log is wrong. Positions lead the time by less. */
  private static final long MAX_LOG_LEAD_MICROS = 3 * PositionClock.MAX_BUDGET_MICROS;

  /** Exceeds the lead of a horizon or seal over the clocks of a majority. */
  private static final long MAX_HORIZON_LEAD_MICROS =
      Timing.HORIZON_LEAD_MICROS + WatermarkLead.MAX_LEAD_MICROS + QuorumFloor.MAX_LEAD_MICROS;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final List<StreamReplica> streams;
  private final long[] offsets;

  /**
   * The highest position clock that another shard or generation has reported since the last flush.
   */
  private long reachedMicros;

  /** The time that an operator or the restart record has stated during this recovery. */
  private OptionalLong statedOffset = OptionalLong.empty();

  private long shardCorrectionMicros;
  private long predecessorMicros;
  private boolean isServiceTimeConfirmed;
  private boolean hasFollowedPeers;

  ClockSynchronizer(
      MemberState member, MemberClock clock, PeerGroup peers, List<StreamReplica> streams) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.streams = streams;
    this.offsets = new long[member.memberCount];
  }

  /** See {@link Replicator#followShards}. */
  void followShards(long differenceMicros, long positionMicros, long floorMicros) {
    // The members may hear different shards, so a large correction could separate them.
    shardCorrectionMicros =
        Math.clamp(
            differenceMicros,
            -ServiceClock.MAX_SMALL_CORRECTION_MICROS,
            ServiceClock.MAX_SMALL_CORRECTION_MICROS);
    reachedMicros = Math.max(reachedMicros, positionMicros);
    // A shard's first start has no budget, so its floor may be wrong by any amount.
    if (member.isVoting
        && clock.position.canStepTo(floorMicros - clock.getNowMicros(), getTargetOffsetMicros())) {
      clock.floor.raiseFloor(floorMicros);
    }
  }

  void followSuccessor(long positionMicros) {
    reachedMicros = Math.max(reachedMicros, positionMicros);
  }

  void followPredecessor(long positionMicros) {
    predecessorMicros = Math.max(predecessorMicros, positionMicros);
  }

  /** See {@link OperatorStatement.CurrentTime}. */
  void confirmTime(long unixMicros) {
    if (member.isVoting) {
      clock.position.raiseClock(clock.getNowMicros(), getTargetOffsetMicros());
    } else {
      statedOffset = OptionalLong.of(unixMicros - clock.getNowMicros());
    }
  }

  long getLagMicros() {
    return member.isVoting ? clock.position.getLagMicros(getTargetOffsetMicros()) : 0;
  }

  /** See {@link Replicator#isServiceTimeConfirmed}. */
  boolean isServiceTimeConfirmed() {
    return isServiceTimeConfirmed;
  }

  /** See {@link Replicator#isServiceTimeDisputed}. */
  boolean isServiceTimeDisputed() {
    long serviceOffset = clock.service.getOffsetMicros();
    long positionOffset = clock.position.getOffsetMicros(clock.getNowMicros());
    long lagMicros = serviceOffset - positionOffset;
    // A downtime leaves a lag too, so only a wall clock that the position clock leads by about its
    // budget counts.
    long maxDistanceMicros = PositionClock.MAX_BUDGET_MICROS * 6 / 5 + lagMicros / 50;
    return Math.abs(lagMicros) > CONFIRMATION_TOLERANCE_MICROS
        && Arrays.stream(offsets, 0, collectWallOffsets(this::hasRecentSample))
            .anyMatch(offset ->
                lagMicros < 0
                    ? offset > serviceOffset + CONFIRMATION_TOLERANCE_MICROS
                    : Math.abs(offset - positionOffset)
                        < Math.min(serviceOffset - offset, maxDistanceMicros));
  }

  void steerClocks() {
    isServiceTimeConfirmed = false;
    // The clocks of a paused process have kept running.
    if (member.hasRecoveryQuorum || member.wasPausedAsVoter) {
      hasFollowedPeers = true;
      statedOffset = OptionalLong.empty();
      followPeers(clock.getNowMicros());
    } else {
      startClocks(clock.getNowMicros());
    }
    applyFloor(clock.getNowMicros());
    reachedMicros = 0;
  }

  /** Prefers the voters' clocks, as the wall clocks of the first peers heard may all be wrong. */
  private void startClocks(long now) {
    // An answer counts however old it is, and so must its sample.
    Predicate<PeerLink> isVoter = link -> link.delay.hasSample() && link.getReport().isVoting();
    int voterCount = collectOffsets(isVoter, PeerLink::getServiceOffsetMicros);
    long startMicros;
    long decidedMicros =
        Positions.getMicros(Math.max(findClosedPosition(), peers.findHighestStoredPosition()));
    member.hasClockQuorum = true;
    if (voterCount > 0) {
      clock.service.setOffset(sortAndGetMedian(voterCount));
      startMicros =
          now + sortAndGetMedian(collectOffsets(isVoter, PeerLink::getSteeredOffsetMicros));
    } else {
      long previousOffset = clock.service.getOffsetMicros();
      int count = collectWallOffsets(link -> link.delay.hasSample());
      clock.service.setOffset(sortAndGetMedian(count));

      long loggedPosition =
          streams.stream().mapToLong(StreamReplica::findMaxPosition).max().orElseThrow();
      // The time of a new successor is checked before its handover.
      member.hasClockQuorum =
          (member.isSuccessor && loggedPosition == 0)
              || (count >= member.majority
                  && (isOffsetConfirmed(count, 0)
                      || startAtStatedTime(count)
                      || startWithoutSlowClocks(count, Positions.getMicros(loggedPosition) - now)));
      // A member that recovers again still validates requests, so it takes no unconfirmed time.
      if (hasFollowedPeers && !member.hasClockQuorum) {
        clock.service.setOffset(previousOffset);
      }
      // Only a new or restored cluster, which has no entry yet, trusts the wall clocks.
      startMicros =
          loggedPosition == 0 && !member.isSuccessor
              ? clock.getServiceMicros()
              : Math.min(
                  loggedPosition == 0
                      ? findPredecessorMicros(now)
                      : Positions.getMicros(loggedPosition),
                  clock.getServiceMicros());
      // The floor is not stored, but the horizons show where it was. A part of a plan from another
      // shard can be at any position.
      long loggedFloorMicros = Positions.getMicros(loggedPosition) - MAX_HORIZON_LEAD_MICROS;
      if (loggedFloorMicros
          <= Math.max(clock.getServiceMicros(), decidedMicros) + MAX_LOG_LEAD_MICROS) {
        startMicros = Math.max(startMicros, loggedFloorMicros);
      }
    }
    // Watermarks follow the clock, so one below the decided plans would decide nothing more.
    clock.position.startClock(now, Math.max(startMicros, decidedMicros) - now);
  }

  /**
   * Sets the service time to that of the {@code count} offsets which is nearest to the stated time,
   * and returns whether there is one.
   */
  private boolean startAtStatedTime(int count) {
    if (statedOffset.isEmpty()) {
      return false;
    }
    long stated = statedOffset.getAsLong();
    Optional<Long> nearest =
        Arrays.stream(offsets, 0, count)
            .filter(offset -> Math.abs(offset - stated) <= PositionClock.MAX_BUDGET_MICROS)
            .boxed()
            .min(Comparator.comparingLong(offset -> Math.abs(offset - stated)));
    nearest.ifPresent(clock.service::setOffset);
    return nearest.isPresent();
  }

  /**
   * Sets the service time from those of the {@code count} sorted offsets that the log does not
   * prove wrong, and returns whether they confirm it.
   */
  private boolean startWithoutSlowClocks(int count, long loggedOffset) {
    int slowCount = 0;
    while (slowCount < count && offsets[slowCount] < loggedOffset - MAX_LOG_LEAD_MICROS) {
      slowCount++;
    }
    if (slowCount > member.getFaultLimit()) {
      return false;
    }
    clock.service.setOffset(offsets[(slowCount + count - 1) / 2]);
    return isOffsetConfirmed(count, slowCount);
  }

  private long findClosedPosition() {
    long position = Long.MAX_VALUE;
    for (StreamReplica stream : streams) {
      position = Math.min(position, stream.getWatermark());
    }
    return position;
  }

  /** A member in a new region learns the predecessor's clock only from its peers. */
  private long findPredecessorMicros(long now) {
    int peerCount =
        collectOffsets(link -> link.delay.hasSample(), PeerLink::getSteeredOffsetMicros);
    return predecessorMicros > 0 || peerCount == 0
        ? predecessorMicros
        : now + Arrays.stream(offsets, 0, peerCount).max().orElseThrow();
  }

  private void followPeers(long now) {
    long reachedOffset = Math.max(reachedMicros, predecessorMicros) - now;

    long minServiceOffset = clock.service.getOffsetMicros();
    long maxServiceOffset = minServiceOffset;
    for (PeerLink link : peers.getLinks()) {
      if (link.getReport().isVoting() && hasRecentSample(link)) {
        reachedOffset = Math.max(reachedOffset, link.getUncappedOffsetMicros());
        clock.floor.addVoter(
            link.getClockSample().uncappedMicros(), link.getUncappedOffsetMicros());
        minServiceOffset = Math.min(minServiceOffset, link.getServiceOffsetMicros());
        maxServiceOffset = Math.max(maxServiceOffset, link.getServiceOffsetMicros());
      }
    }
    steerServiceClock(now, minServiceOffset, maxServiceOffset);
    clock.position.steerClock(now, getTargetOffsetMicros(), reachedOffset);
    clock.floor.addVoter(clock.getUncappedMicros(), clock.position.getOffsetMicros(now));
  }

  private void applyFloor(long now) {
    // Eviction has already reached what all streams have closed, or the predecessor has decided.
    clock.floor.raiseFloor(
        Math.max(Positions.getMicros(findClosedPosition()), predecessorMicros)
            - MAX_HORIZON_LEAD_MICROS);
    for (PeerLink link : peers.getLinks()) {
      clock.floor.raiseFloor(link.getClockSample().floorMicros());
    }
    clock.floor.updateBounds(now);
    clock.position.stepClock(now, clock.floor.getFloorMicros() - now);
  }

  /** The target comes from the unsteered wall clocks alone, so an error is never fed back. */
  private void steerServiceClock(long now, long minServiceOffset, long maxServiceOffset) {
    int count = collectWallOffsets(this::hasRecentSample);
    if (count < member.majority) {
      clock.service.cancelStep();
      return;
    }
    long offset = clock.service.getOffsetMicros();
    long target = sortAndGetMedian(count);
    isServiceTimeConfirmed = isOffsetConfirmed(count, 0);

    long spreadMicros = offsets[member.majority - 1] - offsets[count - member.majority];
    if (Math.max(spreadMicros, Math.abs(target - offset))
        > ServiceClock.MAX_SMALL_CORRECTION_MICROS) {
      // The median of some members can be a wrong clock, so a majority of all must agree.
      target = Math.clamp(offset, offsets[count - member.majority], offsets[member.majority - 1]);
      // A step that a voter has taken needs no second delay, as after a pause of this machine.
      long takenOffset = Math.clamp(target, minServiceOffset, maxServiceOffset);
      if (Math.abs(takenOffset - offset) > ServiceClock.MAX_SMALL_CORRECTION_MICROS) {
        clock.service.setOffset(takenOffset);
      }
    }
    clock.service.steerClock(now, target);
  }

  /**
   * Returns whether f + 1 of the {@code count} sorted offsets bound the service time on each side.
   * If the lowest {@code slowCount} are known to be wrong, that many fewer must bound it from
   * above.
   */
  private boolean isOffsetConfirmed(int count, int slowCount) {
    long offset = clock.service.getOffsetMicros();
    int faultLimit = member.getFaultLimit();
    return offsets[faultLimit] <= offset + CONFIRMATION_TOLERANCE_MICROS
        && offsets[count - 1 - (faultLimit - slowCount)] >= offset - CONFIRMATION_TOLERANCE_MICROS;
  }

  private long getTargetOffsetMicros() {
    return clock.service.getOffsetMicros() + shardCorrectionMicros;
  }

  private boolean hasRecentSample(PeerLink link) {
    return link.getLatenessMicros(clock.getNowMicros()) < SAMPLE_LIFETIME_MICROS;
  }

  /** Collects the wall clocks of this member and the selected peers, and returns their count. */
  private int collectWallOffsets(Predicate<PeerLink> filter) {
    int count = collectOffsets(filter, PeerLink::getWallOffsetMicros);
    offsets[count] = clock.getWallMicros() - clock.getNowMicros();
    return count + 1;
  }

  private int collectOffsets(Predicate<PeerLink> filter, ToLongFunction<PeerLink> getOffset) {
    int count = 0;
    for (PeerLink link : peers.getLinks()) {
      if (filter.test(link)) {
        offsets[count++] = getOffset.applyAsLong(link);
      }
    }
    return count;
  }

  private long sortAndGetMedian(int count) {
    Arrays.sort(offsets, 0, count);
    return offsets[(count - 1) / 2];
  }
}
