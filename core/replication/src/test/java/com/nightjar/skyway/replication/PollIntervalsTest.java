package com.nightjar.skyway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replication.PollIntervals.PeerDelays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PollIntervalsTest {
  @Test
  void slowestMemberPollsMostOften() {
    assertThat(computeIntervals(85_000, new PeerDelays(66_000, 85_000)))
        .isEqualTo(new PollIntervals(1_000, 1_000));
  }

  @Test
  void criticalVoterPollsFramesOftenButBatchesItsOwnCommits() {
    assertThat(computeIntervals(66_000, new PeerDelays(85_000, 85_000)))
        .isEqualTo(new PollIntervals(1_500, 3_000));
    assertThat(computeIntervals(66_000, new PeerDelays(85_000, 60_000)))
        .isEqualTo(new PollIntervals(3_000, 3_000));
  }

  @Test
  void groupWithEqualRoundTripsPollsTwiceInEachFlushInterval() {
    assertThat(computeIntervals(50_000, new PeerDelays(50_000, 50_000)))
        .isEqualTo(new PollIntervals(1_500, 1_500));
    assertThat(computeIntervals(0)).isEqualTo(new PollIntervals(1_500, 1_500));
  }

  private static PollIntervals computeIntervals(long quorumRoundTripMicros, PeerDelays... peers) {
    return PollIntervals.computeIntervals(3_000, quorumRoundTripMicros, List.of(peers));
  }
}
