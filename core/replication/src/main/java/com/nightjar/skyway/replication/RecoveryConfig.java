package com.nightjar.skyway.replication;

/**
 * What a member knows about its start besides its log.
 *
 * @param originPosition the end of a restored history, or 0. The member does not vote until its
 *     plan store reaches it
 * @param firstStartDeadlineMicros the service time from which a first start needs {@link
 *     OperatorStatement.NewGroup}
 */
public record RecoveryConfig(long originPosition, long firstStartDeadlineMicros) {
  public static final RecoveryConfig DEFAULT = new RecoveryConfig(0, Long.MAX_VALUE);
}
