package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.VersionReport;
import com.nightjar.skyway.membership.VersionState;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.VersionEdit;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.transport.LayoutDocument;
import com.nightjar.skyway.server.transport.PeerListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stores a node's {@link VersionState} before it takes effect, and pins all nodes before a
 * finalization. Thread-safe.
 */
final class VersionManager {
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(4);

  /**
   * A request for a {@link VersionReport}. It also pins {@code pinnedVersion}, unless that is 0.
   */
  private record Request(UUID clusterId, int pinnedVersion, long baseVersion) {}

  private final NodeSettings settings;
  private final NodeDirectory directory;
  private final PeerListener listener;
  private final FailureLatch failure;
  private volatile VersionState state;
  private volatile int peerVersion;
  private volatile @Nullable LayoutManager layoutManager;

  VersionManager(NodeSettings settings, PeerListener listener, FailureLatch failure)
      throws IOException {
    this.settings = settings;
    this.listener = listener;
    this.failure = failure;
    directory = new NodeDirectory(settings.dataDirectory());
    state = directory.readVersionState(settings.cluster());
    listener.setVersionSource(() -> state.createRange(ClusterVersion.OLDEST.getNumber()));
    listener.setRequestHandler(LayoutDocument.VERSION, (request, _) -> answerRequest(request));
  }

  /** Sets the source of the reports. Until then, the node answers no request. */
  void startReporting(LayoutManager manager) {
    layoutManager = manager;
  }

  VersionState getState() {
    return state;
  }

  VersionReport createReport() {
    LayoutManager manager = Objects.requireNonNull(layoutManager, "the node is starting");
    GenerationRuntime replica = manager.getGenerations().getCurrent();
    VersionState current = state;
    return new VersionReport(
        current.active(),
        current.pinned(),
        ClusterVersion.LATEST.getNumber(),
        replica.getService().getStatus().isHealthy(),
        manager.getLayouts().successor() != null,
        replica.getRegistry().listDifferingNodes());
  }

  /** Takes the active version of an authenticated peer. */
  void receivePeerVersion(int version) {
    if (version > state.active()) {
      peerVersion = version;
      updateState(known -> known.activateVersion(version));
    }
  }

  void applyConfiguration(Configuration configuration) {
    updateState(known -> known.applyConfiguration(configuration));
  }

  /** Refuses a start with a cluster version that this release lacks. */
  void requireSupportedVersion() throws IOException {
    requireSupported(Math.max(state.active(), peerVersion));
  }

  /** Completes once {@code edit} may be filed, or fails with a {@link RequestException}. */
  CompletableFuture<?> prepareEdit(List<Topology.Node> nodes, long baseVersion, VersionEdit edit) {
    if (edit.number() <= state.active()) {
      return CompletableFuture.allOf();
    }
    // The first round pins nothing, so that a premature attempt leaves a rollback possible.
    UUID clusterId = settings.cluster().getClusterId();
    return queryNodes(nodes, new Request(clusterId, 0, 0), edit)
        .thenCompose(
            _ -> queryNodes(nodes, new Request(clusterId, edit.number(), baseVersion), edit));
  }

  private CompletableFuture<?> queryNodes(
      List<Topology.Node> nodes, Request request, VersionEdit edit) {
    byte[] json = ResponseJson.formatResponse(request);
    return CompletableFuture.allOf(
        nodes.stream().map(node -> queryNode(node, json, edit)).toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<?> queryNode(Topology.Node node, byte[] request, VersionEdit edit) {
    return (node.name().equals(settings.nodeName())
            ? answerRequest(request)
            : listener.sendRequest(
                LayoutGossip.createAddress(node), LayoutDocument.VERSION, request))
        .thenApply(json -> parseJson(json, VersionReport.class))
        .orTimeout(PEER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> {
          throw new RequestException(
              ErrorCode.UNAVAILABLE,
              "node %s does not respond, and a finalization needs every node"
                  .formatted(node.name()));
        })
        .thenAccept(report -> {
          if (report.findObjection(node.name(), edit.number()) instanceof RequestException error) {
            throw error;
          }
        });
  }

  private CompletableFuture<byte[]> answerRequest(byte[] json) {
    return CompletableFuture.supplyAsync(
        () -> {
          Request request = parseJson(json, Request.class);
          if (!request.clusterId().equals(settings.cluster().getClusterId())) {
            throw new IllegalStateException("the request is for cluster " + request.clusterId());
          }
          if (request.pinnedVersion() <= ClusterVersion.LATEST.getNumber()) {
            updateState(known -> known.pinVersion(request.pinnedVersion(), request.baseVersion()));
          }
          if (failure.hasFailed()) {
            throw new IllegalStateException("the pin may not be durable");
          }
          return ResponseJson.formatResponse(createReport());
        },
        Thread::startVirtualThread);
  }

  /** Stops the node, without a write, if the new state has a version that this release lacks. */
  private synchronized void updateState(UnaryOperator<VersionState> transition) {
    VersionState next = transition.apply(state);
    if (next.equals(state)) {
      return;
    }
    try {
      requireSupported(next.active());
      directory.writeVersionState(next);
      state = next;
      settings
          .logger()
          .atInfo()
          .addKeyValue("active", next.active())
          .addKeyValue("pinned", next.pinned())
          .log("the cluster version has changed");
    } catch (IOException error) {
      failure.reportFailure("cannot adopt the cluster version", error);
    }
  }

  private static void requireSupported(int version) throws IOException {
    if (ClusterVersion.findNearest(version).getNumber() != version) {
      throw new IOException(
          "the cluster needs cluster version %d, but this release supports %d to %d; %s"
              .formatted(
                  version,
                  ClusterVersion.OLDEST.getNumber(),
                  ClusterVersion.LATEST.getNumber(),
                  version > ClusterVersion.LATEST.getNumber()
                      ? "use the newer release"
                      : "first upgrade to the preceding release, and run its 'skyway cluster finalize'"));
    }
  }

  private static <T> T parseJson(byte[] json, Class<T> type) {
    try {
      return ResponseJson.parseResponse(json, type);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
