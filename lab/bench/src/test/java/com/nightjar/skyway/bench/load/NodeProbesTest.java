package com.nightjar.skyway.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeProbesTest {
  private static final List<Integer> NODES = List.of(0, 1, 2, 3, 4, 5);

  private final List<Integer> probedNodes = new ArrayList<>();
  private final NodeProbes probes = new NodeProbes(NODES.size(), probedNodes::add);
  private long nowMicros;

  @Test
  void leavesSilentNodeOnlyOnceAnotherAnswers() {
    HttpAttempt attempt = startAttempt(0);
    checkNodesAt(300_000);
    assertThat(probedNodes).containsExactly(0);
    checkNodesAt(900_000);
    assertThat(attempt.isComplete()).isFalse();

    startAttempt(1).completeAttempt(200, new byte[0]);
    checkNodesAt(900_000);

    assertThat(attempt.isComplete()).isTrue();
    assertThat(probes.selectNode(NODES)).isEqualTo(1);
  }

  @Test
  void spreadsRequestsOverFourNeighborsUntilProbeIsHealthy() {
    probes.recordFailure(0, 0);
    checkNodesAt(1_000_000);
    probes.recordProbe(0, 503, nowMicros);
    checkNodesAt(5_000_000);

    assertThat(IntStream.range(0, 8).map(_ -> startNextAttempt()))
        .containsExactly(1, 2, 3, 4, 1, 2, 3, 4);
    probes.recordProbe(0, 200, nowMicros);
    assertThat(probes.selectNode(NODES)).isZero();
  }

  private int startNextAttempt() {
    int node = probes.selectNode(NODES);
    startAttempt(node);
    return node;
  }

  private void checkNodesAt(long micros) {
    nowMicros = micros;
    probes.checkNodes(micros);
  }

  private HttpAttempt startAttempt(int node) {
    HttpAttempt attempt =
        new HttpAttempt(
            new AttemptTimeouts(1),
            new PostRequest("/", List.of(), new byte[1]),
            (status, _, _) -> probes.finishAttempt(node, status, nowMicros));
    probes.startAttempt(node, attempt, nowMicros);
    return attempt;
  }
}
