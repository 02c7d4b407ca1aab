package com.nightjar.skyway.simulator;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** See {@link MaintenanceChain}. {@link RandomSalvageTest} has the disasters with logs. */
final class MaintenanceChainTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @MethodSource("com.nightjar.skyway.simulator.RandomSalvageTest#listSeeds")
  void keepsOrReportsEveryPlan(long seed) throws Exception {
    new MaintenanceChain(directory, seed).runSteps();
  }
}
