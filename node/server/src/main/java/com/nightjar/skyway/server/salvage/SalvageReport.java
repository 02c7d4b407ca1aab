package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.ShardMap;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a salvage kept, changed and may have lost. Its JSON is the report file.
 *
 * @param cut every plan at or below this position is kept with its verdict
 * @param replayedCount the plans whose verdicts come from the logs
 * @param shardMap assigns the zones to {@code partitions}
 * @param replacedPlans missing plans of which a later version is kept
 * @param possiblyReplaced by operator, the live plans that stay active although a missing plan may
 *     have replaced them or the plan of which they are the remainder
 */
public record SalvageReport(
    String digest,
    String cut,
    Instant cutTime,
    String through,
    int replayedCount,
    List<Partition> partitions,
    ShardMap shardMap,
    List<PlanInDoubt> inDoubt,
    List<Withdrawal> withdrawals,
    List<PlanId> replacedPlans,
    Map<String, List<PlanId>> possiblyReplaced,
    boolean hasDamagedZones,
    List<String> lostNodes,
    List<String> unreachableNodes,
    List<String> damagedFiles) {

  /**
   * Each plan at or below {@code knownThrough} that touches the partition is kept or in doubt.
   *
   * @param complete whether that holds for all positions. Otherwise its zones are damaged
   */
  public record Partition(
      int partition, int shard, boolean complete, String knownThrough, Instant knownTime) {}

  /**
   * A plan of which a client may have seen any verdict. It is not kept.
   *
   * @param committed whether a log proves the commit of at least one part
   * @param refiledPosition the new position of a freeze that the salvage has filed again
   * @param replacedBy a kept plan that replaces it, so that it must not be resent
   */
  public record PlanInDoubt(
      PlanId id,
      String position,
      boolean committed,
      @Nullable String refiledPosition,
      @Nullable PlanId replacedBy,
      Plan plan) {}

  /**
   * An admitted plan that the salvage has replaced.
   *
   * @param conflict null if the plan would be quarantined
   * @param remainder the part that stays active as {@code replacedBy}, or null after a cancellation
   */
  public record Withdrawal(
      PlanId id,
      @Nullable ConflictAnswer conflict,
      PlanId replacedBy,
      @Nullable Plan remainder,
      Plan plan) {}
}
