package com.nightjar.skyway.replica.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.storage.MemoryPlanStore;
import com.nightjar.skyway.storage.StoreBase;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker copies a snapshot. Each repeated request makes its source send chunks again. */
final class SlowSnapshotTest implements NodeEnvironment {
  private long nowMicros = 1_799_258_400_000_000L;
  private int requestCount;
  private final ReplicaConfig config = createConfig();
  private final Worker worker =
      new Worker(
          config,
          0,
          this,
          new StatusRegistry(config, this::getMonotonicMicros, nowMicros),
          partition -> new MemoryPlanStore(config.shardMap(), partition),
          Engines::createEngine);

  @BeforeEach
  void startTransfer() {
    worker.loadState();
    StreamEvent event = new StreamEvent.SnapshotRequired(1, Positions.createPosition(nowMicros, 0));
    worker.handleMessage(new WorkerMessage.StreamEvents(0, List.of(event), nowMicros));
    assertThat(countRequestsDuring(100)).isOne();
    deliverChunk(0);
  }

  @Test
  void repeatsNoRequestWhileChunksArriveSlowly() {
    deliverChunks(2, 2_500);

    assertThat(deliverChunks(20, 2_500)).isZero();
    assertThat(countRequestsDuring(11_000)).isOne();
  }

  @Test
  void repeatsRequestPromptlyWhenFastSourceFails() {
    deliverChunks(5, 2_500);
    deliverChunks(20, 100);

    assertThat(countRequestsDuring(1_700)).isOne();
  }

  @Test
  void keepsShortTimeoutWhenEverySecondRequestIsLost() {
    for (int round = 0; round < 5; round++) {
      assertThat(deliverChunks(1, 1_700)).isOne();
    }
  }

  /** Returns the number of requests between the chunks. */
  private int deliverChunks(int chunkCount, int intervalMillis) {
    int count = 0;
    for (int index = 0; index < chunkCount; index++) {
      count += countRequestsDuring(intervalMillis);
      deliverChunk(256 << 10);
    }
    return count;
  }

  /** All chunks have the same range, so only the first one's content is read. */
  private void deliverChunk(int byteCount) {
    PartitionMessage chunk =
        new PartitionMessage.SnapshotChunk(
            Positions.ORIGIN,
            Positions.createPosition(1, 0),
            true,
            StoreBase.NONE,
            List.of(),
            new byte[byteCount]);
    worker.handleMessage(
        new WorkerMessage.PeerBatch(1, true, List.of(new PeerMessage.ForPartition(0, chunk))));
  }

  private int countRequestsDuring(int durationMillis) {
    requestCount = 0;
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      nowMicros += 100_000;
      worker.flushOutput();
    }
    return requestCount;
  }

  private static ReplicaConfig createConfig() {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0), new Topology.Region("west", 0, 1)),
            List.of(
                new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000),
                new Topology.Node("west-0", "west", 0, "localhost", 7001, 8001, 9001)));
    return new ReplicaConfig(
        topology,
        airspace,
        ShardMap.createHashed(1, airspace),
        0,
        1,
        2000,
        1,
        RecoveryConfig.DEFAULT,
        1 << 30);
  }

  @Override
  public void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message) {
    requestCount += category == MessageCategory.SNAPSHOT ? 1 : 0;
  }

  @Override
  public void postToSequencer(SequencerMessage message) {}

  @Override
  public void postToWorker(int index, WorkerMessage message) {}

  @Override
  public long getWallClockMicros() {
    return nowMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }
}
