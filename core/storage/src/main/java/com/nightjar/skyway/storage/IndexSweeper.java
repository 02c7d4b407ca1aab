package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.BinaryWriter;
import java.nio.ByteBuffer;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/** Finds the keys of a {@link PlanIndex} that concern only removed plans, in bounded steps. */
final class IndexSweeper {
  private static final int KEYS_PER_STEP = 1 << 20;

  private final ArchivedRange range;
  private byte[] nextKey = {};
  private boolean isFinished;

  IndexSweeper(ArchivedRange range) {
    this.range = range;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Examines the next keys, and writes a deletion for each removed one. */
  void writeDeletions(RocksIterator iterator, SstFileWriter table) throws RocksDBException {
    // A table must not be empty. This key is the lowest, and is never stored.
    table.delete(new byte[1]);
    iterator.seek(nextKey);
    for (int count = 0; count < KEYS_PER_STEP && iterator.isValid(); count++, iterator.next()) {
      byte[] key = iterator.key();
      if (key[0] == PlanIndex.TERM_TAG) {
        trimList(key, iterator.value(), table);
      } else if (isRemoved(ByteBuffer.wrap(key))) {
        table.delete(key);
      }
    }
    iterator.status();
    isFinished = !iterator.isValid();
    nextKey = isFinished ? nextKey : iterator.key();
  }

  private boolean isRemoved(ByteBuffer key) {
    return switch (key.get()) {
      case PlanIndex.REPLACEMENT_TAG -> range.isRemoved(key.getLong());
      case PlanIndex.LATE_PLAN_TAG -> isLatePlanRemoved(key.getLong());

      default -> false;
    };
  }

  /** The summary at the end of the range is computed from the late plans of its interval. */
  private boolean isLatePlanRemoved(long position) {
    return position < (range.through() & LatePlans.INTERVAL_MASK) && range.isRemoved(position);
  }

  /**
   * Drops the removed positions of a list. The first is part of the key, so it stays with the
   * others.
   */
  private void trimList(byte[] key, byte[] value, SstFileWriter table) throws RocksDBException {
    long firstPosition = ByteBuffer.wrap(key).getLong(1 + Long.BYTES);
    if (firstPosition > range.through()) {
      return;
    }
    BinaryWriter differences = new BinaryWriter(64);
    long[] lastPosition = {firstPosition};
    new Postings.PostingList(0, firstPosition, value)
        .visitPositions(position -> {
          if (position > firstPosition && !range.isRemoved(position)) {
            differences.writeVarint(position - lastPosition[0]);
            lastPosition[0] = position;
          }
          return true;
        });
    if (range.isRemoved(lastPosition[0])) {
      table.delete(key);
    } else if (differences.getByteCount() < value.length) {
      table.put(key, differences.toByteArray());
    }
  }
}
