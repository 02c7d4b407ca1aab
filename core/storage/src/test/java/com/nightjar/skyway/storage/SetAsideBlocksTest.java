package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.DecidedPlan;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that was set aside loses a block only on a full disk, and only once it is copied. */
class SetAsideBlocksTest {
  private static final StateIdentity IDENTITY = StateIdentity.createStandalone(TestPlans.SHARD);
  private static final long UNAVAILABLE_BYTES = Long.MAX_VALUE / 2;

  private final List<DecidedPlan> plans = TestPlans.createHistory(1, 1000);
  @TempDir private Path root;

  @BeforeEach
  void writeOldStore() throws IOException {
    try (DiskPlanStore store = openStore("old")) {
      TestPlans.appendPlans(store, plans);
    }
  }

  @Test
  void freesOnlyCopiedBlocks() throws IOException {
    TestFiles.invertByte(root.resolve("old").resolve(BlockWriter.DESCRIPTOR_FILE_NAME), 100);
    copyPlans(plans.subList(0, 500), UNAVAILABLE_BYTES);
    assertThat(listOldPlans())
        .containsAll(plans.subList(500, 1000))
        .doesNotContainAnyElementsOf(plans.subList(0, 450));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 100})
  void freesOnlyCopiedBlocksBeyondEndOfDescriptors(int descriptorBytes) throws IOException {
    Path file = root.resolve("old").resolve(BlockWriter.DESCRIPTOR_FILE_NAME);
    byte[] descriptors = Files.readAllBytes(file);
    if (descriptorBytes < 0) {
      Files.delete(file);
    } else {
      Files.write(file, Arrays.copyOf(descriptors, descriptorBytes));
    }

    copyPlans(plans.subList(0, 500), UNAVAILABLE_BYTES);

    Files.write(file, descriptors);
    // The hole can end inside the block of the last copied plan.
    assertThat(listOldPlans())
        .containsAll(plans.subList(530, 1000))
        .doesNotContainAnyElementsOf(plans.subList(0, 450));
  }

  @Test
  void keepsBlocksOfAnotherHistoryWithoutDescriptors() throws IOException {
    Path file = root.resolve("old").resolve(BlockWriter.DESCRIPTOR_FILE_NAME);
    byte[] descriptors = Files.readAllBytes(file);
    Files.delete(file);

    copyPlans(TestPlans.createHistory(2, 1000), UNAVAILABLE_BYTES);

    Files.write(file, descriptors);
    assertThat(listOldPlans()).isEqualTo(plans);
  }

  @Test
  void keepsBlocksWhileDiskHasSpace() throws IOException {
    copyPlans(plans, 0);
    assertThat(listOldPlans()).isEqualTo(plans);
  }

  @Test
  void keepsBlocksIfTheDiskHasSpaceForAllButTheirHoles() throws IOException {
    Path file = root.resolve("old").resolve(BlockWriter.DATA_FILE_NAME);
    try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
      access.setLength(Files.getFileStore(file).getUsableSpace());
    }
    copyPlans(plans, 0);

    assertThat(listOldPlans()).isEqualTo(plans);
  }

  @Test
  void keepsBlocksOfAnotherHistory() throws IOException {
    copyPlans(TestPlans.createHistory(2, 1000), UNAVAILABLE_BYTES);
    assertThat(listOldPlans()).isEqualTo(plans);
  }

  private void copyPlans(List<DecidedPlan> copies, long reserveBytes) throws IOException {
    try (DiskPlanStore store = openStore("new")) {
      store.setReplacedStores(List.of(new SetAsideBlocks(root.resolve("old"), reserveBytes)));
      TestPlans.appendPlans(store, copies);
    }
  }

  private List<DecidedPlan> listOldPlans() throws IOException {
    List<DecidedPlan> readPlans = new ArrayList<>();
    try (StoreReader reader = new StoreReader(root.resolve("old"), IDENTITY, _ -> true, _ -> {})) {
      reader.scanPlans(0, Long.MAX_VALUE, readPlans::add);
    }
    return readPlans;
  }

  private DiskPlanStore openStore(String name) throws IOException {
    return DiskPlanStore.open(root.resolve(name), IDENTITY, TestPlans.SHARD_MAP, _ -> {});
  }
}
