package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.List;

/**
 * Holds the lock of a cluster directory until it is closed. A command reads, computes and writes
 * each edit under one such lock, so that it erases no other command's edit.
 */
public final class ClusterEditor implements AutoCloseable {
  private static final String LOCK_FILE_NAME = ".lock";

  private final Path path;
  private final FileChannel lockFile;

  private ClusterEditor(Path path, FileChannel lockFile) {
    this.path = path;
    this.lockFile = lockFile;
  }

  /** Waits for the lock of {@code cluster}, and reports a wait to {@code errorOutput}. */
  public static ClusterEditor lockDirectory(ClusterDirectory cluster, PrintWriter errorOutput)
      throws IOException {
    Path path = cluster.getPath();
    FileChannel lockFile =
        FileChannel.open(
            path.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockFile.tryLock() == null) {
        errorOutput.println("waiting for another command that edits " + path);
        var _ = lockFile.lock();
      }
    } catch (IOException | RuntimeException error) {
      lockFile.close();
      throw error;
    }
    return new ClusterEditor(path, lockFile);
  }

  /** Returns the directory's present content. */
  public ClusterDirectory readDirectory() throws IOException {
    return ClusterDirectory.open(path);
  }

  /** Adopts the addresses of {@code topology}, and issues certificates for the new hosts. */
  public void moveNodes(Topology topology) throws IOException, GeneralSecurityException {
    ClusterDirectory.requireUsableNodes(topology);
    ClusterDirectory cluster = readDirectory();
    Topology oldTopology = cluster.getTopology();
    if (!topology.regions().equals(oldTopology.regions())
        || !listNodeNames(topology).equals(listNodeNames(oldTopology))) {
      throw RequestException.createInvalid(
          "the topology has other regions, shards or node names; only hosts and ports can change here, %s",
          cluster.getLayouts().successor() == null
              ? "use 'skyway layout change' for the rest"
              : "and the directory records an unfinished 'skyway layout change', which you may need to repeat first");
    }
    for (int index = 0; index < topology.nodes().size(); index++) {
      Topology.Node node = topology.nodes().get(index);
      if (cluster.isSecure() && !node.host().equals(oldTopology.nodes().get(index).host())) {
        CertificateAuthority.load(cluster.getSecurityFiles()).issueNodeCertificate(topology, index);
      }
    }
    var _ = cluster.replaceAddresses(topology);
  }

  /** Issues certificates to the nodes that the successor adds, and then records {@code layouts}. */
  public void recordSuccessor(ClusterLayouts layouts) throws IOException, GeneralSecurityException {
    ClusterDirectory cluster = readDirectory();
    if (cluster.isSecure()) {
      CertificateAuthority.load(cluster.getSecurityFiles()).issueAddedNodeCertificates(layouts);
    }
    cluster.writeLayouts(layouts);
  }

  /** Adds what {@code layouts} knows, and keeps what was recorded since it was read. */
  public void mergeLayouts(ClusterLayouts layouts) throws IOException {
    ClusterDirectory cluster = readDirectory();
    ClusterLayouts merged = cluster.applyAddresses(cluster.getLayouts().mergeLayouts(layouts));
    if (!merged.createSummary().equals(cluster.getLayouts().createSummary())) {
      cluster.writeLayouts(merged);
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private static List<String> listNodeNames(Topology topology) {
    return topology.nodes().stream().map(Topology.Node::name).toList();
  }
}
