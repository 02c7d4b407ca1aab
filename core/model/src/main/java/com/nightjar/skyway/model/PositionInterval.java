package com.nightjar.skyway.model;

import java.util.stream.Stream;

/** The positions in (after, through]. */
public record PositionInterval(long after, long through) {
  public static final PositionInterval ALL = new PositionInterval(Positions.ORIGIN, Long.MAX_VALUE);

  public boolean isEmpty() {
    return after >= through;
  }

  public boolean containsPosition(long position) {
    return after < position && position <= through;
  }

  public PositionInterval intersectInterval(PositionInterval other) {
    return new PositionInterval(Math.max(after, other.after), Math.min(through, other.through));
  }

  /** Returns the non-empty parts of this interval outside the non-empty {@code other}. */
  public Stream<PositionInterval> subtractInterval(PositionInterval other) {
    return Stream.of(
            new PositionInterval(after, Math.min(through, other.after)),
            new PositionInterval(Math.max(after, other.through), through))
        .filter(part -> !part.isEmpty());
  }
}
