package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.scheduling.TaskGroup;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CoreTaskTest {
  private final FailureLatch failure = new FailureLatch();

  private final class TimerTask extends CoreTask {
    final CountDownLatch closed = new CountDownLatch(1);
    private final Runnable step;

    TimerTask(String name, Runnable step) {
      super(name, failure);
      this.step = step;
    }

    @Override
    public boolean hasWork() {
      return false;
    }

    @Override
    NextStep runCoreStep() {
      step.run();
      long timerNanos = System.nanoTime() + 1_000_000;
      return new NextStep(Priority.NORMAL, /* isLimited= */ false, 0, timerNanos, timerNanos);
    }

    @Override
    void closeTask() {
      closed.countDown();
    }
  }

  @Test
  void exceptionInOneTaskStopsTheOthers() throws InterruptedException {
    StepScheduler scheduler = new StepScheduler(failure);
    TimerTask healthy = new TimerTask("executor", () -> {});
    healthy.startTask(scheduler, new TaskGroup());
    new TimerTask("protocol", CoreTaskTest::violateInvariant).startTask(scheduler, new TaskGroup());
    assertThat(failure.waitForFailure())
        .hasMessageContainingAll("the protocol thread failed", "broken invariant");
    healthy.closed.await();
    scheduler.stopThreads();
  }

  @Test
  void runsNoCallbackAfterOneHasFailed() {
    TimerTask task = new TimerTask("protocol", () -> {});
    AtomicBoolean hasRun = new AtomicBoolean();
    task.runGuarded(CoreTaskTest::violateInvariant);
    task.runGuarded(() -> hasRun.set(true));
    assertThat(failure.hasFailed()).isTrue();
    assertThat(hasRun).isFalse();
  }

  private static void violateInvariant() {
    throw new IllegalStateException("broken invariant");
  }
}
