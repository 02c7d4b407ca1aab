package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.MessageCategory;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Messages on their way from a socket to a core thread. When full, it drops new ones. */
final class BulkInbox {
  /** Charged for each message besides its payload, so that empty messages are bounded too. */
  private static final int OVERHEAD_BYTES = 128;

  /** A copied message. */
  record Message(int sourceNode, ByteBuffer payload) {}

  private final Queue<Message> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  void offerMessage(int sourceNode, ByteBuffer payload) {
    if (queuedBytes.get() < MessageCategory.MAX_MESSAGE_BYTES) {
      queuedBytes.addAndGet(OVERHEAD_BYTES + payload.remaining());
      messages.add(
          new Message(sourceNode, ByteBuffer.allocate(payload.remaining()).put(payload).flip()));
    }
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Delivers messages until {@code budgetBytes} is used up, so that live work gets its turn. */
  void deliverMessages(int budgetBytes, Consumer<Message> receiver) {
    for (long usedBytes = 0; usedBytes < budgetBytes; ) {
      Message message = messages.poll();
      if (message == null) {
        return;
      }
      int messageBytes = OVERHEAD_BYTES + message.payload().remaining();
      queuedBytes.addAndGet(-messageBytes);
      usedBytes += messageBytes;
      receiver.accept(message);
    }
  }
}
