package com.nightjar.skyway.engine.index;

import java.util.function.ToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects that few {@link ConstraintRecords} have, by address. The records of one constraint
 * are adjacent in their plan's list and share an instance, whose memory counts once.
 */
final class RecordAttachments<T> {
  private static final long MAP_ENTRY_BYTES = 24;

  private final Int2ObjectHashMap<T> valueByAddress = new Int2ObjectHashMap<>();
  private final ToLongFunction<T> countValueBytes;
  private long byteCount;

  RecordAttachments(ToLongFunction<T> countValueBytes) {
    this.countValueBytes = countValueBytes;
  }

  /** {@code nextAddress} is that of the record which follows in the plan's list. */
  void addValue(int address, T value, int nextAddress) {
    byteCount += countEntryBytes(value, nextAddress);
    valueByAddress.put(address, value);
  }

  @Nullable T findValue(int address) {
    return valueByAddress.isEmpty() ? null : valueByAddress.get(address);
  }

  void removeValue(int address, int nextAddress) {
    T value = valueByAddress.remove(address);
    if (value != null) {
      byteCount -= countEntryBytes(value, nextAddress);
    }
  }

  long getByteCount() {
    return byteCount;
  }

  @SuppressWarnings("ReferenceEquality") // Only the tiles of one constraint share the instance.
  private long countEntryBytes(T value, int nextAddress) {
    boolean isShared = valueByAddress.get(nextAddress) == value;
    return MAP_ENTRY_BYTES + (isShared ? 0 : countValueBytes.applyAsLong(value));
  }
}
