package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanId;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Lists what a store loads. Its records have only a header. */
final class RecordingLoader implements IndexLoader {
  final List<PlanId> ids = new ArrayList<>();
  final List<Long> positions = new ArrayList<>();
  final List<Long> replacementPositions = new ArrayList<>();

  /** The plans whose records the store had to compute. */
  final AtomicInteger computedCount = new AtomicInteger();

  /** What the thread that computed the last record had allocated by then. */
  volatile long allocatedBytes;

  private boolean isBuilt;

  static RecordingLoader loadStore(PlanStore store, long minEndSeconds) {
    RecordingLoader loader = new RecordingLoader();
    store.loadIndex(minEndSeconds, loader);
    assertThat(loader.isBuilt).isTrue();
    return loader;
  }

  static long[] buildRecord(DecidedPlan plan) {
    long[] words = new long[IndexRecords.HEADER_SIZE];
    IndexRecords.writeHeader(words, plan);
    return words;
  }

  void assertPlans(List<DecidedPlan> expected) {
    assertThat(ids).isEqualTo(expected.stream().map(DecidedPlan::getId).toList());
    assertThat(positions).isEqualTo(expected.stream().map(DecidedPlan::position).toList());
  }

  @Override
  public Function<DecidedPlan, long[]> createRecordBuilder() {
    return plan -> {
      computedCount.incrementAndGet();
      allocatedBytes =
          ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
      return buildRecord(plan);
    };
  }

  @Override
  public void addRecord(long[] words, int offset, long replacementPosition) {
    ids.add(IndexRecords.getId(words, offset));
    positions.add(IndexRecords.getPosition(words, offset));
    replacementPositions.add(replacementPosition);
  }

  @Override
  public void buildIndex() {
    isBuilt = true;
  }
}
