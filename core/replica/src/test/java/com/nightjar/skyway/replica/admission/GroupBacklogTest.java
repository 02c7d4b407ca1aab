package com.nightjar.skyway.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Region 0 is the node's own. */
final class GroupBacklogTest {
  private final GroupBacklog backlog = new GroupBacklog(5);

  @Test
  void presumesUnreportedPeersAsSlowAsThisNode() {
    backlog.recordBacklog(1, 0, 0);
    assertThat(backlog.getMajorityBacklogMicros(_ -> true, 300_000, 0)).isEqualTo(300_000);

    backlog.recordBacklog(2, 10_000, 0);
    backlog.recordBacklog(3, 20_000, 0);
    assertThat(backlog.getMajorityBacklogMicros(_ -> true, 300_000, 0)).isEqualTo(20_000);
  }

  @Test
  void countsSilentPeersAsNeitherFastNorSlow() {
    backlog.recordBacklog(1, 10_000, 0);
    backlog.recordBacklog(2, 200_000, 0);

    assertThat(backlog.getMajorityBacklogMicros(region -> region != 4, 0, 0)).isEqualTo(10_000);
    assertThat(backlog.getMajorityBacklogMicros(region -> region < 3, 0, 0)).isEqualTo(200_000);
  }

  @Test
  void presumesNoProgressOfBacklogUntilItsReportExpires() {
    for (int region = 1; region < 5; region++) {
      backlog.recordBacklog(region, 100_000, 0);
    }

    assertThat(backlog.getMajorityBacklogMicros(_ -> true, 0, 400_000)).isEqualTo(500_000);
    assertThat(backlog.getMajorityBacklogMicros(_ -> true, 0, 600_000)).isZero();
  }
}
