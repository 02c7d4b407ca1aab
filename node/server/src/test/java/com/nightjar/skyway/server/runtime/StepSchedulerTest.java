package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class StepSchedulerTest {
  private static final class QueueTask implements StepScheduler.Task {
    final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
    final Semaphore finishedSteps = new Semaphore(0);
    private final AtomicBoolean isRunning = new AtomicBoolean();

    @Override
    public boolean hasWork() {
      return !actions.isEmpty();
    }

    @Override
    public boolean runStep() {
      assertThat(isRunning.getAndSet(true)).as("another step is running").isFalse();
      if (actions.poll() instanceof Runnable action) {
        action.run();
      }
      isRunning.set(false);
      finishedSteps.release();
      return false;
    }
  }

  private final FailureLatch failure = new FailureLatch();
  private final List<QueueTask> tasks = List.of(new QueueTask(), new QueueTask(), new QueueTask());
  private volatile long maxWaitNanos = Long.MAX_VALUE;
  private final StepScheduler scheduler =
      new StepScheduler(tasks, List.of("first", "second", "third"), () -> maxWaitNanos, failure);

  @BeforeEach
  void startThreads() {
    scheduler.listThreads().forEach(CoreThread::startThread);
  }

  @AfterEach
  void stopThreads() throws InterruptedException {
    for (CoreThread thread : scheduler.listThreads()) {
      thread.stopThread();
    }
    assertThat(failure.hasFailed()).isFalse();
  }

  @Test
  void runsShortStepsOfAllTasksOnFirstThread() throws InterruptedException {
    int firstThreadCount = 0;
    for (int index = 0; index < 100; index++) {
      Thread.sleep(10);
      firstThreadCount +=
          submitAction(index % tasks.size(), () -> {}).join().equals("first") ? 1 : 0;
    }

    // The other threads take work that they find after their timeouts.
    assertThat(firstThreadCount).isGreaterThan(80);
  }

  @Test
  void runsOtherTasksDuringLongStep() throws InterruptedException {
    maxWaitNanos = 1_000_000;
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<String> longStep =
        submitAction(
            0,
            () -> {
              start.complete(true);
              end.join();
            });
    start.join();

    // Without wake-ups, the threads' timeouts alone would exceed that of the test.
    for (int count = 0; count < 400; count++) {
      CompletableFuture<String> shortStep = submitAction(1, () -> {});
      do {
        Thread.sleep(1);
        scheduler.wakeIfNeeded();
      } while (!shortStep.isDone());
    }

    assertThat(longStep).isNotDone();
    end.complete(true);
  }

  @Test
  void runsEachTaskOnOneThreadAtATime() {
    maxWaitNanos = 0;
    int[] counts = new int[tasks.size()];

    IntStream.range(0, 30_000)
        .parallel()
        .mapToObj(
            index -> submitAction(index % counts.length, () -> counts[index % counts.length]++))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(counts).containsOnly(10_000);
  }

  @Test
  void runsTimersOfTasksWithoutWork() throws InterruptedException {
    for (QueueTask task : tasks) {
      assertThat(task.finishedSteps.tryAcquire(100, 15, TimeUnit.SECONDS)).isTrue();
    }
  }

  /** Yields the name of the thread that ran {@code action}. */
  private CompletableFuture<String> submitAction(int taskIndex, Runnable action) {
    CompletableFuture<String> threadName =
        CompletableFuture.supplyAsync(
            () -> {
              action.run();
              return Thread.currentThread().getName();
            },
            tasks.get(taskIndex).actions::add);
    scheduler.wakeIfNeeded();
    return threadName;
  }
}
