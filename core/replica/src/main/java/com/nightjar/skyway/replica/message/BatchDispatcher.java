package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.status.LoadReport;
import com.nightjar.skyway.replica.status.NodeLoads;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decodes a batch from another node's workers, and posts each message to its worker. */
public final class BatchDispatcher {
  private final ReplicaConfig config;
  private final WorkerLayout layout;
  private final NodeEnvironment environment;
  private final NodeLoads loads;

  public BatchDispatcher(ReplicaConfig config, NodeEnvironment environment, NodeLoads loads) {
    this.config = config;
    this.loads = loads;
    this.environment = environment;
    layout = new WorkerLayout(config);
  }

  /**
   * The thread that receives a batch calls this, so that no worker's step delays another's input.
   */
  public void dispatchBatch(int senderNode, byte[] batch) {
    try {
      postMessages(senderNode, batch);
    } catch (MalformedDataException _) {
      environment.postToWorker(WorkerLayout.NETWORK_WORKER, new WorkerMessage.MalformedBatch());
    }
  }

  /** Posts nothing if it raises {@link MalformedDataException}. */
  private void postMessages(int senderNode, byte[] batch) {
    BinaryReader reader = new BinaryReader(batch);
    LoadReport report = LoadReport.readFrom(reader, config.topology().nodes().size());
    Map<Integer, List<PeerMessage>> messagesByWorker = new LinkedHashMap<>();
    while (reader.hasRemaining()) {
      PeerMessage message = PeerMessage.CODEC.readMessage(reader);
      messagesByWorker
          .computeIfAbsent(findWorker(senderNode, message), _ -> new ArrayList<>())
          .add(message);
    }
    int shard = config.topology().getShard(senderNode);
    for (Steering.Share share : report.handoff().shares()) {
      if (config.topology().getShard(share.node()) != shard) {
        throw new MalformedDataException(
            "node %d is not in shard %d".formatted(share.node(), shard));
      }
    }
    loads.recordReport(senderNode, report, environment.getMonotonicMicros());
    messagesByWorker.forEach((worker, messages) -> {
      // A response may be for an earlier process, which had more workers.
      if (worker < layout.getWorkerCount()) {
        environment.postToWorker(
            worker, new WorkerMessage.PeerBatch(senderNode, report.isHealthy(), messages));
      }
    });
  }

  private int findWorker(int senderNode, PeerMessage message) {
    return switch (message) {
      case PeerMessage.ForPartition(int partition, PartitionMessage content) -> {
        if (!isValid(senderNode, content)) {
          throw new MalformedDataException(
              "node %d cannot have sent %s".formatted(senderNode, content));
        }
        requireLocal(partition);
        yield content instanceof PartitionMessage.SnapshotRequest
                || content instanceof PartitionMessage.ChunkAcknowledgement
            ? layout.getReadWorker()
            : layout.getWorker(partition);
      }
      case PeerMessage.Request request -> {
        requireLocal(request.partition());
        yield request.request().getWorker(request.partition(), layout);
      }
      case PeerMessage.Response response -> response.callerWorker();
      case PeerMessage.HistoryRequest _, PeerMessage.HistoryResponse _ -> layout.getReadWorker();
      case PeerMessage.Pong pong -> pong.callerWorker();
      case PeerMessage.ShardConfirmation confirmation -> confirmation.callerWorker();
      case PeerMessage.Ping _,
          PeerMessage.ShardProbe _,
          PeerMessage.MemoryReport _,
          PeerMessage.DiskReport _,
          PeerMessage.DeferralReport _,
          PeerMessage.RetryReport _,
          PeerMessage.DelayReport _ ->
          WorkerLayout.NETWORK_WORKER;
    };
  }

  private boolean isValid(int senderNode, PartitionMessage message) {
    return switch (message) {
      case Vote vote ->
          hasPartition(senderNode, vote.senderPartition())
              && vote.receiverStream() < config.getRegionCount();
      case ConditionalVote vote -> hasPartition(senderNode, vote.senderPartition());
      default -> config.topology().getShard(senderNode) == config.getShard();
    };
  }

  private boolean hasPartition(int node, int partition) {
    return partition < config.shardMap().getPartitionCount()
        && config.shardMap().getPartitionShard(partition) == config.topology().getShard(node);
  }

  private void requireLocal(int partition) {
    if (!layout.isLocal(partition)) {
      throw new MalformedDataException(
          "partition %d is not in shard %d".formatted(partition, config.getShard()));
    }
  }
}
