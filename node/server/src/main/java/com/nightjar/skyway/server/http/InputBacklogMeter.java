package com.nightjar.skyway.server.http;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.nightjar.skyway.server.scheduling.SystemCalls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Measures how long requests wait in the sockets. A poll reads one buffer from each, so the delay
 * of an event loop's tasks stays short while it falls behind its clients. It is thread-safe.
 */
final class InputBacklogMeter {
  private static final long IOCTL = 16;
  private static final long FIONREAD = 0x541b;

  /** After a longer gap between two reads, the connection or the process had been suspended. */
  private static final long MAX_READ_GAP_MICROS = 250_000;

  /** One poll of a saturated loop can take longer than the time between two measurements. */
  private static final double DECAY_FACTOR = 0.5;

  private final LongSupplier nanoClock;
  private final LongAdder readBytes = new LongAdder();
  private final LongAdder waitedByteMicros = new LongAdder();
  private double recentBytes;
  private double recentByteMicros;

  InputBacklogMeter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns the number of bytes in the receive buffer of {@code channel}. */
  static int countUnreadBytes(UnixChannel channel) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      return channel.isOpen()
              && SystemCalls.callKernel(
                      IOCTL, channel.fd().intValue(), FIONREAD, count.address(), 0)
                  == 0
          ? count.get(JAVA_INT, 0)
          : 0;
    }
  }

  /**
   * Returns a handler for the head of one connection's pipeline. It calls both arguments only after
   * a poll that has filled its buffer.
   */
  ChannelHandler createHandler(IntSupplier unreadByteCounter, Runnable onUnreadInput) {
    return new ReadObserver(unreadByteCounter, onUnreadInput);
  }

  /** Returns the mean wait of a byte in the last few calls' time, by Little's law. */
  synchronized long takeDelayMicros() {
    recentBytes = DECAY_FACTOR * recentBytes + readBytes.sumThenReset();
    recentByteMicros = DECAY_FACTOR * recentByteMicros + waitedByteMicros.sumThenReset();
    return recentBytes < 1 ? 0 : (long) (recentByteMicros / recentBytes);
  }

  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    private final IntSupplier unreadByteCounter;
    private final Runnable onUnreadInput;
    private boolean isBufferFull;
    private int unreadBytes;
    private long sampleNanos;

    ReadObserver(IntSupplier unreadByteCounter, Runnable onUnreadInput) {
      this.unreadByteCounter = unreadByteCounter;
      this.onUnreadInput = onUnreadInput;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof ByteBuf buffer) {
        isBufferFull = !buffer.isWritable();
        readBytes.add(buffer.readableBytes());
      }
      context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (unreadBytes > 0 || isBufferFull) {
        long nowNanos = nanoClock.getAsLong();
        long gapMicros = TimeUnit.NANOSECONDS.toMicros(nowNanos - sampleNanos);
        waitedByteMicros.add(unreadBytes * Math.min(gapMicros, MAX_READ_GAP_MICROS));
        sampleNanos = nowNanos;
        unreadBytes = isBufferFull ? unreadByteCounter.getAsInt() : 0;
      }
      if (isBufferFull) {
        isBufferFull = false;
        onUnreadInput.run();
      }
      context.fireChannelReadComplete();
    }
  }
}
