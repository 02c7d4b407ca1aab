package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.LogListener;
import com.nightjar.skyway.storage.NodeIdentity;
import com.nightjar.skyway.storage.WriteAheadLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the files that earlier versions wrote. A fixture of a released version is never changed: a
 * new format adds one (docs/storage.md).
 */
class FormatFixtureTest {
  private static final String OUTPUT_PROPERTY = "skyway.fixture.output";
  private static final List<String> FIXTURE_ENTRIES =
      List.of("cluster", "data", "backup", "digest");

  @TempDir private Path directory;

  /**
   * Format 3 also has the parts of a split flight, and an exit that only its stored windows admit.
   */
  @ParameterizedTest
  @CsvSource({"format-1.zip, V1", "format-2.zip, V2", "format-3.zip, V2", "format-4.zip, V2"})
  void opensDataDirectoryAndBackup(String fixtureName, RuleVersion ruleVersion) throws Exception {
    try (FileSystem fixture =
        FileSystems.newFileSystem(Path.of(getClass().getResource("/" + fixtureName).toURI()))) {
      copyEntries(fixture.getPath("/"), directory);
    }
    String digest = Files.readString(directory.resolve("digest"));
    String clusterOption = "--cluster=" + directory.resolve("cluster");
    Path topology = writeTopology(directory.resolve("topology.json"), 1, 1);
    runCommand(0, "reconfigure", "addresses", clusterOption, "--topology=" + topology);

    try (TestCluster cluster = new TestCluster(directory, "")) {
      assertThat(
              runCommand(0, "backup", clusterOption, "--output=" + directory.resolve("new-backup")))
          .contains(digest);
      for (ListedPlan plan : cluster.listPlans()) {
        assertThat(plan.plan().options().ruleVersion()).isEqualTo(ruleVersion);
        if (ruleVersion == RuleVersion.V1) {
          assertThat(plan.evidence().toEvidence().path()).isNotEqualTo(Evidence.Path.CERTIFIED);
        }
        Plan resent =
            plan.plan().withOptions(plan.plan().options().withRuleVersion(RuleVersion.DEFAULT));
        if (resent.options().amendment() != null) {
          assertThat(cluster.client.readPlan(plan.originalId()).plan().replaces()).isEmpty();
        }
        if (plan.replacedBy() == null) {
          assertThat(cluster.client.submitPlan(resent).position()).isEqualTo(plan.position());
        } else {
          assertThatThrownBy(() -> cluster.client.submitPlan(resent))
              .isInstanceOfSatisfying(
                  InactivePlanException.class,
                  error ->
                      assertThat(error.getAnswerJson().path("position").asText())
                          .isEqualTo(plan.position()));
        }
      }
    }
    assertThat(
            runCommand(
                0,
                "restore",
                clusterOption,
                "--backup=" + directory.resolve("backup"),
                "--output=" + directory.resolve("restored"),
                "--output-data-root=" + directory.resolve("restored-data")))
        .contains(digest);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "store"})
  void upgradedDirectoryRefusesFormat1FilesThatItDidNotHave(String component) throws Exception {
    try (FileSystem fixture =
        FileSystems.newFileSystem(Path.of(getClass().getResource("/format-1.zip").toURI()))) {
      copyEntries(fixture.getPath("/"), directory);
    }
    Path root = directory.resolve("upgraded");
    NodeIdentity identity =
        new NodeIdentity(
            UUID.randomUUID(),
            "r0-0",
            0,
            ShardMap.createHashed(1, new Airspace(AirspaceConfig.DEFAULT)));
    DataDirectory.open(root, identity).close();
    Path identityFile = root.resolve("identity.properties");
    Files.writeString(
        identityFile,
        Files.readString(identityFile).replaceAll("format_version=.*", "format_version=1"));
    DataDirectory.open(root, identity).close();

    Files.createDirectories(root.resolve("state"));
    Files.move(directory.resolve("data/r0-0/state", component), root.resolve("state", component));

    try (DataDirectory upgraded = DataDirectory.open(root, identity)) {
      assertThatThrownBy(
              () -> {
                upgraded.openStore(0, _ -> {}).close();
                WriteAheadLog.open(
                        upgraded.getLogDirectory(),
                        upgraded.getLogIdentity(),
                        (_, _) -> {},
                        new LogListener() {
                          @Override
                          public void onSynced(long sequence) {}

                          @Override
                          public void onFailure(IOException exception) {}
                        })
                    .close();
              })
          .hasMessageContaining("format 1 data of another data directory");
    }
  }

  @Test
  void format1DirectoryWithEmptiedLogIsNoRestoredOne() throws Exception {
    try (FileSystem fixture =
        FileSystems.newFileSystem(Path.of(getClass().getResource("/format-1.zip").toURI()))) {
      copyEntries(fixture.getPath("/"), directory);
    }
    Path log = directory.resolve("data/r0-0/state/log");
    Directories.deleteTree(log);
    Files.createDirectory(log);

    assertThat(
            runCommand(
                1,
                "backup",
                "--cluster=" + directory.resolve("cluster"),
                "--data-root=" + directory.resolve("data"),
                "--output=" + directory.resolve("offline")))
        .contains("acknowledged plans may be missing");
  }

  /** Writes a fixture with some plans in the store, and later ones only in the log. */
  @Test
  @EnabledIfSystemProperty(named = OUTPUT_PROPERTY, matches = ".+")
  void writeFixture() throws Exception {
    String clusterOption = "--cluster=" + directory.resolve("cluster");
    TestCluster.createPartitionedCluster(directory);
    Window window = TestCluster.createWindow();
    try (TestCluster cluster = new TestCluster(directory, "")) {
      submitPlans(cluster.client, "stored", window);
    }
    try (TestCluster cluster = new TestCluster(directory, "")) {
      submitPlans(cluster.client, "logged", window);
      Files.writeString(directory.resolve("digest"), cluster.client.readState().digest());
      runCommand(0, "backup", clusterOption, "--output=" + directory.resolve("backup"));
      cluster.nodes.getProcess("r0-0").killProcess();
    }
    assertThat(
            runCommand(
                1,
                "backup",
                clusterOption,
                "--data-root=" + directory.resolve("data"),
                "--output=" + directory.resolve("refused")))
        .contains("acknowledged plans may be missing");
    Path file = Path.of(System.getProperty(OUTPUT_PROPERTY));
    Files.deleteIfExists(file);
    try (FileSystem fixture = FileSystems.newFileSystem(file, Map.of("create", true))) {
      copyEntries(directory, fixture.getPath("/"));
    }
  }

  private static void submitPlans(SkywayClient client, String reference, Window window) {
    PlanId target = client.submitPlan(TestCluster.createFlight(reference, 0, window)).id();
    client.submitPlan(TestCluster.createFlight(reference + "-excluded", 0, window));
    client.submitPlan(TestCluster.createFlight(reference, 1, window));
    client.submitPlan(TestCluster.createCancellation(target));
    submitAmendments(client, reference);
    String constraints =
        """
        {"operator": "authority", "reference": "%1$s", "constraints": [
          {"type": "freeze", "cells": ["892a100d2c3ffff"], "layers": [1], "start": "%2$s"},
          {"type": "noise_cap", "cells": ["8926cb91287ffff", "8928308280fffff"], "limit_db": 90,
           "start": "%2$s", "reason": "Night rule", "schedule": {"time_zone": "America/Chicago",
           "periods": [{"days": ["mon"], "start": "22:00", "end": "06:00"}]}}]}
        """
            .formatted(reference, Instant.ofEpochSecond(window.getEndSeconds()));
    client.submitPlan(
        new PlanReader(client.getAirspace().getConfig())
            .parsePlan(constraints.getBytes(StandardCharsets.UTF_8)));
  }

  private static void submitAmendments(SkywayClient client, String reference) {
    Instant now = client.readServiceTime();
    Window window = Window.ofSeconds(now.getEpochSecond() - 300, now.getEpochSecond() + 300);
    Plan flight = TestCluster.createFlight(reference + "-amended", 2, window);
    FreezeExit exit =
        new FreezeExit(
            flight.reservations().getFirst().cells().getCell(0),
            Long.numberOfTrailingZeros(flight.reservations().getFirst().layerMask()),
            Instant.EPOCH.until(now).toNanos());
    PlanId id = client.submitPlan(flight).id();
    id = client.amendPlan(id, AmendRequest.ofShift(now, 90).withExit(exit)).id();
    assertThat(client.readPlan(id).active()).isTrue();
    for (AmendRequest request :
        List.of(
            AmendRequest.ofDiversion(now, client.readPlan(id).plan().reservations())
                .withExit(exit.withCurrent(exit.getOrigin())),
            AmendRequest.ofRelease(now, now.minusSeconds(300)))) {
      id = client.amendPlan(id, request).id();
      assertThat(client.readPlan(id).active()).isTrue();
    }
  }

  private static void copyEntries(Path source, Path target) throws IOException {
    for (String name : FIXTURE_ENTRIES) {
      DurableFiles.copyDirectory(source.resolve(name), target.resolve(name));
    }
  }
}
