package com.nightjar.skyway.bench.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request to one node. It completes exactly once, on its event loop. */
final class HttpAttempt {
  /** The request was written, and the connection closed or the timeout passed. */
  static final int NO_ANSWER = -1;

  /** The request was never written. */
  static final int NOT_SENT = -2;

  /** Receives an HTTP status or one of the two codes above, and the body or a description. */
  @FunctionalInterface
  interface Listener {
    void onComplete(int status, byte[] body);
  }

  final long deadlineMicros;
  private final Supplier<ByteBuf> requestSupplier;
  private final Listener listener;
  private @Nullable Channel channel;
  private boolean isComplete;

  HttpAttempt(long deadlineMicros, Supplier<ByteBuf> requestSupplier, Listener listener) {
    this.deadlineMicros = deadlineMicros;
    this.requestSupplier = requestSupplier;
    this.listener = listener;
  }

  boolean isComplete() {
    return isComplete;
  }

  void writeRequest(Channel idleChannel) {
    channel = idleChannel;
    var _ = idleChannel.writeAndFlush(requestSupplier.get(), idleChannel.voidPromise());
  }

  void completeAttempt(int status, byte[] body) {
    if (!isComplete) {
      isComplete = true;
      listener.onComplete(status, body);
    }
  }

  /** Gives up, and closes the connection so that a late answer reaches no other request. */
  void failAttempt(String reason) {
    if (!isComplete) {
      completeAttempt(
          channel == null ? NOT_SENT : NO_ANSWER, reason.getBytes(StandardCharsets.UTF_8));
      if (channel != null) {
        var _ = channel.close();
      }
    }
  }
}
