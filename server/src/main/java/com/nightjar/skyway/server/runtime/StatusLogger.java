package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replication.ReplicationStatus.StreamStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Logs changes of a node's condition. The deterministic core does no logging of its own. */
final class StatusLogger {

  /** {@code surrogates} maps the region of each taken-over stream to the region that leads it. */
  private record Condition(
      boolean isServing, boolean hasMajority, String detail, Map<String, String> surrogates) {}

  private final List<Topology.Region> regions;
  private final Logger logger;
  private @Nullable Condition loggedCondition;

  StatusLogger(Topology topology, Logger logger) {
    this.logger = logger;
    this.regions = topology.regions();
  }

  void logChanges(NodeStatus status) {
    Condition condition =
        new Condition(
            status.isServing(),
            status.replication().hasMajority(),
            status.detail(),
            findSurrogates(status.replication().streams()));
    if (!Objects.equals(condition, loggedCondition)) {
      loggedCondition = condition;
      logger
          .atInfo()
          .addKeyValue("detail", condition.detail())
          .addKeyValue("has_majority", condition.hasMajority())
          .addKeyValue("incarnation", status.replication().incarnation())
          .addKeyValue("surrogates", condition.surrogates())
          .log(condition.isServing() ? "serving" : "not serving");
    }
  }

  private Map<String, String> findSurrogates(List<StreamStatus> streams) {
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
