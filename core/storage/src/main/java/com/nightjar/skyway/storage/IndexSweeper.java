package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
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
      if (isRemoved(ByteBuffer.wrap(key), iterator.value())) {
        table.delete(key);
      }
    }
    iterator.status();
    isFinished = !iterator.isValid();
    nextKey = isFinished ? nextKey : iterator.key();
  }

  private boolean isRemoved(ByteBuffer key, byte[] value) {
    return switch (key.get()) {
      case PlanIndex.ID_TAG -> range.isRemoved(ByteBuffer.wrap(value).getLong());
      case PlanIndex.REPLACEMENT_TAG -> range.isRemoved(key.getLong());
      case PlanIndex.LATE_PLAN_TAG -> isLatePlanRemoved(key.getLong());
      case PlanIndex.TERM_TAG ->
          isListRemoved(new Postings.PostingList(key.getLong(), key.getLong(), value));
      default -> false;
    };
  }

  /** The summary at the end of the range is computed from the late plans of its interval. */
  private boolean isLatePlanRemoved(long position) {
    return position < (range.through() & LatePlans.INTERVAL_MASK) && range.isRemoved(position);
  }

  private boolean isListRemoved(Postings.PostingList list) {
    boolean[] isRemoved = {true};
    list.visitPositions(position -> {
      isRemoved[0] = range.isRemoved(position);
      return isRemoved[0];
    });
    return isRemoved[0];
  }
}
