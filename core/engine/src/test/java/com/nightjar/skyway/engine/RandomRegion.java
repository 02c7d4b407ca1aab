package com.nightjar.skyway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.RandomHistory.Entry;
import com.nightjar.skyway.engine.certificate.ClassCertificates;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The shards of one region, fed a {@link RandomHistory} in a seeded order: entries, commits,
 * watermarks and votes arrive late and reordered, and shards defer attempts, restart or fetch
 * snapshots.
 */
final class RandomRegion {
  /** One shard's progress through its entries. */
  final class Shard extends TestShard {
    final List<Entry> ownEntries = new ArrayList<>();
    final List<Entry> unseenEntries = new ArrayList<>();
    final List<Entry> uncommittedEntries = new ArrayList<>();
    final Map<Entry, Attempt> attemptByEntry = new HashMap<>();
    final Map<Attempt, Entry> entryByAttempt = new HashMap<>();
    final List<Entry> notifiedEntries = new ArrayList<>();

    Shard(int index, ClassCertificates certificates, int sliceCost) {
      super(
          new EngineConfig(history.airspace, shardMap, index, RandomHistory.STREAM_COUNT),
          certificates,
          sliceCost);
      for (Entry entry : history.entries) {
        if (Arrays.binarySearch(shardMap.listShards(entry.zones()), index) >= 0) {
          ownEntries.add(entry);
        }
      }
      unseenEntries.addAll(ownEntries);
    }

    @Override
    public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {
      super.onVote(attempt, vote, evidence);
      Entry entry = entryByAttempt.get(attempt);
      Verdict earlier =
          votesByEntry.computeIfAbsent(entry, _ -> new HashMap<>()).put(config.shard(), vote);
      assertThat(earlier).as("the vote before a restart").isIn(null, vote);
      evidenceByEntry.merge(entry, evidence, Evidence::combineEvidence);
      if (vote.status() != Status.ADMITTED) {
        inadmissibleEntries.add(entry);
      }
      notifyShards(entry);
    }

    @Override
    public void onInadmissible(Attempt attempt) {
      super.onInadmissible(attempt);
      inadmissibleEntries.add(entryByAttempt.get(attempt));
      notifyShards(entryByAttempt.get(attempt));
    }
  }

  private static final Evidence PEER_EVIDENCE =
      new Evidence(Evidence.Path.RESIDUE, Positions.ORIGIN, 0);

  final RandomHistory history;
  final ShardMap shardMap;
  final List<Shard> shards = new ArrayList<>();

  /** Whether a shard gets no vote before it has applied or deferred all its entries. */
  private boolean withholdsVotes;

  private final Random random;
  private final long endPosition;
  private final int reorderCount;
  private final boolean hasDeferrals;
  private final Map<Entry, Map<Integer, Verdict>> votesByEntry = new HashMap<>();
  private final Map<Entry, Evidence> evidenceByEntry = new HashMap<>();
  private final Set<Entry> inadmissibleEntries = new HashSet<>();
  private final Set<Entry> restoredEntries = new HashSet<>();

  RandomRegion(RandomHistory history, int shardCount, ClassCertificates certificates, long seed) {
    this.history = history;
    random = new Random(seed);
    shardMap = ShardMap.createHashed(shardCount, history.airspace);
    endPosition = history.entries.getLast().position() + 1;
    reorderCount = new int[] {2, 10, 1000}[random.nextInt(3)];
    hasDeferrals = random.nextInt(4) > 0;
    for (int index = 0; index < shardCount; index++) {
      // With a slice cost of 0, an evaluation is suspended after each period and corridor slot.
      shards.add(new Shard(index, certificates, (seed >> 1) % 2 == 0 ? 0 : Evaluation.SLICE_COST));
    }
  }

  long getAppliedPosition() {
    return shards.stream()
        .mapToLong(shard -> shard.engine.getAppliedPosition())
        .min()
        .orElseThrow();
  }

  /** Makes the schedule that of an outage which lasts for the whole history. */
  void separateShards() {
    withholdsVotes = true;
    shards.forEach(shard -> shard.releasesEarly = true);
  }

  /** Delivers everything, and calls {@code afterStep} after each step. */
  void runSchedule(boolean hasRecoveries, Runnable afterStep) {
    int commitWeight = 1 + random.nextInt(30);
    for (int step = 0; getAppliedPosition() < endPosition; step++) {
      assertThat(step).as("steps without completion").isLessThan(2000 * history.entries.size());
      Shard shard = shards.get(random.nextInt(shards.size()));
      int choice = random.nextInt(70 + commitWeight);
      if (choice < 25) {
        addEntry(shard);
      } else if (choice < 37) {
        advanceWatermark(shard);
      } else if (choice < 42) {
        allowDeferral(shard);
      } else if (choice < 57) {
        deliverOutcome(shard);
      } else if (choice < 69) {
        evaluateShard(shard);
      } else if (choice >= 70) {
        settleEntry(shard);
      } else if (hasRecoveries && random.nextInt(8) == 0) {
        restartShard(shard);
      } else if (hasRecoveries && random.nextInt(4) == 0) {
        restoreSnapshot(shard);
      }
      afterStep.run();
    }
  }

  private void evaluateShard(Shard shard) {
    if (shard.releasesEarly) {
      shard.engine.allowReleaseThrough(shard.engine.getAppendPosition());
    }
    if (random.nextInt(4) == 0) {
      shard.engine.evaluateAttempts();
    } else {
      shard.engine.evaluateNextAttempts();
    }
  }

  private Entry removeRandom(List<Entry> entries) {
    return entries.remove(random.nextInt(Math.min(entries.size(), reorderCount)));
  }

  private int getShardCount(Entry entry) {
    return shardMap.listShards(entry.zones()).length;
  }

  private void addEntry(Shard shard) {
    if (shard.unseenEntries.isEmpty()) {
      return;
    }
    Entry entry = removeRandom(shard.unseenEntries);
    if (entry.position() > shard.engine.getAppendPosition()) {
      addAttempt(shard, entry);
    }
  }

  private Attempt addAttempt(Shard shard, Entry entry) {
    Attempt attempt =
        shard.engine.addAttempt(
            entry.position(), entry.plan(), entry.zones(), getShardCount(entry) > 1);
    shard.attemptByEntry.put(entry, attempt);
    shard.entryByAttempt.put(attempt, entry);
    shard.uncommittedEntries.add(entry);
    shard.notifiedEntries.add(entry);
    return attempt;
  }

  /** A void entry of several shards may still commit in some of them. */
  private void settleEntry(Shard shard) {
    if (shard.uncommittedEntries.isEmpty()) {
      return;
    }
    Entry entry = removeRandom(shard.uncommittedEntries);
    Attempt attempt = shard.attemptByEntry.get(entry);
    if (!entry.isVoid()) {
      shard.engine.commitAttempt(attempt);
    } else if (shardMap.listShards(entry.zones())[0] != shard.config.shard()
        && random.nextBoolean()) {
      shard.engine.commitAttempt(attempt);
      shard.uncommittedEntries.add(entry);
    } else {
      shard.engine.voidAttempt(attempt);
    }
  }

  private void advanceWatermark(Shard shard) {
    int stream = random.nextInt(RandomHistory.STREAM_COUNT);
    shard.engine.advanceWatermark(
        stream, findSeenPosition(shard, entry -> entry.stream() == stream));
  }

  private void allowDeferral(Shard shard) {
    if (hasDeferrals || withholdsVotes) {
      shard.engine.allowDeferralThrough(shard.engine.getIndexedPosition());
    }
  }

  private long findSeenPosition(Shard shard, Predicate<Entry> isRelevant) {
    return shard.unseenEntries.stream()
        .filter(isRelevant)
        .findFirst()
        .map(entry -> entry.position() - 1)
        .orElse(endPosition);
  }

  private void notifyShards(Entry entry) {
    for (int index : shardMap.listShards(entry.zones())) {
      shards.get(index).notifiedEntries.add(entry);
    }
  }

  private void deliverOutcome(Shard shard) {
    if (shard.notifiedEntries.isEmpty()
        || (withholdsVotes && shard.engine.getAppendPosition() < endPosition)) {
      return;
    }
    Entry entry = removeRandom(shard.notifiedEntries);
    Attempt attempt = shard.attemptByEntry.get(entry);
    if (attempt == null || getShardCount(entry) == 1) {
      return;
    }
    Map<Integer, Verdict> entryVotes = votesByEntry.getOrDefault(entry, Map.of());
    if (entryVotes.size() == getShardCount(entry)) {
      shard.engine.resolveAttempt(
          attempt,
          entryVotes.values().stream().reduce(Verdict::combineVotes).orElseThrow(),
          evidenceByEntry.get(entry));
    } else if (restoredEntries.contains(entry)) {
      shard.engine.resolveAttempt(attempt, entry.verdict(), PEER_EVIDENCE);
    } else if (inadmissibleEntries.contains(entry)) {
      shard.engine.markInadmissible(attempt);
    }
  }

  private void restartShard(Shard shard) {
    shard.attemptByEntry.clear();
    shard.uncommittedEntries.clear();
    shard.unseenEntries.clear();
    shard.restartEngine(attempt -> addAttempt(shard, shard.entryByAttempt.get(attempt)));
    shard.ownEntries.stream()
        .filter(entry -> entry.position() > shard.engine.getAppendPosition())
        .forEach(shard.unseenEntries::add);
  }

  /** Applies the next plans as a peer in another region has decided or deferred them. */
  private void restoreSnapshot(Shard shard) {
    List<Entry> entries =
        shard.ownEntries.stream()
            .filter(entry ->
                entry.position() > shard.engine.getAppendPosition() && entry.verdict() != null)
            .limit(2 + random.nextInt(20))
            .toList();
    if (entries.size() < 2) {
      return;
    }
    List<DecidedPlan> plans = new ArrayList<>();
    for (Entry entry : entries.subList(0, entries.size() - 1)) {
      if (hasDeferrals && random.nextInt(4) == 0) {
        if (!shard.engine.restorePlans(plans)) {
          return;
        }
        plans.clear();
        restoreDeferredEntry(shard, entry);
        continue;
      }
      plans.add(new DecidedPlan(entry.plan(), entry.position(), entry.verdict(), PEER_EVIDENCE));
      restoredEntries.add(entry);
      notifyShards(entry);
    }
    if (shard.engine.restorePlans(plans)) {
      shard.engine.skipThrough(entries.getLast().position() - 1);
    }
  }

  private void restoreDeferredEntry(Shard shard, Entry entry) {
    Attempt attempt =
        shard.attemptByEntry.containsKey(entry)
            ? shard.attemptByEntry.get(entry)
            : addAttempt(shard, entry);
    shard.engine.commitAttempt(attempt);
    shard.engine.restoreDeferredAttempt(attempt);
  }
}
