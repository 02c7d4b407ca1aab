package com.nightjar.skyway.replica.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.RecoveryConfig;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the node that owns stream 0 of two posts events to its partition. */
final class EventPublisherTest implements NodeEnvironment {
  private static final long POSITION = 100;

  private final ReplicaConfig config = createConfig();
  private final List<StreamEvent> postedEvents = new ArrayList<>();
  private long nowMicros;
  private final StatusRegistry registry = new StatusRegistry(config, this::getMonotonicMicros, 0);
  private final EventPublisher publisher = new EventPublisher(config, this, registry);

  @Test
  void countsLargeEntryByItsBytesUntilItIsProcessed() {
    commitEntry(0, 1 << 20);
    publishEvents(true);
    assertThat(publisher.countUnprocessedEvents()).isGreaterThan(2000);

    registry.publishProgress(
        0,
        new PartitionProgress(
            0, 0, 0, 0, 0, 0, /* processedEventCount= */ 1, "", false, true, true, false, false));
    assertThat(publisher.countUnprocessedEvents()).isOne();
  }

  @Test
  void postsCommitOfAnotherStreamOnlyAtFlushAndThenItsLatestWatermark() {
    publisher.onWatermark(1, 10);
    commitEntry(1);
    publisher.onWatermark(1, 20);
    assertThat(publishEvents(false)).isEmpty();
    assertThat(publishEvents(true))
        .hasSize(3)
        .endsWith(new StreamEvent.EntryCommitted(1), new StreamEvent.WatermarkAdvanced(1, 20));
  }

  @Test
  void postsOwnCommitAndTheWatermarksThatItAwaitsBetweenFlushes() {
    commitEntry(0);
    assertThat(publishEvents(false)).hasSize(2);
    publisher.onWatermark(0, POSITION);
    assertThat(publishEvents(false)).isEmpty();
    publisher.onWatermark(1, POSITION);
    assertThat(publishEvents(false)).hasSize(2);
  }

  @Test
  void defersWatermarksThatNoEntryAwaits() {
    publishEvents(true);
    publisher.onWatermark(0, 10);
    publisher.onWatermark(1, 10);
    assertThat(publishEvents(true)).isEmpty();
    nowMicros += EventPublisher.IDLE_INTERVAL_MICROS;
    assertThat(publishEvents(true)).hasSize(2);
  }

  @Test
  void defersEntriesOfOtherStreamsUntilRequestWaits() {
    publishEvents(true);
    commitRemoteEntry();
    assertThat(publishEvents(true)).isEmpty();

    nowMicros += EventPublisher.IDLE_INTERVAL_MICROS;
    assertThat(publishEvents(true)).hasSize(2);

    commitRemoteEntry();
    registry.publishWaiting(0, true);
    assertThat(publishEvents(true)).hasSize(2);
  }

  @Test
  void postsFullBatchOfOtherStreamsAtFlush() {
    publishEvents(true);
    for (int count = 0; count < EventPublisher.MAX_IDLE_EVENT_COUNT; count += 2) {
      assertThat(publishEvents(true)).isEmpty();
      commitRemoteEntry();
    }

    assertThat(publishEvents(true)).hasSize(EventPublisher.MAX_IDLE_EVENT_COUNT);
  }

  @Test
  void postsEntryAcrossShardsAtFlush() {
    publishEvents(true);
    commitRemoteEntry(1, 3);

    assertThat(publishEvents(true)).hasSize(2);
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
    throw new AssertionError("unexpected message to node " + nodeIndex);
  }

  @Override
  public void postToSequencer(SequencerMessage message) {
    throw new AssertionError("unexpected message " + message);
  }

  @Override
  public void postToWorker(int worker, WorkerMessage message) {
    postedEvents.addAll(((WorkerMessage.StreamEvents) message).events());
  }

  private void commitEntry(int stream) {
    commitEntry(stream, 40);
  }

  private void commitEntry(int stream, int contentBytes) {
    BinaryWriter writer = new BinaryWriter(64);
    new EntryPayload(
            new EncodedPlan(new PlanId(1, 2, 3), new byte[contentBytes]), new int[] {7}, new int[0])
        .writeTo(writer);
    publisher.onEntryCommitted(publisher.onEntrySeen(stream, POSITION, writer.toByteArray()));
  }

  private void commitRemoteEntry(int... partNodes) {
    BinaryWriter writer = new BinaryWriter(64);
    new EntryPayload(new EncodedPlan(new PlanId(1, 2, 3), new byte[40]), new int[] {7}, partNodes)
        .writeTo(writer);
    publisher.onEntryCommitted(
        publisher.onEntrySeen(1, Positions.createPosition(1, 1), writer.toByteArray()));
  }

  private List<StreamEvent> publishEvents(boolean isFlush) {
    postedEvents.clear();
    publisher.publishEvents(isFlush);
    return postedEvents;
  }

  private static ReplicaConfig createConfig() {
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0), new Topology.Region("west", 0, 1)),
            List.of(
                new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000),
                new Topology.Node("west-0", "west", 0, "localhost", 7001, 8001, 9001)));
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    ShardMap shardMap = ShardMap.createHashed(1, airspace);
    return new ReplicaConfig(
        topology, airspace, shardMap, 0, 1, 2000, 1, RecoveryConfig.DEFAULT, 1 << 30);
  }
}
