package com.nightjar.skyway.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.RequestException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The clock advances only by the work that a task states. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerPoolTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final WorkerPool pool = new WorkerPool("test", nowNanos::get);
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  @AfterEach
  void endTasks() {
    end.complete(true);
    pool.close();
  }

  @Test
  void runsTasksOfOtherAccountsWhileOneHasBlockedTheSharedThreads() {
    addBlockedTasks("heavy", 100);

    runTask("small", () -> {}).join();
    runTask(RequestContext.getUrgentAccount("heavy"), () -> {}).join();
    CompletableFuture.runAsync(() -> {}, pool).join();

    assertThat(end).isNotDone();
  }

  @Test
  void runsUrgentTaskWhileNewAccountsHaveBlockedAllOtherThreads() {
    IntStream.range(0, 8).forEach(index -> addBlockedTasks("heavy-" + index, 10));

    runTask(RequestContext.getUrgentAccount("small"), () -> {}).join();

    assertThat(end).isNotDone();
  }

  @Test
  void refusesOnlyTheAccountThatHasFilledItsShareOfTheQueue() {
    assertThatThrownBy(() -> addBlockedTasks("heavy", 10_000)).isInstanceOf(RequestException.class);

    runTask("small", () -> {}).join();
  }

  @Test
  void sharesAThreadByTimeAndNotByTasks() {
    // One shared thread remains, and so all later tasks run in turn.
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    addBlockedTasks("first", 1);
    var _ = runTask("second", start::join);
    addBlockedTasks("third", 1);
    List<String> accounts = new CopyOnWriteArrayList<>();
    CompletableFuture<?> lastTask = start;
    for (int index = 0; index < 100; index++) {
      lastTask = runTask("long", () -> recordWork(accounts, "long", 100));
      var _ = runTask("short", () -> recordWork(accounts, "short", 10));
    }

    start.complete(true);
    lastTask.join();

    assertThat(accounts.subList(0, 55)).filteredOn("long"::equals).hasSize(5);
  }

  private void recordWork(List<String> accounts, String account, long workMillis) {
    accounts.add(account);
    nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(workMillis));
  }

  private void addBlockedTasks(String account, int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      pool.getExecutor(account).execute(end::join);
    }
  }

  private CompletableFuture<?> runTask(String account, Runnable task) {
    return CompletableFuture.runAsync(task, pool.getExecutor(account));
  }
}
