package com.nightjar.skyway.replication;

import java.util.Arrays;
import java.util.List;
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

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final List<StreamReplica> streams;
  private final long[] offsets;

  /** The highest position clock that another shard has reported since the last flush. */
  private long reachedMicros;

  /**
   * The highest wall clock offset that may be right, if the members' wall clocks do not demand a
   * forward step of the service time. Otherwise {@link Long#MIN_VALUE}.
   */
  private long maxPlausibleOffset = Long.MIN_VALUE;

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
  void followShards(long differenceMicros, long positionMicros, long serviceMicros) {
    // The members may hear different shards, so a large correction could separate them.
    shardCorrectionMicros =
        Math.clamp(
            differenceMicros,
            -ServiceClock.MAX_SMALL_CORRECTION_MICROS,
            ServiceClock.MAX_SMALL_CORRECTION_MICROS);
    reachedMicros = Math.max(reachedMicros, positionMicros);
    clock.position.followSlowedClock(clock.getNowMicros(), positionMicros, serviceMicros);
    followWithinWallClocks(positionMicros);
  }

  void followPredecessor(long positionMicros) {
    predecessorMicros = Math.max(predecessorMicros, positionMicros);
  }

  void removeLag() {
    clock.position.raiseClock(clock.getNowMicros(), getTargetOffsetMicros());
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
    maxPlausibleOffset = Long.MIN_VALUE;
    // The clocks of a paused process have kept running.
    if (member.hasRecoveryQuorum || member.wasPausedAsVoter) {
      hasFollowedPeers = true;
      followPeers(clock.getNowMicros());
    } else {
      startClocks(clock.getNowMicros());
    }
    reachedMicros = 0;
  }

  /** Prefers the voters' clocks, as the wall clocks of the first peers heard may all be wrong. */
  private void startClocks(long now) {
    // An answer counts however old it is, and so must its sample.
    Predicate<PeerLink> isVoter = link -> link.delay.hasSample() && link.getReport().isVoting();
    int voterCount = collectOffsets(isVoter, PeerLink::getServiceOffsetMicros);
    long startMicros;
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
    }
    // Watermarks follow the clock, so one below the decided plans would decide nothing more.
    long decidedMicros =
        Positions.getMicros(Math.max(findClosedPosition(), peers.findHighestStoredPosition()));
    clock.position.startClock(now, Math.max(startMicros, decidedMicros) - now);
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
    // No stamp leads its clock by the budget, so a clock from before a restart closed the streams.
    long closedOffset = Positions.getMicros(findClosedPosition()) - now;
    if (closedOffset - clock.position.getOffsetMicros(now) > PositionClock.MAX_BUDGET_MICROS) {
      reachedOffset = Math.max(reachedOffset, closedOffset);
    }
    long minServiceOffset = clock.service.getOffsetMicros();
    long maxServiceOffset = minServiceOffset;
    for (PeerLink link : peers.getLinks()) {
      if (link.getReport().isVoting() && hasRecentSample(link)) {
        reachedOffset = Math.max(reachedOffset, link.getSteeredOffsetMicros());
        minServiceOffset = Math.min(minServiceOffset, link.getServiceOffsetMicros());
        maxServiceOffset = Math.max(maxServiceOffset, link.getServiceOffsetMicros());
      }
    }
    steerServiceClock(now, minServiceOffset, maxServiceOffset);
    clock.position.steerClock(now, getTargetOffsetMicros(), reachedOffset);
    for (PeerLink link : peers.getLinks()) {
      if (link.getReport().isVoting()) {
        ClockSample sample = link.getClockSample();
        clock.position.followSlowedClock(now, sample.steeredMicros(), sample.serviceMicros());
        // The peer may follow a shard from which this member gets no samples.
        if (sample.steeredMicros() - sample.serviceMicros() > CONFIRMATION_TOLERANCE_MICROS) {
          followWithinWallClocks(sample.steeredMicros());
        }
      }
    }
  }

  /**
   * Steps the position clock beyond the service time, to at most {@link #maxPlausibleOffset}. A
   * bare majority with one wrong wall clock takes no step of the service time, but the other shards
   * do. {@code positionMicros} is another node's clock as reported, without extrapolation.
   */
  private void followWithinWallClocks(long positionMicros) {
    long now = clock.getNowMicros();
    long offset = Math.min(positionMicros - now, maxPlausibleOffset);
    if (offset > clock.service.getOffsetMicros() + CONFIRMATION_TOLERANCE_MICROS) {
      clock.position.stepClock(now, offset);
    }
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
    if (offsets[count - member.majority] <= offset + ServiceClock.MAX_SMALL_CORRECTION_MICROS) {
      maxPlausibleOffset = offsets[member.majority - 1];
    }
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
