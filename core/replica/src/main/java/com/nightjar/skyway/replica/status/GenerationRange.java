package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of {@link GenerationStatus}, as far as a history contains their handovers.
 *
 * @param isAbandoned whether the predecessor has handed over to another generation
 */
public record GenerationRange(
    long startPosition, long endPosition, @Nullable String successorId, boolean isAbandoned) {
  /**
   * The distance from the start to the durable position at which it becomes the group's origin. A
   * member whose store ends below the origin gets no watermarks, so all first get time to sync.
   */
  public static final long ORIGIN_DELAY = Positions.createPosition(2_000_000, 0);

  /**
   * Returns the range of {@code generation} by the history that has led to {@code configuration}.
   */
  public static GenerationRange findRange(Generation generation, Configuration configuration) {
    String predecessorId = generation.predecessorId();
    long startPosition = Positions.ORIGIN;
    boolean isAbandoned = false;
    if (predecessorId != null) {
      LayoutEdit.Handover start = LayoutEdit.findHandover(configuration, predecessorId);
      isAbandoned = LayoutEdit.isAbandoned(configuration, predecessorId, generation.id());
      startPosition =
          start == null || isAbandoned ? GenerationStatus.UNKNOWN_POSITION : start.position();
    }
    LayoutEdit.Handover end = LayoutEdit.findHandover(configuration, generation.id());
    return end == null
        ? new GenerationRange(startPosition, GenerationStatus.UNKNOWN_POSITION, null, isAbandoned)
        : new GenerationRange(startPosition, end.position(), end.successorId(), isAbandoned);
  }

  /** Returns the range of {@code generation} by an empty history. */
  public static GenerationRange createInitial(Generation generation) {
    return findRange(generation, Configuration.INITIAL);
  }

  /**
   * Returns how many of the start and the start plus {@link #ORIGIN_DELAY} are at most {@code
   * position}.
   */
  public int countPassedStartBounds(long position) {
    return position < startPosition ? 0 : position - ORIGIN_DELAY < startPosition ? 1 : 2;
  }

  /** Raises {@link RequestException} if only the successor can answer at {@code position}. */
  public void requirePosition(long position) {
    if (position > endPosition) {
      throw NodeStatus.createEndedError();
    }
  }

  public boolean hasKnownStart() {
    return startPosition != GenerationStatus.UNKNOWN_POSITION;
  }

  public boolean hasKnownEnd() {
    return endPosition != GenerationStatus.UNKNOWN_POSITION;
  }

  /** Combines what two partitions know. */
  GenerationRange mergeRange(GenerationRange other) {
    return new GenerationRange(
        Math.min(startPosition, other.startPosition),
        Math.min(endPosition, other.endPosition),
        hasKnownEnd() ? successorId : other.successorId,
        isAbandoned || other.isAbandoned);
  }
}
