package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.cluster.ClusterOrigin;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.feed.FeedCursor;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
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

  @Test
  void refusesCursorOfSalvageThatRestoreHasGivenUp() {
    Lineage lineage = new Lineage(new UUID(0, 1), List.of(new ClusterOrigin.LostRange(100, 200)));
    String cursor =
        Positions.formatPosition(10) + Lineage.CURSOR_SEPARATOR + Positions.formatPosition(20);

    assertThatThrownBy(() -> FeedCursor.requireRetained(lineage, cursor, true))
        .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);
  }
}
