package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The documented procedure on real nodes. The simulator's tests cover the schedules. */
@Timeout(300)
final class SalvageTest {
  private final Window window =
      Window.ofSeconds(Instant.now().getEpochSecond(), Instant.now().getEpochSecond() + 600);

  @TempDir private Path directory;

  @Test
  void successorServesKeptPlansAndGuardsDamagedZones() throws Exception {
    ClusterDirectory source = createCluster(1, 2);
    long healthyCell = findCell(source, 0);
    long damagedCell = findCell(source, 1);
    Plan lost = createFlight("lost", 1, damagedCell);
    Plan crossing = createFlight("crossing", 2, healthyCell, damagedCell);
    SubmitAnswer kept;
    SubmitAnswer healthy;
    try (TestCluster cluster = new TestCluster(directory, "")) {
      cluster.client.submitPlan(lost);
      kept = cluster.client.submitPlan(crossing);
      healthy = cluster.client.submitPlan(createFlight("healthy", 1, healthyCell));
      assertThat(runSalvage(1)).contains("is in use by another process");
    }
    Directories.deleteTree(directory.resolve("data/r0-1"));
    assertThat(runSalvage(1)).contains("no data directory was supplied for r0-1");
    assertThat(runSalvage(0, "--lost=r0-1"))
        .contains("shard 0, partition 0: complete", "may be lost");

    try (TestCluster successor = new TestCluster(restoreCluster(), "");
        SkywayClient client =
            SkywayClient.connect(
                successor.clientConfig.withTimeouts(
                    Duration.ofSeconds(2), Duration.ofSeconds(2)))) {
      checkKeptPlans(successor.client, crossing, kept, healthy);
      assertThat(successor.client.confirmClearance(healthy.id()).cleared()).isTrue();
      Plan conflictingPlan = createFlight("rival", 1, damagedCell);
      for (ThrowingCallable call :
          List.<ThrowingCallable>of(
              () -> client.submitPlan(conflictingPlan), () -> client.confirmClearance(kept.id()))) {
        assertThatThrownBy(call)
            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
            .hasMessageContaining("damaged zone");
      }

      String clusterOption = "--cluster=" + successor.cluster.getPath();
      Path lostFile =
          Files.write(directory.resolve("lost.json"), PlanWriter.DEFAULT.formatPlan(lost));
      runCommand(0, "submit", lostFile, clusterOption, "--no-session", "--resent");
      runCommand(0, "backup", clusterOption, "--output=" + directory.resolve("later-backup"));
      runCommand(
          0,
          "backup",
          clusterOption,
          "--since=" + directory.resolve("salvaged"),
          "--output=" + directory.resolve("incremental-backup"));
      assertThat(runCommand(0, "config", "show", clusterOption, "--no-session"))
          .contains("damaged zones: 1 former partition");
      runCommand(0, "config", "release-zones", clusterOption, "--no-session");
      assertThat(successor.client.submitPlan(conflictingPlan).status())
          .isEqualTo(PlanStatus.EXCLUDED);
      assertThat(successor.client.confirmClearance(kept.id()).cleared()).isTrue();
    }
  }

  @Test
  void airborneFlightReleasesAirspaceAndLeavesFreezeInDamagedZone() throws Exception {
    ClusterDirectory source = createCluster(1, 2);
    long damagedCell = findCell(source, 1);
    long healthyCell = findCell(source, 0);
    Plan flight = createFlight("flight", 3, healthyCell, damagedCell);
    PlanId id;
    try (TestCluster cluster = new TestCluster(directory, "")) {
      id = cluster.client.submitPlan(flight).id();
    }
    Directories.deleteTree(directory.resolve("data/r0-1"));
    runSalvage(0, "--lost=r0-1");

    try (TestCluster successor = new TestCluster(restoreCluster(), "");
        SkywayClient client =
            SkywayClient.connect(
                successor.clientConfig.withTimeouts(
                    Duration.ofSeconds(2), Duration.ofSeconds(2)))) {
      List<Reservation> rerouted =
          List.of(
              new Reservation(CellSet.of(damagedCell), 1, window),
              new Reservation(CellSet.of(healthyCell), 4, window));
      SubmitAnswer release =
          successor.client.submitPlan(flight.withEffects(rerouted, List.of(), List.of(id)));
      assertThat(release.status()).isEqualTo(PlanStatus.ADMITTED);

      Plan climb =
          flight.withEffects(
              List.of(new Reservation(CellSet.of(damagedCell), 3, window)),
              List.of(),
              List.of(release.id()));
      assertThatThrownBy(() -> client.submitPlan(climb)).hasMessageContaining("damaged zone");
      Plan.Options exit =
          new Plan.Options(
              RuleVersion.DEFAULT,
              new FreezeExit(damagedCell, 0, window.startNanos()),
              null,
              false);
      assertThatThrownBy(() -> client.submitPlan(climb.withOptions(exit)))
          .hasMessageContaining("damaged zone");

      Constraint freeze = new Constraint.Freeze(window, CellSet.of(damagedCell));
      successor.client.submitPlan(Plan.ofConstraints("city", "fire", List.of(freeze)));
      Reservation tomorrow =
          new Reservation(
              CellSet.of(damagedCell), 1, window.shiftWindow(Duration.ofDays(1).toNanos()));
      Plan booking = climb.withEffects(List.of(tomorrow), List.of(), climb.replaces());
      assertThatThrownBy(() -> client.submitPlan(booking.withOptions(exit)))
          .hasMessageContaining("damaged zone");
      assertThat(successor.client.submitPlan(climb.withOptions(exit)).status())
          .isEqualTo(PlanStatus.ADMITTED);
    }
  }

  @Test
  void refusesResendOfLostFlightWhoseAmendmentIsKept() throws Exception {
    ClusterDirectory source = createCluster(1, 2);
    Plan lost = createFlight("flight", 1, findCell(source, 1));
    Plan route = createFlight("flight", 1, findCell(source, 0));
    Plan amended;
    SubmitAnswer amendment;
    try (TestCluster cluster = new TestCluster(directory, "")) {
      PlanId lostId = cluster.client.submitPlan(lost).id();
      amended = route.withEffects(route.reservations(), List.of(), List.of(lostId));
      amendment = cluster.client.submitPlan(amended);
    }
    Directories.deleteTree(directory.resolve("data/r0-1"));
    runSalvage(0, "--lost=r0-1");

    try (TestCluster successor = new TestCluster(restoreCluster(), "")) {
      String clusterOption = "--cluster=" + successor.cluster.getPath();
      Path lostFile =
          Files.write(directory.resolve("lost.json"), PlanWriter.DEFAULT.formatPlan(lost));
      assertThat(runCommand(1, "submit", lostFile, clusterOption, "--no-session", "--resent"))
          .contains("kept a plan that replaces it");
      runCommand(0, "config", "release-zones", clusterOption, "--no-session");
      assertThatThrownBy(() -> successor.client.submitPlan(lost))
          .hasMessageContaining("kept a plan that replaces it");
      assertThat(successor.client.submitPlan(amended).position()).isEqualTo(amendment.position());
    }
  }

  @Test
  void oldNodeExitsPermanentlyOnceItHearsSuccessor() throws Exception {
    createCluster(3, 1);
    LocalCluster oldNodes;
    try (TestCluster cluster = new TestCluster(directory, "")) {
      oldNodes = cluster.nodes;
    }
    runSalvage(0);
    Path restored = restoreCluster();
    LocalCluster newNodes =
        new LocalCluster(ClusterDirectory.open(restored.resolve("cluster")), restored, List.of());
    try {
      newNodes.startNode("r0-0");
      requireExit(oldNodes, "r1-0");
      Directories.deleteTree(oldNodes.getDataDirectory("r2-0"));
      requireExit(oldNodes, "r2-0");
      newNodes.stopAllNodes();
      requireExit(oldNodes, "r1-0");
      Directories.deleteTree(oldNodes.getDataDirectory("r2-0"));
      requireExit(oldNodes, "r2-0");
    } finally {
      newNodes.stopAllNodes();
      oldNodes.stopAllNodes();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1.zip", "format-2.zip"})
  void readsReleasedFormat(String fixtureName) throws Exception {
    extractFixture(fixtureName);
    assertThat(runSalvage(0)).contains("releases up to 0.3.0", "may be lost", "in doubt: 0");
    List<DecidedPlan> plans = new ArrayList<>();
    StateSummary summary = new BackupFile(directory.resolve("salvaged")).scanPlans(plans::add);
    DecidedPlan damagedZonesChange = plans.getLast();
    assertThat(damagedZonesChange.isAdmittedChange()).isTrue();
    assertThat(
            summary
                .subtractSummary(StateSummary.EMPTY.addPlan(damagedZonesChange, List.of()))
                .formatDigest())
        .isEqualTo(Files.readString(directory.resolve("digest")));
    restoreCluster();
  }

  @Test
  void mergesReleasedGenerationWithItsBackupsAndArchive() throws Exception {
    extractFixture("format-2-maintained.zip");
    runSalvage(
        0, "--backup=" + directory.resolve("backups"), "--backup=" + directory.resolve("archive"));
    List<String> plans = new ArrayList<>();
    var _ =
        new BackupFile(directory.resolve("salvaged"))
            .scanPlans(
                plan -> plans.add(Positions.formatPosition(plan.position()) + " " + plan.getId()));
    assertThat(
            Pattern.compile("(?m)^\\w{16} \\w{48}")
                .matcher(Files.readString(directory.resolve("expected-state")))
                .results())
        .isNotEmpty()
        .allMatch(expected -> plans.contains(expected.group()));
    restoreCluster();
  }

  private void extractFixture(String name) throws Exception {
    try (FileSystem fixture =
            FileSystems.newFileSystem(
                Path.of(Objects.requireNonNull(getClass().getResource("/" + name)).toURI()));
        Stream<Path> entries = Files.list(fixture.getPath("/"))) {
      for (Path entry : entries.toList()) {
        DurableFiles.copyDirectory(entry, directory.resolve(entry.getFileName().toString()));
      }
    }
  }

  /** Only the old cluster's tokens and feed positions count as lost. */
  private static void checkKeptPlans(
      SkywayClient client, Plan plan, SubmitAnswer first, SubmitAnswer second)
      throws InterruptedException {
    client.getSession().advanceToken(first.session());
    assertThatThrownBy(client::readState)
        .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);
    assertThatThrownBy(() -> client.openFeed(first.position()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);

    assertThat(client.readPlan(first.id()).position()).isEqualTo(first.position());
    assertThat(client.findPlans(plan.operator(), plan.reference())).hasSize(1);
    assertThatThrownBy(() -> client.listPlans(first.position(), 10, false))
        .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);
    assertThat(client.listPlans(client.listPlans(null, 1, false).nextAfter(), 10, false).plans())
        .extracting(ListedPlan::id)
        .containsExactly(second.id());
    FeedEvent event = takeVerdict(client, Positions.formatPosition(Positions.ORIGIN));
    assertThat(event.position()).isEqualTo(first.position());
    assertThat(takeVerdict(client, event.getId()).position()).isEqualTo(second.position());
    assertThat(client.submitPlan(plan).position()).isEqualTo(first.position());
    assertThat(client.readState().admitted()).isEqualTo(2);
  }

  private static FeedEvent takeVerdict(SkywayClient client, String after)
      throws InterruptedException {
    try (Feed feed = client.openFeed(after)) {
      while (true) {
        FeedEvent event = Objects.requireNonNull(feed.takeEvent());
        if (event.type() == FeedEvent.Type.VERDICT) {
          return event;
        }
      }
    }
  }

  private static void requireExit(LocalCluster nodes, String name) throws Exception {
    Files.deleteIfExists(nodes.getLogFile(name));
    nodes.startNode(name);
    while (nodes.getProcess(name).isRunning()) {
      Thread.sleep(100);
    }
    assertThat(nodes.getLogFile(name))
        .content()
        .contains("was salvaged, and its successor has started");
  }

  private ClusterDirectory createCluster(int regionCount, int shardCount) throws IOException {
    runCommand(
        0,
        "init",
        "--insecure",
        "--partitions=1",
        "--topology=" + writeTopology(directory.resolve("topology.json"), regionCount, shardCount),
        "--airspace=" + Files.writeString(directory.resolve("airspace.json"), "{}"),
        "--output=" + directory.resolve("cluster"));
    return ClusterDirectory.open(directory.resolve("cluster"));
  }

  private String runSalvage(int expectedExitCode, String... options) {
    Stream<String> arguments =
        Stream.of(
            "salvage",
            "--cluster=" + directory.resolve("cluster"),
            "--data-root=" + directory.resolve("data"),
            "--output=" + directory.resolve("salvaged"));
    return runCommand(expectedExitCode, Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private Path restoreCluster() {
    Path restored = directory.resolve("restored");
    runCommand(
        0,
        "restore",
        "--cluster=" + directory.resolve("cluster"),
        "--backup=" + directory.resolve("salvaged"),
        "--output=" + restored.resolve("cluster"),
        "--output-data-root=" + restored.resolve("data"));
    return restored;
  }

  private Plan createFlight(String reference, long layerMask, long... cells) {
    return new Plan(
        "acme",
        reference,
        4,
        60,
        false,
        List.of(new Reservation(CellSet.of(cells), layerMask, window)),
        List.of(),
        List.of());
  }

  private static long findCell(ClusterDirectory cluster, int shard) {
    return IntStream.range(0, 40)
        .mapToLong(index -> Cells.H3.latLngToCell(35, -120 + index, 9))
        .filter(cell -> cluster.getShardMap().getShard(Zones.getCellZone(cell)) == shard)
        .findFirst()
        .orElseThrow();
  }
}
