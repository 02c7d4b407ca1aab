package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Collects messages for each node, so that a flush sends one batch to each. */
final class MessageBatcher {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** The largest message that still fits in a batch that is almost full. */
  static final int MAX_MESSAGE_BYTES = Lane.MAX_MESSAGE_BYTES - 2 * MAX_BATCH_BYTES;

  private final NodeEnvironment environment;
  private final Lane lane;
  private final Consumer<BinaryWriter> writeHeader;
  private final Map<Integer, BinaryWriter> batchByNode = new LinkedHashMap<>();

  MessageBatcher(NodeEnvironment environment, Lane lane, Consumer<BinaryWriter> writeHeader) {
    this.environment = environment;
    this.lane = lane;
    this.writeHeader = writeHeader;
  }

  /** Starts a message of {@code type}. The caller writes its fields before any other call. */
  @SuppressWarnings("EnumOrdinal") // The ordinals are the wire format.
  BinaryWriter startMessage(int nodeIndex, Enum<?> type) {
    BinaryWriter batch = batchByNode.get(nodeIndex);
    if (batch == null || batch.getByteCount() > MAX_BATCH_BYTES) {
      if (batch != null) {
        sendBatch(nodeIndex, batch);
      }
      batch = new BinaryWriter(512);
      writeHeader.accept(batch);
      batchByNode.put(nodeIndex, batch);
    }
    return batch.writeVarint(type.ordinal());
  }

  void flushBatches() {
    if (!batchByNode.isEmpty()) {
      batchByNode.forEach(this::sendBatch);
      batchByNode.clear();
    }
  }

  private void sendBatch(int nodeIndex, BinaryWriter batch) {
    environment.sendMessage(nodeIndex, lane, ByteBuffer.wrap(batch.toByteArray()));
  }
}
