package com.nightjar.skyway.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.replica.NodeLoad;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The policy in front of a modelled link, in steps of 1 ms of simulated time. */
final class LinkRateTest {
  private static final int BODY_BYTES = 1_000;
  private static final RequestContent FLIGHT = TestContent.createFlight(BODY_BYTES, 0);
  private static final RequestContent READ =
      new TestContent(0, /* isSubmission= */ false, /* isUrgent= */ false, 0, 0);
  private static final int FEEDBACK_MILLIS = 200;

  private final AdmissionPolicy policy = new AdmissionPolicy(512 << 20);
  private final List<Request> requests = new ArrayList<>();
  private final List<Long> backlogsMicros = new ArrayList<>(List.of(0L));
  private int nowMillis;
  private double unsentCount;

  @Test
  void refusesOnlyTheBusyOperatorsSubmissionsAndRecovers() {
    runLoad(2_000, 5);
    runLoad(12_000, 0.5);
    requests.clear();
    runLoad(5_000, 0.5);

    assertThat(backlogsMicros.subList(nowMillis - 5_000, nowMillis))
        .allMatch(micros -> micros < 400_000);
    assertThat(requests.stream().filter(Request::isStarted).count()).isGreaterThan(2_000);
    assertThat(requests)
        .filteredOn(request -> request.error != null)
        .isNotEmpty()
        .allMatch(
            request -> request.operator.equals("busy") && request.error == ErrorCode.OVERLOADED);

    runLoad(3_000, 5);
    requests.clear();
    runLoad(1_000, 5);
    assertThat(requests).allMatch(request -> request.startMillis == request.arrivalMillis);
  }

  @Test
  void raisesRateQuicklyWhileBacklogIsFarBelowTarget() {
    LinkRateController controller = new LinkRateController();
    Usage usage = new Usage();
    usage.isLinkLimited = true;
    controller.updateRate(usage, 2_000_000);
    for (int interval = 0; interval < 60; interval++) {
      usage.startedLinkCost = controller.getRate() * usage.elapsedSeconds;
      controller.updateRate(usage, 30_000);
    }

    assertThat(controller.getRate()).isGreaterThan(1_000);
  }

  @Test
  void answersWaitingSubmissionsAtShutdown() {
    runLoad(2_000, 0.5);
    assertThat(policy.getQueuedBytes()).isPositive();

    policy.refuseAllRequests();
    assertThat(requests).allMatch(request -> request.isStarted() || request.error != null);
  }

  private void runLoad(int durationMillis, double capacityPerMilli) {
    for (int step = 0; step < durationMillis; step++) {
      long nowMicros = 1_000L * ++nowMillis;
      submitPlan("busy");
      submitPlan("busy");
      if (nowMillis % 100 == 0) {
        submitPlan("small");
      }
      assertThat(policy.tryStartRequest("reader", READ, nowMicros)).isTrue();
      unsentCount = Math.max(0, unsentCount - capacityPerMilli);
      backlogsMicros.add((long) (1_000 * unsentCount / capacityPerMilli));
      if (nowMicros % Usage.INTERVAL_MICROS == 0) {
        long backlogMicros = backlogsMicros.get(Math.max(0, nowMillis - FEEDBACK_MILLIS));
        policy.recordLoad(new NodeLoad(0, 0, 0, backlogMicros), nowMicros);
      }
      policy.pollRequests(nowMicros);
    }
  }

  private void submitPlan(String operator) {
    Request request = new Request(operator);
    requests.add(request);
    if (policy.tryStartRequest(operator, FLIGHT, 1_000L * nowMillis)) {
      request.startRequest();
    } else {
      var _ = policy.queueRequest(request, 1_000L * nowMillis);
    }
  }

  private final class Request extends QueuedRequest {
    final int arrivalMillis = nowMillis;
    int startMillis;
    ErrorCode error;

    Request(String operator) {
      super(operator, FLIGHT);
    }

    boolean isStarted() {
      return startMillis > 0;
    }

    @Override
    void startRequest() {
      startMillis = nowMillis;
      unsentCount++;
    }

    @Override
    void rejectRequest(Refusal refusal) {
      error = refusal.toException().getCode();
    }

    @Override
    void sendRefusal() {}
  }
}
