package com.nightjar.skyway.server.scheduling;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that is a task of its own. While it is idle, input wakes a thread at once. While it
 * is busy, it polls once in each interval, on a thread that is awake anyway, since a wake-up costs
 * more CPU time than a request does. Its tasks never wait for a poll.
 */
public final class ScheduledEventLoop extends StepEventLoop implements StepTask {
  /** A loop is busy after this many polls with input, until it has had none for the timeout. */
  private static final int MIN_BUSY_POLL_COUNT = 8;

  private static final long IDLE_TIMEOUT_NANOS = 8_000_000;

  /** A stall detector needs a step this often. */
  private static final long MAX_STEP_INTERVAL_NANOS = 500_000_000;

  private final StepScheduler scheduler;
  private final Priority priority;
  private final LongSupplier pollIntervalNanos;
  private final LongSupplier maxWaitNanos;
  private final int descriptor = getEpollDescriptor();
  private final AtomicLong stepCount = new AtomicLong();

  /** Whether the scheduler reports the next input. */
  private volatile boolean isWatched;

  private volatile boolean mayHaveInput = true;
  private long lastPollNanos;
  private long lastInputNanos;
  private int busyPollCount;

  /**
   * With a {@code pollIntervalNanos} of 0, no input waits for a poll. See {@link NextStep} for
   * {@code maxWaitNanos}.
   */
  public ScheduledEventLoop(
      StepScheduler scheduler,
      Priority priority,
      LongSupplier pollIntervalNanos,
      LongSupplier maxWaitNanos) {
    super(scheduler::wakeIfNeeded);
    this.scheduler = scheduler;
    this.priority = priority;
    this.pollIntervalNanos = pollIntervalNanos;
    this.maxWaitNanos = maxWaitNanos;
  }

  /** Runs the loop as a task of {@code group} until its shutdown. */
  public void startLoop(TaskGroup group) {
    scheduler.getPoller().addDescriptor(descriptor, () -> mayHaveInput = true);
    var _ = scheduler.addTask(this, group);
  }

  /** Returns whether the loop only waits for input. Any thread may call it. */
  public boolean isIdle() {
    return isWatched && !hasWork() && !isRunning();
  }

  /** Any thread may call it. */
  public long getStepCount() {
    return stepCount.get();
  }

  /** Makes another poll follow the current one without an interval. */
  public void reportUnreadInput() {
    mayHaveInput = true;
  }

  @Override
  public boolean hasWork() {
    return mayHaveInput || hasTasks() || isShuttingDown();
  }

  @Override
  public @Nullable NextStep runStep() {
    enterLoop();
    try {
      if (isShuttingDown()) {
        scheduler.getPoller().removeDescriptor(descriptor);
        closeLoop();
        return null;
      }
      runTasks();
      long intervalNanos = pollIntervalNanos.getAsLong();
      if (mayHaveInput || (!isWatched && System.nanoTime() - getPollNanos(intervalNanos) >= 0)) {
        readInput(intervalNanos);
      }
      stepCount.setRelease(stepCount.getPlain() + 1);
      return planNextStep(intervalNanos);
    } finally {
      exitLoop();
    }
  }

  private void readInput(long intervalNanos) {
    lastPollNanos = System.nanoTime();
    boolean wasWatched = isWatched;
    isWatched = false;
    mayHaveInput = false;
    boolean hasInput = pollSockets() > 0;
    runTasks();
    // The polls of a saturated loop can be further apart than the timeout.
    if ((wasWatched || !hasInput) && lastPollNanos - lastInputNanos > IDLE_TIMEOUT_NANOS) {
      busyPollCount = 0;
    }
    if (hasInput) {
      busyPollCount = Math.min(busyPollCount + 1, MIN_BUSY_POLL_COUNT);
      lastInputNanos = lastPollNanos;
    }
    if (busyPollCount < MIN_BUSY_POLL_COUNT || intervalNanos == 0) {
      if (hasInput) {
        mayHaveInput = true;
      } else {
        isWatched = true;
        scheduler.getPoller().watchDescriptor(descriptor);
      }
    }
  }

  /** A poll may be early or late by a quarter, so the polls align with those of the protocol. */
  private long getPollNanos(long intervalNanos) {
    return lastPollNanos + intervalNanos * 3 / 4;
  }

  private NextStep planNextStep(long intervalNanos) {
    long timerNanos = computeTimerDelayNanos(MAX_STEP_INTERVAL_NANOS) + System.nanoTime();
    long slackNanos = 0;
    if (!isWatched) {
      timerNanos += Math.min(0, getPollNanos(intervalNanos) - timerNanos);
      slackNanos = intervalNanos / 2;
    }
    return new NextStep(
        priority,
        /* isLimited= */ !isWatched && busyPollCount == MIN_BUSY_POLL_COUNT,
        maxWaitNanos.getAsLong(),
        timerNanos,
        timerNanos + slackNanos);
  }
}
