package com.nightjar.skyway.server.http;

import io.netty.channel.SelectStrategy;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that, while busy, polls once in each interval, and may be run by the thread of
 * another loop, its <i>driver</i>. A wake-up with cold caches costs more CPU than a request does,
 * so both let requests share wake-ups. An idle loop blocks, and answers at once. See
 * journal/api-threads.md.
 */
final class ApiEventLoop extends SingleThreadIoEventLoop {
  private static final long TASK_TIMEOUT_NANOS = 10_000_000;

  /** Loops without input for this long share no thread. */
  private static final long IDLE_TIMEOUT_NANOS = 8_000_000;

  private static final long MAX_IDLE_NANOS = 1_000_000_000;
  private static final int MIN_BUSY_POLL_COUNT = 8;

  /** Blocks only when asked to. */
  private static final class Selector implements SelectStrategy {
    volatile boolean mayBlock;

    @Override
    public int calculateStrategy(IntSupplier selectSupplier, boolean hasTasks) throws Exception {
      return mayBlock && !hasTasks ? SELECT : selectSupplier.get();
    }
  }

  private final ApiEventLoops group;
  private final Selector selector;

  /** The loop whose thread runs this one. Only that thread changes it. */
  private volatile ApiEventLoop driver = this;

  /** Null before the thread starts and after it ends. */
  private volatile @Nullable Thread ownThread;

  private volatile @Nullable Thread parkedThread;

  private volatile long lastInputNanos;
  private volatile long blockStartNanos;

  /** Whether the last poll may have left input in a socket. It belongs to the driver's thread. */
  private boolean hasUnreadInput;

  // These belong to the own thread.
  private long lastPollNanos;
  private int busyPollCount;

  ApiEventLoop(ApiEventLoops group, Executor executor) {
    Selector newSelector = new Selector();
    super(group, executor, EpollIoHandler.newFactory(0, () -> newSelector));
    this.group = group;
    selector = newSelector;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    ApiEventLoop current = driver;
    return current == this ? super.inEventLoop(thread) : thread.equals(current.ownThread);
  }

  /**
   * Returns whether the thread waits for input, and has for a while. After a second it returns
   * false, since the handling of that input may have stalled. Any thread may call it.
   */
  boolean isIdle() {
    long waitNanos = System.nanoTime() - blockStartNanos;
    return selector.mayBlock && waitNanos > IDLE_TIMEOUT_NANOS && waitNanos < MAX_IDLE_NANOS;
  }

  /** Makes the next poll follow the current one without a sleep. */
  void reportUnreadInput() {
    hasUnreadInput = true;
  }

  /** Ends the sleep between two polls if tasks wait. Any thread may call it. */
  void wakeIfNeeded() {
    Thread thread = driver.parkedThread;
    if (thread != null && pendingTasks() > 0) {
      LockSupport.unpark(thread);
    }
  }

  /**
   * A shutdown wakes only a thread that already blocks in its selector. Netty calls this method
   * after it has announced that it will block, so no shutdown is missed.
   */
  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || isShuttingDown();
  }

  @Override
  protected void run() {
    ownThread = Thread.currentThread();
    try {
      super.run();
    } finally {
      synchronized (group) {
        releaseLoops(/* releasesAll= */ true);
        ownThread = null;
      }
    }
  }

  @Override
  protected int runIo() {
    group.finishPoll();
    if (busyPollCount >= MIN_BUSY_POLL_COUNT && group.selectDriver(this) != this) {
      waitWhileDriven();
    }
    waitForPoll();
    int readyCount = pollLoops();
    // The polls of a saturated loop can be further apart than the idle timeout.
    boolean wasInputWaiting = readyCount > 0;
    boolean isIdle = lastPollNanos - lastInputNanos > IDLE_TIMEOUT_NANOS;
    if (!releaseLoops(isIdle) && readyCount == 0) {
      group.finishPoll();
      blockStartNanos = System.nanoTime();
      selector.mayBlock = true;
      readyCount = super.runIo();
      selector.mayBlock = false;
    }
    if (readyCount > 0) {
      long nowNanos = System.nanoTime();
      busyPollCount =
          !wasInputWaiting && nowNanos - lastInputNanos > IDLE_TIMEOUT_NANOS
              ? 0
              : Math.min(busyPollCount + 1, MIN_BUSY_POLL_COUNT);
      lastInputNanos = nowNanos;
    }
    return readyCount;
  }

  private void waitForPoll() {
    parkedThread = Thread.currentThread();
    boolean hasWork = false;
    for (ApiEventLoop loop : group.getLoops()) {
      hasWork |= loop.driver == this && (loop.hasUnreadInput || loop.hasTasks());
    }
    if (!hasWork) {
      LockSupport.parkNanos(lastPollNanos + group.getPollIntervalNanos() - System.nanoTime());
    }
    parkedThread = null;
    lastPollNanos = System.nanoTime();
  }

  /** Writes the answers of this thread's loops, then reads, and returns the ready sockets. */
  private int pollLoops() {
    for (ApiEventLoop loop : group.getLoops()) {
      if (loop.driver == this) {
        loop.runAllTasks(TASK_TIMEOUT_NANOS);
      }
    }
    int readyCount = 0;
    for (ApiEventLoop loop : group.getLoops()) {
      readyCount += loop.driver == this ? loop.pollSockets() : 0;
    }
    return readyCount;
  }

  private int pollSockets() {
    hasUnreadInput = false;
    return super.runIo();
  }

  /** Hands this loop to its driver's thread, and returns when that has released it. */
  private void waitWhileDriven() {
    busyPollCount = 0;
    synchronized (group) {
      ApiEventLoop target = group.selectDriver(this);
      if (target == this || target.driver != target || target.ownThread == null) {
        return;
      }
      releaseLoops(/* releasesAll= */ true);
      driver = target;
      target.endIdleWait();
    }
    while (driver != this) {
      LockSupport.park(this);
    }
  }

  /** Makes the thread poll for at least the idle timeout. */
  private void endIdleWait() {
    try {
      execute(() -> lastInputNanos = System.nanoTime());
    } catch (RejectedExecutionException _) {
      // The thread is ending, and then releases its loops.
    }
  }

  /** Releases the other loops that this thread must not run, and returns whether any remain. */
  private boolean releaseLoops(boolean releasesAll) {
    boolean hasOtherLoop = false;
    for (ApiEventLoop loop : group.getLoops()) {
      if (loop == this || loop.driver != this) {
        continue;
      }
      if (releasesAll || group.selectDriver(loop) != this) {
        loop.driver = loop;
        LockSupport.unpark(loop.ownThread);
      } else {
        hasOtherLoop = true;
      }
    }
    return hasOtherLoop;
  }
}
