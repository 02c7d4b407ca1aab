package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class EffectiveStartTest {
  @Test
  void storedChangeKeepsItsIdAndStartsAtEffectiveStart() {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    RuleEdit edit = new RuleEdit(1L, List.of(), CellSet.of(), List.of(), List.of(), null);
    Plan stated = new ConfigurationChange(0, edit).toPlan("admin", "lower");
    Plan resolved =
        stated.withAnnotations(
            PlanAnnotations.NONE.withEffectiveStart(600 * Window.NANOS_PER_SECOND));
    EncodedPlan encoded = PlanCodec.encodePlan(resolved, airspace);
    Configuration.Version version =
        Configuration.Version.of(encoded.id(), encoded.decodePlan(), 1, 0);
    Configuration configuration = new Configuration(List.of(version));
    AirspaceRules rules = configuration.getRules(airspace);

    assertThat(encoded.id()).isEqualTo(PlanCodec.encodePlan(stated, airspace).id());
    assertThat(version.toPlan()).isEqualTo(resolved);
    assertThat(rules.getDefaultCapacity(9, AirspaceRules.LATEST)).isEqualTo(4);
    assertThat(rules.getDefaultCapacity(10, AirspaceRules.LATEST)).isEqualTo(1);
    assertThat(configuration.findLatest(RuleEdit.class))
        .isEqualTo(edit.withStart(Instant.ofEpochSecond(600)));
  }
}
