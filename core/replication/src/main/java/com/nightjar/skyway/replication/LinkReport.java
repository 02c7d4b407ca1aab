package com.nightjar.skyway.replication;

/**
 * The part of a {@link PeerReport} that affects only latency.
 *
 * @param voteDelayMicros how long the recipient may hold a vote on the sender's entries
 * @param frameIntervalMicros the longest gap between the recipient's frames with which its
 *     watermarks delay no verdict of the sender
 * @param quorumRoundTripMicros see {@link PeerHealth#getQuorumRoundTripMicros}
 * @param requestedLeadMicros the watermark lead that the sender requests of the recipient
 * @param appendLeadMicros how far ahead of its clock the sender would stamp an entry, or {@link
 *     #NO_APPEND}
 * @param syncLatencyMicros see {@link MemberState#syncLatencyMicros}
 * @param hasLinkBacklog whether a link of the sender is too full for forwarded plans
 */
record LinkReport(
    long voteDelayMicros,
    long frameIntervalMicros,
    long quorumRoundTripMicros,
    long requestedLeadMicros,
    long appendLeadMicros,
    long syncLatencyMicros,
    boolean hasLinkBacklog) {
  /** The append lead of a member that cannot append. It is also the highest value of any field. */
  static final long NO_APPEND = Integer.MAX_VALUE;

  static final LinkReport EMPTY = new LinkReport(0, 0, 0, 0, NO_APPEND, 0, false);
}
