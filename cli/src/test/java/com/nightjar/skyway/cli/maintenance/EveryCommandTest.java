package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.SkywayCommand;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.cli.dev.NodeProcess;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.Scope;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Runs every command on the cluster of {@link MaintainedFixtureTest}, which it upgrades,
 * reconfigures, archives, restores and changes in layout. It fails for a command that it does not
 * run.
 */
@Timeout(900)
class EveryCommandTest {
  /** These create a cluster of their own. */
  private static final Set<String> STANDALONE_COMMANDS = Set.of("skyway dev", "skyway train");

  private static final String APPLIED = "applied: the configuration is now version";
  private static final String LATEST_STATE = "/v1/state?consistency=latest";
  private static final String CENTER = "--at=32.777,-96.797 --radius-m=300";
  private static final String ROUTE =
      """
      {"type": "LineString", "coordinates": [[-96.797, 32.777], [-96.796, 32.777]]}
      """;

  /** One more than {@code max_linked_corridors}. */
  private static final List<String> CORRIDOR_NAMES =
      IntStream.range(0, 25).mapToObj(index -> "c" + index).toList();

  private final Set<String> executedCommands = new TreeSet<>();
  @TempDir private Path directory;
  private String clusterOptions = "--cluster=$/cluster";
  private ListedPlan archivedFlight;
  private long admittedCount;
  private String digest;

  @Test
  void everyCommandWorksAfterEveryKindOfMaintenance() throws Exception {
    upgradeAndArchive();
    String token = buildSecureSuccessor();
    bootstrapSuccessor();
    try (TestCluster cluster = new TestCluster(directory.resolve("final"), token)) {
      changeLayout();
      assertThat(cluster.client.readState().admitted()).isEqualTo(admittedCount);
      String after = cluster.client.readState().appliedSet().through();
      readArchivedPlans();
      fileAndChangeFlights(after);
      actAsAuthority();
      changeConfiguration();
      maintainCluster(cluster.client.readJson(LATEST_STATE, StateAnswer.class).digest());
      attestAfterCrash(cluster);
      rotateTokenKeys();
    }
    salvageCluster();
    runCommand(0, "help", "Usage");
    runCommand(0, "certificates", "freeze");

    assertThat(
            listCommands(SkywayCommand.createCommandLine())
                .filter(name -> !STANDALONE_COMMANDS.contains(name)))
        .containsExactlyInAnyOrderElementsOf(executedCommands);
  }

  private void upgradeAndArchive() throws Exception {
    MaintainedFixtureTest.extractFixture(directory);
    try (TestCluster cluster = new TestCluster(directory, "")) {
      executedCommands.add("skyway node");
      runOnCluster(0, "cluster confirm-time " + Instant.now(), "no lag");
      archivedFlight = cluster.client.findPlansWithContent("acme", "before-changes").getLast();
      runOnCluster(0, "config airspace --default-capacity=4", APPLIED);
      // The fixture may be less than a day old, which the command's option cannot state.
      new Archiver(
              cluster.client,
              cluster.clientConfig,
              "admin",
              directory.resolve("archive"),
              Duration.ofMinutes(125),
              Long.MAX_VALUE,
              new PrintWriter(Writer.nullWriter()))
          .archivePlans();
      digest = cluster.client.readJson(LATEST_STATE, StateAnswer.class).digest();
      runOnCluster(0, "backup --output=$/upgraded.backup", digest);
      admittedCount = cluster.client.readState().admitted();
    }
  }

  /** Returns a token with every scope. */
  private String buildSecureSuccessor() throws IOException {
    writeTopology(directory.resolve("three.json"), 3, 1);
    runCommand(
        0,
        "init --topology=$/three.json --airspace=$/cluster/airspace.json --output=$/secure",
        "Created secure cluster");
    runCommand(
        0,
        "restore --backup=$/upgraded.backup --cluster=$/secure" + formatOutputs("restored"),
        digest);
    runCommand(
        0,
        "reshard --partitions=3 --cluster=$/restored/cluster --data-root=$/restored/data"
            + formatOutputs("resharded"),
        digest);
    writeJson(
        "airspace.json",
        Map.of(
            "corridor_networks",
            List.of(
                Map.of(
                    "name",
                    "net",
                    "corridors",
                    CORRIDOR_NAMES.stream()
                        .map(name -> Map.of("name", name, "cells", List.of()))
                        .toList()))));
    runCommand(
        0,
        "reconfigure airspace --airspace=$/airspace.json --cluster=$/resharded/cluster --data-root=$/resharded/data"
            + formatOutputs("final"),
        digest);
    clusterOptions = "--cluster=$/final/cluster";
    writeTopology(directory.resolve("moved.json"), 3, 1);
    runOnCluster(0, "reconfigure addresses --topology=$/moved.json", "Changed the addresses");
    runOnCluster(0, "reconfigure certificates", "Renewed");
    runOnCluster(0, "reconfigure ca add", "Added a CA");
    runOnCluster(0, "reconfigure ca switch", "Issued certificates");
    runOnCluster(0, "reconfigure ca finish", "Removed the earlier CA");
    runOnCluster(0, "reconfigure token-keys", "Switched to a new token key");
    String token =
        runOnCluster(
                0,
                "token --operator=acme --scope="
                    + Stream.of(Scope.values())
                        .map(Scope::getApiName)
                        .collect(Collectors.joining(",")),
                "eyJ")
            .strip();
    clusterOptions += " --token=" + token;
    return token;
  }

  private void bootstrapSuccessor() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.open(directory.resolve("final/cluster"));
    LocalCluster nodes = new LocalCluster(cluster, directory.resolve("final"), List.of());
    try {
      resumeMajority(nodes, "cluster bootstrap");
      nodes.startNode("r2-0");
      nodes.waitUntilHealthy();
    } finally {
      nodes.stopAllNodes();
    }
  }

  private void attestAfterCrash(TestCluster cluster) throws Exception {
    List<NodeProcess> processes =
        Stream.of("r0-0", "r1-0", "r2-0").map(cluster.nodes::getProcess).toList();
    processes.forEach(NodeProcess::killProcess);
    for (NodeProcess process : processes) {
      process.waitForExit();
    }
    TestCluster.eraseRestartRecords(cluster.cluster);
    resumeMajority(cluster.nodes, "cluster attest");
    runOnCluster(0, "status --reference=airborne", "admitted");
  }

  private void resumeMajority(LocalCluster nodes, String command) throws Exception {
    nodes.startNode("r0-0");
    nodes.startNode("r1-0");
    while (CommandResult.runCommand(
                (Object[]) splitArguments(command + " --dry-run " + clusterOptions))
            .exitCode()
        != 0) {
      Thread.sleep(500);
    }
    runOnCluster(0, command, "voting now: r0-0, r1-0");
  }

  private void changeLayout() {
    runOnCluster(0, "layout change --rebalance --partitions=2", "The change is complete");
    runOnCluster(0, "layout status", "generation 1");
    runOnCluster(0, "layout abort", "No change is in progress");
  }

  private void readArchivedPlans() throws IOException {
    writeJson("archived.json", archivedFlight.plan());
    runOnCluster(0, "submit $/archived.json --json", "admitted", archivedFlight.position());
    for (String command :
        List.of(
            "status",
            "explain",
            "clearance",
            "cancel",
            "check-certificate",
            "amend --shift-s=60")) {
      runOnCluster(1, command + " " + archivedFlight.id(), "only in the archive");
    }
    runOnCluster(1, "status --reference=before-changes", "unless it is in the archive");
    Reservation reservation = archivedFlight.plan().reservations().getFirst();
    String inquiry =
        "inquiry --cells=%x --start=%s"
            .formatted(
                reservation.cells().getCell(0),
                Instant.ofEpochSecond(reservation.window().getStartSeconds()));
    runOnCluster(1, inquiry, "only in the archive");
    runOnCluster(0, inquiry + " --archive=$/archive", "before-changes");
  }

  private void fileAndChangeFlights(String after) throws IOException {
    importFlight("first", "+30m");
    String id = parseId(runOnCluster(0, "submit $/first.json --json", "admitted"));
    runOnCluster(0, "status --reference=first", "admitted", id);
    runOnCluster(3, "clearance " + id, "too_early", "ask again after");
    runOnCluster(0, "check-certificate --no-discovery " + id, "valid  " + id);
    runOnCluster(0, "flights", "first");
    runOnCluster(0, "occupancy --plans --start=+20m --end=+50m " + CENTER, "first");
    runOnCluster(0, "watch --count=1 --after=" + after, "first");
    importFlight("second", "+30m");
    runOnCluster(3, "submit $/second.json", "excluded");
    runOnCluster(0, "explain --reference=second", "capacity");
    runOnCluster(0, "alternatives $/second.json", "it fits");
    runOnCluster(0, "order --after=" + after, id);
    runOnCluster(0, "amend --shift-s=1200 " + id, "admitted");
    runOnCluster(3, "clearance " + id, "replaced");
    runOnCluster(0, "cancel --reference=first", "admitted");
    importFlight("airborne", "now");
    runOnCluster(0, "submit $/airborne.json", "admitted");
    runOnCluster(
        0, "declare --reference=airborne --reason=overstay --end=+10m " + CENTER, "admitted");
  }

  private void actAsAuthority() throws IOException {
    runOnCluster(0, "merge-parts", "");
    double[][][] rings = {{{7, 46}, {7.01, 46}, {7, 46.01}, {7, 46}}};
    writeJson("zones.json", Map.of("type", "Polygon", "coordinates", rings));
    runOnCluster(0, "zones sync $/zones.json --operator=acme --source=ch", "zones/ch/area");
    runOnCluster(
        0, "permit --operator=acme --reference=zones/ch/area --grant=bolt", "except for [bolt]");
    importFlight("third", "+30m");
    runOnCluster(0, "submit $/third.json --max-delay-s=600", "admitted");
    runOnCluster(
        0,
        "close-area --withdraw --reason=fire --start=+20m --end=+1h " + CENTER,
        "third",
        "withdrawn");
    writeJson(
        "choice.json",
        Map.of(
            "operator",
            "acme",
            "reference",
            "choice",
            "constraints",
            List.of(
                Map.of(
                    "type",
                    "corridor_closure",
                    "corridors",
                    CORRIDOR_NAMES,
                    "at_least",
                    1,
                    "start",
                    Instant.now().toString()))));
    String id = parseId(runOnCluster(3, "submit $/choice.json --json", "quarantined"));
    runOnCluster(0, "quarantine", "choice");
    runOnCluster(0, "quarantine --dismiss " + id, "dismissed by acme");
    assertThat(runOnCluster(0, "quarantine", "")).doesNotContain("choice");
  }

  private void changeConfiguration() throws IOException {
    runOnCluster(0, "config airspace --capacity=12 " + CENTER, APPLIED);
    runOnCluster(0, "operator resume suspended-operator", APPLIED);
    runOnCluster(0, "config release-zones", "unchanged");
    runOnCluster(0, "operator suspend bolt", APPLIED);
    runOnCluster(0, "operator revoke-tokens bolt", APPLIED);
    runOnCluster(0, "operator quota bolt --request-rate=7", APPLIED);
    Files.writeString(directory.resolve("issuers.json"), "[]");
    runOnCluster(0, "config token-issuers $/issuers.json", APPLIED);
    assertThat(runOnCluster(0, "config show", "bolt")).doesNotContain("suspended-operator");
    runOnCluster(0, "config history", "suspended-operator", "bolt");
    runOnCluster(0, "operator plans acme --withdraw", "kept", "withdrawn");
  }

  private void maintainCluster(String finalDigest) {
    runOnCluster(0, "cluster status", "r0-0", "r1-0", "r2-0");
    runOnCluster(0, "cluster can-stop r0-0", "can be stopped");
    runOnCluster(0, "cluster finalize", "unchanged");
    runOnCluster(
        0,
        "archive --older-than-days=1 --directory=$/archive",
        "Archived 0 plans",
        "r2-0 has freed");
    runOnCluster(0, "backup --output=$/final.backup", finalDigest);
    runOnCluster(0, "backup --output=$/next.backup --since=$/final.backup", finalDigest);
    runCommand(
        0,
        "restore --backup=$/archive --backup=$/final.backup --backup=$/next.backup --cluster=$/final/cluster"
            + formatOutputs("whole"),
        finalDigest);
  }

  private void salvageCluster() {
    runCommand(
        0,
        "salvage --cluster=$/final/cluster --data=$/final/data/r0-0 --lost=r1-0,r2-0 --backup=$/archive --backup=$/final.backup --output=$/salvaged.backup",
        "may be lost",
        "withdrawn: 0");
    runCommand(
        0,
        "restore --backup=$/salvaged.backup --cluster=$/final/cluster" + formatOutputs("salvaged"),
        "Created");
  }

  private void rotateTokenKeys() {
    runOnCluster(0, "config token-keys --revoke-earlier", APPLIED);
    runOnCluster(1, "config show", "token");
  }

  private void importFlight(String reference, String start) throws IOException {
    Files.writeString(directory.resolve("route.geojson"), ROUTE);
    Files.writeString(
        directory.resolve(reference + ".json"),
        runCommand(
            0,
            "import $/route.geojson --operator=acme --units=4 --altitude-m=45 --speed-mps=0.2 --reference=%s --start=%s"
                .formatted(reference, start),
            "reservations"));
  }

  private static String parseId(String answer) throws IOException {
    return ResponseJson.MAPPER.readTree(answer).get("id").asText();
  }

  private void writeJson(String fileName, Object value) throws IOException {
    Files.write(directory.resolve(fileName), ResponseJson.formatResponse(value));
  }

  private static String formatOutputs(String name) {
    return " --output=$/%s/cluster --output-data-root=$/%s/data".formatted(name, name);
  }

  private String runOnCluster(int expectedExitCode, String command, String... expectedTexts) {
    return runCommand(expectedExitCode, command + " " + clusterOptions, expectedTexts);
  }

  /** Runs {@code command}, in which $ stands for the test's directory, and returns its output. */
  private String runCommand(int expectedExitCode, String command, String... expectedTexts) {
    String[] arguments = splitArguments(command);
    CommandLine commandLine = SkywayCommand.createCommandLine();
    CommandResult result = CommandResult.executeCommandLine(commandLine, (Object[]) arguments);
    String text = result.output() + result.errors();
    assertThat(result.exitCode()).as("%s: %s", command, text).isEqualTo(expectedExitCode);
    assertThat(text).as(command).contains(expectedTexts);
    executedCommands.add(
        commandLine
            .getParseResult()
            .asCommandLineList()
            .getLast()
            .getCommandSpec()
            .qualifiedName());
    return result.output();
  }

  private String[] splitArguments(String command) {
    return Stream.of(command.split(" ", -1))
        .map(argument -> argument.replace("$", directory.toString()))
        .toArray(String[]::new);
  }

  private static Stream<String> listCommands(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command.getCommandSpec().qualifiedName())
        : command.getSubcommands().values().stream().flatMap(EveryCommandTest::listCommands);
  }
}
