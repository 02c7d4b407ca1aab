package com.nightjar.skyway.server.http;

import com.nightjar.skyway.server.service.Sockets;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the connections of one listener, so that file descriptors remain for storage and peers.
 * Near the bound, a new connection evicts the oldest one that has had no authenticated request. So
 * does input of such connections beyond a total that bounds their buffers in the TLS and HTTP
 * libraries. It is thread-safe.
 */
final class ConnectionLimit {
  private static final int MAX_CONNECTION_COUNT = 50_000;
  private static final long MAX_TOKENLESS_BYTES = 128 << 20;
  private static final long EVICTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Even one byte of a TLS record retains a read buffer. */
  private static final int MIN_CONNECTION_BYTES = 8 << 10;

  /** The libraries hold at most one TLS record, one frame and one header block. */
  private static final int MAX_CONNECTION_BYTES = 128 << 10;

  private static final AttributeKey<Boolean> AUTHENTICATED_KEY =
      AttributeKey.valueOf("authenticated");

  private final int maxCount;
  private final SequencedMap<Channel, Integer> bytesByEvictableChannel = new LinkedHashMap<>();
  private final Set<Channel> closingChannels = new HashSet<>();
  private long tokenlessBytes;
  private int openCount;

  ConnectionLimit(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Creates a limit of the process's file descriptors divided by {@code divisor}. */
  static ConnectionLimit createShare(int divisor) {
    long descriptorCount =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return new ConnectionLimit(Math.clamp(descriptorCount / divisor, 1, MAX_CONNECTION_COUNT));
  }

  /** Counts {@code channel} until it closes, or returns false at the limit. */
  synchronized boolean tryAddChannel(Channel channel) {
    // An eviction completes on another thread, so it starts below the limit.
    if (openCount >= maxCount - maxCount / 4 && !bytesByEvictableChannel.isEmpty()) {
      evictOldestChannel();
    }
    if (openCount == maxCount) {
      return false;
    }
    openCount++;
    bytesByEvictableChannel.put(channel, 0);
    channel.pipeline().addFirst(new InputCounter());
    channel.closeFuture().addListener(_ -> removeChannel(channel));
    return true;
  }

  void markAuthenticated(Channel channel) {
    if (!channel.hasAttr(AUTHENTICATED_KEY)) {
      channel.attr(AUTHENTICATED_KEY).set(true);
      synchronized (this) {
        removeEvictableChannel(channel);
      }
    }
  }

  private synchronized void removeChannel(Channel channel) {
    openCount--;
    removeEvictableChannel(channel);
    closingChannels.remove(channel);
    notifyAll();
  }

  /** Blocks the acceptor at the limit, since it can outpace the event loops that close channels. */
  synchronized void waitForEviction() {
    long deadlineNanos = System.nanoTime() + EVICTION_TIMEOUT_NANOS;
    try {
      while (openCount == maxCount
          && !closingChannels.isEmpty()
          && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void removeEvictableChannel(Channel channel) {
    tokenlessBytes -= Objects.requireNonNullElse(bytesByEvictableChannel.remove(channel), 0);
  }

  private void evictOldestChannel() {
    Channel channel = bytesByEvictableChannel.sequencedKeySet().getFirst();
    removeEvictableChannel(channel);
    closingChannels.add(channel);
    Sockets.closeSocket(channel);
  }

  private synchronized void chargeInput(Channel channel, int byteCount) {
    if (bytesByEvictableChannel.get(channel) instanceof Integer heldBytes) {
      int newBytes =
          Math.min(Math.max(heldBytes, MIN_CONNECTION_BYTES) + byteCount, MAX_CONNECTION_BYTES);
      bytesByEvictableChannel.put(channel, newBytes);
      tokenlessBytes += newBytes - heldBytes;
      while (tokenlessBytes > MAX_TOKENLESS_BYTES) {
        evictOldestChannel();
      }
    }
  }

  private final class InputCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (!context.channel().hasAttr(AUTHENTICATED_KEY)) {
        chargeInput(context.channel(), ((ByteBuf) message).readableBytes());
      }
      context.fireChannelRead(message);
    }
  }
}
