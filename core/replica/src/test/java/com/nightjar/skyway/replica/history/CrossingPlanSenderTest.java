package com.nightjar.skyway.replica.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.ReconciliationMessage;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.storage.MemoryPlanStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk learns that it is superseded only from the frames of its own shard. */
final class CrossingPlanSenderTest implements NodeEnvironment {
  private int messageCount;

  @ParameterizedTest
  @CsvSource({"false, false, 0", "false, true, 1", "true, false, 1"})
  void sendsPageOnlyAfterContactWithOwnShard(
      boolean isVoting, boolean isPeerLive, int expectedCount) {
    ReplicaConfig config = createConfig();
    StatusRegistry registry = new StatusRegistry(config, this::getMonotonicMicros, 0);
    List<ReplicationStatus.StreamStatus> streams =
        List.of(
            new ReplicationStatus.StreamStatus(0, 1, 0, 0, 0, 0, isVoting),
            new ReplicationStatus.StreamStatus(1, 1, 0, 0, 0, 0, isPeerLive));
    registry.publishReport(
        new SequencerReport(new ReplicationStatus(isVoting, false, 1, "", streams), 0, Map.of()));
    MemoryPlanStore store = new MemoryPlanStore(config.shardMap(), 0);
    store.advanceThrough(9);

    new CrossingPlanSender(config, 0, store, registry, new Outbox(config, this, registry))
        .sendPage(1, 1, new ReconciliationMessage.PageRequest(Positions.ORIGIN, 9));

    assertThat(messageCount).isEqualTo(expectedCount);
  }

  private static ReplicaConfig createConfig() {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0), new Topology.Region("west", 0, 1)),
            List.of(
                new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000),
                new Topology.Node("east-1", "east", 1, "localhost", 7001, 8001, 9001),
                new Topology.Node("west-0", "west", 0, "localhost", 7002, 8002, 9002),
                new Topology.Node("west-1", "west", 1, "localhost", 7003, 8003, 9003)));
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

  @Override
  public void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message) {
    messageCount++;
  }

  @Override
  public void postToSequencer(SequencerMessage message) {}

  @Override
  public void postToWorker(int index, WorkerMessage message) {}

  @Override
  public long getWallClockMicros() {
    return 0;
  }

  @Override
  public long getMonotonicMicros() {
    return 0;
  }
}
