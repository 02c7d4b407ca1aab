package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowTableTest {
  @Test
  void keepsRowsEqualToMapUnderGrowthAndRemoval() {
    Random random = new Random(1);
    RowTable table = new RowTable(new WordArena(), 2);
    Map<Long, Long> expected = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      long key = random.nextInt(1 + step / 50);
      assertThat(table.findRow(key) != RowTable.MISSING).isEqualTo(expected.containsKey(key));
      if (expected.containsKey(key) && random.nextBoolean()) {
        table.removeRow(key);
        expected.remove(key);
      } else {
        int row = table.getOrCreateRow(key);
        table.setWord(row + 1, table.getWord(row + 1) + step);
        assertThat(table.getWord(row + 1)).isEqualTo(expected.merge(key, (long) step, Long::sum));
      }
    }
    assertThat(table.getRowCount()).isEqualTo(expected.size());
  }

  @Test
  void keepsLaneSumUnboundedOnceItIsSaturated() {
    long[] words = new long[LaneBounds.WORD_COUNT + 1];
    LaneBounds.addUnits(words, 0, 0b11, 9);
    LaneBounds.addUnits(words, 0, 0b10, 8);
    assertThat(LaneBounds.findMaximum(words, 0, 0b01)).isEqualTo(9);

    LaneBounds.subtractUnits(words, 0, 0b11, 9);

    assertThat(LaneBounds.findMaximum(words, 0, 0b01)).isZero();
    assertThat(LaneBounds.findMaximum(words, 0, 0b10)).isEqualTo(LaneBounds.UNBOUNDED);
  }
}
