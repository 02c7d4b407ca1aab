package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.replica.MessageCategory;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * A node's connections to other nodes. Each traffic class runs on an epoll event loop that the
 * caller owns. Shutting those loops down closes every socket.
 */
public final class PeerTransport {
  private final TransportContext context;
  private final Map<TrafficClass, TrafficEndpoint> endpoints = new EnumMap<>(TrafficClass.class);
  private final PeerListener listener;

  public PeerTransport(TransportConfig config, PeerListener listener) {
    this.context = new TransportContext(config, listener);
    this.listener = listener;
  }

  /** Assigns the thread and handler of a class. All classes are opened before any other call. */
  public void openEndpoint(TrafficClass trafficClass, EventLoop eventLoop, MessageHandler handler) {
    endpoints.put(trafficClass, new TrafficEndpoint(context, trafficClass, eventLoop, handler));
  }

  /**
   * Copies and sends a message, from any thread, connecting first if necessary. Messages sent in
   * one iteration of the event loop share a system call. A message is dropped if the send queue is
   * full or the peer is unreachable.
   */
  public void sendMessage(int targetNode, MessageCategory category, ByteBuffer payload) {
    getEndpoint(TrafficClass.classifyCategory(category)).sendMessage(targetNode, category, payload);
  }

  /** Returns the state of the live link to {@code targetNode}, on the thread of that class. */
  public LinkState getLinkState(int targetNode) {
    return getEndpoint(TrafficClass.LIVE).getLink(targetNode).getLinkState();
  }

  /** Starts to take this transport's connections from the listener. */
  public void startAccepting() {
    listener.addTransport(context.getConfig().transportId(), this);
  }

  /** Sets what receives, on any thread, each node at whose address no process listens. */
  public void setRefusalListener(IntConsumer listener) {
    context.setRefusalListener(listener);
  }

  /** Connects to a peer at another address, and no longer to its processes with a lower count. */
  public void movePeer(int peerNode, String host, int port, int moveCount) {
    context.movePeer(peerNode, host, port, moveCount);
  }

  public void stopAccepting() {
    listener.removeTransport(context.getConfig().transportId());
  }

  TrafficEndpoint getEndpoint(TrafficClass trafficClass) {
    return Objects.requireNonNull(endpoints.get(trafficClass), trafficClass::name);
  }
}
