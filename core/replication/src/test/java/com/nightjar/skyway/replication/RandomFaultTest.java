package com.nightjar.skyway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs seeded fault schedules. {@code -Dreplication.seeds=N} multiplies the number of seeds. */
class RandomFaultTest {
  private static final int SEED_FACTOR = Integer.getInteger("replication.seeds", 1);
  private static final long FIRST_SEED = Long.getLong("replication.firstSeed", 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 12})
  void keepsInvariantsUnderFaultsAndThenMakesProgress(int memberCount) {
    runSeeds(memberCount, RandomFaultTest::runSchedule);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 12})
  void keepsInvariantsWhenMostRestartsAreWithinOneBoot(int memberCount) {
    runSeeds(
        memberCount,
        group -> {
          group.members.forEach(member -> member.hasRebooted = () -> group.random.nextInt(4) == 0);
          runSchedule(group);
        });
  }

  /** The pauses of {@link FaultSchedule} are too short for a {@link Resumption}. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 12})
  void keepsInvariantsWhenLongPausesInterruptFaults(int memberCount) {
    runSeeds(
        memberCount,
        group -> {
          group.members.forEach(member -> member.hasRebooted = group.random::nextBoolean);
          runSchedule(group, faults -> applyFaultsWithLongPauses(group, faults));
        });
  }

  /** Only resumptions and pauses have other rules at the version of a rolling upgrade. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void keepsInvariantsAtClusterVersion5(int memberCount) {
    runSeeds(
        memberCount,
        group -> {
          group.isVersion6Active = false;
          group.members.forEach(member -> member.hasRebooted = () -> group.random.nextInt(4) == 0);
          if (group.random.nextBoolean()) {
            runSchedule(group);
          } else {
            runSchedule(group, faults -> applyFaultsWithLongPauses(group, faults));
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6, 12})
  void keepsInvariantsWhenEarlierMachinesReturnAfterAttestation(int memberCount) {
    runSeeds(memberCount, 0, group -> new MoveSchedule(group).runSchedule());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7, 8, 12})
  void keepsInvariantsWhenEarlierMachinesReturnBesideEmptyDisks(int memberCount) {
    runSeeds(
        memberCount,
        0,
        group ->
            new ReplacementSchedule(group)
                .runWithStatements(
                    group.random.nextBoolean()
                        ? SimulatedMember::crashProcess
                        : member -> member.pauseProcess(1_000 * SimulatedGroup.SECOND_MICROS)));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7, 8, 12})
  void keepsInvariantsWhenEarlierProcessesStillVote(int memberCount) {
    runSeeds(memberCount, 0, group -> new ReplacementSchedule(group).runWithVotingProcesses());
  }

  private static void applyFaultsWithLongPauses(SimulatedGroup group, FaultSchedule faults) {
    long minPauseMicros = Resumption.MAX_PAUSE_MICROS - SimulatedGroup.SECOND_MICROS / 4;
    faults.applyFaults(4 * SimulatedGroup.SECOND_MICROS);
    for (int count = 0; count < 2; count++) {
      for (SimulatedMember member : group.members) {
        if (member.isRunning() && group.random.nextInt(4) > 0) {
          member.pauseProcess(minPauseMicros + group.random.nextLong(SimulatedGroup.SECOND_MICROS));
        }
      }
      group.runFor(minPauseMicros);
      faults.applyFaults(4 * SimulatedGroup.SECOND_MICROS);
    }
  }

  private static void runSeeds(int memberCount, Consumer<SimulatedGroup> runGroup) {
    // A group without a member to spare never fences.
    runSeeds(memberCount, memberCount < 3 ? 0 : 1, runGroup);
  }

  private static void runSeeds(
      int memberCount, int minLimitedThirds, Consumer<SimulatedGroup> runGroup) {
    int seedCount = SEED_FACTOR * (memberCount == 12 ? 6 : 30);
    long limitedSeedCount =
        LongStream.range(FIRST_SEED, FIRST_SEED + seedCount)
            .parallel()
            .filter(seed -> {
              try {
                SimulatedGroup group = new SimulatedGroup(memberCount, seed);
                runGroup.accept(group);
                return group.countLimits() > 0;
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(memberCount + " members, seed " + seed + ": " + e, e);
              }
            })
            .count();
    assertThat(limitedSeedCount).isGreaterThanOrEqualTo(minLimitedThirds * seedCount / 3);
  }

  @Test
  void replaysSeedExactly() {
    SimulatedGroup first = runSchedule(5, 7);
    SimulatedGroup second = runSchedule(5, 7);
    assertThat(second.getEventCount()).isEqualTo(first.getEventCount());
    assertThat(second.getMember(0).disk.store).isEqualTo(first.getMember(0).disk.store);
  }

  static SimulatedGroup runSchedule(int memberCount, long seed) {
    return runSchedule(new SimulatedGroup(memberCount, seed));
  }

  private static SimulatedGroup runSchedule(SimulatedGroup group) {
    return runSchedule(group, faults -> faults.applyFaults(25 * SimulatedGroup.SECOND_MICROS));
  }

  private static SimulatedGroup runSchedule(
      SimulatedGroup group, Consumer<FaultSchedule> applyFaults) {
    int memberCount = group.members.size();
    group.flushIntervalMicros = memberCount == 12 ? 10_000 : 2_000 + group.random.nextLong(8_000);
    group.network.scaleDelays(group.random.nextDouble(0.01, 3));
    group.readsFramesAtPolls = group.random.nextBoolean();
    group.appendIntervalMicros = 10_000;
    group.startAllMembers();
    group.runFor(group.random.nextLong(2 * SimulatedGroup.SECOND_MICROS));
    FaultSchedule faults = new FaultSchedule(group);
    applyFaults.accept(faults);
    faults.removeFaults();
    group.verifyConvergence();
    return group;
  }
}
