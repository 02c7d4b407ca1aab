package com.nightjar.skyway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.VersionEdit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionStateTest {
  private static final VersionState PINNED = VersionState.ofActive(4).pinVersion(5, 1);
  private static final ConfigurationEdit OTHER_EDIT = OperatorSettings.createDefault("acme");

  @Test
  void keepsPinUntilItsBaseVersionIsConsumed() {
    assertThat(PINNED.applyConfiguration(Configuration.INITIAL)).isEqualTo(PINNED);
    assertThat(PINNED.applyConfiguration(createConfiguration(OTHER_EDIT))).isEqualTo(PINNED);
    assertThat(PINNED.applyConfiguration(createConfiguration(OTHER_EDIT, OTHER_EDIT)))
        .isEqualTo(new VersionState(4, 4, 1));
    assertThat(PINNED.applyConfiguration(createConfiguration(OTHER_EDIT, new VersionEdit(5))))
        .isEqualTo(new VersionState(5, 5, 1));
  }

  @Test
  void delayedRequestDoesNotShortenPin() {
    assertThat(PINNED.pinVersion(5, 0).applyConfiguration(createConfiguration(OTHER_EDIT)))
        .isEqualTo(PINNED);
  }

  @Test
  void neverLowersActiveVersion() {
    Configuration lateAbort = createConfiguration(new VersionEdit(5), new VersionEdit(4));

    assertThat(PINNED.applyConfiguration(lateAbort).activateVersion(4).active()).isEqualTo(5);
  }

  @Test
  void connectsToFinalizedPeerOnlyOncePinned() {
    VersionRange unpinned = VersionState.ofActive(4).createRange(4);
    VersionRange finalized = VersionState.ofActive(5).createRange(4);

    assertThat(List.of(unpinned, finalized)).allMatch(PINNED.createRange(4)::isCompatibleWith);
    assertThat(unpinned.isCompatibleWith(finalized)).isFalse();
    assertThat(finalized.isCompatibleWith(unpinned)).isFalse();
  }

  @Test
  void objectsToFinalizationUnlessUpgradedServingAndInAgreement() {
    assertThat(new VersionReport(4, 4, 5, true, false, List.of()).findObjection("a", 5)).isNull();
    assertThat(new VersionReport(4, 4, 4, true, false, List.of()).findObjection("a", 5))
        .hasMessageContaining("upgrade it first");
    assertThat(new VersionReport(4, 4, 5, true, false, List.of("b")).findObjection("a", 5))
        .hasMessageContaining("differs from that of b");
    assertThat(new VersionReport(4, 4, 5, true, true, List.of()).findObjection("a", 5))
        .hasMessageContaining("layout change");
    assertThat(new VersionReport(4, 4, 5, false, false, List.of()).findObjection("a", 5))
        .hasMessageContaining("does not serve");
  }

  static Configuration createConfiguration(ConfigurationEdit... edits) {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    List<Configuration.Version> versions = new ArrayList<>();
    for (ConfigurationEdit edit : edits) {
      Plan plan = new ConfigurationChange(versions.size(), edit).toPlan("authority", "change");
      versions.add(
          Configuration.Version.of(
              PlanCodec.encodePlan(plan, airspace).id(), plan, versions.size() + 1L, 0));
    }
    return new Configuration(versions);
  }
}
