package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.AttemptKey;
import com.nightjar.skyway.replica.message.ConditionalVote;
import com.nightjar.skyway.replica.message.Vote;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.RequestCredits;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.peer.Urgency;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.Grant;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.storage.PlanStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges the state of a {@link VoteTally} with other partitions. Votes are deterministic, so any
 * region's replica can give a partition's vote. They are pushed inside the region, and requested
 * when one is late. A push inside the node is never lost, so such a vote is requested only from a
 * partition that has passed the attempt, by a snapshot or before a restart.
 *
 * <p>A failed or slow node must not add to the work of its shard's other nodes. So this partition
 * asks its own replica in such a node's region for the outcome, and asks the node itself only for a
 * waiting client or within its {@link Grant}. See journal/shard-credits.md.
 */
final class VoteTransport {
  private static final long TIMER_INTERVAL_MICROS = 20_000;

  /** An entry normally commits within this time of being seen, and its vote follows unasked. */
  private static final long REQUEST_INTERVAL_MICROS = 150_000;

  /** How often a late vote that is not overdue yet is examined. */
  private static final long RECHECK_INTERVAL_MICROS = 50_000;

  /** A vote also needs the watermarks, which pass a position that was stamped ahead much later. */
  private static final long MIN_CLOSED_MICROS = 75_000;

  /** The lowest attempts are asked for first. Asking for a whole backlog would keep it growing. */
  private static final int MAX_REQUESTS_PER_INTERVAL = 256;

  /** Bounds the search for late votes, so that its cost does not grow with a backlog. */
  private static final int MAX_SCANNED_ATTEMPTS_PER_INTERVAL = 4_096;

  /** Deferred attempts are asked for in turns, because some may wait for a shard that is down. */
  private static final int MAX_DEFERRED_REQUESTS_PER_INTERVAL = 64;

  private static final long DEFERRED_PASS_INTERVAL_MICROS = 300_000;

  /** A vote on an unseen entry this far above its stream's watermark is requested later instead. */
  private static final long MAX_VOTE_LEAD_MICROS = 2_000_000;

  /** Other shards have stopped waiting for the pushes of a lagging node with this delay. */
  private static final long MAX_PUSH_DELAY_MICROS = 500_000;

  private enum RequestKind {
    /** It replaces a push, so the credit of the attempt's part covers it. */
    FIRST,
    LATE,
    /** A late one that needs no credit, because every higher attempt may depend on this one. */
    LOWEST
  }

  private final ReplicaConfig config;
  private final int partition;
  private final VoteTally tally;
  private final PlanStore history;
  private final PartitionHealth health;
  private final ShardDirectory directory;
  private final Outbox outbox;
  private final Counters counters;
  private final StatusRegistry registry;
  private final RequestCredits credits;

  /** By stream, the attempts of which only a vote has arrived, lowest first. */
  private final List<PriorityQueue<SharedAttempt>> attemptsWithoutEntry = new ArrayList<>();

  private final IntervalTimer timer = new IntervalTimer(TIMER_INTERVAL_MICROS);
  private final IntervalTimer deferredPassTimer = new IntervalTimer(DEFERRED_PASS_INTERVAL_MICROS);

  /** The last deferred attempt that the current pass has asked for, or null between passes. */
  private @Nullable AttemptKey deferredCursor;

  /** The region whose replica of this partition the current pass asks. */
  private int askedRegion;

  /**
   * When the last received events were posted. A pushed vote waits for the events of its position,
   * so it is late only by this clock, which does not advance while those wait for CPU time.
   */
  private long lastPostedMicros;

  // What the current search for late votes may still do.
  private int remainingRequestCount;
  private int remainingScanCount;
  private boolean hasPassedUndecidedAttempt;

  VoteTransport(
      ReplicaConfig config,
      int partition,
      VoteTally tally,
      PlanStore history,
      PartitionHealth health,
      ShardDirectory directory,
      Outbox outbox,
      Counters counters,
      StatusRegistry registry) {
    this.config = config;
    this.partition = partition;
    this.tally = tally;
    this.history = history;
    this.health = health;
    this.directory = directory;
    this.outbox = outbox;
    this.counters = counters;
    this.registry = registry;
    credits = new RequestCredits(registry.getLoads());
    lastPostedMicros = health.getMonotonicMicros();
    for (int stream = 0; stream < config.getRegionCount(); stream++) {
      attemptsWithoutEntry.add(
          new PriorityQueue<>(Comparator.comparingLong(shared -> shared.key.position())));
    }
  }

  /** Precedes the events that the sequencer posted at {@code postedMicros}. */
  void recordEvents(long postedMicros) {
    lastPostedMicros = postedMicros;
  }

  /** Registers this shard's entry of an attempt on which all {@code partitions} vote. */
  void addAttempt(Attempt attempt, int[] partitions, int[] partNodes) {
    SharedAttempt shared =
        tally.addEntry(
            attempt,
            getEntryStream(attempt.getPosition(), partNodes, config.getShard()),
            partitions,
            partNodes);
    shared.waitStartMicros = lastPostedMicros;
    shared.nextRequestMicros = Long.MIN_VALUE;
    requestMissingVotes(shared, RequestKind.FIRST);
    tally.updateEngine(shared);
  }

  /** Sends a conditional vote to the partitions that hold both attempts. */
  void sendConditionalVote(
      Attempt attempt, Attempt blocker, Verdict voteIfAdmitted, Verdict voteOtherwise) {
    SharedAttempt shared = tally.findAttempt(attempt);
    SharedAttempt sharedBlocker = tally.findAttempt(blocker);
    if (shared == null || sharedBlocker == null || health.hasFailed()) {
      return;
    }
    ConditionalVote vote =
        new ConditionalVote(
            partition, shared.key, sharedBlocker.key, voteIfAdmitted, voteOtherwise);
    for (int other : shared.partitions) {
      if (other != partition && Arrays.binarySearch(sharedBlocker.partitions, other) >= 0) {
        outbox.sendToPartition(getLocalNode(other), other, vote, Urgency.IMMEDIATE);
      }
    }
  }

  void receiveVote(int senderNode, Vote vote, long appendPosition) {
    AttemptKey key = vote.key();
    SharedAttempt.Address sender = new SharedAttempt.Address(senderNode, vote.senderPartition());
    SharedAttempt shared = tally.findAttempt(key);
    if (key.position() <= appendPosition && (shared == null || !shared.isDeferred())) {
      if (vote.isRequest() || (!vote.isFinal() && vote.verdict() != null)) {
        sendStoredOutcome(sender, key);
      }
      return;
    }
    if (shared == null) {
      // The other shards keep pushing votes to a node that recovers or has lost its shard group.
      if (Positions.getMicros(key.position() - health.getWatermark(vote.receiverStream()))
              > MAX_VOTE_LEAD_MICROS
          && senderNode != config.nodeIndex()) {
        counters.incrementCounter(Counter.IGNORED_VOTES);
        return;
      }
      shared = tally.registerAttempt(key, vote.receiverStream());
      attemptsWithoutEntry.get(shared.stream).add(shared);
    }
    if (vote.senderPartition() == partition && !vote.isFinal()) {
      subscribeReplica(sender, shared);
      return;
    }
    tally.receiveVote(shared, vote);
    // A node of another region, or a partition that wrote before the entry came, gets no push.
    boolean isPushed = shared.attempt != null && senderNode == getLocalNode(sender.partition());
    if (!isPushed
        && !vote.isFinal()
        && (vote.isRequest() || shared.attempt == null)
        && !shared.subscribers.contains(sender)) {
      shared.subscribers.add(sender);
    }
    if (vote.isRequest() || (shared.isFinal && shared.attempt == null && !vote.isFinal())) {
      sendState(sender, shared, false);
    }
  }

  /** Another replica of this partition asks only for the outcome. */
  private void subscribeReplica(SharedAttempt.Address replica, SharedAttempt shared) {
    if (shared.isFinal) {
      sendState(replica, shared, false);
    } else if (!shared.subscribers.contains(replica)) {
      shared.subscribers.add(replica);
      boolean mayWaitInCycle = shared.hasRequestedOutcome && !shared.hasReplicaSubscriber;
      shared.hasReplicaSubscriber = true;
      if (mayWaitInCycle) {
        requestMissingVotes(shared, RequestKind.FIRST);
      }
    }
  }

  /** Voids the attempts whose entry never came, sends what changed, and asks for late votes. */
  void flushVotes(long appendPosition, long nowMicros) {
    for (int stream = 0; stream < attemptsWithoutEntry.size(); stream++) {
      PriorityQueue<SharedAttempt> attempts = attemptsWithoutEntry.get(stream);
      while (!attempts.isEmpty() && settleMissingEntry(attempts.element(), appendPosition)) {
        attempts.remove();
      }
    }
    tally.drainChangedAttempts(this::publishState);
    tally.removeAppliedAttempts(appendPosition);
    if (timer.pollExpiry(nowMicros)) {
      requestLateVotes(nowMicros);
      requestDeferredOutcomes(nowMicros);
    }
  }

  /** Also asks a replica of this partition, because snapshots start above the deferred attempts. */
  private void requestDeferredOutcomes(long nowMicros) {
    if (deferredCursor == null) {
      if (!deferredPassTimer.pollExpiry(nowMicros)) {
        return;
      }
      askedRegion = (askedRegion + 1) % config.getRegionCount();
    }
    for (int count = 0; count < MAX_DEFERRED_REQUESTS_PER_INTERVAL; count++) {
      SharedAttempt shared = tally.findNextDeferredAttempt(deferredCursor);
      if (shared == null) {
        deferredCursor = null;
        return;
      }
      RequestKind kind = deferredCursor == null ? RequestKind.LOWEST : RequestKind.LATE;
      deferredCursor = shared.key;
      if (!shared.isFinal) {
        requestMissingVotes(shared, kind);
        if (askedRegion != config.getRegion()) {
          requestOutcome(shared, askedRegion);
        }
      }
    }
  }

  private void requestLateVotes(long nowMicros) {
    remainingRequestCount = MAX_REQUESTS_PER_INTERVAL;
    remainingScanCount = MAX_SCANNED_ATTEMPTS_PER_INTERVAL;
    hasPassedUndecidedAttempt = false;
    tally.visitAttempts(shared -> {
      boolean isUndecided = !shared.isFinal && shared.attempt != null;
      if (isUndecided
          && lastPostedMicros - shared.waitStartMicros >= REQUEST_INTERVAL_MICROS
          && nowMicros >= shared.nextRequestMicros) {
        boolean hasRequested =
            requestMissingVotes(
                shared, hasPassedUndecidedAttempt ? RequestKind.LATE : RequestKind.LOWEST);
        shared.nextRequestMicros =
            nowMicros + (hasRequested ? REQUEST_INTERVAL_MICROS : RECHECK_INTERVAL_MICROS);
        remainingRequestCount -= hasRequested ? 1 : 0;
      }
      hasPassedUndecidedAttempt |= isUndecided;
      return remainingRequestCount > 0 && --remainingScanCount > 0;
    });
  }

  /** Returns whether the entry has arrived or can no longer arrive. */
  private boolean settleMissingEntry(SharedAttempt shared, long appendPosition) {
    if (shared.attempt != null || shared.isFinal) {
      return true;
    }
    if (shared.key.position() <= appendPosition) {
      // A snapshot may have covered the entry, so only the store knows.
      shared.subscribers.forEach(subscriber -> sendStoredOutcome(subscriber, shared.key));
      return true;
    }
    if (shared.key.position() <= health.getWatermark(shared.stream)) {
      tally.finishAttempt(shared, null);
      return true;
    }
    return false;
  }

  private void publishState(SharedAttempt shared) {
    // The other partitions need nothing more to reach the same verdict.
    boolean isOnlyForReplicas = shared.isVotePushed && shared.finalVerdict != null;
    if (!isOnlyForReplicas) {
      pushState(shared);
    }
    for (SharedAttempt.Address subscriber : shared.subscribers) {
      if (subscriber.partition() == partition ? shared.isFinal : !isOnlyForReplicas) {
        sendState(subscriber, shared, false);
      }
    }
  }

  private void pushState(SharedAttempt shared) {
    shared.isVotePushed = shared.ownVote != null;
    // The other partitions of this node see the commit themselves.
    boolean hasOnlyCommit = shared.ownVote == null && !shared.isInadmissible && !shared.isFinal;
    boolean isLagging = isFarBehindMajority();
    for (int other : shared.partitions) {
      SharedAttempt.Address target = new SharedAttempt.Address(getLocalNode(other), other);
      // To a partition whose vote is missing, the push is also a request for its stored outcome.
      boolean isNeeded =
          target.node() == config.nodeIndex()
              ? !hasOnlyCommit
              : !isLagging || !shared.votedPartitions.get(other);
      if (other != partition && isNeeded && !shared.subscribers.contains(target)) {
        sendState(target, shared, false);
      }
    }
  }

  private boolean isFarBehindMajority() {
    return health.getQueueDelayMicros() > MAX_PUSH_DELAY_MICROS
        && registry.getLoads().findOwnGrant(lastPostedMicros) instanceof Grant grant
        && grant.isLagging();
  }

  /**
   * Requests the votes that no push will bring, or unless {@code kind} is FIRST those that are
   * overdue. Returns whether there was any.
   */
  private boolean requestMissingVotes(SharedAttempt shared, RequestKind kind) {
    boolean hasRequested = false;
    for (int other : shared.partitions) {
      if (other != partition && !shared.votedPartitions.get(other)) {
        int node = directory.chooseVotingNode(config.shardMap().getPartitionShard(other));
        boolean needsRequest =
            node == config.nodeIndex()
                ? registry.getProgress(other).appendPosition() >= shared.key.position()
                : kind == RequestKind.FIRST
                    ? node != getLocalNode(other) && directory.isAnswering(node)
                    : isVoteOverdue(shared, node);
        hasRequested |=
            needsRequest && requestVote(shared, new SharedAttempt.Address(node, other), kind);
      }
    }
    return hasRequested;
  }

  /** Returns false if the request must wait for a credit. */
  private boolean requestVote(SharedAttempt shared, SharedAttempt.Address voter, RequestKind kind) {
    int region = config.topology().getRegion(voter.node());
    boolean prefersReplica =
        switch (kind) {
          case FIRST ->
              directory.isLoaded(voter.node())
                  || !(isStampedHere(shared) || shared.hasReplicaSubscriber);
          case LATE -> !shared.hasRequestedOutcome;
          case LOWEST -> false;
        };
    if (!(prefersReplica && hasUsableReplica(region))
        && (kind != RequestKind.LATE || credits.takeCredit(voter.node()))) {
      counters.incrementCounter(Counter.VOTE_REQUESTS);
      sendState(voter, shared, true);
      return true;
    }
    if (!hasUsableReplica(region)) {
      return false;
    }
    // The replica may in turn wait for this node, so the next request goes to the voter.
    shared.hasRequestedOutcome = true;
    requestOutcome(shared, region);
    return true;
  }

  private boolean isStampedHere(SharedAttempt shared) {
    return Positions.getNodeIndex(shared.key.position()) == config.nodeIndex();
  }

  private boolean hasUsableReplica(int region) {
    return region != config.getRegion()
        && registry.isVersionActive(ClusterVersion.V6)
        && health.getReport().isPeerTimely(region)
        && directory.isUsable(config.getPeerNode(region));
  }

  private void requestOutcome(SharedAttempt shared, int region) {
    sendState(new SharedAttempt.Address(config.getPeerNode(region), partition), shared, true);
  }

  /**
   * The entry waits in the queue of {@code node} first. A request would only lengthen that wait.
   */
  private boolean isVoteOverdue(SharedAttempt shared, int node) {
    boolean isCommitAwaited = !shared.isConfirmed && isStampedHere(shared);
    if (!isCommitAwaited
        && Positions.getMicros(health.getLowestWatermark() - shared.key.position())
            < MIN_CLOSED_MICROS
        && directory.isUsable(directory.getLocalNode(config.topology().getShard(node)))) {
      shared.waitStartMicros = lastPostedMicros - REQUEST_INTERVAL_MICROS;
      return false;
    }
    return directory.hasProcessedEvents(node, shared.waitStartMicros + REQUEST_INTERVAL_MICROS);
  }

  private void sendState(SharedAttempt.Address target, SharedAttempt shared, boolean isRequest) {
    if ((shared.attempt == null && !shared.isFinal) || health.hasFailed()) {
      return;
    }
    Vote vote =
        new Vote(
            partition,
            shared.key,
            getEntryStream(
                shared.key.position(), shared.partNodes, config.topology().getShard(target.node())),
            shared.committedShards.get(config.getShard()),
            shared.isInadmissible,
            shared.isFinal,
            shared.isFinal ? shared.finalVerdict : shared.ownVote,
            shared.combinedEvidence,
            isRequest);
    outbox.sendToPartition(
        target.node(), target.partition(), vote, selectUrgency(target, shared, isRequest));
  }

  /**
   * Other plans wait for a vote in the residue, but rarely for one on an inadmissible attempt. A
   * client may wait at the node that stamped or asked.
   */
  private static Urgency selectUrgency(
      SharedAttempt.Address target, SharedAttempt shared, boolean isRequest) {
    Evidence.Path path = shared.combinedEvidence.path();
    if (path == Evidence.Path.RESIDUE
        || (shared.isInadmissible && path != Evidence.Path.INADMISSIBLE)) {
      return Urgency.IMMEDIATE;
    }
    boolean isAwaited =
        isRequest
            || target.node() == Positions.getNodeIndex(shared.key.position())
            || shared.subscribers.contains(target);
    return isAwaited ? Urgency.NEXT_POLL : Urgency.DEFERRED;
  }

  /**
   * Answers for an attempt that the append position has passed without deferring it. It is stored
   * unless it was dropped or archived.
   */
  private void sendStoredOutcome(SharedAttempt.Address target, AttemptKey key) {
    if (health.hasFailed() || history.getBase().range().isRemoved(key.position())) {
      return;
    }
    DecidedPlan plan = history.findPlanAtPosition(key.position());
    DecidedPlan stored = plan != null && plan.getId().equals(key.id()) ? plan : null;
    Verdict verdict = stored == null ? null : stored.verdict();
    Evidence evidence = stored == null ? Evidence.EMPTY : stored.evidence();
    outbox.sendToPartition(
        target.node(),
        target.partition(),
        new Vote(partition, key, 0, false, false, true, verdict, evidence, false),
        Urgency.NEXT_POLL);
  }

  /**
   * Returns the stream of the entry in {@code shard}. Without parts, that is the stamping node's.
   */
  private int getEntryStream(long position, int[] partNodes, int shard) {
    Topology topology = config.topology();
    for (int node : partNodes) {
      if (topology.getShard(node) == shard) {
        return topology.getRegion(node);
      }
    }
    return topology.getRegion(Positions.getNodeIndex(position));
  }

  private int getLocalNode(int otherPartition) {
    return directory.getLocalNode(config.shardMap().getPartitionShard(otherPartition));
  }
}
