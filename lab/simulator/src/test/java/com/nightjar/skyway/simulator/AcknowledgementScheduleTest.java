package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How long a submission with {@code wait_ms=0} takes while one of five nodes fails. */
final class AcknowledgementScheduleTest {
  private static final long MAX_COMMIT_MICROS = 100_000;

  private final ScriptedCluster script = new ScriptedCluster(5, 1);
  private final List<SimulatedNode> nodes = script.cluster.getNodes();

  @Test
  void acknowledgesAtCommitAfterCrash() {
    nodes.getFirst().crashNode();
    assertThat(measureMaxLatencyMicros()).isLessThan(MAX_COMMIT_MICROS);
  }

  @Test
  void acknowledgesAtCommitDuringPartition() {
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 0 || receiver == 0);
    assertThat(measureMaxLatencyMicros()).isLessThan(MAX_COMMIT_MICROS);
  }

  @Test
  void acknowledgesAtCommitAfterAbandonedLayoutChange() {
    LayoutChange change = LayoutScheduleTest.prepareChange(script, 5, 1);
    change.setDecision(LayoutChange.Decision.ABANDON);
    script.cluster.requireProgress("the abandonment", 10 * SECOND_MICROS, change::isFinished);

    acknowledgesAtCommitWhileLiveLeaderLags();
  }

  @Test
  void acknowledgesAtCommitWhileLiveLeaderLags() {
    script.cluster.setClocksAhead(nodes, -1_300_000);
    script.loop.runFor(30 * SECOND_MICROS);
    // Node 0 receives frames from a bare majority, which includes its own wrong clock.
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> receiver == 0 && sender > 2);
    nodes.stream().skip(1).forEach(node -> node.getMachine().correctClock());
    // The elections that end the lag delay the commit itself of the plans of the last 150 ms.
    assertThat(measureLatenciesMicros().filter(micros -> micros >= MAX_COMMIT_MICROS).count())
        .isLessThanOrEqualTo(3);
  }

  private long measureMaxLatencyMicros() {
    return measureLatenciesMicros().max().orElseThrow();
  }

  /** Sends 20 plans a second for 15 s, and returns the waits for their acknowledgements. */
  private LongStream measureLatenciesMicros() {
    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      exchanges.add(
          script
              .simulator
              .getHistory()
              .submitPlan(
                  nodes.getLast(),
                  script.createFlight(1, script.getCell(0)),
                  Positions.ORIGIN,
                  0,
                  _ -> {}));
      script.loop.runFor(SECOND_MICROS / 20);
    }
    script.loop.runFor(6 * SECOND_MICROS);
    return exchanges.stream()
        .filter(exchange -> exchange.result != null)
        .mapToLong(exchange -> exchange.receiveMicros - exchange.sendMicros);
  }
}
