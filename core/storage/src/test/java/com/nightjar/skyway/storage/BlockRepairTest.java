package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two stores with the same plans, of which they have different ones as late plans. */
@Timeout(120)
class BlockRepairTest {
  private final List<DecidedPlan> plans = TestPlans.createHistory(3, 2000);
  private List<StateSummary> summaries = List.of();

  @TempDir private Path root;

  @BeforeEach
  void writeStores() throws IOException {
    writeStore("own", plans, 7);
    writeStore("peer", plans, 5);
    try (DiskPlanStore store = openStore("own")) {
      summaries = listSummaries(store, 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0.5, 1", "0.5, 20000", "1, 1", "0, 1000000"})
  void readRepairsDamagedBlocksDurably(double fraction, int byteCount) throws IOException {
    try (DiskPlanStore store = openStore("own");
        DiskPlanStore peer = openStore("peer")) {
      damageBlocks("own", fraction, byteCount);
      connectStore(store, peer);

      assertThat(listPlans(store)).isEqualTo(plans);
    }
    try (DiskPlanStore store = openStore("own")) {
      assertThat(listPlans(store)).isEqualTo(plans);
      assertThat(listSummaries(store, 0)).isEqualTo(summaries);
    }
  }

  @Test
  void scrubsOfTwoDamagedStoresRepairEachOther() throws IOException {
    damageBlocks("own", 0.3, 1);
    damageBlocks("peer", 0.7, 1);
    try (DiskPlanStore store = openStore("own");
        DiskPlanStore peer = openStore("peer")) {
      scrubStore(store);
      assertThat(store.getScrubber().getDamagedCount()).isOne();
      connectStore(store, peer);
      connectStore(peer, store);

      for (DiskPlanStore scrubbed : List.of(store, peer)) {
        scrubStore(scrubbed);
        assertThat(scrubbed.getScrubber().getRepairedCount()).isOne();
        assertThat(scrubbed.getScrubber().getDamagedCount()).isZero();
        scrubbed.setPeers(PeerStores.NONE);
        assertThat(listPlans(scrubbed)).isEqualTo(plans);
      }
    }
  }

  @Test
  void scrubReportsRunAboveRepairLimitAsCorruption() throws IOException {
    byte[] content = Arrays.copyOf(plans.getFirst().plan().content(), 1 << 20);
    try (DiskPlanStore store = openStore("large")) {
      for (int position = 1; position <= 18; position++) {
        EncodedPlan plan = new EncodedPlan(new PlanId(0, 0, position), content);
        TestPlans.appendPlans(
            store, List.of(TestPlans.decidePlan(plan, position, Verdict.ADMITTED)));
      }
    }
    damageBlocks("large", 0, Integer.MAX_VALUE);
    try (DiskPlanStore store = openStore("large")) {
      assertThatThrownBy(() -> scrubStore(store)).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void readWithoutWaitingFailsOnlyForTheDamagedBlockUntilItsRepair() throws IOException {
    damageBlocks("own", 0, 1);
    try (DiskPlanStore store = openStore("own");
        DiskPlanStore peer = openStore("peer")) {
      Semaphore answers = new Semaphore(0);
      store.setPeers((range, accept) -> {
        answers.acquireUninterruptibly();
        return accept.test(Objects.requireNonNull(peer.listPlansForPeer(range)));
      });
      try {
        assertThatThrownBy(() -> RepairQueue.readWithoutWaiting(() -> listPlans(store)))
            .isInstanceOf(PendingRepairException.class);
        assertThat(findWithoutWaiting(store, plans.getLast())).isEqualTo(plans.getLast());
        assertThatThrownBy(() -> findWithoutWaiting(store, plans.getFirst()))
            .isInstanceOf(PendingRepairException.class);
      } finally {
        answers.release();
      }

      assertThat(waitForRepair(store)).isEqualTo(plans);
      assertThat(store.getScrubber().getRepairedCount()).isOne();
    }
  }

  @Test
  void readWithoutWaitingReportsFailedRepairAsCorruption() throws IOException {
    damageBlocks("own", 0, 1);
    try (DiskPlanStore store = openStore("own")) {
      assertThatThrownBy(() -> waitForRepair(store)).isInstanceOf(CorruptDataException.class);
    }
    assertThatThrownBy(() -> openStore("own")).isInstanceOf(CorruptDataException.class);
  }

  private static DecidedPlan findWithoutWaiting(PlanStore store, DecidedPlan plan) {
    return RepairQueue.readWithoutWaiting(
        () -> Objects.requireNonNull(store.findPlanById(plan.getId())));
  }

  private static List<DecidedPlan> waitForRepair(PlanStore store) {
    while (true) {
      try {
        return RepairQueue.readWithoutWaiting(() -> listPlans(store));
      } catch (PendingRepairException _) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  @Test
  void refusesPeerThatLacksPlans() throws IOException {
    writeStore("other", plans.stream().filter(plan -> plan.position() % 3 != 0).toList(), 5);
    damageBlocks("own", 0.5, 10_000);
    try (DiskPlanStore store = openStore("own");
        DiskPlanStore other = openStore("other")) {
      connectStore(store, other);

      assertThatThrownBy(() -> listPlans(store)).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void repairsKeptPlansAndTheEndOfAnArchive() throws IOException {
    try (DiskPlanStore store = openStore("own");
        DiskPlanStore peer = openStore("peer")) {
      archivePlans(store, 1000);
      archivePlans(peer, 1000);
      List<DecidedPlan> expected = listPlans(store);
      damageBlocks("own", 0, 1_000_000);
      connectStore(store, peer);

      scrubStore(store);

      store.setPeers(PeerStores.NONE);
      assertThat(listPlans(store)).isEqualTo(expected);
      assertThat(listSummaries(store, 999)).isEqualTo(summaries.subList(999, plans.size()));
      long fileCount = countRepairedFiles();
      archivePlans(store, 1900);
      assertThat(countRepairedFiles()).isLessThan(fileCount / 2);
      assertThat(
              store.listPlansForPeer(
                  new PeerStores.PlanRange(
                      0, plans.get(1500).position(), plans.get(999).position())))
          .isNull();
    }
  }

  private long countRepairedFiles() {
    return Objects.requireNonNull(root.resolve("own/repaired").toFile().list()).length;
  }

  private void archivePlans(DiskPlanStore store, int planCount) {
    long through = plans.get(planCount - 1).position();
    ArchivedRange range =
        new ArchivedRange(
            through, 0, List.of(plans.get(100).position(), plans.get(500).position()));
    while (!store.prepareRemoval(range)) {
      LockSupport.parkNanos(1_000_000);
    }
    store.setBase(new StoreBase(range, through, store.getSummary(through)));
    store.advanceThrough(store.getAppendPosition() + 1);
    while (store.getFreedThrough() < through) {
      store.requestCheckpoint();
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Runs two passes, because the first one starts at a random block. */
  private static void scrubStore(DiskPlanStore store) throws IOException {
    for (int passCount = 0; passCount < 2; ) {
      passCount += store.getScrubber().scrubNextBlocks() ? 0 : 1;
    }
  }

  private static void connectStore(DiskPlanStore store, DiskPlanStore peer) {
    store.setPeers((range, accept) ->
        peer.listPlansForPeer(range) instanceof List<DecidedPlan> answer && accept.test(answer));
  }

  private static List<DecidedPlan> listPlans(PlanStore store) {
    return TestPlans.listPlans(store, Positions.ORIGIN, Long.MAX_VALUE);
  }

  private List<StateSummary> listSummaries(PlanStore store, int firstIndex) {
    return plans.stream().skip(firstIndex).map(plan -> store.getSummary(plan.position())).toList();
  }

  private void damageBlocks(String name, double fraction, int byteCount) throws IOException {
    Path file = root.resolve(name).resolve(BlockWriter.DATA_FILE_NAME);
    long offset = (long) (fraction * (Files.size(file) - 1));
    byte[] bytes = new byte[(int) Math.min(byteCount, Files.size(file) - offset)];
    try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
      access.seek(offset);
      access.readFully(bytes);
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] ^= 1;
      }
      access.seek(offset);
      access.write(bytes);
    }
  }

  private void writeStore(String name, List<DecidedPlan> content, int lateDivisor)
      throws IOException {
    try (DiskPlanStore store = openStore(name)) {
      content.stream().filter(plan -> !isLate(plan, lateDivisor)).forEach(store::appendPlan);
      content.stream().filter(plan -> isLate(plan, lateDivisor)).forEach(store::insertLatePlan);
      store.advanceThrough(plans.getLast().position());
    }
  }

  private static boolean isLate(DecidedPlan plan, int divisor) {
    return plan.position() / TestPlans.POSITION_STEP % divisor == 0;
  }

  private DiskPlanStore openStore(String name) throws IOException {
    return DiskPlanStore.open(
        root.resolve(name),
        StateIdentity.createStandalone(TestPlans.SHARD),
        TestPlans.SHARD_MAP,
        _ -> {});
  }
}
