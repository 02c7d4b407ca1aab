package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.sequencer.Sequencer;
import com.nightjar.skyway.replication.PollIntervals;
import com.nightjar.skyway.replication.SyncRequest;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The thread of the {@link Sequencer} and the live connections. It sleeps, and polls its sockets,
 * queue and log on a {@link PollSchedule}. Only a sync that a peer's commit waits for wakes it, or
 * a proposal while it is idle or its commits have no slack. See journal/node-runtime.md and
 * journal/frame-pacing.md.
 */
final class ProtocolLoop {
  private static final int BULK_BYTES_PER_POLL = 256 << 10;

  /** A node that passes on its commits this often has no slack, and the CPU for more wake-ups. */
  private static final long MAX_URGENT_INTERVAL_MICROS = 1_000;

  private final LoadedReplica replica;
  private final Sequencer sequencer;
  private final PollSchedule schedule;
  private final Runnable workerWakeup;
  private final BulkInbox catchUpInbox = new BulkInbox();
  private final CoreThread thread;

  /** The parked thread, if a proposal should wake it. */
  private volatile @Nullable Thread wakeableThread;

  private boolean hasShardMessage;
  private long highestEntryPosition;
  private long reportedSequence;

  ProtocolLoop(
      LoadedReplica replica,
      long flushIntervalMicros,
      FailureLatch failure,
      Runnable workerWakeup) {
    this.replica = replica;
    this.sequencer = replica.sequencer();
    this.schedule =
        new PollSchedule(TimeUnit.MICROSECONDS.toNanos(flushIntervalMicros), System.nanoTime());
    this.workerWakeup = workerWakeup;
    this.thread = new CoreThread("protocol", failure, this::runPoll);
    replica.environment().setSequencerWakeup(this::wakeForProposal);
  }

  CoreThread getThread() {
    return thread;
  }

  BulkInbox getCatchUpInbox() {
    return catchUpInbox;
  }

  void handleMessage(int sourceNode, MessageCategory category, ByteBuffer payload) {
    if (category == MessageCategory.BULK) {
      schedule.recordActivity(System.nanoTime());
    }
    hasShardMessage |= category == MessageCategory.PROPOSAL;
    thread.runGuarded(() -> sequencer.receiveMessage(sourceNode, category, payload));
  }

  private void runPoll() {
    waitForPoll();
    replica
        .registry()
        .getLoads()
        .getMeter()
        .recordPollLateness(
            TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - schedule.getNextPollNanos()));
    boolean isFlushDue =
        schedule.startPoll(
            System.nanoTime(), TimeUnit.MICROSECONDS.toNanos(getPollIntervals().frameMicros()));
    thread.getEventLoop().runNow();
    catchUpInbox.deliverMessages(
        BULK_BYTES_PER_POLL,
        message -> handleMessage(message.sourceNode(), MessageCategory.BULK, message.payload()));
    // Earlier than the flush, because a peer's commit may wait for this sync.
    requestDueSync();
    handleQueuedMessages();
    if (highestEntryPosition != replica.registry().getHighestEntryPosition()) {
      highestEntryPosition = replica.registry().getHighestEntryPosition();
      schedule.recordActivity(System.nanoTime());
    }
    reportSyncedRecords();
    if (isFlushDue) {
      sequencer.flushOutput();
    } else {
      sequencer.flushUrgentOutput();
    }
    requestDueSync();
    // An idle worker's own timer is soon enough for watermarks.
    if (!schedule.isIdle() || hasShardMessage) {
      hasShardMessage = false;
      workerWakeup.run();
    }
    thread.getEventLoop().runNonBlockingTasks(0);
  }

  private PollIntervals getPollIntervals() {
    return replica.registry().getReport().replication().pollIntervals();
  }

  /** Returns whether there was any message. */
  private boolean handleQueuedMessages() {
    Queue<SequencerMessage> messages = replica.environment().getSequencerQueue();
    int messageCount = messages.size();
    for (int count = 0; count < messageCount; count++) {
      sequencer.handleMessage(messages.remove());
    }
    return messageCount > 0;
  }

  private void requestDueSync() {
    SyncRequest request = sequencer.pollSyncRequest();
    if (request != SyncRequest.NONE) {
      long sequence = replica.environment().getLog().requestSync();
      if (request == SyncRequest.URGENT) {
        replica.syncProgress().requestWakeup(sequence);
      }
    }
  }

  /** Sleeps until the next poll, and meanwhile sends urgent votes and entries. */
  private void waitForPoll() {
    while (!parkUntilPoll()) {
      reportSyncedRecords();
      if (handleQueuedMessages()) {
        sequencer.flushUrgentOutput();
      }
      thread.getEventLoop().runNonBlockingTasks(0);
    }
  }

  /** Returns false if the thread was woken before the poll is due. */
  private boolean parkUntilPoll() {
    boolean isUrgent = getPollIntervals().commitMicros() <= MAX_URGENT_INTERVAL_MICROS;
    wakeableThread = schedule.isIdle() || isUrgent ? Thread.currentThread() : null;
    LockSupport.parkNanos(schedule.getNextPollNanos() - System.nanoTime());
    if (schedule.isIdle() && wakeableThread == null) {
      schedule.recordActivity(System.nanoTime());
    }
    wakeableThread = null;
    return schedule.getNextPollNanos() - System.nanoTime() <= 0;
  }

  private void wakeForProposal() {
    Thread parkedThread = wakeableThread;
    if (parkedThread != null) {
      wakeableThread = null;
      LockSupport.unpark(parkedThread);
    }
  }

  private void reportSyncedRecords() {
    long syncedSequence = replica.syncProgress().getSyncedSequence();
    if (syncedSequence > reportedSequence) {
      reportedSequence = syncedSequence;
      sequencer.handleLogSynced(syncedSequence);
    }
  }
}
