package com.nightjar.skyway.engine;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A binary min-heap of attempts in their natural order. It moves only primitive keys: a {@link
 * java.util.PriorityQueue} reads an attempt and pays the collector's write barrier at each level.
 */
final class AttemptHeap {
  private static final int INITIAL_CAPACITY = 16;

  private long[] positions = new long[INITIAL_CAPACITY];

  /** A permutation of the indexes of {@link #attempts}. Those from {@link #size} on are free. */
  private int[] attemptIndexes = new int[INITIAL_CAPACITY];

  private @Nullable TrackedAttempt[] attempts = new TrackedAttempt[INITIAL_CAPACITY];
  private int size;

  AttemptHeap() {
    Arrays.setAll(attemptIndexes, index -> index);
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns the lowest position, or {@link Long#MAX_VALUE} if the heap is empty. */
  long getFirstPosition() {
    return size == 0 ? Long.MAX_VALUE : positions[0];
  }

  void addAttempt(TrackedAttempt attempt) {
    if (size == positions.length) {
      growArrays();
    }
    attempts[attemptIndexes[size]] = attempt;
    siftUp(size, attempt.position, attemptIndexes[size]);
    size++;
  }

  /** Moves the gap down to a leaf first, because the last node usually belongs near there. */
  TrackedAttempt removeFirst() {
    int firstIndex = attemptIndexes[0];
    TrackedAttempt first = getAttempt(firstIndex);
    size--;
    int node = 0;
    for (int child = 1; child < size; child = 2 * node + 1) {
      child += isBefore(positions[child + 1], attemptIndexes[child + 1], child) ? 1 : 0;
      setNode(node, positions[child], attemptIndexes[child]);
      node = child;
    }
    if (node < size) {
      siftUp(node, positions[size], attemptIndexes[size]);
    }
    attemptIndexes[size] = firstIndex;
    attempts[firstIndex] = null;
    return first;
  }

  private void siftUp(int leaf, long position, int attemptIndex) {
    int node = leaf;
    while (node > 0 && isBefore(position, attemptIndex, (node - 1) / 2)) {
      int parent = (node - 1) / 2;
      setNode(node, positions[parent], attemptIndexes[parent]);
      node = parent;
    }
    setNode(node, position, attemptIndex);
  }

  private boolean isBefore(long position, int attemptIndex, int node) {
    return position == positions[node]
        ? getAttempt(attemptIndex).compareTo(getAttempt(attemptIndexes[node])) < 0
        : position < positions[node];
  }

  private void setNode(int node, long position, int attemptIndex) {
    positions[node] = position;
    attemptIndexes[node] = attemptIndex;
  }

  private TrackedAttempt getAttempt(int attemptIndex) {
    return Objects.requireNonNull(attempts[attemptIndex]);
  }

  private void growArrays() {
    positions = Arrays.copyOf(positions, 2 * size);
    attempts = Arrays.copyOf(attempts, 2 * size);
    attemptIndexes = Arrays.copyOf(attemptIndexes, 2 * size);
    for (int index = size; index < 2 * size; index++) {
      attemptIndexes[index] = index;
    }
  }
}
