package com.nightjar.skyway.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Parts and slices must pass generated listings, and find each changed verdict in them. */
final class SlicedVerificationTest {
  private static final int PART_COUNT = 5;
  private static final int SLICE_COUNT = 7;
  private static final int CHANGES_PER_STATUS = 4;
  private static final Evidence EVIDENCE = new Evidence(Evidence.Path.RESIDUE, 0, 0);

  @ParameterizedTest
  @EnumSource(names = {"RUSH", "DENSE_CONFLICTS", "MIXED", "LONG_ROUTES"})
  void findsExactlyTheChangedListings(Profile profile) {
    GeneratedWorkload workload = new GeneratedWorkload(new WorkloadConfig(profile, 500, 3, 1));
    Airspace airspace = new Airspace(workload.getAirspace());
    SerialRule rule = new SerialRule(airspace);
    List<DecidedPlan> plans = new ArrayList<>();
    workload
        .streamPlans(0)
        .map(plan -> PlanCodec.encodePlan(plan, airspace))
        .forEach(plan -> {
          long position = plans.size() + 1;
          plans.add(new DecidedPlan(plan, position, rule.applyPlan(plan, position), EVIDENCE));
        });
    assertVerification(airspace, plans, true);

    Random random = new Random(1);
    for (Status status : Status.values()) {
      List<DecidedPlan> candidates =
          plans.stream().filter(plan -> plan.verdict().status() == status).toList();
      for (int count = 0; count < Math.min(CHANGES_PER_STATUS, candidates.size()); count++) {
        DecidedPlan plan = candidates.get(random.nextInt(candidates.size()));
        Verdict verdict =
            status == Status.ADMITTED || (status == Status.EXCLUDED && count % 2 == 0)
                ? Verdict.QUARANTINED
                : Verdict.ADMITTED;
        // Without the later plans, only the changed verdict itself is wrong.
        List<DecidedPlan> changed = new ArrayList<>(plans.subList(0, (int) plan.position() - 1));
        changed.add(new DecidedPlan(plan.plan(), plan.position(), verdict, EVIDENCE));
        assertVerification(airspace, changed, false);
      }
    }
  }

  private static void assertVerification(
      Airspace airspace, List<DecidedPlan> plans, boolean isCorrect) {
    List<Violation> expected = isCorrect ? List.of() : List.of(Violation.WRONG_VERDICT);
    Findings sliced =
        HistoryVerifier.verifyHistory(
            airspace,
            List.of(),
            new ClusterRecord(plans, Map.of()),
            Duration.ZERO,
            new SessionChecker(),
            _ -> true,
            SLICE_COUNT);
    assertThat(sliced.getViolations())
        .as(sliced.formatReport())
        .containsExactlyElementsOf(expected);
    List<Findings> parts =
        IntStream.range(0, PART_COUNT)
            .mapToObj(index ->
                PartVerifier.verifyPart(
                    airspace,
                    _ -> {},
                    plans::forEach,
                    List.of(),
                    new Part(index, PART_COUNT),
                    Duration.ZERO))
            .toList();
    assertThat(parts.stream().flatMap(part -> part.getViolations().stream()).distinct())
        .containsExactlyElementsOf(expected);
    assertThat(parts.stream().mapToLong(part -> part.getCoverage().get("listed plans")).sum())
        .isEqualTo(plans.size());
  }
}
