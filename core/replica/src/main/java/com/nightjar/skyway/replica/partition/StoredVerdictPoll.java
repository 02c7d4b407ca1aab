package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.peer.Outbox;
import java.util.BitSet;

/**
 * Copies the peers' stored verdicts of {@link RuleVersion#V1} plans before this partition decides
 * any. For a component above {@link Airspace#MAX_LINKED_CORRIDOR_COUNT}, 0.1.0 may have finished a
 * search that the engine now ends with a quarantine.
 */
final class StoredVerdictPoll {
  private static final long REQUEST_INTERVAL_MICROS = 500_000;

  /** A majority waits this long for the other regions. */
  private static final long TIMEOUT_MICROS = 30_000_000;

  private final ReplicaConfig config;
  private final int partition;
  private final Engine engine;
  private final PartitionHealth health;
  private final Outbox outbox;

  /** The regions whose stores may be ahead of this one. */
  private final BitSet remainingRegions = new BitSet();

  private long lastPlanPosition = Positions.ORIGIN;
  private long requestedPosition = Long.MIN_VALUE;
  private long nextRequestMicros = Long.MIN_VALUE;
  private long deadlineMicros = Long.MAX_VALUE;

  StoredVerdictPoll(
      ReplicaConfig config, int partition, Engine engine, PartitionHealth health, Outbox outbox) {
    this.config = config;
    this.partition = partition;
    this.engine = engine;
    this.health = health;
    this.outbox = outbox;
    if (RuleVersion.V1.getMaxLinkedCorridors(config.airspace())
        > Airspace.MAX_LINKED_CORRIDOR_COUNT) {
      remainingRegions.set(0, config.getRegionCount());
      remainingRegions.clear(config.getRegion());
    }
  }

  void recordEntry(StreamEvent.EntrySeen entry) {
    if (!remainingRegions.isEmpty()
        && PlanCodec.decodeOptions(entry.payload().plan().content()).ruleVersion()
            == RuleVersion.V1) {
      lastPlanPosition = Math.max(lastPlanPosition, entry.position());
    }
  }

  /** Returns whether the engine must not evaluate yet. */
  boolean isWaiting() {
    return lastPlanPosition > engine.getAppendPosition() && !remainingRegions.isEmpty();
  }

  void runTimers(long nowMicros) {
    if (!isWaiting() || nowMicros < nextRequestMicros) {
      return;
    }
    nextRequestMicros = nowMicros + REQUEST_INTERVAL_MICROS;
    if (health.hasMajority()) {
      deadlineMicros = Math.min(deadlineMicros, nowMicros + TIMEOUT_MICROS);
    }
    if (nowMicros >= deadlineMicros) {
      remainingRegions.clear();
    }
    requestedPosition = engine.getAppendPosition();
    remainingRegions.stream()
        .forEach(region ->
            outbox.sendSnapshotMessage(
                config.getPeerNode(region),
                partition,
                new PartitionMessage.SnapshotRequest(requestedPosition)));
  }

  /**
   * Records a chunk that has been applied. A peer whose store is not ahead answers with an empty
   * range.
   */
  void recordChunk(int senderNode, PartitionMessage.SnapshotChunk chunk) {
    if (chunk.lastPosition() == chunk.after() && chunk.after() == requestedPosition) {
      remainingRegions.clear(config.topology().getRegion(senderNode));
    }
  }
}
