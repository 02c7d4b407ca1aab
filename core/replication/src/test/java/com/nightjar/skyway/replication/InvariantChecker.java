package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the promises of {@link ReplicationListener} across all processes, ended ones too. */
final class InvariantChecker {
  private final SimulatedGroup group;
  private final List<CheckingListener> listeners = new ArrayList<>();
  private final List<TreeMap<Long, SimulatedEntry>> committedByStream = new ArrayList<>();
  private final Set<Long> committedIds = new HashSet<>();
  private final Set<Long> discardedIds = new HashSet<>();

  InvariantChecker(SimulatedGroup group, int memberCount) {
    this.group = group;
    for (int stream = 0; stream < memberCount; stream++) {
      committedByStream.add(new TreeMap<>());
    }
  }

  void addListener(CheckingListener listener) {
    listeners.add(listener);
  }

  boolean isCommitted(SimulatedEntry entry) {
    return committedIds.contains(entry.id());
  }

  int getCommittedCount() {
    return committedIds.size();
  }

  /** Returns the id of each committed entry at or below {@code position}, by position. */
  Map<Long, Long> getCommittedIds(long position) {
    Map<Long, Long> ids = new TreeMap<>();
    for (TreeMap<Long, SimulatedEntry> entries : committedByStream) {
      entries.headMap(position, true).forEach((key, entry) -> ids.put(key, entry.id()));
    }
    return ids;
  }

  void checkCommit(SimulatedEntry entry) {
    if (!committedIds.add(entry.id())) {
      return;
    }
    requireInvariant(!discardedIds.contains(entry.id()), "agreement", entry);
    requireInvariant(
        committedByStream.get(entry.stream()).put(entry.position(), entry) == null,
        "unique positions",
        entry);
    for (CheckingListener listener : listeners) {
      if (listener.getWatermark(entry.stream()) >= entry.position()) {
        requireInvariant(listener.hasSeen(entry), "watermark superset", entry);
      }
    }
    // A member whose vote was in flight when it lost its disk gets the entry back in recovery.
    long copyCount =
        group.members.stream()
            .filter(member ->
                member.isDamaged || member.disk.containsEntry(entry.id(), entry.position()))
            .count();
    requireInvariant(copyCount > group.members.size() / 2, "majority durability", entry);
  }

  void checkDiscard(SimulatedEntry entry) {
    discardedIds.add(entry.id());
    requireInvariant(!isCommitted(entry), "agreement", entry);
  }

  void checkWatermark(CheckingListener listener, int stream, long previous, long position) {
    requireInvariant(position > previous, "rising watermarks", position);
    for (SimulatedEntry entry :
        committedByStream.get(stream).subMap(previous, false, position, true).values()) {
      requireInvariant(listener.hasSeen(entry), "watermark superset", entry);
    }
  }

  void requireInvariant(boolean isKept, String invariant, Object subject) {
    if (!isKept) {
      throw new AssertionError(
          invariant + " is violated for " + subject + " at " + group.getNowMicros() + " us");
    }
  }
}
