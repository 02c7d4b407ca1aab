package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.RuleEdit;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * A superset of what the deferred attempts without a vote may still read: the lower plans in their
 * tiles.
 */
final class DeferredDependencies {
  /** The highest position of such an attempt. All corridors of a network share one key. */
  private Long2LongHashMap endPositionByTile = new Long2LongHashMap(Long.MIN_VALUE);

  private final TreeSet<Long> attemptPositions = new TreeSet<>();

  /** The highest position of a rule change, which may read every tile. */
  private long changePosition = Long.MIN_VALUE;

  void addAttempt(long position, TileFootprint footprint) {
    attemptPositions.add(position);
    if (footprint.options().change() instanceof ConfigurationChange(long _, RuleEdit _)) {
      changePosition = Math.max(changePosition, position);
    }
    streamTiles(footprint)
        .map(DeferredDependencies::getKey)
        .forEach(key -> endPositionByTile.put(key, Math.max(endPositionByTile.get(key), position)));
  }

  /** Forgets the attempts at or below {@code appliedPosition}, and the tiles once none is left. */
  void removeAttemptsThrough(long appliedPosition) {
    if (!attemptPositions.isEmpty()) {
      attemptPositions.headSet(appliedPosition, true).clear();
      if (attemptPositions.isEmpty()) {
        endPositionByTile = new Long2LongHashMap(Long.MIN_VALUE);
        changePosition = Long.MIN_VALUE;
      }
    }
  }

  /** Returns the position below which the plans in {@code tile} are needed. */
  long getEndPosition(long tile) {
    return Math.max(changePosition, endPositionByTile.get(getKey(tile)));
  }

  boolean containsPlan(long position, LongStream tiles) {
    return tiles.anyMatch(tile -> position < getEndPosition(tile));
  }

  /** Returns whether an attempt lies in (startPosition, endPosition]. */
  boolean hasAttemptBetween(long startPosition, long endPosition) {
    return attemptPositions.higher(startPosition) instanceof Long position
        && position <= endPosition;
  }

  static LongStream streamTiles(TileFootprint footprint) {
    return LongStream.concat(
        footprint.areas().stream().mapToLong(Area::getTile),
        footprint.constraints().stream().mapToLong(TileConstraint::tile));
  }

  static long getKey(long tile) {
    return Tiles.isCorridorTile(tile)
        ? Tiles.getCorridorTile(Tiles.getNetworkIndex(tile), 0)
        : tile;
  }
}
