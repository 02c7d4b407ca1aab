package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Estimates how long requests wait in the sockets. A poll reads one buffer from each, so the delay
 * of an event loop's tasks stays short while it falls behind its clients. It is thread-safe.
 */
final class InputBacklogMeter {
  /** Bounds the influence of one connection on the mean. */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final LongAdder readCount = new LongAdder();
  private final LongAdder backlogNanos = new LongAdder();

  /**
   * Returns a handler for the head of one connection's pipeline. {@code onUnreadInput} runs after
   * each poll that has filled its buffer.
   */
  ChannelHandler createHandler(Runnable onUnreadInput) {
    return new ReadObserver(onUnreadInput);
  }

  /**
   * Returns the mean delay of the reads since the last call. It takes half of the time since a
   * socket was last empty, which is exact if requests arrive twice as fast as they are read.
   */
  long takeDelayMicros() {
    return TimeUnit.NANOSECONDS.toMicros(
        backlogNanos.sumThenReset() / Math.max(1, readCount.sumThenReset()) / 2);
  }

  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    private final Runnable onUnreadInput;
    private boolean isBufferFull;
    private boolean hasBacklog;
    private long backlogStartNanos;

    ReadObserver(Runnable onUnreadInput) {
      this.onUnreadInput = onUnreadInput;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      isBufferFull = message instanceof ByteBuf buffer && !buffer.isWritable();
      context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      readCount.increment();
      if (hasBacklog) {
        backlogNanos.add(Math.min(MAX_BACKLOG_NANOS, System.nanoTime() - backlogStartNanos));
      } else if (isBufferFull) {
        backlogStartNanos = System.nanoTime();
      }
      hasBacklog = isBufferFull;
      isBufferFull = false;
      if (hasBacklog) {
        onUnreadInput.run();
      }
      context.fireChannelReadComplete();
    }
  }
}
