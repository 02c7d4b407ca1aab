package com.nightjar.skyway.replica.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.ProposalMessage;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.replication.Replicator;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardClocksTest {
  private static final long POSITION_MICROS = 1_799_258_400_000_000L;
  private static final long MONOTONIC_MICROS = 50_000_000;

  /** The leads are those of two shards' service times over their common position clock. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "400, 0, true", "400, 400, false", "0, 400, false", "0, -400, false"})
  void timeIsDisputedIfAnotherShardConfirmsThePositionClockAgainstIt(
      long ownLeadSeconds, long otherLeadSeconds, boolean expectedDispute) {
    ShardClocks clocks =
        new ShardClocks(createConfig(), createReplicator(ownLeadSeconds * 1_000_000), null);

    clocks.receiveResponse(
        1,
        new ProposalMessage.ClockResponse(
            MONOTONIC_MICROS - 1000,
            POSITION_MICROS + otherLeadSeconds * 1_000_000,
            POSITION_MICROS,
            POSITION_MICROS),
        MONOTONIC_MICROS);

    assertThat(clocks.isServiceTimeDisputed(MONOTONIC_MICROS)).isEqualTo(expectedDispute);
  }

  private static Replicator createReplicator(long gapMicros) {
    return (Replicator)
        Proxy.newProxyInstance(
            Replicator.class.getClassLoader(),
            new Class<?>[] {Replicator.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getServiceMicros" -> POSITION_MICROS + gapMicros;
                  case "getClockGapMicros" -> gapMicros;
                  default -> null;
                });
  }

  private static ReplicaConfig createConfig() {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0)),
            List.of(
                new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000),
                new Topology.Node("east-1", "east", 1, "localhost", 7001, 8001, 9001)));
    return new ReplicaConfig(
        topology,
        airspace,
        ShardMap.createHashed(2, airspace),
        0,
        1,
        2000,
        1,
        RecoveryConfig.DEFAULT,
        1 << 30);
  }
}
