package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.service.ApiConfig;
import com.nightjar.skyway.server.transport.PeerAddress;
import com.nightjar.skyway.server.transport.PeerTls;
import com.nightjar.skyway.server.transport.TransportConfig;
import com.nightjar.skyway.storage.NodeIdentity;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the configuration of each component from a node's settings. */
final class NodeConfigs {
  private final NodeSettings settings;
  private final ClusterDirectory cluster;
  private final int nodeIndex;
  private final Topology.Node node;
  private final long startNonce = new SecureRandom().nextLong();

  NodeConfigs(NodeSettings settings) {
    this.settings = settings;
    this.cluster = settings.cluster();
    this.nodeIndex = cluster.getTopology().findNodeIndex(settings.nodeName());
    this.node = cluster.getTopology().nodes().get(nodeIndex);
  }

  NodeIdentity createIdentity() {
    return cluster.createIdentity(node);
  }

  ReplicaConfig createReplicaConfig() {
    return new ReplicaConfig(
        cluster.getTopology(),
        cluster.getAirspace(),
        cluster.getShardMap(),
        nodeIndex,
        startNonce,
        settings.flushIntervalMicros(),
        settings.zonePolicy(),
        settings.isRecoveryForced());
  }

  TransportConfig createTransportConfig() throws IOException {
    List<PeerAddress> peers =
        cluster.getTopology().nodes().stream().map(this::createPeerAddress).toList();
    return new TransportConfig(
        cluster.getClusterId(),
        cluster.getConfigurationHash(),
        nodeIndex,
        startNonce,
        peers,
        loadPeerTls());
  }

  ApiConfig createApiConfig() throws IOException {
    return new ApiConfig(
        cluster.getTopology(),
        cluster.getAirspace(),
        cluster.getShardMap(),
        nodeIndex,
        cluster.isSecure() ? ApiSecurity.load(cluster.getSecurityFiles(), node.name()) : null);
  }

  private PeerAddress createPeerAddress(Topology.Node peer) {
    RoundTripMatrix delays = settings.linkDelays();
    long delayMicros =
        delays == null ? 0 : delays.getOneWayDelayMicros(node.region(), peer.region());
    return new PeerAddress(peer.name(), peer.host(), peer.peerPort(), delayMicros);
  }

  private @Nullable PeerTls loadPeerTls() throws IOException {
    SecurityFiles files = cluster.getSecurityFiles();
    return cluster.isSecure()
        ? new PeerTls(
            files.getCaCertificate(),
            files.getNodeCertificate(node.name()),
            files.getNodeKey(node.name()))
        : null;
  }
}
