package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replication.LogLearner;
import com.nightjar.skyway.storage.DeferredAttempt;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * The entries that survive of one shard group: in its logs, and as its stores' deferred attempts.
 */
final class ShardLog {
  final Layout layout;
  final int shard;
  final LogLearner learner;
  private final List<DeferredAttempt> deferredAttempts;
  private final LongHashSet entryPositions = new LongHashSet();

  ShardLog(Layout layout, int shard, LogLearner learner, List<DeferredAttempt> deferredAttempts) {
    this.layout = layout;
    this.shard = shard;
    this.learner = learner;
    this.deferredAttempts = deferredAttempts;
    visitEntries((position, _, _) -> entryPositions.add(position));
  }

  boolean hasZone(int zone) {
    return zone == Zones.ALL || layout.shardMap().getShard(zone) == shard;
  }

  boolean hasEntry(long position) {
    return entryPositions.contains(position);
  }

  boolean hasEntries() {
    return !entryPositions.isEmpty();
  }

  void visitEntries(LogLearner.EntryVisitor visitor) {
    learner.visitEntries(visitor);
    deferredAttempts.forEach(attempt ->
        visitor.visitEntry(attempt.position(), attempt.payload(), /* isCommitted= */ true));
  }
}
