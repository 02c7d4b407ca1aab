package com.nightjar.skyway.server.runtime;

import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A thread that repeats one step, and whose step decides when its sockets are polled. An exception
 * stops the node.
 */
final class CoreThread {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final FailureLatch failure;
  private final Thread thread;
  private final ManualIoEventLoop eventLoop;
  private final AtomicLong stepCount = new AtomicLong();
  private volatile boolean isStopping;

  CoreThread(String name, FailureLatch failure, Runnable step) {
    this.failure = failure;
    this.thread = new FastThreadLocalThread(() -> repeatStep(step), name);
    thread.setDaemon(true);

    this.eventLoop = new ManualIoEventLoop(thread, EpollIoHandler.newFactory());
  }

  ManualIoEventLoop getEventLoop() {
    return eventLoop;
  }

  StallDetector createStallDetector() {
    return new StallDetector(
        "the " + thread.getName() + " thread",
        stepCount::get,
        thread::isAlive,
        Duration.ofSeconds(3),
        Duration.ofSeconds(120));
  }

  void startThread() {
    thread.start();
  }

  /** Ends the thread's present or next wait for its sockets. Any thread may call it. */
  void wakeThread() {
    try {
      eventLoop.execute(() -> {});
    } catch (RejectedExecutionException _) {
      // The thread has ended.
    }
  }

  /** Returns the thread's CPU time, or 0 while it does not run. */
  long getCpuNanos() {
    return Math.max(0, THREADS.getThreadCpuTime(thread.threadId()));
  }

  /** Runs a callback from Netty, which would only log its exception and close the connection. */
  void runGuarded(Runnable callback) {
    try {
      if (!isStopping && !failure.hasFailed()) {
        callback.run();
      }
    } catch (Throwable error) {
      reportFailure(error);
    }
  }

  /** Waits for the current step to end, and closes the sockets. */
  void stopThread() throws InterruptedException {
    isStopping = true;
    wakeThread();
    thread.join();
  }

  private void repeatStep(Runnable step) {
    try {
      while (!isStopping && !failure.hasFailed()) {
        step.run();
        stepCount.setRelease(stepCount.getPlain() + 1);
      }
    } catch (Throwable error) {
      reportFailure(error);
    }
    var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!eventLoop.isTerminated()) {
      eventLoop.runNow();
    }
  }

  private void reportFailure(Throwable error) {
    failure.uncaughtException(thread, error);
  }
}
