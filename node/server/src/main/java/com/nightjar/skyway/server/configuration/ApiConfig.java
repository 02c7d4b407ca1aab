package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.security.ApiSecurity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node's APIs.
 *
 * @param originPosition the end of the history that the cluster took over from a predecessor
 * @param unknownNoiseThrough the position through which the default noise level has no record
 * @param datagramBytesSource returns the size of a full datagram to each peer, or 0 for TCP
 * @param security null in an insecure cluster
 * @param sampleFile keeps the sample of the traffic across restarts, unless it is null
 * @param eventLoopCount the most threads that parse requests
 * @param idleTimeout how long a client may take to send a request or to accept a part of an answer
 */
public record ApiConfig(
    LayoutService layouts,
    long originPosition,
    long unknownNoiseThrough,
    Supplier<Lineage> lineageSource,
    Supplier<Map<String, Integer>> datagramBytesSource,
    String nodeName,
    String listenHost,
    @Nullable ApiSecurity security,
    @Nullable Path sampleFile,
    int eventLoopCount,
    Duration idleTimeout) {

  /** Creates the default settings. */
  public ApiConfig(
      LayoutService layouts,
      long originPosition,
      long unknownNoiseThrough,
      Supplier<Lineage> lineageSource,
      Supplier<Map<String, Integer>> datagramBytesSource,
      String nodeName,
      String listenHost,
      @Nullable ApiSecurity security,
      Path sampleFile) {
    this(
        layouts,
        originPosition,
        unknownNoiseThrough,
        lineageSource,
        datagramBytesSource,
        nodeName,
        listenHost,
        security,
        sampleFile,
        Integer.getInteger(
            "skyway.api.threads", Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 4)),
        Duration.ofMinutes(2));
  }

  /** Returns the current lineage, whose last lost range grows at a restored cluster's start. */
  public Lineage lineage() {
    return lineageSource.get();
  }

  public Topology.Node getNode() {
    return layouts.getServingLayout().findNode(nodeName).orElseThrow();
  }
}
