package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.worker.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Runs the steps of some tasks on as few threads as their load needs. A thread runs every task that
 * has work before it sleeps, so tasks share a wake-up, and their messages to each other need none.
 * Another thread is woken only for work that has waited too long. See journal/few-wakeups.md.
 */
final class StepScheduler {
  /** Timers expire at multiples of this, so that those of idle tasks share a wake-up. */
  private static final long TIMER_GRID_NANOS =
      TimeUnit.MICROSECONDS.toNanos(Worker.MAX_FLUSH_INTERVAL_MICROS);

  /** A task runs at the first multiple that follows its last step by this much. */
  private static final long TIMER_INTERVAL_NANOS = TIMER_GRID_NANOS * 4 / 5;

  /**
   * Only the first thread waits for timers. The others wake this often for their stall detectors.
   */
  private static final long MAX_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long NOT_WAITING = Long.MIN_VALUE;

  /** Single-threaded state. Each of its steps happens before the next, on any thread. */
  interface Task {
    /** Any thread may call it. */
    boolean hasWork();

    /** Returns whether the step answered a client. */
    boolean runStep();
  }

  private static final class TaskState {
    final Task task;
    final AtomicBoolean isRunning = new AtomicBoolean();

    /** The time at which a thread first saw the task's present work wait. */
    volatile long waitStartNanos = NOT_WAITING;

    volatile long timerNanos = System.nanoTime();
    final AtomicLong busyNanos = new AtomicLong();

    TaskState(Task task) {
      this.task = task;
    }

    boolean isWaiting() {
      return !isRunning.get() && task.hasWork();
    }
  }

  private final class PoolThread {
    final CoreThread thread;
    final AtomicBoolean isSleeping = new AtomicBoolean();

    PoolThread(String name, FailureLatch failure) {
      thread = new CoreThread(name, failure, this::runRound);
    }

    private void runRound() {
      // A producer that misses this flag has queued its work before the following check.
      isSleeping.set(true);
      long sleepNanos = hasWaitingTask() ? 0 : computeSleepNanos();
      if (sleepNanos > 0) {
        thread.getEventLoop().run(sleepNanos);
        isSleeping.set(false);
      } else {
        isSleeping.set(false);
        thread.getEventLoop().runNow();
      }
      thread.runGuarded(StepScheduler.this::runDueTasks);
      thread.getEventLoop().runNonBlockingTasks(0);
    }

    private long computeSleepNanos() {
      if (!equals(threads[0])) {
        return MAX_SLEEP_NANOS;
      }
      long nowNanos = System.nanoTime();
      long sleepNanos = computeTimerNanos(nowNanos) - nowNanos;
      for (TaskState state : tasks) {
        if (!state.isRunning.get()) {
          sleepNanos = Math.min(sleepNanos, state.timerNanos - nowNanos);
        }
      }
      return sleepNanos;
    }
  }

  private final TaskState[] tasks;
  private final PoolThread[] threads;
  private final LongSupplier maxWaitNanos;

  /** The task that last answered a client. It runs first, since most requests are for one area. */
  private volatile int firstTaskIndex;

  private long sampleNanos = System.nanoTime();
  private long sampleCpuNanos;

  /** {@code maxWaitNanos} tells how long work may wait for a busy thread. */
  StepScheduler(
      List<? extends Task> tasks,
      List<String> threadNames,
      LongSupplier maxWaitNanos,
      FailureLatch failure) {
    this.tasks = tasks.stream().map(TaskState::new).toArray(TaskState[]::new);
    this.maxWaitNanos = maxWaitNanos;
    threads =
        threadNames.stream().map(name -> new PoolThread(name, failure)).toArray(PoolThread[]::new);
  }

  List<CoreThread> listThreads() {
    return Arrays.stream(threads).map(poolThread -> poolThread.thread).toList();
  }

  /**
   * Wakes one thread if work waits while all sleep, or has waited too long. Any thread may call it,
   * and calls must repeat while a step may be long.
   */
  void wakeIfNeeded() {
    long longestWaitNanos = -1;
    for (TaskState state : tasks) {
      if (state.isWaiting()) {
        long startNanos = state.waitStartNanos;
        long nowNanos = System.nanoTime();
        if (startNanos == NOT_WAITING) {
          startNanos = nowNanos;
          state.waitStartNanos = nowNanos;
        }
        longestWaitNanos = Math.max(longestWaitNanos, nowNanos - startNanos);
      }
    }
    if (longestWaitNanos >= 0
        && (longestWaitNanos >= maxWaitNanos.getAsLong() || areAllThreadsSleeping())) {
      wakeFirstSleepingThread();
    }
  }

  /**
   * Returns the busiest task's share of one processor since the last call. Its steps' duration
   * includes waits for a processor, so it only apportions the threads' CPU time.
   */
  synchronized double measureUtilization() {
    long totalBusyNanos = 1;
    long maxBusyNanos = 0;
    for (TaskState state : tasks) {
      long busyNanos = state.busyNanos.getAndSet(0);
      totalBusyNanos += busyNanos;
      maxBusyNanos = Math.max(maxBusyNanos, busyNanos);
    }
    long cpuNanos = 0;
    for (PoolThread poolThread : threads) {
      cpuNanos += poolThread.thread.getCpuNanos();
    }
    long nowNanos = System.nanoTime();
    long intervalNanos = Math.max(1, nowNanos - sampleNanos);
    long usedNanos = cpuNanos - sampleCpuNanos;
    sampleNanos = nowNanos;
    sampleCpuNanos = cpuNanos;
    // CPU time beyond the finished steps is that of a step which is still running.
    double busiestNanos =
        Math.max(
            (double) usedNanos * maxBusyNanos / totalBusyNanos,
            (double) (usedNanos - totalBusyNanos));
    return Math.clamp(busiestNanos / intervalNanos, 0, 1);
  }

  private void runDueTasks() {
    int firstIndex = firstTaskIndex;
    long nowNanos = System.nanoTime();
    for (int offset = 0; offset < tasks.length; offset++) {
      int index = (firstIndex + offset) % tasks.length;
      TaskState state = tasks[index];
      if ((state.task.hasWork() || nowNanos - state.timerNanos >= 0)
          && state.isRunning.compareAndSet(false, true)) {
        wakeIfNeeded();
        if (state.task.runStep()) {
          firstTaskIndex = index;
        }
        long endNanos = System.nanoTime();
        state.busyNanos.addAndGet(endNanos - nowNanos);
        state.timerNanos = computeTimerNanos(nowNanos);
        state.waitStartNanos = NOT_WAITING;
        state.isRunning.set(false);
        nowNanos = endNanos;
      }
    }
  }

  private static long computeTimerNanos(long stepNanos) {
    return Math.ceilDiv(stepNanos + TIMER_INTERVAL_NANOS, TIMER_GRID_NANOS) * TIMER_GRID_NANOS;
  }

  private boolean hasWaitingTask() {
    for (TaskState state : tasks) {
      if (state.isWaiting()) {
        return true;
      }
    }
    return false;
  }

  private boolean areAllThreadsSleeping() {
    for (PoolThread poolThread : threads) {
      if (!poolThread.isSleeping.get()) {
        return false;
      }
    }
    return true;
  }

  private void wakeFirstSleepingThread() {
    for (PoolThread poolThread : threads) {
      if (poolThread.isSleeping.compareAndSet(true, false)) {
        poolThread.thread.wakeThread();
        return;
      }
    }
  }
}
