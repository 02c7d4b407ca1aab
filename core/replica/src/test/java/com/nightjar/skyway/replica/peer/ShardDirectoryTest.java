package com.nightjar.skyway.replica.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.Grant;
import com.nightjar.skyway.replica.status.LoadReport;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which nodes a node contacts. Each first contact costs both of them a TLS handshake. */
final class ShardDirectoryTest implements NodeEnvironment {
  private static final int SHARD_COUNT = 16;

  private long nowMicros = 1_799_258_400_000_000L;
  private final Set<Integer> contactedNodes = new HashSet<>();
  private final ReplicaConfig config = createConfig();
  private final StatusRegistry registry =
      new StatusRegistry(config, this::getMonotonicMicros, nowMicros);
  private final Outbox outbox = new Outbox(config, this, registry);
  private final ShardDirectory directory = new ShardDirectory(config, 0, registry, outbox);

  @BeforeEach
  void publishMajority() {
    registry.publishReport(
        new SequencerReport(new ReplicationStatus(true, true, 1, "", List.of()), 0, Map.of()));
  }

  @Test
  void contactsOnlyOwnRegionWhileItsNodesAnswer() {
    useOtherShards(1_000, /* hasAnswers= */ true);

    assertThat(contactedNodes).allMatch(node -> config.topology().getRegion(node) == 0);
  }

  @Test
  void contactsFewNodesOfOtherRegionsAfterShortDelayInOwnRegion() {
    useOtherShards(100, /* hasAnswers= */ true);
    useOtherShards(500, /* hasAnswers= */ false);

    // The nearest node of each shard, and the burst.
    assertThat(countRemoteContacts()).isLessThanOrEqualTo(SHARD_COUNT - 1 + 11);
  }

  @Test
  void probesAllRegionsAtOnceForOneLateShard() {
    useShard(100, /* hasAnswers= */ true);
    useShard(200, /* hasAnswers= */ false);

    assertThat(countRemoteContacts()).isEqualTo(11);
  }

  @Test
  void probesCongestedShardInOneFurtherRegionAtATime() {
    Grant grant = new Grant(200_000, 1, 0, 1, /* isCongested= */ true, true, false);
    registry
        .getLoads()
        .recordReport(
            directory.getLocalNode(1),
            new LoadReport(true, 200_000, LoadReport.ALL_PARTS, 0, 0, Steering.NONE, grant),
            nowMicros);
    useShard(100, /* hasAnswers= */ true);
    useShard(400, /* hasAnswers= */ false);

    assertThat(countRemoteContacts()).isOne();
  }

  @Test
  void findsAllShardsUnavailableSoonAlthoughBudgetIsExhausted() {
    useOtherShards(100, /* hasAnswers= */ true);
    useOtherShards(1_700, /* hasAnswers= */ false);

    assertThat(IntStream.range(1, SHARD_COUNT)).noneMatch(directory::isShardAvailable);
  }

  private long countRemoteContacts() {
    return contactedNodes.stream().filter(node -> config.topology().getRegion(node) != 0).count();
  }

  private void useShard(int durationMillis, boolean hasAnswers) {
    useShards(1, durationMillis, hasAnswers);
  }

  private void useOtherShards(int durationMillis, boolean hasAnswers) {
    useShards(SHARD_COUNT - 1, durationMillis, hasAnswers);
  }

  private void useShards(int lastShard, int durationMillis, boolean hasAnswers) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowMicros += 1_000;
      directory.runTimers(nowMicros);
      for (int shard = 1; shard <= lastShard; shard++) {
        int node = directory.getLocalNode(shard);
        directory.chooseNode(shard);
        if (hasAnswers) {
          directory.recordMessage(node, /* isHealthy= */ true);
          directory.recordPong(node);
        }
      }
      outbox.flushMessages(nowMicros);
    }
  }

  private static ReplicaConfig createConfig() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (Topology.Region region : ReferenceNetwork.REGIONS) {
        String name = region.name() + "-" + shard;
        nodes.add(new Topology.Node(name, region.name(), shard, name, 7000, 8000, 0));
      }
    }
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    return new ReplicaConfig(
        new Topology(ReferenceNetwork.REGIONS, nodes),
        airspace,
        ShardMap.createHashed(SHARD_COUNT, airspace),
        0,
        1,
        2000,
        1,
        RecoveryConfig.DEFAULT,
        1 << 30);
  }

  @Override
  public long getWallClockMicros() {
    return nowMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }

  @Override
  public void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message) {
    contactedNodes.add(nodeIndex);
  }

  @Override
  public void postToSequencer(SequencerMessage message) {
    throw new AssertionError("unexpected " + message);
  }

  @Override
  public void postToWorker(int worker, WorkerMessage message) {
    throw new AssertionError("unexpected " + message);
  }
}
