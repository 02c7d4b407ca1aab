package com.nightjar.skyway.simulator;

import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.sequencer.Sequencer;
import com.nightjar.skyway.storage.MemoryPlanStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One node's log and plan stores. */
final class SimulatedDisk {
  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private final Map<Integer, MemoryPlanStore> storesByPartition = new TreeMap<>();
  private long firstSequence = 1;
  private long durableSequence;
  private long requiredPosition;
  private boolean hasFirstLog;

  SimulatedDisk(ReplicaConfig config) {
    for (int partition : config.shardMap().listShardPartitions(config.getShard())) {
      storesByPartition.put(partition, new MemoryPlanStore(config.shardMap(), partition));
    }
  }

  private SimulatedDisk(Map<Integer, MemoryPlanStore> stores) {
    storesByPartition.putAll(stores);
  }

  MemoryPlanStore getStore(int partition) {
    return Objects.requireNonNull(storesByPartition.get(partition));
  }

  long appendRecord(ByteBuffer record) {
    byte[] bytes = new byte[record.remaining()];
    record.duplicate().get(bytes);
    records.addLast(bytes);
    return getLastSequence();
  }

  long getLastSequence() {
    return firstSequence + records.size() - 1;
  }

  /** Visits the records in (afterSequence, lastSequence], from the last. */
  void visitRecords(long afterSequence, long lastSequence, Consumer<byte[]> visitor) {
    Iterator<byte[]> iterator = records.descendingIterator();
    for (long sequence = getLastSequence();
        sequence > afterSequence && iterator.hasNext();
        sequence--) {
      byte[] record = iterator.next();
      if (sequence <= lastSequence) {
        visitor.accept(record);
      }
    }
  }

  void syncThrough(long sequence) {
    durableSequence = Math.max(durableSequence, sequence);
  }

  /** Drops any prefix of the records below {@code sequence}, as a segmented log may. */
  void truncateBefore(long sequence, SplittableRandom random) {
    long limit = random.nextBoolean() ? sequence : sequence - random.nextInt(20);
    for (; firstSequence < limit && !records.isEmpty(); firstSequence++) {
      records.removeFirst();
    }
  }

  /** Replaces the stores by empty ones, as a start does after one of them was discarded. */
  void setStoresAside(SimulatedDisk emptyDisk) {
    for (MemoryPlanStore store : storesByPartition.values()) {
      requiredPosition = Math.max(requiredPosition, store.getReplacementPosition());
    }
    storesByPartition.putAll(emptyDisk.storesByPartition);
  }

  /** Records that the node has voted in its group with no other disk. */
  void markFirstLog() {
    hasFirstLog = true;
  }

  void replayRecords(Sequencer sequencer) {
    sequencer.requireStoredPosition(requiredPosition);
    if (hasFirstLog) {
      sequencer.handleMessage(new SequencerMessage.MarkUnused());
    }
    long sequence = firstSequence;
    for (byte[] record : List.copyOf(records)) {
      sequencer.replayRecord(sequence++, ByteBuffer.wrap(record));
    }
  }

  /** Cuts the power: a random prefix of the unsynced records survives. */
  void dropUnsyncedWrites(SplittableRandom random) {
    long lastKept =
        random.nextBoolean() || durableSequence >= getLastSequence()
            ? durableSequence
            : random.nextLong(durableSequence, getLastSequence() + 1);
    while (getLastSequence() > lastKept && !records.isEmpty()) {
      records.removeLast();
    }
    durableSequence = getLastSequence();
    storesByPartition.replaceAll((_, store) -> store.copyDurableState());
  }

  /** Returns the disk as a power cut would leave it now. */
  SimulatedDisk copyDurableState(SplittableRandom random) {
    SimulatedDisk copy = new SimulatedDisk(storesByPartition);
    copy.records.addAll(records);
    copy.firstSequence = firstSequence;
    copy.requiredPosition = requiredPosition;
    copy.hasFirstLog = hasFirstLog;
    copy.durableSequence = durableSequence;
    copy.dropUnsyncedWrites(random);
    return copy;
  }

  /** Returns the durable log of this disk with the durable plan store of {@code other}. */
  SimulatedDisk copyWithStoreOf(SimulatedDisk other, SplittableRandom random) {
    SimulatedDisk copy = copyDurableState(random);
    copy.storesByPartition.replaceAll(
        (partition, _) -> other.getStore(partition).copyDurableState());
    return copy;
  }
}
