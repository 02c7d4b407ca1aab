package com.nightjar.skyway.solver;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class StateSummaryTest {
  @Property(tries = 50)
  void ignoresOrderAndPartition(@ForAll long seed, @ForAll @IntRange(max = 30) int splitIndex) {
    RandomPlans generator = new RandomPlans(seed, AIRSPACE, 4, 2, 2);
    TestHistory history = new TestHistory(AIRSPACE);
    IntStream.range(0, 30).forEach(_ -> history.addPlan(generator.createPlan()));
    List<DecidedPlan> shuffled = new ArrayList<>(history.listPlans());
    Collections.shuffle(shuffled, new Random(seed));
    StateSummary first = summarizePlans(shuffled.subList(0, splitIndex));
    assertThat(first.addSummary(summarizePlans(shuffled.subList(splitIndex, 30))))
        .isEqualTo(summarizePlans(history.listPlans()));
  }

  @Test
  void dependsOnPositionStatusAndConflictButNotEvidence() {
    DecidedPlan plan = new TestHistory(AIRSPACE).addPlan(createFlight("a", 0, 1, 60));
    List<DecidedPlan> variants = new ArrayList<>();
    variants.add(new DecidedPlan(plan.plan(), 2, Verdict.ADMITTED, plan.evidence()));
    Stream.of(
            Verdict.ADMITTED,
            Verdict.QUARANTINED,
            Verdict.createExcluded(Conflict.createNoise(1, 1, List.of())),
            Verdict.createExcluded(Conflict.createNoise(1, 1, List.of(plan.getId()))))
        .forEach(
            verdict -> variants.add(new DecidedPlan(plan.plan(), 1, verdict, plan.evidence())));
    assertThat(variants.stream().map(variant -> summarizePlans(List.of(variant)).formatDigest()))
        .doesNotHaveDuplicates();
    Evidence certificate = new Evidence(Evidence.Path.CERTIFIED, 0, 3);
    assertThat(
            summarizePlans(List.of(new DecidedPlan(plan.plan(), 1, plan.verdict(), certificate))))
        .isEqualTo(summarizePlans(List.of(plan)));
  }

  /** Digests are stored, and compared between versions. */
  @Test
  void keepsPinnedDigest() {
    TestHistory history = new TestHistory(AIRSPACE);
    PlanId first = history.addPlan(createFlight("a", 0, 3, 60)).getId();
    history.addPlan(createFlight("b", 0, 3, 60));
    history.addPlan(createCancellation("c", first));
    history.addPlan(createConstraintPlan("d", createChoice(true, 1, "n0", "n1", "n2", "n3", "n4")));
    StateSummary summary = summarizePlans(history.listPlans());
    assertThat(summary.formatDigest()).isEqualTo("06f1c4f0eef9e635841baedd9d441f7a");
    assertThat(
            List.of(summary.admittedCount(), summary.excludedCount(), summary.quarantinedCount()))
        .containsExactly(2L, 1L, 1L);
  }

  private static StateSummary summarizePlans(List<DecidedPlan> plans) {
    StateSummary summary = StateSummary.EMPTY;
    for (DecidedPlan plan : plans) {
      summary = summary.addPlan(plan, plan.plan().decodePlan().replaces());
    }
    return summary;
  }
}
