package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Members that lack CPU time keep their majority. All times are simulated. */
class StarvationTest {
  private final SimulatedGroup group = SimulatedGroup.startGroup(5);

  @Test
  void keepsMajorityWhileAllMembersReadTheirFramesLate() {
    long startMicros = group.getNowMicros();
    group.network.extraDelayMicros =
        (_, _) -> Math.min(350_000, (group.getNowMicros() - startMicros) / 4);

    for (int millis = 0; millis < 4_000; millis += 5) {
      group.runFor(5_000);
      assertThat(group.members).allMatch(member -> member.replicator.getStatus().hasMajority());
    }
  }

  @Test
  void losesMajorityAsSoonIfOnlyItsOwnFramesAreLost() {
    group.network.isolateMember(0, /* isInboundBlocked= */ false, /* isOutboundBlocked= */ true);

    group.runFor(SECOND_MICROS / 2);

    assertThat(group.getMember(0).replicator.getStatus().hasMajority()).isFalse();
  }
}
