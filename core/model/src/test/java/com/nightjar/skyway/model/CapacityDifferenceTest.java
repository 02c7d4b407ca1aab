package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CapacityDifferenceTest {
  @Test
  void acceptsFileWithoutEarlierNoiseDefaults() {
    AirspaceConfig config =
        AirspaceConfig.DEFAULT.withEarlierNoiseDefaults(
            List.of(new AirspaceConfig.NoiseDefault(75, Positions.formatPosition(1))));
    AirspaceRules rules = new AirspaceRules(new Airspace(config), List.of());
    Airspace target = new Airspace(AirspaceConfig.DEFAULT.withCapacities(6, List.of()));

    assertThat(CapacityDifference.addDifference(RuleEdit.EMPTY, rules, 0, target).defaultCapacity())
        .isEqualTo(6);
  }
}
