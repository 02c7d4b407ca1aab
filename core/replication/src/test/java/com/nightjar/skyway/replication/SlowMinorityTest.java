package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ReferenceNetwork;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verdicts on the reference network, whose highest floor is 85 ms. All times are simulated. */
class SlowMinorityTest {
  private static final int CHICAGO = ReferenceNetwork.findRegionIndex("chicago");
  private static final int SEATTLE = ReferenceNetwork.findRegionIndex("seattle");
  private static final List<Integer> CENTRAL_REGIONS = List.of(4, 5, 6, 7, 8);

  private final VerdictTimer timer = new VerdictTimer(1, 2_000);
  private final SimulatedGroup group = timer.group;
  private final SimulatedMember chicago = group.getMember(CHICAGO);

  @Test
  void hidesRecurringPausesAndForwardsPlansOfPausedMember() {
    timer.pauseRepeatedly(CHICAGO, 80_000, SECOND_MICROS);
    runLoadAfterAdaptation();
    assertThat(timer.measureLatencyMicros(index -> index != CHICAGO, 1)).isLessThan(105_000);
    assertThat(timer.measureLatencyMicros(index -> index == CHICAGO, 0.5)).isLessThan(95_000);
  }

  @Test
  void hidesDelayAndJitterOfOneMember() {
    long[] delaysMicros = group.network.delayMicros[CHICAGO];
    Arrays.setAll(delaysMicros, peer -> delaysMicros[peer] + 60_000);
    timer.connections.jitterMicros[CHICAGO] = 40_000;
    // The onset causes a takeover. The hand-back is measured.
    timer.runLoad(300_000);
    timer.clearLatencies();
    timer.runLoad(3 * SECOND_MICROS);
    assertThat(timer.measureLatencyMicros(index -> index != CHICAGO, 1)).isLessThan(100_000);
  }

  @Test
  void hidesPausesOfThreeMembers() {
    List<Integer> pausedIndexes = List.of(4, CHICAGO, 8);
    for (int index : pausedIndexes) {
      timer.pauseRepeatedly(index, 150_000, 2 * SECOND_MICROS);
      timer.runLoad(300_000);
    }
    runLoadAfterAdaptation();
    assertThat(timer.measureLatencyMicros(index -> !pausedIndexes.contains(index), 1))
        .isLessThan(99_000);
  }

  @Test
  void returnsWithLeadAfterPausesDuringRecovery() {
    chicago.restartProcess();
    // Recovery needs several syncs.
    chicago.syncMicros = 2 * SECOND_MICROS;
    for (int count = 0; count < 3; count++) {
      timer.runLoad(400_000);
      chicago.pauseProcess(200_000);
    }
    timer.runLoad(400_000);
    assertThat(chicago.isVoting()).isFalse();
    chicago.syncMicros = 500;
    group.waitUntilAllCanAppend();
    assertThat(getLeadMicros(chicago)).isGreaterThan(150_000);
  }

  @Test
  void electsNoSurrogateThatHasNotTakenItsOwnStreamBack() {
    // Chicago is then clearly the nearest to a majority.
    Arrays.fill(group.network.delayMicros[CHICAGO], 5_000);
    chicago.crashProcess();
    timer.runLoad(SECOND_MICROS);
    chicago.startProcess();
    chicago.replicator.setFailbackEnabled(false);
    timer.runLoad(SECOND_MICROS);
    assertThat(chicago.isVoting()).isTrue();
    group.getMember(SEATTLE).crashProcess();
    timer.runLoad(SECOND_MICROS);
    assertThat(chicago.replicator.getStatus().streams().get(SEATTLE).leader())
        .isNotIn(SEATTLE, CHICAGO);
  }

  @Test
  void keepsLeadOnlyBrieflyAfterOnePause() {
    chicago.pauseProcess(400_000);
    timer.runLoad(SECOND_MICROS);
    assertThat(getLeadMicros(chicago)).isGreaterThan(300_000);
    timer.runLoad(3 * SECOND_MICROS);
    assertThat(chicago.replicator.selectAppendingMember(true)).isEqualTo(CHICAGO);
    assertThat(getLeadMicros(chicago)).isNotPositive();
  }

  @Test
  void takesNoLeadWhenEveryMemberPauses() {
    for (SimulatedMember member : group.members) {
      timer.pauseRepeatedly(member.index, 70_000, SECOND_MICROS);
      timer.runLoad(SECOND_MICROS / 12);
    }
    timer.runLoad(4 * SECOND_MICROS);
    long limitCount = group.countLimits();
    timer.runLoad(2 * SECOND_MICROS);
    assertThat(group.countLimits()).isEqualTo(limitCount);
    assertThat(group.members).allMatch(member -> getLeadMicros(member) <= 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"san-francisco", "chicago", "boston"})
  void closesStreamOfCrashedMemberBeforeTakeover(String region) {
    // At this rate the peers get different last entries.
    timer.submitIntervalMicros = 25;
    timer.runLoad(20_000);
    int crashed = ReferenceNetwork.findRegionIndex(region);
    group.getMember(crashed).crashProcess();
    timer.submitIntervalMicros = 1_000;
    timer.runLoad(SECOND_MICROS);
    assertThat(timer.measureLatencyMicros(index -> index != crashed, 1)).isLessThan(200_000);
  }

  @Test
  void closesStreamOfCrashedMemberThatHadLead() {
    timer.pauseRepeatedly(CHICAGO, 450_000, 1_500_000);
    timer.runLoad(4 * SECOND_MICROS);
    assertThat(getLeadMicros(chicago)).isGreaterThan(400_000);
    timer.clearLatencies();
    chicago.crashProcess();
    timer.runLoad(2 * SECOND_MICROS);
    assertThat(timer.measureLatencyMicros(_ -> true, 1)).isLessThan(200_000);
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void closesStreamsOfFiveCrashedMembersAndThenKeepsLeadersDespiteBrokenLink() {
    CENTRAL_REGIONS.forEach(index -> group.getMember(index).crashProcess());
    timer.runLoad(SECOND_MICROS);
    assertThat(timer.measureLatencyMicros(_ -> true, 1)).isLessThan(270_000);
    group.network.isBlocked[SEATTLE][1] = true;
    // Both ends of the link lose their majority, and so their streams, once.
    timer.runLoad(2 * SECOND_MICROS);
    long ballot = getSeattleBallot();
    timer.runLoad(3 * SECOND_MICROS);
    assertThat(getSeattleBallot()).isEqualTo(ballot);
  }

  @Test
  void discardsEntryThatOwnerAppendsAfterItsStreamWasClosed() {
    group.network.isolateMember(CHICAGO, true, true);
    group.waitUntil("a majority has limits", SECOND_MICROS, () -> group.countLimits() >= 7);
    SimulatedEntry entry = chicago.appendEntry(0, 16);
    group.network.healLinks();
    group.verifyConvergence();
    assertThat(group.checker.isCommitted(entry)).isFalse();
  }

  @Test
  void commitsAgainAfterAllMembersRestartWithLimits() {
    chicago.crashProcess();
    group.waitUntil("a majority has limits", SECOND_MICROS, () -> group.countLimits() >= 7);
    group.members.forEach(SimulatedMember::restartProcess);
    group.verifyConvergence();
  }

  @Test
  void commitsAgainAfterSixOfElevenPeersFence() {
    group.network.extraDelayMicros = (from, to) -> from != CHICAGO ? 0 : to < 6 ? 85_000 : 45_000;
    timer.runLoad(100_000);
    group.network.extraDelayMicros = (_, _) -> 0;
    group.waitUntil("a surrogate leads", SECOND_MICROS / 2, () -> !chicago.canAppend());
    assertThat(group.countLimits()).isZero();
    group.verifyConvergence();
  }

  private void runLoadAfterAdaptation() {
    timer.runLoad(2_900_000);
    timer.clearLatencies();
    timer.runLoad(2 * SECOND_MICROS);
  }

  private long getSeattleBallot() {
    return group.getMember(SEATTLE).replicator.getStatus().streams().get(SEATTLE).ballot();
  }

  private static long getLeadMicros(SimulatedMember member) {
    return member.replicator.getStatus().watermarkLeadMicros();
  }
}
