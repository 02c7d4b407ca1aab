package com.nightjar.skyway.cli;

import static com.nightjar.skyway.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.WorkloadConfig;
import com.nightjar.skyway.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class InitCommandTest {
  @TempDir Path directory;
  private Path topologyFile;
  private Path airspaceFile;
  private Path clusterDirectory;

  @BeforeEach
  void writeInputFiles() throws IOException {
    topologyFile = directory.resolve("topology.json");
    airspaceFile = Files.writeString(directory.resolve("airspace.json"), "\uFEFF{\r\n}\r\n");
    clusterDirectory = directory.resolve("cluster");
    TopologyJson.writeFile(
        topologyFile, LocalCluster.createTopology(ReferenceNetwork.REGIONS.subList(0, 3), 3, 8000));
  }

  @Test
  void createsSecureClusterWithOwnerOnlyKeysByDefault() throws IOException {
    assertThat(runInit().exitCode()).isZero();
    ClusterDirectory cluster = ClusterDirectory.open(clusterDirectory);
    SecurityFiles files = cluster.getSecurityFiles();
    assertThat(cluster.isSecure()).isTrue();
    for (Path key :
        List.of(files.getCaKey(), files.getTokenSigningKey(), files.getNodeKey("seattle-2"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
          .isEqualTo("rw-------");
    }
    assertThat(files.getTokenKeySet()).content().contains("P-256").doesNotContain("\"d\"");
  }

  @Test
  void createsNoKeysForInsecureCluster() throws IOException {
    assertThat(runInit("--insecure").exitCode()).isZero();
    assertThat(ClusterDirectory.open(clusterDirectory).isSecure()).isFalse();
    assertThat(clusterDirectory.resolve("private")).doesNotExist();
  }

  @Test
  void balancesShardsBySample() throws IOException {
    WorkloadFiles.writeWorkload(
        new GeneratedWorkload(new WorkloadConfig(Profile.RUSH, 500, 2, 1)), directory);
    assertThat(runInit("--insecure", "--sample", directory.resolve("plans.jsonl")).errors())
        .isEmpty();
    assertThat(ClusterDirectory.open(clusterDirectory).getShardMap().getFirstZones())
        .hasSizeGreaterThanOrEqualTo(2)
        .isSorted();
  }

  @Test
  void keepsExistingCluster() throws IOException {
    runInit("--insecure");
    var clusterId = ClusterDirectory.open(clusterDirectory).getClusterId();
    assertFailure(runInit(), "is not empty");
    assertThat(ClusterDirectory.open(clusterDirectory).getClusterId()).isEqualTo(clusterId);
  }

  @Test
  void refusesNodeNameThatLeavesTheDirectory() throws IOException {
    replaceText(topologyFile, "seattle-0", "../../outside");
    assertFailure(runInit(), "node name \"../../outside\"");
    assertThat(clusterDirectory).doesNotExist();
  }

  @Test
  void refusesComponentLimitAboveMaximum() throws IOException {
    Files.writeString(airspaceFile, "{\"max_linked_corridors\": 25}");
    assertFailure(runInit(), "max_linked_corridors is 25");
    assertThat(clusterDirectory).doesNotExist();
  }

  @Test
  void namesMissingFile() throws IOException {
    Files.delete(airspaceFile);
    assertFailure(runInit(), "no such file or directory: " + airspaceFile);
  }

  @ParameterizedTest
  @CsvSource({
    "airspace.json, '\"default_capacity\": 4', '\"default_capacity\": 3', could change verdicts",
    "cluster.json, '\"format_version\":6', '\"format_version\":7', format_version is 7",
  })
  void nodeRefusesEditedCluster(String fileName, String original, String edited, String message)
      throws IOException {
    runInit("--insecure");
    replaceText(clusterDirectory.resolve(fileName), original, edited);
    assertFailure(runNode("seattle-0"), message);
  }

  @Test
  void acceptsChangedAddress() throws IOException {
    runInit("--insecure");
    replaceText(clusterDirectory.resolve("topology.json"), "127.0.0.1", "localhost");
    assertThat(ClusterDirectory.open(clusterDirectory).getTopology().nodes().getFirst().host())
        .isEqualTo("localhost");
  }

  @Test
  void nodeRefusesUnknownName() {
    runInit("--insecure");
    assertFailure(runNode("paris-0"), "the topology has no node \"paris-0\"");
  }

  private CommandResult runInit(Object... extraArguments) {
    Stream<Object> arguments =
        Stream.of(
            "init",
            "--topology",
            topologyFile,
            "--airspace",
            airspaceFile,
            "--output",
            clusterDirectory);
    return runCommand(Stream.concat(arguments, Stream.of(extraArguments)).toArray());
  }

  private CommandResult runNode(String name) {
    return runCommand(
        "node", "--cluster", clusterDirectory, "--name", name, "--data", directory.resolve("data"));
  }

  private static void replaceText(Path file, String original, String edited) throws IOException {
    Files.writeString(file, Files.readString(file).replace(original, edited));
  }

  private static void assertFailure(CommandResult result, String expectedMessage) {
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains(expectedMessage).hasLineCount(1);
  }
}
