package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request to the generation that is current in this process, and repeats in the
 * successor what the predecessor could not finish. The choice affects only latency, because a
 * generation never answers for another's positions. Thread-safe.
 */
public final class GenerationRouter implements ReplicaService {
  private record Generations(ReplicaService oldest, @Nullable ReplicaService successor) {}

  private volatile Generations generations;

  public GenerationRouter(ReplicaService service) {
    generations = new Generations(service, null);
  }

  /** Adds a prepared successor, or replaces an abandoned one. */
  public synchronized void addSuccessor(ReplicaService successor) {
    generations = new Generations(generations.oldest(), successor);
  }

  /** Forgets an abandoned successor. */
  public synchronized void removeSuccessor() {
    generations = new Generations(generations.oldest(), null);
  }

  /** Makes the successor the only generation. */
  public synchronized void removePredecessor() {
    generations =
        new Generations(Objects.requireNonNull(generations.successor(), "successor"), null);
  }

  public boolean hasSuccessor() {
    return generations.successor() != null;
  }

  /** Returns the generation that gets new requests. */
  public ReplicaService getCurrent() {
    Generations current = generations;
    ReplicaService successor = current.successor();
    return successor != null
            && isHandoverKnown(current.oldest(), successor)
            && (hasEnded(current.oldest()) || successor.getGenerationStatus().hasStarted())
        ? successor
        : current.oldest();
  }

  @Override
  public void submitPlan(Submission submission, ResponseHandler<Acknowledgement> handler) {
    sendRequest((service, target) -> service.submitPlan(submission, target), handler);
  }

  @Override
  public <T> void runQuery(
      Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    // The zones of a dry run can differ between the generations.
    @SuppressWarnings("unchecked") // A dry run stays a dry run.
    Query<T> portableQuery =
        query instanceof Query.DryRun dryRun && hasSuccessor()
            ? (Query<T>) new Query.DryRun(dryRun.plan())
            : query;
    sendRequest((service, target) -> service.runQuery(portableQuery, bound, target), handler);
  }

  @Override
  public void followSuccessor(long positionMicros) {
    getCurrent().followSuccessor(positionMicros);
  }

  @Override
  public void submitStatement(OperatorStatement statement) {
    // A statement about a disk names an incarnation, so only one generation takes it.
    Generations current = generations;
    current.oldest().submitStatement(statement);
    if (current.successor() != null) {
      current.successor().submitStatement(statement);
    }
  }

  @Override
  public void flushRequests() {
    getCurrent().flushRequests();
  }

  @Override
  public NodeLoad measureLoad(NodeLoad apiLoad) {
    return getCurrent().measureLoad(apiLoad);
  }

  @Override
  public NodeLoads.OwnLoad getOwnLoad() {
    return getCurrent().getOwnLoad();
  }

  @Override
  public Configuration getConfiguration() {
    return getCurrent().getConfiguration();
  }

  @Override
  public long getConfigurationThrough() {
    return getCurrent().getConfigurationThrough();
  }

  @Override
  public long getSettledPosition() {
    return getCurrent().getSettledPosition();
  }

  @Override
  public long getClockPosition() {
    return getCurrent().getClockPosition();
  }

  @Override
  public boolean coversAllAttempts(long position, long expiryMicros) {
    return getCurrent().coversAllAttempts(position, expiryMicros);
  }

  @Override
  public TimeAgreement getTimeAgreement() {
    return getCurrent().getTimeAgreement();
  }

  @Override
  public long getServiceMicros() {
    return getCurrent().getServiceMicros();
  }

  @Override
  public boolean hasStableMajority() {
    return getCurrent().hasStableMajority();
  }

  @Override
  public NodeStatus getStatus() {
    return getCurrent().getStatus();
  }

  @Override
  public GenerationStatus getGenerationStatus() {
    return getCurrent().getGenerationStatus();
  }

  private <T> void sendRequest(
      BiConsumer<ReplicaService, ResponseHandler<T>> request, ResponseHandler<T> handler) {
    ReplicaService successor = generations.successor();
    ReplicaService service = getCurrent();
    if (hasEnded(service)) {
      handler.onError(NodeStatus.createEndedError());
    } else if (successor == null || successor.equals(service)) {
      request.accept(service, handler);
    } else {
      request.accept(
          service,
          ResponseHandlers.createHandler(
              handler::onResult,
              error -> {
                boolean mayBeSaved = error.getCode() == ErrorCode.OUTCOME_UNKNOWN;
                if ((mayBeSaved || error.getCode() == ErrorCode.UNAVAILABLE)
                    && isHandoverKnown(service, successor)) {
                  // The successor's refusal says nothing of the first attempt.
                  request.accept(
                      successor,
                      ResponseHandlers.createHandler(
                          handler::onResult, next -> handler.onError(mayBeSaved ? error : next)));
                  successor.flushRequests();
                } else {
                  handler.onError(error);
                }
              }));
    }
  }

  private static boolean hasEnded(ReplicaService service) {
    return service.getGenerationStatus().phase() == GenerationStatus.Phase.ENDED;
  }

  private static boolean isHandoverKnown(ReplicaService predecessor, ReplicaService successor) {
    return predecessor.getGenerationStatus().hasKnownEnd()
        || successor.getGenerationStatus().startPosition() != GenerationStatus.UNKNOWN_POSITION;
  }
}
