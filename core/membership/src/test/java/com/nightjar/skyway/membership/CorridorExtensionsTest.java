package com.nightjar.skyway.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RuleEdit;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class CorridorExtensionsTest {
  private static final long CELL = Cells.H3.latLngToCell(33, -97, 9);
  private static final long ADDED_CELL = Cells.H3.latLngToCell(34, -97, 9);
  private static final Airspace CURRENT = addCorridor(new Airspace(AirspaceConfig.DEFAULT), CELL);
  private static final Airspace EXTENDED = addCorridor(CURRENT, CELL, ADDED_CELL);
  private static final RuleEdit RETIREMENT =
      new RuleEdit(null, List.of(), CellSet.of(), List.of("c"), List.of(), null);
  private static final RuleEdit REINSTATEMENT =
      new RuleEdit(null, List.of(), CellSet.of(), List.of(), List.of("c"), null);

  @Test
  void extendsCorridorAtItsIndexAndRemovesNoCell() {
    assertThat(EXTENDED.listCorridors(ADDED_CELL)).containsExactly(CURRENT.getCorridor("c"));
    assertThat(EXTENDED.getCorridorRevision()).isGreaterThan(CURRENT.getCorridorRevision());
    assertThatThrownBy(() -> addCorridor(CURRENT, ADDED_CELL))
        .hasMessageContaining("list all its cells");
  }

  @Test
  void requiresRetirementInEveryUsableSlot() {
    RuleEdit retirement = RETIREMENT.withStart(Instant.ofEpochSecond(600));
    RuleEdit laterReinstatement = REINSTATEMENT.withStart(Instant.ofEpochSecond(90_000));

    assertThatThrownBy(() -> checkExtension(4200)).hasMessageContaining("retire it");
    assertThatThrownBy(() -> checkExtension(4199, retirement))
        .hasMessageContaining("after 1970-01-01T01:10:00Z");
    assertThatThrownBy(() -> checkExtension(4200, retirement, laterReinstatement))
        .hasMessageContaining("retire it");
    checkExtension(4200, retirement);
  }

  @Test
  void refusesReinstatementUntilSwitch() {
    Configuration configuration =
        VersionStateTest.createConfiguration(RETIREMENT, new LayoutEdit("old", "new", false));
    long switchPosition = LayoutEdit.findHandover(configuration, "old").position();
    Configuration stale = VersionStateTest.createConfiguration(RETIREMENT);

    assertThatThrownBy(() -> CorridorExtensions.checkReinstatement(2, REINSTATEMENT, stale, 1))
        .hasMessageContaining("switching");
    assertThatThrownBy(() ->
            CorridorExtensions.checkReinstatement(2, REINSTATEMENT, configuration, switchPosition))
        .hasMessageContaining("switching");
    CorridorExtensions.checkReinstatement(2, REINSTATEMENT, configuration, switchPosition + 1);
  }

  private static void checkExtension(long throughSeconds, ConfigurationEdit... edits) {
    CorridorExtensions.requireRetired(
        CURRENT,
        EXTENDED,
        VersionStateTest.createConfiguration(edits),
        Positions.createPosition(throughSeconds * 1_000_000, 0));
  }

  private static Airspace addCorridor(Airspace airspace, long... cells) {
    return CorridorAdditions.addCorridors(
        airspace,
        List.of(
            new AirspaceConfig.CorridorNetwork(
                "n", List.of(new AirspaceConfig.Corridor("c", CellSet.of(cells))))));
  }
}
