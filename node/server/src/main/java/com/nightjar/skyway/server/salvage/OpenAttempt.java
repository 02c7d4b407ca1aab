package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.server.maintenance.SalvageState;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A surviving attempt whose outcome no store or backup has. */
final class OpenAttempt {
  private record Key(UUID layoutId, long position, PlanId id) {}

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
  static List<OpenAttempt> listAttempts(Survivors survivors) throws IOException {
    Map<Key, OpenAttempt> attempts = new HashMap<>();
    for (ShardLog log : survivors.logs) {
      log.visitEntries((position, bytes, isCommitted) -> {
        EntryPayload payload = EntryPayload.readFrom(new BinaryReader(bytes));
        addPart(
            new SalvageState.Attempt(log.layout.id(), log.shard, position, payload, isCommitted),
            log.layout,
            survivors,
            attempts);
      });
    }
    for (PlanSource source : survivors.sources) {
      if (source instanceof EarlierSalvageSource earlier) {
        for (SalvageState.Attempt part : earlier.listAttempts()) {
          if (!(survivors.layouts.findLayout(part.layoutId()) instanceof Layout layout)) {
            throw new IOException(
                "no input describes layout %s of the plans in doubt in %s; also supply the data directories of that salvage"
                    .formatted(part.layoutId(), source));
          }
          if (!survivors.layouts.isGivenUp(layout.id())) {
            addPart(part, layout, survivors, attempts);
          }
        }
      }
    }
    return attempts.values().stream()
        .sorted(
            Comparator.<OpenAttempt>comparingLong(attempt -> attempt.position)
                .thenComparing(OpenAttempt::getId)
                .thenComparing(attempt -> attempt.layout.id()))
        .toList();
  }

  private static void addPart(
      SalvageState.Attempt part,
      Layout layout,
      Survivors survivors,
      Map<Key, OpenAttempt> attempts) {
    long position = part.position();
    if (IntStream.of(part.payload().zones())
        .noneMatch(zone ->
            survivors.sources.stream().anyMatch(source -> source.hasOutcome(zone, position)))) {
      OpenAttempt attempt =
          attempts.computeIfAbsent(
              new Key(layout.id(), position, part.payload().plan().id()),
              _ -> new OpenAttempt(layout, position, part.payload()));
      attempt.seenShards.set(part.shard());
      if (part.isCommitted()) {
        attempt.committedShards.set(part.shard());
      }
    }
  }

  Stream<SalvageState.Attempt> streamParts() {
    return seenShards.stream()
        .mapToObj(shard ->
            new SalvageState.Attempt(
                layout.id(), shard, position, payload, committedShards.get(shard)));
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
