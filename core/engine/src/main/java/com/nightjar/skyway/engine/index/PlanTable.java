package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanId;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;

/**
 * One row of primitive words for each attempt in memory, and the index of ids. A <em>handle</em> is
 * a row's number. It is reused only after the row expires, when no index entry names it any more.
 */
public final class PlanTable {
  public static final int NO_HANDLE = -1;
  public static final long NOT_REPLACED = IndexRecords.NOT_REPLACED;

  /** The facts about a row. None becomes false again. */
  public enum Flag {
    DECIDED,
    ADMITTED,
    /** The row is void or a duplicate, and its id no longer finds it. */
    DROPPED,
    /** The row counts nowhere: it cannot be admitted, or its release is applied to the index. */
    REMOVED,
    /** An attempt has named the plan in {@code replaces}. */
    TARGETED,
    HAS_CONSTRAINT,
    /** The row is that of a deferred attempt, or a retained bucket names it. */
    RETAINED
  }

  /** Rows in the order of their expiry. */
  private final class ExpiryQueue {
    /** By expiry step, the first row of a list. */
    private final Long2LongHashMap firstHandleByStep = new Long2LongHashMap(NO_HANDLE);

    private final TreeSet<Long> steps = new TreeSet<>();

    void addRow(int handle, long step) {
      long nextHandle = firstHandleByStep.put(step, handle);
      if (nextHandle == NO_HANDLE) {
        steps.add(step);
      }
      setWord(
          handle,
          FLAGS,
          nextHandle << Integer.SIZE | Integer.toUnsignedLong((int) getWord(handle, FLAGS)));
    }

    boolean hasExpiredRow(long nowSeconds) {
      return !steps.isEmpty() && steps.first() <= Math.floorDiv(nowSeconds, EXPIRY_STEP_SECONDS);
    }

    int removeFirstRow() {
      long step = steps.first();
      int handle = (int) firstHandleByStep.remove(step);
      long nextHandle = getWord(handle, FLAGS) >> Integer.SIZE;
      if (nextHandle == NO_HANDLE) {
        steps.removeFirst();
      } else {
        firstHandleByStep.put(step, nextHandle);
      }
      return handle;
    }
  }

  private static final int[] NO_HANDLES = {};

  private static final int EXPIRY_STEP_SECONDS = 256;
  private static final int LOAD_BATCH_SIZE = 128;
  private static final int ENTRY_COUNT_SHIFT = Byte.SIZE;
  private static final int MAX_ENTRY_COUNT = -1 >>> ENTRY_COUNT_SHIFT;

  // The words of a row.
  private static final int POSITION = 0;

  /** The flags, the entry count, and in the upper half the next row with the same expiry. */
  private static final int FLAGS = 1;

  private static final int REPLACEMENT_POSITION = 2;
  private static final int OPERATOR_HASH = 3;
  private static final int ID_PREFIX = 4;
  private static final int ID_HASH_HIGH = 5;
  private static final int ID_HASH_LOW = 6;
  private static final int ROW_SIZE = 7;

  private static final int CHUNK_ROW_COUNT = WordArena.REGION_SIZE / ROW_SIZE;

  private final PlanHandleTable idTable;
  private final IntArrayList foundHandles = new IntArrayList();

  private final ExpiryQueue liveRows = new ExpiryQueue();
  private final ExpiryQueue retainedRows = new ExpiryQueue();
  private long[][] chunks = {new long[ROW_SIZE]};
  private int allocatedRowCount;
  private int rowCount;
  private long totalEntryCount;

  private final WordArena arena;

  /** The first free row. Its position word holds the next. */
  private int freeHandle = NO_HANDLE;

  /** During a load, the first row whose id is not yet in {@link #idTable}. */
  private int firstLoadedHandle = NO_HANDLE;

  public PlanTable(WordArena arena) {
    this.arena = arena;
    idTable = new PlanHandleTable(arena);
  }

  /** Loads what lookups of {@code ids} read first, so that their cache misses overlap. */
  public void prefetchIds(List<PlanId> ids) {
    for (int index = 0; index < ids.size(); index++) {
      prefetchId(ids.get(index));
    }
    arena.flushPrefetches();
  }

  /** Queues what a lookup of {@code id} reads first, for {@link #flushPrefetches}. */
  public void prefetchId(PlanId id) {
    idTable.prefetchHash(id.hashHigh());
  }

  public void flushPrefetches() {
    arena.flushPrefetches();
  }

  /** Adds a row that {@link #evictRows} may free at or after {@code expirySeconds}. */
  public int addRow(PlanId id, long position, long expirySeconds) {
    int handle = allocateRow();
    setWord(handle, POSITION, position);
    setWord(handle, FLAGS, 0);
    liveRows.addRow(handle, Math.ceilDiv(expirySeconds, EXPIRY_STEP_SECONDS));
    setWord(handle, REPLACEMENT_POSITION, NOT_REPLACED);
    setWord(handle, ID_PREFIX, id.prefix());
    setWord(handle, ID_HASH_HIGH, id.hashHigh());
    setWord(handle, ID_HASH_LOW, id.hashLow());
    if (firstLoadedHandle == NO_HANDLE) {
      idTable.addHandle(id.hashHigh(), handle);
    }
    rowCount++;
    return handle;
  }

  /** Hides the next rows from lookups by id until {@link #finishLoad}. No row has been evicted. */
  public void startLoad() {
    firstLoadedHandle = allocatedRowCount;
  }

  public void finishLoad() {
    idTable.reserveEntries(rowCount);
    for (int start = firstLoadedHandle; start < allocatedRowCount; start += LOAD_BATCH_SIZE) {
      int end = Math.min(start + LOAD_BATCH_SIZE, allocatedRowCount);
      for (int handle = start; handle < end; handle++) {
        idTable.prefetchHash(getWord(handle, ID_HASH_HIGH));
      }
      arena.flushPrefetches();
      for (int handle = start; handle < end; handle++) {
        idTable.addHandle(getWord(handle, ID_HASH_HIGH), handle);
      }
    }
    firstLoadedHandle = NO_HANDLE;
  }

  /** Returns the rows of {@code id} that are not dropped. */
  public int[] listHandles(PlanId id) {
    foundHandles.clear();
    idTable.collectHandles(id.hashHigh(), foundHandles);
    for (int index = foundHandles.size() - 1; index >= 0; index--) {
      if (!hasId(foundHandles.getInt(index), id)) {
        foundHandles.fastUnorderedRemove(index);
      }
    }
    return foundHandles.isEmpty() ? NO_HANDLES : foundHandles.toIntArray();
  }

  /** Like {@link #findDecidedHandle(PlanId)}, but tries the row {@code hint} first. */
  public int findDecidedHandle(PlanId id, int hint) {
    return hint != NO_HANDLE
            && hasId(hint, id)
            && hasFlag(hint, Flag.DECIDED)
            && !hasFlag(hint, Flag.DROPPED)
        ? hint
        : findDecidedHandle(id);
  }

  /** Returns the decided row of {@code id}, or {@link #NO_HANDLE}. */
  public int findDecidedHandle(PlanId id) {
    foundHandles.clear();
    idTable.collectHandles(id.hashHigh(), foundHandles);
    for (int index = 0; index < foundHandles.size(); index++) {
      int handle = foundHandles.getInt(index);
      if (hasId(handle, id) && hasFlag(handle, Flag.DECIDED)) {
        return handle;
      }
    }
    return NO_HANDLE;
  }

  public PlanId getId(int handle) {
    return new PlanId(
        getWord(handle, ID_PREFIX), getWord(handle, ID_HASH_HIGH), getWord(handle, ID_HASH_LOW));
  }

  public long getPosition(int handle) {
    return getWord(handle, POSITION);
  }

  /** Returns the position of the replacement, once that is applied, or {@link #NOT_REPLACED}. */
  public long getReplacementPosition(int handle) {
    return getWord(handle, REPLACEMENT_POSITION);
  }

  public void setReplacementPosition(int handle, long position) {
    setWord(handle, REPLACEMENT_POSITION, position);
  }

  public boolean hasFlag(int handle, Flag flag) {
    return (getWord(handle, FLAGS) >>> flag.ordinal() & 1) != 0;
  }

  public void setFlag(int handle, Flag flag) {
    setWord(handle, FLAGS, getWord(handle, FLAGS) | 1L << flag.ordinal());
  }

  /** Returns the number of the plan's entries and tile constraints, until it is removed. */
  public int getEntryCount(int handle) {
    return (int) getWord(handle, FLAGS) >>> ENTRY_COUNT_SHIFT;
  }

  /** Sets the result of {@link #getEntryCount}. */
  public void setEntryCount(int handle, int entryCount) {
    long difference = Math.min(entryCount, MAX_ENTRY_COUNT) - (long) getEntryCount(handle);
    setWord(handle, FLAGS, getWord(handle, FLAGS) + (difference << ENTRY_COUNT_SHIFT));
    totalEntryCount += difference;
  }

  public long getOperatorHash(int handle) {
    return getWord(handle, OPERATOR_HASH);
  }

  public void setOperatorHash(int handle, long operatorHash) {
    setWord(handle, OPERATOR_HASH, operatorHash);
  }

  public long getTotalEntryCount() {
    return totalEntryCount;
  }

  public void dropRow(int handle) {
    setFlag(handle, Flag.DROPPED);
    idTable.removeHandle(getWord(handle, ID_HASH_HIGH), handle);
  }

  /**
   * Handles up to {@code maxCount} rows that expire by {@code nowSeconds}. It frees them, but those
   * that {@code isNeeded} accepts only once they expire by {@code retainedSeconds}.
   */
  public void evictRows(
      long nowSeconds,
      long retainedSeconds,
      int maxCount,
      IntPredicate isNeeded,
      IntConsumer onEvicted) {
    int count = 0;
    for (; count < maxCount && retainedRows.hasExpiredRow(retainedSeconds); count++) {
      freeRow(retainedRows.removeFirstRow(), onEvicted);
    }
    for (; count < maxCount && liveRows.hasExpiredRow(nowSeconds); count++) {
      boolean mayBeNeeded = !liveRows.hasExpiredRow(retainedSeconds);
      long step = liveRows.steps.first();
      int handle = liveRows.removeFirstRow();
      if (mayBeNeeded && isNeeded.test(handle)) {
        retainedRows.addRow(handle, step);
      } else {
        freeRow(handle, onEvicted);
      }
    }
  }

  private void freeRow(int handle, IntConsumer onEvicted) {
    onEvicted.accept(handle);
    if (!hasFlag(handle, Flag.DROPPED)) {
      dropRow(handle);
    }
    setWord(handle, REPLACEMENT_POSITION, NOT_REPLACED);
    setWord(handle, POSITION, freeHandle);
    freeHandle = handle;
    rowCount--;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the size of the rows. The ids are in the arena. */
  public long getByteCount() {
    return (long) allocatedRowCount * ROW_SIZE * Long.BYTES;
  }

  /** Returns the size of the evicted rows, which later plans reuse. */
  public long getFreeByteCount() {
    return (long) (allocatedRowCount - rowCount) * ROW_SIZE * Long.BYTES;
  }

  private boolean hasId(int handle, PlanId id) {
    return getWord(handle, ID_HASH_HIGH) == id.hashHigh()
        && getWord(handle, ID_HASH_LOW) == id.hashLow()
        && getWord(handle, ID_PREFIX) == id.prefix();
  }

  private int allocateRow() {
    if (freeHandle != NO_HANDLE) {
      int handle = freeHandle;
      freeHandle = (int) getWord(handle, POSITION);
      return handle;
    }
    if (allocatedRowCount == chunks.length * CHUNK_ROW_COUNT) {
      chunks = Arrays.copyOf(chunks, chunks.length + 1);
      chunks[chunks.length - 1] = new long[CHUNK_ROW_COUNT * ROW_SIZE];
    } else if (chunks.length == 1 && allocatedRowCount * ROW_SIZE == chunks[0].length) {
      chunks[0] =
          Arrays.copyOf(chunks[0], Math.min(4 * allocatedRowCount, CHUNK_ROW_COUNT) * ROW_SIZE);
    }
    allocatedRowCount = Math.incrementExact(allocatedRowCount);
    return allocatedRowCount - 1;
  }

  private long getWord(int handle, int field) {
    return chunks[handle / CHUNK_ROW_COUNT][handle % CHUNK_ROW_COUNT * ROW_SIZE + field];
  }

  private void setWord(int handle, int field, long value) {
    chunks[handle / CHUNK_ROW_COUNT][handle % CHUNK_ROW_COUNT * ROW_SIZE + field] = value;
  }
}
