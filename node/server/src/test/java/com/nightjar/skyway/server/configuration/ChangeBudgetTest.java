package com.nightjar.skyway.server.configuration;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RuleEdit;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ChangeBudgetTest {
  private static final long HEAP_BYTES = 1 << 20;

  @Test
  void refusesOnlyLargeNewChangeBeyondBudget() {
    RuleEdit large = createEdit(4000);
    Configuration configuration =
        new Configuration(
            List.of(
                Configuration.Version.of(
                    new PlanId(1, 2, 3),
                    new ConfigurationChange(0, large).toPlan("faa", "a"),
                    1,
                    1)));

    assertThatThrownBy(() -> ChangeBudget.requireMemory(configuration, 1, large, HEAP_BYTES))
        .hasMessageContaining("8000 cells");
    assertThatCode(
            () -> {
              ChangeBudget.requireMemory(configuration, 0, large, HEAP_BYTES);
              ChangeBudget.requireMemory(configuration, 1, createEdit(1000), HEAP_BYTES);
            })
        .doesNotThrowAnyException();
  }

  /** Expects the known issue memory-limits-refuse-early. A superseded change should be freed. */
  @Test
  void refusesChangeOfSameCellsAfterSupersededOnes() {
    RuleEdit edit = createEdit(1500);
    List<Configuration.Version> versions =
        IntStream.range(0, 2)
            .mapToObj(index ->
                Configuration.Version.of(
                    new PlanId(1, 2, index),
                    new ConfigurationChange(index, edit).toPlan("faa", "a"),
                    1 + index,
                    1 + index))
            .toList();

    assertThatThrownBy(
            () -> ChangeBudget.requireMemory(new Configuration(versions), 2, edit, HEAP_BYTES))
        .hasMessageContaining("4500 cells");
  }

  private static RuleEdit createEdit(int cellCount) {
    CellSet cells = CellSet.of(LongStream.range(0, cellCount).toArray());
    return new RuleEdit(null, List.of(), cells, List.of(), List.of(), null);
  }
}
