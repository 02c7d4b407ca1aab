package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.NodeLoad;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.TimeAgreement;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replication.OperatorStatement;

/** Passes requests from the API threads to the workers. A refusal runs on the caller's. */
final class QueuedReplicaService implements ReplicaService {
  private static final String SHUTDOWN_DETAIL = "the node is shutting down";

  private final WorkerThreads workers;
  private final SystemEnvironment environment;

  private volatile boolean isShuttingDown;
  private volatile boolean isRefusing;

  QueuedReplicaService(SystemEnvironment environment, WorkerThreads workers) {
    this.environment = environment;
    this.workers = workers;
  }

  /** Fails the health check. API requests in progress can still take their further steps. */
  void startShutdown() {
    isShuttingDown = true;
  }

  void refuseRequests() {
    isRefusing = true;
  }

  @Override
  public void submitPlan(Submission submission, ResponseHandler<Acknowledgement> handler) {
    int handoffNode = workers.getRegistry().selectHandoffNode(submission);
    queueRequest(new WorkerMessage.SubmitPlan(submission, handler, handoffNode), Long.MAX_VALUE);
  }

  @Override
  public <T> void runQuery(
      Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    queueRequest(new WorkerMessage.RunQuery<>(query, bound, handler), bound.position());
  }

  @Override
  public NodeLoad measureLoad(NodeLoad apiLoad) {
    return workers.measureLoad(apiLoad);
  }

  @Override
  public NodeLoads.OwnLoad getOwnLoad() {
    return workers.getRegistry().getLoads().getOwnLoad();
  }

  @Override
  public Configuration getConfiguration() {
    return workers.getRegistry().getConfiguration();
  }

  @Override
  public long getConfigurationThrough() {
    return workers.getRegistry().getConfigurationThrough();
  }

  @Override
  public long getSettledPosition() {
    return Math.max(
        workers.getRegistry().getMaximum(PartitionProgress::appendPosition),
        getConfigurationThrough());
  }

  @Override
  public long getClockPosition() {
    return Positions.createPosition(workers.getRegistry().getClockMicros(), 0);
  }

  @Override
  public boolean coversAllAttempts(long position, long expiryMicros) {
    return workers.getRegistry().coversAllAttempts(position, expiryMicros);
  }

  @Override
  public TimeAgreement getTimeAgreement() {
    SequencerReport report = workers.getRegistry().getReport();
    if (!report.replication().isVoting()) {
      return TimeAgreement.UNKNOWN;
    }
    if (!report.isServiceTimeDisputed()) {
      return TimeAgreement.CONFIRMED;
    }
    return report.clockOffsetMicros() > report.serviceOffsetMicros()
        ? TimeAgreement.DISPUTED_AS_EARLY
        : TimeAgreement.DISPUTED;
  }

  @Override
  public long getServiceMicros() {
    return workers.getServiceMicros();
  }

  @Override
  public void followSuccessor(long positionMicros) {
    environment.postToSequencer(new SequencerMessage.SuccessorClock(positionMicros));
  }

  @Override
  public void submitStatement(OperatorStatement statement) {
    environment.postToSequencer(new SequencerMessage.SubmitStatement(statement));
  }

  @Override
  public void flushRequests() {
    workers.wakeIfNeeded();
  }

  @Override
  public boolean hasStableMajority() {
    return workers.hasStableMajority();
  }

  @Override
  public GenerationStatus getGenerationStatus() {
    return workers.getGenerationStatus();
  }

  @Override
  public NodeStatus getStatus() {
    NodeStatus status = workers.getStatus();
    if (!isShuttingDown) {
      return status;
    }
    return new NodeStatus(
        false,
        SHUTDOWN_DETAIL,
        status.through(),
        status.waitingRequestCount(),
        status.replication(),
        status.engine(),
        status.memory(),
        status.counters());
  }

  /** The request may have to wait until the node has applied {@code position}. */
  private void queueRequest(WorkerMessage.ClientRequest request, long position) {
    ResponseHandler<?> handler = request.handler();
    NodeStatus status = workers.getStatus();
    if (isRefusing) {
      handler.onError(new RequestException(ErrorCode.UNAVAILABLE, SHUTDOWN_DETAIL));
    } else if (!status.isServing()) {
      // A worker that is catching up would take up to seconds to give the same answer.
      handler.onError(NodeStatus.createNotServingError(status.detail()));
    } else if (workers.isCatchingUp() && position > status.through()) {
      handler.onError(
          NodeStatus.createNotServingError(
              status.isHealthy() ? "catching up" : status.healthProblem()));
    } else if (!workers.offerRequest(request)) {
      handler.onError(
          new RequestException(
              ErrorCode.OVERLOADED,
              "the queue of " + WorkerTask.MAX_QUEUED_REQUEST_COUNT + " requests is full"));
    }
  }
}
