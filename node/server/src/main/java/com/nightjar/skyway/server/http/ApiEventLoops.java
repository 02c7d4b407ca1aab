package com.nightjar.skyway.server.http;

import com.nightjar.skyway.server.grpc.GrpcConnections;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The event loops of the API. A new connection goes to the one with the fewest. As many threads run
 * them as the load needs. See journal/api-threads.md.
 */
final class ApiEventLoops extends MultiThreadIoEventLoopGroup {
  private record LoopUsage(ApiEventLoop eventLoop, AtomicInteger connectionCount) {}

  private final int grpcPort;
  private final ConnectionLimit httpLimit = ConnectionLimit.createShare(2);
  private final ConnectionLimit grpcLimit;
  private final List<LoopUsage> usages = new ArrayList<>();

  private final ApiEventLoop[] loops;
  private final Runnable onPollEnd;
  private volatile Consumer<Channel> onGrpcConnection = _ -> {};
  private volatile int threadCount;
  private volatile long pollIntervalNanos;

  /** {@code onPollEnd} runs on each thread before it sleeps. */
  ApiEventLoops(int eventLoopCount, int grpcPort, Runnable onPollEnd) {
    this(eventLoopCount, grpcPort, ConnectionLimit.createShare(8), onPollEnd);
  }

  ApiEventLoops(int eventLoopCount, int grpcPort, ConnectionLimit grpcLimit, Runnable onPollEnd) {
    super(eventLoopCount, createThreadFactory(), EpollIoHandler.newFactory());
    this.grpcPort = grpcPort;
    this.grpcLimit = grpcLimit;
    this.onPollEnd = onPollEnd;
    threadCount = eventLoopCount;
    forEach(loop -> usages.add(new LoopUsage((ApiEventLoop) loop, new AtomicInteger())));
    loops = usages.stream().map(LoopUsage::eventLoop).toArray(ApiEventLoop[]::new);
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
    return new ApiEventLoop(this, executor);
  }

  /** Sets how many threads run the busy loops, and the longest time between two of their polls. */
  void setSchedule(int newThreadCount, long newPollIntervalNanos) {
    threadCount = newThreadCount;
    pollIntervalNanos = newPollIntervalNanos;
  }

  long getPollIntervalNanos() {
    return pollIntervalNanos;
  }

  ApiEventLoop[] getLoops() {
    return loops;
  }

  /** Returns the loop whose thread should run {@code loop} while that is busy. */
  ApiEventLoop selectDriver(ApiEventLoop loop) {
    return loops[Arrays.asList(loops).indexOf(loop) % threadCount];
  }

  void finishPoll() {
    onPollEnd.run();
  }

  /** Returns the registry of the gRPC connections that are accepted from now on. */
  GrpcConnections trackGrpcConnections(Duration idleTimeout, Runnable onUnreadInput) {
    GrpcConnections connections =
        new GrpcConnections(grpcLimit::markAuthenticated, onUnreadInput, idleTimeout);
    onGrpcConnection = connections::addChannel;
    return connections;
  }

  ConnectionLimit getHttpLimit() {
    return httpLimit;
  }

  /** Makes the loops that sleep between two polls run their tasks and poll now. */
  void endPollIntervals() {
    for (ApiEventLoop loop : loops) {
      loop.wakeIfNeeded();
    }
  }

  private static ThreadFactory createThreadFactory() {
    AtomicInteger threadCount = new AtomicInteger();
    return task -> new FastThreadLocalThread(task, "skyway-api-" + threadCount.incrementAndGet());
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
    }
    return usage.eventLoop().register(channel);
  }
}
