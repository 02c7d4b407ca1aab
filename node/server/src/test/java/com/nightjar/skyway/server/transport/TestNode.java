package com.nightjar.skyway.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nightjar.skyway.replica.MessageCategory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A listening transport that records the messages that it receives. */
final class TestNode implements AutoCloseable {
  record Message(
      MessageCategory category, int sourceNode, String text, boolean isOnExpectedThread) {}

  final int port;
  final PeerListener listener;
  final PeerTransport transport;
  final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  final Map<TrafficClass, EventLoop> eventLoops = new EnumMap<>(TrafficClass.class);
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(TrafficClass.values().length, EpollIoHandler.newFactory());

  TestNode(TransportConfig config) throws IOException {
    this(config, new PeerListener(config.tls(), config.logger()));
    PeerAddress own = config.peers().get(config.nodeIndex());
    listener.startListening(own.host(), own.port());
  }

  /** Starts the transport of another generation on the port of {@code listener}. */
  TestNode(TransportConfig config, PeerListener listener) {
    this.listener = listener;
    port = config.peers().get(config.nodeIndex()).port();
    transport = new PeerTransport(config, listener);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      eventLoops.put(trafficClass, group.next());
      transport.openEndpoint(trafficClass, eventLoops.get(trafficClass), this::recordMessage);
    }
    transport.startAccepting();
  }

  void sendText(MessageCategory category, int targetNode, String text) {
    transport.sendMessage(targetNode, category, ByteBuffer.wrap(text.getBytes(UTF_8)));
  }

  Message takeMessage() throws InterruptedException {
    return messages.take();
  }

  @Override
  public void close() {
    listener.close();
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void recordMessage(int sourceNode, MessageCategory category, ByteBuffer payload) {
    boolean isOnExpectedThread =
        eventLoops.get(TrafficClass.classifyCategory(category)).inEventLoop();
    messages.add(
        new Message(category, sourceNode, UTF_8.decode(payload).toString(), isOnExpectedThread));
  }
}
