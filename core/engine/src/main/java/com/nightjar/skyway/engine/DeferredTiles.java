package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileFootprint;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2LongCounterMap;

/**
 * The tiles that the deferred attempts reserve or constrain. All corridors of a network count as
 * one tile. It only selects the plans that are refused at a limit, so no verdict depends on it.
 */
final class DeferredTiles {
  private final FootprintBuilder footprints;
  private final Map<TrackedAttempt, long[]> keysByAttempt = new HashMap<>();
  private final Long2LongCounterMap attemptCountByKey = new Long2LongCounterMap(0);

  DeferredTiles(FootprintBuilder footprints) {
    this.footprints = footprints;
  }

  void addAttempt(TrackedAttempt attempt) {
    // An attempt with a vote has dropped its footprint.
    TileFootprint footprint =
        attempt.footprint != null
            ? attempt.footprint
            : footprints.buildFootprint(attempt.plan, PlanTable.NO_HANDLE);
    long[] keys =
        DeferredDependencies.streamTiles(footprint).map(DeferredDependencies::getKey).toArray();
    footprints.recycleBuffer();
    if (keysByAttempt.putIfAbsent(attempt, keys) == null) {
      for (long key : keys) {
        attemptCountByKey.incrementAndGet(key);
      }
    }
  }

  void removeAttempt(TrackedAttempt attempt) {
    if (keysByAttempt.remove(attempt) instanceof long[] keys) {
      for (long key : keys) {
        attemptCountByKey.decrementAndGet(key);
      }
    }
  }

  /** Returns the part of {@code footprint} in these tiles, with all its targets. */
  TileFootprint selectOverlap(TileFootprint footprint) {
    return new TileFootprint(
        footprint.units(),
        footprint.noiseDb(),
        footprint.isEmergency(),
        footprint.areas().stream().filter(area -> containsTile(area.getTile())).toList(),
        footprint.constraints().stream().filter(part -> containsTile(part.tile())).toList(),
        footprint.targets(),
        footprint.options(),
        footprint.content());
  }

  private boolean containsTile(long tile) {
    return attemptCountByKey.get(DeferredDependencies.getKey(tile)) > 0;
  }
}
