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
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replication.OperatorStatement;
import com.nightjar.skyway.server.cluster.ClusterOrigin;

/** Passes requests from the API threads to the workers. A refusal runs on the caller's. */
final class QueuedReplicaService implements ReplicaService {
  private static final String SHUTDOWN_DETAIL = "the node is shutting down";

  private final WorkerThreads workers;
  private final SystemEnvironment environment;
  private final ClusterOrigin origin;
  private volatile boolean isShuttingDown;

  QueuedReplicaService(SystemEnvironment environment, WorkerThreads workers, ClusterOrigin origin) {
    this.environment = environment;
    this.workers = workers;
    this.origin = origin;
  }

  /** Refuses all later requests, and fails the health check. */
  void startShutdown() {
    isShuttingDown = true;
  }

  @Override
  public void submitPlan(Submission submission, ResponseHandler<Acknowledgement> handler) {
    if (checkRetained(submission.session(), Positions.ORIGIN, handler)) {
      queueRequest(new WorkerMessage.SubmitPlan(submission, handler), Long.MAX_VALUE);
    }
  }

  @Override
  public <T> void runQuery(
      Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    // A listing or feed starts with an empty page at the client's position. Later steps have
    // positions of the node's own.
    long after =
        query instanceof Query.Listing listing && listing.limit() == 0
            ? listing.after()
            : Positions.ORIGIN;
    long session = bound.mode() == ReadBound.Mode.EXACT ? Positions.ORIGIN : bound.position();
    if (checkRetained(session, after, handler)) {
      queueRequest(new WorkerMessage.RunQuery<>(query, bound, handler), bound.position());
    }
  }

  @Override
  public NodeLoad measureLoad(NodeLoad apiLoad) {
    return workers.measureLoad(apiLoad);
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
  public long getServiceMicros() {
    return workers.getServiceMicros();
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

  /** Returns false after refusing a request whose client has seen more than a restore kept. */
  private boolean checkRetained(long session, long after, ResponseHandler<?> handler) {
    try {
      origin.requireRetained("Skyway-Session", session);
      origin.requireRetained("after", after);
      return true;
    } catch (RequestException error) {
      handler.onError(error);
      return false;
    }
  }

  /** The request may have to wait until the node has applied {@code position}. */
  private void queueRequest(WorkerMessage.ClientRequest request, long position) {
    ResponseHandler<?> handler = request.handler();
    NodeStatus status = workers.getStatus();
    if (isShuttingDown) {
      handler.onError(new RequestException(ErrorCode.UNAVAILABLE, SHUTDOWN_DETAIL));
    } else if (!status.isServing()) {
      // A worker that is catching up would take up to seconds to give the same answer.
      handler.onError(NodeStatus.createNotServingError(status.detail()));
    } else if (workers.isCatchingUp() && position > status.through()) {
      handler.onError(NodeStatus.createNotServingError("catching up after an outage"));
    } else if (!workers.offerRequest(request)) {
      handler.onError(
          new RequestException(
              ErrorCode.OVERLOADED,
              "the queue of " + WorkerLoop.MAX_QUEUED_REQUEST_COUNT + " requests is full"));
    }
  }
}
