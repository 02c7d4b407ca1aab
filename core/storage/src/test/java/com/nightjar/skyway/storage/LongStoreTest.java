package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

/** The memory that a read of a {@link DiskPlanStore} takes does not depend on the store's size. */
class LongStoreTest {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final long NOW_SECONDS = 1_000_000;

  @TempDir private Path root;

  @Test
  void memoryOfStartStaysFlatWhenHistoryGrowsTenfold() throws IOException {
    long shortHistoryBytes = measureLoad(5000);

    assertThat(measureLoad(50_000)).isLessThan(shortHistoryBytes * 3 / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lookupOfReusedReferenceStaysFlatWhenHistoryGrowsTenfold(boolean isUpgraded)
      throws Exception {
    long shortHistoryBytes = measureLookup(10_000, isUpgraded);

    assertThat(measureLookup(100_000, isUpgraded)).isLessThan(shortHistoryBytes * 3 / 2);
  }

  /** Returns what the lookup of the first of {@code flightCount} plans allocates. */
  private long measureLookup(int flightCount, boolean isUpgraded) throws Exception {
    List<PlanId> expectedIds = new ArrayList<>();
    try (DiskPlanStore store = openStore(flightCount)) {
      for (int index = 0; index < flightCount; index++) {
        expectedIds.add(appendFlight(store, "delivery", 100 + index));
      }
    }
    if (isUpgraded) {
      // Up to format 3, RocksDB has a key for each id, and no run count.
      try (RocksDB database =
          RocksDB.open(root.resolve("store-" + flightCount, "index").toString())) {
        database.delete(new byte[] {'u'});
        for (int index = 0; index < flightCount; index++) {
          BinaryWriter key = new BinaryWriter(32).writeVarint('i');
          expectedIds.get(index).writeTo(key);
          database.put(
              key.toByteArray(), new BinaryWriter(8).writeLong((index + 1L) << 30).toByteArray());
        }
      }
    }
    try (DiskPlanStore store = openStore(flightCount)) {
      List<IndexTerm> terms = List.of(IndexTerm.ofLabel("acme", "delivery"));
      List<PlanId> ids = new ArrayList<>();
      store.scanCandidates(terms, 0, Long.MAX_VALUE, plan -> ids.add(plan.getId()));
      assertThat(ids).isEqualTo(expectedIds);
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      store.scanCandidates(terms, 0, Long.MAX_VALUE, _ -> false);
      return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }
  }

  /** Returns what the scan thread allocates for two live plans with cancelled ones between them. */
  private long measureLoad(int flightCount) throws IOException {
    List<PlanId> expectedIds = new ArrayList<>();
    try (DiskPlanStore store = openStore(flightCount)) {
      expectedIds.add(appendFlight(store, "standing", 2 * NOW_SECONDS));
      for (int index = 0; index < flightCount; index++) {
        appendPlan(
            store, "cancellation", List.of(), List.of(appendFlight(store, "f" + index, 100)));
      }
      expectedIds.add(appendFlight(store, "today", 2 * NOW_SECONDS));
    }
    try (DiskPlanStore store = openStore(flightCount)) {
      RecordingLoader loader = RecordingLoader.loadStore(store, NOW_SECONDS);
      assertThat(loader.ids).isEqualTo(expectedIds);
      return loader.allocatedBytes;
    }
  }

  private static PlanId appendFlight(PlanStore store, String reference, long endSeconds) {
    Reservation reservation =
        new Reservation(
            CellSet.of(0x8926cb91287ffffL), 1, Window.ofSeconds(endSeconds - 60, endSeconds));
    return appendPlan(store, reference, List.of(reservation), List.of());
  }

  private static PlanId appendPlan(
      PlanStore store, String reference, List<Reservation> reservations, List<PlanId> targets) {
    DecidedPlan plan =
        TestPlans.decidePlan(
            TestPlans.encodePlan(reference, 1, reservations, targets),
            store.getAppendPosition() + (1L << 30),
            Verdict.ADMITTED);
    TestPlans.appendPlans(store, List.of(plan));
    return plan.getId();
  }

  private DiskPlanStore openStore(int flightCount) throws IOException {
    return DiskPlanStore.open(
        root.resolve("store-" + flightCount),
        StateIdentity.createStandalone(TestPlans.SHARD),
        TestPlans.SHARD_MAP,
        _ -> {});
  }
}
