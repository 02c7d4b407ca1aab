package com.nightjar.skyway.replica.peer;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.BatchDispatcher;
import com.nightjar.skyway.replica.message.MessageBatcher;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.Replicators;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One worker's messages to partitions and nodes. Only it knows whether they take a queue or a
 * socket.
 */
public final class Outbox {
  /**
   * A shorter interval is chosen to spend CPU on latency, so every batch then gets a packet of its
   * own. See journal/shard-failover.md.
   */
  private static final long MIN_RELAY_FLUSH_INTERVAL_MICROS = 3_000;

  /** A larger batch would delay the sequencer. */
  private static final int MAX_RELAY_BYTES = 64 << 10;

  private final ReplicaConfig config;
  private final NodeEnvironment environment;
  private final StatusRegistry registry;
  private final long deferralMicros;
  private final MessageBatcher<PeerMessage> batcher;
  private final Map<Integer, List<PeerMessage>> messagesByWorker = new LinkedHashMap<>();

  /** The nodes whose batch has an {@link Urgency#IMMEDIATE} message. */
  private final BitSet immediateNodes = new BitSet();

  public Outbox(ReplicaConfig config, NodeEnvironment environment, StatusRegistry registry) {
    this.config = config;
    this.environment = environment;
    this.registry = registry;
    deferralMicros = Replicators.getDeferralMicros(config.flushIntervalMicros());
    batcher = new MessageBatcher<>(PeerMessage.CODEC, this::sendBatch);
  }

  /** Sends to another node, with {@link Urgency#NEXT_POLL}. */
  public void sendToNode(int node, PeerMessage message) {
    batcher.addMessage(node, message);
  }

  /** Sends to a partition of any node. */
  public void sendToPartition(int node, int partition, PartitionMessage message, Urgency urgency) {
    PeerMessage addressed = new PeerMessage.ForPartition(partition, message);
    if (node == config.nodeIndex()) {
      messagesByWorker
          .computeIfAbsent(registry.getLayout().getWorker(partition), _ -> new ArrayList<>())
          .add(addressed);
    } else {
      if (urgency == Urgency.IMMEDIATE) {
        immediateNodes.set(node);
      }
      batcher.addMessage(
          node,
          addressed,
          urgency == Urgency.DEFERRED
              ? environment.getMonotonicMicros() + deferralMicros
              : Long.MIN_VALUE);
    }
  }

  /** Sends to the replicas of {@code partition} in every other region. */
  public void sendToReplicas(int partition, PartitionMessage message) {
    for (int region = 0; region < config.getRegionCount(); region++) {
      if (region != config.getRegion()) {
        sendToPartition(config.getPeerNode(region), partition, message, Urgency.NEXT_POLL);
      }
    }
  }

  /** Sends at once on {@link MessageCategory#SNAPSHOT}. */
  public void sendSnapshotMessage(int node, int partition, PartitionMessage message) {
    sendSnapshotMessage(node, new PeerMessage.ForPartition(partition, message));
  }

  public void sendSnapshotMessage(int node, PeerMessage message) {
    BinaryWriter writer = new BinaryWriter(64);
    PeerMessage.CODEC.writeMessage(message, writer);
    environment.sendMessage(node, MessageCategory.SNAPSHOT, prependReport(writer.toByteArray()));
  }

  public void flushMessages(long nowMicros) {
    if (!messagesByWorker.isEmpty()) {
      messagesByWorker.forEach((worker, messages) ->
          environment.postToWorker(
              worker, new WorkerMessage.PeerBatch(config.nodeIndex(), true, messages)));
      messagesByWorker.clear();
    }
    batcher.flushBatches(nowMicros);
  }

  private void sendBatch(int node, byte[] messages) {
    ByteBuffer batch = prependReport(messages);
    if (node == config.nodeIndex()) {
      // A call returns here if the node to which this one has handed it off fails.
      new BatchDispatcher(config, environment, registry.getLoads())
          .dispatchBatch(node, batch.array());
    } else if (immediateNodes.get(node)
        || messages.length > MAX_RELAY_BYTES
        || config.flushIntervalMicros() < MIN_RELAY_FLUSH_INTERVAL_MICROS) {
      immediateNodes.clear(node);
      environment.sendMessage(node, MessageCategory.WORKER, batch);
    } else {
      environment.postToSequencer(new SequencerMessage.RelayBatch(node, batch.array()));
    }
  }

  private ByteBuffer prependReport(byte[] messages) {
    BinaryWriter report = new BinaryWriter(16);
    registry
        .getLoads()
        .createOwnReport(registry.isHealthy(), registry.getMonotonicMicros())
        .writeTo(report);
    return ByteBuffer.allocate(report.getByteCount() + messages.length)
        .put(report.getBuffer(), 0, report.getByteCount())
        .put(messages)
        .flip();
  }
}
