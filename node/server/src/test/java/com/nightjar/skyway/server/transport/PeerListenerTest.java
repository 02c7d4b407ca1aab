package com.nightjar.skyway.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.slf4j.helpers.NOPLogger;

final class PeerListenerTest {
  /** A terminated event loop notifies no listener, so a connect on it ends only by the timeout. */
  @Test
  void queryAfterCloseFailsWithoutConnecting() throws IOException {
    PeerListener listener = new PeerListener(null, NOPLogger.NOP_LOGGER);
    listener.close();

    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      PeerAddress peer = new PeerAddress("peer", "127.0.0.1", server.getLocalPort(), 0);
      assertThat(listener.queryLayout(peer, LayoutDocument.SUMMARY))
          .completesExceptionallyWithin(Duration.ofSeconds(5));
    }
  }
}
