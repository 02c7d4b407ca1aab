package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Finds paused or starting processes, for which the kernel still accepts connections. */
final class ProcessProbe {
  private static final int TIMEOUT_MILLIS = 2_000;
  private static final int MAX_CONCURRENCY = 256;

  private ProcessProbe() {}

  static List<Topology.Node> listNodesWithProcess(List<Topology.Node> nodes) {
    return nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENCY, node -> Optional.of(node).filter(ProcessProbe::hasProcess)))
        .flatMap(Optional::stream)
        .toList();
  }

  private static boolean hasProcess(Topology.Node node) {
    return IntStream.of(node.peerPort(), node.apiPort())
        .anyMatch(port -> keepsConnectionOpen(new InetSocketAddress(node.host(), port)));
  }

  /** A proxy in front of a stopped node accepts a connection too, but then closes it. */
  private static boolean keepsConnectionOpen(InetSocketAddress address) {
    Socket socket = new Socket();
    try (socket) {
      socket.connect(address, TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      return socket.getInputStream().read() >= 0;
    } catch (IOException error) {
      return error instanceof SocketTimeoutException && socket.isConnected();
    }
  }
}
