package com.nightjar.skyway.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.cli.dev.TestPorts;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the benchmark commands against one real node with TLS and tokens. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class BenchCommandsTest {
  @TempDir private static Path directory;
  private static Path clusterDirectory;
  private static Path workloadDirectory;
  private static LocalCluster nodes;

  @BeforeAll
  static void startCluster() throws Exception {
    clusterDirectory = directory.resolve("cluster");
    workloadDirectory = directory.resolve("workload");
    Path topologyFile = directory.resolve("topology.json");
    TopologyJson.writeFile(
        topologyFile,
        LocalCluster.createTopology(
            ReferenceNetwork.REGIONS.subList(0, 1), 1, TestPorts.findFirstPort(1)));
    expectSuccess(
        "bench",
        "generate",
        "--profile=conflicts",
        "--rate=200",
        "--seconds=2",
        "--topology",
        topologyFile,
        "--output",
        workloadDirectory);
    expectSuccess(
        "init",
        "--topology",
        topologyFile,
        "--airspace",
        workloadDirectory.resolve("airspace.json"),
        "--output",
        clusterDirectory);
    nodes = new LocalCluster(ClusterDirectory.open(clusterDirectory), directory, List.of());
    nodes.startAllNodes();
    nodes.waitUntilHealthy();
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    nodes.stopAllNodes();
  }

  @Test
  void historyOfRunPassesAgainstLiveAndSavedListings() {
    Path history = directory.resolve("history");
    Path summary = directory.resolve("summary.json");
    Path listing = directory.resolve("listing");

    String report =
        expectSuccess(
            "bench",
            "run",
            "--cluster",
            clusterDirectory,
            "--workload",
            workloadDirectory,
            "--warm-up-seconds=0",
            "--http2",
            "--history",
            history,
            "--summary",
            summary);

    assertThat(report).contains("answered 400 (100.0%)", "excluded");
    assertThat(expectSuccess("bench", "report", summary)).isEqualTo(report);
    assertThat(
            expectSuccess(
                "verify", "--cluster", clusterDirectory, history, "--save-listing", listing))
        .contains("1  regional states")
        .endsWith("PASS\n");
    assertThat(
            expectSuccess("verify", "--cluster", clusterDirectory, history, "--listing", listing))
        .endsWith("PASS\n");
  }

  @Test
  void verifiesOnlyPlansUpToHistoryWhenLaterPlansAreIgnored() {
    Path history = directory.resolve("early-history");
    runConflicts(1, history);
    long earlyCount =
        readListedCount(expectSuccess("verify", "--cluster", clusterDirectory, history));
    runConflicts(2, directory.resolve("late-history"));

    String report =
        expectSuccess("verify", "--cluster", clusterDirectory, history, "--ignore-later-plans");

    assertThat(report).doesNotContain("regional states").endsWith("PASS\n");
    assertThat(readListedCount(report)).isEqualTo(earlyCount);
    assertThat(readListedCount(expectSuccess("verify", "--cluster", clusterDirectory, history)))
        .isGreaterThan(earlyCount);
  }

  @Test
  void partsOfStoreAndExportedListingCoverTheLiveListing() throws Exception {
    Path history = directory.resolve("stored-history");
    Path listing = directory.resolve("exported-listing");
    runConflicts(3, history);
    String cluster = "--cluster=" + clusterDirectory;
    long planCount = readListedCount(expectSuccess("verify", cluster, history));
    String name = "--name=seattle-0";
    String data = "--data=" + directory.resolve("data/seattle-0");

    nodes.stopAllNodes();
    try {
      expectSuccess("bench", "export-listing", cluster, name, data, "--output", listing);
      long firstCount =
          readListedCount(
              expectSuccess("bench", "verify-store", cluster, name, data, "--part=0/2", history));
      long secondCount =
          readListedCount(
              expectSuccess("verify", cluster, "--listing", listing, "--part=1/2", history));

      assertThat(Math.min(firstCount, secondCount)).isPositive();
      assertThat(firstCount + secondCount).isEqualTo(planCount);
    } finally {
      nodes.startAllNodes();
      nodes.waitUntilHealthy();
    }
  }

  @Test
  void refusesListingThatEndsBeforeHistoryInsteadOfReportingLostPlans() throws Exception {
    Path history = directory.resolve("history-after-export");
    Path listing = directory.resolve("early-listing");
    String cluster = "--cluster=" + clusterDirectory;
    String data = "--data=" + directory.resolve("data/seattle-0");
    nodes.stopAllNodes();
    try {
      expectSuccess(
          "bench", "export-listing", cluster, "--name=seattle-0", data, "--output", listing);
    } finally {
      nodes.startAllNodes();
      nodes.waitUntilHealthy();
    }
    runConflicts(4, history);

    CommandResult result = runCommand("verify", cluster, "--listing", listing, history);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.toString())
        .contains("the listing is complete only through position")
        .doesNotContain("lost_plan");
  }

  /** It runs last, because the serial rule needs minutes to replay its plans of maximum size. */
  @Test
  @Order(Integer.MAX_VALUE)
  void everyInterfaceGivesTheExpectedAnswerToEveryFeature() {
    assertThat(
            expectSuccess(
                "bench",
                "features",
                "--cluster",
                clusterDirectory,
                "--repetitions=1",
                "--in-process"))
        .contains(
            "grpc",
            "entries: 100000",
            "cells: 10000, hours: 168",
            "quarantine queue",
            "config airspace");
  }

  @ParameterizedTest
  @CsvSource({
    "--profile=rush, airspace differs",
    "--profile=calm, 'profile is \"calm\"'",
    "--remote-share=0.9, remote-share is 0.9",
    "--days=31, days is 31",
    "--part=2/2, part is 2/2",
    "--part=0/2, requires --start-at",
    "--workload=other, expected either --workload"
  })
  void refusesInvalidRun(String option, String expectedMessage) {
    CommandResult result =
        runCommand("bench", "run", "--cluster", clusterDirectory, "--rate=10", option);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains(expectedMessage);
  }

  private static void runConflicts(int runIndex, Path history) {
    expectSuccess(
        "bench",
        "run",
        "--cluster",
        clusterDirectory,
        "--profile=conflicts",
        "--rate=50",
        "--seconds=1",
        "--run=" + runIndex,
        "--offset-hours=" + 24 * runIndex,
        "--warm-up-seconds=0",
        "--history",
        history);
  }

  private static long readListedCount(String report) {
    String line =
        report.lines().filter(text -> text.endsWith("listed plans")).findFirst().orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", ""));
  }

  private static String expectSuccess(Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.toString()).isZero();
    return result.output();
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.executeCommandLine(LabCommand.createCommandLine(), arguments);
  }
}
