package com.nightjar.skyway.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.server.admission.ClusterModel.Operation;
import com.nightjar.skyway.server.admission.ClusterModel.RetryRule;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The feedback loops between refusals, retries and processor time. */
final class SurgeTest {
  private static final int START_MILLIS = 6_000;
  private static final int END_MILLIS = 16_000;
  private static final double USUAL_LOAD = 0.4;

  /** The surge leaves 30 - 10 seconds of work, which drain beside the usual load. */
  private static final int DRAIN_MILLIS = (int) (20_000 / (1 - USUAL_LOAD));

  @ParameterizedTest
  @CsvSource({
    "NEVER, 20000",
    "NEVER, 100000",
    "AFTER_RETRY_AFTER, 30000",
    "AT_ONCE_AT_SAME_NODE, 30000",
    "AT_ONCE_AT_NEXT_NODE, 30000"
  })
  void decidesNearCapacityAndRecoversAfterThreeTimesTheCapacity(RetryRule rule, int capacity) {
    ClusterModel model = new ClusterModel(capacity, rule);
    int normalMillis = END_MILLIS + (rule == RetryRule.NEVER ? 1_000 : DRAIN_MILLIS + 5_000);

    model.runLoad(normalMillis + 2_000, millis -> isInSurge(millis) ? 3 : USUAL_LOAD);

    List<Operation> all = model.operations;
    assertThat(all.stream().filter(operation -> isInSurge(operation.startMillis)).count())
        .isGreaterThan(9L * capacity);
    assertThat(
            computePercentile(
                all,
                99,
                operation -> isInSurge(operation.startMillis),
                operation -> operation.attemptLatencyMillis))
        .isLessThan(300);
    assertThat(
            computePercentile(
                all,
                99,
                operation -> operation.firstRefusalDelayMillis >= 0,
                operation -> operation.firstRefusalDelayMillis))
        .isLessThan(100);
    if (rule == RetryRule.NEVER || rule == RetryRule.AFTER_RETRY_AFTER) {
      assertThat(
              computePercentile(
                  all,
                  99,
                  operation -> operation.firstRefusalDelayMillis >= 0,
                  operation -> operation.maxRefusalDelayMillis))
          .isLessThan(100);
    }
    assertThat(all.stream().mapToLong(operation -> operation.attemptCount).sum())
        .isLessThan(4L * all.size());
    assertThat(
            all.stream()
                .filter(operation -> operation.isUrgent || operation.dueMillis > normalMillis)
                .filter(operation -> operation.attemptCount > 1 || operation.startMillis < 0)
                .count())
        .isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_ONCE_AT_SAME_NODE", "AT_ONCE_AT_NEXT_NODE"})
  void acceptsNewRequestsWhileTheRetriesOfASurgeDrain(RetryRule rule) {
    ClusterModel model = new ClusterModel(30_000, rule);

    model.runLoad(END_MILLIS + 12_000, millis -> isInSurge(millis) ? 2 : USUAL_LOAD);

    List<Operation> newOperations =
        model.operations.stream()
            .filter(operation -> operation.dueMillis > END_MILLIS + 3_000)
            .toList();
    assertThat(
            newOperations.stream()
                .filter(operation -> operation.attemptCount > 1 || operation.startMillis < 0)
                .count())
        .isLessThan(newOperations.size() / 100);
  }

  @ParameterizedTest
  @CsvSource({"1, 80", "1, 400", "1, 1000", "5, 400", "12, 150", "12, 400", "12, 1000"})
  void refusesNothingAfterPause(int nodeCount, int pauseMillis) {
    ClusterModel model = new ClusterModel(60_000, RetryRule.NEVER);
    model.runLoad(START_MILLIS, _ -> 0.6);

    model.pauseNodes(nodeCount, pauseMillis);
    model.runLoad(6_000, _ -> 0.6);

    assertThat(model.operations.stream().filter(operation -> operation.startMillis < 0).count())
        .isZero();
  }

  /**
   * Expects the known issue five-silent-regions-delay-the-rest: a node cannot tell the resent
   * requests from those of its own clients, whose p99 should stay under 300 ms.
   */
  @Test
  void delaysOtherRegionsWhenClientsOfFiveSilentOnesTimeOut() {
    ClusterModel model = new ClusterModel(60_000, RetryRule.AT_ONCE_AT_NEXT_NODE);
    model.runLoad(START_MILLIS, _ -> 0.6);
    model.silenceNodes(5, 5_000);

    model.runLoad(15_000, _ -> 0.6);

    assertThat(computeSurvivorP99Millis(model, START_MILLIS)).isLessThan(300);
    assertThat(computeSurvivorP99Millis(model, START_MILLIS + 5_000)).isGreaterThan(1_000);
  }

  /** Covers the requests that were due in the 4 s from {@code startMillis}. */
  private static double computeSurvivorP99Millis(ClusterModel model, int startMillis) {
    return computePercentile(
        model.operations,
        99,
        operation ->
            operation.homeNode >= 5
                && operation.dueMillis >= startMillis
                && operation.dueMillis < startMillis + 4_000,
        operation ->
            operation.startMillis < 0
                ? Double.POSITIVE_INFINITY
                : operation.attemptLatencyMillis + operation.lastSendMillis - operation.dueMillis);
  }

  private static boolean isInSurge(int millis) {
    return millis >= START_MILLIS && millis < END_MILLIS;
  }

  private static double computePercentile(
      List<Operation> operations,
      int percentile,
      Predicate<Operation> filter,
      ToDoubleFunction<Operation> value) {
    double[] values = operations.stream().filter(filter).mapToDouble(value).sorted().toArray();
    return values[values.length * percentile / 100];
  }
}
