package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long a submission with {@code wait_ms=0} takes while one of five nodes fails. */
final class AcknowledgementScheduleTest {
  private static final long MAX_COMMIT_MICROS = 100_000;
  private static final int PLANS_PER_SECOND = 20;

  private final ScriptedCluster script = new ScriptedCluster(5, 1);
  private final List<SimulatedNode> nodes = script.cluster.getNodes();

  @Test
  void acknowledgesAtCommitAfterCrash() {
    nodes.getFirst().crashNode();
    assertThat(sendPlans()).allMatch(AcknowledgementScheduleTest::isAcknowledgedAtCommit);
  }

  @Test
  void acknowledgesAtCommitDuringPartition() {
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 0 || receiver == 0);
    assertThat(sendPlans()).allMatch(AcknowledgementScheduleTest::isAcknowledgedAtCommit);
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
    long ballot = getOwnBallot();

    var exchanges = sendPlans();

    // The clocks step after 10 s. The elections that follow delay the commit itself.
    assertThat(getOwnBallot()).isGreaterThan(ballot);
    var electionExchanges = exchanges.subList(10 * PLANS_PER_SECOND, 21 * PLANS_PER_SECOND / 2);
    assertThat(electionExchanges)
        .filteredOn(exchange -> !isAcknowledgedAtCommit(exchange))
        .hasSizeLessThanOrEqualTo(7)
        .allMatch(exchange -> exchange.receiveMicros - exchange.sendMicros < 4 * MAX_COMMIT_MICROS);
    assertThat(electionExchanges).allMatch(exchange -> exchange.result != null);
    electionExchanges.clear();
    assertThat(exchanges).allMatch(AcknowledgementScheduleTest::isAcknowledgedAtCommit);
  }

  private long getOwnBallot() {
    return nodes
        .getLast()
        .getProcess()
        .getRegistry()
        .getReport()
        .replication()
        .streams()
        .getLast()
        .ballot();
  }

  private static boolean isAcknowledgedAtCommit(History.Exchange<?, ?> exchange) {
    return exchange.result != null
        && exchange.receiveMicros - exchange.sendMicros < MAX_COMMIT_MICROS;
  }

  /** Sends plans for 15 s, and waits for their answers. */
  private List<History.Exchange<Submission, Acknowledgement>> sendPlans() {
    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 15 * PLANS_PER_SECOND; index++) {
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
      script.loop.runFor(SECOND_MICROS / PLANS_PER_SECOND);
    }
    script.loop.runFor(6 * SECOND_MICROS);
    return exchanges;
  }
}
