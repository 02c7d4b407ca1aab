package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.StateSummary;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of a closed {@link DiskPlanStore} of any format without changing them, and skips
 * damaged blocks. It also reads the blocks beyond the checkpoint, which a damaged index may have
 * forgotten. One thread uses it.
 */
public final class StoreReader implements Closeable {
  private final Path directory;
  private final Predicate<PlanId> isHomePlan;
  private final BlockReader blocks;
  private final StubTable stubs;
  private @Nullable PlanIndex index;
  private Checkpoint checkpoint = Checkpoint.EMPTY;
  private StoreBase base = StoreBase.NONE;
  private List<DeferredAttempt> deferredAttempts = List.of();
  private LatePlans latePlans;
  private boolean hasStubs;

  /**
   * Opens a store. Without its index it still has verdicts, but covers no position, because the
   * index holds its late plans and its deferred attempts.
   */
  StoreReader(
      Path directory,
      StateIdentity identity,
      Predicate<PlanId> isHomePlan,
      Consumer<String> onDamage)
      throws IOException {
    this.directory = directory;
    this.isHomePlan = isHomePlan;
    blocks = new BlockReader(directory, () -> base.range());
    blocks.setBlockCount(
        Files.size(directory.resolve(BlockWriter.DESCRIPTOR_FILE_NAME)) / BlockDescriptor.BYTES);
    stubs = new StubTable(directory, /* isReadOnly= */ true);
    latePlans = new LatePlans(isHomePlan, (_, _, _) -> List.of(), Map.of());
    try {
      readIndex(identity);
    } catch (CorruptDataException | UncheckedIOException damage) {
      onDamage.accept(String.valueOf(damage.getMessage()));
    } catch (IOException error) {
      close();
      throw error;
    }
  }

  public StoreBase getBase() {
    return base;
  }

  public List<DeferredAttempt> listDeferredAttempts() {
    return deferredAttempts;
  }

  /** Returns the position through which the checkpoint has no deferred attempt. */
  public long getCompletePosition() {
    return DeferredAttemptSet.getCompletePosition(deferredAttempts, checkpoint.through());
  }

  public long getCheckpointPosition() {
    return checkpoint.through();
  }

  /** Reads the whole store, and reports whatever would keep a node from using it. */
  void verifyFiles(Consumer<String> onDamage) throws IOException {
    if (checkpoint.through() < base.removalPosition()) {
      onDamage.accept(directory + " is an incomplete copy");
    }
    var _ = listCoveredIntervals(PositionInterval.ALL, onDamage);
    try {
      if (index != null) {
        index.verifyFiles();
      }
    } catch (CorruptDataException | UncheckedIOException damage) {
      onDamage.accept(String.valueOf(damage.getMessage()));
    }
  }

  /** Returns the highest position of the checkpoint and of a readable plan. */
  public long findLastPosition() {
    for (long blockIndex = blocks.getBlockCount() - 1; blockIndex >= 0; blockIndex--) {
      if (findDescriptor(blockIndex) instanceof BlockDescriptor descriptor) {
        return Math.max(checkpoint.through(), descriptor.lastPosition());
      }
    }
    return checkpoint.through();
  }

  /**
   * Reads the blocks of {@code interval}, and returns its parts in which the store has every plan,
   * its stub or its deferred attempt.
   */
  public List<PositionInterval> listCoveredIntervals(
      PositionInterval interval, Consumer<String> onDamage) {
    // A copy that has not passed its archive change lacks stubs and kept plans.
    long through =
        checkpoint.through() < base.removalPosition() ? Positions.ORIGIN : checkpoint.through();
    PositionInterval stored =
        interval.intersectInterval(
            new PositionInterval(hasStubs ? Positions.ORIGIN : base.range().through(), through));
    List<PositionInterval> intervals = new ArrayList<>();
    long firstIndex = findBlockIndex(stored.after());
    long start = Positions.ORIGIN;
    long end = firstIndex == 0 ? Positions.ORIGIN : stored.after();
    for (long blockIndex = firstIndex;
        blockIndex < checkpoint.blockCount() && end < stored.through();
        blockIndex++) {
      BlockDescriptor descriptor = findDescriptor(blockIndex);
      if (descriptor == null || findBlock(descriptor) == null) {
        if (start < end) {
          intervals.add(new PositionInterval(start, end));
        }
        start = Long.MAX_VALUE;
      }
      if (descriptor != null) {
        end = descriptor.lastPosition();
        start = Math.min(start, end);
      }
    }
    if (start != Positions.ORIGIN) {
      onDamage.accept(directory + " has damaged blocks");
    }
    intervals.add(new PositionInterval(start, Long.MAX_VALUE));
    return intervals.stream()
        .map(stored::intersectInterval)
        .filter(part -> !part.isEmpty())
        .toList();
  }

  /**
   * Visits the readable plans in (after, through] in position order, until {@code visitor} returns
   * false.
   */
  public void scanPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    latePlans.scanPlans(
        after, through, merger -> scanBlocks(after, through, merger), base.filterVisitor(visitor));
  }

  /** Returns the replacement of the plan at {@code position}, if the store knows one. */
  public @Nullable Replacement findReplacement(long position) {
    PlanIndex opened = index;
    return opened == null ? null : readIntact(() -> opened.findReplacement(position));
  }

  /** See {@link PlanStore#scanStubs}. */
  public void scanStubs(long after, long through, Predicate<PlanRecord> visitor) {
    if (hasStubs) {
      stubs.scanStubs(after, through, visitor);
    }
  }

  /** Returns {@link PlanStore#getSummary}, or null if it is archived or in a damaged block. */
  public @Nullable StateSummary findSummary(long position) {
    return index == null
            || position < base.range().through()
            || blocks.getBlockCount() < checkpoint.blockCount()
        ? null
        : readIntact(() -> base.getSummary(position, this::readAppendedSummary));
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  @Override
  public void close() throws IOException {
    stubs.close();
    if (index != null) {
      index.close();
    }
    blocks.close();
  }

  private void readIndex(StateIdentity identity) throws IOException {
    PlanIndex opened = new PlanIndex(directory.resolve("index"), identity, /* isReadOnly= */ true);
    index = opened;
    Checkpoint storedCheckpoint = opened.readCheckpoint();
    base = opened.readBase();
    LatePlans storedPlans =
        new LatePlans(isHomePlan, opened::listLatePlans, opened.readLateSummaries());
    storedPlans.scanPlans(Positions.ORIGIN, Long.MAX_VALUE, _ -> {}, _ -> true);
    deferredAttempts = opened.readDeferredAttempts();
    latePlans = storedPlans;
    checkpoint = storedCheckpoint;
    stubs.openIfPresent(opened.readStubFlushCount());
    stubs.verifyTables();
    hasStubs = true;
  }

  private StateSummary readAppendedSummary(long position) {
    long blockIndex = blocks.findBlockIndex(position);
    StateSummary ordered =
        blockIndex < checkpoint.blockCount()
            ? blocks.readBlock(blockIndex).getSummary(position, isHomePlan)
            : checkpoint.summary();
    return ordered.addSummary(latePlans.getSummary(position));
  }

  private void scanBlocks(long after, long through, Predicate<DecidedPlan> visitor) {
    for (long blockIndex = findBlockIndex(after);
        blockIndex < blocks.getBlockCount();
        blockIndex++) {
      BlockDescriptor descriptor = findDescriptor(blockIndex);
      if (descriptor != null && descriptor.lastPosition() > after) {
        PlanBlock block = findBlock(descriptor);
        if ((block != null && !block.scanPlans(after, through, visitor))
            || descriptor.lastPosition() >= through) {
          return;
        }
      }
    }
  }

  /** Returns a block before which no plan lies above {@code after}. */
  private long findBlockIndex(long after) {
    return Objects.requireNonNullElse(readIntact(() -> blocks.findBlockIndex(after + 1)), 0L);
  }

  private @Nullable BlockDescriptor findDescriptor(long blockIndex) {
    return blockIndex < blocks.getBlockCount()
        ? readIntact(() -> blocks.readDescriptor(blockIndex))
        : null;
  }

  private @Nullable PlanBlock findBlock(BlockDescriptor descriptor) {
    return readIntact(() -> blocks.findIntactBlock(descriptor));
  }

  private static <T> @Nullable T readIntact(Supplier<@Nullable T> read) {
    try {
      return read.get();
    } catch (CorruptDataException | UncheckedIOException _) {
      return null;
    }
  }
}
