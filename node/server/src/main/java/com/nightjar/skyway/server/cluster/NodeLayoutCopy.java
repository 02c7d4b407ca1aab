package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A node's copy of its layouts in its cluster directory. It outlives the data directory, so an
 * erased or old disk does not start a deleted generation again.
 */
public record NodeLayoutCopy(ClusterDirectory cluster, String nodeName) {
  /** Returns the cluster directory with what this copy adds to its layouts. */
  public ClusterDirectory mergeIntoCluster() throws IOException {
    return LayoutFile.readLayouts(getDirectory(), cluster.getClusterId())
        .map(copy -> cluster.applyAddresses(copy.mergeLayouts(cluster.getLayouts())))
        .map(cluster::withLayouts)
        .orElse(cluster);
  }

  /** Like {@link #mergeIntoCluster}, but skips a damaged copy that {@code data} will replace. */
  public ClusterDirectory mergeForStart(NodeDirectory data) throws IOException {
    return LayoutFile.isDamaged(getDirectory()) && LayoutFile.existsIn(data.root())
        ? cluster
        : mergeIntoCluster();
  }

  public void writeLayouts(ClusterLayouts layouts) throws IOException {
    LayoutFile.writeLayouts(getDirectory(), layouts);
  }

  /**
   * Returns whether the cluster directory still describes a new cluster whose regions are no
   * majority of {@code layout}. With empty disks, these regions alone could make a first start.
   */
  public boolean isRequiredFor(Layout layout) throws IOException {
    return !LayoutFile.existsIn(getDirectory())
        && !LayoutFile.existsIn(cluster.getPath())
        && 2 * ClusterDirectory.open(cluster.getPath()).getTopology().regions().size()
            <= layout.topology().regions().size();
  }

  /** The files of a restored cluster may be copied over these, so the path has the cluster's id. */
  public Path getDirectory() {
    return cluster
        .getSecurityFiles()
        .getNodeKey(nodeName)
        .resolveSibling(cluster.getClusterId().toString());
  }
}
