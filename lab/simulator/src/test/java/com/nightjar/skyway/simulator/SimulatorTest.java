package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.nightjar.skyway.checker.Violation;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SimulatorTest {
  private static final int SEED_COUNT = 200;

  @Test
  void keepsEveryPromiseOnFixedSeeds() {
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> SimulationConfig.createRandom(seed, PlantedBug.NONE))
        .forEach(config ->
            assertThatCode(() -> Simulator.runSimulation(config))
                .as("%s", config)
                .doesNotThrowAnyException());
  }

  @Test
  void raisesPositionClockToRecoveredWatermarks() {
    SimulationConfig config = SimulationConfig.createRandom(20_125_754, PlantedBug.NONE);
    assertThatCode(() -> Simulator.runSimulation(config)).doesNotThrowAnyException();
  }

  @Test
  void replaysEachSeedExactly() {
    for (long seed = 1; seed <= 10; seed++) {
      SimulationConfig config = SimulationConfig.createRandom(seed, PlantedBug.NONE);
      assertThat(Simulator.runSimulation(config)).isEqualTo(Simulator.runSimulation(config));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "STALE_CERTIFICATES, WRONG_VERDICT",
    "STALE_CERTIFICATES, CHANGED_VERDICT",
    "IGNORED_VOTES, WRONG_VERDICT",
    "MISSING_FSYNC, LOST_PLAN",
    "EARLY_COMMIT, LOST_PLAN"
  })
  void findsPlantedBug(PlantedBug bug, Violation expectedKind) {
    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .anyMatch(seed -> findViolation(seed, bug) == expectedKind))
        .isTrue();
  }

  private static @Nullable Violation findViolation(long seed, PlantedBug bug) {
    try {
      Simulator.runSimulation(SimulationConfig.createRandom(seed, bug));
      return null;
    } catch (PromiseViolation violation) {
      return violation.getKind();
    } catch (RuntimeException invariantFailure) {
      // A replica's own checks may stop it first, which says nothing about the simulator's checks.
      return null;
    }
  }
}
