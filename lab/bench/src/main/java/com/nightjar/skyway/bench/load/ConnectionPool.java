package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.Steering;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One event loop's HTTP/1.1 connections to one node, each with at most one request. */
final class ConnectionPool implements NodeTransport {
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

  private final NodeConnector connector;
  private final Budget budget;
  private final Deque<Connection> idleConnections = new ArrayDeque<>();
  private final Deque<HttpAttempt> waitingAttempts = new ArrayDeque<>();
  private int connectionCount;
  private int connectingCount;

  ConnectionPool(NodeConnector connector, Budget budget) {
    this.connector = connector;
    this.budget = budget;
  }

  @Override
  public void sendAttempt(HttpAttempt attempt) {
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

  @Override
  public void openConnection() {
    countConnections(1);
    connectingCount++;
    connector.connectChannel(this::finishConnecting);
  }

  private void finishConnecting(Channel channel, Future<?> result) {
    connectingCount--;
    if (result.isSuccess()) {
      Connection connection = new Connection(channel);
      channel
          .pipeline()
          .addLast(
              new HttpResponseDecoder(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), connection);
      idleConnections.addLast(connection);
      dispatchAttempts();
    } else {
      countConnections(-1);
      HttpAttempt.failAttempts(waitingAttempts, result.cause().toString());
    }
  }

  private ByteBuf encodeRequest(PostRequest request) {
    StringBuilder head = new StringBuilder(256);
    head.append(request.getMethod()).append(' ').append(request.target()).append(" HTTP/1.1\r\n");
    for (Map.Entry<CharSequence, CharSequence> header : request.headers()) {
      head.append(header.getKey()).append(": ").append(header.getValue()).append("\r\n");
    }
    head.append("Host: ").append(connector.getAuthority());
    head.append("\r\nContent-Type: application/json\r\nContent-Length: ");
    head.append(request.body().length).append("\r\n\r\n");
    return ByteBufAllocator.DEFAULT
        .directBuffer(head.length() + request.body().length)
        .writeBytes(head.toString().getBytes(StandardCharsets.ISO_8859_1))
        .writeBytes(request.body());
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
      next.markSent(channel::close);
      var _ = channel.writeAndFlush(encodeRequest(next.request), channel.voidPromise());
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
      finished.setSteeringHeader(response.headers().get(Steering.HEADER_NAME));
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
