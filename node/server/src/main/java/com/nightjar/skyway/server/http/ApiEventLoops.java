package com.nightjar.skyway.server.http;

import com.nightjar.skyway.server.grpc.GrpcConnections;
import com.nightjar.skyway.server.scheduling.ScheduledEventLoop;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.scheduling.StepTask;
import com.nightjar.skyway.server.scheduling.TaskGroup;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.ImmediateExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The event loops of the API. A new connection goes to the one with the fewest. See
 * journal/run-to-completion.md.
 */
final class ApiEventLoops extends MultithreadEventLoopGroup {
  /** At a verdict's usual latency, this is about 500 requests a second. */
  private static final int MIN_BATCHED_REQUEST_COUNT = 32;

  private record LoopUsage(ScheduledEventLoop eventLoop, AtomicInteger connectionCount) {}

  private final int grpcPort;
  private final ConnectionLimit httpLimit = ConnectionLimit.createShare(2);
  private final ConnectionLimit grpcLimit;
  private final List<LoopUsage> usages = new ArrayList<>();

  private final StepScheduler scheduler;
  private final TaskGroup taskGroup = new TaskGroup();
  private final AtomicLong pollIntervalNanos;
  private final AtomicBoolean isBatching;
  private final InputBacklogMeter inputBacklog = new InputBacklogMeter(System::nanoTime);
  private volatile Runnable onUnreadInput = () -> {};
  private volatile Consumer<Channel> onGrpcConnection = _ -> {};

  ApiEventLoops(int eventLoopCount, int grpcPort, StepScheduler scheduler) {
    this(eventLoopCount, grpcPort, ConnectionLimit.createShare(8), scheduler);
  }

  ApiEventLoops(
      int eventLoopCount, int grpcPort, ConnectionLimit grpcLimit, StepScheduler scheduler) {
    AtomicLong intervalNanos = new AtomicLong();
    AtomicBoolean isBatching = new AtomicBoolean(true);
    Supplier<ScheduledEventLoop> loopFactory =
        () ->
            new ScheduledEventLoop(
                scheduler,
                StepTask.Priority.API,
                () -> isBatching.get() ? intervalNanos.get() : 0,
                () -> intervalNanos.get() * 3 / 2);
    super(eventLoopCount, ImmediateExecutor.INSTANCE, loopFactory);
    this.grpcPort = grpcPort;
    this.grpcLimit = grpcLimit;
    this.scheduler = scheduler;
    pollIntervalNanos = intervalNanos;
    this.isBatching = isBatching;
    forEach(loop -> usages.add(new LoopUsage((ScheduledEventLoop) loop, new AtomicInteger())));
    listLoops().forEach(loop -> loop.startLoop(taskGroup));
  }

  @Override
  protected EventLoop newChild(Executor executor, Object... arguments) {
    return (EventLoop) ((Supplier<?>) arguments[0]).get();
  }

  /**
   * Returns how many busy loops may run at once. Half of the processors are left to deciding,
   * except while {@code isShedding} holds: the sockets' backlog then lowers the rate instead. See
   * journal/input-backlog.md.
   */
  static int computeMaxRunningCount(int processorCount, boolean isShedding) {
    return isShedding ? processorCount : Math.max(1, processorCount / 2);
  }

  /** Sets what runs after each poll that may have left input in a socket. */
  void setUnreadInputListener(Runnable listener) {
    onUnreadInput = listener;
  }

  /** See {@link InputBacklogMeter#takeDelayMicros}. It covers HTTP and gRPC. */
  long takeInputDelayMicros() {
    return inputBacklog.takeDelayMicros();
  }

  /** Sets how many busy loops may run at once, and the time between two of a busy loop's polls. */
  void setSchedule(int maxRunningCount, long newPollIntervalNanos) {
    taskGroup.setMaxRunningCount(Math.min(maxRunningCount, usages.size()));
    pollIntervalNanos.set(newPollIntervalNanos);
  }

  /**
   * With few open requests, no input waits for a poll. Such clients often send a request only after
   * the previous answer, so the wait would save no wake-up.
   */
  void setOpenRequestCount(long requestCount) {
    isBatching.set(requestCount >= MIN_BATCHED_REQUEST_COUNT);
  }

  List<ScheduledEventLoop> listLoops() {
    return usages.stream().map(LoopUsage::eventLoop).toList();
  }

  /** See {@link StepScheduler#measureUtilization}. */
  double measureUtilization() {
    return scheduler.measureUtilization(taskGroup);
  }

  /** Returns the registry of the gRPC connections that are accepted from now on. */
  GrpcConnections trackGrpcConnections(Duration idleTimeout) {
    GrpcConnections connections = new GrpcConnections(grpcLimit::markAuthenticated, idleTimeout);
    onGrpcConnection = connections::addChannel;
    return connections;
  }

  ConnectionLimit getHttpLimit() {
    return httpLimit;
  }

  @Override
  public ChannelFuture register(Channel channel) {
    boolean isAccepted = channel.parent() != null;
    boolean isGrpc =
        isAccepted
            && channel.localAddress() instanceof InetSocketAddress address
            && address.getPort() == grpcPort;
    ConnectionLimit limit = isGrpc ? grpcLimit : httpLimit;
    if (isAccepted) {
      limit.waitForEviction();
    }
    if (isAccepted && !limit.tryAddChannel(channel)) {
      channel.unsafe().closeForcibly();
      // The acceptor would log a warning for each failed registration.
      return new DefaultChannelPromise(channel, ImmediateEventExecutor.INSTANCE).setSuccess();
    }
    if (isGrpc) {
      onGrpcConnection.accept(channel);
    }
    LoopUsage usage =
        usages.stream()
            .min(Comparator.comparingInt(loop -> loop.connectionCount().get()))
            .orElseThrow();
    if (isAccepted) {
      usage.connectionCount().incrementAndGet();
      channel.closeFuture().addListener(_ -> usage.connectionCount().decrementAndGet());
      channel
          .pipeline()
          .addFirst(
              inputBacklog.createHandler(
                  () -> InputBacklogMeter.countUnreadBytes((UnixChannel) channel),
                  () -> {
                    usage.eventLoop().reportUnreadInput();
                    onUnreadInput.run();
                  }));
    }
    return usage.eventLoop().register(channel);
  }
}
