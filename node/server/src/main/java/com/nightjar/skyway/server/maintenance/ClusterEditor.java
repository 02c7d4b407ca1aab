package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;

/**
 * The changes to a cluster directory that no verdict depends on, and that keep the data as it is.
 */
public final class ClusterEditor {
  private ClusterEditor() {}

  /** Adopts the addresses of {@code topology}, and issues certificates for the new hosts. */
  public static ClusterDirectory moveNodes(ClusterDirectory cluster, Topology topology)
      throws IOException, GeneralSecurityException {
    ClusterDirectory.requireUsableNodes(topology);
    Topology oldTopology = cluster.getTopology();
    if (!topology.regions().equals(oldTopology.regions())
        || !listNodeNames(topology).equals(listNodeNames(oldTopology))) {
      throw RequestException.createInvalid(
          "the topology has other regions, shards or node names; only hosts and ports can change here, use 'skyway layout change' for the rest");
    }
    for (int index = 0; index < topology.nodes().size(); index++) {
      Topology.Node node = topology.nodes().get(index);
      if (cluster.isSecure() && !node.host().equals(oldTopology.nodes().get(index).host())) {
        CertificateAuthority.load(cluster.getSecurityFiles()).issueNodeCertificate(topology, index);
      }
    }
    return cluster.replaceAddresses(topology);
  }

  /** Issues certificates to the nodes that the successor adds, and then records {@code layouts}. */
  public static void recordSuccessor(ClusterDirectory cluster, ClusterLayouts layouts)
      throws IOException, GeneralSecurityException {
    if (cluster.isSecure()) {
      CertificateAuthority.load(cluster.getSecurityFiles()).issueAddedNodeCertificates(layouts);
    }
    cluster.writeLayouts(layouts);
  }

  private static List<String> listNodeNames(Topology topology) {
    return topology.nodes().stream().map(Topology.Node::name).toList();
  }
}
