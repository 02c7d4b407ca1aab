package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ResponseHandler;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Bounds the stack depth and the time that requests take in one step of a worker, by running the
 * rest of their work in later steps.
 */
final class TaskQueue {
  /** The wait of a delayed task. */
  static final long DELAY_MICROS = 5_000;

  /** An amendment's lookup, its submission and the lookup of its core fit in this depth. */
  private static final int MAX_NESTING_DEPTH = 4;

  private static final int MAX_TASKS_PER_STEP = 1024;
  private static final long MAX_STEP_MICROS = 5_000;
  private static final int MAX_TASK_COUNT = 65_536;

  /** A long task is followed by a pause of this many times its duration. */
  private static final int PAUSE_FACTOR = 3;

  private static final long LONG_TASK_TIMEOUT_MICROS = 4_000_000;

  private record DelayedTask(Runnable action, long dueMicros) {}

  private record LongTask(Runnable action, ResponseHandler<?> errorHandler, long deadlineMicros) {}

  private final LongSupplier clock;
  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private final ArrayDeque<DelayedTask> delayedTasks = new ArrayDeque<>();

  /** In the order of the operators' turns. No queue is empty. */
  private final SequencedMap<String, ArrayDeque<LongTask>> longTasksByOperator =
      new LinkedHashMap<>();

  private int nestingDepth;
  private boolean isRunningLongTask;
  private long pauseEndMicros = Long.MIN_VALUE;

  /** {@code clock} gives the monotonic time in microseconds. */
  TaskQueue(LongSupplier clock) {
    this.clock = clock;
  }

  /** Runs {@code task} at once, or queues it if too many calls of this method are on the stack. */
  void runNestedTask(Runnable task) {
    if (nestingDepth == MAX_NESTING_DEPTH) {
      addTask(task);
      return;
    }
    nestingDepth++;
    try {
      task.run();
    } finally {
      nestingDepth--;
    }
  }

  void addTask(Runnable task) {
    readyTasks.add(task);
  }

  void addDelayedTask(Runnable task) {
    delayedTasks.add(new DelayedTask(task, clock.getAsLong() + DELAY_MICROS));
  }

  /**
   * Runs a task that may take many milliseconds. Such tasks get a quarter of the thread, in which
   * operators take turns. One that waits too long is not run, and {@code errorHandler} gets 429.
   */
  void runLongTask(String operator, Runnable task, ResponseHandler<?> errorHandler) {
    long nowMicros = clock.getAsLong();
    if (isRunningLongTask) {
      task.run();
    } else if (longTasksByOperator.isEmpty() && nowMicros >= pauseEndMicros) {
      runAndPause(task);
    } else {
      longTasksByOperator
          .computeIfAbsent(operator, _ -> new ArrayDeque<>())
          .add(new LongTask(task, errorHandler, nowMicros + LONG_TASK_TIMEOUT_MICROS));
    }
  }

  /** Runs one step's share of the tasks that are due. */
  void runTasks() {
    long nowMicros = clock.getAsLong();
    while (!delayedTasks.isEmpty() && delayedTasks.getFirst().dueMicros() <= nowMicros) {
      readyTasks.add(delayedTasks.removeFirst().action());
    }
    for (int count = 0;
        count < MAX_TASKS_PER_STEP
            && !readyTasks.isEmpty()
            && (count == 0 || clock.getAsLong() - nowMicros < MAX_STEP_MICROS);
        count++) {
      readyTasks.removeFirst().run();
    }
    if (isLongTaskDue()) {
      runNextLongTask();
    }
  }

  /** Returns whether {@link #runTasks} should be called again without a wait. */
  boolean hasDueTask() {
    return !readyTasks.isEmpty() || isLongTaskDue();
  }

  /** Returns whether new requests must be refused. Started ones may still add tasks. */
  boolean isFull() {
    return readyTasks.size() + delayedTasks.size() >= MAX_TASK_COUNT;
  }

  int getCount() {
    return readyTasks.size()
        + delayedTasks.size()
        + longTasksByOperator.values().stream().mapToInt(ArrayDeque::size).sum();
  }

  private boolean isLongTaskDue() {
    return !longTasksByOperator.isEmpty() && clock.getAsLong() >= pauseEndMicros;
  }

  private void runNextLongTask() {
    Map.Entry<String, ArrayDeque<LongTask>> turn = longTasksByOperator.pollFirstEntry();
    LongTask task = turn.getValue().removeFirst();
    if (!turn.getValue().isEmpty()) {
      longTasksByOperator.putLast(turn.getKey(), turn.getValue());
    }
    if (clock.getAsLong() <= task.deadlineMicros()) {
      runAndPause(task.action());
    } else {
      task.errorHandler()
          .onError(
              new RequestException(
                  ErrorCode.OVERLOADED,
                  "too many plans with large targets in replaces wait for their check; the plan is not saved"));
    }
  }

  /** Up to one step's time of pauses is credited, so that short tasks wait for no timer. */
  private void runAndPause(Runnable task) {
    long startMicros = clock.getAsLong();
    isRunningLongTask = true;
    try {
      task.run();
    } finally {
      isRunningLongTask = false;
    }
    pauseEndMicros =
        Math.max(pauseEndMicros, startMicros - PAUSE_FACTOR * MAX_STEP_MICROS)
            + (1 + PAUSE_FACTOR) * (clock.getAsLong() - startMicros);
  }
}
