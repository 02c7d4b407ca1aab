package com.nightjar.skyway.replication;

import java.util.Collections;
import java.util.List;

/**
 * What a member tells one peer about itself in every frame.
 *
 * @param isResumed the sender's incarnation is a {@link Resumption}
 * @param isContinuous see {@link MemberState#isContinuous}
 * @param longSilentMask the members that the sender is ready to find absent
 * @param absentMask the members that a majority has found silent for long. See {@link Suspensions}
 * @param firstIncarnationMask see {@link MemberState#firstIncarnationMask}
 * @param storedIncarnation the recipient's incarnation in the sender's durable log
 * @param lowLagMask the members whose frames arrive on schedule, so that the sender can relay them
 * @param livePeerMask the members that the sender finds fit to lead
 * @param suspectMask the streams whose reported ballot the sender wants replaced
 * @param relayMask the streams that the recipient is asked to relay
 */
record PeerReport(
    boolean isVoting,
    boolean isLeaving,
    boolean isResumed,
    boolean isContinuous,
    int longSilentMask,
    int absentMask,
    int firstIncarnationMask,
    long storedIncarnation,
    long originPosition,
    long releasedPosition,
    int lowLagMask,
    int livePeerMask,
    int suspectMask,
    int relayMask,
    LinkReport link,
    RecoveryReport recovery,
    List<StreamReport> streams) {

  /** Returns the report that stands for a peer that has not been heard. */
  static PeerReport createEmptyReport(int memberCount) {
    List<StreamReport> streams = Collections.nCopies(memberCount, StreamReport.EMPTY);
    return new PeerReport(
        false,
        false,
        false,
        false,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        LinkReport.EMPTY,
        RecoveryReport.EMPTY,
        streams);
  }
}
