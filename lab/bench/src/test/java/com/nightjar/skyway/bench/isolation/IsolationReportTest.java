package com.nightjar.skyway.bench.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.bench.load.RunStatistics;
import com.nightjar.skyway.checker.Outcome;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.workload.Operation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IsolationReportTest {
  /** Listings run in seconds 4 and 5, and feeds in seconds 11 and 12. */
  private static final PhaseSchedule SCHEDULE =
      new PhaseSchedule(List.of(HeavyLoop.LISTINGS, HeavyLoop.FEEDS), 2, 2, 2);

  private static final Plan PLAN =
      new Plan("acme", "a", 1, 57, false, List.of(), List.of(), List.of());

  private final IsolationReport report = new IsolationReport(SCHEDULE, "dallas");

  @BeforeEach
  void recordUniformLatency() {
    for (int second = 0; second < SCHEDULE.getDurationSeconds(); second++) {
      recordPlan(second, "dallas", Outcome.ANSWERED, 100);
      recordPlan(second, "boston", Outcome.ANSWERED, 100);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "4, dallas, ANSWERED, 109, true",
    "4, dallas, ANSWERED, 111, false",
    "12, boston, ANSWERED, 104, true",
    "12, boston, ANSWERED, 106, false",
    "3, dallas, ANSWERED, 500, true",
    "1, dallas, REFUSED, 100, true",
    "7, dallas, REFUSED, 100, false",
    "17, boston, UNKNOWN, 100, false"
  })
  void appliesTheLimitsOfEachPhaseAndRegion(
      int second, String region, Outcome outcome, long millis, boolean isTargetMet) {
    recordPlan(second, region, outcome, millis);

    assertThat(report.isTargetMet()).isEqualTo(isTargetMet);
  }

  @Test
  void slowQuietPhaseDoesNotHideSlowLoop() {
    recordPlan(10, "dallas", Outcome.ANSWERED, 120);
    recordPlan(11, "dallas", Outcome.ANSWERED, 120);
    report.addHeavyLoadClientResponses(new HeavyLoadClient.Responses(Map.of("200", 3L), 0));
    report.addHeavyLoadClientResponses(new HeavyLoadClient.Responses(Map.of("429", 7L), 5_000_000));

    assertThat(report.formatReport())
        .containsPattern("listings .* met .*200=3")
        .containsPattern("feeds +120.1 \\(\\+20.0%\\).* MISSED .*429=7}, 5 MB");
  }

  @Test
  void noLoopMeetsTheTargetIfQuietPhasesAreOverloaded() {
    recordPlan(10, "dallas", Outcome.REFUSED, RunStatistics.INFINITE_MICROS / 1000);
    recordPlan(17, "dallas", Outcome.REFUSED, RunStatistics.INFINITE_MICROS / 1000);
    report.addHeavyLoadClientResponses(new HeavyLoadClient.Responses(Map.of(), 0));

    assertThat(report.formatReport()).containsPattern("listings .* MISSED");
  }

  private void recordPlan(int second, String region, Outcome outcome, long millis) {
    report.onFinished(
        new Operation.Submit(second * 1_000_000L, region, PLAN, List.of()), outcome, millis * 1000);
  }
}
