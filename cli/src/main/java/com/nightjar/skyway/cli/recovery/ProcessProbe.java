package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Finds the processes of nodes that do not answer. A port gets one idle connection, and one with an
 * invalid request.
 *
 * <ul>
 *   <li>A running process ends the invalid request at once, and keeps the idle connection for 5 s.
 *   <li>For a paused process, the kernel keeps both open indefinitely.
 *   <li>A proxy in front of a stopped node closes both together, once its retries have failed.
 * </ul>
 */
final class ProcessProbe {
  /** HAProxy makes four attempts, commonly of 5 s each. */
  static final Duration PROXY_TIMEOUT = Duration.ofSeconds(30);

  private static final int TIMEOUT_MILLIS = 2_000;
  private static final int MAX_CONCURRENCY = 256;

  /** Longer than a peer's preamble, and invalid in HTTP and TLS too. */
  private static final byte[] INVALID_REQUEST =
      "skyway-cluster-attest-probes-this-port\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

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
        .anyMatch(port -> hasProcess(new InetSocketAddress(node.host(), port), PROXY_TIMEOUT));
  }

  static boolean hasProcess(InetSocketAddress address, Duration proxyTimeout) {
    try (Socket idle = new Socket();
        Socket invalid = new Socket()) {
      idle.connect(address, TIMEOUT_MILLIS);
      return holdsInvalidRequest(invalid, address, proxyTimeout) || staysOpen(idle, TIMEOUT_MILLIS);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean holdsInvalidRequest(
      Socket socket, InetSocketAddress address, Duration timeout) {
    try {
      socket.connect(address, TIMEOUT_MILLIS);
      socket.getOutputStream().write(INVALID_REQUEST);
    } catch (IOException _) {
      return false;
    }
    return staysOpen(socket, Math.toIntExact(timeout.toMillis()));
  }

  /** Returns whether data arrives, or {@code timeoutMillis} pass, before the connection ends. */
  private static boolean staysOpen(Socket socket, int timeoutMillis) {
    try {
      socket.setSoTimeout(timeoutMillis);
      return socket.getInputStream().read() >= 0;
    } catch (IOException error) {
      return error instanceof SocketTimeoutException;
    }
  }
}
