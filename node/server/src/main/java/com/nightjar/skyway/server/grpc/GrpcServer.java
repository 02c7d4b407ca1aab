package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.service.ApiServices;
import com.nightjar.skyway.server.transport.CongestionControl;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Serves gRPC on the node's {@code grpc_port}, on the event loops of the HTTP API. */
public final class GrpcServer implements AutoCloseable {
  private static final int MAX_CALL_COUNT_PER_CONNECTION = 4096;
  private static final int MAX_METADATA_BYTES = 16 << 10;
  private static final long MIN_CLIENT_KEEP_ALIVE_SECONDS = 5;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

  /** It blocks at the connection limit, so it must not be a loop that closes connections. */
  private final EventLoopGroup acceptor =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("skyway-accept-grpc"), EpollIoHandler.newFactory());

  private final Server server;

  /** Returns once the port is bound. */
  public GrpcServer(ApiServices services, EventLoopGroup eventLoops, GrpcConnections connections)
      throws IOException {
    Topology.Node node = services.config().getNode();
    long idleMillis = services.config().idleTimeout().toMillis();
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(services.config().listenHost(), node.grpcPort()))
            .bossEventLoopGroup(acceptor)
            .workerEventLoopGroup(eventLoops)
            .channelType(EpollServerSocketChannel.class)
            .directExecutor()
            .addStreamTracerFactory(InboundTracer.FACTORY)
            .flowControlWindow(UnreadInputMeter.INITIAL_WINDOW_BYTES)
            // GuardedCall and BoundedMarshaller limit the size, with the documented status.
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .maxInboundMetadataSize(MAX_METADATA_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALL_COUNT_PER_CONNECTION)
            .maxRstFramesPerWindow(4 * MAX_CALL_COUNT_PER_CONNECTION, /* secondsPerWindow= */ 30)
            .maxConnectionIdle(idleMillis, TimeUnit.MILLISECONDS)
            .keepAliveTime(idleMillis, TimeUnit.MILLISECONDS)
            .permitKeepAliveTime(MIN_CLIENT_KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(
                ServerInterceptors.intercept(
                    BoundedMarshaller.wrapService(new GrpcService(services).bindService()),
                    new AuthorizationInterceptor(services, connections)));
    ApiSecurity security = services.config().security();
    if (security != null) {
      builder.sslContext(security.createSslContext(ApplicationProtocolNames.HTTP_2));
    }
    try {
      CongestionControl.createListenerOptions().forEach(builder::withOption);
      server = builder.build().start();
    } catch (IOException | RuntimeException exception) {
      stopAcceptor();
      throw exception;
    }
  }

  /** Stops listening and sends GOAWAY. Calls in progress continue. */
  public void drainConnections() {
    server.shutdown();
  }

  /** Returns once every call has ended, because their last callbacks need the event loops. */
  @Override
  public void close() {
    try {
      server.shutdownNow().awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    stopAcceptor();
  }

  private void stopAcceptor() {
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
