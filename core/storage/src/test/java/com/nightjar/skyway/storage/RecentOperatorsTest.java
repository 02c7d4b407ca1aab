package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentOperatorsTest {
  private final RecentOperators operators = new RecentOperators();

  @Test
  void findsOnlyRecentPositionsBeforeAndAfterWrappingAround() {
    assertThat(operators.findKey(0)).isZero();
    for (long index = 1; index <= 1_200_000; index++) {
      operators.addPlan(2 * index, -index);
      if (index % 997 == 0) {
        long oldIndex = Math.max(1, index - 500_000);
        assertThat(operators.findKey(2 * index)).isEqualTo(-index);
        assertThat(operators.findKey(2 * oldIndex)).isEqualTo(-oldIndex);
        assertThat(operators.findKey(2 * index - 1)).isZero();
        assertThat(operators.findKey(2 * index + 2)).isZero();
      }
    }
    assertThat(operators.findKey(2 * 600_000)).isZero();
    assertThat(operators.findKey(PlanIndex.NO_POSITION)).isZero();
  }
}
