package com.nightjar.skyway.server.scheduling;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A task that is repeated even after it has failed. An executor alone would silently stop it. */
public interface PeriodicTask {
  void runOnce() throws IOException;

  /** Starts {@code task} now, and logs its failures. */
  static void startTask(ScheduledExecutorService thread, Duration interval, PeriodicTask task) {
    Logger logger = LoggerFactory.getLogger(PeriodicTask.class);
    startTask(
        thread,
        interval,
        task,
        logger,
        (_, error) -> logger.error("a periodic task failed", error));
  }

  /** The first of successive exceptions is logged. {@code errorHandler} gets each {@link Error}. */
  static void startTask(
      ScheduledExecutorService thread,
      Duration interval,
      PeriodicTask task,
      Logger logger,
      Thread.UncaughtExceptionHandler errorHandler) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          try {
            task.runOnce();
            hasFailed.set(false);
          } catch (IOException | RuntimeException exception) {
            if (!hasFailed.getAndSet(true)) {
              logger.warn("a periodic check failed", exception);
            }
          } catch (Error error) {
            errorHandler.uncaughtException(Thread.currentThread(), error);
          }
        };
    var _ =
        thread.scheduleWithFixedDelay(guardedTask, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
  }
}
