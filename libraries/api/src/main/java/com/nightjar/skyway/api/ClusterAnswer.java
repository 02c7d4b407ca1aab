package com.nightjar.skyway.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs for routing.
 *
 * @param node the name of the node that answers
 * @param generation rises with each layout change
 * @param sessionKey see {@link Layout#sessionKey}
 * @param lostRanges the positions that restores have lost
 * @param clusterId null before release 0.5.0, like {@code origin}
 * @param origin the end of the history that the cluster has inherited
 */
public record ClusterAnswer(
    String node,
    Topology topology,
    ShardMap shardMap,
    int generation,
    @Nullable UUID sessionKey,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<PositionRange> lostRanges,
    @Nullable UUID clusterId,
    @Nullable String origin) {

  /**
   * The positions strictly between two others.
   *
   * @param keptThrough the end of the plans that a salvage has kept there, or null if there are
   *     none
   */
  public record PositionRange(String after, String before, @Nullable String keptThrough) {
    /** Returns the position above which the range has no plan. */
    public long parseKeptThrough() {
      return Positions.parsePosition("kept_through", keptThrough == null ? after : keptThrough);
    }
  }

  /** Returns whether the cluster refuses {@code position} as a session token. */
  public boolean hasLostPosition(String position) {
    return lostRanges.stream()
        .anyMatch(range ->
            range.after().compareTo(position) < 0 && position.compareTo(range.before()) < 0);
  }

  /**
   * Returns the highest position, at most {@code position}, that a listing may start after. The
   * caller skips the plans in between, which a salvage has kept.
   */
  public long findListingStart(long position) {
    for (PositionRange range : lostRanges) {
      long after = Positions.parsePosition("after", range.after());
      if (after < position && position < Positions.parsePosition("before", range.before())) {
        return findListingStart(after);
      }
    }
    return position;
  }

  /** Returns the key under which a client stores its session with this cluster. */
  public UUID resolveSessionKey() {
    return Layout.resolveSessionKey(sessionKey, topology);
  }

  /** Omits the partitions of a single shard, which do not affect routing. */
  public ClusterAnswer {
    if (shardMap.shardCount() == 1) {
      shardMap = new ShardMap(1, List.of(), shardMap.getNetworkZones());
    }
  }
}
