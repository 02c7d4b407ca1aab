package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.DecidedPlan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompressionType;

/** No damage of RocksDB's manifest may open a store at an earlier checkpoint. */
class ManifestDamageTest {
  private static final StateIdentity IDENTITY = StateIdentity.createStandalone(TestPlans.SHARD);
  private static final int HEADER_BYTES = 7;

  private final List<DecidedPlan> plans = TestPlans.createHistory(2, 300);
  @TempDir private Path directory;
  private Path manifest;
  private byte[] content;

  @BeforeEach
  void writeStore() throws IOException {
    try (DiskPlanStore store = openStore()) {
      TestPlans.appendPlans(store, plans.subList(0, 100));
      store.requestCheckpoint();
      TestPlans.appendPlans(store, plans.subList(100, 300));
    }
    Path index = directory.resolve("index");
    manifest = index.resolve(Files.readString(index.resolve("CURRENT")).strip());
    content = Files.readAllBytes(manifest);
  }

  @Test
  void everyFlippedBitOfRecordHeadersIsCorruptionAlsoInStoreOfFormat4() throws IOException {
    Files.deleteIfExists(directory.resolve("committed-position"));
    for (int offset : listRecordOffsets()) {
      for (int bit = 0; bit < HEADER_BYTES * Byte.SIZE; bit++) {
        byte[] damaged = content.clone();
        damaged[offset + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        assertRefusedWithoutChange(damaged);
      }
    }
  }

  @Test
  void truncatedManifestIsCorruption() throws IOException {
    for (int offset : listRecordOffsets()) {
      assertRefusedWithoutChange(Arrays.copyOf(content, offset));
      assertRefusedWithoutChange(Arrays.copyOf(content, offset + HEADER_BYTES + 1));
    }
  }

  @Test
  void readerOfTruncatedManifestReportsDamageAndReturnsEveryPlan() throws IOException {
    Files.write(manifest, Arrays.copyOf(content, listRecordOffsets().getLast()));
    List<String> damages = new ArrayList<>();
    List<DecidedPlan> readPlans = new ArrayList<>();
    try (StoreReader reader = new StoreReader(directory, IDENTITY, _ -> true, damages::add)) {
      reader.scanPlans(0, Long.MAX_VALUE, readPlans::add);
    }
    assertThat(readPlans).isEqualTo(plans);
    assertThat(damages).singleElement().asString().contains("was committed");
  }

  @Test
  void interruptedAppendIsNoCorruption() throws IOException {
    byte[] record = Arrays.copyOfRange(content, listRecordOffsets().getLast(), content.length);
    for (int byteCount = 0; byteCount < record.length; byteCount++) {
      for (byte[] tail : List.of(new byte[byteCount], Arrays.copyOf(record, byteCount))) {
        Files.write(
            manifest,
            ByteBuffer.allocate(content.length + byteCount).put(content).put(tail).array());
        ManifestCheck.requireIntactManifest(directory.resolve("index"));
      }
    }
    assertStoreHasAllPlans();
  }

  /** A record has the bounds of its table, so long keys make it span blocks of the manifest. */
  @Test
  void acceptsFragmentedRecordsAndRewrittenManifest() throws IOException {
    Path database = directory.resolve("other");
    try (IndexDatabase index =
        new IndexDatabase(database, 1 << 20, CompressionType.NO_COMPRESSION, false)) {
      String firstManifest = Files.readString(database.resolve("CURRENT"));
      for (int number = 0; number < 40; number++) {
        byte[] key = new byte[1000 * number + 1];
        index.ingestTable("incoming.table", table -> table.put(key, new byte[1]));
        ManifestCheck.requireIntactManifest(database);
      }
      assertThat(database.resolve("CURRENT")).content().isNotEqualTo(firstManifest);
    }
  }

  @Test
  void damagedCommittedPositionIsIgnored() throws IOException {
    TestFiles.invertByte(directory.resolve("committed-position"), 1);
    assertStoreHasAllPlans();
  }

  private void assertStoreHasAllPlans() throws IOException {
    try (DiskPlanStore store = openStore()) {
      assertThat(TestPlans.listPlans(store, 0, Long.MAX_VALUE)).isEqualTo(plans);
    }
  }

  private void assertRefusedWithoutChange(byte[] damaged) throws IOException {
    Files.write(manifest, damaged);
    Map<Path, Long> sizes = readFileSizes();
    assertThatThrownBy(() -> openStore().close()).isInstanceOf(CorruptDataException.class);
    assertThat(readFileSizes()).isEqualTo(sizes);
  }

  private Map<Path, Long> readFileSizes() throws IOException {
    Map<Path, Long> sizes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        sizes.put(file, Files.size(file));
      }
    }
    return sizes;
  }

  private List<Integer> listRecordOffsets() {
    ByteBuffer bytes = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0; offset < content.length; ) {
      offsets.add(offset);
      offset += HEADER_BYTES + bytes.getShort(offset + Integer.BYTES);
    }
    return offsets;
  }

  private DiskPlanStore openStore() throws IOException {
    return DiskPlanStore.open(directory, IDENTITY, TestPlans.SHARD_MAP, _ -> {});
  }
}
