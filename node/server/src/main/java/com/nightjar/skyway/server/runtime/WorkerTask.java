package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.worker.Worker;
import com.nightjar.skyway.replica.worker.WorkerInbox;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jctools.queues.MpscArrayQueue;

/** One {@link Worker} and its queues. */
final class WorkerTask extends CoreTask {
  static final int MAX_QUEUED_REQUEST_COUNT = 16_384;

  private static final int MAX_REQUESTS_PER_STEP = 2_048;
  private static final int BATCH_BYTES_PER_STEP = 1 << 20;

  /** A step takes requests for at most this long. */
  private static final long MAX_INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long TIMER_INTERVAL_NANOS =
      TimeUnit.MICROSECONDS.toNanos(Worker.MAX_FLUSH_INTERVAL_MICROS) * 4 / 5;

  /** The timers then share the wake-ups of an idle protocol's polls. */
  private static final long TIMER_SLACK_NANOS = PollSchedule.IDLE_INTERVAL_NANOS * 5 / 4;

  private final Worker worker;
  private final WorkerInbox inbox;
  private final MpscArrayQueue<WorkerMessage> requests =
      new MpscArrayQueue<>(MAX_QUEUED_REQUEST_COUNT);

  private final BulkInbox snapshotInbox = new BulkInbox();
  private final LongSupplier maxWaitNanos;
  private final Runnable onStepEnd;
  private boolean hasDeferredWork;

  /** {@code onStepEnd} runs within each step. See {@link NextStep} for {@code maxWaitNanos}. */
  WorkerTask(
      String name,
      Worker worker,
      WorkerInbox inbox,
      FailureLatch failure,
      LongSupplier maxWaitNanos,
      Runnable onStepEnd) {
    super(name, failure);
    this.worker = worker;
    this.inbox = inbox;
    this.maxWaitNanos = maxWaitNanos;
    this.onStepEnd = onStepEnd;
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
  NextStep runCoreStep() {
    long timerNanos = System.nanoTime() + TIMER_INTERVAL_NANOS;
    inbox.deliverMessages(worker::handleMessage);
    processRequests();
    boolean hasAnswered = worker.decidePlans();
    worker.flushOutput();
    inbox.setBacklogFull(worker.isBacklogFull());
    snapshotInbox.deliverMessages(BATCH_BYTES_PER_STEP, this::receiveBatch);
    hasDeferredWork = worker.hasDeferredWork();
    onStepEnd.run();
    return new NextStep(
        hasAnswered ? Priority.ANSWERING : Priority.NORMAL,
        /* isLimited= */ false,
        maxWaitNanos.getAsLong(),
        timerNanos,
        timerNanos + TIMER_SLACK_NANOS);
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
