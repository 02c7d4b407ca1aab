package com.nightjar.skyway.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
final class NodeStallTest {
  @Test
  void acceptsConnectionAfterMoreIdleOnesThanFileDescriptors(@TempDir Path directory)
      throws Exception {
    List<Socket> idleSockets = new ArrayList<>();
    try (var node = new DebuggedNode(directory)) {
      node.waitForHealth(200, "serving");
      while (idleSockets.size() <= DebuggedNode.MAX_DESCRIPTOR_COUNT) {
        idleSockets.add(node.openApiConnection());
      }

      try (Socket socket = node.openApiConnection()) {
        socket.setSoTimeout(30_000);
        socket
            .getOutputStream()
            .write(
                "GET /v1/live HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n"
                    .getBytes(StandardCharsets.US_ASCII));
        assertThat(socket.getInputStream())
            .asString(StandardCharsets.US_ASCII)
            .startsWith("HTTP/1.1 200");
      }
      node.waitForHealth(200, "serving");
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void reportsStalledStore(@TempDir Path directory) throws Exception {
    try (var node = new DebuggedNode(directory)) {
      node.waitForHealth(200, "serving");
      node.stallCheckpoints();
      node.waitForHealth(503, "the store of partition 0 has stalled");
    }
  }

  /** Each exit takes about 30 s, so one test has both nodes. */
  @Test
  void reportsStallAndExitsWithStalledDiskOrThread(
      @TempDir Path diskDirectory, @TempDir Path threadDirectory) throws Exception {
    try (var stalledDisk = new DebuggedNode(diskDirectory);
        var stalledThread = new DebuggedNode(threadDirectory)) {
      stalledDisk.waitForHealth(200, "serving");
      stalledDisk.blockStandardError();
      stalledDisk.stallLogWrites();
      stalledThread.waitForHealth(200, "serving");
      stalledThread.stallFirstPartition();

      stalledDisk.waitForHealth(503, "the log's disk has stalled");
      stalledThread.waitForHealth(503, "the partition-0 thread has stalled");
      // The protocol's steps, which send the watermarks, go on.
      stalledThread.assertHealthOmits("protocol");
      stalledThread.resumeThreads();
      stalledThread.waitForHealth(200, "serving");
      stalledThread.stallProtocol();
      stalledThread.waitForHealth(503, "the protocol thread has stalled");
      stalledThread.process.toHandle().destroy();

      assertThat(stalledDisk.waitForExit()).isOne();
      assertThat(stalledThread.waitForExit()).isOne();
      assertThat(stalledThread.readStandardError()).contains("has stalled", "halting");
    }
  }
}
