package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.worker.Worker;
import com.nightjar.skyway.replica.worker.WorkerInbox;
import java.util.concurrent.TimeUnit;
import org.jctools.queues.MpscArrayQueue;

/** One {@link Worker} and its queues. The sender of a message wakes a thread after its own step. */
final class WorkerTask implements StepScheduler.Task {
  static final int MAX_QUEUED_REQUEST_COUNT = 16_384;

  private static final int MAX_REQUESTS_PER_STEP = 2_048;
  private static final int BATCH_BYTES_PER_STEP = 1 << 20;

  /** A step takes requests for at most this long. */
  private static final long MAX_INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Worker worker;
  private final WorkerInbox inbox;
  private final MpscArrayQueue<WorkerMessage> requests =
      new MpscArrayQueue<>(MAX_QUEUED_REQUEST_COUNT);

  private final BulkInbox snapshotInbox = new BulkInbox();
  private final StepListener listener;
  private volatile boolean hasDeferredWork;

  /** What follows the phases of a step, within that step. */
  interface StepListener {
    void onVerdictsSent();

    void onStepEnd(WorkerTask task);
  }

  WorkerTask(Worker worker, WorkerInbox inbox, StepListener listener) {
    this.worker = worker;
    this.inbox = inbox;
    this.listener = listener;
  }

  /** Queues a client's request, or returns false if the queue is full. Any thread may call it. */
  boolean offerRequest(WorkerMessage.ClientRequest request) {
    return requests.offer(request);
  }

  /** Returns the queue of other nodes' snapshot batches for {@link Worker#receiveBatch}. */
  BulkInbox getSnapshotInbox() {
    return snapshotInbox;
  }

  @Override
  public boolean hasWork() {
    return hasDeferredWork
        || inbox.hasDeliverableMessage()
        || !requests.isEmpty()
        || !snapshotInbox.isEmpty();
  }

  @Override
  public boolean runStep() {

    inbox.deliverMessages(worker::handleMessage);
    processRequests();
    boolean hasAnswered = worker.decidePlans();
    if (hasAnswered) {
      listener.onVerdictsSent();
    }
    worker.flushOutput();
    inbox.setBacklogFull(worker.isBacklogFull());
    snapshotInbox.deliverMessages(BATCH_BYTES_PER_STEP, this::receiveBatch);
    hasDeferredWork = worker.hasDeferredWork();
    listener.onStepEnd(this);
    return hasAnswered;
  }

  private void receiveBatch(BulkInbox.Message message) {
    worker.receiveBatch(message.sourceNode(), message.payload().array());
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
