package com.nightjar.skyway.replication;

import java.util.List;

/**
 * A report on one member.
 *
 * @param serviceMicros see {@link Replicator#getServiceMicros}
 * @param clockLagMicros the whole seconds by which the position clock stays behind the service time
 * @param watermarkLeadMicros how far ahead the member closes its stream, as its frames are often
 *     late
 * @param syncAllowanceMicros how much later commits and watermarks may be, because every majority
 *     has a slow disk. An entry waits for up to two syncs
 * @param recoveryDetail what recovery waits for, or empty once the member votes
 */
public record ReplicationStatus(
    boolean isVoting,
    boolean hasMajority,
    long incarnation,
    String recoveryDetail,
    List<StreamStatus> streams,
    RecoveryStatus recovery,
    long serviceMicros,
    long clockLagMicros,
    long watermarkLeadMicros,
    long syncAllowanceMicros,
    PollIntervals pollIntervals) {

  /** Creates a report that has no details of recovery or clocks. */
  public ReplicationStatus(
      boolean isVoting,
      boolean hasMajority,
      long incarnation,
      String recoveryDetail,
      List<StreamStatus> streams) {
    this(
        isVoting,
        hasMajority,
        incarnation,
        recoveryDetail,
        streams,
        RecoveryStatus.UNKNOWN,
        0,
        0,
        0);
  }

  /** Creates a report with the default poll intervals. */
  public ReplicationStatus(
      boolean isVoting,
      boolean hasMajority,
      long incarnation,
      String recoveryDetail,
      List<StreamStatus> streams,
      RecoveryStatus recovery,
      long serviceMicros,
      long clockLagMicros,
      long watermarkLeadMicros) {
    this(
        isVoting,
        hasMajority,
        incarnation,
        recoveryDetail,
        streams,
        recovery,
        serviceMicros,
        clockLagMicros,
        watermarkLeadMicros,
        0,
        PollIntervals.UNKNOWN);
  }

  /** A report on one stream and on the link to its owner. */
  public record StreamStatus(
      int leader,
      long ballot,
      long committedIndex,
      long watermarkLagMicros,
      long roundTripMicros,
      long minRoundTripMicros,
      boolean isOwnerTimely,
      OwnerState ownerState) {}

  /** What the latest frame of a stream's owner said, however old it is. */
  public enum OwnerState {
    UNKNOWN,
    RECOVERING,
    VOTING
  }
}
