package com.nightjar.skyway.server.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * A node's connections to other nodes. Each lane runs on an epoll event loop that the caller owns.
 * Shutting those loops down closes every socket.
 */
public final class PeerTransport {
  private final TransportContext context;
  private final Map<Lane, LaneEndpoint> endpoints = new EnumMap<>(Lane.class);

  public PeerTransport(TransportConfig config) {
    this.context = new TransportContext(config);
  }

  /** Creates the endpoint of {@code lane}. Every lane is opened before {@link #startListening}. */
  public LaneEndpoint openLane(Lane lane, EventLoop eventLoop, MessageHandler handler) {
    LaneEndpoint endpoint = new LaneEndpoint(context, lane, eventLoop, handler);
    endpoints.put(lane, endpoint);
    return endpoint;
  }

  /** Binds this node's peer port. Connections are accepted on the bulk lane's thread. */
  public void startListening() throws IOException {
    TransportConfig config = context.getConfig();
    PeerAddress address = config.peers().get(config.nodeIndex());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(getEndpoint(Lane.BULK).getEventLoop())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, LaneEndpoint.createReceiveAllocator())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new PreambleHandler(context, PeerTransport.this::getEndpoint));
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on %s:%d: %s"
              .formatted(address.host(), address.port(), binding.cause()),
          binding.cause());
    }
  }

  /** Returns the total of {@code counter} over all lanes. */
  public long getCount(TransportCounter counter) {
    return context.getCounter(counter).sum();
  }

  private LaneEndpoint getEndpoint(Lane lane) {
    return Objects.requireNonNull(endpoints.get(lane), lane::name);
  }
}
