package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.ClusterOrigin;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.transport.PeerAddress;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.server.transport.PeerTls;
import com.nightjar.skyway.server.transport.TransportConfig;
import com.nightjar.skyway.storage.NodeIdentity;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives the configuration of each component from a node's settings. */
final class NodeConfigs {
  /** The memory that a node needs beside its heap. */
  private static final long NATIVE_BYTES = 1L << 30;

  /** The young generation, the log's tail, the store's batches and the queues. */
  private static final long WORKING_HEAP_BYTES = 512L << 20;

  /** With the reserve, this stays below the 32 GiB that the index can address. */
  private static final long MAX_INDEX_LIMIT_BYTES = 29L << 30;

  private final NodeSettings settings;
  private final ClusterDirectory cluster;
  private final @Nullable PeerTls peerTls;
  private final StartMarkers startMarkers;
  private final boolean hasStartedBefore;

  private final List<Runnable> reloadTasks = new CopyOnWriteArrayList<>();

  NodeConfigs(NodeSettings settings) throws IOException {
    this.settings = settings;
    this.cluster = settings.cluster();
    this.peerTls = loadPeerTls();
    this.startMarkers = StartMarkers.openMarkers(settings);
    this.hasStartedBefore = startMarkers.hasMarker();
    if (hasStartedBefore) {
      // The protocol thread then waits for these syncs only at the node's first vote.
      startMarkers.writeMarkers();
    }
  }

  /** Returns whether an earlier process of this node has left a start marker. */
  boolean hasStartedBefore() {
    return hasStartedBefore;
  }

  @Nullable PeerTls getPeerTls() {
    return peerTls;
  }

  Topology.Node getNode(Layout layout) {
    return layout.topology().nodes().get(getNodeIndex(layout));
  }

  ClusterOrigin getOrigin(Layout layout) {
    return cluster.getOrigin(layout);
  }

  NodeIdentity createIdentity(Layout layout) {
    return ClusterDirectory.createIdentity(layout, getNode(layout));
  }

  RestartRecordFile openRestartFile(Layout layout) throws IOException {
    RestartRecordFile file =
        settings.isTemporary()
            ? RestartRecordFile.createDisabled()
            : RestartRecordFile.openFile(cluster.getClusterId(), settings.nodeName(), layout.id());
    file.setVoteListener(startMarkers::writeMarkers);
    return file;
  }

  /** Opens {@code marker}, unless the node has no writable directory besides its data. */
  void openMachineMarker(MachineMarkerFile marker, Layout layout) throws IOException {
    if (startMarkers.getWritableDirectory() instanceof Path directory) {
      String name = cluster.getClusterId() + "-" + settings.nodeName() + "-" + layout.id();
      marker.openFile(directory.resolve("machine-" + name), MachineFiles.readMachineIdentity());
    }
  }

  private long getFirstStartDeadlineMicros() {
    Instant deadline =
        startMarkers.limitDeadline(
            cluster.getFirstStartDeadline(),
            Instant.ofEpochMilli(MachineFiles.readBootTimeMillis()));
    return settings.isTemporary()
        ? Long.MAX_VALUE
        : TimeUnit.SECONDS.toMicros(deadline.getEpochSecond());
  }

  ReplicaConfig createReplicaConfig(Layout layout) {
    return new ReplicaConfig(
        layout.topology(),
        layout.airspace(),
        layout.shardMap(),
        getNodeIndex(layout),
        new SecureRandom().nextLong(),
        settings.flushMicrosByShardCount().applyAsLong(layout.topology().getShardCount()),
        settings.maxDecidingThreadCount(),
        new RecoveryConfig(getOrigin(layout).position(), getFirstStartDeadlineMicros()),
        computeIndexLimit(
            Runtime.getRuntime().maxMemory(),
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()),
        new Generation(
            layout.id().toString(),
            Objects.toString(layout.predecessorId(), null),
            layout.gatewayNodes(),
            layout.archivedThrough()));
  }

  /**
   * Returns the bytes of index at which a node with {@code maxHeapBytes} refuses reservations. The
   * rest holds the reserve, the entries in flight, a restart's load and the collector's slack.
   */
  static long computeIndexLimit(long maxHeapBytes, long machineBytes) {
    long heapBytes =
        Math.min(maxHeapBytes, Math.max(machineBytes / 4, machineBytes - NATIVE_BYTES));
    return Math.min(
        MAX_INDEX_LIMIT_BYTES, Math.max(heapBytes / 8, heapBytes / 5 * 4 - WORKING_HEAP_BYTES));
  }

  TransportConfig createTransportConfig(Layout layout, ReplicaConfig replica) {
    Topology.Node node = getNode(layout);
    return new TransportConfig(
        layout.id(),
        // With one id for all first generations, the handshake names a peer's wrong cluster.
        layout.generation() == 0 ? 0 : layout.id().getLeastSignificantBits() & Long.MAX_VALUE,
        ClusterDirectory.hashLayout(layout),
        replica.nodeIndex(),
        replica.startNonce(),
        cluster.getMoveCount(node.name()),
        layout.topology().nodes().stream().map(peer -> createPeerAddress(node, peer)).toList(),
        peerTls,
        settings.logger());
  }

  ApiConfig createApiConfig(LayoutSteps layouts, PeerListener listener) throws IOException {
    return new ApiConfig(
        layouts,
        cluster.getOrigin().position(),
        cluster.getUnknownNoiseThrough(),
        layouts::getLineage,
        listener::getDatagramBytesByPeer,
        settings.nodeName(),
        getListenHost(getNode(layouts.getServingLayout())),
        loadApiSecurity(),
        settings.dataDirectory().resolve("traffic-sample.json.gz"));
  }

  /** Adopts changed certificates, token keys and issuers. Any thread may call it. */
  void reloadSecurityFiles() {
    reloadTasks.forEach(Runnable::run);
  }

  String getListenHost(Topology.Node node) {
    return Objects.requireNonNullElse(settings.listenAddress(), node.host());
  }

  private int getNodeIndex(Layout layout) {
    return layout.topology().findNodeIndex(settings.nodeName());
  }

  private PeerAddress createPeerAddress(Topology.Node node, Topology.Node peer) {
    RoundTripMatrix delays = settings.linkDelays();
    long delayMicros =
        delays == null ? 0 : delays.getOneWayDelayMicros(node.region(), peer.region());
    return new PeerAddress(peer.name(), peer.host(), peer.peerPort(), delayMicros);
  }

  private @Nullable ApiSecurity loadApiSecurity() throws IOException {
    if (!cluster.isSecure()) {
      return null;
    }
    ApiSecurity security = ApiSecurity.load(cluster.getSecurityFiles(), settings.nodeName());
    reloadTasks.add(security::reloadIfChanged);
    return security;
  }

  private @Nullable PeerTls loadPeerTls() throws IOException {
    if (!cluster.isSecure()) {
      return null;
    }
    SecurityFiles files = cluster.getSecurityFiles();
    PeerTls tls =
        new PeerTls(
            files.getCaCertificate(),
            files.getNodeCertificate(settings.nodeName()),
            files.getNodeKey(settings.nodeName()));
    reloadTasks.add(tls::reloadIfChanged);
    return tls;
  }
}
