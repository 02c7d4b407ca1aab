package com.nightjar.skyway.replica.worker;

import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanPriority;
import com.nightjar.skyway.replica.message.ConditionalVote;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.Vote;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.SequencerReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The queues of one {@link Worker}, and the choice of each step's input. Any thread may post, and
 * only the worker's thread delivers.
 *
 * <p>Only the stream queue and the votes on its events grow with a node's lag. No message that
 * finishes started work waits behind them, so a plan takes equally long from its first event to its
 * verdict at any lag.
 */
public final class WorkerInbox {
  /**
   * A queue of this length takes no more messages from other nodes. Admission control and the
   * sequencer's limit on unprocessed events bound the node's own.
   */
  static final int MAX_QUEUED_MESSAGE_COUNT = 20_000;

  /**
   * A worker takes no events that were posted this long after the next events of another worker,
   * unless clients may wait for them. Their shared attempts could only wait in memory for that
   * worker's votes.
   */
  static final long MAX_SKEW_MICROS = 500_000;

  /** A partition whose events have waited this long refuses plans. */
  static final long MAX_SERVING_LAG_MICROS = PartitionProgress.MAX_LAG_MICROS;

  /** Events that have waited this long are a backlog. */
  static final long MIN_BACKLOG_MICROS = 100_000;

  /**
   * A batch is about a millisecond of stream events. Short steps keep proposals and responses
   * flowing during a backlog; long ones would pass it on to every region as a burst of entries.
   */
  static final int MAX_EVENT_BATCHES_PER_STEP = 12;

  /** Behind this many control messages, an ordinary plan gives way to all others. */
  static final int MAX_UNSORTED_MESSAGE_COUNT = 64;

  /** One ordinary plan is delivered among this many messages, so that reads cannot starve them. */
  private static final int MAX_OVERTAKING_COUNT = 4;

  private static final int MAX_MESSAGES_PER_STEP = 2_048;

  /** A step takes messages from one queue for at most this long. */
  private static final long MAX_INPUT_MICROS = 20_000;

  private static final long NO_EVENTS = Long.MAX_VALUE;

  private final int nodeIndex;
  private final List<WorkerInbox> nodeInboxes;
  private final LongSupplier monotonicClock;

  /** The sequencer's messages. */
  private final Queue<WorkerMessage> streamQueue;

  /**
   * The votes that other shards push. They wait for the events of their positions, and not for
   * later ones, whenever they arrive.
   */
  private final Queue<WorkerMessage> pushedVoteQueue;

  /** The votes of this node's partitions. They are never dropped, so no timer repeats them. */
  private final Queue<WorkerMessage> localVoteQueue;

  /** Requests, responses, reports and snapshot chunks. */
  private final Queue<WorkerMessage> controlQueue;

  /** The new plans that may not use a reserve, while the worker is behind its requests. */
  private final Queue<WorkerMessage> ordinaryPlanQueue;

  private long overtakingCount;

  /** That of the latest {@link SequencerReport}, in the node's first inbox. */
  private volatile long serviceOffsetMicros;

  /** The posting time of the first events that the last step left, or {@link #NO_EVENTS}. */
  private volatile long nextEventsMicros = NO_EVENTS;

  /** The local votes of the current step, which follow its events. */
  private final List<WorkerMessage> stepVotes = new ArrayList<>();

  /** The highest position of a delivered entry. */
  private long maxEntryPosition = Long.MIN_VALUE;

  /** The highest position of a delivered entry or watermark. */
  private long maxEventPosition = Long.MIN_VALUE;

  /** Whether the last step left pushed votes above {@link #maxEventPosition}. */
  private volatile boolean hasEarlyVotes;

  private volatile boolean isBacklogFull;

  /** The time since which the backlog has waited for votes, or {@link Long#MAX_VALUE}. */
  private long voteWaitStartMicros = Long.MAX_VALUE;

  private WorkerInbox(
      int nodeIndex,
      List<WorkerInbox> nodeInboxes,
      LongSupplier monotonicClock,
      Supplier<Queue<WorkerMessage>> queueFactory) {
    this.nodeIndex = nodeIndex;
    this.nodeInboxes = nodeInboxes;
    this.monotonicClock = monotonicClock;
    streamQueue = queueFactory.get();
    pushedVoteQueue = queueFactory.get();
    localVoteQueue = queueFactory.get();
    controlQueue = queueFactory.get();
    ordinaryPlanQueue = queueFactory.get();
  }

  /** Creates the inboxes of one node, by worker. {@code queueFactory} makes unbounded queues. */
  public static List<WorkerInbox> createInboxes(
      int nodeIndex,
      int workerCount,
      LongSupplier monotonicClock,
      Supplier<Queue<WorkerMessage>> queueFactory) {
    List<WorkerInbox> inboxes = new ArrayList<>();
    for (int worker = 0; worker < workerCount; worker++) {
      inboxes.add(new WorkerInbox(nodeIndex, inboxes, monotonicClock, queueFactory));
    }
    return List.copyOf(inboxes);
  }

  /** Queues {@code message}. Only one from another node may be dropped. */
  public void postMessage(WorkerMessage message) {
    switch (message) {
      case WorkerMessage.StreamEvents _, WorkerMessage.ProposalRefused _ ->
          streamQueue.add(message);
      case WorkerMessage.Report(SequencerReport report) -> {
        serviceOffsetMicros = report.serviceOffsetMicros();
        streamQueue.add(message);
      }
      case WorkerMessage.SubmitPlan submit when mustGiveWay(submit.submission().encodedPlan()) ->
          ordinaryPlanQueue.add(message);
      case WorkerMessage.PeerBatch batch -> postBatch(batch);
      case WorkerMessage.MalformedBatch _ -> addUnlessFull(controlQueue, message);
      default -> controlQueue.add(message);
    }
  }

  /** Returns whether {@link #deliverMessages} has a message to deliver. Any thread may call it. */
  public boolean hasDeliverableMessage() {
    return (!streamQueue.isEmpty() && !exceedsSkew(nextEventsMicros))
        || (!pushedVoteQueue.isEmpty() && (!hasEarlyVotes || streamQueue.isEmpty()))
        || !localVoteQueue.isEmpty()
        || !controlQueue.isEmpty()
        || !ordinaryPlanQueue.isEmpty();
  }

  /** Records the result of {@link Worker#isBacklogFull} after a step. */
  public void setBacklogFull(boolean isFull) {
    if (isBacklogFull != isFull) {
      isBacklogFull = isFull;
    }
  }

  /** Passes the input of one step to {@code handler}. */
  public void deliverMessages(Consumer<WorkerMessage> handler) {
    boolean hasAwaitedVote = false;
    for (int remainingCount = localVoteQueue.size(); remainingCount > 0; remainingCount--) {
      WorkerMessage votes = localVoteQueue.remove();
      hasAwaitedVote = hasAwaitedVote || containsAwaitedVote(votes);
      stepVotes.add(votes);
    }
    deliverStreamMessages(handler, hasAwaitedVote);
    deliverPushedVotes(handler);
    stepVotes.forEach(handler);
    stepVotes.clear();
    if (!controlQueue.isEmpty() || !ordinaryPlanQueue.isEmpty()) {
      deliverControlMessages(handler);
    }
  }

  private void postBatch(WorkerMessage.PeerBatch batch) {
    boolean isLocal = batch.senderNode() == nodeIndex;
    List<PeerMessage> votes = new ArrayList<>(batch.messages().size());
    List<PeerMessage> controlMessages = new ArrayList<>();
    List<PeerMessage> ordinaryPlans = new ArrayList<>();
    for (PeerMessage message : batch.messages()) {
      if (message instanceof PeerMessage.Request request
          && request.request() instanceof PartitionRequest.Write write
          && mustGiveWay(write.plan())) {
        ordinaryPlans.add(message);
      } else {
        (isQueuedAsVote(message, isLocal) ? votes : controlMessages).add(message);
      }
    }
    postPart(batch, votes, isLocal ? localVoteQueue : pushedVoteQueue);
    postPart(batch, controlMessages, controlQueue);
    postPart(batch, ordinaryPlans, ordinaryPlanQueue);
  }

  /** Reads {@code plan} only during a backlog, and decodes only an amendment. */
  private boolean mustGiveWay(EncodedPlan plan) {
    if (ordinaryPlanQueue.isEmpty() && controlQueue.size() < MAX_UNSORTED_MESSAGE_COUNT) {
      return false;
    }
    long serviceMicros = monotonicClock.getAsLong() + nodeInboxes.getFirst().serviceOffsetMicros;
    try {
      return PlanCodec.hasReservations(plan.content())
          && !PlanPriority.of(plan, TimeUnit.MICROSECONDS.toNanos(serviceMicros)).mayUseReserve();
    } catch (MalformedDataException _) {
      // The worker counts the message.
      return false;
    }
  }

  /** Another node's requests and final outcomes are control messages, as an attempt awaits them. */
  private static boolean isQueuedAsVote(PeerMessage message, boolean isLocal) {
    return message instanceof PeerMessage.ForPartition(_, PartitionMessage content)
        && (content instanceof ConditionalVote
            || (content instanceof Vote vote
                && (isLocal || !(vote.isRequest() || vote.isFinal()))));
  }

  private void postPart(
      WorkerMessage.PeerBatch batch, List<PeerMessage> messages, Queue<WorkerMessage> queue) {
    if (messages.isEmpty()) {
      return;
    }
    WorkerMessage part =
        new WorkerMessage.PeerBatch(batch.senderNode(), batch.isSenderHealthy(), messages);
    if (batch.senderNode() == nodeIndex) {
      queue.add(part);
    } else {
      addUnlessFull(queue, part);
    }
  }

  private static void addUnlessFull(Queue<WorkerMessage> queue, WorkerMessage message) {
    if (queue.size() < MAX_QUEUED_MESSAGE_COUNT) {
      queue.add(message);
    }
  }

  /**
   * Returns whether {@code message} may decide an attempt whose entry was delivered. Such votes end
   * unless more events are delivered. Requests, and the votes of a worker that is ahead, do not.
   */
  private boolean containsAwaitedVote(WorkerMessage message) {
    for (PeerMessage content : ((WorkerMessage.PeerBatch) message).messages()) {
      if (content instanceof PeerMessage.ForPartition(_, Vote vote)
          && !vote.isRequest()
          && (vote.isFinal() || vote.verdict() != null)
          && vote.key().position() <= maxEntryPosition) {
        return true;
      }
    }
    return false;
  }

  private void recordPositions(WorkerMessage.StreamEvents batch) {
    for (StreamEvent event : batch.events()) {
      if (event instanceof StreamEvent.EntrySeen entry) {
        maxEntryPosition = Math.max(maxEntryPosition, entry.position());
      } else if (event instanceof StreamEvent.WatermarkAdvanced watermark) {
        maxEventPosition = Math.max(maxEventPosition, watermark.position());
      }
    }
    maxEventPosition = Math.max(maxEventPosition, maxEntryPosition);
  }

  private void deliverStreamMessages(Consumer<WorkerMessage> handler, boolean hasAwaitedVote) {
    long startMicros = monotonicClock.getAsLong();
    // Each link of a chain of votes takes a step, so a backlog waits until the chains have ended.
    long minPostedMicros = hasAwaitedVote ? startMicros - MIN_BACKLOG_MICROS : Long.MIN_VALUE;
    // The backlog grew during that wait. The batch limit excludes this growth, or a thread with
    // long steps would process a backlog more slowly than live events.
    long waitStartMicros = Math.min(voteWaitStartMicros, startMicros);
    long waitMicros = Math.min(startMicros - waitStartMicros, MAX_INPUT_MICROS);
    long minCountedMicros = waitMicros == 0 ? Long.MIN_VALUE : nextEventsMicros + waitMicros;
    voteWaitStartMicros = Long.MAX_VALUE;
    int eventBatchCount = 0;
    for (int count = 0; count < MAX_MESSAGES_PER_STEP; count++) {
      WorkerMessage message = streamQueue.peek();
      if (message == null) {
        if (nextEventsMicros != NO_EVENTS) {
          nextEventsMicros = NO_EVENTS;
        }
        return;
      }
      if (message instanceof WorkerMessage.StreamEvents events) {
        boolean mustAwaitVotes = events.postedMicros() < minPostedMicros;
        if (mustAwaitVotes) {
          voteWaitStartMicros = waitStartMicros;
        }
        if (mustAwaitVotes
            || (events.postedMicros() >= minCountedMicros
                && eventBatchCount++ == MAX_EVENT_BATCHES_PER_STEP)
            || exceedsSkew(events.postedMicros())
            || monotonicClock.getAsLong() - startMicros > MAX_INPUT_MICROS) {
          nextEventsMicros = events.postedMicros();
          return;
        }
        recordPositions(events);
      }
      handler.accept(streamQueue.remove());
    }
  }

  private void deliverPushedVotes(Consumer<WorkerMessage> handler) {
    boolean isEarly = false;
    for (int count = 0; count < MAX_MESSAGES_PER_STEP && !isEarly; count++) {
      WorkerMessage votes = pushedVoteQueue.peek();
      if (votes == null) {
        break;
      }
      isEarly = !streamQueue.isEmpty() && getFirstPosition(votes) > maxEventPosition;
      if (!isEarly) {
        handler.accept(pushedVoteQueue.remove());
      }
    }
    if (hasEarlyVotes != isEarly) {
      hasEarlyVotes = isEarly;
    }
  }

  private static long getFirstPosition(WorkerMessage votes) {
    PeerMessage first = ((WorkerMessage.PeerBatch) votes).messages().getFirst();
    PartitionMessage content = ((PeerMessage.ForPartition) first).message();
    return (content instanceof Vote vote ? vote.key() : ((ConditionalVote) content).key())
        .position();
  }

  private boolean exceedsSkew(long postedMicros) {
    for (int worker = 0; postedMicros != NO_EVENTS && worker < nodeInboxes.size(); worker++) {
      WorkerInbox inbox = nodeInboxes.get(worker);
      if (!inbox.equals(this) && inbox.nextEventsMicros < postedMicros - MAX_SKEW_MICROS) {
        return monotonicClock.getAsLong() - postedMicros > MAX_SERVING_LAG_MICROS || isBacklogFull;
      }
    }
    return false;
  }

  private void deliverControlMessages(Consumer<WorkerMessage> handler) {
    long startMicros = monotonicClock.getAsLong();
    for (int count = 0; count < MAX_MESSAGES_PER_STEP; count++) {
      boolean isOrdinaryTurn =
          controlQueue.isEmpty()
              || (!ordinaryPlanQueue.isEmpty() && ++overtakingCount % MAX_OVERTAKING_COUNT == 0);
      WorkerMessage message = (isOrdinaryTurn ? ordinaryPlanQueue : controlQueue).poll();
      if (message == null) {
        return;
      }
      handler.accept(message);
      // A chunk takes milliseconds. Its acknowledgement, and the other workers' chunks, wait for
      // the end of the step.
      if (isSnapshotChunk(message) || monotonicClock.getAsLong() - startMicros > MAX_INPUT_MICROS) {
        return;
      }
    }
  }

  private static boolean isSnapshotChunk(WorkerMessage message) {
    return message instanceof WorkerMessage.PeerBatch batch
        && batch.messages().getFirst()
            instanceof PeerMessage.ForPartition(_, PartitionMessage.SnapshotChunk _);
  }
}
