package com.nightjar.skyway.engine.corridor;

import com.nightjar.skyway.model.Airspace;

/**
 * A sparse set of one network's corridors. It numbers them in the order of their addition, so that
 * arrays by that index stay in a few cache lines, and it is cleared in constant time.
 */
public final class CorridorSet {
  private final char[] corridors = new char[Airspace.MAX_NETWORK_CORRIDOR_COUNT];
  private final char[] indexes = new char[Airspace.MAX_NETWORK_CORRIDOR_COUNT];
  private int size;

  /** Returns the index of {@code corridor}, which is the previous size if it is new. */
  public int addCorridor(int corridor) {
    int index = indexes[corridor];
    if (index < size && corridors[index] == corridor) {
      return index;
    }
    corridors[size] = (char) corridor;
    indexes[corridor] = (char) size;
    return size++;
  }

  /** Returns the index of a corridor that is in the set. */
  public int getIndex(int corridor) {
    return indexes[corridor];
  }

  public int getCorridor(int index) {
    return corridors[index];
  }

  public int getSize() {
    return size;
  }

  public void removeAll() {
    size = 0;
  }
}
