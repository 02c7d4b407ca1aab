package com.nightjar.skyway.replica;

import com.nightjar.skyway.membership.Observation;
import com.nightjar.skyway.membership.Stage;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replication.OperatorStatement;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.Map;
import java.util.UUID;

/** What the APIs call. The runtime implements it, thread-safely and without blocking. */
public interface ReplicaService {
  void submitPlan(Submission submission, ResponseHandler<Acknowledgement> handler);

  /**
   * Reads at a position at or above {@code session}, which is {@link Positions#ORIGIN} if absent.
   */
  default <T> void runQuery(Query<T> query, long session, ResponseHandler<ReadResult<T>> handler) {
    runQuery(query, ReadBound.ofSession(session), handler);
  }

  <T> void runQuery(Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler);

  /** Passes an operator's statement to the node's replicator. */
  void submitStatement(OperatorStatement statement);

  /** Reports a time that the position clock of the next generation has reached. */
  void followSuccessor(long positionMicros);

  /** Starts on the requests made so far. Without this call they wait for up to a flush interval. */
  default void flushRequests() {}

  /** Returns the load of the whole node, given that of its API threads. One thread calls it. */
  default NodeLoad measureLoad(NodeLoad apiLoad) {
    return apiLoad;
  }

  /** Returns this node's persistent delay, and where its requests should go. */
  default NodeLoads.OwnLoad getOwnLoad() {
    return NodeLoads.OwnLoad.IDLE;
  }

  /** Returns the time by which windows are judged, in Unix microseconds. */
  long getServiceMicros();

  /** Returns whether the node has a majority, and has had no long outage in the last seconds. */
  default boolean hasStableMajority() {
    return getStatus().replication().hasMajority();
  }

  /** Returns the admitted changes, which include those through {@link #getConfigurationThrough}. */
  Configuration getConfiguration();

  /** Returns the position through which this node knows the outcome of every change. */
  long getConfigurationThrough();

  /** Returns {@link #getConfigurationThrough}, but passes a change that stays undecided. */
  default long getSettledPosition() {
    return getConfigurationThrough();
  }

  /** Returns the position of the present moment. */
  default long getClockPosition() {
    return Positions.ORIGIN;
  }

  /**
   * Returns whether no plan with the deadline {@code expiryMicros} can lie above {@code position}.
   */
  default boolean coversAllAttempts(long position, long expiryMicros) {
    return Positions.getMicros(position) > expiryMicros;
  }

  default TimeAgreement getTimeAgreement() {
    return TimeAgreement.UNKNOWN;
  }

  /** Returns a report that is at most about 100 ms old. */
  NodeStatus getStatus();

  /** Returns the node's current knowledge of its generation. */
  GenerationStatus getGenerationStatus();

  /** Returns the input of the node's layout logic. */
  default Observation createObservation(long nowNanos, Map<UUID, Stage> stagesByLayout) {
    ReplicationStatus status = getStatus().replication();
    return new Observation(
        nowNanos,
        getConfigurationThrough(),
        getConfiguration(),
        stagesByLayout,
        status.isVoting(),
        status.hasMajority(),
        getGenerationStatus().hasKnownEnd());
  }
}
