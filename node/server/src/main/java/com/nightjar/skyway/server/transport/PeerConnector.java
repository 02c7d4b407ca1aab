package com.nightjar.skyway.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens the outbound socket of one link. Attempts overlap, because the kernel would repeat a lost
 * SYN only after a second. The first that succeeds is kept.
 */
final class PeerConnector {
  private static final long ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final int CONNECT_TIMEOUT_MILLIS = 900;

  private final TrafficEndpoint endpoint;
  private final int peerNode;
  private final Runnable failureListener;
  private long nextAttemptNanos = System.nanoTime();
  private boolean isResolving;
  private @Nullable Channel openChannel;

  /** {@code failureListener} runs when an attempt fails or its socket closes. */
  PeerConnector(TrafficEndpoint endpoint, int peerNode, Runnable failureListener) {
    this.endpoint = endpoint;
    this.peerNode = peerNode;
    this.failureListener = failureListener;
  }

  /** Starts an attempt, unless a socket is open or the last attempt is recent. */
  void requestConnection() {
    long nowNanos = System.nanoTime();
    if (openChannel != null || isResolving || nowNanos - nextAttemptNanos < 0) {
      return;
    }
    nextAttemptNanos = nowNanos + ATTEMPT_INTERVAL_NANOS;
    isResolving = true;
    TransportContext context = endpoint.getContext();
    PeerAddress peer = context.getAddress(peerNode);
    var _ =
        CompletableFuture.supplyAsync(
                () -> new InetSocketAddress(peer.host(), peer.port()),
                context.getBlockingExecutor())
            .thenAcceptAsync(this::connectSocket, endpoint.getEventLoop());
  }

  private void connectSocket(InetSocketAddress address) {
    isResolving = false;
    if (endpoint.getEventLoop().isShuttingDown()) {
      failureListener.run();
      return;
    }
    if (address.isUnresolved()) {
      reportFailure("the host name does not resolve");
      return;
    }
    ChannelFuture attempt =
        new Bootstrap()
            .group(endpoint.getEventLoop())
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.RECVBUF_ALLOCATOR, TrafficEndpoint.createReceiveAllocator())
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    attempt.addListener(_ -> completeAttempt(attempt));
  }

  private void completeAttempt(ChannelFuture attempt) {
    Channel channel = attempt.channel();
    if (openChannel != null) {
      var _ = channel.close();
    } else if (attempt.isSuccess()) {
      openChannel = channel;
      channel
          .closeFuture()
          .addListener(_ -> {
            openChannel = null;
            reportFailure(TransportMonitor.getCloseReason(channel));
          });
      // Deferred until Netty has announced the channel as active, which TLS must see only once.
      channel.eventLoop().execute(() -> initializeOpenChannel(channel));
    } else {
      Throwable error = attempt.cause();
      if (error instanceof ConnectException && !(error instanceof ConnectTimeoutException)) {
        endpoint.getContext().reportRefusal(peerNode);
      }
      reportFailure(String.valueOf(error.getMessage()));
    }
  }

  private void reportFailure(String reason) {
    endpoint.getContext().reportFailedAttempt(peerNode, reason);
    failureListener.run();
  }

  /** A proxy or a stopping peer may close the socket as soon as it has accepted it. */
  private void initializeOpenChannel(Channel channel) {
    if (channel.isOpen()) {
      endpoint.initializeChannel(
          channel, Handshake.create(endpoint.getContext().getConfig(), peerNode));
    }
  }
}
