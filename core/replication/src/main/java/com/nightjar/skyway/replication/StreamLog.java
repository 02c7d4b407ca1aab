package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The retained entries of one stream. Ballots never decrease with the index. An entry keeps its
 * identity as an object until {@link #releaseObjectsThrough}; after that, readers get copies.
 */
final class StreamLog {
  private static final int INITIAL_CAPACITY = 8;

  private final ChunkPool pool;
  private @Nullable LogEntry[] ring = new LogEntry[INITIAL_CAPACITY];
  private LogBase base = LogBase.EMPTY;
  private PackedEntries packed;
  private long releasedIndex;
  private long lastBallot;

  StreamLog(ChunkPool pool) {
    this.pool = pool;
    packed = new PackedEntries(pool, base.index());
  }

  LogBase getBase() {
    return base;
  }

  long getLastIndex() {
    return packed.getLastIndex();
  }

  long getLastBallot() {
    return lastBallot;
  }

  LogTail getTail() {
    return new LogTail(lastBallot, getLastIndex());
  }

  /** Returns the fields of the entries. Only this class appends and removes them. */
  PackedEntries getPackedEntries() {
    return packed;
  }

  LogEntry getEntry(long index) {
    return index > releasedIndex && index <= getLastIndex()
        ? Objects.requireNonNull(ring[getSlot(index)])
        : packed.copyEntry(index);
  }

  /** Returns the ballot at {@code index}, which may be the base index. */
  long getBallot(long index) {
    return index == base.index() ? base.ballot() : packed.getBallot(index);
  }

  boolean containsEntry(long index, long ballot) {
    return index >= base.index() && index <= getLastIndex() && getBallot(index) == ballot;
  }

  /** Returns the last index whose ballot is at most {@code ballot}, or one below the base. */
  long findLastIndex(long ballot) {
    long low = base.index() - 1;
    long high = getLastIndex();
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
    if (index == getLastIndex()) {
      return List.of();
    }
    List<LogEntry> entries = new ArrayList<>();
    long copiedBytes = 0;
    for (long next = index + 1; next <= getLastIndex() && copiedBytes < maxBytes; next++) {
      LogEntry entry = getEntry(next);
      entries.add(entry);
      copiedBytes += entry.getByteCount();
    }
    return entries;
  }

  void appendEntry(LogEntry entry) {
    if (getLastIndex() - releasedIndex == ring.length) {
      growRing();
    }
    packed.appendEntry(entry);
    ring[getSlot(getLastIndex())] = entry;
    lastBallot = entry.ballot;
  }

  void truncateAfter(long index) {
    for (long removedIndex = getLastIndex(); removedIndex > index; removedIndex--) {
      ring[getSlot(removedIndex)] = null;
    }
    packed.truncateAfter(Math.min(index, getLastIndex()));
    releasedIndex = Math.min(releasedIndex, getLastIndex());
    lastBallot = getBallot(getLastIndex());
  }

  void releaseObjectsThrough(long index) {
    while (releasedIndex < index) {
      ring[getSlot(++releasedIndex)] = null;
    }
  }

  /** Drops the entries through {@code index} and adds them to the base. */
  void dropThrough(long index) {
    base = createBase(index);
    releaseObjectsThrough(index);
    packed.dropThrough(index);
  }

  /** Returns the summary of the entries through {@code index}. */
  LogBase createBase(long index) {
    long maxPosition = base.maxPosition();
    long maxPayloadPosition = base.maxPayloadPosition();
    for (long next = base.index() + 1; next <= index; next++) {
      long position = packed.getPosition(next);
      maxPosition = Math.max(maxPosition, position);
      if (packed.getKind(next) == EntryKind.PAYLOAD) {
        maxPayloadPosition = Math.max(maxPayloadPosition, position);
      }
    }
    return new LogBase(index, getBallot(index), maxPosition, maxPayloadPosition);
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
    lastBallot = newBase.ballot();
    releasedIndex = newBase.index();
    packed.freeEntries();
    packed = new PackedEntries(pool, newBase.index());
  }

  private int getSlot(long index) {
    return (int) index & (ring.length - 1);
  }

  private void growRing() {
    @Nullable LogEntry[] grown = new LogEntry[ring.length * 2];
    for (long index = releasedIndex + 1; index <= getLastIndex(); index++) {
      grown[(int) index & (grown.length - 1)] = ring[getSlot(index)];
    }
    ring = grown;
  }
}
