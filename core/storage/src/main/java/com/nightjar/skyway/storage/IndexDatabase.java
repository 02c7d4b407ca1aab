package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB database with bounded memory. It is thread-safe. A key is a tag byte and big-endian
 * longs.
 */
final class IndexDatabase implements AutoCloseable {
  private static final long WRITE_BUFFER_BYTES = 4 << 20;

  /** An unlimited compaction takes a whole core. This is ten times what 40,000 plans/s add. */
  private static final long COMPACTION_BYTES_PER_SECOND = 16 << 20;

  private static final long RATE_INTERVAL_MICROS = 10_000;

  /** Point lookups are rare, so they may probe the filters of this many files. */
  private static final int COMPACTION_FILE_COUNT = 16;

  /** Each checkpoint appends to the manifest, and each open reads all of it. */
  private static final long MAX_MANIFEST_BYTES = 1 << 20;

  /** Only the message of an I/O error names its file. */
  private static final Pattern FILE_NAME = Pattern.compile("[0-9]+\\.sst|MANIFEST-[0-9]+");

  interface TableWriter {
    void writeKeys(SstFileWriter table) throws RocksDBException;
  }

  private final Path directory;
  private final LRUCache cache;
  private final BloomFilter filter;
  private final RateLimiter rateLimiter;
  private final Options options;
  private final WriteOptions writeOptions;
  private final RocksDB database;

  /** With {@code isReadOnly}, no file in {@code directory} is created or changed. */
  IndexDatabase(Path directory, long cacheBytes, CompressionType compression, boolean isReadOnly)
      throws IOException {
    if (isReadOnly) {
      RocksDB.loadLibrary();
    } else {
      DurableFiles.createDirectory(directory);
      loadNativeLibrary(directory);
    }
    ManifestCheck.requireIntactManifest(directory);
    this.directory = directory;
    cache = new LRUCache(cacheBytes);
    filter = new BloomFilter(10);
    rateLimiter = new RateLimiter(COMPACTION_BYTES_PER_SECOND, RATE_INTERVAL_MICROS);
    options =
        createOptions(cache, filter).setRateLimiter(rateLimiter).setCompressionType(compression);
    writeOptions = new WriteOptions().setDisableWAL(true);
    try {
      database =
          isReadOnly
              ? RocksDB.openReadOnly(options.setCreateIfMissing(false), directory.toString())
              : RocksDB.open(options, directory.toString());
    } catch (RocksDBException exception) {
      closeOptions();
      throw convertException(exception);
    }
  }

  RocksIterator newIterator(ReadOptions readOptions) {
    return database.newIterator(readOptions);
  }

  /** Makes {@code value} readable at once, and durable at the next {@link #flushValues}. */
  void putValue(byte[] key, byte[] value) {
    try {
      database.put(writeOptions, key, value);
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  /** Durably deletes all keys with {@code tag}. */
  void deleteKeys(byte tag) throws RocksDBException {
    database.deleteRange(writeOptions, new byte[] {tag}, new byte[] {(byte) (tag + 1)});
    flushValues();
  }

  void flushValues() {
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      database.flush(flushOptions);
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  /**
   * Returns whether a database may refuse every write after {@code failure}. It recovers by itself
   * only from a full disk.
   */
  static boolean isFatal(Throwable failure) {
    return failure instanceof RocksDBException exception
        ? exception.getStatus() == null
            || exception.getStatus().getSubCode() != org.rocksdb.Status.SubCode.NoSpace
        : failure.getCause() instanceof Throwable cause && isFatal(cause);
  }

  /** Reads every table, and raises {@link CorruptDataException} for a wrong checksum. */
  void verifyTables() {
    try {
      database.verifyChecksum();
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  /** Returns the committed size of the manifest, and of each table that the database uses. */
  Map<Path, Long> listFiles() {
    Map<Path, Long> sizeByFile = new HashMap<>();
    ObjLongConsumer<String> addFile =
        (name, byteCount) -> sizeByFile.put(directory.resolve(name.replace("/", "")), byteCount);
    database
        .getLiveFilesMetaData()
        .forEach(table -> addFile.accept(table.fileName(), table.size()));
    try {
      RocksDB.LiveFiles live = database.getLiveFiles(/* flushMemtable= */ false);
      live.files.stream()
          .filter(name -> name.contains("MANIFEST-"))
          .forEach(name -> addFile.accept(name, live.manifestFileSize));
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
    return sizeByFile;
  }

  /** Reads {@code table} from the disk, and raises {@link CorruptDataException} for damage. */
  static void verifyTable(Path table) throws IOException {
    Path directory = table.resolveSibling("");
    try (LRUCache cache = new LRUCache(WRITE_BUFFER_BYTES);
        BloomFilter filter = new BloomFilter(10);
        Options options =
            createOptions(cache, filter).setUseDirectReads(ReadCheck.allowsDirectReads(table));
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException exception) {
      throw convertException(directory, exception);
    }
  }

  /** Returns the size of the tables, without the output of a running compaction. */
  long getTableBytes() {
    try {
      return database.getLongProperty("rocksdb.live-sst-files-size");
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  void compactFiles() {
    try (CompactRangeOptions compaction =
        new CompactRangeOptions().setExclusiveManualCompaction(false)) {
      database.compactRange(database.getDefaultColumnFamily(), null, null, compaction);
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  void ingestTable(String fileName, TableWriter writer) throws IOException {
    Path file = directory.resolve(fileName);
    // After a crash the name may still be a link to a file of the database.
    Files.deleteIfExists(file);
    try (EnvOptions environmentOptions = new EnvOptions();
        SstFileWriter table = new SstFileWriter(environmentOptions, options);
        IngestExternalFileOptions ingestOptions =
            new IngestExternalFileOptions().setMoveFiles(true)) {
      table.open(file.toString());
      writer.writeKeys(table);
      table.finish();
      // The writer evicts its file from the page cache; lookups must not wait for the disk.
      try (InputStream input = Files.newInputStream(file)) {
        input.transferTo(OutputStream.nullOutputStream());
      }
      database.ingestExternalFile(List.of(file.toString()), ingestOptions);
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  byte @Nullable [] findValue(byte[] key) {
    try {
      // The binding's get raises and catches a C++ exception for an absent key, which is slow.
      return database.keyMayExist(key, null) ? database.get(key) : null;
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  /** Visits the keys whose first long after {@code tag} is in an inclusive, unsigned range. */
  void scanRange(byte tag, long minValue, long maxValue, BiConsumer<Long, byte[]> visitor) {
    scanRange(tag, minValue, maxValue, Integer.MAX_VALUE, visitor);
  }

  void scanRange(
      byte tag, long minValue, long maxValue, int limit, BiConsumer<Long, byte[]> visitor) {
    try (ReadOptions readOptions = new ReadOptions().setFillCache(false);
        RocksIterator iterator = database.newIterator(readOptions)) {
      iterator.seek(createKey(tag, minValue));
      for (int count = 0; count < limit && iterator.isValid(); count++, iterator.next()) {
        ByteBuffer key = ByteBuffer.wrap(iterator.key());
        if (key.get() != tag || Long.compareUnsigned(key.getLong(1), maxValue) > 0) {
          break;
        }
        visitor.accept(key.getLong(1), iterator.value());
      }
      iterator.status();
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  static byte[] createKey(byte tag, long value, long position) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put(tag)
        .putLong(value)
        .putLong(position)
        .array();
  }

  static byte[] createKey(byte tag, long value) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(tag).putLong(value).array();
  }

  /** Returns the iterator's key after its tag, or null unless that is {@code tag}. */
  static @Nullable ByteBuffer findKey(RocksIterator iterator, byte tag) throws RocksDBException {
    iterator.status();
    ByteBuffer key = iterator.isValid() ? ByteBuffer.wrap(iterator.key()) : null;
    return key != null && key.get() == tag ? key : null;
  }

  static byte[] encodeValue(Consumer<BinaryWriter> writeValue) {
    BinaryWriter writer = new BinaryWriter(256);
    writeValue.accept(writer);
    return writer.toByteArray();
  }

  /** Ends the running compactions, and starts no more. */
  void cancelCompactions() {
    database.cancelAllBackgroundWork(/* wait= */ false);
  }

  @Override
  public void close() {
    database.close();
    closeOptions();
  }

  /** Extracts the library under a fixed name, so that killed processes leave no pile of copies. */
  static void loadNativeLibrary(Path directory) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    RocksDB.loadLibrary();
    Files.deleteIfExists(
        directory.resolve(org.rocksdb.util.Environment.getJniLibraryFileName("rocksdb")));
  }

  private static Options createOptions(LRUCache cache, BloomFilter filter) {
    // Partitioned filters and indexes in the cache bound the memory, however long the history is.
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(filter)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setPinTopLevelIndexAndFilter(true);
    return new Options()
        .setCreateIfMissing(true)
        .setTableFormatConfig(tableConfig)
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(COMPACTION_FILE_COUNT)
        .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
        .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
        .setMaxBackgroundJobs(2)
        .setMaxManifestFileSize(MAX_MANIFEST_BYTES)
        .setBytesPerSync(1 << 20)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setStatsDumpPeriodSec(0)
        .setKeepLogFileNum(2);
  }

  /** A file that the manifest names counts as corrupt too if it is missing or unreadable. */
  RuntimeException convertException(RocksDBException exception) {
    return convertException(directory, exception);
  }

  private static RuntimeException convertException(Path directory, RocksDBException exception) {
    String message = String.valueOf(exception.getMessage());
    org.rocksdb.Status status = exception.getStatus();
    if ((status != null && status.getCode() == org.rocksdb.Status.Code.Corruption)
        || message.contains("No such file or directory")) {
      return new CorruptDataException(directory, message);
    }
    IOException failure = new IOException(directory + ": " + message, exception);
    Matcher name = FILE_NAME.matcher(message);
    try {
      if (name.find()) {
        ReadCheck.requireReadableFile(directory.resolve(name.group()));
      }
    } catch (CorruptDataException corruption) {
      return corruption;
    } catch (IOException checkFailure) {
      failure.addSuppressed(checkFailure);
    }
    return new UncheckedIOException(failure);
  }

  private void closeOptions() {
    writeOptions.close();
    options.close();
    rateLimiter.close();
    filter.close();
    cache.close();
  }
}
