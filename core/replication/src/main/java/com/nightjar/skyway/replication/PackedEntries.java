package com.nightjar.skyway.replication;

import com.nightjar.skyway.replication.ChunkPool.Chunk;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive log entries in reused arrays. As objects, several seconds of entries would be copied
 * by every young collection and then fill the old generation. See journal/rush-tuning.md.
 */
final class PackedEntries {
  private static final EntryKind[] ENTRY_KINDS = EntryKind.values();
  private static final int INITIAL_CAPACITY = 8;

  private static final int BALLOT = 0;
  private static final int POSITION = 1;
  private static final int RECORD_SEQUENCE = 2;

  /** The offset after the payload, shifted left by {@link #KIND_BITS}, and the kind. */
  private static final int END_AND_KIND = 3;

  private static final int FIELD_COUNT = 4;
  private static final int KIND_BITS = 2;

  private static final int CHUNK_BYTES = ChunkPool.CHUNK_BYTES;

  private final ChunkPool pool;
  private long[] fields = new long[INITIAL_CAPACITY * FIELD_COUNT];
  private @Nullable Chunk[] chunks = new Chunk[4];
  private long baseIndex;
  private long lastIndex;
  private long startOffset;
  private long endOffset;

  /** Creates an empty sequence whose first entry will have index {@code baseIndex + 1}. */
  PackedEntries(ChunkPool pool, long baseIndex) {
    this.pool = pool;
    this.baseIndex = baseIndex;
    this.lastIndex = baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getBallot(long index) {
    return fields[getCheckedSlot(index) + BALLOT];
  }

  long getPosition(long index) {
    return fields[getCheckedSlot(index) + POSITION];
  }

  EntryKind getKind(long index) {
    return ENTRY_KINDS[(int) fields[getCheckedSlot(index) + END_AND_KIND] & ((1 << KIND_BITS) - 1)];
  }

  /** Returns a lower bound on the sequence number of the log record that holds the entry. */
  long getRecordSequence(long index) {
    return fields[getCheckedSlot(index) + RECORD_SEQUENCE];
  }

  void setRecordSequence(long index, long sequence) {
    fields[getCheckedSlot(index) + RECORD_SEQUENCE] = sequence;
  }

  /** Returns the sum of {@link LogEntry#getByteCount} over the entries after {@code index}. */
  long getByteCountAfter(long index) {
    return (lastIndex - index) * LogEntry.OVERHEAD_BYTES + endOffset - getEndOffset(index);
  }

  LogEntry copyEntry(long index) {
    long offset = getEndOffset(index - 1);
    byte[] payload = new byte[(int) (getEndOffset(index) - offset)];
    for (int copiedCount = 0; copiedCount < payload.length; ) {
      int chunkOffset = (int) (offset % CHUNK_BYTES);
      int count = Math.min(payload.length - copiedCount, CHUNK_BYTES - chunkOffset);
      Chunk chunk = Objects.requireNonNull(chunks[getChunkSlot(offset / CHUNK_BYTES)]);
      System.arraycopy(chunk.getBytes(), chunk.offset() + chunkOffset, payload, copiedCount, count);
      copiedCount += count;
      offset += count;
    }
    return new LogEntry(getBallot(index), getKind(index), getPosition(index), payload);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal never leaves this class.
  void appendEntry(LogEntry entry) {
    for (int copiedCount = 0; copiedCount < entry.payload.length; ) {
      int chunkOffset = (int) (endOffset % CHUNK_BYTES);
      int count = Math.min(entry.payload.length - copiedCount, CHUNK_BYTES - chunkOffset);
      Chunk chunk = getOrAddEndChunk();
      System.arraycopy(
          entry.payload, copiedCount, chunk.getBytes(), chunk.offset() + chunkOffset, count);
      copiedCount += count;
      endOffset += count;
    }
    if ((lastIndex - baseIndex) * FIELD_COUNT == fields.length) {
      growFields();
    }
    int slot = getCheckedSlot(++lastIndex);
    fields[slot + BALLOT] = entry.ballot;
    fields[slot + POSITION] = entry.position;
    fields[slot + RECORD_SEQUENCE] = 0;
    fields[slot + END_AND_KIND] = endOffset << KIND_BITS | entry.kind.ordinal();
  }

  void truncateAfter(long index) {
    long newEndOffset = getEndOffset(index);
    freeChunks(Math.ceilDiv(newEndOffset, CHUNK_BYTES), Math.ceilDiv(endOffset, CHUNK_BYTES));
    endOffset = newEndOffset;
    lastIndex = index;
  }

  void dropThrough(long index) {
    long newStartOffset = getEndOffset(index);
    freeChunks(startOffset / CHUNK_BYTES, newStartOffset / CHUNK_BYTES);
    startOffset = newStartOffset;
    baseIndex = index;
  }

  /** Returns all chunks to the pool. This object is not used again. */
  void freeEntries() {
    freeChunks(startOffset / CHUNK_BYTES, Math.ceilDiv(endOffset, CHUNK_BYTES));
  }

  private long getEndOffset(long index) {
    return index == baseIndex
        ? startOffset
        : fields[getCheckedSlot(index) + END_AND_KIND] >>> KIND_BITS;
  }

  private int getCheckedSlot(long index) {
    if (index <= baseIndex || index > lastIndex) {
      throw new IllegalStateException(
          "index " + index + " is outside the log (" + baseIndex + ", " + lastIndex + "]");
    }
    return (int) (index * FIELD_COUNT) & (fields.length - 1);
  }

  private int getChunkSlot(long chunkNumber) {
    return (int) chunkNumber & (chunks.length - 1);
  }

  private Chunk getOrAddEndChunk() {
    long chunkNumber = endOffset / CHUNK_BYTES;
    if (chunkNumber - startOffset / CHUNK_BYTES == chunks.length) {
      growChunks();
    }
    Chunk chunk = chunks[getChunkSlot(chunkNumber)];
    if (chunk == null) {
      chunk = pool.allocateChunk();
      chunks[getChunkSlot(chunkNumber)] = chunk;
    }
    return chunk;
  }

  private void freeChunks(long firstNumber, long endNumber) {
    for (long chunkNumber = firstNumber; chunkNumber < endNumber; chunkNumber++) {
      pool.freeChunk(Objects.requireNonNull(chunks[getChunkSlot(chunkNumber)]));
      chunks[getChunkSlot(chunkNumber)] = null;
    }
  }

  /** Two copies of a full ring hold every element at its slot in a ring of twice the size. */
  private void growFields() {
    int length = fields.length;
    fields = Arrays.copyOf(fields, 2 * length);
    System.arraycopy(fields, 0, fields, length, length);
  }

  private void growChunks() {
    @Nullable Chunk[] grown = new Chunk[2 * chunks.length];
    long firstNumber = startOffset / CHUNK_BYTES;
    for (long number = firstNumber; number < firstNumber + chunks.length; number++) {
      grown[(int) number & (grown.length - 1)] = chunks[getChunkSlot(number)];
    }
    chunks = grown;
  }
}
