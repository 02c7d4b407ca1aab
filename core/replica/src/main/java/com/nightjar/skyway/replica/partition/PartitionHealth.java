package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.status.ClockLag;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.function.LongSupplier;

/** A partition's view of itself: the clocks, and whether it can serve. */
final class PartitionHealth {
  /**
   * A starting or rejoining node takes plans only after its worker's queue delay has stayed below
   * MAX_START_DELAY_MICROS for this long. Until then its clients are faster at another region.
   */
  private static final long MIN_LOW_DELAY_MICROS = 300_000;

  private static final long MAX_START_DELAY_MICROS = 100_000;

  private final LongSupplier monotonicClock;
  private final long[] watermarks;
  private final UnappliedBacklog backlog = new UnappliedBacklog();
  private SequencerReport report;
  private long readyMicros = Long.MIN_VALUE;
  private long queueDelayMicros;
  private long backlogAllowanceMicros;
  private long outageStartMicros;
  private ClockLag clockLag;
  private long firstVoteMicros = Long.MAX_VALUE;
  private long lastCurrentMicros;
  private long copiedPosition = Long.MAX_VALUE;
  private boolean hasCaughtUp;
  private boolean isIncomplete;
  private boolean isRejoining = true;
  private String failure = "";

  PartitionHealth(int regionCount, LongSupplier monotonicClock, SequencerReport report) {
    this.monotonicClock = monotonicClock;
    this.report = report;
    clockLag = new ClockLag(report.replication().clockLagMicros(), 0);
    watermarks = new long[regionCount];
  }

  long getMonotonicMicros() {
    return monotonicClock.getAsLong();
  }

  /** Returns the position clock in Unix microseconds. */
  long getClockMicros() {
    return monotonicClock.getAsLong() + report.clockOffsetMicros();
  }

  long getClockPosition() {
    return Positions.createPosition(getClockMicros(), 0);
  }

  /** Returns the service time in Unix microseconds. */
  long getServiceMicros() {
    return report.getServiceMicros(monotonicClock.getAsLong());
  }

  long getSyncAllowanceMicros() {
    return report.replication().syncAllowanceMicros();
  }

  UnappliedBacklog getBacklog() {
    return backlog;
  }

  /** Returns whether a plan with this deadline in service time can no longer be stamped. */
  boolean isExpired(long expiryMicros) {
    return Math.max(getClockMicros() + report.replication().clockLagMicros(), getServiceMicros())
        > expiryMicros;
  }

  /** See {@link ClockLag#coversAllAttempts}. */
  boolean coversAllAttempts(long position, long expiryMicros) {
    return clockLag.coversAllAttempts(position, expiryMicros, getClockMicros());
  }

  SequencerReport getReport() {
    return report;
  }

  void updateReport(SequencerReport newReport) {
    if (!hasOutage()) {
      outageStartMicros = getMonotonicMicros();
    }
    report = newReport;
    clockLag = clockLag.withReport(report, getClockMicros());
    if (hasMajority() && isCurrent()) {
      // Slow disks extend the limit of submissions, but not that of stale reads.
      lastCurrentMicros =
          Math.max(
              lastCurrentMicros,
              getMonotonicMicros()
                  - Math.max(0, getLagMicros() - PartitionProgress.MAX_LAG_MICROS));
    }
    if (report.replication().isVoting()) {
      firstVoteMicros = Math.min(firstVoteMicros, getClockMicros());
    }
    // Replayed watermarks can be current although their streams have no leader yet.
    if (report.replication().isVoting()
        && getReachedMicros() >= firstVoteMicros
        && !isIncomplete
        && isCurrent()
        && getMonotonicMicros() >= readyMicros) {
      hasCaughtUp = true;
      isRejoining = false;
    } else if (!hasMajority() && !isCurrent()) {
      isRejoining = true;
    }
  }

  /** Records how long a batch of events waited for the worker. */
  void recordQueueDelay(long delayMicros) {
    queueDelayMicros = delayMicros;
    if (delayMicros > MAX_START_DELAY_MICROS) {
      readyMicros = getMonotonicMicros() + MIN_LOW_DELAY_MICROS;
    }
  }

  /** See {@link StatusRegistry#getBacklogAllowanceMicros}. */
  void setBacklogAllowance(long allowanceMicros) {
    backlogAllowanceMicros = allowanceMicros;
  }

  /** Returns how long the latest batch of events waited for the worker. */
  long getQueueDelayMicros() {
    return queueDelayMicros;
  }

  long getWatermark(int stream) {
    return watermarks[stream];
  }

  void setWatermark(int stream, long position) {
    watermarks[stream] = position;
  }

  /** See {@link StorePruner#isIncomplete}. */
  void setIncomplete(boolean lacksPlans) {
    isIncomplete = lacksPlans;
    hasCaughtUp &= !lacksPlans;
  }

  /**
   * Sets how far the predecessor's history is copied, or {@link Long#MAX_VALUE} if all of it is.
   */
  void setCopiedPosition(long position) {
    copiedPosition = position;
  }

  /** Stops serving until a restart. */
  void stopServing(String reason) {
    failure = reason;
  }

  /** Returns whether reads from local state are allowed. */
  boolean isServing() {
    return hasCaughtUp && !hasFailed();
  }

  /** Returns whether the partition serves, and has caught up after its last start or outage. */
  boolean isActive() {
    return isServing() && !isRejoining;
  }

  long getLastCurrentMicros() {
    return lastCurrentMicros;
  }

  boolean hasFailed() {
    return !failure.isEmpty();
  }

  boolean hasMajority() {
    return report.replication().hasMajority();
  }

  /** Returns whether the node has lacked a majority, or been rejoining, for more than a moment. */
  boolean hasLongOutage() {
    return hasOutage()
        && getMonotonicMicros() - outageStartMicros > StatusRegistry.MAX_SHORT_OUTAGE_MICROS;
  }

  /** Returns whether the node can decide plans about as promptly as any other of its group. */
  boolean isHealthy() {
    return isServing()
        && !hasOutage()
        && getLagMicros() - Math.min(queueDelayMicros, backlogAllowanceMicros) < getMaxLagMicros()
        && !backlog.isFull();
  }

  /** Returns the refusal of a plan that this serving partition could not propose. */
  RequestException createUnavailableError() {
    return new RequestException(
        ErrorCode.UNAVAILABLE, describeUnavailability() + "; the plan is not saved");
  }

  private String describeUnavailability() {
    // With a long backlog the sequencer drops frames, so a missing majority may be only its effect.
    if (queueDelayMicros > PartitionProgress.MAX_LAG_MICROS / 2) {
      return "the node is overloaded: its deciding threads are "
          + queueDelayMicros / 1_000
          + " ms behind its log";
    }
    if (!hasMajority()) {
      return "the node has no majority";
    }
    if (!isCurrent()) {
      return "the node is catching up: it has applied its peers' logs only up to "
          + getLagMicros() / 1_000
          + " ms ago";
    }
    return isRejoining
        ? "the node is rejoining its shard group"
        : "the plan got no position in time";
  }

  /** Returns why the node does not serve, or an empty string. */
  String getDetail() {
    if (isServing() || !failure.isEmpty()) {
      return failure;
    }
    String recoveryDetail = report.replication().recoveryDetail();
    return "recovering: " + (recoveryDetail.isEmpty() ? "applying missed plans" : recoveryDetail);
  }

  /** Raises {@link RequestException} unless the node serves. */
  void requireServing() {
    if (!isServing()) {
      throw NodeStatus.createNotServingError(getDetail());
    }
  }

  long getLowestWatermark() {
    long lowestWatermark = Long.MAX_VALUE;
    for (long watermark : watermarks) {
      lowestWatermark = Math.min(lowestWatermark, watermark);
    }
    return lowestWatermark;
  }

  private boolean hasOutage() {
    return isRejoining || !hasMajority();
  }

  /** Returns false if the partition is far behind, even if its whole group is. */
  boolean isCurrent() {
    return getLagMicros() < getMaxLagMicros();
  }

  private long getMaxLagMicros() {
    return PartitionProgress.MAX_LAG_MICROS + getSyncAllowanceMicros();
  }

  private long getLagMicros() {
    return getClockMicros() - getReachedMicros();
  }

  private long getReachedMicros() {
    return Positions.getMicros(Math.min(getLowestWatermark(), copiedPosition));
  }
}
