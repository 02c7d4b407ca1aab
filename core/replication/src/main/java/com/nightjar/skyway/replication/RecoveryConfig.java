package com.nightjar.skyway.replication;

/**
 * What a member knows about its start besides its log.
 *
 * @param originPosition the end of a restored history, or 0. The member does not vote until its
 *     plan store reaches it
 */
public record RecoveryConfig(long originPosition) {
  public static final RecoveryConfig DEFAULT = new RecoveryConfig(0);
}
