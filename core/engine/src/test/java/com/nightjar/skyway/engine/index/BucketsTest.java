package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class BucketsTest {
  /**
   * Only a large arena keeps more entries without counters, and purges a run instead of sealing it.
   */
  @Test
  void largeArenaKeepsExactLoadsWhileItPurgesFullRuns() {
    WordArena arena = new WordArena();
    // The arena counts these blocks, but does not keep them.
    while (arena.getByteCount() < 384 << 20) {
      var _ = arena.allocateBlock(WordArena.REGION_SIZE);
    }
    BitSet removedHandles = new BitSet();
    Buckets buckets = new Buckets(arena, removedHandles::get);
    Area area = new AreaBuilder().startArea(1, 0, 0).addResources(1, 1, 0, 1).buildArea();
    long[] row = new long[Buckets.ROW_SIZE];
    for (int handle = 0; handle < 1000; handle++) {
      var _ = buckets.addEntry(row, 0, Entries.createHeader(1, handle, 60, 1), area);
      removedHandles.set(handle, handle % 2 == 1);
      assertThat(Buckets.isLarge(row, 0) && handle < 180).isFalse();
    }

    assertThat(buckets.getMaxUnits(row, 0)).isBetween(500L, 540L);
    buckets.purgeBucket(row, 0, removedHandles::get);
    assertThat(buckets.getMaxUnits(row, 0)).isEqualTo(500);
  }
}
