package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member waits for a snapshot while its group takes entries. All times are simulated. */
class SlowSnapshotTest {
  private static final int PAYLOAD_BYTES = 1 << 20;
  private static final int LIMIT_ENTRY_COUNT =
      (int) (CatchUp.MAX_LOG_BYTES_DURING_SNAPSHOT / PAYLOAD_BYTES);

  /** Without its log, the member follows only the stream that had no payload before. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsEntriesUntilSnapshotArrivesAndThenCatchesUp(boolean isLogKept) {
    SimulatedGroup group = new SimulatedGroup(3, 1);
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    RecoverySteps.commitEntry(group, group.getMember(2));
    group.runFor(12 * SECOND_MICROS);
    SimulatedMember member = group.getMember(0);
    member.snapshotMicros = 20 * SECOND_MICROS;
    member.restartProcess(
        isLogKept ? member.disk.copyWithStore(new SimulatedDisk()) : new SimulatedDisk());
    group.runFor(SECOND_MICROS);

    for (int count = 0; count < 2 * LIMIT_ENTRY_COUNT; count++) {
      group.getMember(1).appendEntry(0, PAYLOAD_BYTES);
      group.runFor(100_000);
    }

    assertThat(member.disk.storedPosition).isZero();
    assertThat(member.listener.commitTimesMicros.size()).isBetween(1, LIMIT_ENTRY_COUNT + 1);
    member.snapshotMicros = SECOND_MICROS;
    group.verifyConvergence();
  }
}
