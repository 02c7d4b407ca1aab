package com.nightjar.skyway.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.nightjar.skyway.server.scheduling.StepTask.Priority;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class StepSchedulerTest {
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final StepScheduler scheduler = new StepScheduler((_, error) -> failures.add(error));
  private final TaskGroup group = new TaskGroup();
  private final CompletableFuture<Boolean> longStepEnd = new CompletableFuture<>();

  private final class QueueTask implements StepTask {
    final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
    final Semaphore finishedSteps = new Semaphore(0);
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private final Priority priority;
    private final long maxWaitNanos;
    private final long timerIntervalNanos;

    /** Returns after the task's first step. */
    QueueTask(Priority priority, long maxWaitNanos, long timerIntervalNanos) {
      this.priority = priority;
      this.maxWaitNanos = maxWaitNanos;
      this.timerIntervalNanos = timerIntervalNanos;
      var _ = scheduler.addTask(this, group);
      finishedSteps.acquireUninterruptibly();
    }

    @Override
    public boolean hasWork() {
      return !actions.isEmpty();
    }

    @Override
    public NextStep runStep() {
      assertThat(isRunning.getAndSet(true)).as("another step is running").isFalse();
      if (actions.poll() instanceof Runnable action) {
        action.run();
      }
      isRunning.set(false);
      finishedSteps.release();
      long timerNanos = System.nanoTime() + timerIntervalNanos;
      return new NextStep(priority, priority == Priority.API, maxWaitNanos, timerNanos, timerNanos);
    }

    /** Yields the thread that ran {@code action}. */
    CompletableFuture<Thread> submitAction(Runnable action) {
      CompletableFuture<Thread> thread =
          CompletableFuture.supplyAsync(
              () -> {
                action.run();
                return Thread.currentThread();
              },
              actions::add);
      scheduler.wakeIfNeeded();
      return thread;
    }

    /** Returns once a step runs that ends with the test. */
    void startLongStep() {
      CompletableFuture<Boolean> start = new CompletableFuture<>();
      var _ =
          submitAction(() -> {
            start.complete(true);
            longStepEnd.join();
          });
      start.join();
    }
  }

  @AfterEach
  void stopThreads() throws InterruptedException {
    longStepEnd.complete(true);
    scheduler.stopThreads();
    assertThat(failures).isEmpty();
  }

  @Test
  void interruptOfItsThreadClosesNoFileOfStep(@TempDir Path directory) throws IOException {
    QueueTask task = new QueueTask(Priority.NORMAL, HOUR_NANOS, HOUR_NANOS);
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("record"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      task.submitAction(
              () -> {
                Thread.currentThread().interrupt();
                assertThatCode(() -> channel.write(ByteBuffer.allocate(1)))
                    .doesNotThrowAnyException();
              })
          .join();

      assertThat(channel.size()).isEqualTo(1);
    }
  }

  @Test
  void runsConsumersOnTheirProducersThreadByPriority() {
    QueueTask producer = new QueueTask(Priority.NORMAL, HOUR_NANOS, HOUR_NANOS);
    List<QueueTask> consumers =
        List.of(
            new QueueTask(Priority.NORMAL, HOUR_NANOS, HOUR_NANOS),
            new QueueTask(Priority.API, HOUR_NANOS, HOUR_NANOS),
            new QueueTask(Priority.PROTOCOL, HOUR_NANOS, HOUR_NANOS));
    int sharedCount = 0;
    for (int round = 0; round < 100; round++) {
      List<Priority> order = new CopyOnWriteArrayList<>();
      List<CompletableFuture<Thread>> threads = new ArrayList<>();
      Runnable production =
          () ->
              consumers.forEach(consumer ->
                  threads.add(consumer.submitAction(() -> order.add(consumer.priority))));
      Thread thread = producer.submitAction(production).join();
      if (threads.stream().map(CompletableFuture::join).toList().stream().allMatch(thread::equals)
          && order.equals(List.of(Priority.PROTOCOL, Priority.API, Priority.NORMAL))) {
        sharedCount++;
      }
    }

    // A thread that has just started, or that the timer of each second wakes, takes waiting work.
    assertThat(sharedCount).isGreaterThan(80);
  }

  /** The protocol's polls send the watermarks. */
  @Test
  void keepsProtocolDeadlinesWhileAllOtherTasksAreInLongSteps() throws InterruptedException {
    QueueTask protocol = new QueueTask(Priority.PROTOCOL, 0, MILLISECOND_NANOS);
    for (int count = 0; count < 2 * Runtime.getRuntime().availableProcessors(); count++) {
      new QueueTask(Priority.ANSWERING, HOUR_NANOS, HOUR_NANOS).startLongStep();
    }

    protocol.finishedSteps.drainPermits();
    assertThat(protocol.finishedSteps.tryAcquire(300, 20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void wakesAnotherThreadForWorkThatHasWaited() {
    QueueTask task = new QueueTask(Priority.NORMAL, MILLISECOND_NANOS, HOUR_NANOS);
    new QueueTask(Priority.NORMAL, MILLISECOND_NANOS, HOUR_NANOS).startLongStep();
    AtomicBoolean isRunning = new AtomicBoolean();

    // Without these wake-ups, each action would wait for a second.
    for (int count = 0; count < 300; count++) {
      task.submitAction(() -> isRunning.set(true)).join();
      assertThat(isRunning.getAndSet(false)).isTrue();
    }
  }

  @Test
  void runsEachTaskOnOneThreadAtATime() {
    List<QueueTask> tasks =
        IntStream.range(0, 3).mapToObj(_ -> new QueueTask(Priority.NORMAL, 0, HOUR_NANOS)).toList();
    int[] counts = new int[tasks.size()];

    IntStream.range(0, 30_000)
        .parallel()
        .mapToObj(index -> tasks.get(index % 3).submitAction(() -> counts[index % 3]++))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(counts).containsOnly(10_000);
  }

  @Test
  void startsNoLimitedTaskWhileItsGroupIsAtTheLimit() throws InterruptedException {
    QueueTask limited = new QueueTask(Priority.API, 0, HOUR_NANOS);
    QueueTask unlimited = new QueueTask(Priority.NORMAL, 0, HOUR_NANOS);
    new QueueTask(Priority.API, 0, HOUR_NANOS).startLongStep();
    group.setMaxRunningCount(1);

    CompletableFuture<Thread> action = limited.submitAction(() -> {});
    unlimited.submitAction(() -> {}).join();
    Thread.sleep(50);

    assertThat(action).isNotDone();
    longStepEnd.complete(true);
    action.join();
  }

  @Test
  void countsRunningStepsButNoWaitsAsUtilization() throws InterruptedException {
    new QueueTask(Priority.NORMAL, 0, HOUR_NANOS).startLongStep();
    QueueTask spinning = new QueueTask(Priority.NORMAL, 0, HOUR_NANOS);
    do {
      scheduler.measureUtilization(group);
      Thread.sleep(50);
    } while (scheduler.measureUtilization(group) > 0);

    var _ =
        spinning.submitAction(() -> {
          while (!longStepEnd.isDone()) {
            Thread.onSpinWait();
          }
        });
    do {
      Thread.sleep(50);
    } while (scheduler.measureUtilization(group) < 0.05);
  }

  @Test
  void endsOnlyTheTaskThatFails() {
    QueueTask healthy = new QueueTask(Priority.NORMAL, 0, HOUR_NANOS);
    QueueTask failing = new QueueTask(Priority.NORMAL, 0, HOUR_NANOS);
    IllegalStateException error = new IllegalStateException("broken invariant");

    failing.actions.add(() -> {
      throw error;
    });
    do {
      healthy.submitAction(() -> {}).join();
    } while (failures.isEmpty());

    healthy.submitAction(() -> {}).join();
    assertThat(failures).containsExactly(error);
    failures.clear();
  }
}
