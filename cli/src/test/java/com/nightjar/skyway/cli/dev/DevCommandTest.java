package com.nightjar.skyway.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DevCommandTest {
  @TempDir Path directory;

  @Test
  void showsTheDemoAndLeavesNoNodeBehindWhenKilled() throws Exception {
    int port = TestPorts.findFirstPort(4);
    List<String> arguments =
        List.of(
            "dev",
            "--demo",
            "--regions=2",
            "--shards=2",
            "--port=" + port,
            "--directory=" + directory);
    Process process = NodeProcess.createCommand(arguments).redirectErrorStream(true).start();
    List<ProcessHandle> nodes;
    try (BufferedReader output = process.inputReader()) {
      String text =
          output
              .lines()
              .takeWhile(line -> !line.startsWith("Running traffic"))
              .collect(Collectors.joining("\n"));
      nodes = process.children().toList();
      assertThat(text)
          .contains("http://127.0.0.1:" + port)
          .containsSubsequence("admitted", "admitted", "excluded", "rule capacity, core [");
      try (InputStream metrics =
          URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
        assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
            .contains(
                "skyway_serving 1.0", "skyway_stream_round_trip_seconds{stream=\"san-francisco\"}");
      }
    } finally {
      process.destroyForcibly();
    }
    assertThat(nodes).hasSize(4);
    nodes.forEach(node -> node.onExit().join());
    assertThat(directory.resolve("logs/seattle-0.log")).content().contains("\"stopped\"");
  }
}
