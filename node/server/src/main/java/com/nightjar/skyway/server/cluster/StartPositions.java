package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.model.Positions;
import java.util.List;
import java.util.stream.IntStream;

/**
 * For each shard of a restored cluster, a position that precedes its first start.
 *
 * @param positionsByShard holds the origin for a shard whose position is unknown
 */
public record StartPositions(List<Long> positionsByShard) {
  public static final StartPositions NONE = new StartPositions(List.of());

  public static StartPositions createForShard(int shard, long position) {
    return new StartPositions(
        IntStream.rangeClosed(0, shard)
            .mapToObj(index -> index == shard ? position : Positions.ORIGIN)
            .toList());
  }

  /** Keeps each shard's higher position, because both precede its first start. */
  public StartPositions mergePositions(StartPositions other) {
    return new StartPositions(
        IntStream.range(0, Math.max(positionsByShard.size(), other.positionsByShard.size()))
            .mapToObj(shard -> Math.max(getPosition(shard), other.getPosition(shard)))
            .toList());
  }

  /** Returns the position of the shard that started first, or the origin if none is known. */
  public long findLowestPosition() {
    return positionsByShard.stream()
        .filter(position -> position != Positions.ORIGIN)
        .min(Long::compare)
        .orElse(Positions.ORIGIN);
  }

  public boolean hasPosition(int shard) {
    return getPosition(shard) != Positions.ORIGIN;
  }

  private long getPosition(int shard) {
    return shard < positionsByShard.size() ? positionsByShard.get(shard) : Positions.ORIGIN;
  }
}
