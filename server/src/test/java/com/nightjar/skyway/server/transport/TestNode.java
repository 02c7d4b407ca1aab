package com.nightjar.skyway.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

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
      Lane lane, int sourceNode, MessageType type, String text, boolean isOnLaneThread) {}

  final PeerTransport transport;
  final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  final Map<Lane, LaneEndpoint> endpoints = new EnumMap<>(Lane.class);
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(Lane.values().length, EpollIoHandler.newFactory());

  TestNode(TransportConfig config) throws IOException {
    transport = new PeerTransport(config);
    for (Lane lane : Lane.values()) {
      EventLoop eventLoop = eventLoops.next();
      MessageHandler handler =
          (source, type, payload) ->
              messages.add(
                  new Message(
                      lane,
                      source,
                      type,
                      UTF_8.decode(payload).toString(),
                      eventLoop.inEventLoop()));
      endpoints.put(lane, transport.openLane(lane, eventLoop, handler));
    }
    transport.startListening();
  }

  void sendText(Lane lane, int targetNode, String text) {
    endpoints
        .get(lane)
        .sendMessage(targetNode, MessageType.SEQUENCER, ByteBuffer.wrap(text.getBytes(UTF_8)));
  }

  Message takeMessage() throws InterruptedException {
    return messages.take();
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
