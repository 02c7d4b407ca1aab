package com.nightjar.skyway.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * The threads of the API. Each busy one costs a wake-up in every poll interval, so connections fill
 * one before they use the next. See journal/rush-tuning.md.
 */
final class ApiEventLoops extends MultiThreadIoEventLoopGroup {
  /** Waiting a round trip for each verdict, this many connections use half of a core. */
  private static final int CONNECTIONS_PER_LOOP = 1024;

  /** The first connections are spread, because a few multiplexed ones can carry all traffic. */
  private static final int SPREAD_CONNECTIONS_PER_LOOP = 4;

  private record LoopUsage(EventLoop eventLoop, AtomicInteger connectionCount) {
    /** The first loop with the lowest rank gets the next connection. */
    int getRank() {
      int count = connectionCount.get();
      return count < SPREAD_CONNECTIONS_PER_LOOP
          ? count - SPREAD_CONNECTIONS_PER_LOOP
          : count / CONNECTIONS_PER_LOOP;
    }
  }

  private static final AttributeKey<LoopUsage> USAGE_KEY = AttributeKey.valueOf("loopUsage");

  private final List<LoopUsage> usages = new ArrayList<>();

  private final List<BatchingSelectStrategy> strategies;

  /** {@code onPollEnd} runs on each loop before it sleeps. */
  ApiEventLoops(int eventLoopCount, Runnable onPollEnd) {
    List<BatchingSelectStrategy> newStrategies =
        Stream.generate(() -> new BatchingSelectStrategy(onPollEnd)).limit(eventLoopCount).toList();
    super(
        eventLoopCount,
        createThreadFactory(),
        EpollIoHandler.newFactory(0, newStrategies.iterator()::next));
    strategies = newStrategies;
    forEach(executor -> usages.add(new LoopUsage((EventLoop) executor, new AtomicInteger())));
  }

  /** Makes the loops that sleep between two polls run their tasks and poll now. */
  void endPollIntervals() {
    strategies.forEach(BatchingSelectStrategy::endPollInterval);
  }

  private static ThreadFactory createThreadFactory() {
    AtomicInteger threadCount = new AtomicInteger();
    return task -> {
      Thread thread =
          new FastThreadLocalThread(task, "skyway-api-" + threadCount.incrementAndGet());
      thread.setPriority(Thread.MAX_PRIORITY);
      return thread;
    };
  }

  @Override
  public ChannelFuture register(Channel channel) {
    LoopUsage usage =
        usages.stream().min(Comparator.comparingInt(LoopUsage::getRank)).orElseThrow();
    channel.attr(USAGE_KEY).set(usage);
    addUsage(channel, 1);
    return usage.eventLoop().register(channel);
  }

  /** Counts an HTTP/2 connection, which can keep a thread busy by itself, as a full loop. */
  static void markMultiplexed(Channel channel) {
    addUsage(channel, CONNECTIONS_PER_LOOP);
  }

  private static void addUsage(Channel channel, int count) {
    AtomicInteger connectionCount = channel.attr(USAGE_KEY).get().connectionCount();
    connectionCount.addAndGet(count);
    channel.closeFuture().addListener(_ -> connectionCount.addAndGet(-count));
  }
}
