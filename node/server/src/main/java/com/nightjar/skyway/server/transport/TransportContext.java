package com.nightjar.skyway.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;

/** The state that all traffic classes share. Thread-safe. */
final class TransportContext {

  private record MovedPeer(PeerAddress address, int moveCount) {}

  private final TransportConfig config;
  private final ReachabilityLogger reachability;
  private final TransportMonitor monitor;
  private final PeerListener peerListener;
  private final Map<Integer, ChannelGroup> channelsByPeer = new ConcurrentHashMap<>();
  private final Map<Integer, MovedPeer> movedPeers = new ConcurrentHashMap<>();
  private volatile IntConsumer refusalListener = _ -> {};

  TransportContext(TransportConfig config, PeerListener listener) {
    this.config = config;
    this.reachability = new ReachabilityLogger(config.logger());
    this.monitor = listener.getMonitor();
    this.peerListener = listener;
  }

  Preamble createPreamble(TrafficClass trafficClass) {
    return new Preamble(peerListener.getVersions(), config.transportId(), trafficClass, isSecure());
  }

  TransportConfig getConfig() {
    return config;
  }

  PeerAddress getAddress(int peerNode) {
    return movedPeers.get(peerNode) instanceof MovedPeer moved
        ? moved.address()
        : config.peers().get(peerNode);
  }

  /** Returns the lowest {@link Handshake#moveCount} that {@code peerNode} may state. */
  int getMinMoveCount(int peerNode) {
    return movedPeers.get(peerNode) instanceof MovedPeer moved ? moved.moveCount() : 0;
  }

  void movePeer(int peerNode, String host, int port, int moveCount) {
    PeerAddress earlier = config.peers().get(peerNode);
    MovedPeer moved =
        new MovedPeer(
            new PeerAddress(earlier.name(), host, port, earlier.sendDelayMicros()), moveCount);
    if (!moved.equals(movedPeers.put(peerNode, moved))) {
      var _ = getPeerChannels(peerNode).close();
    }
  }

  SessionRegistry getSessionRegistry() {
    return peerListener.getSessionRegistry();
  }

  boolean isSecure() {
    return config.tls() != null;
  }

  /**
   * Returns the executor of name resolution and TLS handshakes, which must not block an event loop.
   */
  Executor getBlockingExecutor() {
    return Thread::startVirtualThread;
  }

  LongAdder getCounter(TransportCounter counter) {
    return monitor.getCounter(counter);
  }

  /** Returns the connections of all paths and traffic classes to one peer. */
  ChannelGroup getPeerChannels(int peerNode) {
    return channelsByPeer.computeIfAbsent(
        peerNode, _ -> new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE));
  }

  void reportConnection(int peerNode) {
    getCounter(TransportCounter.OPENED_CONNECTIONS).increment();
    reachability.reportConnection(getAddress(peerNode));
  }

  void reportFailedAttempt(int peerNode, String reason) {
    reachability.reportFailure(getAddress(peerNode), reason, System.nanoTime());
  }

  void setRefusalListener(IntConsumer listener) {
    refusalListener = listener;
  }

  void reportRefusal(int peerNode) {
    refusalListener.accept(peerNode);
  }

  void reportConnectionError(Channel channel, Throwable error) {
    monitor.reportConnectionError(channel, error);
  }
}
