package com.nightjar.skyway.server.http;

import com.nightjar.skyway.server.service.Sockets;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the connections of one listener, so that file descriptors remain for storage and peers.
 * Near the bound, a new connection evicts the oldest one that has had no authenticated request. It
 * is thread-safe.
 */
final class ConnectionLimit {
  private static final int MAX_CONNECTION_COUNT = 50_000;
  private static final AttributeKey<Boolean> AUTHENTICATED_KEY =
      AttributeKey.valueOf("authenticated");

  private final int maxCount;
  private final SequencedSet<Channel> evictableChannels = new LinkedHashSet<>();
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
    if (openCount >= maxCount - maxCount / 4 && !evictableChannels.isEmpty()) {
      Sockets.closeSocket(evictableChannels.removeFirst());
    }
    if (openCount == maxCount) {
      return false;
    }
    openCount++;
    evictableChannels.add(channel);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
    return true;
  }

  void markAuthenticated(Channel channel) {
    if (!channel.hasAttr(AUTHENTICATED_KEY)) {
      channel.attr(AUTHENTICATED_KEY).set(true);
      synchronized (this) {
        evictableChannels.remove(channel);
      }
    }
  }

  private synchronized void removeChannel(Channel channel) {
    openCount--;
    evictableChannels.remove(channel);
  }
}
