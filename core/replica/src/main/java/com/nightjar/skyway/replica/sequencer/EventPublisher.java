package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.ReplicationListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Passes each partition its own entries and all watermarks. A partition's step costs more than
 * several plans do, so events are posted as late as the requests that may wait for them allow: at
 * once for an entry of this node's stream, at the next flush for another request, and otherwise
 * every {@link #IDLE_INTERVAL_MICROS}.
 */
final class EventPublisher implements ReplicationListener<EventPublisher.EntryHandle> {
  /** How often a partition gets events that no request waits for. */
  static final long IDLE_INTERVAL_MICROS = 10_000;

  /** This many events are posted at the next flush, because an own entry would wait behind them. */
  static final int MAX_IDLE_EVENT_COUNT = 256;

  /** An entry counts as one more event for each this many bytes. */
  private static final int BYTES_PER_EVENT = 512;

  /** {@code eventIndex} is the number of events before the entry's in its queue. */
  private record LargeEntry(long eventIndex, int extraEventCount) {}

  /** An entry, and the queues of the partitions that it touches. */
  record EntryHandle(
      long entryId, int stream, long position, boolean isAwaited, List<EventQueue> queues) {}

  /** The events that one partition has yet to get. */
  static final class EventQueue {
    private final int partition;
    private final List<EventQueue> singleton = List.of(this);
    private List<StreamEvent> events = new ArrayList<>();
    private long postedCount;

    /** The unprocessed large entries, oldest first. */
    private final ArrayDeque<LargeEntry> largeEntries = new ArrayDeque<>();

    private final long[] postedWatermarks;
    private long postedLowestWatermark;

    /** The highest committed position in this node's stream. */
    private long awaitedPosition;

    private boolean isUrgent;

    /** Whether an event concerns an entry that another shard or a forwarded request awaits. */
    private boolean isAwaited;

    private EventQueue(int partition, int streamCount) {
      this.partition = partition;
      postedWatermarks = new long[streamCount];
    }
  }

  private final ShardMap shardMap;
  private final String generationId;
  private final NodeEnvironment environment;
  private final StatusRegistry registry;
  private final WorkerLayout layout;
  private final List<EventQueue> queues;
  private final int nodeIndex;
  private final int ownStream;
  private final long[] watermarks;
  private final IntervalTimer idleTimer = new IntervalTimer(IDLE_INTERVAL_MICROS);

  private long lastEntryId;
  private int forwardTargetMask;

  EventPublisher(ReplicaConfig config, NodeEnvironment environment, StatusRegistry registry) {
    shardMap = config.shardMap();
    generationId = config.generation().id();
    nodeIndex = config.nodeIndex();
    ownStream = config.getRegion();
    watermarks = new long[config.getRegionCount()];
    this.environment = environment;
    this.registry = registry;
    layout = registry.getLayout();
    queues =
        Arrays.stream(layout.listPartitions())
            .mapToObj(partition -> new EventQueue(partition, watermarks.length))
            .toList();
  }

  /** Treats the commits of the streams in {@code mask} like those of this node's stream. */
  void setForwardTargets(int mask) {
    forwardTargetMask = mask;
  }

  void publishEvents(boolean isFlush) {
    long lowestWatermark = Long.MAX_VALUE;
    for (long watermark : watermarks) {
      lowestWatermark = Math.min(lowestWatermark, watermark);
    }
    boolean isIdlePostDue = isFlush && idleTimer.pollExpiry(environment.getMonotonicMicros());
    for (EventQueue queue : queues) {

      if (queue.isUrgent
          || isIdlePostDue
          || (isFlush && isDueAtFlush(queue))
          || queue.postedLowestWatermark < Math.min(lowestWatermark, queue.awaitedPosition)) {
        queue.postedLowestWatermark = lowestWatermark;
        postEvents(queue);
      }
    }
  }

  private boolean isDueAtFlush(EventQueue queue) {
    return queue.isAwaited
        || queue.events.size() >= MAX_IDLE_EVENT_COUNT
        || (!queue.events.isEmpty() && registry.isWaiting(queue.partition));
  }

  /** Counts a large entry as several events, so that the result bounds the queues' memory. */
  long countUnprocessedEvents() {
    long eventCount = 0;
    for (EventQueue queue : queues) {
      long processedCount = registry.getProgress(queue.partition).processedEventCount();
      queue.largeEntries.removeIf(entry -> entry.eventIndex() < processedCount);
      eventCount += queue.postedCount - processedCount;
      for (LargeEntry entry : queue.largeEntries) {
        eventCount += entry.extraEventCount();
      }
    }
    return eventCount;
  }

  @Override
  public EntryHandle onEntrySeen(int stream, long position, byte[] payloadBytes) {
    EntryPayload payload = decodePayload(position, payloadBytes);
    // Once a handover commits, the successor acknowledges plans that a latest read must cover.
    registry.publishEntryPosition(
        LayoutEdit.mayEndGeneration(payload.plan(), generationId)
            ? position + LayoutEdit.HANDOVER_DELAY + 1
            : position);
    registry.getLoads().publishEntryCount(++lastEntryId);
    EntryHandle handle =
        new EntryHandle(
            lastEntryId,
            stream,
            position,
            payload.crossesShards() || Positions.getNodeIndex(position) == nodeIndex,
            selectQueues(payload.zones()));
    StreamEvent event = new StreamEvent.EntrySeen(handle.entryId(), position, payload);
    for (int index = 0; index < handle.queues().size(); index++) {
      EventQueue queue = handle.queues().get(index);
      if (payloadBytes.length >= BYTES_PER_EVENT) {
        queue.largeEntries.add(
            new LargeEntry(
                queue.postedCount + queue.events.size(), payloadBytes.length / BYTES_PER_EVENT));
      }
      queue.events.add(event);
      queue.isAwaited |= payload.crossesShards();
    }
    return handle;
  }

  @Override
  public void onEntryCommitted(EntryHandle handle) {
    StreamEvent event = new StreamEvent.EntryCommitted(handle.entryId());
    for (int index = 0; index < handle.queues().size(); index++) {
      EventQueue queue = handle.queues().get(index);
      queue.events.add(event);
      queue.isAwaited |= handle.isAwaited();
      if (handle.stream() == ownStream || (forwardTargetMask & 1 << handle.stream()) != 0) {
        queue.isUrgent = true;
        queue.awaitedPosition = Math.max(queue.awaitedPosition, handle.position());
      }
    }
  }

  @Override
  public void onEntryDiscarded(EntryHandle handle) {
    addUrgentEvent(handle.queues(), new StreamEvent.EntryDiscarded(handle.entryId()));
  }

  @Override
  public void onWatermark(int stream, long position) {
    watermarks[stream] = position;
  }

  @Override
  public void onSnapshotRequired(int peer, long position) {
    addUrgentEvent(queues, new StreamEvent.SnapshotRequired(peer, position));
  }

  /**
   * Posts the queued events, and then each stream's latest watermark, which implies the earlier.
   */
  private void postEvents(EventQueue queue) {
    for (int stream = 0; stream < watermarks.length; stream++) {
      if (queue.postedWatermarks[stream] != watermarks[stream]) {
        queue.postedWatermarks[stream] = watermarks[stream];
        queue.events.add(new StreamEvent.WatermarkAdvanced(stream, watermarks[stream]));
      }
    }
    queue.postedCount += queue.events.size();
    environment.postToWorker(
        layout.getWorker(queue.partition),
        new WorkerMessage.StreamEvents(
            queue.partition, queue.events, environment.getMonotonicMicros()));
    queue.events = new ArrayList<>();
    queue.isUrgent = false;
    queue.isAwaited = false;
  }

  private List<EventQueue> selectQueues(int[] zones) {
    if (queues.size() == 1) {
      return queues;
    }
    int onlyPartition = shardMap.findOnlyPartition(zones);
    if (onlyPartition != ShardMap.NO_PARTITION) {
      return queues.get(layout.getLocalIndex(onlyPartition)).singleton;
    }
    int[] partitions = shardMap.listPartitions(zones);
    List<EventQueue> selected = new ArrayList<>(partitions.length);
    for (int partition : partitions) {
      if (layout.isLocal(partition)) {
        selected.add(queues.get(layout.getLocalIndex(partition)));
      }
    }
    return selected;
  }

  /** Unlike a malformed message, an entry cannot be dropped, so the error stops the node. */
  private static EntryPayload decodePayload(long position, byte[] payloadBytes) {
    try {
      return EntryPayload.readFrom(new BinaryReader(payloadBytes));
    } catch (MalformedDataException error) {
      throw new IllegalStateException(
          "the entry at position %s is malformed".formatted(Positions.formatPosition(position)),
          error);
    }
  }

  private static void addUrgentEvent(List<EventQueue> targets, StreamEvent event) {
    for (int index = 0; index < targets.size(); index++) {
      targets.get(index).events.add(event);
      targets.get(index).isUrgent = true;
    }
  }
}
