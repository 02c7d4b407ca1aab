package com.nightjar.skyway.replica;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.Map;

/**
 * An immutable report on one node.
 *
 * @param isServing whether the node answers reads from its local state
 * @param detail why the node does not serve, or empty
 * @param counters monotonic counters by metric name, such as {@code refused_plans}
 * @param healthProblem why the node cannot get a plan decided, or empty
 * @param freedThrough the position through which the space of archived plans is free
 */
public record NodeStatus(
    boolean isServing,
    String detail,
    long through,
    int waitingRequestCount,
    ReplicationStatus replication,
    EngineStatistics engine,
    MemoryStatus memory,
    Map<String, Long> counters,
    String healthProblem,
    long freedThrough) {
  /** Creates the report of a node that can get plans decided whenever it serves. */
  public NodeStatus(
      boolean isServing,
      String detail,
      long through,
      int waitingRequestCount,
      ReplicationStatus replication,
      EngineStatistics engine,
      MemoryStatus memory,
      Map<String, Long> counters) {
    this(
        isServing,
        detail,
        through,
        waitingRequestCount,
        replication,
        engine,
        memory,
        counters,
        detail,
        Positions.ORIGIN);
  }

  /** Returns whether the node can get a plan decided. */
  public boolean isHealthy() {
    return isServing && healthProblem.isEmpty();
  }

  public NodeStatus withHealthProblem(String problem) {
    return new NodeStatus(
        isServing,
        detail,
        through,
        waitingRequestCount,
        replication,
        engine,
        memory,
        counters,
        problem,
        freedThrough);
  }

  /** Returns how far the decisions are behind the time {@code unixMicros}. */
  public long getLagMicros(long unixMicros) {
    return Math.max(0, unixMicros - replication.clockLagMicros() - Positions.getMicros(through));
  }

  /** Creates the refusal of a node that does not serve, for the reason {@code detail}. */
  public static RequestException createNotServingError(String detail) {
    return new RequestException(ErrorCode.UNAVAILABLE, "the node does not serve; " + detail);
  }

  /** Returns the refusal of a request that concerns positions above the generation's end. */
  public static RequestException createEndedError() {
    return createNotServingError("a layout change has replaced it");
  }
}
