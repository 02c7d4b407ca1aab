package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Changes of the configuration for a {@link RandomHistory}. */
final class RandomChanges {
  private RandomChanges() {}

  /**
   * Returns a change whose base is usually {@code version}, and which may start at {@code window}.
   */
  static ConfigurationChange createChange(
      Random random,
      long version,
      Supplier<CellSet> chooseCells,
      List<String> corridors,
      Window window) {
    List<String> names = List.of(corridors.get(random.nextInt(corridors.size())));
    int cellChoice = random.nextInt(3);
    int corridorChoice = random.nextInt(4);
    RuleEdit edit =
        new RuleEdit(
            random.nextBoolean() ? null : chooseCapacity(random),
            cellChoice == 0
                ? List.of(new AirspaceConfig.Capacity(chooseCells.get(), chooseCapacity(random)))
                : List.of(),
            cellChoice == 1 ? chooseCells.get() : CellSet.of(),
            corridorChoice == 0 ? names : List.of(),
            corridorChoice == 1 ? names : List.of(),
            null);
    return new ConfigurationChange(
        random.nextInt(5) > 0 ? version : Math.abs(version + random.nextInt(-1, 2)),
        edit.equals(RuleEdit.EMPTY)
            ? OperatorSettings.createDefault("acme")
            : edit.withStart(
                random.nextBoolean() ? null : Instant.EPOCH.plusNanos(window.startNanos())));
  }

  private static Long chooseCapacity(Random random) {
    return random.nextLong(random.nextBoolean() ? 6 : 40);
  }
}
