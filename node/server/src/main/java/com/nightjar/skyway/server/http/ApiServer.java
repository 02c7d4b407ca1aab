package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.NodeLoad;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.admission.LoadProbe;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.grpc.GrpcServer;
import com.nightjar.skyway.server.scheduling.ScheduledEventLoop;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.service.ApiServices;
import com.nightjar.skyway.server.transport.CongestionControl;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Serves one node's HTTP API on its {@code api_port}, and gRPC on its {@code grpc_port} if it has
 * one.
 */
public final class ApiServer implements AutoCloseable {
  /** A load generator opens thousands of connections at once. The kernel lowers it to somaxconn. */
  private static final int ACCEPT_BACKLOG = 16_384;

  /**
   * Netty's minimum follows a connection's latest requests, so a larger plan would take two reads.
   */
  private static final int MIN_READ_BYTES = 8 << 10;

  private static final int MAX_READ_BYTES = 64 << 10;
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(10);

  private final ApiServices services;
  private final ApiEventLoops eventLoops;

  /**
   * A busy event loop accepts too slowly: the kernel's queue overflows, and clients back off for
   * seconds.
   */
  private final EventLoopGroup acceptor =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("skyway-accept"), EpollIoHandler.newFactory());

  private final ChannelGroup openChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private @Nullable GrpcServer grpcServer;

  private ApiServer(
      ApiConfig config,
      ReplicaService replica,
      StepScheduler scheduler,
      PrometheusMeterRegistry registry) {
    services = ApiServices.create(config, replica, registry);
    services.usage().watchTasks(scheduler);
    eventLoops = new ApiEventLoops(config.eventLoopCount(), config.getNode().grpcPort(), scheduler);
    eventLoops.setUnreadInputListener(services.deadlines()::recordUnreadInput);
  }

  /** Returns once the ports are bound. */
  public static ApiServer start(
      ApiConfig config,
      ReplicaService replica,
      StepScheduler scheduler,
      PrometheusMeterRegistry registry,
      Logger logger)
      throws IOException {
    ApiServer server = new ApiServer(config, replica, scheduler, registry);
    try {
      server.bindPorts(registry, logger);
      server.startAdmissionControl();
      return server;
    } catch (IOException | RuntimeException exception) {
      server.close();
      throw exception;
    }
  }

  /** Sets what learns that the admission control, which starts queued requests, has failed. */
  public void setFailureHandler(Thread.UncaughtExceptionHandler handler) {
    services.admission().setFailureHandler(handler);
  }

  ApiServices getServices() {
    return services;
  }

  /** See {@link com.nightjar.skyway.server.admission.AdmissionGate#simulateOverload}. */
  public void simulateOverload(boolean isOverloaded) {
    services.admission().simulateOverload(isOverloaded);
  }

  /**
   * Stops listening, and tells clients to send no more requests. Those in progress are answered.
   */
  public void drainConnections() {
    services.feed().endSubscriptions();
    if (grpcServer != null) {
      grpcServer.drainConnections();
    }
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    services.admission().close();
    notifyConnections(new DrainEvent(false));
  }

  /**
   * Sends the last GOAWAY, which tells HTTP/2 clients that their later requests were not started.
   */
  public void refuseNewStreams() {
    notifyConnections(new DrainEvent(true));
  }

  /** Returns whether every received request had its response written within {@code timeout}. */
  public boolean waitForResponses(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (waitForQueuedTasks(deadlineNanos) && System.nanoTime() - deadlineNanos < 0) {
      if (services.openRequests().countRequests() == 0) {
        // A response is written by one task, and flushed by a later one.
        waitForQueuedTasks(deadlineNanos);
        return waitForQueuedTasks(deadlineNanos);
      }
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
    return false;
  }

  /** Closes all connections. Requests in progress get no answer. */
  @Override
  public void close() {
    services.admission().close();
    if (grpcServer != null) {
      grpcServer.close();
    }
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    services.close();
  }

  private void notifyConnections(DrainEvent event) {
    openChannels.forEach(channel -> channel.pipeline().fireUserEventTriggered(event));
  }

  private boolean waitForQueuedTasks(long deadlineNanos) throws InterruptedException {
    for (EventExecutor eventLoop : eventLoops) {
      if (!eventLoop
          .submit(() -> {})
          .await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        return false;
      }
    }
    return true;
  }

  private void startAdmissionControl() {
    LoadProbe probe = new LoadProbe(eventLoops.listLoops(), ScheduledEventLoop::isIdle);
    int processorCount = Runtime.getRuntime().availableProcessors();
    services
        .admission()
        .startControl(isShedding -> {
          long inputDelayMicros = eventLoops.takeInputDelayMicros();
          boolean hasRetryBacklog = services.admission().recordInputDelay(inputDelayMicros);
          long delayMicros =
              Math.max(probe.measureDelayMicros(), isShedding ? inputDelayMicros : 0);
          eventLoops.setOpenRequestCount(services.openRequests().countRequests());
          eventLoops.setSchedule(
              ApiEventLoops.computeMaxRunningCount(processorCount, isShedding),
              TimeUnit.MICROSECONDS.toNanos(
                  services.replica().getStatus().replication().pollIntervals().commitMicros()));
          return services
              .replica()
              .measureLoad(
                  new NodeLoad(
                      delayMicros, 0, eventLoops.measureUtilization(), 0, hasRetryBacklog));
        });
  }

  private void bindPorts(PrometheusMeterRegistry registry, Logger logger) throws IOException {
    Topology.Node node = services.config().getNode();
    ServerBootstrap bootstrap = new ServerBootstrap();
    CongestionControl.createListenerOptions().forEach(bootstrap::option);
    ChannelFuture binding =
        bootstrap
            .group(acceptor, eventLoops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES))
            .childHandler(
                new ConnectionInitializer(
                    services,
                    new Router(
                        services, registry, eventLoops.getHttpLimit(), new RequestLog(logger)),
                    openChannels))
            .bind(services.config().listenHost(), node.apiPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on api_port %s:%d: %s"
              .formatted(
                  services.config().listenHost(), node.apiPort(), binding.cause().getMessage()),
          binding.cause());
    }
    if (node.grpcPort() != 0) {
      grpcServer =
          new GrpcServer(
              services,
              eventLoops,
              eventLoops.trackGrpcConnections(services.config().idleTimeout()));
    }
  }
}
