package com.nightjar.skyway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.RandomHistory.Entry;
import com.nightjar.skyway.engine.certificate.ClassCertificates;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.solver.SerialRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

/** Whatever the arrival order and the number of shards, the engine equals the serial rule. */
class SerialEquivalenceTest {
  private static final String SEED = "1";

  @Property(tries = 600, seed = SEED, shrinking = ShrinkingMode.OFF)
  void givesSerialVerdictsInAnyArrivalOrder(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int shardCount) {
    RandomHistory history = new RandomHistory(seed, 120);
    for (int order = 0; order < 3; order++) {
      checkSchedule(history, order == 0 ? 1 : shardCount, ClassCertificates.STANDARD, seed + order);
    }
  }

  @Property(tries = 500, seed = SEED, shrinking = ShrinkingMode.OFF)
  void givesSerialVerdictsAndReadsAcrossConfigurationChanges(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int shardCount) {
    RandomHistory history = new RandomHistory(seed, 150, seed % 7 == 0, true);
    checkSchedule(history, shardCount, ClassCertificates.STANDARD, seed);
    checkReads(history, shardCount, seed + 1);
  }

  @Property(tries = 600, seed = SEED, shrinking = ShrinkingMode.OFF)
  void givesSerialVerdictsAfterEvictionsAboveDeferredAttempts(
      @ForAll long seed, @ForAll @IntRange(min = 2, max = 4) int shardCount) {
    RandomHistory history = new RandomHistory(seed, 200, seed % 7 == 0, seed % 3 == 0);
    RandomRegion region = new RandomRegion(history, shardCount, ClassCertificates.STANDARD, seed);
    region.separateShards();
    checkRegion(region, seed);
  }

  @Property(tries = 40, seed = SEED, shrinking = ShrinkingMode.OFF)
  void givesSerialVerdictsWithLargeBuckets(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 2) int shardCount) {
    checkSchedule(new RandomHistory(seed, 1000), shardCount, ClassCertificates.STANDARD, seed);
  }

  /** Changes of the capacities outdate the hubs for which buckets were recounted. */
  @Property(tries = 40, seed = SEED, shrinking = ShrinkingMode.OFF)
  void givesSerialVerdictsWithLargeBucketsAcrossConfigurationChanges(@ForAll long seed) {
    checkSchedule(new RandomHistory(seed, 600, false, true), 1, ClassCertificates.STANDARD, seed);
  }

  @Property(tries = 120, seed = SEED, shrinking = ShrinkingMode.OFF)
  void givesSerialVerdictsOnLargeNetworks(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 3) int shardCount) {
    checkSchedule(new RandomHistory(seed, 300, true), shardCount, ClassCertificates.STANDARD, seed);
  }

  @Property(tries = 150, seed = SEED, shrinking = ShrinkingMode.OFF)
  void givesSerialVerdictsWithoutAnyCertificate(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 2) int shardCount) {
    checkSchedule(new RandomHistory(seed, 120), shardCount, new ClassCertificates(List.of()), seed);
  }

  @Property(tries = 300, seed = SEED, shrinking = ShrinkingMode.OFF)
  void readsSerialStateAtAnyPosition(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 3) int shardCount) {
    checkReads(new RandomHistory(seed, 120), shardCount, seed);
  }

  private static void checkReads(RandomHistory history, int shardCount, long seed) {
    RandomRegion region = new RandomRegion(history, shardCount, ClassCertificates.STANDARD, seed);
    RandomReader reader = new RandomReader(region, seed);
    region.runSchedule(seed % 2 == 0, reader::readSometimes);
    reader.checkAnswers();
  }

  @Property(tries = 30, seed = SEED, shrinking = ShrinkingMode.OFF)
  void certifiedPlanMayPrecedeAllPlansAboveItsFrontier(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 3) int shardCount) {
    RandomHistory history = new RandomHistory(seed, 80);
    RandomRegion region = new RandomRegion(history, shardCount, ClassCertificates.STANDARD, seed);
    region.runSchedule(false, () -> {});
    List<Entry> saved = history.entries.stream().filter(entry -> entry.verdict() != null).toList();
    for (Entry entry : saved) {
      Evidence evidence = getEvidence(region, entry);
      if (evidence.path() == Evidence.Path.CERTIFIED) {
        List<Entry> order = new ArrayList<>(saved);
        order.sort(
            Comparator.comparingLong(
                other -> other.equals(entry) ? evidence.frontier() : other.position()));
        SerialRule serialRule = new SerialRule(history.airspace);
        for (int index = 0; index < order.size(); index++) {
          assertThat(serialRule.applyPlan(order.get(index).plan(), index).equals(Verdict.ADMITTED))
              .isEqualTo(order.get(index).verdict().equals(Verdict.ADMITTED));
        }
      }
    }
  }

  private static Evidence getEvidence(RandomRegion region, Entry entry) {
    return region
        .shards
        .get(region.shardMap.getHomeShard(entry.plan().id()))
        .appliedPlans
        .get(entry.position())
        .evidence();
  }

  private static void checkSchedule(
      RandomHistory history, int shardCount, ClassCertificates certificates, long seed) {
    checkRegion(new RandomRegion(history, shardCount, certificates, seed), seed);
  }

  private static void checkRegion(RandomRegion region, long seed) {
    region.runSchedule(seed % 2 == 0, () -> {});
    for (RandomRegion.Shard shard : region.shards) {
      List<Entry> expected =
          shard.ownEntries.stream().filter(entry -> entry.verdict() != null).toList();
      assertThat(List.copyOf(shard.appliedPlans.keySet()))
          .isEqualTo(expected.stream().map(Entry::position).toList());
      for (Entry entry : expected) {
        DecidedPlan plan = shard.appliedPlans.get(entry.position());
        assertThat(plan.getId()).isEqualTo(entry.plan().id());
        assertThat(plan.verdict()).isEqualTo(entry.verdict());
      }
      for (DecidedPlan plan : shard.decisions.values()) {
        assertThat(plan.verdict()).isEqualTo(shard.appliedPlans.get(plan.position()).verdict());
      }
      assertThat(shard.engine.getStatistics().undecidedCount()).isZero();
    }
    checkInstanceCertificates(region);
  }

  private static void checkInstanceCertificates(RandomRegion region) {
    SerialRule serialRule = new SerialRule(region.history.airspace);
    for (Entry entry : region.history.entries) {
      if (entry.verdict() == null) {
        continue;
      }
      Evidence evidence = getEvidence(region, entry);
      if (evidence.path().hasPassedGuard()) {
        Plan plan = entry.plan().decodePlan();
        assertThat(evidence.frontier()).isLessThan(entry.position());
        assertThat(serialRule.checkPlan(plan, evidence.frontier())).isEqualTo(Verdict.ADMITTED);
        assertThat(evidence.worstCaseUnits())
            .isGreaterThanOrEqualTo(serialRule.getPeakUnits(plan, evidence.frontier()))
            .isLessThanOrEqualTo(serialRule.getRules().getMaxCapacity(plan, entry.position()));
      }
      serialRule.applyPlan(entry.plan(), entry.position());
    }
  }
}
