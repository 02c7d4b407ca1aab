package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.createCancellation;
import static com.nightjar.skyway.cli.maintenance.TestCluster.createFlight;
import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the files that 0.2.0 wrote after configuration changes, an archive and a layout change. The
 * fixture is never changed (docs/storage.md).
 */
@Timeout(300)
class MaintainedFixtureTest {
  private static final String OUTPUT_PROPERTY = "skyway.fixture.output";
  private static final String EXPECTED_STATE_FILE_NAME = "expected-state";
  private static final List<String> FIXTURE_ENTRIES =
      List.of("cluster", "data", "archive", "backups", EXPECTED_STATE_FILE_NAME);

  @TempDir private Path directory;

  @Test
  void opensDataDirectoryAndArchive() throws Exception {
    extractFixture(directory);
    try (TestCluster cluster = new TestCluster(directory, "")) {
      assertExpectedState(cluster.client);
      assertThat(runOnCluster("config", "show")).contains("suspended-operator");
      assertThat(
              runOnCluster(
                  "inquiry",
                  "--archive=" + directory.resolve("archive"),
                  "--cells=" + Long.toHexString(getCells(0).getCell(0)),
                  "--start=2026-09-01T00:00:00Z",
                  "--end=2026-12-01T00:00:00Z"))
          .contains(
              "archived-admitted", "replaced by 81abac06584d9600aefc699fb795e96e4ce0cc842dc7276f");
    }
  }

  @Test
  void restoresFullAndIncrementalBackups() throws Exception {
    extractFixture(directory);
    runOnCluster(
        "restore",
        "--backup=" + directory.resolve("backups"),
        "--output=" + directory.resolve("restored/cluster"),
        "--output-data-root=" + directory.resolve("restored/data"));
    try (TestCluster cluster = new TestCluster(directory.resolve("restored"), "")) {
      assertExpectedState(cluster.client);
    }
  }

  @Test
  void restoreWithArchiveFilesGivesTheirPlansStubs() throws Exception {
    extractFixture(directory);
    List<DecidedPlan> archivedPlans = new ArrayList<>();
    new BackupChain(List.of(directory.resolve("archive"))).scanPlans(archivedPlans::add);
    runOnCluster(
        "restore",
        "--backup=" + directory.resolve("archive"),
        "--backup=" + directory.resolve("backups"),
        "--output=" + directory.resolve("restored/cluster"),
        "--output-data-root=" + directory.resolve("restored/data"));

    try (TestCluster cluster = new TestCluster(directory.resolve("restored"), "")) {
      assertThat(
              runCommand(
                  0,
                  "archive",
                  "--older-than-days=10000",
                  "--directory=" + directory.resolve("archive"),
                  "--cluster=" + directory.resolve("restored/cluster")))
          .contains("has freed");

      DecidedPlan excluded = archivedPlans.get(2);
      assertThat(cluster.client.submitPlan(excluded.plan().decodePlan()).position())
          .isEqualTo(Positions.formatPosition(excluded.position()));
      assertExpectedState(cluster.client);
    }
  }

  /** Writes a fixture whose last plans are only in the log of the second generation. */
  @Test
  @EnabledIfSystemProperty(named = OUTPUT_PROPERTY, matches = ".+")
  void writeFixture() throws Exception {
    restoreOldHistory();
    try (TestCluster cluster = new TestCluster(directory, "")) {
      submitPlans(cluster.client, "before-changes", 2);
      runOnCluster("config", "airspace", "--default-capacity=5");
      runOnCluster("operator", "suspend", "suspended-operator");
      runOnCluster(
          "archive", "--directory=" + directory.resolve("archive"), "--older-than-days=50");
      submitPlans(cluster.client, "before-layout", 4);
      runOnCluster("layout", "change", "--partitions=3");
      submitPlans(cluster.client, "after-layout", 6);
      runOnCluster("backup", "--output=" + directory.resolve("backups/full"));
      submitPlans(cluster.client, "logged", 8);
      runOnCluster(
          "backup",
          "--output=" + directory.resolve("backups/incremental"),
          "--since=" + directory.resolve("backups/full"));
      Files.write(directory.resolve(EXPECTED_STATE_FILE_NAME), describeState(cluster.client));
      cluster.nodes.getProcess("r0-0").killProcess();
    }
    Path file = Path.of(System.getProperty(OUTPUT_PROPERTY));
    Files.deleteIfExists(file);
    try (FileSystem fixture = FileSystems.newFileSystem(file, Map.of("create", true))) {
      copyEntries(directory, fixture.getPath("/"));
    }
  }

  static void extractFixture(Path directory) throws Exception {
    Path file =
        Path.of(MaintainedFixtureTest.class.getResource("/format-2-maintained.zip").toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(file)) {
      copyEntries(fixture.getPath("/"), directory);
    }
    Path topology = writeTopology(directory.resolve("topology.json"), 1, 1);
    runCommand(
        0,
        "reconfigure",
        "addresses",
        "--topology=" + topology,
        "--cluster=" + directory.resolve("cluster"));
  }

  private void assertExpectedState(SkywayClient client) throws IOException {
    assertThat(describeState(client))
        .isEqualTo(Files.readAllLines(directory.resolve(EXPECTED_STATE_FILE_NAME)));
    assertThat(listRetainedPlans(client))
        .filteredOn(plan -> plan.operator().equals("acme") && plan.replacedBy() == null)
        .isNotEmpty()
        .allSatisfy(plan ->
            assertThat(client.submitPlan(plan.plan().withOptions(Plan.Options.DEFAULT)).position())
                .isEqualTo(plan.position()));
  }

  private void restoreOldHistory() throws Exception {
    OldHistory history = new OldHistory();
    Window window = history.createWindow(98);
    Constraint cap =
        new Constraint.CapacityCap(Window.createOpenEnded(window.startNanos()), getCells(1), 1, 0);
    history.addPlan(
        102, createFlight("kept", 1, window).withEffects(List.of(), List.of(cap), List.of()));
    PlanId target = history.addPlan(101, createFlight("archived-admitted", 0, window)).getId();
    history.addPlan(100, createFlight("archived-excluded", 0, window));
    history.addPlan(99, createCancellation(target));
    BackupFile.writeFile(directory.resolve("old"), history);
    TestCluster.createPartitionedCluster(Files.createDirectory(directory.resolve("original")));
    runCommand(
        0,
        "restore",
        "--backup=" + directory.resolve("old"),
        "--cluster=" + directory.resolve("original/cluster"),
        "--output=" + directory.resolve("cluster"),
        "--output-data-root=" + directory.resolve("data"));
  }

  private String runOnCluster(String... arguments) {
    return runCommand(
        0,
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory.resolve("cluster")))
            .toArray());
  }

  private static void submitPlans(SkywayClient client, String reference, int cellIndex) {
    Window window = TestCluster.createWindow();
    PlanId target = client.submitPlan(createFlight(reference, cellIndex, window)).id();
    assertThat(client.submitPlan(createFlight(reference + "-excluded", cellIndex, window)).status())
        .isEqualTo(PlanStatus.EXCLUDED);
    client.submitPlan(createFlight(reference, cellIndex + 1, window));
    client.submitPlan(createCancellation(target));
  }

  /** Returns a line for each retained plan, and then the digest. */
  private static List<String> describeState(SkywayClient client) {
    Stream<String> planLines =
        listRetainedPlans(client).stream()
            .map(plan ->
                "%s %s %s %s %s"
                    .formatted(
                        plan.position(),
                        plan.id(),
                        plan.reference(),
                        plan.status(),
                        plan.replacedBy()));
    return Stream.concat(planLines, Stream.of(client.readState().digest())).toList();
  }

  private static List<ListedPlan> listRetainedPlans(SkywayClient client) {
    return client
        .readJson("/v1/plans?retained=true&include=plan&consistency=latest", ListingAnswer.class)
        .plans();
  }

  private static CellSet getCells(int cellIndex) {
    return createFlight("any", cellIndex, TestCluster.createWindow())
        .reservations()
        .getFirst()
        .cells();
  }

  private static void copyEntries(Path source, Path target) throws IOException {
    for (String name : FIXTURE_ENTRIES) {
      DurableFiles.copyDirectory(source.resolve(name), target.resolve(name));
    }
  }
}
