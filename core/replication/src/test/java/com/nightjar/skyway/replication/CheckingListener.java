package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The listener of one simulated process. It applies committed entries like a replica. */
final class CheckingListener implements ReplicationListener<SimulatedEntry> {
  final Map<Long, Long> commitTimesMicros = new HashMap<>();
  int snapshotRequestCount;

  private final SimulatedGroup group;
  private final SimulatedMember member;
  private final InvariantChecker checker;
  private final long[] watermarks;
  private final Set<Long> seenIds = new HashSet<>();
  private final Set<SimulatedEntry> undecidedEntries = new HashSet<>();
  private final TreeMap<Long, Long> unstoredIds = new TreeMap<>();
  private long releasedPosition;

  CheckingListener(SimulatedGroup group, SimulatedMember member) {
    this.group = group;
    this.member = member;
    this.checker = group.checker;
    this.watermarks = new long[group.members.size()];
    this.releasedPosition = member.disk.storedPosition;
    checker.addListener(this);
  }

  long getWatermark(int stream) {
    return watermarks[stream];
  }

  long getMinWatermark() {
    return Arrays.stream(watermarks).min().orElseThrow();
  }

  boolean hasSeen(SimulatedEntry entry) {
    return seenIds.contains(entry.id()) || entry.position() <= releasedPosition;
  }

  /** Moves the decided prefix into the plan store, and releases it. */
  void storeDecidedEntries() {
    long through = getMinWatermark();
    for (SimulatedEntry entry : undecidedEntries) {
      through = Math.min(through, entry.position() - 1);
    }
    if (through > releasedPosition) {
      member.disk.store.putAll(unstoredIds.subMap(releasedPosition, false, through, true));
      releaseThrough(through);
    }
  }

  @Override
  public SimulatedEntry onEntrySeen(int stream, long position, byte[] payload) {
    SimulatedEntry entry = new SimulatedEntry(ByteBuffer.wrap(payload).getLong(), stream, position);
    checker.requireInvariant(
        payload.length <= Replicators.MAX_UNSTAGED_BYTES
            || Arrays.equals(payload, SimulatedMember.createPayload(entry.id(), payload.length)),
        "a large payload is intact",
        entry);
    checker.requireInvariant(seenIds.add(entry.id()), "each entry is seen once", entry);
    undecidedEntries.add(entry);
    return entry;
  }

  @Override
  public void onEntryCommitted(SimulatedEntry entry) {
    checker.requireInvariant(undecidedEntries.remove(entry), "one decision", entry);
    checker.checkCommit(entry);
    unstoredIds.put(entry.position(), entry.id());
    commitTimesMicros.put(entry.id(), group.getNowMicros());
  }

  @Override
  public void onEntryDiscarded(SimulatedEntry entry) {
    checker.requireInvariant(undecidedEntries.remove(entry), "one decision", entry);
    if (entry.position() > releasedPosition) {
      checker.checkDiscard(entry);
    }
  }

  @Override
  public void onWatermark(int stream, long position) {
    checker.checkWatermark(this, stream, watermarks[stream], position);
    watermarks[stream] = position;
  }

  @Override
  public void onSnapshotRequired(int peer, long position) {
    snapshotRequestCount++;
    SimulatedMember source = group.members.get(peer);
    member.scheduleTask(
        member.snapshotMicros,
        () -> {
          if (position > releasedPosition && source.disk.storedPosition >= position) {
            member.disk.store.putAll(
                source.disk.store.subMap(releasedPosition, false, position, true));
            releaseThrough(position);
          }
        });
  }

  private void releaseThrough(long position) {
    releasedPosition = position;
    member.disk.storedPosition = position;
    unstoredIds.headMap(position, true).clear();
    member.replicator.releaseThrough(position);
  }
}
