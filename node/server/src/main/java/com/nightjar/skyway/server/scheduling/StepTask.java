package com.nightjar.skyway.server.scheduling;

import org.jspecify.annotations.Nullable;

/** Single-threaded state. Each of its steps happens before the next, on any thread. */
public interface StepTask {
  /** Any thread may call it between two steps. It must not block. */
  boolean hasWork();

  /** Returns null if this step was the last. */
  @Nullable NextStep runStep();

  /** The order of waiting tasks is that of their waits, each extended by {@code bonusNanos}. */
  enum Priority {
    /** Other nodes wait for it. */
    PROTOCOL(2_000_000_000),

    /** It writes answers, and reads the requests that the partitions' next steps will take. */
    API(100_000_000),

    /** It has just answered clients, and most of a node's requests are for one area. */
    ANSWERING(500_000),
    NORMAL(0);

    final long bonusNanos;

    Priority(long bonusNanos) {
      this.bonusNanos = bonusNanos;
    }
  }

  /**
   * When a task runs again. Times are those of {@link System#nanoTime}.
   *
   * @param isLimited whether it waits while its {@link TaskGroup} is at its limit
   * @param maxWaitNanos how long its work waits for the running threads before another is woken
   * @param timerNanos the time from which a thread that is awake runs it even without work
   * @param deadlineNanos the time at which a thread is woken for that timer
   */
  record NextStep(
      Priority priority,
      boolean isLimited,
      long maxWaitNanos,
      long timerNanos,
      long deadlineNanos) {}
}
