package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Threads for work that would stall an event loop. A full queue raises {@link
 * ErrorCode#OVERLOADED}, which promises that nothing was saved: never use it after a submission.
 */
public final class WorkerPool implements Executor, AutoCloseable {
  private static final int THREAD_COUNT = 2;
  private static final int MAX_QUEUED_TASK_COUNT = 8192;

  private final ThreadPoolExecutor threads;

  public WorkerPool(String name) {
    threads =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_TASK_COUNT),
            new DefaultThreadFactory(name, true),
            (_, _) -> {
              throw new RequestException(ErrorCode.OVERLOADED, "the queue of " + name + " is full");
            });
  }

  /** Calls {@code operation} on a worker, and returns its result. */
  public <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, this).thenCompose(Function.identity());
  }

  @Override
  public void execute(Runnable task) {
    threads.execute(task);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
