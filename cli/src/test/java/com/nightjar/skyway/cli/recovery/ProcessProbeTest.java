package com.nightjar.skyway.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class ProcessProbeTest {
  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final InetSocketAddress address = (InetSocketAddress) server.getLocalSocketAddress();

  ProcessProbeTest() throws IOException {}

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void findsNoProcessAtClosedPort() throws IOException {
    server.close();
    assertThat(ProcessProbe.hasProcess(address, ProcessProbe.PROXY_TIMEOUT)).isFalse();
  }

  @Test
  void findsPausedProcess() {
    assertThat(ProcessProbe.hasProcess(address, Duration.ofMillis(100))).isTrue();
  }

  /** HAProxy's default retries hold a connection for 3 s. */
  @Test
  void findsNoProcessBehindProxyThatRetries() throws Exception {
    FutureTask<Boolean> probe = startProbe();
    try (Socket _ = server.accept()) {
      Thread.sleep(Duration.ofSeconds(3));
    }
    server.close();
    assertThat(probe.get()).isFalse();
  }

  @Test
  void findsRunningProcessThatRejectsInvalidRequest() throws Exception {
    FutureTask<Boolean> probe = startProbe();
    try (Socket _ = server.accept()) {
      server.accept().close();
      assertThat(probe.get()).isTrue();
    }
  }

  private FutureTask<Boolean> startProbe() {
    FutureTask<Boolean> probe =
        new FutureTask<>(() -> ProcessProbe.hasProcess(address, ProcessProbe.PROXY_TIMEOUT));
    Thread.startVirtualThread(probe);
    return probe;
  }
}
