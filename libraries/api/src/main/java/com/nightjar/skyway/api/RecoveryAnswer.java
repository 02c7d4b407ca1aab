package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Topology;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node's recovery and clocks.
 *
 * @param incarnation names the node's current recovery in a {@link RecoveryStatement}
 * @param witness the node has finished a recovery with its present disk, or has never voted in a
 *     layout that has run
 * @param newMachine true while the node waits for one more voter or for {@link
 *     RecoveryStatement.OnlyProcess}, and otherwise null
 * @param hasRun the node knows that its shard group has run before
 * @param suspended the nodes of its group that must recover before their votes count again
 * @param clockLagSeconds how far positions stay behind {@code serviceTime}
 * @param detail what the recovery waits for, or empty
 * @param layouts the node's layouts, oldest first. Null within a {@link LayoutRecovery}
 */
public record RecoveryAnswer(
    String incarnation,
    boolean voting,
    boolean witness,
    @Nullable Boolean newMachine,
    boolean hasRun,
    List<String> suspended,
    Instant serviceTime,
    @Nullable Boolean serviceTimeDisputed,
    long clockLagSeconds,
    String detail,
    @Nullable List<LayoutRecovery> layouts) {

  /** {@code recovery} is null unless the node has a replica of the layout {@code id}. */
  public record LayoutRecovery(
      UUID id, int generation, Topology topology, @Nullable RecoveryAnswer recovery) {}

  public RecoveryAnswer withLayouts(List<LayoutRecovery> newLayouts) {
    return new RecoveryAnswer(
        incarnation,
        voting,
        witness,
        newMachine,
        hasRun,
        suspended,
        serviceTime,
        serviceTimeDisputed,
        clockLagSeconds,
        detail,
        newLayouts);
  }
}
