package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A map with ordered keys, for nearly consecutive keys that are read often and added rarely. */
final class SortedLongMap<T> {
  private static final int CACHE_SIZE = 256;

  /** The last value that was found for each remainder of a key, which saves hashing and probing. */
  private final List<@Nullable T> cachedValues =
      new ArrayList<@Nullable T>(Collections.<@Nullable T>nCopies(CACHE_SIZE, null));

  private final long[] cachedKeys = new long[CACHE_SIZE];
  private final Long2ObjectHashMap<T> valueByKey = new Long2ObjectHashMap<>();
  private final TreeSet<Long> keys = new TreeSet<>();
  private final Supplier<T> createValue;
  private long firstKey = Long.MAX_VALUE;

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
      valueByKey.put(key, value);
      keys.add(key);
      firstKey = keys.first();
    }
    return value;
  }

  /** Returns the lowest key, or {@link Long#MAX_VALUE} if the map is empty. */
  long getFirstKey() {
    return firstKey;
  }

  T removeFirst() {
    cachedValues.set((int) firstKey & (CACHE_SIZE - 1), null);
    T value = Objects.requireNonNull(valueByKey.remove((long) keys.removeFirst()));
    firstKey = keys.isEmpty() ? Long.MAX_VALUE : keys.first();
    return value;
  }

  /** Returns a view of the keys from {@code firstKey} to {@code lastKey}, inclusive. */
  SortedSet<Long> listKeys(long firstKey, long lastKey) {
    return keys.subSet(firstKey, true, lastKey, true);
  }

  Collection<T> listValues() {
    return valueByKey.values();
  }
}
