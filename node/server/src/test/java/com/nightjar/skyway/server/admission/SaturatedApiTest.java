package com.nightjar.skyway.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.replica.NodeLoad;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A surge at one node whose API thread is the bottleneck, in steps of 1 ms of simulated time. */
final class SaturatedApiTest {
  private static final int START_MILLIS = 6_000;
  private static final int NO_RETRY = -1;

  // The API thread's time for each request, and further for an accepted one.
  private static final int READ_MICROS = 15;
  private static final int START_MICROS = 20;
  private static final double CAPACITY_PER_MILLI = 1_000.0 / (READ_MICROS + START_MICROS);

  /** A longer queue is in the client. */
  private static final int MAX_MEASURED_MILLIS = 100;

  private static final int USUAL_PER_MILLI = 6;
  private static final int SURGE_PER_MILLI = 45;

  private final AdmissionPolicy policy = new AdmissionPolicy(512 << 20);
  private final Random random = new Random(1);
  private final Queue<Attempt> socket = new ArrayDeque<>();
  private final Queue<Attempt> retries = new ArrayDeque<>();
  private final List<Integer> firstResponseDelaysMillis = new ArrayList<>();
  private final List<Integer> urgentResponseDelaysMillis = new ArrayList<>();
  private final List<Integer> socketDelaysMillis = new ArrayList<>();
  private int durationMillis = 10_000;
  private int urgentRefusalCount;
  private int retryDelayMillis;
  private int nowMillis;
  private int availableMicros;
  private int requestCount;
  private int startedCount;

  @Test
  void respondsPromptlyIfRefusedRequestsDoNotReturn() {
    runSurge(NO_RETRY, SURGE_PER_MILLI);
    assertPrompt(firstResponseDelaysMillis);
    assertThat(computeStartedShare()).isGreaterThan(0.5);
  }

  /**
   * Expects the known issue retries-keep-requests-in-sockets. Reading each request once leaves the
   * thread time for only 57% of its capacity, and the node prefers finding the urgent ones.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void losesThroughputIfRefusedRequestsReturn(int delayMillis) {
    runSurge(delayMillis, SURGE_PER_MILLI);
    expectFailure(this::assertFullThroughput);
    assertThat(computeStartedShare()).isGreaterThan(0.45);
  }

  /**
   * Expects the same issue. Refusals wait for at most 8 s, and then the thread cannot read all
   * attempts. Retries that wait for a second are noticed only when that second's refusals return.
   */
  @ParameterizedTest
  @CsvSource({
    "1, 10000, 700",
    "1000, 8000, 600",
    "1000, 10000, 600",
    "1, 60000, 30000",
    "1000, 60000, 30000"
  })
  void leavesRequestsInSocketsIfRefusedRequestsReturn(
      int delayMillis, int surgeMillis, int maxUrgentMillis) {
    durationMillis = surgeMillis;
    runSurge(delayMillis, SURGE_PER_MILLI);
    expectFailure(() -> assertPrompt(firstResponseDelaysMillis));
    expectFailure(() -> assertPrompt(urgentResponseDelaysMillis));
    assertThat(computeP99Millis(urgentResponseDelaysMillis)).isLessThan(maxUrgentMillis);
    assertThat(urgentRefusalCount).isZero();
  }

  @Test
  void respondsPromptlyToUrgentRequestsUntilDelayedRefusalsReturn() {
    durationMillis = 8_000;
    runSurge(1, SURGE_PER_MILLI);
    assertPrompt(socketDelaysMillis);
    assertPrompt(urgentResponseDelaysMillis);
    assertThat(urgentRefusalCount).isZero();
    assertThat(computeStartedShare()).isGreaterThan(0.5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void keepsThroughputIfRefusedRequestsReturnForLong(int delayMillis) {
    durationMillis = 60_000;
    runSurge(delayMillis, SURGE_PER_MILLI);
    assertFullThroughput();
  }

  @Test
  void keepsPartOfThroughputIfRefusalsAloneWouldSaturate() {
    runSurge(NO_RETRY, 200);
    assertThat(computeStartedShare()).isGreaterThan(0.35);
  }

  private void runSurge(int delayMillis, int surgePerMilli) {
    retryDelayMillis = delayMillis;
    for (nowMillis = 1; nowMillis < START_MILLIS + durationMillis; nowMillis++) {
      long nowMicros = 1_000L * nowMillis;
      for (int count = nowMillis < START_MILLIS ? USUAL_PER_MILLI : surgePerMilli;
          count > 0;
          count--) {
        socket.add(
            new Attempt(
                Integer.toString(random.nextInt(100)),
                new TestContent(
                    2_000,
                    /* isSubmission= */ true,
                    /* isUrgent= */ requestCount % 100 == 0,
                    0,
                    requestCount++),
                nowMillis,
                /* isFirst= */ true));
      }
      while (!retries.isEmpty() && retries.element().sendMillis <= nowMillis) {
        socket.add(retries.remove());
      }
      availableMicros = Math.min(availableMicros, 0) + 1_000;
      policy.pollRequests(nowMicros);
      readSocket(nowMicros);
      if (nowMicros % Usage.INTERVAL_MICROS == 0) {
        int delayedMillis = socket.isEmpty() ? 0 : nowMillis - socket.element().sendMillis;
        long inputDelayMicros = 1_000L * Math.min(MAX_MEASURED_MILLIS, delayedMillis);
        long delayMicros = policy.isShedding(nowMicros) ? inputDelayMicros : 0;
        boolean hasRetryBacklog = policy.recordInputDelay(inputDelayMicros);
        policy.recordLoad(
            new NodeLoad(delayMicros, delayMicros, 0.5, 0, hasRetryBacklog), nowMicros);
      }
    }
  }

  private void readSocket(long nowMicros) {
    while (availableMicros > 0 && socket.poll() instanceof Attempt attempt) {
      availableMicros -= READ_MICROS;
      if (attempt.isFirst && attempt.sendMillis >= START_MILLIS) {
        socketDelaysMillis.add(nowMillis - attempt.sendMillis);
      }
      if (policy.tryStartRequest(attempt.operator, attempt.content, nowMicros)) {
        attempt.startRequest();
      } else if (policy.queueRequest(attempt, nowMicros) != null) {
        attempt.sendRefusal();
      }
    }
  }

  private static void assertPrompt(List<Integer> delaysMillis) {
    assertThat(computeP99Millis(delaysMillis)).isLessThan(300);
  }

  private void assertFullThroughput() {
    assertThat(computeStartedShare()).isGreaterThan(0.8);
  }

  private static void expectFailure(ThrowingCallable assertion) {
    assertThatThrownBy(assertion).isInstanceOf(AssertionError.class);
  }

  private static int computeP99Millis(List<Integer> delaysMillis) {
    delaysMillis.sort(null);
    return delaysMillis.get(delaysMillis.size() * 99 / 100);
  }

  private double computeStartedShare() {
    return startedCount / (CAPACITY_PER_MILLI * durationMillis);
  }

  private final class Attempt extends QueuedRequest {
    final RequestContent content;
    final int sendMillis;
    final boolean isFirst;

    Attempt(String operator, RequestContent content, int sendMillis, boolean isFirst) {
      super(operator, content);
      this.content = content;
      this.sendMillis = sendMillis;
      this.isFirst = isFirst;
    }

    @Override
    void startRequest() {
      availableMicros -= START_MICROS;
      startedCount += nowMillis >= START_MILLIS ? 1 : 0;
      recordResponse();
    }

    @Override
    void rejectRequest(Refusal refusal) {
      urgentRefusalCount += isUrgent ? 1 : 0;
    }

    @Override
    void sendRefusal() {
      recordResponse();
      if (retryDelayMillis != NO_RETRY) {
        retries.add(
            new Attempt(operator, content, nowMillis + retryDelayMillis, /* isFirst= */ false));
      }
    }

    private void recordResponse() {
      if (isFirst && sendMillis >= START_MILLIS) {
        firstResponseDelaysMillis.add(nowMillis - sendMillis);
        if (isUrgent) {
          urgentResponseDelaysMillis.add(nowMillis - sendMillis);
        }
      }
    }
  }
}
