package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.Topology;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event loop's HTTP/1.1 connections to one node, each with at most one request. */
final class ConnectionPool {
  private static final int MAX_RESPONSE_BYTES = 1 << 28;

  /**
   * Each slow answer asks for another connection, so unlimited handshakes would feed themselves.
   */
  private static final int MAX_CONNECTING_COUNT = 8;

  /** A pool may open these even when other pools have used up the budget. */
  private static final int RESERVED_CONNECTION_COUNT = 4;

  /** The connections that the pools of one event loop may still open. */
  static final class Budget {
    private final int maxPoolSize;
    private int remainingCount;

    Budget(int connectionCount, int nodeCount) {
      remainingCount = connectionCount;
      // A paused node must leave connections for the others.
      maxPoolSize = Math.max(1, connectionCount / Math.min(nodeCount, 2));
    }
  }

  private final Bootstrap bootstrap;
  private final Budget budget;
  private final Deque<Connection> idleConnections = new ArrayDeque<>();
  private final Deque<HttpAttempt> waitingAttempts = new ArrayDeque<>();
  private int connectionCount;
  private int connectingCount;

  ConnectionPool(
      EventLoop eventLoop, Topology.Node node, @Nullable SslContext sslContext, Budget budget) {
    this.budget = budget;
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .remoteAddress(node.host(), node.apiPort())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 3000)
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
                    channel
                        .pipeline()
                        .addLast(
                            new HttpResponseDecoder(),
                            new HttpObjectAggregator(MAX_RESPONSE_BYTES));
                  }
                });
  }

  void sendAttempt(HttpAttempt attempt) {
    waitingAttempts.addLast(attempt);
    dispatchAttempts();
  }

  private void dispatchAttempts() {
    while (!waitingAttempts.isEmpty()) {
      if (waitingAttempts.getFirst().isComplete()) {
        waitingAttempts.removeFirst();
      } else if (idleConnections.isEmpty()) {
        break;
      } else {
        idleConnections.removeLast().startAttempt(waitingAttempts.removeFirst());
      }
    }
    boolean isAllowed =
        connectionCount < RESERVED_CONNECTION_COUNT
            || (budget.remainingCount > 0 && connectionCount < budget.maxPoolSize);
    if (isAllowed && connectingCount < Math.min(waitingAttempts.size(), MAX_CONNECTING_COUNT)) {
      openConnection();
    }
  }

  void openConnection() {
    countConnections(1);
    connectingCount++;
    ChannelFuture connection = bootstrap.connect();
    var _ =
        connection.addListener(result -> {
          SslHandler tls = connection.channel().pipeline().get(SslHandler.class);
          if (result.isSuccess() && tls != null) {
            var _ =
                tls.handshakeFuture()
                    .addListener(handshake -> finishConnecting(connection.channel(), handshake));
          } else {
            finishConnecting(connection.channel(), result);
          }
        });
  }

  private void finishConnecting(Channel channel, Future<?> result) {
    connectingCount--;
    if (result.isSuccess()) {
      Connection connection = new Connection(channel);
      channel.pipeline().addLast(connection);
      idleConnections.addLast(connection);
      dispatchAttempts();
    } else {
      countConnections(-1);
      List<HttpAttempt> attempts = List.copyOf(waitingAttempts);
      waitingAttempts.clear();
      attempts.forEach(attempt -> attempt.failAttempt(result.cause().toString()));
    }
  }

  private void countConnections(int change) {
    connectionCount += change;
    budget.remainingCount -= change;
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Channel channel;
    private @Nullable HttpAttempt attempt;

    Connection(Channel channel) {
      this.channel = channel;
    }

    void startAttempt(HttpAttempt next) {
      attempt = next;
      next.writeRequest(channel);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      HttpAttempt finished = attempt;
      if (finished == null || response.decoderResult().isFailure()) {
        exceptionCaught(context, new IOException("unsolicited or malformed HTTP response"));
        return;
      }
      attempt = null;
      if (HttpUtil.isKeepAlive(response)) {
        idleConnections.addLast(this);
        dispatchAttempts();
      } else {
        var _ = context.close();
      }
      finished.completeAttempt(response.status().code(), ByteBufUtil.getBytes(response.content()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (attempt != null) {
        attempt.failAttempt(cause.toString());
      }
      var _ = context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      countConnections(-1);
      if (attempt != null) {
        attempt.failAttempt("the node closed the connection");
      } else {
        idleConnections.remove(this);
      }
      dispatchAttempts();
    }
  }
}
