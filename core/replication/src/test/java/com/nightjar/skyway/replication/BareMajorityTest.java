package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The five central regions of the reference network are cut off, so every other vote is needed. */
class BareMajorityTest {
  private static final List<Integer> FAILED_MEMBERS = List.of(4, 5, 6, 7, 8);
  private static final List<Integer> OTHER_MEMBERS = List.of(0, 1, 2, 3, 9, 10, 11);

  private final VerdictTimer timer = new VerdictTimer(1, 4_000);
  private final SimulatedGroup group = timer.group;

  BareMajorityTest() {
    timer.submitIntervalMicros = 2_000;
    timer.payloadBytesByMember = _ -> 1_000;
  }

  /** The first surrogates are central too, and fail next. */
  @Test
  void replacesFailedSurrogateBeforeItsSealsExpire() {
    for (int member : FAILED_MEMBERS) {
      group.network.isolateMember(member, true, true);
      timer.runLoad(100_000);
    }
    timer.runLoad(SECOND_MICROS);

    assertThat(timer.measureLatencyMicros(OTHER_MEMBERS::contains, 1)).isLessThan(300_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {150_000, 1_200_000})
  void startsNoElectionForStallWhileRejoiningMembersCannotVote(long stallMicros) {
    FAILED_MEMBERS.forEach(member -> group.network.isolateMember(member, true, true));
    timer.runLoad(3 * SECOND_MICROS);
    List<Long> expectedBallots = listBallots();
    group.network.healLinks();
    // This loses only the bulk frames, and so delays the catch-up.
    group.network.lossRate = 1;
    timer.runLoad(SECOND_MICROS);

    group.getMember(3).pauseProcess(stallMicros);
    timer.runLoad(stallMicros + SECOND_MICROS);

    assertThat(listBallots()).isEqualTo(expectedBallots);
    group.network.healLinks();
    group.verifyConvergence();
  }

  /**
   * The rejoining members still suspect every stream, and do not yet know that they lag. Live
   * frames can catch one up during the stall. It then completes a majority without the stalled
   * member, and only that member's stream may get a surrogate.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 60_000, 120_000})
  void startsNoElectionForStallAtTheEndOfPartition(long healDelayMicros) {
    FAILED_MEMBERS.forEach(member -> group.network.isolateMember(member, true, true));
    timer.runLoad(3 * SECOND_MICROS);
    List<Long> expectedBallots = listBallots();

    long committedIndex = getStream(0, 11).committedIndex();
    for (SimulatedMember member : group.members) {
      Runnable listener = member.pollListener;
      member.pollListener =
          () -> {
            listener.run();
            ReplicationStatus.StreamStatus stream = getStream(member.index, 11);
            if (stream.leader() == member.index && member.index != 11) {
              assertThat(FAILED_MEMBERS)
                  .anyMatch(index -> getStream(index, 11).committedIndex() >= committedIndex);
              assertThat(stream.committedIndex()).isGreaterThanOrEqualTo(committedIndex);
            }
          };
    }

    group.getMember(11).pauseProcess(200_000);
    timer.runLoad(healDelayMicros);
    group.network.healLinks();
    group.network.lossRate = 1;
    timer.runLoad(SECOND_MICROS);

    assertThat(listBallots().subList(0, 6)).isEqualTo(expectedBallots.subList(0, 6));
    assertThat(getStream(0, 11).leader()).isEqualTo(11);
  }

  @ParameterizedTest
  @ValueSource(longs = {900_000, 1_200_000})
  void startsNoElectionAfterStallThatOutlastsTheHorizons(long stallMicros) {
    FAILED_MEMBERS.forEach(member -> group.network.isolateMember(member, true, true));
    timer.runLoad(SECOND_MICROS);
    List<Long> expectedBallots = listBallots();

    group.getMember(3).pauseProcess(stallMicros);
    timer.runLoad(stallMicros + SECOND_MICROS);

    assertThat(listBallots()).isEqualTo(expectedBallots);
  }

  private List<Long> listBallots() {
    return OTHER_MEMBERS.stream().map(stream -> getStream(0, stream).ballot()).toList();
  }

  private ReplicationStatus.StreamStatus getStream(int member, int stream) {
    return group.getMember(member).replicator.getStatus().streams().get(stream);
  }
}
