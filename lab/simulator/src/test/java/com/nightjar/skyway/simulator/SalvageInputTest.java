package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.server.salvage.Salvage;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reordered, damaged, forked and missing inputs. */
final class SalvageInputTest extends SalvageFixture {
  private static final int BLOCK_BYTES = 4096;

  @Test
  void givesEqualOutputsInAnyOrderAndChangesNoInput() throws Exception {
    startCluster(3, 2);
    new RandomClients(script.cluster, script.simulator.getHistory()).sendOperations();
    DiskImage stale = stopNode(1, 0);
    script.loop.runFor(CHECKPOINT_MICROS);
    Disaster disaster = loseShardOne(stale);
    Map<Path, String> before = describeFiles(disaster.dataDirectories);

    Path first = disaster.salvageCluster().backup.getPath();
    Collections.reverse(disaster.dataDirectories);
    Path second = disaster.salvageCluster().backup.getPath();
    assertThat(second).hasSameBinaryContentAs(first);
    assertThat(Salvage.getReportFile(second)).hasSameBinaryContentAs(Salvage.getReportFile(first));
    assertThat(describeFiles(disaster.dataDirectories)).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({
    "plans.blocks, false, 30",
    "plans.blocks, true, 60",
    "plans.descriptors, false, 30",
    "plans.descriptors, true, 60",
    "index/CURRENT, false, 60"
  })
  void readsCorruptStoreAroundDamage(String fileName, boolean hasOlderReplica, int minKeptCount)
      throws Exception {
    startCluster(5, 1);
    List<Acknowledgement> answers =
        IntStream.range(0, 60).mapToObj(slot -> admitPlan(createFullFlight(slot, 0))).toList();
    script.loop.runFor(CHECKPOINT_MICROS);
    DiskImage older = stopNode(0, 1);
    Acknowledgement last = admitPlan(createFullFlight(60, 0));
    script.loop.runFor(10 * CHECKPOINT_MICROS);
    DiskImage newer = stopNode(0, 0);
    Disaster disaster = createDisaster().addSurvivor(newer);
    Path root = disaster.dataDirectories.getFirst();
    Path file =
        Files.move(root.resolve("state"), root.resolve("corrupt-1"))
            .resolve("store")
            .resolve(fileName);
    byte[] content = Files.readAllBytes(file);
    content[3] ^= 1;
    Files.write(file, content);

    SalvageResult result =
        (hasOlderReplica ? disaster.addSurvivor(older) : disaster).salvageDamagedStores();
    assertThat(result.isActive(last)).isTrue();
    assertThat(answers).filteredOn(result::isKept).hasSizeGreaterThanOrEqualTo(minKeptCount);
    assertThat(result.report.damagedFiles()).singleElement().asString().contains("corrupt-1");
    assertThat(Positions.parsePosition("cut", result.report.cut()) >= last.position())
        .isEqualTo(hasOlderReplica);
  }

  /** Release 0.4.0 has no record of its last commit outside the index. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsBlocksBeyondRolledBackCheckpoint(boolean isEarlierRelease) throws Exception {
    ModelCluster cluster = ModelCluster.createCluster(directory, 1, 1, 1);
    Topology.Node node = cluster.directory.getTopology().nodes().getFirst();
    Path store = cluster.dataRoot.resolve(node.name()).resolve("state/store");
    cluster.writeStores(node);
    DurableFiles.copyDirectory(store.resolve("index"), directory.resolve("earlier-index"));
    startCluster(1, 1);
    DecidedPlan plan = cluster.submitPlan(createFullFlight(0, 0));
    cluster.writeStores(node);
    Directories.deleteTree(store.resolve("index"));
    Files.move(directory.resolve("earlier-index"), store.resolve("index"));
    if (isEarlierRelease) {
      Files.delete(store.resolve("committed-position"));
    }

    SalvageResult result = cluster.salvageCluster(List.of(), directory.resolve("salvaged"));

    assertThat(result.findPlan(plan.getId())).isNotNull();
    assertThat(result.report.damagedFiles()).hasSize(isEarlierRelease ? 0 : 1);
  }

  @Test
  void reportsTruncatedLog() throws Exception {
    startCluster(1, 1);
    DiskImage checkpoint = captureDisk(0, 0);
    Acknowledgement lost = admitPlan(createFullFlight(0, 0));
    Disaster disaster = createDisaster().addSurvivor(checkpoint);
    Path segment = disaster.dataDirectories.getFirst().resolve("state/log/0000000000000001.log");
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(1 << 20);
    }
    SalvageResult result = disaster.salvageCluster();
    assertThat(result.isKept(lost)).isFalse();
    assertThat(result.isDamaged(script.getCell(0))).isTrue();
    assertThat(result.report.damagedFiles()).singleElement().asString().contains("1048576 bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zeros", "invalid last frame", "unknown content", "following segment"})
  void reportsLogWhoseEndMayBeLost(String damage) throws Exception {
    startCluster(1, 1);
    DiskImage checkpoint = captureDisk(0, 0);
    admitPlan(createFullFlight(0, 0));
    Disaster disaster = createDisaster().addSurvivor(checkpoint);
    Path log = disaster.dataDirectories.getFirst().resolve("state/log");
    Path segment = log.resolve("0000000000000001.log");
    byte[] content = Files.readAllBytes(segment);
    int endOffset = findEndOffset(ByteBuffer.wrap(content));
    switch (damage) {
      case "zeros" -> Arrays.fill(content, endOffset, content.length, (byte) 0);
      case "invalid last frame" -> System.arraycopy(content, BLOCK_BYTES, content, endOffset, 24);
      case "unknown content" -> Arrays.fill(content, endOffset, endOffset + BLOCK_BYTES, (byte) 7);
      default -> Files.delete(log.resolve("0000000000000002.log"));
    }
    Files.write(segment, content);

    SalvageResult result = disaster.salvageCluster();

    assertThat(result.isDamaged(script.getCell(0))).isTrue();
    assertThat(result.report.damagedFiles()).singleElement().asString().contains(damage);
  }

  @Test
  void refusesForkedDisk() throws Exception {
    List<DiskImage> images = new ArrayList<>();
    for (int region = 0; region < 2; region++) {
      startCluster(3, 1);
      admitPlan(createFullFlight(region, 0));
      script.loop.runFor(CHECKPOINT_MICROS);
      images.add(stopNode(0, region));
    }
    Disaster disaster =
        createDisaster().addSurvivor(images.getFirst()).addSurvivor(images.getLast());
    assertThatThrownBy(disaster::salvageCluster)
        .hasMessageContainingAll("different histories", "data-0", "data-1");
  }

  @Test
  void requiresFencedMajorityAndStatementForEachMember() throws Exception {
    startCluster(4, 1);
    Disaster disaster = createDisaster().addSurvivors(List.of(script.getNode(0, 0)));
    disaster.lostNodes.remove("machine-3");
    assertThatThrownBy(disaster::salvageCluster)
        .hasMessageContaining("no data directory was supplied for machine-3");
    disaster.unreachableNodes.add("machine-3");
    assertThat(disaster.salvageCluster().report.unreachableNodes()).containsExactly("machine-3");
    disaster.unreachableNodes.add("machine-2");
    assertThatThrownBy(disaster::salvageCluster)
        .hasMessageContaining("half or more of a shard group");
  }

  /** Returns the offset after the last frame that has the segment's salt. */
  private static int findEndOffset(ByteBuffer segment) {
    int offset = BLOCK_BYTES;
    while (segment.getLong(offset + 8) == segment.getLong(16)) {
      offset += Math.ceilDiv(segment.getInt(offset + 4), BLOCK_BYTES) * BLOCK_BYTES;
    }
    return offset;
  }

  private static Map<Path, String> describeFiles(List<Path> roots) throws IOException {
    Map<Path, String> descriptions = new TreeMap<>();
    for (Path root : roots) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.toList()) {
          int checksum =
              Files.isDirectory(path) ? 0 : DurableFiles.computeChecksum(Files.readAllBytes(path));
          descriptions.put(path, Files.getLastModifiedTime(path) + " " + checksum);
        }
      }
    }
    return descriptions;
  }
}
