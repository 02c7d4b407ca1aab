package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Estimates how long requests wait in the sockets. An event loop reads a bounded amount between its
 * tasks, so their delay stays short while the loop falls behind its clients. It is thread-safe.
 */
final class ReadBacklogMeter {
  /** Bounds the influence of one connection on the mean. */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final LongAdder readCount = new LongAdder();
  private final LongAdder backlogNanos = new LongAdder();

  /** Returns a handler for the head of one connection's pipeline. */
  ChannelHandler createHandler() {
    return new ReadObserver();
  }

  /**
   * Returns the mean delay of the reads since the last call. It takes half of the time since a
   * socket was last empty, which is exact if requests arrive twice as fast as they are read.
   */
  long takeDelayMicros() {
    return TimeUnit.NANOSECONDS.toMicros(backlogNanos.sumThenReset() / Math.max(1, readCount.sumThenReset()) / 2);
  }

  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    private boolean wasBufferFilled;
    private boolean hasBacklog;
    private long backlogStartNanos;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      wasBufferFilled = message instanceof ByteBuf buffer && !buffer.isWritable();
      context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      readCount.increment();
      if (hasBacklog) {
        backlogNanos.add(Math.min(MAX_BACKLOG_NANOS, System.nanoTime() - backlogStartNanos));
      } else if (wasBufferFilled) {
        backlogStartNanos = System.nanoTime();
      }
      hasBacklog = wasBufferFilled;
      wasBufferFilled = false;
      context.fireChannelReadComplete();
    }
  }
}
