package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A map with ordered keys, for nearly consecutive keys that are read often and added rarely. */
final class SortedLongMap<T> {
  /** The booking horizon has 2,700 periods with the default slot length. */
  private static final int CACHE_SIZE = 4096;

  /** The last value that was found for each remainder of a key, which saves hashing and probing. */
  private final List<@Nullable T> cachedValues =
      new ArrayList<@Nullable T>(Collections.<@Nullable T>nCopies(CACHE_SIZE, null));

  private final long[] cachedKeys = new long[CACHE_SIZE];
  private final Long2ObjectHashMap<T> valueByKey = new Long2ObjectHashMap<>();

  private final Supplier<T> createValue;
  private long[] keys = {};

  SortedLongMap(Supplier<T> createValue) {
    this.createValue = createValue;
  }

  @Nullable T findValue(long key) {
    int index = (int) key & (CACHE_SIZE - 1);
    T value = cachedValues.get(index);
    if (cachedKeys[index] != key || value == null) {
      value = valueByKey.get(key);
      cachedKeys[index] = key;
      cachedValues.set(index, value);
    }
    return value;
  }

  T getOrCreateValue(long key) {
    T value = findValue(key);
    if (value == null) {
      value = createValue.get();
      addValue(key, value);
    }
    return value;
  }

  /** Adds a key that is absent. */
  void addValue(long key, T value) {
    valueByKey.put(key, value);
    int index = findKeyIndex(key);
    keys = Arrays.copyOf(keys, keys.length + 1);
    System.arraycopy(keys, index, keys, index + 1, keys.length - 1 - index);
    keys[index] = key;
  }

  /** Returns the lowest key, or {@link Long#MAX_VALUE} if the map is empty. */
  long getFirstKey() {
    return keys.length == 0 ? Long.MAX_VALUE : keys[0];
  }

  /** Returns the first key at or above {@code minKey}, or {@link Long#MAX_VALUE}. */
  long findNextKey(long minKey) {
    int index = findKeyIndex(minKey);
    return index == keys.length ? Long.MAX_VALUE : keys[index];
  }

  /** Removes a key that is present. */
  T removeValue(long key) {
    keys = Arrays.stream(keys).filter(other -> other != key).toArray();
    cachedValues.set((int) key & (CACHE_SIZE - 1), null);
    return Objects.requireNonNull(valueByKey.remove(key));
  }

  /** Returns the keys from {@code minKey} to {@code maxKey}, inclusive. */
  long[] listKeys(long minKey, long maxKey) {
    return Arrays.copyOfRange(keys, findKeyIndex(minKey), findKeyIndex(maxKey + 1));
  }

  /** Returns the index of the first key at or above {@code key}. */
  private int findKeyIndex(long key) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? ~index : index;
  }
}
