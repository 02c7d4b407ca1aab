package com.nightjar.skyway.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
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
      assertThat(output.readLine()).contains("admitted=").doesNotContain("failed");
      assertThat(listListenAddresses(port, 12))
          .hasSize(12)
          .allMatch(address -> address.endsWith("0100007F"));
      assertThat(Files.readAllLines(Path.of("/proc/" + nodes.getFirst().pid() + "/maps")))
          .filteredOn(mapping -> mapping.contains("libh3-java"))
          .isNotEmpty()
          .allMatch(mapping -> mapping.endsWith("(deleted)"));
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

    Files.move(directory.resolve("data"), directory.resolve("moved-data"));
    Process refused = NodeProcess.createCommand(arguments).redirectErrorStream(true).start();
    try (BufferedReader output = refused.inputReader()) {
      assertThat(output.readAllAsString()).contains("delete " + directory.resolve("cluster"));
      assertThat(refused.waitFor()).isOne();
    } finally {
      refused.destroyForcibly();
    }
  }

  /** Returns the kernel's hexadecimal addresses of the sockets that listen in a port range. */
  private static List<String> listListenAddresses(int firstPort, int portCount) throws IOException {
    return Pattern.compile(": (\\w+):(\\w{4}) \\w+:0000 0A ")
        .matcher(
            Files.readString(Path.of("/proc/net/tcp"))
                + Files.readString(Path.of("/proc/net/tcp6")))
        .results()
        .filter(socket -> {
          int port = Integer.parseInt(socket.group(2), 16);
          return firstPort <= port && port < firstPort + portCount;
        })
        .map(socket -> socket.group(1))
        .toList();
  }
}
