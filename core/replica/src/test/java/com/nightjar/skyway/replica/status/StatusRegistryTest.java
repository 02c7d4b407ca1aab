package com.nightjar.skyway.replica.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatusRegistryTest {
  private static final long SECOND_MICROS = 1_000_000;

  private long nowMicros;
  private long lastCurrentMicros;
  private boolean isCatchingUp;
  private final StatusRegistry registry = new StatusRegistry(createConfig(), () -> nowMicros, 0);

  @Test
  void reportsStableMajorityTenSecondsAfterLongOutage() {
    publishReports(true, 20);
    publishReports(false, 16);
    publishReports(true, 8);
    assertThat(registry.hasStableMajority()).isFalse();
    publishReports(true, 2);
    assertThat(registry.hasStableMajority()).isTrue();
  }

  @Test
  void reportsStableMajorityImmediatelyAfterShortOutage() {
    publishReports(true, 20);
    publishReports(false, 2);
    assertThat(registry.hasStableMajority()).isFalse();
    publishReports(true, 1);
    assertThat(registry.hasStableMajority()).isTrue();
  }

  @Test
  void treatsLongPauseAsOutage() {
    publishReports(true, 20);
    nowMicros += 16 * SECOND_MICROS;
    assertThat(registry.hasStableMajority()).isFalse();
    publishReports(true, 1);
    assertThat(registry.hasStableMajority()).isFalse();
  }

  @Test
  void reportsStableMajorityOnlyTenSecondsAfterLongCatchUp() {
    publishReports(true, 20);
    publishReports(false, 16);
    isCatchingUp = true;
    publishReports(true, 30);
    assertThat(registry.hasStableMajority()).isFalse();
    isCatchingUp = false;
    publishReports(true, 8);
    assertThat(registry.hasStableMajority()).isFalse();
    publishReports(true, 2);
    assertThat(registry.hasStableMajority()).isTrue();
  }

  private void publishReports(boolean hasMajority, int durationSeconds) {
    for (int index = 0; index < 10 * durationSeconds; index++) {
      nowMicros += SECOND_MICROS / 10;
      lastCurrentMicros = hasMajority && !isCatchingUp ? nowMicros : lastCurrentMicros;
      registry.publishProgress(
          0,
          new PartitionProgress(
              nowMicros,
              lastCurrentMicros,
              1,
              1,
              1,
              0,
              0,
              "",
              false,
              true,
              true,
              isCatchingUp,
              false));
      registry.publishReport(
          new SequencerReport(
              new ReplicationStatus(true, hasMajority, 1, "", List.of()), 0, Map.of()));
    }
  }

  private static ReplicaConfig createConfig() {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    return new ReplicaConfig(
        new Topology(
            List.of(new Topology.Region("east", 0, 0)),
            List.of(new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000))),
        airspace,
        ShardMap.createHashed(1, airspace),
        0,
        1,
        2000,
        1,
        RecoveryConfig.DEFAULT,
        1 << 30);
  }
}
