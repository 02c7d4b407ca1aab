package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Threads for work that would stall an event loop. The accounts share two of them by start-time
 * fair queueing of their measured time. A task is not preempted, so an account that has used little
 * also has a reserved thread: there is one for urgent accounts, and one for the others.
 *
 * <p>A full queue raises {@link ErrorCode#OVERLOADED}, which promises that nothing was saved: never
 * use it after a submission. It is thread-safe.
 */
public final class WorkerPool implements Workers, Executor, AutoCloseable {
  private static final int SHARED_THREAD_COUNT = 2;

  /** An account may queue as many tasks as remain free. */
  private static final int MAX_QUEUED_TASK_COUNT = 16_384;

  /** An account may use a reserved thread while it works for one part in this many of the time. */
  private static final int RESERVE_SHARE_DIVISOR = 20;

  /** It saves up that share of this much idle time, and repays an excess within this time. */
  private static final long USAGE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int REMOVAL_INTERVAL_TASK_COUNT = 4096;

  /** The account of the tasks that {@link #execute} gets: the node's monitoring and control. */
  private static final String NODE_ACCOUNT =
      RequestContext.getUrgentAccount(ReadScheduler.NODE_ACCOUNT);

  private final class Account {
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>(0);
    final Lane reservedLane;
    int runningCount;
    long finishTag;
    long reserveDueNanos = clock.getAsLong() - USAGE_WINDOW_NANOS;

    // The key in the shared lane.
    long startTag;
    long sequenceNumber;

    Account(String name) {
      reservedLane = RequestContext.isUrgentAccount(name) ? urgentLane : ordinaryLane;
    }
  }

  /** Threads, and the accounts whose next task they may run. */
  private static final class Lane {
    final SequencedSet<Account> accounts;
    int idleThreadCount;

    Lane(int threadCount, SequencedSet<Account> accounts) {
      this.accounts = accounts;
      idleThreadCount = threadCount;
    }
  }

  private final Lane sharedLane =
      new Lane(
          SHARED_THREAD_COUNT,
          new TreeSet<>(
              Comparator.<Account>comparingLong(account -> account.startTag)
                  .thenComparingLong(account -> account.sequenceNumber)));
  private final Lane urgentLane = new Lane(1, new LinkedHashSet<>());
  private final Lane ordinaryLane = new Lane(1, new LinkedHashSet<>());
  private final List<Lane> lanes = List.of(sharedLane, urgentLane, ordinaryLane);
  private final Map<String, Account> accountByName = new HashMap<>();
  private final String name;
  private final ExecutorService threads;
  private final LongSupplier clock;
  private long virtualTime;
  private long lastSequenceNumber;
  private long submittedCount;
  private int queuedCount;

  public WorkerPool(String name) {
    this(name, System::nanoTime);
  }

  /** {@code clock} gives the time in nanoseconds. */
  WorkerPool(String name, LongSupplier clock) {
    this.name = name;
    this.clock = clock;
    threads =
        Executors.newFixedThreadPool(
            lanes.stream().mapToInt(lane -> lane.idleThreadCount).sum(),
            new DefaultThreadFactory(name, true));
  }

  @Override
  public Executor getExecutor(String account) {
    return task -> addTask(account, task);
  }

  @Override
  public void execute(Runnable task) {
    addTask(NODE_ACCOUNT, task);
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }

  private synchronized void addTask(String accountName, Runnable task) {
    if (++submittedCount % REMOVAL_INTERVAL_TASK_COUNT == 0) {
      accountByName.values().removeIf(this::isIdle);
    }
    Account account = accountByName.computeIfAbsent(accountName, Account::new);
    if (threads.isShutdown()
        || account.tasks.size() > Math.max(0, MAX_QUEUED_TASK_COUNT - queuedCount)) {
      throw new RequestException(
          ErrorCode.OVERLOADED, "the operator's share of the queue of " + name + " is full");
    }
    queuedCount++;
    account.tasks.add(task);
    if (account.tasks.size() == 1) {
      scheduleAccount(account);
    }
    startTasks();
  }

  private boolean isIdle(Account account) {
    return account.tasks.isEmpty()
        && account.runningCount == 0
        && clock.getAsLong() - account.reserveDueNanos >= USAGE_WINDOW_NANOS;
  }

  /** Follows each change of the account's tasks or usage. */
  private void scheduleAccount(Account account) {
    sharedLane.accounts.remove(account);
    account.reservedLane.accounts.remove(account);
    if (account.tasks.isEmpty()) {
      return;
    }
    account.startTag = Math.max(account.finishTag, virtualTime);
    account.sequenceNumber = ++lastSequenceNumber;
    sharedLane.accounts.add(account);
    if (account.runningCount == 0 && clock.getAsLong() - account.reserveDueNanos >= 0) {
      account.reservedLane.accounts.add(account);
    }
  }

  private void startTasks() {
    for (Lane lane : lanes) {
      while (lane.idleThreadCount > 0 && !lane.accounts.isEmpty() && !threads.isShutdown()) {
        Account account = lane.accounts.getFirst();
        Runnable task = account.tasks.remove();
        if (lane == sharedLane) {
          virtualTime = Math.max(virtualTime, account.startTag);
        }
        account.finishTag = account.startTag;
        account.runningCount++;
        lane.idleThreadCount--;
        queuedCount--;
        scheduleAccount(account);
        threads.execute(() -> runTask(lane, account, task));
      }
    }
  }

  private void runTask(Lane lane, Account account, Runnable task) {
    long startNanos = clock.getAsLong();
    try {
      task.run();
    } finally {
      finishTask(lane, account, clock.getAsLong() - startNanos);
    }
  }

  private synchronized void finishTask(Lane lane, Account account, long workNanos) {
    long nowNanos = clock.getAsLong();
    account.reserveDueNanos =
        nowNanos
            + Math.min(
                USAGE_WINDOW_NANOS,
                Math.max(account.reserveDueNanos - nowNanos, -USAGE_WINDOW_NANOS)
                    + RESERVE_SHARE_DIVISOR * workNanos);
    account.finishTag +=
        account.reservedLane == urgentLane ? workNanos / RequestContext.URGENT_WEIGHT : workNanos;
    account.runningCount--;
    lane.idleThreadCount++;
    scheduleAccount(account);
    startTasks();
  }
}
