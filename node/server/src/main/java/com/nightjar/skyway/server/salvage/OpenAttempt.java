package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.replica.message.EntryPayload;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** A surviving attempt whose outcome no store or backup has. */
final class OpenAttempt {
  final Layout layout;
  final long position;
  final EntryPayload payload;

  /** The shards whose part survives. */
  final BitSet seenShards = new BitSet();

  final BitSet committedShards = new BitSet();

  private OpenAttempt(Layout layout, long position, EntryPayload payload) {
    this.layout = layout;
    this.position = position;
    this.payload = payload;
  }

  /** Returns the open attempts of {@code survivors} in position order. */
  static List<OpenAttempt> listAttempts(Survivors survivors) {
    record Key(UUID layoutId, long position, PlanId id) {}
    Map<Key, OpenAttempt> attempts = new HashMap<>();
    for (ShardLog log : survivors.logs) {
      log.visitEntries((position, bytes, isCommitted) -> {
        EntryPayload payload = EntryPayload.readFrom(new BinaryReader(bytes));
        if (IntStream.of(payload.zones())
            .noneMatch(zone ->
                survivors.sources.stream().anyMatch(source -> source.hasOutcome(zone, position)))) {
          OpenAttempt attempt =
              attempts.computeIfAbsent(
                  new Key(log.layout.id(), position, payload.plan().id()),
                  _ -> new OpenAttempt(log.layout, position, payload));
          attempt.seenShards.set(log.shard);
          if (isCommitted) {
            attempt.committedShards.set(log.shard);
          }
        }
      });
    }
    return attempts.values().stream()
        .sorted(
            Comparator.<OpenAttempt>comparingLong(attempt -> attempt.position)
                .thenComparing(OpenAttempt::getId)
                .thenComparing(attempt -> attempt.layout.id()))
        .toList();
  }

  PlanId getId() {
    return payload.plan().id();
  }

  boolean belongsTo(Layout other) {
    return layout.id().equals(other.id());
  }

  boolean mayEndGeneration() {
    return LayoutEdit.mayEndGeneration(payload.plan(), layout.id().toString());
  }
}
