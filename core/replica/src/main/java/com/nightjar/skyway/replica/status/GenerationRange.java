package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.GenerationStatus;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of {@link GenerationStatus}, as far as a history contains their handovers.
 *
 * @param isAbandoned whether the predecessor has handed over to another generation
 */
public record GenerationRange(
    long startPosition, long endPosition, @Nullable String successorId, boolean isAbandoned) {
  /** Returns the range of {@code generation} by an empty history. */
  public static GenerationRange createInitial(Generation generation) {
    return new GenerationRange(
        generation.hasPredecessor() ? GenerationStatus.UNKNOWN_POSITION : Positions.ORIGIN,
        GenerationStatus.UNKNOWN_POSITION,
        null,
        false);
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
