package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadOnlyGuard;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.RepairQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers, on the read worker, the queries that need only one partition's store. */
public final class HistoryReader {
  /**
   * A closure's lookup omits a version that this replica has kept deferred for so long. Its
   * position does not show that, because a replica that catches up defers attempts that others have
   * long decided.
   */
  private static final long MAX_VERSION_WAIT_MICROS = 1_000_000;

  private final DeferredOverlap overlap;
  private final DelayedPosition omittedPosition = new DelayedPosition(MAX_VERSION_WAIT_MICROS);
  private final int partition;
  private final PlanStore store;
  private final StatusRegistry registry;
  private final PageScanner scanner;
  private final ReadOnlyGuard guard;
  private final WaitingReads waitingReads;
  private final SnapshotSender snapshotSender;
  private final ScanQueue scans;

  public HistoryReader(
      ReplicaConfig config,
      int partition,
      PlanStore store,
      StatusRegistry registry,
      Outbox outbox,
      ReadOnlyGuard guard,
      ScanQueue scans) {
    this.scans = scans;
    overlap = new DeferredOverlap(store, config.airspace());
    this.guard = guard;
    this.partition = partition;
    this.store = store;
    this.registry = registry;
    scanner = new PageScanner(config, partition, store, registry::getMonotonicMicros);
    waitingReads =
        new WaitingReads(
            registry::getMonotonicMicros,
            () -> registry.hasLostMajority() || registry.getProgress(partition).isCatchingUp());
    snapshotSender = new SnapshotSender(partition, store, registry, outbox);
  }

  public <T> void startRead(PartitionRequest.Read<T> read, ResponseHandler<ReadResult<T>> handler) {
    scans.addRead(
        read.query(),
        () ->
            waitingReads.startRead(
                () ->
                    guard.<@Nullable ReadResult<T>>computeValue(() ->
                        RepairQueue.<@Nullable ReadResult<T>>readWithoutWaiting(
                            () -> evaluateRead(read))),
                handler,
                registry.getMonotonicMicros()));
  }

  public void receiveMessage(int senderNode, PartitionMessage message) {
    if (message instanceof PartitionMessage.SnapshotRequest(long after)) {
      snapshotSender.startTransfer(senderNode, after);
    } else {
      snapshotSender.acknowledgeChunk(senderNode);
    }
  }

  public void flushOutput(long nowMicros) {
    omittedPosition.updatePosition(registry.getProgress(partition).appendPosition(), nowMicros);
    waitingReads.retryReads(nowMicros);
    if (!registry.getProgress(partition).hasFailed()) {
      snapshotSender.sendChunks();
    }
  }

  /** Returns whether {@link #flushOutput} would send another chunk of a snapshot. */
  public boolean hasDeferredWork() {
    return snapshotSender.hasCredit() && !registry.getProgress(partition).hasFailed();
  }

  @SuppressWarnings("unchecked") // Each case yields the type argument of its query.
  private <T> @Nullable ReadResult<T> evaluateRead(PartitionRequest.Read<T> read) {
    PartitionProgress progress = registry.getProgress(partition);
    if (!progress.isServing()) {
      throw NodeStatus.createNotServingError(progress.detail());
    }
    long startMicros = registry.getMonotonicMicros();
    long exactPosition = findExactPosition(read, progress);
    if (exactPosition == DeferredOverlap.UNKNOWN_POSITION) {
      return null;
    }
    long position = read.bound().choosePosition(exactPosition);
    registry.getGenerationRange().requirePosition(position);
    if (read.query() instanceof Query.StoredPlan(PlanId id)) {
      // Above the applied position, only the engine knows which undecided plans concern the read.
      boolean isApplied =
          Math.max(position, progress.appendPosition()) <= progress.appliedPosition();
      return new ReadResult<>(
          position,
          (T) createPlanState(isApplied ? store.findPlanById(id) : null, position),
          progress.isStale(startMicros),
          0);
    }
    if (position > exactPosition) {
      if (isClosureLookup(read)) {
        registry.publishAwaitedPosition(partition, position);
      }
      return null;
    }
    Object value =
        switch (read.query()) {
          case Query.Listing listing -> scanner.scanPage(listing, position);
          case Query.State _ -> store.getSummary(position);
          case Query.AppendPosition _ -> progress.appendPosition();
          default -> throw new IllegalArgumentException(read.query() + " needs the engine");
        };
    return new ReadResult<>(
        position,
        (T) value,
        progress.isStale(startMicros)
            || (read.query() instanceof Query.Listing
                && Positions.getMicros(progress.appendPosition() - exactPosition)
                    > PartitionProgress.STALE_MICROS),
        registry.getMonotonicMicros() - startMicros);
  }

  /** Returns the highest position at which the store can answer {@code read}. */
  private long findExactPosition(PartitionRequest.Read<?> read, PartitionProgress progress) {
    if (!(read.query() instanceof Query.Listing listing)) {
      return progress.appliedPosition();
    }
    long appendPosition = progress.appendPosition();
    if (progress.appliedPosition() == appendPosition
        || listing.filter() instanceof PlanFilter.AtPositions) {
      return appendPosition;
    }
    if (isClosureLookup(read)) {
      return overlap.findExactPosition(
          listing.filter(), omittedPosition.getPosition(), appendPosition);
    }
    return read.bound().mode() == ReadBound.Mode.UNORDERED
        ? appendPosition
        : overlap.findExactPosition(listing.filter(), Positions.ORIGIN, appendPosition);
  }

  /** A closure is filed after a lookup of its versions, which no other plan should delay. */
  private static boolean isClosureLookup(PartitionRequest.Read<?> read) {
    return read.bound().mode() == ReadBound.Mode.UNORDERED
        && read.query() instanceof Query.Listing listing
        && listing.filter() instanceof PlanFilter.ByLabel;
  }

  private PlanState createPlanState(@Nullable DecidedPlan plan, long position) {
    Replacement replacement =
        plan == null ? null : store.findReplacements(List.of(plan)).get(plan.position());
    return new PlanState(
        plan, replacement == null || replacement.position() > position ? null : replacement.id());
  }
}
