package com.nightjar.skyway.replica;

import com.nightjar.skyway.membership.Stage;
import com.nightjar.skyway.model.Positions;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of its {@link Generation}, which decides the plans in (startPosition,
 * endPosition]. A bound that the node does not know is {@link #UNKNOWN_POSITION}.
 *
 * @param successorId the generation that takes over, once {@code endPosition} is known
 */
public record GenerationStatus(
    Phase phase, long startPosition, long endPosition, @Nullable String successorId) {
  public static final long UNKNOWN_POSITION = Long.MAX_VALUE;

  /** A generation without a predecessor or a successor. */
  public static final GenerationStatus FIRST =
      new GenerationStatus(Phase.ACTIVE, Positions.ORIGIN, UNKNOWN_POSITION, null);

  /** The stages of a generation. A restart can return a node to an earlier one. */
  public enum Phase {
    /**
     * It copies the predecessor's history, does not vote yet, or has an unconfirmed service time.
     */
    COPYING,
    /** It votes and keeps up with the predecessor, so it is ready for the handover. */
    FOLLOWING,
    /** It knows its start position, which the clock has not reached. */
    STARTING,
    /** It takes requests, but may still need the predecessor's stores. */
    STARTED,
    /** Its store is durable through its start, and no member recovers from it with less. */
    ACTIVE,
    /** It knows its end position, which the clock has not reached. */
    ENDING,
    /** Requests belong to its successor. */
    ENDED,
    /** Its predecessor has handed over to another generation. */
    ABANDONED
  }

  /** Returns whether the node has passed the start position. */
  public boolean hasStarted() {
    return startPosition != UNKNOWN_POSITION && phase != Phase.STARTING;
  }

  public boolean hasKnownEnd() {
    return endPosition != UNKNOWN_POSITION;
  }

  public Stage getStage() {
    return switch (phase) {
      case COPYING, ABANDONED -> Stage.COPYING;
      case FOLLOWING -> Stage.FOLLOWING;
      // A known end says nothing of the stores.
      case STARTING, STARTED, ENDING, ENDED -> Stage.STARTING;
      case ACTIVE -> Stage.ACTIVE;
    };
  }
}
