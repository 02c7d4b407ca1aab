package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.DecidedPlan;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
