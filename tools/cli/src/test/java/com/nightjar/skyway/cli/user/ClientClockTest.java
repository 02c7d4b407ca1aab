package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nightjar.skyway.cli.SkywayCommand;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClientClockTest {
  @Test
  void closesAnAreaAtOnceFromAMachineWhoseClockIsFast(@TempDir Path directory) throws Exception {
    assumeTrue(Browser.findProgram("faketime").isPresent(), "faketime is not on PATH");
    SecureCluster cluster = new SecureCluster(directory, 1);
    try {
      ProcessBuilder command =
          new ProcessBuilder(
                  "faketime",
                  "--exclude-monotonic",
                  "-f",
                  "+20m",
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  SkywayCommand.class.getName(),
                  "close-area",
                  "--at=32.7,-96.8",
                  "--end=+10m",
                  "--cluster=" + directory.resolve("cluster"),
                  "--session-file=" + directory.resolve("sessions"),
                  "--token=" + cluster.signToken("authority"))
              .redirectErrorStream(true);
      // Otherwise libfaketime ends each timed wait of the JVM at once.
      command.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
      Process process = command.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(process.waitFor()).as(output).isZero();

      Instant now = Instant.now();
      assertThat(
              cluster
                  .runAs(
                      "authority",
                      "occupancy",
                      "--plans",
                      "--at=32.7,-96.8",
                      "--start=" + now,
                      "--end=" + now.plusSeconds(1))
                  .output())
          .contains("freezes");
    } finally {
      cluster.nodes.stopAllNodes();
    }
  }
}
