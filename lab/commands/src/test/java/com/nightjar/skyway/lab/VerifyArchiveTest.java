package com.nightjar.skyway.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.cli.dev.TestPorts;
import com.nightjar.skyway.cli.maintenance.OldHistory;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Verifies a secure cluster whose first plans are in two archive files. */
@Timeout(300)
final class VerifyArchiveTest {
  @TempDir private Path directory;

  @Test
  void needsEveryArchiveFile() throws Exception {
    String cluster = "--cluster=" + directory.resolve("cluster");
    Path archive = directory.resolve("archive");
    ClusterDirectory restored = restoreOldHistory();
    String token =
        "--token="
            + new TokenSigner(restored.getSecurityFiles().getTokenSigningKey())
                .signToken(
                    "archivist",
                    Set.of(Scope.READ, Scope.CONFIGURATION),
                    Instant.now().plusSeconds(3600));
    LocalCluster nodes = new LocalCluster(restored, directory, List.of());
    try {
      nodes.startAllNodes();
      nodes.waitUntilHealthy();
      runCommand(0, "archive", cluster, token, "--directory", archive, "--older-than-days=75");
      runCommand(0, "archive", cluster, token, "--directory", archive, "--older-than-days=35");

      assertThat(runCommand(0, "verify", cluster, "--archive", archive))
          .contains("replaying 22 plans", "1  regional states", "PASS");
      assertThat(runCommand(1, "verify", cluster)).contains("only in the archive");
      Files.delete(archive.resolve("plans-0000000000000000.archive"));
      assertThat(runCommand(1, "verify", cluster, "--archive", archive))
          .contains("the file that ends there is missing");
    } finally {
      nodes.stopAllNodes();
    }
  }

  /** Restores an admitted and an excluded flight for every tenth day. */
  private ClusterDirectory restoreOldHistory() throws Exception {
    OldHistory history = new OldHistory();
    for (int ageDays = 100; ageDays > 0; ageDays -= 10) {
      Reservation reservation =
          new Reservation(CellSet.of(0x8926cb91287ffffL), 1, history.createWindow(ageDays - 2));
      Plan flight =
          new Plan("acme", "first", 4, 60, false, List.of(reservation), List.of(), List.of());
      history.addPlan(ageDays, flight);
      history.addPlan(ageDays - 1, flight.withReference("second"));
    }
    // The restore loses the positions of the last days.
    history.setAgeDays(5);
    BackupFile.writeFile(directory.resolve("backup"), history);
    Path topology = directory.resolve("topology.json");
    TopologyJson.writeFile(
        topology,
        LocalCluster.createTopology(
            ReferenceNetwork.REGIONS.subList(0, 1), 1, TestPorts.findFirstPort(1)));
    runCommand(
        0,
        "init",
        "--topology=" + topology,
        "--airspace=" + Files.writeString(directory.resolve("airspace.json"), "{}"),
        "--output=" + directory.resolve("keys"));
    runCommand(
        0,
        "restore",
        "--backup=" + directory.resolve("backup"),
        "--cluster=" + directory.resolve("keys"),
        "--output=" + directory.resolve("cluster"),
        "--output-data-root=" + directory.resolve("data"));
    return ClusterDirectory.open(directory.resolve("cluster"));
  }

  private static String runCommand(int expectedExitCode, Object... arguments) {
    CommandResult result =
        CommandResult.executeCommandLine(LabCommand.createCommandLine(), arguments);
    String text = result.output() + result.errors();
    assertThat(result.exitCode()).as(text).isEqualTo(expectedExitCode);
    return text;
  }
}
