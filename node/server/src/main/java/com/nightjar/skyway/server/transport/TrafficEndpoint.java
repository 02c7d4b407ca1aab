package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.replica.MessageCategory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One traffic class's links to all peers. Only {@link #sendMessage} may be called from another
 * thread.
 */
final class TrafficEndpoint {
  /**
   * The kernel closes a connection whose data stays unacknowledged this long. A new connection then
   * replaces it, so the end of a partition never waits for a long retransmission backoff.
   */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 1_500;

  private final TransportContext context;
  private final TrafficClass trafficClass;
  private final EventLoop eventLoop;
  private final MessageHandler handler;
  private final @Nullable TransportLink[] links;
  private final DatagramEndpoint datagramEndpoint;
  private final List<Channel> unflushedChannels = new ArrayList<>();
  private final Runnable flushTask = this::flushChannels;

  private final AtomicLong handoffBytes = new AtomicLong();

  TrafficEndpoint(
      TransportContext context,
      TrafficClass trafficClass,
      EventLoop eventLoop,
      MessageHandler handler) {
    this.context = context;
    this.trafficClass = trafficClass;
    this.eventLoop = eventLoop;
    this.handler = handler;
    this.links = new TransportLink[context.getConfig().peers().size()];
    this.datagramEndpoint = new DatagramEndpoint(context, eventLoop);
  }

  /** See {@link PeerTransport#sendMessage}. */
  void sendMessage(int targetNode, MessageCategory category, ByteBuffer payload) {
    if (eventLoop.inEventLoop()) {
      getLink(targetNode).sendMessage(category, payload);
      return;
    }
    ByteBuf frame = Frames.encodeFrame(category.ordinal(), payload);
    if (handoffBytes.get() > trafficClass.getMaxQueuedBytes() || eventLoop.isShuttingDown()) {
      dropFrame(frame);
    } else {
      handoffBytes.addAndGet(frame.readableBytes());
      eventLoop.execute(() -> {
        handoffBytes.addAndGet(-frame.readableBytes());
        getLink(targetNode).sendFrame(category, frame);
      });
    }
  }

  TransportContext getContext() {
    return context;
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  DatagramEndpoint getDatagramEndpoint() {
    return datagramEndpoint;
  }

  MessageHandler getHandler() {
    return handler;
  }

  TransportLink getLink(int peerNode) {
    TransportLink link = links[peerNode];
    if (link == null) {
      link = new TransportLink(this, peerNode);
      links[peerNode] = link;
    }
    return link;
  }

  /** Configures an open socket. {@code request} is null if the peer connected. */
  void initializeChannel(Channel channel, @Nullable Handshake request) {
    ChannelConfig options = channel.config();
    options.setOption(ChannelOption.TCP_NODELAY, true);
    options.setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
    options.setWriteBufferWaterMark(
        new WriteBufferWaterMark(
            trafficClass.getMaxQueuedBytes() / 2, trafficClass.getMaxQueuedBytes()));
    if (request != null) {
      var _ = channel.writeAndFlush(context.createPreamble(trafficClass).encode());
    }
    PeerTls tls = context.getConfig().tls();
    if (tls != null) {
      channel
          .pipeline()
          .addLast(tls.createHandler(trafficClass, request != null, context.getBlockingExecutor()));
    }
    channel.pipeline().addLast(new ConnectionHandler(this, request));
  }

  /** Returns receive buffers large enough that one read usually empties the socket. */
  static AdaptiveRecvByteBufAllocator createReceiveAllocator() {
    return new AdaptiveRecvByteBufAllocator(32 << 10, 64 << 10, 1 << 20);
  }

  /** Queues {@code frame} on {@code channel}, or drops it if the send queue is full. */
  void writeFrame(Channel channel, ByteBuf frame) {
    if (!channel.isWritable()) {
      dropFrame(frame);
      return;
    }
    context.getCounter(TransportCounter.SENT_BYTES).add(frame.readableBytes());
    var _ = channel.write(frame, channel.voidPromise());
    if (unflushedChannels.isEmpty()) {
      eventLoop.execute(flushTask);
    }
    unflushedChannels.add(channel);
  }

  void dropFrame(ByteBuf frame) {
    context.getCounter(TransportCounter.DROPPED_MESSAGES).increment();
    frame.release();
  }

  /** Flushing a channel again, with nothing queued, makes no system call. */
  private void flushChannels() {
    for (int index = 0; index < unflushedChannels.size(); index++) {
      unflushedChannels.get(index).flush();
    }
    unflushedChannels.clear();
  }
}
