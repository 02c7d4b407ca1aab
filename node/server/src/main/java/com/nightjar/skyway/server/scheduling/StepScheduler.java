package com.nightjar.skyway.server.scheduling;

import com.nightjar.skyway.server.scheduling.StepTask.NextStep;
import com.nightjar.skyway.server.scheduling.StepTask.Priority;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs the steps of a node's tasks on as few threads as their load needs. A thread runs every task
 * that has work before it sleeps, so a step's output reaches its consumer without a wake-up.
 * Another thread wakes only for a deadline, or for work that has waited too long. There is a thread
 * for each task, so a long step delays no other task beyond that. See journal/run-to-completion.md.
 */
public final class StepScheduler {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long NO_TIME = Long.MIN_VALUE;
  private static final long MAX_SLEEP_NANOS = 1_000_000_000;

  private static final class TaskState {
    final int id;
    final StepTask task;
    final TaskGroup group;
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    NextStep nextStep;
    @Nullable StepThread runningThread;

    /** The time at which a thread first saw the task's present work or expired timer. */
    long waitStartNanos = NO_TIME;

    long cpuNanos;
    long sampleCpuNanos;

    TaskState(int id, StepTask task, TaskGroup group, long nowNanos) {
      this.id = id;
      this.task = task;
      this.group = group;
      nextStep = new NextStep(Priority.NORMAL, false, 0, nowNanos, nowNanos);
    }

    boolean canStart() {
      return runningThread == null
          && !(nextStep.isLimited() && group.runningCount >= group.getMaxRunningCount());
    }

    long getOrderNanos() {
      return waitStartNanos - nextStep.priority().bonusNanos;
    }

    long getWakeupNanos() {
      return waitStartNanos == NO_TIME
          ? nextStep.deadlineNanos()
          : waitStartNanos + nextStep.maxWaitNanos();
    }

    /** Includes the running step. */
    long measureCpuNanos() {
      return runningThread instanceof StepThread thread
          ? cpuNanos + THREADS.getThreadCpuTime(thread.threadId()) - thread.chargedCpuNanos
          : cpuNanos;
    }
  }

  private final class StepThread extends FastThreadLocalThread {
    /** The thread's CPU time at the end of its last step. */
    long chargedCpuNanos;

    StepThread(String name) {
      super(StepScheduler.this::runSteps, name);
    }

    StepScheduler getScheduler() {
      return StepScheduler.this;
    }

    /**
     * The thread belongs to no task, so an interrupt would close the file of whichever runs next.
     * See journal/bug-interrupt-ends-node.md.
     */
    @Override
    public void interrupt() {
      LoggerFactory.getLogger(StepScheduler.class)
          .warn("ignoring an interrupt of {}", getName(), new InterruptedException());
    }
  }

  private final Thread.UncaughtExceptionHandler failureHandler;
  private final AtomicInteger lastTaskId = new AtomicInteger();
  private final EventPoller poller = new EventPoller(this::recordTimerExpiry, this::recordWakeup);

  // This object's lock guards these, and the fields of the tasks' states and groups.
  private final List<TaskState> tasks = new ArrayList<>();
  private final List<StepThread> threads = new ArrayList<>();
  private int runningCount;
  private boolean isStopping;
  private @Nullable Thread timerThread;

  private volatile long timerNanos = NO_TIME;
  private volatile boolean isWakeupPending;

  /** {@code failureHandler} gets the exception of a step, which ends its task. */
  public StepScheduler(Thread.UncaughtExceptionHandler failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Starts to run {@code task}. The result completes after its last step. */
  public CompletableFuture<?> addTask(StepTask task, TaskGroup group) {
    TaskState state = new TaskState(lastTaskId.incrementAndGet(), task, group, System.nanoTime());
    synchronized (this) {
      if (isStopping) {
        throw new IllegalStateException("the scheduler has stopped");
      }
      tasks.add(state);
      if (threads.size() < tasks.size()) {
        StepThread thread = new StepThread("step-" + threads.size());
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler(failureHandler);
        threads.add(thread);
        thread.start();
      }
    }
    wakeIfNeeded();
    return state.completion;
  }

  /** Follows the queueing of work for a task. Within a step it does nothing, and may be omitted. */
  public void wakeIfNeeded() {
    if (Thread.currentThread() instanceof StepThread thread && thread.getScheduler() == this) {
      return;
    }
    synchronized (this) {
      long nowNanos = System.nanoTime();
      boolean isUnattended = findNextTask(nowNanos) != null && runningCount == 0;
      // Under the lock, because stopThreads closes the descriptor.
      if (!isStopping
          && (isUnattended ? requestWakeup() : scheduleWakeup(nowNanos, /* willSleep= */ false))) {
        poller.wakeThread();
      }
    }
  }

  /**
   * Returns the share of its available CPU time that the busiest task of {@code group}, or the
   * whole group, has used since the last call.
   */
  public synchronized double measureUtilization(TaskGroup group) {
    long totalNanos = 0;
    long busiestNanos = 0;
    for (TaskState state : tasks) {
      if (state.group.equals(group)) {
        long cpuNanos = state.measureCpuNanos();
        totalNanos += cpuNanos - state.sampleCpuNanos;
        busiestNanos = Math.max(busiestNanos, cpuNanos - state.sampleCpuNanos);
        state.sampleCpuNanos = cpuNanos;
      }
    }
    long nowNanos = System.nanoTime();
    double intervalNanos = (double) Math.max(1, nowNanos - group.sampleNanos);
    group.sampleNanos = nowNanos;
    long usedNanos = Math.max(busiestNanos, totalNanos / group.getMaxRunningCount());
    return Math.min((double) usedNanos / intervalNanos, 1);
  }

  /** Returns each task's CPU time so far, by an id that no later task gets. */
  public synchronized Map<Integer, Long> measureCpuNanosByTask() {
    return tasks.stream().collect(Collectors.toMap(state -> state.id, TaskState::measureCpuNanos));
  }

  /** Waits for the running steps, and starts no others. A second call has no effect. */
  public void stopThreads() throws InterruptedException {
    synchronized (this) {
      if (isStopping) {
        return;
      }
      isStopping = true;
    }
    poller.wakeThread();
    for (StepThread thread : threads) {
      thread.join();
    }
    poller.close();
  }

  EventPoller getPoller() {
    return poller;
  }

  private void runSteps() {
    StepThread thread = (StepThread) Thread.currentThread();
    // Netty's allocator keeps buffers only for threads that have an executor.
    ThreadExecutorMap.setCurrentExecutor(GlobalEventExecutor.INSTANCE);
    MemorySegment eventBuffer = EventPoller.createEventBuffer();
    TaskState state = null;
    NextStep nextStep = null;
    while (true) {
      long cpuNanos = state == null ? 0 : THREADS.getCurrentThreadCpuTime();
      TaskState endedState = nextStep == null ? state : null;
      boolean isLastRound;
      boolean needsThread;
      synchronized (this) {
        if (state != null) {
          finishStep(state, nextStep, thread, cpuNanos);
        }
        long nowNanos = System.nanoTime();
        isLastRound = isStopping;
        state = isLastRound ? null : findNextTask(nowNanos);
        if (state != null) {
          startStep(state, thread);
        }
        needsThread = isLastRound || scheduleWakeup(nowNanos, /* willSleep= */ state == null);
      }
      if (needsThread) {
        poller.wakeThread();
      }
      if (endedState != null) {
        endedState.completion.complete(true);
      }
      if (isLastRound) {
        return;
      } else if (state == null) {
        poller.waitForEvent(eventBuffer);
      } else {
        nextStep = runStep(state.task);
      }
    }
  }

  private @Nullable NextStep runStep(StepTask task) {
    try {
      return task.runStep();
    } catch (Throwable error) {
      failureHandler.uncaughtException(Thread.currentThread(), error);
      return null;
    }
  }

  /** Also starts the waits of tasks with new work. */
  private @Nullable TaskState findNextTask(long nowNanos) {
    TaskState next = null;
    for (int index = 0; index < tasks.size(); index++) {
      TaskState state = tasks.get(index);
      if (state.runningThread == null
          && state.waitStartNanos == NO_TIME
          && (nowNanos - state.nextStep.timerNanos() >= 0 || state.task.hasWork())) {
        state.waitStartNanos = nowNanos;
      }
      if (state.waitStartNanos != NO_TIME
          && state.canStart()
          && (next == null || state.getOrderNanos() - next.getOrderNanos() < 0)) {
        next = state;
      }
    }
    return next;
  }

  private void startStep(TaskState state, StepThread thread) {
    state.runningThread = thread;
    state.waitStartNanos = NO_TIME;
    state.group.runningCount++;
    runningCount++;
  }

  private void finishStep(
      TaskState state, @Nullable NextStep nextStep, StepThread thread, long cpuNanos) {
    state.cpuNanos += cpuNanos - thread.chargedCpuNanos;
    thread.chargedCpuNanos = cpuNanos;
    state.runningThread = null;
    state.group.runningCount--;
    runningCount--;
    if (nextStep == null) {
      tasks.remove(state);
    } else {
      state.nextStep = nextStep;
    }
  }

  /** Sets the timer for the next thread, or returns true if the caller must wake one now. */
  private boolean scheduleWakeup(long nowNanos, boolean willSleep) {
    long wakeupNanos = nowNanos + MAX_SLEEP_NANOS;
    for (int index = 0; index < tasks.size(); index++) {
      TaskState state = tasks.get(index);
      if (state.canStart() && state.getWakeupNanos() - wakeupNanos < 0) {
        wakeupNanos = state.getWakeupNanos();
      }
    }
    if (wakeupNanos - nowNanos <= 0) {
      return requestWakeup();
    }
    // The timer interrupts the processor that set it, and the thread that slept last gets the
    // event.
    // If that thread slept elsewhere, two halted processors would wake in series.
    if (wakeupNanos != timerNanos || (willSleep && !Thread.currentThread().equals(timerThread))) {
      timerNanos = wakeupNanos;
      timerThread = Thread.currentThread();
      poller.setTimer(wakeupNanos - nowNanos);
    }
    return false;
  }

  /** Returns false if a thread is already waking. That thread then sets the timer. */
  private boolean requestWakeup() {
    boolean wasPending = isWakeupPending;
    isWakeupPending = true;
    return !wasPending;
  }

  private void recordTimerExpiry() {
    timerNanos = NO_TIME;
  }

  private void recordWakeup() {
    isWakeupPending = false;
  }
}
