package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each member tries to append 500 KB a second, which is more than its links carry. */
class NarrowLinkTest {
  private static final int PAYLOAD_BYTES = 1_000;
  private static final int APPENDS_PER_SECOND = 500;

  /** A partition whose watermarks lag by this much refuses plans. */
  private static final long MAX_LAG_MICROS = 1_500_000;

  enum Bottleneck {
    EACH_LINK,
    EACH_UPLINK,
    EACH_DOWNLINK,
    FIRST_UPLINK,
    FIRST_DOWNLINK,
    FIRST_LINK;

    IntBinaryOperator createIndexFunction() {
      return switch (this) {
        case EACH_LINK -> (from, to) -> from * Replicators.MAX_MEMBER_COUNT + to;
        case EACH_UPLINK -> (from, _) -> from;
        case EACH_DOWNLINK -> (_, to) -> to;
        case FIRST_UPLINK -> (from, _) -> from == 0 ? 0 : -1;
        case FIRST_DOWNLINK -> (_, to) -> to == 0 ? 0 : -1;
        case FIRST_LINK -> (from, to) -> from == 0 && to == 1 ? 0 : -1;
      };
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3, 3, EACH_LINK, 150000, 300",
    "3, 2, EACH_LINK, 150000, 200",
    "3, 3, EACH_LINK, 60000, 90",
    "5, 5, EACH_UPLINK, 600000, 500",
    "5, 5, EACH_DOWNLINK, 600000, 500",
    "12, 12, EACH_LINK, 200000, 1400"
  })
  void keepsCommittingAtTheRateOfTheLinks(
      int memberCount,
      int runningCount,
      Bottleneck bottleneck,
      long bytesPerSecond,
      int minCommitsPerSecond) {
    SimulatedGroup group = startLoadedGroup(memberCount);
    group.members.stream().skip(runningCount).forEach(SimulatedMember::crashProcess);
    limitLinks(group, bottleneck, bytesPerSecond);
    List<SimulatedMember> running = group.members.subList(0, runningCount);

    assertThat(measureCommitRate(group, running)).isGreaterThan(minCommitsPerSecond);

    group.network.bottleneckIndex = (_, _) -> -1;
    group.runFor(2 * SECOND_MICROS);
    assertThat(measureCommitRate(group, running))
        .isGreaterThan(runningCount * APPENDS_PER_SECOND * 95 / 100);
    group.verifyConvergence();
  }

  @ParameterizedTest
  @EnumSource(names = {"FIRST_UPLINK", "FIRST_DOWNLINK", "FIRST_LINK"})
  void limitsNoOtherMemberForOneNarrowRegion(Bottleneck bottleneck) {
    SimulatedGroup group = startLoadedGroup(5);
    limitLinks(group, bottleneck, 200_000);

    assertThat(measureCommitRate(group, group.members.subList(1, 5)))
        .isGreaterThan(4 * APPENDS_PER_SECOND * 95 / 100);
    group.network.bottleneckIndex = (_, _) -> -1;
    group.verifyConvergence();
  }

  /** The rush, whose busiest member sends 20 Mbit/s, on links of 15 Mbit/s. */
  @ParameterizedTest
  @ValueSource(longs = {50_000, 2_000_000})
  void decidesEveryPlanOfOneMemberWhoseLinksAreTooNarrow(long maxQueueMicros) {
    int[] megabitsPerSecond = {6, 5, 4, 20, 7, 8, 11, 4, 3, 3, 2, 2};
    VerdictTimer timer = new VerdictTimer(1, 4_000);
    timer.submitIntervalMicros = 250;
    timer.payloadBytesByMember = member -> 375 * megabitsPerSecond[member];
    timer.connections.maxQueueMicros = maxQueueMicros;
    timer.runLoad(SECOND_MICROS / 2);
    timer.group.network.bottleneckIndex = Bottleneck.EACH_LINK.createIndexFunction();
    timer.group.network.bottleneckBytesPerSecond = 15_000_000 / Byte.SIZE;

    timer.runLoad(3 * SECOND_MICROS);

    assertThat(timer.measureLatencyMicros(_ -> true, 0.99)).isLessThan(300_000);
    assertThat(timer.measureLatencyMicros(_ -> true, 1)).isLessThan(SECOND_MICROS);
    assertThat(timer.group.countLimits()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"FIRST_DOWNLINK", "FIRST_LINK"})
  void forwardsNothingBecauseOfOneNarrowRecipient(Bottleneck bottleneck) {
    SimulatedGroup group = startLoadedGroup(5);
    limitLinks(group, bottleneck, 200_000);
    int narrowMember = bottleneck == Bottleneck.FIRST_LINK ? 1 : 0;

    for (int step = 0; step < 100; step++) {
      group.runFor(20_000);
      assertThat(group.members)
          .filteredOn(member -> member.index != narrowMember)
          .allMatch(member ->
              !member.replicator.hasLimitedLinks()
                  && member.replicator.selectAppendingMember(true) == member.index);
    }
  }

  @Test
  void relaysPastOneNarrowLinkAfterEarlierCongestion() {
    SimulatedGroup group = startLoadedGroup(3);
    limitLinks(group, Bottleneck.EACH_LINK, 150_000);
    limitLinks(group, Bottleneck.EACH_LINK, 100_000_000);
    limitLinks(group, Bottleneck.FIRST_LINK, 300_000);

    assertThat(measureCommitRate(group, group.members))
        .isGreaterThan(3 * APPENDS_PER_SECOND * 95 / 100);
  }

  @Test
  void forwardsAtMostOneBacklogToEachPeer() {
    SimulatedGroup group = startLoadedGroup(3);
    limitLinks(group, Bottleneck.EACH_LINK, 150_000);
    group.appendIntervalMicros = 0;
    group.runFor(SECOND_MICROS);
    Replicator replicator = group.getMember(0).replicator;

    int forwardCount = 0;
    while (forwardCount < 1_000 && replicator.selectAppendingMember(false) >= 0) {
      replicator.recordForward(replicator.selectAppendingMember(false), PAYLOAD_BYTES);
      forwardCount++;
    }
    assertThat(forwardCount).isBetween(10, 150);
  }

  @Test
  void replacesFailedMemberAndLetsItRejoinOverCongestedLinks() {
    SimulatedGroup group = startLoadedGroup(3);
    limitLinks(group, Bottleneck.EACH_LINK, 150_000);
    group.getMember(2).crashProcess();
    group.runFor(3 * SECOND_MICROS);
    assertThat(measureCommitRate(group, group.members.subList(0, 2))).isGreaterThan(200);

    group.getMember(2).startProcess();
    group.runFor(60 * SECOND_MICROS);
    assertThat(measureCommitRate(group, group.members)).isGreaterThan(300);
  }

  /** Each member's appends take 300 kB/s of its links. */
  @ParameterizedTest
  @CsvSource({"380000, 1700, 30", "310000, 1450, 60"})
  void catchesUpWithSpareCapacityAndBoundedShareOfTheRest(
      long bytesPerSecond, int minCommitsPerSecond, int maxSeconds) {
    SimulatedGroup group = startBusyGroup(SECOND_MICROS, bytesPerSecond);
    group.runFor(3 * SECOND_MICROS);
    group.getMember(2).crashProcess();
    group.runFor(4 * SECOND_MICROS);
    group.getMember(2).startProcess();

    Map<Long, Long> commits = group.getMember(0).listener.commitTimesMicros;
    for (int second = 0; !group.getMember(2).canAppend(); second++) {
      int startCount = commits.size();
      group.runFor(SECOND_MICROS);
      assertThat(commits.size() - startCount).isGreaterThan(minCommitsPerSecond);
      assertThat(second).isLessThan(maxSeconds);
    }
  }

  /** The links' capacity falls to a fifth of their traffic. */
  @ParameterizedTest
  @CsvSource({"50000, 2100000", "1000000, 3000000"})
  void stopsAppendingBeforeTheNewCapacityIsMeasured(long maxQueueMicros, long maxLagMicros) {
    SimulatedGroup group = startBusyGroup(maxQueueMicros, 60_000);

    assertThat(group.measureMaxLagMicros(group.members, 4 * SECOND_MICROS))
        .isLessThan(maxLagMicros);
    assertThat(measureCommitRate(group, group.members)).isGreaterThan(400);
  }

  /**
   * Open bug: see docs/known-issues.md. What was appended before the first echo must still pass.
   */
  @Test
  void lagsBeyondTheLimitWhenCapacityFallsToOneFifth() {
    SimulatedGroup group = startBusyGroup(SECOND_MICROS, 60_000);

    assertThat(group.measureMaxLagMicros(group.members, 4 * SECOND_MICROS))
        .isGreaterThan(MAX_LAG_MICROS);
  }

  @Test
  void limitsNoLinkForPausesJitterOrLongerRoutes() {
    SimulatedGroup group = startLoadedGroup(3);
    group.readsFramesAtPolls = true;
    group.network.jitterMicros = 20_000;
    for (int step = 0; step < 24; step++) {
      if (step == 12) {
        group.network.extraDelayMicros = (_, _) -> 150_000;
      }
      group.getMember(step % 3).pauseProcess(100_000L * (step % 8));
      group.runFor(SECOND_MICROS);
      assertThat(group.members).noneMatch(member -> member.replicator.hasLimitedLinks());
    }
  }

  /** {@code -Dreplication.seeds=N} multiplies the number of seeds. */
  @Test
  void keepsInvariantsUnderFaultsOnCongestedLinks() {
    LongStream.range(0, 24L * Integer.getInteger("replication.seeds", 1))
        .parallel()
        .forEach(seed ->
            assertThatCode(() -> runFaults(seed)).as("seed %d", seed).doesNotThrowAnyException());
  }

  /** In this schedule, several fetches of one stream start between two frames to their source. */
  @Test
  void sendsOnlyLatestFetchRequestOfEachStream() {
    assertThatCode(() -> runFaults(259)).doesNotThrowAnyException();
  }

  private static void runFaults(long seed) {
    SimulatedGroup group = new SimulatedGroup(2 + (int) (seed % 4), seed);
    group.payloadBytes = PAYLOAD_BYTES;
    group.appendIntervalMicros = 2_000;
    group.network.bottleneckIndex =
        Bottleneck.values()[group.random.nextInt(Bottleneck.values().length)].createIndexFunction();
    group.network.bottleneckBytesPerSecond = group.random.nextLong(100_000, 500_000);
    new SimulatedConnections(group).maxQueueMicros = seed % 8 < 4 ? Long.MAX_VALUE : 50_000;
    group.startAllMembers();
    group.runFor(5 * SECOND_MICROS);
    FaultSchedule faults = new FaultSchedule(group);
    faults.applyFaults(20 * SECOND_MICROS);
    faults.removeFaults();
    group.network.bottleneckIndex = (_, _) -> -1;
    group.verifyConvergence();
  }

  private static SimulatedGroup startLoadedGroup(int memberCount) {
    SimulatedGroup group = SimulatedGroup.startGroup(memberCount);
    new SimulatedConnections(group).maxQueueMicros = Long.MAX_VALUE;
    group.payloadBytes = PAYLOAD_BYTES;
    group.appendIntervalMicros = SECOND_MICROS / APPENDS_PER_SECOND / memberCount;
    group.runFor(SECOND_MICROS);
    return group;
  }

  private static SimulatedGroup startBusyGroup(long maxQueueMicros, long bytesPerSecond) {
    SimulatedGroup group = SimulatedGroup.startGroup(3);
    new SimulatedConnections(group).maxQueueMicros = maxQueueMicros;
    group.payloadBytes = 260;
    group.appendIntervalMicros = SECOND_MICROS / 3_000;
    group.network.scaleDelays(1.5);
    group.runFor(SECOND_MICROS);
    group.network.bottleneckIndex = Bottleneck.EACH_LINK.createIndexFunction();
    group.network.bottleneckBytesPerSecond = bytesPerSecond;
    return group;
  }

  /** Also waits until the queues from before the members' first reaction have drained. */
  private static void limitLinks(SimulatedGroup group, Bottleneck bottleneck, long bytesPerSecond) {
    group.network.bottleneckIndex = bottleneck.createIndexFunction();
    group.network.bottleneckBytesPerSecond = bytesPerSecond;
    group.runFor(15 * SECOND_MICROS);
  }

  /** Returns the commits per second, and requires that all {@code observers} can always decide. */
  private static int measureCommitRate(SimulatedGroup group, List<SimulatedMember> observers) {
    CheckingListener listener = observers.getFirst().listener;
    int startCount = listener.commitTimesMicros.size();
    int seconds = 8;
    for (int step = 0; step < 10 * seconds; step++) {
      assertThat(group.measureMaxLagMicros(observers, SECOND_MICROS / 10))
          .isLessThan(MAX_LAG_MICROS);
      assertThat(observers).allMatch(member -> member.replicator.getStatus().hasMajority());
    }
    return (listener.commitTimesMicros.size() - startCount) / seconds;
  }
}
