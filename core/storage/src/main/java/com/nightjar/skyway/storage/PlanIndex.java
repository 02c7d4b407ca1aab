package com.nightjar.skyway.storage;

import static com.nightjar.skyway.storage.IndexDatabase.createKey;
import static com.nightjar.skyway.storage.IndexDatabase.encodeValue;
import static com.nightjar.skyway.storage.IndexDatabase.findKey;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.StateSummary;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.slf4j.LoggerFactory;

/**
 * The index of a {@link DiskPlanStore}. Any thread may read, and one writes.
 *
 * <p>Keys: {@code b} holds the {@link StoreBase}, and {@code p} the position through which it is
 * freed; {@code c} holds the {@link Checkpoint} and the {@link StateIdentity}; {@code f} holds the
 * {@link FilingTimes}; {@code u} holds the run count of the {@link IdIndex}; {@code r} and a
 * position hold the {@link Replacement} of the plan there; {@code t}, the key of an {@link
 * IndexTerm} and a position hold further positions with that term; {@code v} says that every plan
 * has its terms. Under {@code d}, {@code l} and {@code m} are the deferred attempts, the {@link
 * LatePlans} and their summaries, by position. Each checkpoint is one sorted table file that the
 * database ingests, so its log and memtable stay empty.
 */
final class PlanIndex implements AutoCloseable {
  /** Returned for an id that is not stored. */
  static final long NO_POSITION = -1;

  private static final String INCOMING_FILE_NAME = "incoming.table";
  private static final String DELETIONS_FILE_NAME = "deletions.table";
  private static final byte[] BASE_KEY = {'b'};
  private static final byte[] FREED_KEY = {'p'};
  private static final byte[] CHECKPOINT_KEY = {'c'};
  private static final byte DEFERRED_TAG = 'd';
  private static final byte[] FILING_TIMES_KEY = {'f'};

  /** Up to format 3, this tag and an id hold the position of the plan. */
  private static final byte ID_TAG = 'i';

  static final byte LATE_PLAN_TAG = 'l';
  private static final byte LATE_SUMMARY_TAG = 'm';
  private static final byte[] STUB_FLUSH_COUNT_KEY = {'n'};
  static final byte REPLACEMENT_TAG = 'r';
  static final byte TERM_TAG = 't';
  private static final byte[] TERMS_COMPLETE_KEY = {'v'};

  private static final byte[] RUN_COUNT_KEY = {'u'};

  private static final int IDS_PER_MIGRATION_RUN = 500_000;
  private static final int ID_BYTES = 3 * Long.BYTES;
  private static final long CACHE_BYTES = 64 << 20;

  private final Path directory;
  private final StateIdentity identity;
  private final IndexDatabase database;

  /**
   * A lower bound of the checkpoint's position, outside the database, which cannot notice that the
   * end of its manifest is missing.
   */
  private final Path committedFile;

  PlanIndex(Path directory, StateIdentity identity, boolean isReadOnly) throws IOException {
    this.directory = directory;
    this.identity = identity;
    committedFile = directory.resolveSibling("committed-position");
    database =
        new IndexDatabase(directory, CACHE_BYTES, CompressionType.NO_COMPRESSION, isReadOnly);
  }

  /**
   * Raises {@link IOException} if the checkpoint has another identity, and {@link
   * CorruptDataException} if a later one was committed.
   */
  Checkpoint readCheckpoint() throws IOException {
    Checkpoint checkpoint = Checkpoint.EMPTY;
    if (database.findValue(CHECKPOINT_KEY) instanceof byte[] value) {
      BinaryReader reader = new BinaryReader(value);
      checkpoint = Checkpoint.readFrom(reader);
      identity.requireMatch(directory, reader.hasRemaining() ? reader.readString() : null);
    }
    long committedPosition = SmallFiles.readPosition(committedFile).orElse(Positions.ORIGIN);
    if (checkpoint.through() < committedPosition) {
      throw new CorruptDataException(
          directory,
          "its checkpoint is at position %d, but position %d was committed"
              .formatted(checkpoint.through(), committedPosition));
    }
    return checkpoint;
  }

  /** Makes the store one of {@code owner}, and changes nothing else. */
  void transferOwnership(StateIdentity owner) throws IOException {
    BinaryWriter writer = new BinaryWriter(128);
    readCheckpoint().writeTo(writer);
    writer.writeString(owner.formatText());
    ingestTable(table -> table.put(CHECKPOINT_KEY, writer.toByteArray()));
  }

  StoreBase readBase() {
    byte[] value = database.findValue(BASE_KEY);
    return value == null ? StoreBase.NONE : StoreBase.readFrom(new BinaryReader(value));
  }

  void writeBase(StoreBase base) throws IOException {
    ingestTable(table -> table.put(BASE_KEY, encodeValue(base::writeTo)));
  }

  /** Returns the {@link StubTable#getFlushCount} on which the base and the checkpoint depend. */
  long readStubFlushCount() {
    byte[] value = database.findValue(STUB_FLUSH_COUNT_KEY);
    return value == null ? 0 : new BinaryReader(value).readLong();
  }

  void writeStubFlushCount(long flushCount) throws IOException {
    ingestTable(table ->
        table.put(STUB_FLUSH_COUNT_KEY, encodeValue(writer -> writer.writeLong(flushCount))));
  }

  long readFreedThrough() {
    byte[] value = database.findValue(FREED_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Deletes and compacts the keys of removed plans. It may run beside the thread that writes. */
  void deleteRemovedKeys(ArchivedRange range, BooleanSupplier isCancelled) throws IOException {
    try (ReadOptions readOptions = new ReadOptions().setFillCache(false);
        RocksIterator iterator = database.newIterator(readOptions)) {
      for (IndexSweeper sweeper = new IndexSweeper(range); !sweeper.isFinished(); ) {
        if (isCancelled.getAsBoolean()) {
          throw new InterruptedIOException("the store is closed");
        }
        database.ingestTable(DELETIONS_FILE_NAME, table -> sweeper.writeDeletions(iterator, table));
      }
    }
    database.compactFiles();
    database.ingestTable(
        DELETIONS_FILE_NAME,
        table -> table.put(FREED_KEY, encodeValue(writer -> writer.writeLong(range.through()))));
  }

  FilingTimes readFilingTimes() {
    FilingTimes filingTimes = new FilingTimes();
    byte[] value = database.findValue(FILING_TIMES_KEY);
    if (value != null) {
      filingTimes.addEntries(new BinaryReader(value));
    }
    return filingTimes;
  }

  List<DeferredAttempt> readDeferredAttempts() {
    List<DeferredAttempt> attempts = new ArrayList<>();
    database.scanRange(
        DEFERRED_TAG,
        0,
        Long.MAX_VALUE,
        (_, value) -> attempts.add(DeferredAttempt.readFrom(new BinaryReader(value))));
    return attempts;
  }

  Map<Long, StateSummary> readLateSummaries() {
    Map<Long, StateSummary> summaries = new HashMap<>();
    database.scanRange(
        LATE_SUMMARY_TAG,
        0,
        Long.MAX_VALUE,
        (position, value) ->
            summaries.put(position, StateSummary.readFrom(new BinaryReader(value))));
    return summaries;
  }

  List<DecidedPlan> listLatePlans(long after, long through, int limit) {
    if (after + 1 == through) {
      // A point lookup needs no iterator, and uses the Bloom filters and the block cache.
      byte[] value = database.findValue(createKey(LATE_PLAN_TAG, through));
      return value == null ? List.of() : List.of(DecidedPlan.readFrom(new BinaryReader(value)));
    }
    List<DecidedPlan> plans = new ArrayList<>();
    database.scanRange(
        LATE_PLAN_TAG,
        Math.max(0, after + 1),
        through,
        limit,
        (_, value) -> plans.add(DecidedPlan.readFrom(new BinaryReader(value))));
    return plans;
  }

  /** See {@link IndexDatabase#getTableBytes}. */
  long getTableBytes() {
    return database.getTableBytes();
  }

  long readRunCount() {
    byte[] value = database.findValue(RUN_COUNT_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  @Nullable Replacement findReplacement(long targetPosition) {
    byte[] value = database.findValue(createKey(REPLACEMENT_TAG, targetPosition));
    return value == null ? null : decodeReplacement(value);
  }

  /** Returns the replacements of the plans at the rising {@code positions}. */
  Map<Long, Replacement> findReplacements(long[] positions) {
    Map<Long, Replacement> replacementByPosition = new HashMap<>();
    try (ReplacementCursor cursor = new ReplacementCursor()) {
      for (long position : positions) {
        if (cursor.findReplacement(position) instanceof Replacement replacement) {
          replacementByPosition.put(position, replacement);
        }
      }
    }
    return replacementByPosition;
  }

  /** Finds the replacements of the plans at rising positions. */
  final class ReplacementCursor implements AutoCloseable {
    private final ReadOptions readOptions = new ReadOptions();
    private final RocksIterator iterator = database.newIterator(readOptions);
    private long nextPosition = NO_POSITION;

    @Nullable Replacement findReplacement(long position) {
      try {
        // In a dense list the next key is usually far enough, which saves a seek.
        if (nextPosition != NO_POSITION && nextPosition < position) {
          iterator.next();
          nextPosition = getReplacedPosition(iterator);
        }
        if (nextPosition < position) {
          iterator.seek(createKey(REPLACEMENT_TAG, position));
          nextPosition = getReplacedPosition(iterator);
        }
        return nextPosition == position ? decodeReplacement(iterator.value()) : null;
      } catch (RocksDBException exception) {
        throw database.convertException(exception);
      }
    }

    @Override
    public void close() {
      iterator.close();
      readOptions.close();
    }
  }

  /**
   * Returns the lowest positions in (after, through] that have one of {@code terms}, at most {@code
   * limit}.
   */
  NavigableSet<Long> listCandidates(
      IdIndex ids, List<IndexTerm> terms, long after, long through, int limit) {
    NavigableSet<Long> positions = new TreeSet<>();
    LongSupplier getBound = () -> positions.size() < limit ? through : positions.last();
    LongConsumer addPosition =
        position -> {
          if (position > after
              && position <= getBound.getAsLong()
              && positions.add(position)
              && positions.size() > limit) {
            positions.pollLast();
          }
        };
    try (ReadOptions readOptions = new ReadOptions();
        RocksIterator iterator = database.newIterator(readOptions)) {
      for (IndexTerm term : terms) {
        if (term.isLabel()) {
          ids.visitLabel(
              term.key(),
              after,
              position -> {
                addPosition.accept(position);
                return position < getBound.getAsLong();
              });
        } else {
          iterator.seek(createKey(TERM_TAG, term.key(), after & Postings.BUCKET_MASK));
          visitPostings(iterator, term.key(), getBound, addPosition);
        }
      }
    } catch (RocksDBException exception) {
      throw database.convertException(exception);
    }
    return positions;
  }

  /** Returns false for a store of format 1, until its terms are added and a checkpoint follows. */
  boolean hasAllTerms() {
    return database.findValue(TERMS_COMPLETE_KEY) != null;
  }

  /** Durably adds the terms of plans that are already stored. A repetition changes nothing. */
  void addTerms(Postings postings, boolean isComplete) throws IOException {
    ingestTable(table -> {
      writeTerms(postings, table);
      if (isComplete) {
        table.put(TERMS_COMPLETE_KEY, new byte[1]);
      }
    });
  }

  /** Moves the ids of a store of up to format 3 into {@code ids}. After a crash it starts again. */
  void migrateIds(IdIndex ids) throws IOException {
    try (ReadOptions readOptions = new ReadOptions().setFillCache(false);
        RocksIterator iterator = database.newIterator(readOptions)) {
      iterator.seek(new byte[] {ID_TAG});
      if (findKey(iterator, ID_TAG) == null) {
        return;
      }
      if (readRunCount() == 0) {
        long runCount = copyIds(iterator, ids);
        ingestTable(table -> writeRunCount(runCount, table));
      }
      database.deleteKeys(ID_TAG);
    } catch (RocksDBException exception) {
      throw database.convertException(exception);
    }
  }

  private long copyIds(RocksIterator iterator, IdIndex ids) throws IOException, RocksDBException {
    long runCount = 0;
    for (ByteBuffer key = findKey(iterator, ID_TAG); key != null; ) {
      LoggerFactory.getLogger(PlanIndex.class)
          .info(
              "Indexing the ids in {}: {} plans so far",
              directory,
              runCount * IDS_PER_MIGRATION_RUN);
      IdEntries entries = new IdEntries(IDS_PER_MIGRATION_RUN);
      for (;
          key != null && entries.getPlanCount() < IDS_PER_MIGRATION_RUN;
          key = findKey(iterator, ID_TAG)) {
        entries.addPlan(
            ByteBuffer.wrap(iterator.value()).getLong(),
            new PlanId(key.getLong(), key.getLong(), key.getLong()));
        iterator.next();
      }
      runCount = ids.writeRun(entries);
      ids.commitRun();
    }
    return runCount;
  }

  /**
   * Atomically and durably adds the keys of {@code batch} and replaces the checkpoint.
   *
   * @param runCount the new run count, or 0 if it is unchanged
   */
  void writeCheckpoint(
      PlanBatch batch,
      OutOfOrderChanges changes,
      Postings postings,
      FilingTimes filingTimes,
      Checkpoint checkpoint,
      long runCount,
      ToLongFunction<PlanId> findPosition)
      throws IOException {
    BinaryWriter writer = new BinaryWriter(128);
    checkpoint.writeTo(writer);
    writer.writeString(identity.formatText());
    ingestTable(table -> {
      table.put(CHECKPOINT_KEY, writer.toByteArray());
      writeDeferredAttempts(changes, table);
      table.put(FILING_TIMES_KEY, encodeValue(filingTimes::writeTo));

      writeLatePlans(changes, table);
      writeReplacements(batch, changes.latePlans(), findPosition, table);
      writeTerms(postings, table);
      if (runCount > 0) {
        writeRunCount(runCount, table);
      }
      table.put(TERMS_COMPLETE_KEY, new byte[1]);
    });
    SmallFiles.writePosition(committedFile, checkpoint.through());
  }

  /** Reads every table and id run, and raises {@link CorruptDataException} for a damaged one. */
  void verifyFiles() throws IOException {
    database.verifyTables();
    IdIndex.verifyRuns(directory, readRunCount());
  }

  /** See {@link DatabaseScrubber#scrubFiles}. */
  void scrubFiles(ScrubPacer pacer) throws IOException {
    new DatabaseScrubber(directory, database::listFiles).scrubFiles(pacer);
  }

  /** See {@link IndexDatabase#cancelCompactions}. */
  void cancelCompactions() {
    database.cancelCompactions();
  }

  @Override
  public void close() {
    database.close();
  }

  private void ingestTable(IndexDatabase.TableWriter writer) throws IOException {
    database.ingestTable(INCOMING_FILE_NAME, writer);
  }

  private static void writeTerms(Postings postings, SstFileWriter table) throws RocksDBException {
    postings.visitLists(list ->
        table.put(createKey(TERM_TAG, list.key(), list.firstPosition()), list.differences()));
  }

  private static void visitPostings(
      RocksIterator iterator, long termKey, LongSupplier getMaxPosition, LongConsumer visitor)
      throws RocksDBException {
    for (; iterator.isValid(); iterator.next()) {
      ByteBuffer key = ByteBuffer.wrap(iterator.key());
      if (key.get() != TERM_TAG
          || key.getLong() != termKey
          || key.getLong(key.position()) > getMaxPosition.getAsLong()) {
        break;
      }
      new Postings.PostingList(termKey, key.getLong(), iterator.value())
          .visitPositions(position -> {
            visitor.accept(position);
            return position < getMaxPosition.getAsLong();
          });
    }
    iterator.status();
  }

  /** Returns the position of the iterator's replacement key, or the maximum after the last. */
  private static long getReplacedPosition(RocksIterator iterator) throws RocksDBException {
    ByteBuffer key = findKey(iterator, REPLACEMENT_TAG);
    return key == null ? Long.MAX_VALUE : key.getLong();
  }

  private static ByteBuffer putId(ByteBuffer buffer, PlanId id) {
    return buffer.putLong(id.prefix()).putLong(id.hashHigh()).putLong(id.hashLow());
  }

  private static byte[] encodeReplacement(Replacement replacement) {
    BinaryWriter writer = new BinaryWriter(2 * ID_BYTES);
    replacement.id().writeTo(writer);
    writer.writeLong(replacement.position());
    if (replacement.clockOffsetMicros() != 0) {
      writer.writeSignedVarint(replacement.clockOffsetMicros());
    }
    return writer.toByteArray();
  }

  private static Replacement decodeReplacement(byte[] value) {
    BinaryReader reader = new BinaryReader(value);
    return new Replacement(
        PlanId.readFrom(reader),
        reader.readLong(),
        reader.hasRemaining() ? reader.readSignedVarint() : 0);
  }

  private static void writeRunCount(long runCount, SstFileWriter table) throws RocksDBException {
    table.put(RUN_COUNT_KEY, encodeValue(writer -> writer.writeLong(runCount)));
  }

  private static void writeDeferredAttempts(OutOfOrderChanges changes, SstFileWriter table)
      throws RocksDBException {
    for (Map.Entry<DeferredAttempt, Boolean> change : changes.listChangedAttempts().entrySet()) {
      DeferredAttempt attempt = change.getKey();
      ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES + ID_BYTES);
      putId(key.put(DEFERRED_TAG).putLong(attempt.position()), attempt.id());
      if (change.getValue()) {
        table.put(key.array(), encodeValue(attempt::writeTo));
      } else {
        table.delete(key.array());
      }
    }
  }

  private void writeLatePlans(OutOfOrderChanges changes, SstFileWriter table)
      throws RocksDBException {
    for (DecidedPlan plan : changes.latePlans()) {
      table.put(createKey(LATE_PLAN_TAG, plan.position()), encodeValue(plan::writeTo));
    }
    for (Map.Entry<Long, StateSummary> entry : changes.addedSummaries().entrySet()) {
      byte[] key = createKey(LATE_SUMMARY_TAG, entry.getKey());
      byte[] value = database.findValue(key);
      StateSummary stored =
          value == null ? StateSummary.EMPTY : StateSummary.readFrom(new BinaryReader(value));
      table.put(key, encodeValue(stored.addSummary(entry.getValue())::writeTo));
    }
  }

  private static void writeReplacements(
      PlanBatch batch,
      List<DecidedPlan> latePlans,
      ToLongFunction<PlanId> findPosition,
      SstFileWriter table)
      throws RocksDBException {
    Map<Long, Replacement> replacementByPosition = new TreeMap<>();
    ReplacementTable.Visitor addReplacement =
        (target, hint, replacement) -> {
          long targetPosition = hint != NO_POSITION ? hint : findPosition.applyAsLong(target);
          if (targetPosition < replacement.position()) {
            replacementByPosition.put(targetPosition, replacement);
          }
        };
    batch.getReplacements().visitReplacements(addReplacement);
    for (DecidedPlan plan : latePlans) {
      for (PlanId target : plan.listReplacedIds()) {
        addReplacement.visitReplacement(target, NO_POSITION, Replacement.of(plan));
      }
    }
    replacementByPosition.remove(NO_POSITION);
    for (Map.Entry<Long, Replacement> entry : replacementByPosition.entrySet()) {
      table.put(createKey(REPLACEMENT_TAG, entry.getKey()), encodeReplacement(entry.getValue()));
    }
  }
}
