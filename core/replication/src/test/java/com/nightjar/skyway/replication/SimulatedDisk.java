package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The log records and the plan store of one simulated member. */
final class SimulatedDisk {
  record StoredRecord(long sequence, byte[] bytes, List<Long> entryIds) {}

  final ArrayDeque<StoredRecord> records = new ArrayDeque<>();

  /** The id of each stored entry, by position. */
  final TreeMap<Long, Long> store = new TreeMap<>();

  long storedPosition;

  /** The number of records with a commit limit that this member derived from fences. */
  long limitCount;

  /** The disk holds data that was set aside as corrupt. */
  boolean hasLostData;

  /** See {@link Replicator#markUnused}. */
  boolean isUnused;

  private final ArrayDeque<StoredRecord> unsyncedRecords = new ArrayDeque<>();
  private final Set<Long> durableIds = new HashSet<>();
  private long nextSequence = 1;

  long appendRecord(ByteBuffer record, int memberCount) {
    byte[] bytes = new byte[record.remaining()];
    record.get(bytes);
    unsyncedRecords.add(new StoredRecord(nextSequence, bytes, readEntryIds(bytes, memberCount)));
    return nextSequence++;
  }

  /** An empty log starts at 1, as the real one does. */
  void openLog() {
    if (records.isEmpty()) {
      nextSequence = 1;
    }
  }

  boolean hasUnsyncedRecords() {
    return !unsyncedRecords.isEmpty();
  }

  long getLastSequence() {
    return nextSequence - 1;
  }

  void syncThrough(long sequence) {
    while (hasUnsyncedRecords() && unsyncedRecords.element().sequence() <= sequence) {
      StoredRecord record = unsyncedRecords.remove();
      records.add(record);
      durableIds.addAll(record.entryIds());
    }
  }

  void truncateBefore(long sequence) {
    while (!records.isEmpty() && records.element().sequence() < sequence) {
      records.remove();
    }
    recountEntries();
  }

  void recountEntries() {
    durableIds.clear();
    records.forEach(record -> durableIds.addAll(record.entryIds()));
  }

  /** Keeps a random prefix of the unsynced records. */
  void losePower(SplittableRandom random) {
    syncThrough(getLastSequence() - random.nextInt(unsyncedRecords.size() + 1));
    unsyncedRecords.clear();
  }

  boolean containsEntry(long id, long position) {
    return durableIds.contains(id) || position <= storedPosition;
  }

  /** Returns a disk with the log of this one and the plan store of {@code storeSource}. */
  SimulatedDisk copyWithStore(SimulatedDisk storeSource) {
    SimulatedDisk copy = new SimulatedDisk();
    copy.records.addAll(records);
    copy.durableIds.addAll(durableIds);
    copy.nextSequence = nextSequence;
    copy.isUnused = isUnused;
    copy.store.putAll(storeSource.store);
    copy.storedPosition = storeSource.storedPosition;
    return copy;
  }

  private List<Long> readEntryIds(byte[] record, int memberCount) {
    FieldCodec fields = new FieldCodec(memberCount);
    ByteBuffer input = ByteBuffer.wrap(record).position(1);
    List<Long> ids = new ArrayList<>();
    while (input.hasRemaining()) {
      switch (input.get()) {
        case RecordFormat.MEMBER -> skipBytes(input, 1 + Long.BYTES * (memberCount + 1));
        case RecordFormat.WITNESS -> skipBytes(input, 1);
        case RecordFormat.FENCE -> {
          fields.readStream(input);
          limitCount += fields.readFences(input).limit().isInherited() ? 0 : 1;
        }
        case RecordFormat.RESUMPTION_COUNT -> skipBytes(input, Long.BYTES);
        case RecordFormat.MACHINES -> fields.readIncarnations(input);
        case RecordFormat.PROMISE -> skipBytes(input, 1 + Long.BYTES);
        case RecordFormat.RESET, RecordFormat.BASE -> skipBytes(input, 1 + 4 * Long.BYTES);
        default -> {
          for (LogEntry entry : fields.readSegment(input).entries()) {
            if (entry.kind == EntryKind.PAYLOAD) {
              ids.add(ByteBuffer.wrap(entry.payload).getLong());
            }
          }
        }
      }
    }
    return ids;
  }

  private static void skipBytes(ByteBuffer input, int byteCount) {
    input.position(input.position() + byteCount);
  }
}
