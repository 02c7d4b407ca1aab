package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The durable {@link PlanStore}. Plans since the last checkpoint are in memory. The store thread
 * appends them to the block files, syncs those, and then commits the checkpoint by one atomic
 * update of the index. See docs/storage.md and journal/plan-store.md.
 *
 * <p>A read of damaged data that no peer repairs raises {@link CorruptDataException}, and so does
 * every later open.
 */
public final class DiskPlanStore implements PlanStore, Closeable {

  /** A batch of this size starts a checkpoint without {@link #requestCheckpoint}. */
  private static final long MAX_BATCH_BYTES = 64 << 20;

  /** An estimate of the heap that a plan in a batch takes besides its encoding. */
  private static final long PLAN_OVERHEAD_BYTES = 64;

  /** An archived plan that is kept keeps the pages of its block. */
  private static final long KEPT_PLAN_BYTES = 8 << 10;

  private record PendingCheckpoint(List<DecidedPlan> latePlans, Future<Checkpoint> result) {}

  private final Path directory;
  private final ShardMap shardMap;
  private final int partition;
  private final StoreMarkers markers;
  private final String divergence;
  private final PlanIndex index;
  private final IdIndex ids;
  private final BlockWriter blockWriter;
  private final BlockReader blocks;
  private final IndexImage image;
  private final BackgroundWorker worker;
  private final Consumer<IOException> failureHandler;
  private final SpaceReclaimer reclaimer;
  private final OrderedPlans orderedPlans;
  private final StubTable stubs;
  private final AtomicBoolean hasUnflushedStubs = new AtomicBoolean();
  private final PostingCollector postingCollector = new PostingCollector(this);
  private final LatePlans latePlans;
  private final BlockRepairer repairer;
  private final BlockScrubber scrubber;
  private final FilingTimes filingTimes;
  private final DeferredAttemptSet deferredAttempts = new DeferredAttemptSet();

  /** The checkpoint whose plans are still read from memory. */
  private volatile @Nullable PendingCheckpoint pending;

  private volatile StoreBase base;

  /** The store thread owns it. */
  private StoreBase durableBase;

  private volatile long through;
  private long requestedThrough;
  private volatile long durableThrough;
  private volatile long durableAppendPosition;

  /** The deferred attempts of the last checkpoint. The store thread owns it. */
  private List<DeferredAttempt> durableAttempts;

  private volatile long indexFileBytes;
  private volatile List<SetAsideBlocks> setAsideStores = List.of();

  /** The stubs' flush count that the index has. The store thread owns it. */
  private long durableStubFlushCount;

  private DiskPlanStore(
      Path directory,
      ShardMap shardMap,
      int partition,
      Checkpoint checkpoint,
      PlanIndex index,
      IdIndex ids,
      StubTable stubs,
      Consumer<IOException> failureHandler)
      throws IOException {

    this.directory = directory;
    this.shardMap = shardMap;
    this.partition = partition;
    markers = new StoreMarkers(directory);
    divergence = markers.readDivergence();
    this.index = index;
    this.ids = ids;
    this.blockWriter = new BlockWriter(directory, checkpoint);
    this.failureHandler = failureHandler;
    base = index.readBase();
    durableBase = base;
    this.blocks = new BlockReader(directory, () -> base.range());
    image = new IndexImage(directory);
    this.stubs = stubs;
    durableStubFlushCount = index.readStubFlushCount();
    reclaimer =
        new SpaceReclaimer(
            directory, blocks, index, ids, stubs, this::reportCorruption, failureHandler);
    this.worker = new BackgroundWorker("store", failureHandler);
    orderedPlans = new OrderedPlans(shardMap, partition, checkpoint, blocks, index, ids, markers);
    this.through = checkpoint.through();
    this.requestedThrough = through;
    latePlans =
        new LatePlans(
            id -> shardMap.getHomePartition(id) == partition,
            (after, last, limit) ->
                markers.readChecked(() -> index.listLatePlans(after, last, limit)),
            index.readLateSummaries());
    repairer =
        new BlockRepairer(
            this, blocks, latePlans, id -> shardMap.getHomePartition(id) == partition);
    blocks.setRepairer(repairer::repairBlock);
    scrubber = new BlockScrubber(this, blocks, repairer);
    filingTimes = index.readFilingTimes();
    durableAttempts = index.readDeferredAttempts();
    durableAttempts.forEach(deferredAttempts::addAttempt);
    durableAppendPosition = through;
    durableThrough = DeferredAttemptSet.getCompletePosition(durableAttempts, through);
    index.migrateIds(ids);
    if (!index.hasAllTerms()) {
      postingCollector.addMissingTerms(directory, blocks, index);
    }
    indexFileBytes = index.getTableBytes() + ids.getByteCount();
  }

  /**
   * Opens or creates a store at its last complete checkpoint.
   *
   * @param failureHandler receives the first failed write on the store thread. The durable position
   *     never advances after it
   */
  public static DiskPlanStore open(
      Path directory,
      StateIdentity identity,
      ShardMap shardMap,
      Consumer<IOException> failureHandler)
      throws IOException {
    new StoreMarkers(directory).requireNoCorruption();
    Path indexDirectory = directory.resolve("index");
    if (Files.exists(directory.resolve(BlockWriter.DATA_FILE_NAME))) {
      requireCurrentDatabases(directory, identity);
    }
    PlanIndex index = new PlanIndex(indexDirectory, identity, /* isReadOnly= */ false);
    StubTable stubs = new StubTable(directory, /* isReadOnly= */ false);
    IdIndex ids = null;
    try {
      stubs.openIfPresent(index.readStubFlushCount());
      Checkpoint checkpoint = index.readCheckpoint();
      ids =
          new IdIndex(
              indexDirectory,
              index.readRunCount(),
              failure -> {
                if (failure.getCause() instanceof CorruptDataException corruption) {
                  var _ = new StoreMarkers(directory).recordCorruption(corruption);
                }
                failureHandler.accept(failure);
              });
      return new DiskPlanStore(
          directory, shardMap, identity.partition(), checkpoint, index, ids, stubs, failureHandler);
    } catch (IOException | RuntimeException exception) {
      if (ids != null) {
        ids.close();
      }
      stubs.close();
      index.close();
      throw exception;
    }
  }

  /**
   * Opening a store deletes the tables, runs and blocks that its databases do not list, so a
   * read-only open first verifies that they have their last commits.
   */
  private static void requireCurrentDatabases(Path directory, StateIdentity identity)
      throws IOException {
    Path indexDirectory = directory.resolve("index");
    if (!Files.exists(indexDirectory.resolve("CURRENT"))) {
      throw new CorruptDataException(directory, "it has plans but no index");
    }
    IndexDatabase.loadNativeLibrary(indexDirectory);
    try (PlanIndex index = new PlanIndex(indexDirectory, identity, /* isReadOnly= */ true);
        StubTable stubs = new StubTable(directory, /* isReadOnly= */ true)) {
      var _ = index.readCheckpoint();
      long flushCount = index.readStubFlushCount();
      // A crash can interrupt the creation of the stubs, which only a writable open completes.
      if (flushCount > 0) {
        stubs.openIfPresent(flushCount);
      }
    }
  }

  @Override
  public void appendPlan(DecidedPlan plan) {
    filingTimes.addPlan(plan);
    orderedPlans.appendPlan(plan);
  }

  /** Waits only if the disk is so slow that a full batch has accumulated behind a checkpoint. */
  @Override
  public void advanceThrough(long position) {
    if (position > through) {
      through = position;
    }
    PlanBatch openBatch = orderedPlans.getOpenBatch();
    openBatch.excludeThrough(through);
    long batchBytes = openBatch.getByteCount() + PLAN_OVERHEAD_BYTES * openBatch.getPlanCount();
    boolean isBatchFull = batchBytes >= MAX_BATCH_BYTES;
    completeCheckpoint(isBatchFull);
    if (isBatchFull) {
      requestedThrough = through;
    }
    startRequestedCheckpoint();
  }

  @Override
  public void requestCheckpoint() {
    requestedThrough = through;
    completeCheckpoint(false);
    startRequestedCheckpoint();
  }

  @Override
  public void insertLatePlan(DecidedPlan plan) {
    filingTimes.addPlan(plan);
    latePlans.addPlan(plan);
  }

  @Override
  public DeferredAttemptSet getDeferredAttempts() {
    return deferredAttempts;
  }

  @Override
  public long getAppendPosition() {
    return through;
  }

  @Override
  public long getDurableAppendPosition() {
    return durableAppendPosition;
  }

  @Override
  public long getDurableThrough() {
    return durableThrough;
  }

  @Override
  public @Nullable DecidedPlan findPlanById(PlanId id) {
    DecidedPlan plan = findRecentPlan(id);
    if (plan != null) {
      return plan;
    }
    for (long position : markers.readChecked(() -> ids.listPositions(id))) {
      if (findPlanAtPosition(position) instanceof DecidedPlan candidate
          && candidate.getId().equals(id)) {
        return candidate;
      }
    }
    return null;
  }

  @Override
  public @Nullable DecidedPlan findPlanAtPosition(long position) {
    if (base.range().isRemoved(position)) {
      return null;
    }
    DecidedPlan plan = orderedPlans.findPlanAtPosition(position);
    return plan != null ? plan : latePlans.findPlanAtPosition(position);
  }

  @Override
  public void addPositionHint(PlanId target, long position) {
    orderedPlans.getOpenBatch().addPositionHint(target, position);
  }

  @Override
  public @Nullable Replacement findReplacement(PlanId target) {
    long position = findPosition(target);
    if (position == PlanIndex.NO_POSITION || base.range().isRemoved(position)) {
      return null;
    }
    Replacement replacement = findRecentReplacement(target, position);
    return replacement != null
        ? replacement
        : markers.readChecked(() -> index.findReplacement(position));
  }

  @Override
  public void scanPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    scanLastingPlans(Long.MIN_VALUE, after, through, visitor);
  }

  @Override
  public void scanLastingPlans(
      long endSeconds, long after, long through, Predicate<DecidedPlan> visitor) {
    ArchivedRange range = base.range();
    long start = Math.max(after, range.through());
    if (range.listKeptPositions(after, through).stream()
        .allMatch(position -> visitPosition(position, visitor))) {
      latePlans.scanPlans(
          start,
          through,
          merger -> orderedPlans.scanPlans(endSeconds, start, through, merger),
          visitor);
    }
  }

  /**
   * Visits the plan at {@code position}. It may have been removed, or be another partition's kept
   * one.
   */
  private boolean visitPosition(long position, Predicate<DecidedPlan> visitor) {
    DecidedPlan plan = findPlanAtPosition(position);
    return (plan == null && position <= base.range().through())
        || visitor.test(Objects.requireNonNull(plan));
  }

  @Override
  public void scanCandidates(
      List<IndexTerm> terms, long after, long through, Predicate<DecidedPlan> visitor) {
    latePlans.scanRecentPlans(
        after, through, merger -> scanIndexedPlans(terms, after, through, merger), visitor);
  }

  private void scanIndexedPlans(
      List<IndexTerm> terms, long after, long through, Predicate<DecidedPlan> visitor) {
    long[] signatures = terms.stream().mapToLong(IndexTerm::signature).distinct().toArray();
    LongArrayList positions = new LongArrayList();
    for (long cursor = after; cursor < through; positions.clear()) {
      cursor = orderedPlans.addNextCandidates(terms, signatures, cursor, through, positions);
      for (long position : positions) {
        if (position > through || !visitPosition(position, visitor)) {
          return;
        }
      }
    }
  }

  @Override
  public Map<Long, Replacement> findReplacements(List<DecidedPlan> plans) {
    Map<Long, Replacement> replacementByPosition = new HashMap<>();
    plans.forEach(plan ->
        replacementByPosition.computeIfAbsent(
            plan.position(), _ -> findRecentReplacement(plan.getId(), plan.position())));
    long[] positions = plans.stream().mapToLong(DecidedPlan::position).toArray();
    replacementByPosition.putAll(markers.readChecked(() -> index.findReplacements(positions)));
    return replacementByPosition;
  }

  @Override
  public void addZoneDays(long[] zoneDays) {
    orderedPlans.getOpenBatch().getRows().addZoneDays(zoneDays);
  }

  @Override
  public void addIndexRecord(long[] words) {
    orderedPlans.getOpenBatch().getIndexRecords().addRecord(words);
  }

  @Override
  public void loadIndex(long minEndSeconds, IndexLoader loader) {
    // The store thread then leaves the image alone.
    completeCheckpoint(true);
    PlanBatch batch = orderedPlans.getOpenBatch();
    boolean hasRecentPlan = batch.getPlanCount() > 0 || latePlans.hasRecentPlan();
    try (PlanIndex.ReplacementCursor cursor = index.new ReplacementCursor()) {
      RecordMerger merger =
          new RecordMerger(
              latePlans,
              base.range(),
              minEndSeconds,
              (words, offset) -> {
                long position = IndexRecords.getPosition(words, offset);
                Replacement replacement = cursor.findReplacement(position);
                return RecordMerger.getPosition(
                    replacement == null && hasRecentPlan
                        ? findRecentReplacement(IndexRecords.getId(words, offset), position)
                        : replacement);
              },
              loader);
      new LivePlanScanner(blocks, image, base.range(), minEndSeconds, loader, merger).scanBlocks();
      batch.scanLivePlans(minEndSeconds, merger::addPlan);
      merger.finishLoad();
    } catch (CorruptDataException exception) {
      throw markers.recordCorruption(exception);
    }
  }

  @Override
  public StoreBase getBase() {
    return base;
  }

  @Override
  public boolean prepareRemoval(ArchivedRange range) {
    return reclaimer.requestStubs(
        range.through(), new StubScanner(this, range, shardMap, partition));
  }

  @Override
  public void addStub(PlanRecord stub) {
    stubs.addStub(stub);
    hasUnflushedStubs.set(true);
  }

  @Override
  public @Nullable PlanRecord findStub(PlanId id) {
    return markers.readChecked(() -> stubs.findStub(id));
  }

  @Override
  public void scanStubs(long after, long through, Predicate<PlanRecord> visitor) {
    try {
      stubs.scanStubs(after, through, visitor);
    } catch (CorruptDataException exception) {
      throw markers.recordCorruption(exception);
    }
  }

  @Override
  public void setBase(StoreBase newBase) {
    base = newBase;
  }

  @Override
  public long getFreedThrough() {
    return reclaimer.getFreedThrough();
  }

  /** Returns about how many bytes of the block file's length are holes. Any thread may call it. */
  public long estimateFreedBytes() {
    long blockIndex =
        Math.min(blocks.findBlockIndex(getFreedThrough()), blocks.getBlockCount() - 1);
    return blockIndex <= 0
        ? 0
        : Math.max(
            0,
            blocks.readDescriptor(blockIndex).offset()
                - KEPT_PLAN_BYTES * base.range().keptPositions().size());
  }

  /**
   * Returns the size of the index at the last checkpoint, without the output of running merges. Any
   * thread may call it.
   */
  public long getIndexFileBytes() {
    return indexFileBytes;
  }

  /** Sets the corrupt stores of this partition, whose space a checkpoint may take. */
  void setReplacedStores(List<SetAsideBlocks> stores) {
    setAsideStores = stores;
  }

  /** Sets where the plans of a damaged block come from. */
  public void setPeers(PeerStores peers) {
    repairer.setPeers(peers);
  }

  public BlockScrubber getScrubber() {
    return scrubber;
  }

  /**
   * Checks the descriptors, the index and the stubs on the disk, and raises {@link
   * CorruptDataException} for damage. Any thread may call it while the store is open.
   */
  public void scrubIndexes(ScrubPacer pacer) throws IOException {
    blocks.scrubDescriptors(pacer);
    ids.scrubRuns(pacer);
    index.scrubFiles(pacer);
    stubs.scrubFiles(pacer);
  }

  /**
   * Returns the plans for a peer's repair, or null unless all are durable and intact here. It
   * starts no repair, so two peers never wait for each other. Any thread may call it.
   */
  public @Nullable List<DecidedPlan> listPlansForPeer(PeerStores.PlanRange range) {
    return repairer.listPlans(range);
  }

  /** Fails the node, whose next start sets the stores aside. */
  public void reportCorruption(CorruptDataException corruption) {
    failureHandler.accept(BackgroundWorker.convertFailure(markers.recordCorruption(corruption)));
  }

  /** Fails the node, whose next start sets the stores aside. */
  @Override
  public void discardStore(String reason, long requiredPosition) {
    try {
      OutdatedStores.markStore(directory, requiredPosition);
      failureHandler.accept(new IOException(directory + " is outdated: " + reason));
    } catch (IOException error) {
      failureHandler.accept(error);
    }
  }

  @Override
  public void markDiverged(String reason) {
    markers.recordDivergence(reason);
  }

  @Override
  public String getDivergence() {
    return divergence;
  }

  /** Returns whether the store thread has a checkpoint to write. Any thread may call it. */
  public boolean isWritingCheckpoint() {
    return pending instanceof PendingCheckpoint checkpoint && !checkpoint.result().isDone();
  }

  @Override
  public FilingTimes getFilingTimes() {
    return filingTimes;
  }

  @Override
  public StateSummary getSummary(long position) {
    StoreBase startBase = base;
    StateSummary summary =
        startBase.getSummary(
            position, last -> orderedPlans.getSummary(last).addSummary(latePlans.getSummary(last)));
    return startBase.range().through() == base.range().through() ? summary : getSummary(position);
  }

  /** Makes everything through the last {@link #advanceThrough} durable, and raises any failure. */
  @Override
  public void close() throws IOException {
    try (index;
        ids;
        stubs;
        blocks;
        blockWriter;
        image;
        reclaimer;
        worker) {
      completeCheckpoint(true);
      requestCheckpoint();
      completeCheckpoint(true);
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  private @Nullable Replacement findRecentReplacement(PlanId target, long position) {
    Replacement replacement =
        orderedPlans.findInBatches(
            batch -> batch.getReplacements().findReplacement(target, position));
    return replacement != null ? replacement : latePlans.findRecentReplacement(target, position);
  }

  private long findPosition(PlanId id) {
    return findPlanById(id) instanceof DecidedPlan plan ? plan.position() : PlanIndex.NO_POSITION;
  }

  private @Nullable DecidedPlan findRecentPlan(PlanId id) {
    DecidedPlan plan = orderedPlans.findInBatches(batch -> batch.findPlanById(id));
    return plan != null ? plan : latePlans.findRecentPlan(id);
  }

  /** Starts a requested checkpoint, unless one is running; a later call then starts it. */
  private void startRequestedCheckpoint() {
    if (pending != null || requestedThrough <= durableAppendPosition) {
      return;
    }
    long batchThrough = through;
    List<DecidedPlan> batchLatePlans = latePlans.listRecentPlans(batchThrough);
    List<DeferredAttempt> attempts = deferredAttempts.copyAttemptsThrough(batchThrough);
    PlanBatch batch = orderedPlans.closeBatch(batchThrough);
    pending =
        new PendingCheckpoint(
            batchLatePlans,
            worker.submitTask(
                () -> writeCheckpoint(batch, batchLatePlans, attempts, batchThrough)));
  }

  /** Runs on the store thread. */
  private Checkpoint writeCheckpoint(
      PlanBatch batch,
      List<DecidedPlan> batchLatePlans,
      List<DeferredAttempt> attempts,
      long batchThrough)
      throws IOException {
    StoreBase newBase = base;
    long completePosition = DeferredAttemptSet.getCompletePosition(attempts, batchThrough);
    setAsideStores.forEach(replaced -> replaced.freeCopiedBlocks(this, completePosition));
    Checkpoint checkpoint = blockWriter.writeBatch(batch, batchThrough);
    try {
      if (hasUnflushedStubs.getAndSet(false)) {
        stubs.flushStubs();
      }
      long stubFlushCount = stubs.getFlushCount();
      if (stubFlushCount > durableStubFlushCount) {
        index.writeStubFlushCount(stubFlushCount);
        durableStubFlushCount = stubFlushCount;
      }
      // The base precedes the checkpoint, whose plans may be only the kept ones.
      if (newBase.range().through() > durableBase.range().through()) {
        index.writeBase(newBase);
        durableBase = newBase;
      }
      Postings postings = postingCollector.collectPostings(batch);
      batchLatePlans.forEach(postings::addPlan);
      OutOfOrderChanges changes =
          new OutOfOrderChanges(
              batchLatePlans,
              latePlans.computeSummaries(batchLatePlans),
              durableAttempts,
              attempts);
      IdEntries entries = new IdEntries(batch.getPlanCount() + batchLatePlans.size());
      batch.getRows().addIds(entries);
      batchLatePlans.forEach(plan -> entries.addPlan(plan.position(), plan.getId()));
      long runCount = entries.getPlanCount() == 0 ? 0 : ids.writeRun(entries);
      index.writeCheckpoint(
          batch, changes, postings, filingTimes, checkpoint, runCount, this::findPosition);
      if (runCount > 0) {
        ids.commitRun();
      }
      indexFileBytes = index.getTableBytes() + ids.getByteCount();
    } catch (CorruptDataException exception) {
      throw markers.recordCorruption(exception);
    }
    durableAttempts = attempts;
    durableThrough = completePosition;
    durableAppendPosition = batchThrough;
    reclaimer.requestRange(durableBase.range());
    List<BlockDescriptor> descriptors = blockWriter.getBatchDescriptors();
    image.appendBatch(batch, checkpoint.blockCount() - descriptors.size(), descriptors);
    image.deleteOldFiles(
        TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(durableThrough))
            - ArchivedRange.MIN_AGE_SECONDS,
        durableBase.range());
    return checkpoint;
  }

  /** Drops the batch of a written checkpoint from memory. A failed one stays readable. */
  private void completeCheckpoint(boolean shouldWait) {
    PendingCheckpoint checkpoint = pending;
    if (checkpoint == null
        || (!shouldWait && checkpoint.result().state() != Future.State.SUCCESS)) {
      return;
    }
    try {
      orderedPlans.releaseBatch(BackgroundWorker.awaitResult(checkpoint.result()));
      latePlans.removeStoredPlans(checkpoint.latePlans());
      pending = null;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot write a checkpoint in " + directory, exception);
    }
  }
}
