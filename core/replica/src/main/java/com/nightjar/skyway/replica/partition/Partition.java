package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineConfig;
import com.nightjar.skyway.engine.EngineListener;
import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.message.ConditionalVote;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.Vote;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.storage.PendingRepairException;
import com.nightjar.skyway.storage.PlanStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one partition: its engine, its store and its votes. One thread makes all
 * calls. Inputs only record what happened; {@link #decidePlans} evaluates, so that work is batched.
 */
public final class Partition {
  private static final long CHECKPOINT_INTERVAL_MICROS = 5_000_000;

  private final ReplicaConfig config;
  private final int id;
  private final PlanStore store;
  private final StatusRegistry registry;
  private final Counters counters;
  private final Engine engine;
  private final PartitionHealth health;

  private final GenerationGate gate;
  private final PendingSubmissions submissions;
  private final VoteTally tally;
  private final VoteTransport votes;
  private final AttemptFeeder feeder;
  private final DeferredAttempts deferredAttempts;
  private final PartitionReader reader;
  private final SnapshotReceiver snapshotReceiver;
  private final StorePruner pruner;
  private final StoredVerdictPoll verdictPoll;
  private final QuorumProbe probe;
  private final DigestMonitor digests;
  private final long checkpointPhaseMicros;
  private long checkpointPeriod;
  private int passedStartBoundCount;
  private boolean isEvaluating;
  private boolean hasDeferredWork;
  private long processedEventCount;

  /**
   * Creates partition {@code id}. It shares the last three arguments with the rest of its thread.
   */
  public Partition(
      ReplicaConfig config,
      int id,
      PlanStore store,
      EngineFactory engineFactory,
      NodeEnvironment environment,
      StatusRegistry registry,
      ShardDirectory directory,
      Outbox outbox,
      Counters counters) {
    this.config = config;
    this.id = id;
    checkpointPhaseMicros = computeCheckpointPhaseMicros(config, id);
    this.store = store;
    this.registry = registry;
    this.counters = counters;
    ShardMap shardMap = config.shardMap();
    engine =
        engineFactory.createEngine(
            new EngineConfig(config.airspace(), shardMap, id, config.getRegionCount()),
            store,
            new OutcomeDispatcher());
    health =
        new PartitionHealth(
            config.getRegionCount(), environment::getMonotonicMicros, registry.getReport());

    gate = new GenerationGate(config, engine, health, registry);
    submissions =
        new PendingSubmissions(
            engine,
            health,
            new SubmissionGate(
                shardMap,
                engine,
                new QuotaCheck(config, engine, registry::getEngineStatistics, counters),
                new PartCredits(config, registry.getLoads(), directory, counters),
                new PartShares(shardMap, directory, counters),
                health,
                registry,
                counters),
            new ProposalRetrier(shardMap, environment, engine, directory, counters),
            counters);
    tally = new VoteTally(shardMap, id, engine, counters, this::confirmAttempt);
    votes =
        new VoteTransport(config, id, tally, store, health, directory, outbox, counters, registry);
    feeder =
        new AttemptFeeder(
            config.nodeIndex(),
            shardMap,
            engine,
            health.getBacklog(),
            tally,
            votes,
            submissions,
            gate);
    deferredAttempts = new DeferredAttempts(engine, store, tally, health.getBacklog(), counters);
    reader =
        new PartitionReader(
            config.airspace(), engine, health, gate, () -> registry.getProgress(id));
    snapshotReceiver =
        new SnapshotReceiver(
            config, id, engine, feeder, store, health, gate, directory, outbox, counters);
    pruner = new StorePruner(engine, store, health, registry);
    verdictPoll = new StoredVerdictPoll(config, id, engine, health, outbox);
    probe = new QuorumProbe(config, id, health, outbox, this::findAcknowledgedBound);
    digests = new DigestMonitor(config, id, store, health, outbox, counters, registry);
  }

  /**
   * Precedes all other calls. Returns the task that indexes the store's live plans, which may take
   * seconds and can run on any thread. {@link #finishLoad} follows it.
   */
  public Runnable startLoad() {
    deferredAttempts.loadAttempts(feeder);
    long durableSeconds = Positions.getMicros(store.getDurableThrough()) / 1_000_000;
    int slotSeconds = config.airspace().getConfig().slotSeconds();
    IndexLoader loader = engine.startLoad();
    return () ->
        store.loadIndex(durableSeconds - PlanValidator.MAX_PAST_SECONDS - slotSeconds, loader);
  }

  public void finishLoad() {
    engine.skipThrough(store.getDurableAppendPosition());
    store.listChanges().forEach(gate::addStoredPlan);
    gate.updateBounds();
    publishProgress(health.getMonotonicMicros());
  }

  @SuppressWarnings("unchecked") // Each case has the type argument of its request.
  public <T> void startRequest(PartitionRequest<T> request, ResponseHandler<T> handler) {
    if (gate.mustWait(request)) {
      gate.waitForStart(request, () -> startRequest(request, handler), handler);
      return;
    }
    switch (request) {
      case PartitionRequest.Submit submit ->
          submitPlan(submit, (ResponseHandler<Acknowledgement>) handler);
      case PartitionRequest.Handoff _ ->
          throw new IllegalArgumentException("a handoff is for the coordinator");
      case PartitionRequest.Read<?> read when read.query() instanceof Query.AcknowledgedPosition ->
          probe.addRequest(
              gate.getRange().startPosition(), (ResponseHandler<ReadResult<Long>>) handler);
      case PartitionRequest.Read<?> read ->
          reader.startRead(
              (PartitionRequest.Read<Object>) read, (ResponseHandler<ReadResult<Object>>) handler);
    }
  }

  /** Returns the plan whose lookup for {@code request} may wait for the disk, if there is one. */
  public @Nullable PlanId findColdPlan(PartitionRequest<?> request) {
    if (request instanceof PartitionRequest.Submit submit) {
      return engine.isColdPlan(submit.plan()) ? submit.plan().id() : null;
    }
    return request instanceof PartitionRequest.Read<?> read
            && read.query() instanceof Query.PlanById query
            && engine.isColdId(query.id())
        ? query.id()
        : null;
  }

  public void receiveMessage(int senderNode, PartitionMessage message) {
    switch (message) {
      case Vote vote -> votes.receiveVote(senderNode, vote, engine.getAppendPosition());
      case ConditionalVote vote -> tally.receiveConditionalVote(vote);

      case PartitionMessage.Digest digest -> digests.receiveDigest(senderNode, digest);
      case PartitionMessage.PositionRequest request -> probe.answerRequest(senderNode, request);
      case PartitionMessage.PositionReport report -> probe.receiveReport(senderNode, report);
      case PartitionMessage.SnapshotRequest _, PartitionMessage.ChunkAcknowledgement _ ->
          throw new IllegalArgumentException(message + " is for the read worker");
      case PartitionMessage.SnapshotChunk chunk -> receiveChunk(senderNode, chunk);
    }
  }

  public void receiveReport(SequencerReport report) {
    health.updateReport(report);
  }

  public void receiveRefusal(Proposal proposal) {
    submissions.handleRefusal(proposal);
  }

  public void receiveEvents(List<StreamEvent> events, long postedMicros) {
    long delayMicros = health.getMonotonicMicros() - postedMicros + engine.getBacklogMicros();

    health.recordQueueDelay(delayMicros);
    health.setBacklogAllowance(registry.getBacklogAllowanceMicros());
    processedEventCount += events.size();
    votes.recordEvents(postedMicros);
    // A snapshot may have brought a handover since the last step.
    gate.updateBounds();
    feeder.prefetchPlans(events);
    for (StreamEvent event : events) {
      switch (event) {
        case StreamEvent.EntrySeen entry -> {
          verdictPoll.recordEntry(entry);
          feeder.addEntry(entry);
        }
        case StreamEvent.EntryCommitted(long entryId) -> feeder.commitEntry(entryId);
        case StreamEvent.EntryDiscarded(long entryId) -> feeder.discardEntry(entryId);
        case StreamEvent.WatermarkAdvanced(int stream, long position) -> {
          health.setWatermark(stream, position);
          gate.advanceWatermark(stream, position);
        }
        case StreamEvent.SnapshotRequired(int region, long position) ->
            snapshotReceiver.requireSnapshot(region, position);
      }
    }
    feeder.releaseCommits();
  }

  /** Runs one step of the engine, and returns whether it answered a request. */
  public boolean decidePlans() {
    isEvaluating = true;
    do {
      hasDeferredWork =
          !pruner.isIncomplete() && !verdictPoll.isWaiting() && engine.evaluateNextAttempts();
    } while (tally.resolveVotedAttempts() || gate.updateBounds() || feeder.releaseCommits());
    isEvaluating = false;
    store.advanceThrough(engine.getAppendPosition());
    return submissions.answerDecidedPlans(health.getMonotonicMicros());
  }

  /** Runs timers, fills the outbox and publishes the progress. It follows {@link #decidePlans}. */
  public void flushOutput(long nowMicros) {
    health.getBacklog().removeThrough(engine.getAppendPosition());
    votes.flushVotes(engine.getAppendPosition(), nowMicros);
    registry.publishIndexedPosition(id, engine.getIndexedPosition());
    long nodeIndexedPosition = registry.getLowestIndexedPosition();
    deferredAttempts.runTimers(nowMicros, nodeIndexedPosition, registry.getAwaitedPosition(id));
    gate.runTimers(nowMicros);
    if (gate.hasEnded()) {
      submissions.refuseRemainingPlans(nowMicros);
    }
    submissions.runTimers(nowMicros);
    probe.runTimers(nowMicros);
    reader.retryReads(nowMicros);
    snapshotReceiver.runTimers(nowMicros, nodeIndexedPosition);
    verdictPoll.runTimers(nowMicros);
    pruner.removeArchivedPlans();

    digests.advanceThrough(store.getAppendPosition());
    requestDueCheckpoint();
    publishProgress(nowMicros);
  }

  /** Returns whether {@link #decidePlans} should be called again although no input has arrived. */
  public boolean hasDeferredWork() {
    return hasDeferredWork;
  }

  public int getWaitingCount() {
    return submissions.getWaitingCount() + reader.getWaitingCount();
  }

  public EngineStatistics getStatistics() {
    return engine.getStatistics();
  }

  private void receiveChunk(int senderNode, PartitionMessage.SnapshotChunk chunk) {
    if (chunk.after() <= engine.getAppendPosition() && pruner.acceptSource(chunk.base())) {
      snapshotReceiver.applyChunk(senderNode, chunk);
      verdictPoll.recordChunk(senderNode, chunk);
    }
  }

  private void submitPlan(
      PartitionRequest.Submit submit, ResponseHandler<Acknowledgement> handler) {
    DecidedPlan decided;
    try {
      decided = health.isServing() ? reader.findDecidedPlan(submit.plan()) : null;
    } catch (PendingRepairException _) {
      reader.waitForRepair(submit.plan(), () -> startRequest(submit, handler), handler);
      return;
    }
    counters.incrementCounter(Counter.SUBMITTED_PLANS);
    if (decided != null) {
      reader.repeatVerdict(decided, submit.after(), handler);
    } else if (gate.hasEnded()) {
      handler.onError(NodeStatus.createEndedError());
    } else if (gate.isPrematureHandover(submit.plan())) {
      handler.onError(
          new RequestException(
              ErrorCode.UNAVAILABLE,
              "the handover's announcement is missing or too recent; this attempt is not saved"));
    } else {
      submissions.submitPlan(
          submit
              .withPlanId(engine.selectNewId(submit.plan()))
              .raiseBound(gate.getRange().startPosition()),
          handler);
    }
  }

  private long findAcknowledgedBound() {
    return Math.max(
        Math.max(registry.getHighestEntryPosition(), engine.getAppendPosition()),
        gate.findSuccessorPosition());
  }

  private void publishProgress(long nowMicros) {
    health.setIncomplete(pruner.isIncomplete());
    registry.publishWaiting(id, feeder.hasAwaitedAttempt() || reader.getWaitingCount() > 0);
    registry.publishFreedPosition(id, store.getFreedThrough());
    registry.publishDeferralLevel(
        id, health.getBacklog().getSharedLevel(registry.isVersionActive(ClusterVersion.V6)));
    registry.publishConfiguration(engine.getConfiguration(), engine.getConfigurationThrough());
    registry.publishProgress(
        id,
        new PartitionProgress(
            nowMicros,
            health.getLastCurrentMicros(),
            engine.getAppliedPosition(),
            engine.getAppendPosition(),
            store.getDurableAppendPosition(),
            health.getQueueDelayMicros(),
            processedEventCount,
            health.getDetail(),
            health.hasFailed(),
            health.isActive(),
            health.isHealthy(),
            health.hasMajority() && health.hasLongOutage(),
            health.getBacklog().isFull()));
  }

  /**
   * Regions take turns, so that checkpoints never slow a majority at once. So do a node's
   * partitions, which would otherwise occupy all its processors. See journal/separate-machines.md.
   */
  private static long computeCheckpointPhaseMicros(ReplicaConfig config, int id) {
    int[] partitions = config.shardMap().listShardPartitions(config.getShard());
    return CHECKPOINT_INTERVAL_MICROS * config.getRegion() / config.getRegionCount()
        + CHECKPOINT_INTERVAL_MICROS * (id - partitions[0]) / partitions.length;
  }

  private void requestDueCheckpoint() {
    long period = (health.getClockMicros() + checkpointPhaseMicros) / CHECKPOINT_INTERVAL_MICROS;
    // A successor needs its predecessor's stores until it is durable through both start bounds.
    int boundCount =
        config.generation().hasPredecessor()
            ? gate.getRange().countPassedStartBounds(engine.getAppendPosition())
            : 0;
    if (period != checkpointPeriod || boundCount > passedStartBoundCount) {
      checkpointPeriod = period;
      passedStartBoundCount = boundCount;
      store.requestCheckpoint();
    }
  }

  private void confirmAttempt(Attempt attempt) {
    engine.confirmAttempt(attempt);
    submissions.handleCommit(attempt);
  }

  private final class OutcomeDispatcher implements EngineListener {
    @Override
    public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {
      tally.handleVote(attempt, vote, evidence);
    }

    @Override
    public void onConditionalVote(
        Attempt attempt, Attempt blocker, Verdict voteIfAdmitted, Verdict voteOtherwise) {
      votes.sendConditionalVote(attempt, blocker, voteIfAdmitted, voteOtherwise);
    }

    @Override
    public void onInadmissible(Attempt attempt) {
      tally.markInadmissible(attempt);
    }

    @Override
    public long getDecisionDelayMillis(Attempt attempt) {
      long filedMicros = attempt.getPlan().getFiledMicros(attempt.getPosition());
      return Math.max(1, Math.ceilDiv(health.getServiceMicros() - filedMicros, 1000));
    }

    @Override
    public void onDecided(Attempt attempt, DecidedPlan plan) {
      tally.handleOutcome(attempt, plan);
      submissions.handleDecision(plan);
    }

    @Override
    public void onDropped(Attempt attempt) {
      counters.incrementCounter(Counter.DROPPED_ATTEMPTS);
      tally.handleOutcome(attempt, null);
      if (attempt.isDeferred()) {
        deferredAttempts.finishAttempt(attempt, null);
      }
      submissions.handleDrop(attempt);
    }

    @Override
    public void onDeferred(Attempt attempt) {
      deferredAttempts.storeAttempt(attempt);
    }

    @Override
    public void onAppliedLate(Attempt attempt, DecidedPlan plan) {
      deferredAttempts.finishAttempt(attempt, plan);
    }

    @Override
    public void onApplied(DecidedPlan plan) {
      store.appendPlan(plan);
      gate.addStoredPlan(plan);

      if (!isEvaluating) {
        // A snapshot decides plans whose entries this node never saw.
        submissions.handleDecision(plan);
      }
    }
  }
}
