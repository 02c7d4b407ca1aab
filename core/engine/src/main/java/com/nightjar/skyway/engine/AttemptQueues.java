package com.nightjar.skyway.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;

/**
 * The attempts that are not applied, by position. Each is in one of the first three collections. A
 * dropped attempt stays in a queue until it reaches the head.
 */
final class AttemptQueues {
  final AttemptHeap unindexed = new AttemptHeap();
  final ArrayDeque<TrackedAttempt> indexed = new ArrayDeque<>();
  final TreeSet<TrackedAttempt> deferred = new TreeSet<>();

  /** The deferred attempts that have a verdict. */
  final TreeSet<TrackedAttempt> decidedDeferred = new TreeSet<>();

  final DeferredTiles deferredTiles;

  AttemptQueues(DeferredTiles deferredTiles) {
    this.deferredTiles = deferredTiles;
  }

  /** Returns the position of the head, or {@link Long#MAX_VALUE} if {@code queue} is empty. */
  static long getFirstPosition(Queue<TrackedAttempt> queue) {
    TrackedAttempt first = queue.peek();
    return first == null ? Long.MAX_VALUE : first.position;
  }

  void addDeferred(TrackedAttempt attempt) {
    attempt.isDeferred = true;
    deferred.add(attempt);
    deferredTiles.addAttempt(attempt);
    if (!attempt.isUndecided()) {
      decidedDeferred.add(attempt);
    }
  }

  void removeDeferred(TrackedAttempt attempt) {
    deferred.remove(attempt);
    deferredTiles.removeAttempt(attempt);
  }

  /** Returns the attempts of both queues at or below {@code position}. */
  List<TrackedAttempt> listQueuedAttempts(long position) {
    List<TrackedAttempt> attempts = new ArrayList<>();
    while (!unindexed.isEmpty() && unindexed.getFirstPosition() <= position) {
      attempts.add(unindexed.removeFirst());
    }
    attempts.forEach(unindexed::addAttempt);
    indexed.stream().takeWhile(attempt -> attempt.position <= position).forEach(attempts::add);
    return attempts;
  }
}
