package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever happens to the image, a load gives exactly the store's plans. */
class IndexImageTest {
  private static final int BATCH_SIZE = 100;

  private final List<DecidedPlan> plans = TestPlans.createHistory(1, 6 * BATCH_SIZE);
  @TempDir private Path root;

  @Test
  void computesNoRecordThatWasAppended() throws IOException {
    writeStore("store", plans);
    assertThat(loadStore(plans, 0)).isZero();
    assertThat(loadStore(plans, 1300)).isZero();
  }

  @Test
  void computesMissingRecordsOnce() throws IOException {
    writeStore("store", plans.subList(0, 200));
    try (DiskPlanStore store = openStore("store")) {
      TestPlans.appendPlans(store, plans.subList(200, 299));
      appendWithRecords(store, plans.subList(299, 300));
    }
    writeStore("store", plans.subList(300, 600));
    assertThat(loadStore(plans, 0)).isEqualTo(100);
    assertThat(loadStore(plans, 0)).isZero();
  }

  @Test
  void ignoresChunksThatOmitPlansOfAnEarlierBound() throws IOException {
    try (DiskPlanStore store = openStore("store")) {
      TestPlans.appendPlans(store, plans);
    }
    assertThat(loadStore(plans, 1300)).isPositive();
    assertThat(loadStore(plans, 1400)).isZero();
    assertThat(loadStore(plans, 0)).isEqualTo(plans.size());
  }

  @Test
  void repairsAnyDamage() throws IOException {
    writeStore("store", plans);
    Random random = new Random(1);
    for (int round = 0; round < 120; round++) {
      List<Path> files = listImageFiles("store");
      Path file = files.get(random.nextInt(files.size()));
      byte[] content = Files.readAllBytes(file);
      int offset = random.nextInt(round % 8 < 4 ? ImageChunk.HEADER_BYTES : content.length);
      switch (round % 4) {
        case 0 -> TestFiles.invertByte(file, offset);
        case 1 -> Files.write(file, Arrays.copyOf(content, offset));
        case 2 -> Files.write(file, Arrays.copyOf(Arrays.copyOf(content, offset), content.length));
        default -> Files.copy(file, file.resolveSibling("%016x.records".formatted(1000 + round)));
      }
      var _ = loadStore(plans, 0);
      assertThat(loadStore(plans, 0)).isZero();
    }
  }

  /** The other store has the same positions, and differs in one verdict. */
  @Test
  void ignoresImageOfOtherBlocks() throws IOException {
    List<DecidedPlan> otherPlans = new ArrayList<>(plans);
    DecidedPlan last = otherPlans.removeLast();
    otherPlans.add(TestPlans.decidePlan(last.plan(), last.position(), Verdict.QUARANTINED));
    writeStore("store", plans);
    writeStore("other", otherPlans);
    copyImageOfOtherStore();
    assertThat(loadStore(plans, 0)).isEqualTo(BATCH_SIZE);
  }

  @Test
  void ignoresChunksAboveTheCheckpoint() throws IOException {
    writeStore("store", plans.subList(0, 250));
    writeStore("other", plans);
    copyImageOfOtherStore();
    assertThat(loadStore(plans.subList(0, 250), 0)).isEqualTo(50);
  }

  @Test
  void worksWithoutWritableImage() throws IOException {
    Files.createDirectories(root.resolve("store"));
    Files.createFile(root.resolve("store", IndexImage.DIRECTORY_NAME));
    writeStore("store", plans);
    assertThat(loadStore(plans, 0)).isEqualTo(plans.size());
  }

  @Test
  void deletesFilesWhosePlansHaveEnded() throws IOException {
    writeStore("store", plans);
    try (DiskPlanStore store = openStore("store")) {
      var _ = RecordingLoader.loadStore(store, 0);
      store.advanceThrough(Positions.createPosition(TimeUnit.DAYS.toMicros(1), 0));
    }
    assertThat(listImageFiles("store")).isEmpty();
  }

  @Test
  void deletesFileOfEndedPlansBesideLastingOne() throws IOException {
    List<DecidedPlan> history = new ArrayList<>(plans.subList(0, BATCH_SIZE - 1));
    Reservation first = plans.getFirst().plan().decodePlan().reservations().getFirst();
    Reservation lasting = new Reservation(first.cells(), 1, Window.ofSeconds(200_000, 200_060));
    history.add(
        TestPlans.decidePlan(
            TestPlans.encodePlan("lasting", 1, List.of(lasting), List.of()),
            history.getLast().position() + 1,
            Verdict.ADMITTED));
    writeStore("store", history);
    try (DiskPlanStore store = openStore("store")) {
      var _ = RecordingLoader.loadStore(store, 0);
      store.advanceThrough(Positions.createPosition(TimeUnit.DAYS.toMicros(1), 0));
    }
    assertThat(listImageFiles("store")).isEmpty();
    assertThat(loadStore(history, 80_000)).isOne();
    assertThat(loadStore(history, 80_000)).isZero();
  }

  private static void appendWithRecords(DiskPlanStore store, List<DecidedPlan> batch) {
    for (DecidedPlan plan : batch) {
      store.appendPlan(plan);
      store.addIndexRecord(RecordingLoader.buildRecord(plan));
    }
    store.advanceThrough(batch.getLast().position());
  }

  private void writeStore(String name, List<DecidedPlan> history) throws IOException {
    for (int start = 0; start < history.size(); start += BATCH_SIZE) {
      try (DiskPlanStore store = openStore(name)) {
        appendWithRecords(
            store, history.subList(start, Math.min(start + BATCH_SIZE, history.size())));
      }
    }
  }

  /** Checks a load, and returns the number of records that the image lacked. */
  private int loadStore(List<DecidedPlan> history, long minEndSeconds) throws IOException {
    try (DiskPlanStore store = openStore("store")) {
      RecordingLoader loader = RecordingLoader.loadStore(store, minEndSeconds);
      loader.assertPlans(
          history.stream()
              .filter(
                  plan -> PlanCodec.decodeLatestEndSeconds(plan.plan().content()) >= minEndSeconds)
              .toList());
      return loader.computedCount.get();
    }
  }

  private void copyImageOfOtherStore() throws IOException {
    Path target = root.resolve("store", IndexImage.DIRECTORY_NAME);
    IoUtil.delete(target.toFile(), false);
    DurableFiles.copyDirectory(root.resolve("other", IndexImage.DIRECTORY_NAME), target);
  }

  private List<Path> listImageFiles(String name) throws IOException {
    return TestFiles.listFiles(root.resolve(name, IndexImage.DIRECTORY_NAME), ".records");
  }

  private DiskPlanStore openStore(String name) throws IOException {
    return DiskPlanStore.open(
        root.resolve(name),
        StateIdentity.createStandalone(TestPlans.SHARD),
        TestPlans.SHARD_MAP,
        _ -> {});
  }
}
