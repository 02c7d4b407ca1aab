package com.nightjar.skyway.replica;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import java.nio.ByteBuffer;

/**
 * Copies decided plans from a peer's store when that peer's log no longer reaches back to this
 * node, or when this node cannot get the votes of another shard. The transfer is incremental: it
 * continues from this node's {@code through}.
 */
final class SnapshotTransfer {
  /** Serving one chunk takes the peer's executor a few milliseconds. */
  private static final int CHUNK_BYTES = 2 << 20;

  private static final long REQUEST_TIMEOUT_MICROS = 1_500_000;

  /** An attempt this far below every watermark lacks a vote, which a peer may have received. */
  private static final long MAX_UNDECIDED_MICROS = 5_000_000;

  private final ExecutorContext context;
  private final Engine engine;

  /** The position that the log needs the store to cover. */
  private long requiredPosition = Positions.ORIGIN;

  private int sourceNode;
  private int polledRegion;
  private boolean isRequestOutstanding;
  private long requestMicros;

  SnapshotTransfer(ExecutorContext context) {
    this.context = context;
    engine = context.engine();
  }

  void requireSnapshot(int region, long position) {
    requiredPosition = Math.max(requiredPosition, position);
    sourceNode = context.config().getPeerNode(region);
    if (engine.getThrough() >= position && !isRequestOutstanding) {
      checkpointStore();
    }
  }

  void runTimers(long nowMicros) {
    if (isRequestOutstanding && nowMicros - requestMicros > REQUEST_TIMEOUT_MICROS) {
      isRequestOutstanding = false;
    }
    if (isRequestOutstanding) {
      return;
    }
    long through = engine.getThrough();
    if (through < requiredPosition) {
      requestChunk(sourceNode, through);
    } else if (Positions.getMicros(context.condition().getLowestWatermark() - through)
        > MAX_UNDECIDED_MICROS) {
      polledRegion = (polledRegion + 1) % context.config().getRegionCount();
      if (polledRegion != context.config().getRegion()) {
        requestChunk(context.config().getPeerNode(polledRegion), through);
      }
    }
  }

  void receiveMessage(int senderNode, BinaryReader reader) {
    if (reader.readBoolean()) {
      sendChunk(senderNode, reader.readLong());
    } else {
      applyChunk(senderNode, reader);
    }
  }

  private void requestChunk(int node, long after) {
    isRequestOutstanding = true;
    requestMicros = context.condition().getMonotonicMicros();
    sendMessage(node, new BinaryWriter(16).writeBoolean(true).writeLong(after));
  }

  /** Sends all plans in (after, chunkThrough], and whether more follow. */
  private void sendChunk(int node, long after) {
    long through = engine.getThrough();
    if (through <= after || context.condition().hasFailed()) {
      return;
    }
    BinaryWriter plans = new BinaryWriter(CHUNK_BYTES + (CHUNK_BYTES >> 3));
    long[] lastPosition = {after};
    context
        .store()
        .scanPlans(
            after,
            through,
            plan -> {
              plan.writeTo(plans);
              lastPosition[0] = plan.position();
              return plans.getByteCount() < CHUNK_BYTES;
            });
    boolean hasMore = plans.getByteCount() >= CHUNK_BYTES;
    sendMessage(
        node,
        new BinaryWriter(plans.getByteCount() + 64)
            .writeBoolean(false)
            .writeLong(after)
            .writeLong(hasMore ? lastPosition[0] : through)
            .writeBoolean(hasMore)
            .writeBytes(plans.toByteArray()));
  }

  private void applyChunk(int senderNode, BinaryReader reader) {
    long after = reader.readLong();
    long chunkThrough = reader.readLong();
    boolean hasMore = reader.readBoolean();
    // A chunk that starts above through would leave a gap.
    if (after > engine.getThrough() || chunkThrough <= engine.getThrough()) {
      return;
    }
    isRequestOutstanding = false;
    if (hasMore) {
      requestChunk(senderNode, chunkThrough);
    }
    BinaryReader plans = new BinaryReader(reader.readBytes());
    while (plans.hasRemaining()) {
      DecidedPlan plan = DecidedPlan.readFrom(plans);
      if (plan.position() > engine.getThrough()) {
        engine.restorePlan(plan);
        context.counters().incrementCounter(Counter.SNAPSHOT_PLANS);
      }
    }
    engine.skipThrough(chunkThrough);
    if (!hasMore) {
      checkpointStore();
    }
  }

  private void checkpointStore() {
    context.store().advanceThrough(engine.getThrough());
    context.store().requestCheckpoint();
  }

  private void sendMessage(int node, BinaryWriter message) {
    context.environment().sendMessage(node, Lane.SNAPSHOT, ByteBuffer.wrap(message.toByteArray()));
  }
}
