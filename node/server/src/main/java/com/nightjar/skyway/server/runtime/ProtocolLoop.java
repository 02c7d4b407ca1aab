package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.sequencer.Sequencer;
import com.nightjar.skyway.replication.PollIntervals;
import com.nightjar.skyway.replication.SyncRequest;
import com.nightjar.skyway.server.scheduling.StepEventLoop;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The task of the {@link Sequencer} and the live connections. It polls its sockets, queue and log
 * on a {@link PollSchedule}. Between polls it runs only for a sync that a peer's commit waits for,
 * or for a proposal while it is idle or its commits have no slack. It never waits for a running
 * thread. See journal/run-to-completion.md and journal/frame-pacing.md.
 */
final class ProtocolLoop extends CoreTask {
  private static final int BULK_BYTES_PER_POLL = 256 << 10;

  /** A node that passes on its commits this often has no slack, and the CPU for more wake-ups. */
  private static final long MAX_URGENT_INTERVAL_MICROS = 1_000;

  private final LoadedReplica replica;
  private final Sequencer sequencer;
  private final PollSchedule schedule;
  private final BulkInbox catchUpInbox = new BulkInbox();

  /** Other threads' tasks wait for the next poll. */
  private final StepEventLoop eventLoop = new StepEventLoop(() -> {});

  private volatile boolean hasProposal;
  private boolean stampsAtOnce;
  private long highestEntryPosition;
  private long reportedSequence;

  ProtocolLoop(
      LoadedReplica replica,
      long flushIntervalMicros,
      FailureLatch failure,
      StepScheduler scheduler) {
    super("protocol", failure);
    this.replica = replica;
    this.sequencer = replica.sequencer();
    this.schedule =
        new PollSchedule(TimeUnit.MICROSECONDS.toNanos(flushIntervalMicros), System.nanoTime());
    replica.environment().setProposalListener(() -> hasProposal = true);
    replica.syncProgress().setWakeup(scheduler::wakeIfNeeded);
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  BulkInbox getCatchUpInbox() {
    return catchUpInbox;
  }

  void handleMessage(int sourceNode, MessageCategory category, ByteBuffer payload) {
    if (category == MessageCategory.BULK) {
      schedule.recordActivity(System.nanoTime());
    }
    runGuarded(() -> sequencer.receiveMessage(sourceNode, category, payload));
  }

  @Override
  public boolean hasWork() {
    return (hasProposal && stampsAtOnce) || replica.syncProgress().hasAwaitedSync(reportedSequence);
  }

  @Override
  NextStep runCoreStep() {
    eventLoop.enterLoop();
    if (hasProposal) {
      hasProposal = false;
      schedule.recordActivity(System.nanoTime());
    }
    if (schedule.getNextPollNanos() - System.nanoTime() <= 0) {
      runPoll();
    } else {
      sendUrgentOutput();
    }
    eventLoop.runTasks();
    eventLoop.exitLoop();
    stampsAtOnce =
        schedule.isIdle() || getPollIntervals().commitMicros() <= MAX_URGENT_INTERVAL_MICROS;
    long pollNanos = schedule.getNextPollNanos();
    return new NextStep(Priority.PROTOCOL, /* isLimited= */ false, 0, pollNanos, pollNanos);
  }

  @Override
  void closeTask() {
    eventLoop.enterLoop();
    eventLoop.closeLoop();
    eventLoop.exitLoop();
  }

  private void runPoll() {
    replica
        .registry()
        .getLoads()
        .getMeter()
        .recordPollLateness(
            TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - schedule.getNextPollNanos()));
    boolean isFlushDue =
        schedule.startPoll(
            System.nanoTime(), TimeUnit.MICROSECONDS.toNanos(getPollIntervals().frameMicros()));
    eventLoop.pollSockets();
    eventLoop.runTasks();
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

  /** Sends the votes and entries that cannot wait for the next poll. */
  private void sendUrgentOutput() {
    reportSyncedRecords();
    if (handleQueuedMessages()) {
      sequencer.flushUrgentOutput();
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
