package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.storage.DeferredAttempt;
import com.nightjar.skyway.storage.PendingRepairException;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.RepairQueue;
import com.nightjar.skyway.storage.StoreBase;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Streams this node's decided plans to the peers that ask for them. It sends small chunks between
 * other work, and gives a transfer up once its own plans queue. See journal/failure-latency.md.
 */
public final class SnapshotSender {
  /** Reading one chunk takes the worker about a millisecond. */
  private static final int CHUNK_BYTES = 256 << 10;

  /**
   * The chunks that may be unacknowledged, for all partitions of a node together. A lost packet
   * delays an acknowledgement by up to three round trips.
   */
  private static final int NODE_WINDOW_CHUNK_COUNT = 96;

  /**
   * The window doubles in each round trip, so an abandoned request leaves few chunks in a queue.
   */
  private static final int INITIAL_CHUNK_COUNT = 2;

  private static final long MAX_QUEUE_DELAY_MICROS = 30_000;

  private static final class Cursor {
    long position;
    int windowCount = INITIAL_CHUNK_COUNT;
    int creditCount = INITIAL_CHUNK_COUNT;
    boolean hasSentChunk;

    Cursor(long position) {
      this.position = position;
    }
  }

  private final int partition;
  private final PlanStore store;
  private final StatusRegistry registry;
  private final Outbox outbox;
  private final Map<Integer, Cursor> cursorsByNode = new TreeMap<>();

  public SnapshotSender(int partition, PlanStore store, StatusRegistry registry, Outbox outbox) {
    this.partition = partition;
    this.store = store;
    this.registry = registry;
    this.outbox = outbox;
  }

  public void startTransfer(int node, long after) {
    cursorsByNode.put(node, new Cursor(after));
  }

  public void acknowledgeChunk(int node) {
    Cursor cursor = cursorsByNode.get(node);
    if (cursor != null) {
      int increment =
          cursor.windowCount < NODE_WINDOW_CHUNK_COUNT / registry.getLayout().getPartitionCount()
              ? 1
              : 0;
      cursor.windowCount += increment;
      cursor.creditCount = Math.min(cursor.windowCount, cursor.creditCount + 1 + increment);
    }
  }

  boolean hasCredit() {
    return cursorsByNode.values().stream().anyMatch(cursor -> cursor.creditCount > 0);
  }

  /** Sends at most one chunk to each peer. */
  public void sendChunks() {
    if (!cursorsByNode.isEmpty()) {
      cursorsByNode
          .entrySet()
          .removeIf(entry -> !continueTransfer(entry.getKey(), entry.getValue()));
    }
  }

  /** Returns false once the transfer has ended. */
  private boolean continueTransfer(int node, Cursor cursor) {
    long after = cursor.position;
    StoreBase base = store.getBase();
    PartitionProgress progress = registry.getProgress(partition);
    long appendPosition = store.getAppendPosition();
    if (cursor.creditCount == 0) {
      return true;
    }
    // The first chunk is always sent, so that a peer also recovers in an overloaded group.
    boolean isBusy = progress.queueDelayMicros() > MAX_QUEUE_DELAY_MICROS;
    if (appendPosition <= after || (isBusy && cursor.hasSentChunk)) {
      return declineTransfer(node, after, base);
    }
    BinaryWriter plans = new BinaryWriter(CHUNK_BYTES + (CHUNK_BYTES >> 3));
    List<PlanRecord> stubs = new ArrayList<>();
    long maxPosition = collectStubs(after, appendPosition, base, stubs);
    long lastPosition;
    try {
      lastPosition = RepairQueue.readWithoutWaiting(() -> writeElements(after, maxPosition, plans));
    } catch (PendingRepairException _) {
      return declineTransfer(node, after, base);
    }
    stubs.removeIf(stub -> stub.getPosition() > lastPosition);
    if (store.getBase().range().through() != base.range().through()) {
      // Plans were removed during the scan, so it matches neither base.
      return true;
    }
    cursor.position = lastPosition;
    boolean hasMore = cursor.position < appendPosition;
    sendChunk(node, after, cursor.position, hasMore, base, stubs, plans);
    cursor.creditCount--;
    cursor.hasSentChunk = true;
    return hasMore;
  }

  /** Makes the receiver ask another peer, and returns false. */
  private boolean declineTransfer(int node, long after, StoreBase base) {
    sendChunk(node, after, after, true, base, List.of(), new BinaryWriter(1));
    return false;
  }

  /**
   * Writes the content of a chunk, and returns its last position, which is at most {@code
   * maxPosition}.
   */
  private long writeElements(long after, long maxPosition, BinaryWriter output) {
    // The attempts are listed first, so that one that is decided meanwhile is seen at least once.
    ArrayDeque<DeferredAttempt> attempts = new ArrayDeque<>();
    long[] lastPosition = {collectDeferredAttempts(after, maxPosition, attempts)};
    store.scanPlans(
        after,
        lastPosition[0],
        plan -> {
          writeAttempts(attempts, plan.position() - 1, output);
          while (!attempts.isEmpty() && attempts.getFirst().position() == plan.position()) {
            attempts.removeFirst();
          }
          PartitionMessage.SnapshotChunk.writePlan(plan, output);
          if (output.getByteCount() >= CHUNK_BYTES) {
            lastPosition[0] = plan.position();
          }
          return plan.position() < lastPosition[0];
        });
    writeAttempts(attempts, lastPosition[0], output);
    return lastPosition[0];
  }

  /** Collects about one chunk of stubs, and returns the position through which it has all. */
  private long collectStubs(long after, long maxPosition, StoreBase base, List<PlanRecord> output) {
    long[] byteCount = {0};
    if (after < base.range().through()) {
      store.scanStubs(
          after,
          Math.min(maxPosition, base.range().through()),
          stub -> {
            output.add(stub);
            byteCount[0] += stub.decided().estimateBytes();
            return byteCount[0] < CHUNK_BYTES;
          });
    }
    return byteCount[0] < CHUNK_BYTES ? maxPosition : output.getLast().getPosition();
  }

  /** Collects about one chunk of attempts, and returns the position through which it has all. */
  private long collectDeferredAttempts(
      long after, long maxPosition, ArrayDeque<DeferredAttempt> output) {
    long lastPosition = maxPosition;
    long byteCount = 0;
    for (DeferredAttempt attempt : store.getDeferredAttempts().listAttemptsAbove(after)) {
      if (attempt.position() > lastPosition) {
        break;
      }
      output.add(attempt);
      byteCount += attempt.payload().length;
      lastPosition = byteCount >= CHUNK_BYTES ? attempt.position() : lastPosition;
    }
    return lastPosition;
  }

  private static void writeAttempts(
      ArrayDeque<DeferredAttempt> attempts, long lastPosition, BinaryWriter output) {
    while (!attempts.isEmpty() && attempts.getFirst().position() <= lastPosition) {
      attempts.removeFirst().writeTo(output.writeBoolean(true));
    }
  }

  /** Sends all plans in (after, lastPosition], and whether this node has more. */
  private void sendChunk(
      int node,
      long after,
      long lastPosition,
      boolean hasMore,
      StoreBase base,
      List<PlanRecord> stubs,
      BinaryWriter plans) {
    outbox.sendSnapshotMessage(
        node,
        partition,
        new PartitionMessage.SnapshotChunk(
            after, lastPosition, hasMore, base.abridgeAfter(after), stubs, plans.toByteArray()));
  }
}
