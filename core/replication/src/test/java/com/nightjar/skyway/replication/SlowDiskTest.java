package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowDiskTest {
  @ParameterizedTest
  @CsvSource({"2, 600", "3, 400", "3, 600", "3, 2500", "5, 1000", "12, 1000"})
  void keepsLeadersOfBareMajorityWithOneSlowLog(int memberCount, long syncMillis) {
    SimulatedGroup group = SimulatedGroup.startGroup(memberCount);
    group.members.stream().skip(memberCount / 2 + 1).forEach(SimulatedMember::crashProcess);
    group.getMember(0).syncMicros = 1000 * syncMillis;
    group.runFor(12_000 * syncMillis);
    SimulatedMember observer = group.getMember(1);
    List<Long> ballots = listBallots(observer);

    assertThat(group.measureMaxLagMicros(List.of(observer), 10 * SECOND_MICROS))
        .isLessThan(2500 * syncMillis);
    assertThat(listBallots(observer)).isEqualTo(ballots);
    group.verifyConvergence();
  }

  /** A partition refuses plans once its watermarks lag by 1.5 s beyond the allowance. */
  @ParameterizedTest
  @CsvSource({"1, 2000", "2, 1500", "3, 1500", "3, 2000", "3, 2400", "3, 8000", "12, 2000"})
  void allowsForLagOfWatermarksWithOneSlowLogInBareMajority(int memberCount, long syncMillis) {
    SimulatedGroup group = SimulatedGroup.startGroup(memberCount);
    int majority = memberCount / 2 + 1;
    group.members.stream().skip(majority).forEach(SimulatedMember::crashProcess);
    group.getMember(0).syncMicros = 1000 * syncMillis;
    group.runFor(12_000 * syncMillis);

    for (int step = 0; step < 200; step++) {
      group.runFor(SECOND_MICROS / 10);
      for (SimulatedMember member : group.members.subList(0, majority)) {
        ReplicationStatus status = member.replicator.getStatus();
        assertThat(status.streams())
            .allSatisfy(stream ->
                assertThat(stream.watermarkLagMicros() - status.syncAllowanceMicros())
                    .isLessThan(SECOND_MICROS));
      }
    }
    group.getMember(0).syncMicros = 1000;
    group.verifyConvergence();
  }

  @Test
  void rejoinsWithCheckpointsThatOutlastTheRetention() {
    SimulatedGroup group = SimulatedGroup.startGroup(3);
    SimulatedMember member = group.getMember(0);
    member.crashProcess();
    group.runFor(2 * Timing.RETENTION_MICROS);
    member.snapshotMicros = 2 * Timing.RETENTION_MICROS;
    member.startProcess();

    group.verifyConvergence();
    assertThat(member.listener.snapshotRequestCount).isPositive();
  }

  private static List<Long> listBallots(SimulatedMember member) {
    return member.replicator.getStatus().streams().stream()
        .map(ReplicationStatus.StreamStatus::ballot)
        .toList();
  }
}
