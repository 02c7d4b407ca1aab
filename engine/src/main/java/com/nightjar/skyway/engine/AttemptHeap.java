package com.nightjar.skyway.engine;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A priority queue of attempts by position. Comparisons read only an array of primitive keys. */
final class AttemptHeap {
  private static final int ARITY = 4;

  private long[] positions = new long[ARITY];
  private @Nullable TrackedAttempt[] attempts = new TrackedAttempt[ARITY];
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns the lowest position, or {@link Long#MAX_VALUE} if the heap is empty. */
  long getFirstPosition() {
    return size == 0 ? Long.MAX_VALUE : positions[0];
  }

  TrackedAttempt getFirst() {
    return Objects.requireNonNull(attempts[0]);
  }

  void addAttempt(TrackedAttempt attempt) {
    if (size == positions.length) {
      positions = Arrays.copyOf(positions, 2 * size);
      attempts = Arrays.copyOf(attempts, 2 * size);
    }
    int index = size++;
    while (index > 0 && positions[(index - 1) / ARITY] > attempt.position) {
      index = moveElement((index - 1) / ARITY, index);
    }
    positions[index] = attempt.position;
    attempts[index] = attempt;
  }

  TrackedAttempt removeFirst() {
    TrackedAttempt first = getFirst();
    long lastPosition = positions[--size];
    int index = 0;
    while (ARITY * index + 1 < size) {
      int lowestChild = ARITY * index + 1;
      int endChild = Math.min(lowestChild + ARITY, size);
      for (int child = lowestChild + 1; child < endChild; child++) {
        lowestChild = positions[child] < positions[lowestChild] ? child : lowestChild;
      }
      if (positions[lowestChild] >= lastPosition) {
        break;
      }
      index = moveElement(lowestChild, index);
    }
    attempts[moveElement(size, index)] = null;
    return first;
  }

  /** Returns {@code sourceIndex}, which is now free. */
  private int moveElement(int sourceIndex, int targetIndex) {
    positions[targetIndex] = positions[sourceIndex];
    attempts[targetIndex] = attempts[sourceIndex];
    return sourceIndex;
  }
}
