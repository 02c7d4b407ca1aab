package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bare majority in which one node syncs its log slowly. */
final class SlowDiskScheduleTest {
  @ParameterizedTest
  @CsvSource({"3, 1, 2", "3, 1, 4", "3, 1, 8", "5, 1, 8", "3, 2, 4"})
  void decidesEveryPlan(int regionCount, int shardCount, int syncSeconds) {
    ScriptedCluster script = new ScriptedCluster(regionCount, shardCount);
    List<SimulatedNode> majority = leaveBareMajority(script);
    List<History.Exchange<Submission, Acknowledgement>> submissions = new ArrayList<>();

    majority.getFirst().setSlowSync(syncSeconds * SECOND_MICROS);
    for (int index = 0; index < 200; index++) {
      submissions.add(
          script
              .simulator
              .getHistory()
              .submitPlan(
                  majority.get(index % majority.size()),
                  script.createFlight(1, script.getCell(0), script.getCell(shardCount - 1)),
                  Positions.ORIGIN,
                  30_000,
                  _ -> {}));
      script.loop.runFor(SECOND_MICROS / 5);
    }
    script.loop.runFor(2 * syncSeconds * SECOND_MICROS);

    for (var submission : submissions) {
      assertThat(script.awaitStatus(submission)).isIn(Status.ADMITTED, Status.EXCLUDED);
      assertThat(submission.receiveMicros - submission.sendMicros)
          .isLessThan((2 * syncSeconds + 1) * SECOND_MICROS);
    }
    majority.getFirst().setSlowSync(0);
    script.checkPromises();
  }

  /** Expects the known issue slow-disks-delay-failover. */
  @Test
  void takesOverThreeSyncsForVerdictAfterSlowNodeFails() {
    long syncMicros = 3 * SECOND_MICROS;
    ScriptedCluster script = new ScriptedCluster(3, 1);
    script.cluster.getNodes().subList(1, 3).forEach(node -> node.setSlowSync(syncMicros));
    script.loop.runFor(10 * syncMicros);
    assertThat(measureMaxLatencyMicros(script)).isLessThan(2 * syncMicros + SECOND_MICROS);

    script.getNode(0, 2).crashNode();

    assertThat(measureMaxLatencyMicros(script)).isGreaterThan(3 * syncMicros);
  }

  @Test
  void marksReadsStaleAtSameLagAsWithFastDisks() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    List<SimulatedNode> majority = leaveBareMajority(script);
    Query.Occupancy query =
        new Query.Occupancy(CellSet.of(script.getCell(0)), ScriptedCluster.WINDOW);
    int staleCount = 0;

    majority.getFirst().setSlowSync(8 * SECOND_MICROS);
    for (int index = 0; index < 80; index++) {
      script.loop.runFor(SECOND_MICROS / 2);
      var result = script.awaitResult(script.sendQuery(majority.getLast(), query));
      long lagMicros = script.cluster.getUnixMicros() - Positions.getMicros(result.through());
      assertThat(result.isStale() || lagMicros < 11_600_000).isTrue();
      staleCount += result.isStale() ? 1 : 0;
    }

    assertThat(staleCount).isBetween(1, 60);
  }

  /** Sends plans to the first node for 6 s, and returns the longest time to a verdict. */
  private static long measureMaxLatencyMicros(ScriptedCluster script) {
    List<History.Exchange<Submission, Acknowledgement>> submissions = new ArrayList<>();
    History history = script.simulator.getHistory();
    for (int index = 0; index < 30; index++) {
      Plan flight = script.createFlight(1, script.getCell(0));
      submissions.add(
          history.submitPlan(script.getNode(0, 0), flight, Positions.ORIGIN, 30_000, _ -> {}));
      script.loop.runFor(SECOND_MICROS / 5);
    }
    script.loop.runUntil(
        () -> submissions.stream().allMatch(History.Exchange::isAnswered), 30 * SECOND_MICROS);
    return submissions.stream()
        .filter(submission -> submission.result != null && submission.result.verdict() != null)
        .mapToLong(submission -> submission.receiveMicros - submission.sendMicros)
        .max()
        .orElseThrow();
  }

  private static List<SimulatedNode> leaveBareMajority(ScriptedCluster script) {
    List<SimulatedNode> group = script.cluster.listGroup(script.getNode(0, 0));
    int majority = group.size() / 2 + 1;
    group.subList(majority, group.size()).forEach(SimulatedNode::crashNode);
    script.loop.runFor(3 * SECOND_MICROS);
    return group.subList(0, majority);
  }
}
