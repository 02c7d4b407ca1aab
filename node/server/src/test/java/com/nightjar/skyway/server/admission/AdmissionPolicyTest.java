package com.nightjar.skyway.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.replica.NodeLoad;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The policy in front of a modelled deciding thread, in steps of 1 ms of simulated time. */
final class AdmissionPolicyTest {
  private static final int CAPACITY_PER_MILLI = 40;
  private static final int UNIT_COST_BYTES = 2_000;
  private static final int LARGE_BODY_BYTES = 180_000;
  private static final int PARSE_MILLIS = 20;
  private static final int FEEDBACK_MILLIS = 75;

  /** The priority of each urgent request of these operators is revoked. */
  private static final String DUMMY_PREFIX = "dummy";

  private final AdmissionPolicy policy = new AdmissionPolicy(512 << 20);
  private final Random random = new Random(1);
  private final List<Request> requests = new ArrayList<>();
  private final List<Long> delaysMicros = new ArrayList<>();
  private final Deque<Request> unparsedRequests = new ArrayDeque<>();
  private int nowMillis;
  private double backlog;
  private double utilization;
  private final List<Runnable> nextStepTasks = new ArrayList<>();
  private boolean isPaused;
  private boolean retriesAtOnce;
  private boolean isGroupDelayed = true;

  @Test
  void startsEveryRequestAtOnceBelowCapacity() {
    runLoad(5_000, _ -> sendRush(34));
    assertThat(requests).allMatch(request -> request.startMillis == request.arrivalMillis);
  }

  @Test
  void refusesNothingAfterPause() {
    runLoad(
        6_000,
        millis -> {
          isPaused = millis >= 2_000 && millis < 2_400;
          sendRush(20);
        });
    assertThat(requests).allMatch(Request::isStarted);
  }

  @Test
  void keepsThroughputAndLatencyAtTwiceTheCapacity() {
    runLoad(16_000, millis -> sendRush(millis >= 2_000 && millis < 12_000 ? 80 : 16));

    assertThat(
            requests.stream()
                .filter(request -> request.startMillis >= 2_000 && request.startMillis < 12_000)
                .count())
        .isGreaterThan(9_000L * CAPACITY_PER_MILLI);
    assertThat(getP99Millis(request -> request.arrivalMillis >= 3_500)).isLessThan(120);
    assertThat(requests.stream().filter(request -> request.arrivalMillis >= 13_000))
        .allMatch(request -> request.isStarted() && request.latencyMillis < 2);
  }

  @Test
  void answersEveryRequestAtShutdown() {
    runLoad(6_000, _ -> sendRush(80));
    assertThat(policy.getRefusalCount()).isGreaterThan(100_000);
    policy.refuseAllRequests();
    assertThat(requests).allMatch(request -> request.isStarted() != request.isRefusalSent);
  }

  @Test
  void countsQueueingTimeTowardTheDelayOfARefusal() {
    runLoad(
        18_000,
        millis -> {
          sendRush(millis >= 4_000 && millis < 9_000 ? 45 : 30);
          for (int index = 0; millis < 1_000 && index < 60; index++) {
            sendRequest("burst", 1);
          }
        });
    assertThat(requests).allMatch(request -> request.isStarted() != request.isRefusalSent);
    assertThat(
            requests.stream()
                .filter(request -> request.isRefusalSent)
                .mapToDouble(request -> request.latencyMillis)
                .max()
                .orElseThrow())
        .isLessThanOrEqualTo(8_025);
  }

  @Test
  void delaysRefusalsOfEarlyRetriesBeyondTheirRate() {
    retriesAtOnce = true;
    runLoad(6_000, _ -> sendRush(80));

    assertThat(policy.getRefusalCount()).isGreaterThan(100_000);
    Set<RequestContent> refusedContents = new HashSet<>();
    assertThat(
            requests.stream()
                .filter(request -> request.isRefusalSent && !refusedContents.add(request.content))
                .count())
        .isBetween(100L, 4_000L);
  }

  @ParameterizedTest
  @CsvSource({"1, 2000", "4, 14000"})
  void givesDummyAmendmentsNoMoreThanTheOrdinaryShare(int cost, int byteCount) {
    runLoad(
        8_000,
        _ -> {
          for (int index = 0; index < 40; index++) {
            sendRequest("honest" + index, cost, byteCount);
            sendRequest(DUMMY_PREFIX + index, cost, byteCount);
            sendRequest(
                DUMMY_PREFIX + index,
                cost,
                new TestContent(
                    byteCount, /* isSubmission= */ true, /* isUrgent= */ true, 0, index));
          }
        });

    Map<Boolean, Long> countByIsDummy =
        requests.stream()
            .filter(request -> request.startMillis > 4_000)
            .collect(
                Collectors.partitioningBy(
                    request -> request.operator.startsWith(DUMMY_PREFIX), Collectors.counting()));
    assertThat(countByIsDummy.get(true)).isLessThan(countByIsDummy.get(false) * 11 / 10);
  }

  @Test
  void refusesOnlyOperatorsAboveTheFairShare() {
    runLoad(
        5_000,
        millis -> {
          sendRush(20);
          for (int index = 0; index < 60; index++) {
            sendRequest("large-" + index, 1);
          }
        });
    assertThat(requests.stream().filter(request -> request.error != null))
        .isNotEmpty()
        .allMatch(request ->
            request.operator.startsWith("large") && request.error == ErrorCode.OVERLOADED);
  }

  @Test
  void queuesBurstOfOneOperatorWithoutDelayingOthers() {
    runLoad(
        10_000,
        millis -> {
          sendRush(16);
          for (int index = 0; millis >= 2_000 && millis < 3_000 && index < 60; index++) {
            sendRequest("burst", 1);
          }
        });
    assertThat(requests).allMatch(Request::isStarted);
    assertThat(getP99Millis(request -> !request.operator.equals("burst"))).isLessThan(3);
  }

  @Test
  void raisesOperatorRateForSustainedDemandButNotForBurst() {
    List<Double> rates = new ArrayList<>();
    runLoad(
        16_000,
        millis -> {
          sendRush(2);
          int requestCount = millis <= 1_000 ? 40 : 0;
          for (int index = 0; index < (millis > 8_000 ? 14 : requestCount); index++) {
            sendRequest("large", 1);
          }
          rates.add(policy.getRates().operatorRate());
        });

    assertThat(rates.subList(0, 8_000)).allMatch(rate -> rate <= 8_500);
    assertThat(policy.getRefusalCount()).isZero();
    assertThat(getP99Millis(request -> request.arrivalMillis > 14_000)).isLessThan(10);
  }

  @Test
  void refusesNoBurstWhilePeersKeepTheThreadBusy() {
    runLoad(
        20_000,
        millis -> {
          sendRush(2);
          backlog += 24;
          for (int index = 0; millis % 10_000 / 1_000 == 1 && index < 60; index++) {
            sendRequest("burst", 0.8, 600);
          }
        });
    assertThat(policy.getRefusalCount()).isZero();
    assertThat(policy.getQueuedBytes()).isZero();
    assertThat(getP99Millis(request -> !request.operator.equals("burst"))).isLessThan(3);
  }

  @Test
  void limitsOperatorToItsQuotaUntilThatIsRemoved() {
    policy.setQuotaRates(Map.of("limited", 100L));
    runLoad(
        6_000,
        millis -> {
          sendRush(4);
          sendRequest("limited", 1);
          if (millis == 4_000) {
            policy.setQuotaRates(Map.of());
          }
        });

    assertThat(requests).allMatch(Request::isStarted);
    // The burst of one second, and then the rate.
    assertThat(requests)
        .filteredOn(request -> request.operator.equals("limited") && request.startMillis < 4_000)
        .hasSizeBetween(490, 510);
    assertThat(getP99Millis(request -> !request.operator.equals("limited"))).isLessThan(6);
  }

  @Test
  void refusesLastingExcessOfOneOperatorAtArrival() {
    policy.setQuotaRates(Map.of("limited", 100L));

    runLoad(30_000, _ -> sendRequest("limited", 1));

    assertThat(requests)
        .filteredOn(request -> request.arrivalMillis > 5_000 && request.error != null)
        .hasSizeGreaterThan(20_000)
        .allMatch(request -> request.isRefusalSent && request.latencyMillis == 0);
  }

  @Test
  void chargesCostThatIsKnownAfterParsing() {
    runLoad(
        6_000,
        _ -> {
          sendRush(16);
          sendRequest("costly", 100);
        });
    assertThat(getP99Millis(request -> !request.operator.equals("costly"))).isLessThan(6);
  }

  @Test
  void limitsFloodOfLargestPlansBeforeItDelaysOthers() {
    runLoad(
        12_000,
        millis -> {
          sendRush(16);
          if (millis % 10 == 0) {
            sendRequest("scattered", 600, LARGE_BODY_BYTES);
          }
        });
    assertThat(getP99Millis(request -> !request.operator.equals("scattered"))).isLessThan(15);
    assertThat(requests.stream().filter(request -> request.cost > 1 && request.isStarted()).count())
        .isBetween(40L, 70L);
    assertThat(requests.stream().filter(request -> request.error != null))
        .isNotEmpty()
        .allMatch(request -> request.cost > 1);
  }

  @ParameterizedTest
  @CsvSource({"bookings, 90", "authority, 600"})
  void delaysNeitherLargeBodiesOfOrdinaryCostNorTheAuthority(String operator, int cost) {
    runLoad(
        6_000,
        millis -> {
          if (millis % (cost / 4) == 0) {
            sendRequest(operator, cost, LARGE_BODY_BYTES);
          }
        });
    assertThat(requests).allMatch(request -> request.startMillis == request.arrivalMillis);
  }

  @Test
  void sendsClientsElsewhereAtOnceWhenOnlyThisNodeIsOverloaded() {
    isGroupDelayed = false;
    runLoad(6_000, _ -> sendRush(80));
    assertThat(requests.stream().filter(request -> request.error != null))
        .isNotEmpty()
        .allMatch(request -> request.error == ErrorCode.UNAVAILABLE && request.isRefusalSent);
  }

  @ParameterizedTest
  @CsvSource({"authority, 25000", "costly, 25000", "costly, 410000"})
  void recoversFromOverestimatedPlanInOverload(String operator, int estimatedCost) {
    runLoad(
        9_000,
        millis -> {
          sendRush(millis <= 4_000 ? 80 : 1);
          if (millis == 4_000) {
            policy.chargeOperator(operator, estimatedCost, operator.equals("authority"), false);
          }
        });
    assertThat(requests.stream().filter(request -> request.arrivalMillis > 5_000))
        .allMatch(request -> request.isStarted() && request.latencyMillis < 10);
  }

  @ParameterizedTest
  @CsvSource({"authority, 0", "city, 250", "limited, 250", "one-per-second, 1001"})
  void boundsDelayOfOperatorAfterCostlyPlan(String operator, int maxDelayMillis) {
    policy.setQuotaRates(Map.of("limited", 200L, "one-per-second", 1L));
    runLoad(
        3_000,
        millis -> {
          if (millis == 1_000) {
            sendRequest(operator, 1);
            policy.chargeOperator(operator, 126_000, operator.equals("authority"), false);
          } else if (millis == 1_001) {
            sendRequest(operator, 1);
          }
        });
    assertThat(requests.getLast().startMillis).isBetween(1_001, 1_001 + maxDelayMillis);
  }

  @Test
  void startsAuthorityRequestsAfterItsCostlyPlanInLastingOverload() {
    runLoad(
        9_000,
        millis -> {
          sendRush(80);
          if (millis == 4_000) {
            policy.chargeOperator("authority", 25_000, true, false);
          } else if (millis >= 6_000 && millis < 8_000 && millis % 100 == 0) {
            sendRequest("authority", 1);
          }
        });
    assertThat(requests)
        .filteredOn(request -> request.operator.equals("authority"))
        .allMatch(Request::isStarted);
  }

  @Test
  void boundsBacklogOfPlansThatEachTakeOneSecond() {
    runLoad(
        60_000,
        millis -> {
          if (millis % 100 == 0) {
            sendRequest("costly", 1_000 * CAPACITY_PER_MILLI);
          }
        });
    assertThat(delaysMicros).allMatch(delayMicros -> delayMicros < 8_000_000);
  }

  @Test
  void startsSmallOperatorAtOnceBesideOperatorsWithLargePlans() {
    runLoad(
        25_000,
        millis -> {
          if (millis % 25 == 0) {
            sendRequest("city-" + millis / 25 % 8, 100 * CAPACITY_PER_MILLI);
          }
          if (millis % 125 == 0) {
            sendRequest("small", 1);
          }
        });
    assertThat(requests)
        .filteredOn(request -> request.operator.equals("small"))
        .allMatch(
            request -> request.isStarted() && request.startMillis < request.arrivalMillis + 50);
  }

  @Test
  void startsUrgentRequestAtOnceAfterCostlyPlanOfItsOperator() {
    runLoad(
        2_000,
        millis -> {
          if (millis == 1_000) {
            sendRequest("acme", 1);
            policy.chargeOperator("acme", 126_000, false, false);
          } else if (millis == 1_001) {
            sendRequest("acme", 1, new TestContent(UNIT_COST_BYTES, true, true, 0, 0));
          }
        });
    assertThat(requests.getLast().startMillis).isEqualTo(1_001);
  }

  @Test
  void servesOperatorSoonAfterCostlyPlansThatClaimedUrgency() {
    runLoad(
        20_000,
        millis -> {
          if (millis <= 5_000 && millis % 5 == 0) {
            sendRequest("acme", 500, new TestContent(200, true, true, 0, millis));
          } else if (millis == 19_000) {
            sendRequest("acme", 1);
          }
        });
    assertThat(requests.getLast().isStarted()).isTrue();
  }

  private void runLoad(int durationMillis, IntConsumer sender) {
    for (nowMillis = 1; nowMillis <= durationMillis; nowMillis++) {
      List<Runnable> dueTasks = List.copyOf(nextStepTasks);
      nextStepTasks.clear();
      dueTasks.forEach(Runnable::run);
      sender.accept(nowMillis);
      while (!unparsedRequests.isEmpty()
          && unparsedRequests.element().startMillis + PARSE_MILLIS <= nowMillis) {
        unparsedRequests.remove().finishParsing();
      }
      double work = isPaused ? 0 : Math.min(backlog, CAPACITY_PER_MILLI);
      backlog -= work;
      utilization += (work / CAPACITY_PER_MILLI - utilization) / 25;
      delaysMicros.add((long) (1_000 * backlog / CAPACITY_PER_MILLI));
      if (getNowMicros() % Usage.INTERVAL_MICROS == 0) {
        long delayMicros = delaysMicros.get(Math.max(0, nowMillis - FEEDBACK_MILLIS));
        policy.recordLoad(
            new NodeLoad(delayMicros, isGroupDelayed ? delayMicros : 0, utilization),
            getNowMicros());
      }
      policy.pollRequests(getNowMicros());
    }
  }

  private void sendRush(int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      sendRequest("operator-" + random.nextInt(400), 1);
    }
  }

  private void sendRequest(String operator, double cost) {
    sendRequest(operator, cost, UNIT_COST_BYTES);
  }

  private void sendRequest(String operator, double cost, int byteCount) {
    sendRequest(operator, cost, TestContent.createFlight(byteCount, requests.size()));
  }

  private void sendRequest(String operator, double cost, RequestContent content) {
    Request request = new Request(operator, cost, content);
    requests.add(request);
    if (policy.tryStartRequest(operator, content, getNowMicros())) {
      request.startRequest();
    } else if (policy.queueRequest(request, getNowMicros()) != null) {
      request.sendRefusal();
    }
  }

  private long getNowMicros() {
    return nowMillis * 1_000L;
  }

  private double getP99Millis(Predicate<Request> filter) {
    double[] latencies =
        requests.stream()
            .filter(Request::isStarted)
            .filter(filter)
            .mapToDouble(request -> request.latencyMillis)
            .sorted()
            .toArray();
    return latencies[latencies.length * 99 / 100];
  }

  private final class Request extends QueuedRequest {
    final double cost;
    final RequestContent content;
    final int arrivalMillis = nowMillis;
    int startMillis;
    double latencyMillis;
    ErrorCode error;
    boolean isRefusalSent;

    Request(String operator, double cost, RequestContent content) {
      super(operator, content);
      this.cost = cost;
      this.content = content;
    }

    boolean isStarted() {
      return startMillis > 0;
    }

    @Override
    void startRequest() {
      startMillis = nowMillis;
      if (isUrgent && operator.startsWith(DUMMY_PREFIX)) {
        nextStepTasks.add(() -> policy.revokePriority(operator, false));
      }
      latencyMillis = nowMillis - arrivalMillis + (backlog + cost) / CAPACITY_PER_MILLI;
      if (byteCount > RequestCost.MAX_INLINE_BYTES) {
        unparsedRequests.add(this);
      } else {
        finishParsing();
      }
    }

    void finishParsing() {
      backlog += cost;
      policy.chargeOperator(
          operator,
          cost - RequestCost.estimateRequest(byteCount),
          operator.equals("authority"),
          false);
      policy.finishParsing(operator, byteCount);
    }

    @Override
    void rejectRequest(Refusal refusal) {
      error = refusal.toException().getCode();
    }

    @Override
    void sendRefusal() {
      isRefusalSent = true;
      if (retriesAtOnce) {
        nextStepTasks.add(() -> sendRequest(operator, cost, content));
      }
      latencyMillis = nowMillis - arrivalMillis;
    }
  }
}
