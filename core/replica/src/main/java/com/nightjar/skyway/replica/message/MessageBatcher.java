package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.replica.MessageCategory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** Collects messages for each node, so that a flush sends one batch to each. */
public final class MessageBatcher<M extends WireMessage> {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** The largest message that still fits in a batch that is almost full. */
  public static final int MAX_MESSAGE_BYTES =
      MessageCategory.MAX_MESSAGE_BYTES - 2 * MAX_BATCH_BYTES;

  /** Sends the encoded messages for one node. */
  public interface BatchSender {
    void sendBatch(int nodeIndex, byte[] messages);
  }

  private static final class Batch {
    final BinaryWriter writer = new BinaryWriter(512);
    long dueMicros = Long.MAX_VALUE;
  }

  private final MessageCodec<M> codec;
  private final BatchSender sender;
  private final Map<Integer, Batch> batchByNode = new LinkedHashMap<>();

  public MessageBatcher(MessageCodec<M> codec, BatchSender sender) {
    this.codec = codec;
    this.sender = sender;
  }

  public void addMessage(int nodeIndex, M message) {
    addMessage(nodeIndex, message, Long.MIN_VALUE);
  }

  /** Adds a message that may wait for another one until the monotonic time {@code dueMicros}. */
  public void addMessage(int nodeIndex, M message, long dueMicros) {
    Batch batch = batchByNode.computeIfAbsent(nodeIndex, _ -> new Batch());
    batch.dueMicros = Math.min(batch.dueMicros, dueMicros);
    codec.writeMessage(message, batch.writer);
    if (batch.writer.getByteCount() > MAX_BATCH_BYTES) {
      batchByNode.remove(nodeIndex);
      sender.sendBatch(nodeIndex, batch.writer.toByteArray());
    }
  }

  public void flushBatches(long nowMicros) {
    flushBatches(nowMicros, _ -> true);
  }

  /** Sends the due batches of the nodes that {@code isNodeReady} accepts. */
  public void flushBatches(long nowMicros, IntPredicate isNodeReady) {
    if (batchByNode.isEmpty()) {
      return;
    }
    batchByNode
        .entrySet()
        .removeIf(entry -> {
          boolean isDue =
              entry.getValue().dueMicros <= nowMicros && isNodeReady.test(entry.getKey());
          if (isDue) {
            sender.sendBatch(entry.getKey(), entry.getValue().writer.toByteArray());
          }
          return isDue;
        });
  }
}
