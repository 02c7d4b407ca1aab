package com.nightjar.skyway.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.ShardMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final NodeIdentity IDENTITY =
      new NodeIdentity(new UUID(1, 2), "z\u00fcrich = 1", 1, TestPlans.SHARD_MAP);

  @TempDir private Path root;

  @BeforeEach
  void createDirectory() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      Files.writeString(
          Files.createDirectories(directory.getLogDirectory()).resolve("content"), "record");
    }
  }

  @Test
  void isExclusiveUntilClosed() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      assertThat(directory.getLogDirectory().resolve("content")).exists();
      assertRefusal(IDENTITY, "is in use");
    }
    DataDirectory.open(root, IDENTITY).close();
  }

  @Test
  void refusesAnotherClusterNodeOrShardMap() {
    UUID clusterId = IDENTITY.clusterId();
    String name = IDENTITY.nodeName();
    assertRefusal(
        new NodeIdentity(new UUID(1, 3), name, 1, IDENTITY.shardMap()), "another cluster");
    assertRefusal(
        new NodeIdentity(clusterId, "denver-1", 1, IDENTITY.shardMap()),
        "another node: its node_name is \"" + name + "\", expected \"denver-1\"");
    assertRefusal(new NodeIdentity(clusterId, name, 0, IDENTITY.shardMap()), "another shard map");
    assertRefusal(
        new NodeIdentity(clusterId, name, 1, new ShardMap(2, List.of(5), List.of())),
        "another shard map");
  }

  @Test
  void refusesNewerFormat() throws IOException {
    Files.writeString(root.resolve("identity.properties"), "format_version=99\n");
    assertRefusal(IDENTITY, "has format version 99, newer than version 4 of this program");
  }

  @Test
  void movesDataAsideWithoutOverwritingEarlierData() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      Path firstTarget = directory.moveDataAside();
      assertThat(directory.getLogDirectory()).doesNotExist();
      Files.createDirectories(directory.getLogDirectory());
      assertThat(directory.moveDataAside()).isNotEqualTo(firstTarget);
      assertThat(firstTarget.resolve("log/content")).hasContent("record");
    }
  }

  @Test
  void neverAdoptsDataWithoutIdentity() throws IOException {
    Files.delete(root.resolve("identity.properties"));
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      assertThat(directory.getLogDirectory()).doesNotExist();
      assertThat(root.resolve("corrupt-1/log/content")).hasContent("record");
    }
  }

  @Test
  void setsOutdatedStoresAsideAndKeepsLog() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      try (DiskPlanStore store = directory.openStore(1, _ -> {})) {
        store.advanceThrough(5);
        store.discardStore("it is too old", 7);
      }
      for (int startCount = 0; startCount < 2; startCount++) {
        assertThat(OutdatedStores.setStoresAside(directory, new int[] {1})).isEqualTo(7);
        try (DiskPlanStore store = directory.openStore(1, _ -> {})) {
          assertThat(store.getAppendPosition()).isZero();
        }
      }
      assertThat(directory.getLogDirectory().resolve("content")).hasContent("record");
      assertThat(root.resolve("before-archive-1/store")).isDirectory();
      assertThat(directory.hasLogSetAside()).isFalse();
      directory.moveDataAside();
      assertThat(directory.hasLogSetAside()).isTrue();
    }
  }

  @Test
  void keepsDivergenceOfStore() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      try (DiskPlanStore store = directory.openStore(1, _ -> {})) {
        store.markDiverged("diverged: test");
      }
      try (DiskPlanStore store = directory.openStore(1, _ -> {})) {
        assertThat(store.getDivergence()).isEqualTo("diverged: test");
      }
      Files.writeString(directory.getStoreDirectory(1).resolve("diverged.txt"), "");
      try (DiskPlanStore store = directory.openStore(1, _ -> {})) {
        assertThat(store.getDivergence()).startsWith("diverged");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\0\0\0", "\\uZZ", "format_version=3\ncluster_id=0000"})
  void rewritesDamagedIdentityAndKeepsData(String content) throws IOException {
    Files.writeString(root.resolve("identity.properties"), content);
    DataDirectory.requireOwner(root, IDENTITY.clusterId(), IDENTITY.nodeName());
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      assertThat(directory.getLogDirectory().resolve("content")).hasContent("record");
    }
    assertRefusal(
        new NodeIdentity(IDENTITY.clusterId(), "other", 1, IDENTITY.shardMap()), "another node");
  }

  @Test
  void rewritesIdentityWithFlippedBitInNodeName() throws IOException {
    DataDirectory.open(root, IDENTITY).close();
    Path file = root.resolve("identity.properties");
    String field = "node_name=" + IDENTITY.nodeName().charAt(0);
    Files.writeString(
        file,
        Files.readString(file)
            .replace(field, "node_name=" + (char) (IDENTITY.nodeName().charAt(0) ^ 1)));

    DataDirectory.open(root, IDENTITY).close();

    assertThat(DataDirectory.findNodeName(root)).isEqualTo(IDENTITY.nodeName());
  }

  @Test
  void opensWithAnyFlippedBitInIdentity() throws IOException {
    Path file = root.resolve("identity.properties");
    byte[] content = Files.readAllBytes(file);
    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);
      DataDirectory.requireOwner(root, IDENTITY.clusterId(), IDENTITY.nodeName());
    }
    Files.writeString(file, new String(content, UTF_8).replace("version=4", "version=5"));
    DataDirectory.open(root, IDENTITY).close();
    assertThat(file).content().contains("format_version=4");
  }

  @Test
  void damagedNameOfChecksumDoesNotDisableItForLaterStarts() throws IOException {
    Path file = root.resolve("identity.properties");
    for (String field : List.of("checksum", "shard_map=")) {
      Files.writeString(file, Files.readString(file).replace(field, field + "x"));
      DataDirectory.open(root, IDENTITY).close();
    }
    assertThat(file).content().contains("checksum=").doesNotContain("shard_map=x");
  }

  @Test
  void closesExistingDirectoryToOtherUsers() throws IOException {
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
    DataDirectory.open(root, IDENTITY).close();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root)))
        .isEqualTo("rwx------");
  }

  @Test
  void opensStoreWhoseRewindWasInterrupted() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      int partition = IDENTITY.getFirstPartition();
      try (DiskPlanStore store = directory.openStore(partition, _ -> {})) {
        store.advanceThrough(1000);
      }
      Files.move(directory.getStoreDirectory(), root.resolve("state/store.rewound"));
      try (DiskPlanStore store = directory.openStore(partition, _ -> {})) {
        assertThat(store.getDurableAppendPosition()).isEqualTo(1000);
      }
    }
  }

  @Test
  void identityIsIndependentOfLocale() throws IOException {
    Locale original = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("ar-EG"));
    try {
      assertThat(IDENTITY.formatShardMap()).startsWith("1/2/");
    } finally {
      Locale.setDefault(original);
    }
  }

  @Test
  void upgradesFormat1IdentityWithLocalizedDigits() throws IOException {
    Path file = root.resolve("identity.properties");
    Files.write(
        Files.createDirectories(root.resolve("state/log")).resolve("1.log"), new byte[] {7});
    Files.writeString(
        file,
        Files.readString(file)
            .replace("version=4", "version=1")
            .replace("=1/2/", "=\u0661/\u0662/"));
    DataDirectory.open(root, IDENTITY).close();
    assertThat(Files.readString(file)).contains("format_version=4", "shard_map=1/2/");
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      assertThat(directory.getLogIdentity().format1Fingerprints()).contains("07");
    }

    Files.writeString(file, "");
    try (DataDirectory directory = DataDirectory.open(root, IDENTITY)) {
      assertThat(directory.getLogIdentity().format1Fingerprints()).contains("07");
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 1, false", "2, 0, false", "2, 1, true"})
  void refusesLogOfAnotherNodeAndStoreOfAnotherShardOrCluster(
      long clusterBits, int shard, boolean isStoreAccepted, @TempDir Path foreignRoot)
      throws IOException {
    NodeIdentity foreignIdentity =
        new NodeIdentity(new UUID(1, clusterBits), "other", shard, IDENTITY.shardMap());
    try (DataDirectory own = DataDirectory.open(root, IDENTITY);
        DataDirectory foreign = DataDirectory.open(foreignRoot, foreignIdentity)) {
      try (DiskPlanStore store = foreign.openStore(shard, _ -> {})) {
        store.advanceThrough(5);
      }
      openLog(foreign).close();
      Files.move(foreign.getStoreDirectory(), own.getStoreDirectory());
      Files.move(
          LogSegment.resolveFile(foreign.getLogDirectory(), 1),
          LogSegment.resolveFile(own.getLogDirectory(), 1));
      assertThatThrownBy(() -> openLog(own))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("holds the log of node other");
      if (isStoreAccepted) {
        own.openStore(1, _ -> {}).close();
      } else {
        assertThatThrownBy(() -> own.openStore(1, _ -> {}))
            .isInstanceOf(IOException.class)
            .hasMessageContaining(
                "in shard " + shard + " of cluster " + foreignIdentity.clusterId() + ", expected");
      }
    }
  }

  private static SegmentWriter openLog(DataDirectory directory) throws IOException {
    return new SegmentWriter(
        directory.getLogDirectory(),
        directory.getLogIdentity(),
        TestLog.SEGMENT_BYTES,
        (_, _) -> {},
        _ -> {});
  }

  private void assertRefusal(NodeIdentity identity, String expectedMessage) {
    assertThatThrownBy(() -> DataDirectory.open(root, identity))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }
}
