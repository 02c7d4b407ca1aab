package com.nightjar.skyway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapGrowthTest {
  private static final long MIB = 1L << 20;

  private final BitSet touchedMib = new BitSet();
  private final List<Long> collectionSizes = new ArrayList<>();
  private long oldMib;

  @Test
  void touchesYoungGenerationAndStaysAheadOfOldGeneration() {
    HeapGrowth growth = createGrowth(8192);

    for (oldMib = 100; oldMib <= 3000; oldMib += 100) {
      growth.recordOldBytes(oldMib * MIB);
    }

    assertThat(touchedMib.nextClearBit(0)).isEqualTo(3000 + 512);
    assertThat(touchedMib.nextSetBit(3000 + 512)).isEqualTo(8192 - 1024 - 128);
    assertThat(touchedMib.length()).isEqualTo(8192);
  }

  @Test
  void touchesNothingOutsideHeapThatIsSmallerThanYoungLimit() {
    createGrowth(512).recordOldBytes(400 * MIB);

    assertThat(touchedMib.cardinality()).isEqualTo(512);
    assertThat(touchedMib.length()).isEqualTo(512);
  }

  @Test
  void boundsGarbageByLiveData() {
    HeapGrowth growth = createGrowth(30_000);
    long liveMib = 2000;
    oldMib = liveMib;

    for (int sample = 0; sample < 10_000; sample++) {
      int collectionCount = collectionSizes.size();
      growth.recordOldBytes(oldMib * MIB);
      oldMib = collectionSizes.size() > collectionCount ? liveMib : oldMib + 10;
    }

    assertThat(collectionSizes.subList(1, collectionSizes.size())).isNotEmpty().containsOnly(3020L);
  }

  @Test
  void collectsRarelyWhileLiveDataGrows() {
    HeapGrowth growth = createGrowth(30_000);

    for (oldMib = 0; oldMib <= 10_000; oldMib += 10) {
      growth.recordOldBytes(oldMib * MIB);
    }

    assertThat(collectionSizes).hasSize(7);
  }

  private HeapGrowth createGrowth(long heapMib) {
    return new HeapGrowth(
        heapMib * MIB,
        1024 * MIB,
        (start, end) -> touchedMib.set((int) (start / MIB), (int) (end / MIB)),
        () -> collectionSizes.add(oldMib));
  }
}
