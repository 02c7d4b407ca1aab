package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replication.ReplicationStatus.StreamStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.event.Level;

/** Logs changes of a node's condition. The deterministic core does no logging of its own. */
final class StatusLogger {
  private static final int MEMORY_WARNING_PERCENT = 80;

  /** {@code surrogates} maps the region of each taken-over stream to the region that leads it. */
  private record Condition(
      boolean isServing, boolean hasMajority, String detail, Map<String, String> surrogates) {}

  private final Logger logger;
  private @Nullable Condition loggedCondition;
  private MemoryLevel loggedMemoryLevel = MemoryLevel.NORMAL;
  private boolean hasServed;
  private boolean hasWarnedOfMemory;

  StatusLogger(Logger logger) {
    this.logger = logger;
  }

  void logChanges(NodeStatus status, Topology topology) {
    Condition condition =
        new Condition(
            status.isHealthy(),
            status.replication().hasMajority(),
            status.healthProblem(),
            findSurrogates(status.replication().streams(), topology.regions()));
    if (!Objects.equals(condition, loggedCondition)) {
      loggedCondition = condition;
      hasServed |= condition.isServing();
      logger
          .atLevel(hasServed && !condition.isServing() ? Level.WARN : Level.INFO)
          .addKeyValue("detail", condition.detail())
          .addKeyValue("has_majority", condition.hasMajority())
          .addKeyValue("incarnation", status.replication().incarnation())
          .addKeyValue("surrogates", condition.surrogates())
          .log(condition.isServing() ? "serving" : "not serving");
    }
    logMemoryChanges(status);
  }

  private void logMemoryChanges(NodeStatus status) {
    if (!hasWarnedOfMemory
        && status.engine().indexBytes()
            > status.memory().indexLimitBytes() / 100 * MEMORY_WARNING_PERCENT) {
      hasWarnedOfMemory = true;
      logMemory(
          status,
          Level.WARN,
          "the index is above "
              + MEMORY_WARNING_PERCENT
              + "% of its limit; raise -Xmx or add shards");
    }
    if (status.memory().level() != loggedMemoryLevel) {
      loggedMemoryLevel = status.memory().level();
      switch (loggedMemoryLevel) {
        case NORMAL -> logMemory(status, Level.INFO, "memory is available; accepting all plans");
        case FULL -> logMemory(status, Level.ERROR, "memory is full; refusing new reservations");
        case EXHAUSTED ->
            logMemory(status, Level.ERROR, "memory is exhausted; refusing all new plans");
      }
    }
  }

  private void logMemory(NodeStatus status, Level level, String message) {
    logger
        .atLevel(level)
        .addKeyValue("limiting_node", status.memory().limitingNode())
        .addKeyValue("live_plans", status.engine().livePlanCount())
        .addKeyValue("index_bytes", status.engine().indexBytes())
        .addKeyValue("index_limit_bytes", status.memory().indexLimitBytes())
        .log(message);
  }

  private Map<String, String> findSurrogates(
      List<StreamStatus> streams, List<Topology.Region> regions) {
    Map<String, String> surrogates = new TreeMap<>();
    for (int index = 0; index < streams.size(); index++) {
      int leader = streams.get(index).leader();
      if (leader >= 0 && leader != index) {
        surrogates.put(regions.get(index).name(), regions.get(leader).name());
      }
    }
    return surrogates;
  }
}
