package com.nightjar.skyway.server.service;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.security.ApiSecurity;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node's APIs.
 *
 * @param security null in an insecure cluster
 * @param eventLoopCount the threads that parse requests. Each one more adds wake-ups, so the
 *     default is 1; raise it when that thread uses most of a core. See journal/http-api.md
 * @param idleTimeout how long a client may take to send a request or to accept a part of an answer
 */
public record ApiConfig(
    Topology topology,
    Airspace airspace,
    ShardMap shardMap,
    int nodeIndex,
    @Nullable ApiSecurity security,
    int eventLoopCount,
    Duration idleTimeout) {

  /** Creates the default settings. */
  public ApiConfig(
      Topology topology,
      Airspace airspace,
      ShardMap shardMap,
      int nodeIndex,
      @Nullable ApiSecurity security) {
    this(
        topology,
        airspace,
        shardMap,
        nodeIndex,
        security,
        Integer.getInteger("skyway.api.threads", 1),
        Duration.ofMinutes(2));
  }

  public Topology.Node getNode() {
    return topology.nodes().get(nodeIndex);
  }
}
