package com.nightjar.skyway.simulator;

import java.util.ArrayDeque;

/** A thread of a node: it runs its tasks in order, unless it is stalled or stopped. */
final class SimulatedThread {
  private final EventLoop loop;
  private final Runnable afterBatch;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long stalledUntilMicros;
  private boolean isScheduled;
  private boolean isStopped;

  SimulatedThread(EventLoop loop, Runnable afterBatch) {
    this.loop = loop;
    this.afterBatch = afterBatch;
  }

  void postTask(Runnable task) {
    if (!isStopped) {
      tasks.addLast(task);
      wakeThread();
    }
  }

  /** Schedules a batch, even if no task is queued. */
  void wakeThread() {
    if (!isScheduled) {
      isScheduled = true;
      loop.scheduleTask(0, this::runTasks);
    }
  }

  /** Runs {@code task} now and again {@code intervalMicros} after each run. */
  void repeatTask(long intervalMicros, Runnable task) {
    postTask(() -> {
      task.run();
      loop.scheduleTask(intervalMicros, () -> repeatTask(intervalMicros, task));
    });
  }

  void stallFor(long durationMicros) {
    stalledUntilMicros = Math.max(stalledUntilMicros, loop.getNowMicros() + durationMicros);
  }

  void stopThread() {
    isStopped = true;
    tasks.clear();
  }

  private void runTasks() {
    if (loop.getNowMicros() < stalledUntilMicros) {
      loop.scheduleTask(stalledUntilMicros - loop.getNowMicros(), this::runTasks);
      return;
    }
    isScheduled = false;
    for (int count = tasks.size(); count > 0 && !isStopped; count--) {
      tasks.removeFirst().run();
    }
    if (!isStopped) {
      afterBatch.run();
    }
  }
}
