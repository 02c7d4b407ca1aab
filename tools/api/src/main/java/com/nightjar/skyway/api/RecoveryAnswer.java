package com.nightjar.skyway.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node's recovery and clocks.
 *
 * @param incarnation names the node's current recovery in a {@link RecoveryStatement}
 * @param witness the node has finished a recovery with its present disk
 * @param hasRun the node knows that its shard group has run before
 * @param suspended the nodes of its group that must recover before their votes count again
 * @param clockLagSeconds how far positions stay behind {@code serviceTime}
 * @param detail what the recovery waits for, or empty
 */
public record RecoveryAnswer(
    String incarnation,
    boolean voting,
    boolean witness,
    boolean hasRun,
    List<String> suspended,
    Instant serviceTime,
    @Nullable Boolean serviceTimeDisputed,
    long clockLagSeconds,
    String detail) {}
