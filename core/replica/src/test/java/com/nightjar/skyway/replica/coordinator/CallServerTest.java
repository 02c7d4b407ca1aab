package com.nightjar.skyway.replica.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.LoadReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.RecoveryConfig;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Another shard requests a listing, whose plans have 1 MiB each. */
final class CallServerTest implements NodeEnvironment, PartitionService {
  private static final int PLAN_BYTES = 1 << 20;
  private static final PartitionRequest.Read<PlanPage> REQUEST =
      new PartitionRequest.Read<>(
          new Query.Listing(PlanFilter.ALL, Positions.ORIGIN, Long.MAX_VALUE, 100), ReadBound.NONE);

  private int planCount;
  private byte[] sentBatch = {};

  @Test
  void sendsAnswerThatFitsMessageBetweenShards() {
    planCount = MessageCategory.MAX_MESSAGE_BYTES / PLAN_BYTES - 3;

    BinaryReader body = serveRequest();

    assertThat(body.readBoolean()).isTrue();
    assertThat(REQUEST.readResult(body).value().records()).hasSize(planCount);
  }

  @Test
  void refusesReadWhoseAnswerExceedsMessageBetweenShards() {
    planCount = MessageCategory.MAX_MESSAGE_BYTES / PLAN_BYTES;

    BinaryReader body = serveRequest();

    assertThat(body.readBoolean()).isFalse();
    assertThat(body.readElement(RemoteCalls.ERROR_CODES)).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  /** Returns the body of the response. */
  private BinaryReader serveRequest() {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0)),
            List.of(
                new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000),
                new Topology.Node("east-1", "east", 1, "localhost", 7001, 8001, 9001)));
    ReplicaConfig config =
        new ReplicaConfig(
            topology,
            airspace,
            ShardMap.createHashed(2, airspace),
            0,
            1,
            2000,
            1,
            RecoveryConfig.DEFAULT,
            1 << 30);
    StatusRegistry registry = new StatusRegistry(config, () -> 0, 0);
    Outbox outbox = new Outbox(config, this, registry);
    new CallServer(this, registry, outbox, this)
        .serveRequest(1, new PeerMessage.Request(0, 0, 7, REQUEST));
    outbox.flushMessages(0);

    assertThat(sentBatch.length).isBetween(1, MessageCategory.MAX_MESSAGE_BYTES);
    BinaryReader batch = new BinaryReader(sentBatch);
    LoadReport.readFrom(batch, config.topology().nodes().size());
    return new BinaryReader(((PeerMessage.Response) PeerMessage.CODEC.readMessage(batch)).body());
  }

  @Override
  @SuppressWarnings("unchecked") // The only request is REQUEST.
  public <T> void callPartition(
      int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
    EncodedPlan plan = new EncodedPlan(new PlanId(1, 2, 3), new byte[PLAN_BYTES]);
    PlanRecord record =
        new PlanRecord(new DecidedPlan(plan, 1, Verdict.ADMITTED, Evidence.EMPTY), null);
    handler.onResult(
        (T) new ReadResult<>(1, new PlanPage(Collections.nCopies(planCount, record), 1)));
  }

  @Override
  public void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message) {
    sentBatch = new byte[message.remaining()];
    message.get(sentBatch);
  }

  @Override
  public void postToSequencer(SequencerMessage message) {}

  @Override
  public void postToWorker(int worker, WorkerMessage message) {}

  @Override
  public long getWallClockMicros() {
    return 0;
  }

  @Override
  public long getMonotonicMicros() {
    return 0;
  }
}
