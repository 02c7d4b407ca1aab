package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.service.Sockets;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.util.concurrent.EventExecutor;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The open gRPC connections, which the library does not show to a call. One that has had no valid
 * token is closed if it keeps streams open. It is thread-safe.
 */
public final class GrpcConnections {
  private static final int MAX_TOKENLESS_STREAM_COUNT = 8;

  /** How long a connection may have more streams than that. */
  private static final Duration EXCESS_TIMEOUT = Duration.ofSeconds(1);

  private record Addresses(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  private final Map<Addresses, Connection> connectionByAddresses = new ConcurrentHashMap<>();
  private final Consumer<Channel> onAuthentication;
  private final Duration idleTimeout;

  public GrpcConnections(Consumer<Channel> onAuthentication, Duration idleTimeout) {
    this.onAuthentication = onAuthentication;
    this.idleTimeout = idleTimeout;
  }

  /** Tracks an accepted {@code channel}, which is not yet registered, until it closes. */
  public void addChannel(Channel channel) {
    Addresses addresses = new Addresses(channel.localAddress(), channel.remoteAddress());
    Connection connection = new Connection(channel);
    connectionByAddresses.put(addresses, connection);
    channel.pipeline().addFirst(connection);
    channel.closeFuture().addListener(_ -> connectionByAddresses.remove(addresses, connection));
  }

  /** Returns the connection of the call with {@code attributes}, or null if it has closed. */
  @Nullable Connection findConnection(Attributes attributes) {
    return connectionByAddresses.get(
        new Addresses(
            attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
            attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
  }

  /** It is confined to the channel's event loop. */
  final class Connection extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final Map<Integer, Future<?>> checkByStreamLimit = new HashMap<>();
    private boolean isAuthenticated;
    private int unverifiedCount;
    private @Nullable UnreadInputMeter meter;

    private Connection(Channel channel) {
      this.channel = channel;
    }

    EventExecutor getEventLoop() {
      return channel.eventLoop();
    }

    /** Charges the connection's unread input to {@code account} from now on. */
    void setAccount(String account) {
      Objects.requireNonNull(meter).setAccount(account);
    }

    void addReservedWindows(int count) {
      Objects.requireNonNull(meter).addReservedWindows(count);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      int byteCount = ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
      if (meter != null) {
        meter.recordInput(byteCount);
      }
    }

    void startVerification(BufferBudget budget) {
      if (meter == null) {
        meter = new UnreadInputMeter(channel, budget);
      }
      unverifiedCount++;
    }

    void finishVerification(boolean isValid) {
      unverifiedCount--;
      if (isValid && !isAuthenticated) {
        isAuthenticated = true;
        onAuthentication.accept(channel);
      }
      limitStreams();
    }

    void closeSocket() {
      Sockets.closeSocket(channel);
    }

    /** A refused call's stream stays open until its client ends it and reads the refusal. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
      limitStreams();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      checkByStreamLimit.values().forEach(check -> check.cancel(false));
      context.fireChannelInactive();
    }

    private void limitStreams() {
      scheduleCheck(0, idleTimeout);
      scheduleCheck(MAX_TOKENLESS_STREAM_COUNT, EXCESS_TIMEOUT);
    }

    private void scheduleCheck(int maxCount, Duration timeout) {
      if (countTokenlessStreams() > maxCount) {
        var _ =
            checkByStreamLimit.computeIfAbsent(
                maxCount,
                _ ->
                    getEventLoop()
                        .schedule(
                            () -> checkStreams(maxCount), timeout.toNanos(), TimeUnit.NANOSECONDS));
      }
    }

    private void checkStreams(int maxCount) {
      var _ = checkByStreamLimit.remove(maxCount);
      if (countTokenlessStreams() > maxCount) {
        closeSocket();
      }
    }

    private int countTokenlessStreams() {
      Http2ConnectionHandler handler =
          isAuthenticated ? null : channel.pipeline().get(Http2ConnectionHandler.class);
      return handler == null ? 0 : handler.connection().numActiveStreams() - unverifiedCount;
    }
  }
}
