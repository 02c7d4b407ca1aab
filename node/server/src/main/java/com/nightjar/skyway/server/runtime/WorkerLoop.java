package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.worker.Worker;
import com.nightjar.skyway.replica.worker.WorkerInbox;
import java.util.concurrent.TimeUnit;
import org.jctools.queues.MpscArrayQueue;

/**
 * The thread of one {@link Worker}. A message on one of its sockets wakes it at once. Queued
 * messages wake it at the end of the sender's step.
 */
final class WorkerLoop {
  static final int MAX_QUEUED_REQUEST_COUNT = 16_384;

  private static final long MAX_WAIT_NANOS =
      TimeUnit.MICROSECONDS.toNanos(Worker.MAX_FLUSH_INTERVAL_MICROS);

  private static final int MAX_REQUESTS_PER_STEP = 2_048;

  /** A step takes requests for at most this long. */
  private static final long MAX_INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Worker worker;
  private final WorkerInbox inbox;
  private final MpscArrayQueue<WorkerMessage> requests =
      new MpscArrayQueue<>(MAX_QUEUED_REQUEST_COUNT);
  private final StepListener listener;
  private final CoreThread thread;

  /** What follows the phases of a step, on the worker's thread. */
  interface StepListener {
    void onVerdictsSent();

    void onStepEnd(WorkerLoop loop);
  }

  WorkerLoop(
      String threadName,
      Worker worker,
      WorkerInbox inbox,
      StepListener listener,
      FailureLatch failure) {
    this.worker = worker;
    this.inbox = inbox;
    this.listener = listener;
    this.thread = new CoreThread(threadName, failure, this::runStep);
  }

  CoreThread getThread() {
    return thread;
  }

  /** Queues a client's request, or returns false if the queue is full. Any thread may call it. */
  boolean offerRequest(WorkerMessage.ClientRequest request) {
    return requests.offer(request);
  }

  /** Wakes the thread if work is queued. A call just before it sleeps is lost, so calls repeat. */
  void wakeIfNeeded() {
    if (hasQueuedWork()) {
      thread.getEventLoop().wakeup();
    }
  }

  private boolean hasQueuedWork() {
    return inbox.hasDeliverableMessage() || !requests.isEmpty();
  }

  private void runStep() {
    if (hasQueuedWork() || worker.hasDeferredWork()) {
      thread.getEventLoop().runNow();
    } else {
      thread.getEventLoop().run(MAX_WAIT_NANOS);
    }
    thread.runGuarded(this::processInputs);
    thread.getEventLoop().runNonBlockingTasks(0);
  }

  private void processInputs() {
    inbox.deliverMessages(worker::handleMessage);
    processRequests();
    if (worker.decidePlans()) {
      listener.onVerdictsSent();
    }
    worker.flushOutput();
    listener.onStepEnd(this);
  }

  private void processRequests() {
    long startNanos = System.nanoTime();
    for (int count = 0; count < MAX_REQUESTS_PER_STEP; count++) {
      WorkerMessage request = requests.relaxedPoll();
      if (request == null) {
        return;
      }
      worker.handleMessage(request);
      if (System.nanoTime() - startNanos > MAX_INPUT_NANOS) {
        return;
      }
    }
  }
}
