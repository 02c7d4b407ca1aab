package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The {@link PlanStubs stubs} of a store's removed home plans, in a database that the first stub
 * creates. It is thread-safe.
 *
 * <p>Keys: {@code s} and a position hold the stub; {@code h}, {@link PlanId#hashHigh} and that
 * position hold nothing; {@code n} holds the number of flushes. A stub is valid whatever the
 * store's checkpoint is, so the table only has to be durable before it.
 */
final class StubTable implements AutoCloseable {
  private static final byte HASH_TAG = 'h';
  private static final byte STUB_TAG = 's';
  private static final byte[] FLUSH_COUNT_KEY = {'n'};
  private static final long CACHE_BYTES = 4 << 20;

  private final Path directory;
  private final boolean isReadOnly;

  /** An empty file beside the database, without which its loss would pass for an empty table. */
  private final Path markerFile;

  /** Keeps {@link #reopenDatabase} from closing the database under a reader. */
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  private volatile @Nullable IndexDatabase database;
  private volatile boolean wasOpened;

  /** The store thread and the reclaimer both flush. Readers take only the table's own monitor. */
  private final Object flushLock = new Object();

  private volatile long flushCount;

  StubTable(Path storeDirectory, boolean isReadOnly) {
    this.isReadOnly = isReadOnly;
    directory = storeDirectory.resolve("stubs");
    markerFile = storeDirectory.resolve("stubs-used");
  }

  /**
   * It precedes every read.
   *
   * @param minFlushCount the {@link #getFlushCount} that the store's index has recorded
   */
  void openIfPresent(long minFlushCount) {
    if (Files.exists(markerFile) && Files.notExists(directory.resolve("CURRENT"))) {
      throw new CorruptDataException(directory, "the stubs of the archived plans are missing");
    }
    if (Files.exists(directory)
        && openDatabase().findValue(FLUSH_COUNT_KEY) instanceof byte[] value) {
      flushCount = new BinaryReader(value).readLong();
    }
    if (flushCount < minFlushCount) {
      throw new CorruptDataException(
          directory,
          "the stubs are older than the index: their flush count is %d, expected at least %d"
              .formatted(flushCount, minFlushCount));
    }
  }

  /** See {@link IndexDatabase#verifyTables}. */
  void verifyTables() {
    if (database instanceof IndexDatabase opened) {
      opened.verifyTables();
    }
  }

  /** See {@link DatabaseScrubber#scrubFiles}. */
  void scrubFiles(ScrubPacer pacer) throws IOException {
    if (wasOpened) {
      new DatabaseScrubber(directory, this::listFiles).scrubFiles(pacer);
    }
  }

  private Map<Path, Long> listFiles() {
    lock.readLock().lock();
    try {
      return database instanceof IndexDatabase opened ? opened.listFiles() : Map.of();
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Returns the number of completed flushes, which an outdated copy of the table falls below. */
  long getFlushCount() {
    return flushCount;
  }

  /** Makes {@code stub} readable at once, and durable at the next {@link #flushStubs}. */
  void addStub(PlanRecord stub) {
    IndexDatabase opened = openDatabase();
    opened.putValue(
        IndexDatabase.createKey(STUB_TAG, stub.getPosition()),
        IndexDatabase.encodeValue(stub::writeTo));
    opened.putValue(
        IndexDatabase.createKey(HASH_TAG, stub.decided().getId().hashHigh(), stub.getPosition()),
        new byte[0]);
  }

  void flushStubs() throws IOException {
    if (database instanceof IndexDatabase opened) {
      synchronized (flushLock) {
        long newCount = flushCount + 1;
        opened.putValue(
            FLUSH_COUNT_KEY, IndexDatabase.encodeValue(writer -> writer.writeLong(newCount)));
        opened.flushValues();
        flushCount = newCount;
      }
      if (Files.notExists(markerFile)) {
        DurableFiles.replaceFile(markerFile, new byte[0]);
      }
    }
  }

  /**
   * Ends the database's refusal of writes after a failure, and may drop unflushed stubs. No other
   * thread may be writing.
   */
  void reopenDatabase() {
    lock.writeLock().lock();
    try {
      close();
      database = null;
      var _ = openDatabase();
    } finally {
      lock.writeLock().unlock();
    }
  }

  @Nullable PlanRecord findStub(PlanId id) {
    List<PlanRecord> stubs = new ArrayList<>();
    scanKeys(
        HASH_TAG,
        id.hashHigh(),
        (key, _) -> {
          if (key.getLong() != id.hashHigh()) {
            return false;
          }
          long position = key.getLong();
          scanStubs(position - 1, position, stubs::add);
          return true;
        });
    return stubs.stream()
        .filter(stub -> stub.decided().getId().equals(id))
        .findFirst()
        .orElse(null);
  }

  void scanStubs(long after, long through, Predicate<PlanRecord> visitor) {
    scanKeys(
        STUB_TAG,
        after + 1,
        (key, value) ->
            key.getLong() <= through && visitor.test(PlanRecord.readFrom(new BinaryReader(value))));
  }

  @Override
  public void close() {
    if (database instanceof IndexDatabase opened) {
      opened.close();
    }
  }

  /**
   * Visits each key after {@code tag}, from {@code minValue} on, with its value, until {@code
   * visitor} returns false.
   */
  private void scanKeys(byte tag, long minValue, BiPredicate<ByteBuffer, byte[]> visitor) {
    lock.readLock().lock();
    try {
      if (wasOpened) {
        scanDatabase(openDatabase(), tag, minValue, visitor);
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  private static void scanDatabase(
      IndexDatabase opened, byte tag, long minValue, BiPredicate<ByteBuffer, byte[]> visitor) {
    try (ReadOptions readOptions = new ReadOptions();
        RocksIterator iterator = opened.newIterator(readOptions)) {
      iterator.seek(IndexDatabase.createKey(tag, minValue));
      while (IndexDatabase.findKey(iterator, tag) instanceof ByteBuffer key
          && visitor.test(key, iterator.value())) {
        iterator.next();
      }
    } catch (RocksDBException exception) {
      throw opened.convertException(exception);
    }
  }

  private synchronized IndexDatabase openDatabase() {
    IndexDatabase opened = database;
    if (opened == null) {
      try {
        opened =
            new IndexDatabase(directory, CACHE_BYTES, CompressionType.ZSTD_COMPRESSION, isReadOnly);
        database = opened;
        wasOpened = true;
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot open " + directory, exception);
      }
    }
    return opened;
  }
}
