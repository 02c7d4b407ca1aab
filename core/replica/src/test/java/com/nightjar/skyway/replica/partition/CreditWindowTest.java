package com.nightjar.skyway.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replica.status.Grant;
import org.junit.jupiter.api.Test;

final class CreditWindowTest {
  private static final int BASE_COUNT = 4;

  private final CreditWindow window = new CreditWindow();

  @Test
  void returnsOnlyProcessedCreditsOnceAndWithoutEarlierGrants() {
    window.takeCredits(10, 0);
    window.takeCredits(20, 50_000);
    window.takeCredits(40, 100_000);

    applyGrant(30_000, 110_000, 110_000);
    applyGrant(30_000, 110_000, 200_000);

    assertThat(window.getOutstandingCount()).isEqualTo(40);
    assertThat(window.getSize()).isEqualTo(BASE_COUNT + 30);
  }

  @Test
  void shrinksToBaseCreditsWhileShardIsSilent() {
    window.takeCredits(100, 0);
    applyGrant(0, 10_000, 10_000);
    window.takeCredits(100, 20_000);

    applyGrant(0, 10_000, 400_000);

    assertThat(window.getOutstandingCount()).isEqualTo(100);
    assertThat(window.getSize()).isEqualTo(BASE_COUNT);
  }

  private void applyGrant(int delayMicros, long arrivalMicros, long nowMicros) {
    Grant grant = new Grant(delayMicros, BASE_COUNT, 0, 0, false, false, false);
    window.applyGrant(grant, arrivalMicros, CreditWindow.Mode.NORMAL, nowMicros);
  }
}
