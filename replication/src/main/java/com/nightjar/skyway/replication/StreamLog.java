package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The retained entries of one stream, in a ring. Ballots never decrease with the index. */
final class StreamLog {
  private static final int INITIAL_CAPACITY = 256;

  private @Nullable LogEntry[] ring = new LogEntry[INITIAL_CAPACITY];
  private LogBase base = LogBase.EMPTY;
  private long lastIndex;
  private long lastBallot;
  private long byteCount;

  LogBase getBase() {
    return base;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getLastBallot() {
    return lastBallot;
  }

  LogTail getTail() {
    return new LogTail(lastBallot, lastIndex);
  }

  long getByteCount() {
    return byteCount;
  }

  LogEntry getEntry(long index) {
    if (index <= base.index() || index > lastIndex) {
      throw new IllegalStateException(
          "index " + index + " is outside the log (" + base.index() + ", " + lastIndex + "]");
    }
    return Objects.requireNonNull(ring[getSlot(index)]);
  }

  /** Returns the ballot at {@code index}, which may be the base index. */
  long getBallot(long index) {
    return index == base.index() ? base.ballot() : getEntry(index).ballot;
  }

  boolean containsEntry(long index, long ballot) {
    return index >= base.index() && index <= lastIndex && getBallot(index) == ballot;
  }

  /** Returns the last index whose ballot is at most {@code ballot}, or one below the base. */
  long findLastIndex(long ballot) {
    long low = base.index() - 1;
    long high = lastIndex;
    while (low < high) {
      long middle = (low + high + 1) / 2;
      if (getBallot(middle) <= ballot) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /**
   * Returns the last index of {@code tail}'s ballot that this log shares with a log that ends at
   * {@code tail}, or -1. Both logs are prefixes of that ballot's log up to there.
   */
  long findCommonIndex(LogTail tail) {
    long index = Math.min(tail.index(), findLastIndex(tail.ballot()));
    return containsEntry(index, tail.ballot()) ? index : -1;
  }

  /** Returns the entries after {@code index}, up to the one that reaches {@code maxBytes}. */
  List<LogEntry> copyEntriesAfter(long index, int maxBytes) {
    if (index == lastIndex) {
      return List.of();
    }
    List<LogEntry> entries = new ArrayList<>();
    long copiedBytes = 0;
    for (long next = index + 1; next <= lastIndex && copiedBytes < maxBytes; next++) {
      LogEntry entry = getEntry(next);
      entries.add(entry);
      copiedBytes += entry.getByteCount();
    }
    return entries;
  }

  void appendEntry(LogEntry entry) {
    if (lastIndex - base.index() == ring.length) {
      growRing();
    }
    ring[getSlot(++lastIndex)] = entry;
    lastBallot = entry.ballot;
    byteCount += entry.getByteCount();
  }

  void truncateAfter(long index) {
    for (; lastIndex > index; lastIndex--) {
      removeEntry(lastIndex);
    }
    lastBallot = getBallot(lastIndex);
  }

  /** Drops the entries through {@code index} and adds them to the base. */
  void dropThrough(long index) {
    long ballot = getBallot(index);
    long maxPosition = base.maxPosition();
    long maxPayloadPosition = base.maxPayloadPosition();
    for (long next = base.index() + 1; next <= index; next++) {
      LogEntry entry = removeEntry(next);
      maxPosition = Math.max(maxPosition, entry.position);
      if (entry.kind == EntryKind.PAYLOAD) {
        maxPayloadPosition = Math.max(maxPayloadPosition, entry.position);
      }
    }
    base = new LogBase(index, ballot, maxPosition, maxPayloadPosition);
  }

  /** Sets the base, and keeps the entries after it if the log contains its last entry. */
  void setBase(LogBase newBase) {
    if (containsEntry(newBase.index(), newBase.ballot())) {
      dropThrough(newBase.index());
      base = newBase;
    } else {
      resetLog(newBase);
    }
  }

  /** Drops every entry and starts again at {@code newBase}. */
  void resetLog(LogBase newBase) {
    ring = new LogEntry[INITIAL_CAPACITY];
    base = newBase;
    lastIndex = newBase.index();
    lastBallot = newBase.ballot();
    byteCount = 0;
  }

  private LogEntry removeEntry(long index) {
    LogEntry entry = getEntry(index);
    ring[getSlot(index)] = null;
    byteCount -= entry.getByteCount();
    return entry;
  }

  private int getSlot(long index) {
    return (int) index & (ring.length - 1);
  }

  private void growRing() {
    @Nullable LogEntry[] grown = new LogEntry[ring.length * 2];
    for (long index = base.index() + 1; index <= lastIndex; index++) {
      grown[(int) index & (grown.length - 1)] = ring[getSlot(index)];
    }
    ring = grown;
  }
}
