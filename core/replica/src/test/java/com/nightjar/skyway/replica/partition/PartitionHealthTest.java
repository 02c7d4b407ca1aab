package com.nightjar.skyway.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PartitionHealthTest {
  private long nowMicros = 1_799_258_400_000_000L;
  private final PartitionHealth health =
      new PartitionHealth(1, () -> nowMicros, createReport(/* hasMajority= */ false));

  @BeforeEach
  void startServing() {
    reportProgress(/* hasMajority= */ true, 0);
    assertThat(health.isHealthy()).isTrue();
  }

  @Test
  void staysUnhealthyAfterPartitionUntilBacklogHasDrained() {
    nowMicros += 5_000_000;
    reportProgress(/* hasMajority= */ false, 5_000_000);
    reportProgress(/* hasMajority= */ true, 1_000_000);
    assertThat(health.isServing()).isTrue();
    assertThat(health.isHealthy()).isFalse();

    nowMicros += 400_000;
    reportProgress(/* hasMajority= */ true, 0);
    assertThat(health.isHealthy()).isTrue();
  }

  @Test
  void isHealthyWithSameBacklogIfMajorityWasNeverLost() {
    nowMicros += 5_000_000;
    reportProgress(/* hasMajority= */ true, 5_000_000);
    reportProgress(/* hasMajority= */ true, 1_000_000);
    assertThat(health.isHealthy()).isTrue();
  }

  @Test
  void expectsAttemptsUntilDeadlineWhenFractionalLagIsRoundedUp() {
    settleClockLag(1_000_000);
    long expiryMicros = nowMicros + 900_000;

    assertThat(health.isExpired(expiryMicros)).isTrue();
    assertThat(coversAllAttempts(nowMicros, expiryMicros)).isFalse();
    assertThat(coversAllAttempts(expiryMicros + 1, expiryMicros)).isTrue();
  }

  @Test
  void expectsAttemptsFromNodesWithSmallerLagForTenSeconds() {
    settleClockLag(3_600_000_000L);
    long expiryMicros = nowMicros + 3_599_000_000L;

    assertThat(coversAllAttempts(nowMicros, expiryMicros)).isFalse();
    // Other nodes have removed their lag, and this node's clock has not followed yet.
    assertThat(coversAllAttempts(expiryMicros - 1, expiryMicros)).isFalse();
    nowMicros += 10_000_000;
    assertThat(coversAllAttempts(nowMicros, expiryMicros)).isTrue();
  }

  @Test
  void expectsAttemptsWithoutLagWhileThatIsDisputed() {
    settleClockLag(400_000_000);
    long expiryMicros = nowMicros + 300_000_000;
    assertThat(coversAllAttempts(nowMicros, expiryMicros)).isTrue();

    health.updateReport(
        new SequencerReport(health.getReport().replication(), 0, 400_000_000, true, Map.of()));

    assertThat(coversAllAttempts(nowMicros, expiryMicros)).isFalse();
    assertThat(coversAllAttempts(expiryMicros + 1, expiryMicros)).isTrue();
  }

  @Test
  void expiresPlanByServiceTimeWhileCapHoldsPositionsBack() {
    health.updateReport(
        new SequencerReport(
            new ReplicationStatus(true, true, 1, "", List.of()), 0, 27_000_000, false, Map.of()));

    assertThat(health.isExpired(nowMicros + 7_000_000)).isTrue();
    assertThat(coversAllAttempts(nowMicros, nowMicros + 7_000_000)).isFalse();
  }

  private boolean coversAllAttempts(long positionMicros, long expiryMicros) {
    return health.coversAllAttempts(Positions.createPosition(positionMicros, 0), expiryMicros);
  }

  private void settleClockLag(long lagMicros) {
    health.updateReport(
        new SequencerReport(
            new ReplicationStatus(
                true,
                true,
                1,
                "",
                List.of(),
                RecoveryStatus.UNKNOWN,
                nowMicros + lagMicros,
                lagMicros,
                0),
            0,
            Map.of()));
    nowMicros += 60_000_000;
  }

  private void reportProgress(boolean hasMajority, long lagMicros) {
    health.setWatermark(0, Positions.createPosition(nowMicros - lagMicros, 0));
    health.recordQueueDelay(lagMicros);
    health.updateReport(createReport(hasMajority));
  }

  private static SequencerReport createReport(boolean hasMajority) {
    return new SequencerReport(
        new ReplicationStatus(true, hasMajority, 1, "", List.of()), 0, Map.of());
  }
}
