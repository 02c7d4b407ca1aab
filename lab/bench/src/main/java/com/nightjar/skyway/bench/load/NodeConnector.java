package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.Topology;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to one node's API port, with TLS if the cluster is secure. */
final class NodeConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private static final RawUnixChannelOption TCP_CONGESTION =
      new RawUnixChannelOption(
          "TCP_CONGESTION", /* level= */ 6, /* optname= */ 13, /* length= */ 4);

  private final Bootstrap bootstrap;
  private final String authority;

  NodeConnector(
      EventLoop eventLoop, Topology.Node node, String authority, @Nullable SslContext sslContext) {
    this.authority = authority;
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .remoteAddress(node.host(), node.apiPort())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (sslContext != null) {
                      channel
                          .pipeline()
                          .addLast(
                              sslContext.newHandler(channel.alloc(), node.host(), node.apiPort()));
                    }
                  }
                });
  }

  String getAuthority() {
    return authority;
  }

  /** Calls {@code listener} with the result of connecting and of the TLS handshake. */
  void connectChannel(BiConsumer<Channel, Future<?>> listener) {
    // The host's default may be BBR, whose pauses of 200 ms would count as latency. Each connection
    // consumes the option's buffer.
    ChannelFuture connection =
        bootstrap
            .clone()
            .option(TCP_CONGESTION, StandardCharsets.US_ASCII.encode("reno"))
            .connect();
    var _ =
        connection.addListener(result -> {
          SslHandler tls = connection.channel().pipeline().get(SslHandler.class);
          if (result.isSuccess() && tls != null) {
            var _ =
                tls.handshakeFuture()
                    .addListener(handshake -> listener.accept(connection.channel(), handshake));
          } else {
            listener.accept(connection.channel(), result);
          }
        });
  }
}
