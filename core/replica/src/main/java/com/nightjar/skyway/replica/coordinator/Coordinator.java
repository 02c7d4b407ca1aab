package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.stream.Stream;

/**
 * Carries one worker's requests to partitions on the same thread, on another, or on another node.
 */
public final class Coordinator implements PartitionService {
  private final int nodeIndex;
  private final int worker;
  private final Counters counters;
  private final WorkerLayout layout;
  private final ShardMap shardMap;
  private final Airspace airspace;
  private final WorkerResources resources;
  private final NodeEnvironment environment;
  private final PartitionService ownPartitions;
  private final RemoteCalls remoteCalls;
  private final ShardDirectory directory;
  private final StatusRegistry registry;
  private final DryRunChecker dryRuns;
  private final FilingPipeline filings;
  private final QueryRouter queryRouter;

  /** Creates the coordinator of {@code worker}, whose own partitions are {@code ownPartitions}. */
  public Coordinator(
      ReplicaConfig config,
      int worker,
      NodeEnvironment environment,
      StatusRegistry registry,
      ShardDirectory directory,
      Outbox outbox,
      PartitionService ownPartitions,
      Counters counters) {
    nodeIndex = config.nodeIndex();
    this.counters = counters;
    this.worker = worker;
    this.environment = environment;
    this.ownPartitions = ownPartitions;
    layout = registry.getLayout();
    shardMap = config.shardMap();
    remoteCalls = new RemoteCalls(config, worker, registry, directory, outbox);
    this.directory = directory;
    this.registry = registry;
    airspace = config.airspace();
    resources = new WorkerResources(registry::getMonotonicMicros, environment::reportDefect);
    dryRuns = new DryRunChecker(config, registry, this, resources);
    filings = new FilingPipeline(config, registry, new FilingCalls(), resources);
    queryRouter = new QueryRouter(config, registry, this, resources);
  }

  public void submitPlan(WorkerMessage.SubmitPlan request) {
    if (request.handoffNode() < 0) {
      filePlan(request.submission(), request.handler());
    } else {
      handOffPlan(request.handoffNode(), request.submission(), request.handler());
    }
  }

  /** Files a plan of another region's client. */
  public void serveHandoff(
      PartitionRequest.Handoff handoff, ResponseHandler<Acknowledgement> handler) {
    resources
        .guard()
        .runComputation(
            () -> handoff.createSubmission(airspace),
            submission -> filePlan(submission, handler),
            handler);
  }

  private void filePlan(Submission submission, ResponseHandler<Acknowledgement> handler) {
    if (!refuseIfOverloaded(handler)) {
      filings.submitPlan(submission, handler);
    }
  }

  /**
   * A plan that {@code node} refuses is filed here, because the API judges a refusal by this node's
   * state.
   */
  private void handOffPlan(
      int node, Submission submission, ResponseHandler<Acknowledgement> handler) {
    counters.incrementCounter(Counter.HANDED_OFF_PLANS);
    remoteCalls.callNode(
        node,
        shardMap.getHomePartition(submission.encodedPlan().id()),
        PartitionRequest.Handoff.of(submission),
        ResponseHandlers.createHandler(
            handler::onResult,
            error -> {
              if (error.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                handler.onError(error);
              } else {
                filePlan(submission, handler);
              }
            }));
  }

  public <T> void runQuery(WorkerMessage.RunQuery<T> request) {
    if (!refuseIfOverloaded(request.handler())) {
      resources
          .guard()
          .runComputation(
              () -> requireKnownCorridors(request), this::startQuery, request.handler());
    }
  }

  private boolean refuseIfOverloaded(ResponseHandler<?> handler) {
    boolean isOverloaded = resources.tasks().isFull();
    if (isOverloaded) {
      handler.onError(
          new RequestException(
              ErrorCode.OVERLOADED, "too many requests wait for the plans that they name"));
    }
    return isOverloaded;
  }

  /**
   * In a handover, the API validates with the successor's airspace, which may have more corridors.
   */
  private <T> WorkerMessage.RunQuery<T> requireKnownCorridors(WorkerMessage.RunQuery<T> request) {
    EncodedPlan encoded =
        switch (request.query()) {
          case Query.DryRun dryRun -> dryRun.plan();
          case Query.Violations violations -> violations.plan();
          default -> null;
        };
    if (encoded != null && !streamCorridors(encoded.decodePlan()).allMatch(airspace::hasCorridor)) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "the corridors are changing");
    }
    return request;
  }

  private static Stream<String> streamCorridors(Plan plan) {
    return plan.options().change() instanceof ConfigurationChange(long _, RuleEdit edit)
        ? Stream.concat(edit.retiredCorridors().stream(), edit.reinstatedCorridors().stream())
        : plan.constraints().stream()
            .flatMap(constraint ->
                constraint instanceof Constraint.CorridorConstraint clause
                    ? clause.corridors().stream()
                    : Stream.empty());
  }

  private <T> void startQuery(WorkerMessage.RunQuery<T> request) {
    Runnable runQuery =
        () -> queryRouter.runQuery(request.query(), request.bound(), request.handler());
    if (request.query() instanceof Query.DryRun dryRun) {
      @SuppressWarnings("unchecked") // A dry run is a Query<Verdict>.
      var handler = (ResponseHandler<ReadResult<Verdict>>) (ResponseHandler<?>) request.handler();
      dryRuns.checkDryRun(
          dryRun,
          request.bound().position(),
          runQuery,
          saved -> repeatVerdict(saved, request.bound(), handler),
          handler);
    } else {
      runQuery.run();
    }
  }

  /** Answers a dry run without the plan's slots, which may be evicted. */
  private void repeatVerdict(
      DecidedPlan saved, ReadBound bound, ResponseHandler<ReadResult<Verdict>> handler) {
    queryRouter.runQuery(
        new Query.PlanById(saved.getId()),
        bound,
        ResponseHandlers.createHandler(
            result ->
                handler.onResult(
                    new ReadResult<>(result.through(), saved.verdict(), result.isStale(), 0)),
            handler::onError));
  }

  @Override
  public <T> void callPartition(
      int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
    if (!layout.isLocal(partition)) {
      remoteCalls.callPartition(partition, request, handler);
    } else if (request.getWorker(partition, layout) == worker) {
      // The partition may answer at once, and the handler may make the next call.
      resources
          .tasks()
          .runNestedTask(() -> ownPartitions.callPartition(partition, request, handler));
    } else {
      environment.postToWorker(
          request.getWorker(partition, layout),
          new WorkerMessage.Call<>(partition, request, worker, handler));
    }
  }

  @Override
  public boolean isReachedOnlyByPeers(int partition) {
    return directory.getPeerProbes().isReachedOnlyByPeers(shardMap.getPartitionShard(partition));
  }

  public void receiveResponse(int senderNode, PeerMessage.Response response) {
    remoteCalls.receiveResponse(senderNode, response);
  }

  public void runTimers(long nowMicros) {
    remoteCalls.runTimers(nowMicros);
    resources.tasks().runTasks();
  }

  /** Returns whether {@link #runTimers} should be called again without a wait. */
  public boolean hasDeferredWork() {
    return resources.tasks().hasDueTask();
  }

  /** Returns the number of requests that wait for other nodes or a later step. */
  public int getWaitingCount() {
    return remoteCalls.getWaitingCount() + resources.tasks().getCount();
  }

  /** Sends the calls of a filing past another shard's slow node to another region. */
  private final class FilingCalls implements PartitionService {
    @Override
    public <T> void callPartition(
        int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
      int shard = shardMap.getPartitionShard(partition);
      int node = layout.isLocal(partition) ? nodeIndex : directory.chooseFilingNode(shard);
      if (node == directory.getLocalNode(shard)) {
        Coordinator.this.callPartition(partition, request, handler);
      } else {
        remoteCalls.callNode(node, partition, request, handler);
      }
    }

    @Override
    public boolean isReachedOnlyByPeers(int partition) {
      return Coordinator.this.isReachedOnlyByPeers(partition);
    }
  }
}
