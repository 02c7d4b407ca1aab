package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.scheduling.StepTask;
import com.nightjar.skyway.server.scheduling.TaskGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A task that holds a replica's state, and has a timer of a few milliseconds. An exception in any
 * such task stops all of them, and the node.
 */
abstract class CoreTask implements StepTask {
  private final String name;
  private final FailureLatch failure;
  private final AtomicLong stepCount = new AtomicLong();
  private volatile @Nullable CompletableFuture<?> completion;
  private volatile boolean isStopping;

  CoreTask(String name, FailureLatch failure) {
    this.name = name;
    this.failure = failure;
  }

  static StallDetector createStallDetector(
      String name, LongSupplier stepCount, BooleanSupplier isStarted) {
    return new StallDetector(
        "the " + name + " thread",
        stepCount,
        isStarted,
        Duration.ofSeconds(3),
        Duration.ofSeconds(120));
  }

  /** Runs one step of a task that has not stopped. */
  abstract NextStep runCoreStep();

  /** Runs in place of the last step. */
  void closeTask() {}

  final StallDetector createStallDetector() {
    return createStallDetector(name, stepCount::get, this::isRunning);
  }

  final boolean isRunning() {
    return completion instanceof CompletableFuture<?> end && !end.isDone();
  }

  final void startTask(StepScheduler scheduler, TaskGroup group) {
    completion = scheduler.addTask(this, group);
  }

  /** Makes the next step the last. */
  final void requestStop() {
    isStopping = true;
  }

  /** Waits for the last step. */
  final void stopTask() {
    requestStop();
    if (completion instanceof CompletableFuture<?> end) {
      end.join();
    }
  }

  /** Runs a callback from Netty, which would only log its exception and close the connection. */
  final void runGuarded(Runnable callback) {
    try {
      if (!isStopped()) {
        callback.run();
      }
    } catch (Throwable error) {
      reportFailure(error);
    }
  }

  @Override
  public final @Nullable NextStep runStep() {
    try {
      if (!isStopped()) {
        NextStep nextStep = runCoreStep();
        stepCount.setRelease(stepCount.getPlain() + 1);
        return nextStep;
      }
    } catch (Throwable error) {
      reportFailure(error);
    }
    closeTask();
    return null;
  }

  private boolean isStopped() {
    return isStopping || failure.hasFailed();
  }

  private void reportFailure(Throwable error) {
    failure.reportFailure("the " + name + " thread failed", error);
  }
}
