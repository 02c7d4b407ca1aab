package com.nightjar.skyway.replication;

/**
 * The part of a {@link PeerReport} that recoveries and suspensions use. Each mask refers to the
 * incarnations of the same frame.
 *
 * @param isWitness the sender's log durably records a finished recovery
 * @param isAttested the operator has stated that the sender's disk lacks nothing that it synced
 * @param hasLostData see {@link Replicator#markDataLost}
 * @param silentMask the members that the sender is ready to suspend
 * @param suspendedMask the members whose suspension the sender has synced
 * @param proxyMask the suspended members whose proxy the sender holds
 * @param isFirstStartBlocked see {@link Replicator#setFirstStartBlocked}
 * @param hasFirstStartExpired see {@link MemberState#hasFirstStartExpired}
 * @param wasPausedAsVoter see {@link MemberState#wasPausedAsVoter}
 * @param isUnused see {@link Replicator#markUnused}
 */
record RecoveryReport(
    boolean isWitness,
    boolean isAttested,
    boolean hasLostData,
    int silentMask,
    int suspendedMask,
    int proxyMask,
    boolean isFirstStartBlocked,
    boolean hasFirstStartExpired,
    boolean wasPausedAsVoter,
    boolean isUnused) {
  static final RecoveryReport EMPTY =
      new RecoveryReport(false, false, false, 0, 0, 0, false, false, false, false);
}
