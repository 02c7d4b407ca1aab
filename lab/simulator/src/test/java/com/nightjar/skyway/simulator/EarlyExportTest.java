package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.checker.ClusterRecord;
import com.nightjar.skyway.checker.HistoryVerifier;
import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Acknowledgement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What {@code verify} finds in stores of which one was read before it had all plans. */
final class EarlyExportTest extends SalvageFixture {
  @Test
  void missingCancellationMakesValidVerdictAndConflictLookWrong() {
    startCluster(3, 2);
    Acknowledgement flight = admitPlan(createFullFlight(0, 0));
    script.loop.runFor(CHECKPOINT_MICROS);
    List<DecidedPlan> earlyPlans = captureDisk(0, 0).listPlans();
    admitPlan(script.createCancellation(flight.id()));
    admitPlan(createFullFlight(0, 0, 1));
    submitPlan(createFullFlight(0, 0, 1), Status.EXCLUDED);
    script.loop.runFor(CHECKPOINT_MICROS);
    List<DecidedPlan> otherPlans = captureDisk(1, 0).listPlans();

    assertThat(verifyPlans(earlyPlans, otherPlans))
        .containsExactlyInAnyOrder(Violation.WRONG_VERDICT, Violation.INVALID_CONFLICT);
    assertThat(verifyPlans(captureDisk(0, 0).listPlans(), otherPlans)).isEmpty();
  }

  private Iterable<Violation> verifyPlans(List<DecidedPlan> first, List<DecidedPlan> second) {
    Map<Long, DecidedPlan> plansByPosition = new TreeMap<>();
    Stream.concat(first.stream(), second.stream())
        .forEach(plan -> plansByPosition.put(plan.position(), plan));
    return HistoryVerifier.verifyHistory(
            script.cluster.getAirspace().getAirspace(),
            List.of(),
            new ClusterRecord(List.copyOf(plansByPosition.values()), Map.of(), List.of()),
            Duration.ZERO)
        .getViolations();
  }
}
