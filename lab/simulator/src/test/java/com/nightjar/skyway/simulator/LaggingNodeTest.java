package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node lacks CPU time for a while, and plans that cross its partitions keep arriving. */
final class LaggingNodeTest {
  private static final long PLAN_INTERVAL_MICROS = 2_500;

  /** At this factor, live traffic takes about a third of a thread that runs all partitions. */
  private static final long NORMAL_COST_FACTOR = 15;

  private static final long SLOW_COST_FACTOR = 1_000;

  private ScriptedCluster script;
  private SimulatedNode node;
  private int planCount;
  private boolean isLoadStopped;

  @AfterEach
  void checkPromises() {
    isLoadStopped = true;
    script.checkPromises();
  }

  /** Plans in one slot compete for 3 units, so each waits for the votes on the one before it. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "4, 1", "1, 12", "4, 12"})
  void catchesUpWithoutDeferralsRequestsOrCopies(int threadCount, int plansPerSlot) {
    startCluster(1, 4, threadCount);
    sendPlans(plansPerSlot);

    runWithCostFactor(SLOW_COST_FACTOR, 6 * SECOND_MICROS);
    assertThat(node.getProcess().getStatus().healthProblem())
        .isEqualTo("catching up: its deciding threads are behind its log");
    long extraWorkCount = countExtraWork();
    runWithCostFactor(NORMAL_COST_FACTOR, 3 * SECOND_MICROS);

    assertThat(node.getProcess().getStatus().healthProblem()).isEmpty();
    assertThat(countExtraWork() - extraWorkCount).isLessThan(planCount / 100);
  }

  @Test
  void stalledThreadCausesNoExtraWorkOnOtherThreads() {
    startCluster(1, 4, 4);
    sendPlans(1);
    List<SimulatedThread> threads = node.getProcess().listThreads();

    threads.get(threads.size() - 2).stallFor(4 * SECOND_MICROS);
    runWithCostFactor(NORMAL_COST_FACTOR, 6 * SECOND_MICROS);

    assertThat(node.getProcess().getStatus().healthProblem()).isEmpty();
    assertThat(getCounter("deferred_attempts")).isZero();
    assertThat(getCounter("vote_requests")).isZero();
    assertThat(getCounter("snapshot_plans")).isZero();
  }

  /** Each step of one thread is longer than the interval between the other threads' votes. */
  @ParameterizedTest
  @CsvSource({"2, 0", "4, 0", "2, 300000", "4, 300000", "4, 1200000"})
  void busyThreadCatchesUpAfterStall(int threadCount, long stallMicros) {
    startCluster(1, 4, threadCount);
    sendPlans(1);
    List<SimulatedThread> threads = node.getProcess().listThreads();
    SimulatedThread busyThread = threads.get(threads.size() - 2);
    busyThread.repeatTask(1, () -> busyThread.stallFor(4 * PLAN_INTERVAL_MICROS));

    busyThread.stallFor(stallMicros);
    script.loop.runFor(4 * SECOND_MICROS);

    assertThat(measureLagMicros()).isLessThan(100_000);
  }

  @Test
  void catchesUpWithPlansThatCrossShards() {
    startCluster(2, 2, 2);
    sendPlans(1);

    runWithCostFactor(SLOW_COST_FACTOR, 6 * SECOND_MICROS);
    assertThat(node.getProcess().getStatus().isHealthy()).isFalse();
    runWithCostFactor(NORMAL_COST_FACTOR, 3 * SECOND_MICROS);

    assertThat(node.getProcess().getStatus().healthProblem()).isEmpty();
    assertThat(countExtraWork()).isLessThan(planCount / 100);
  }

  @Test
  void overloadedThreadDelaysNoVerdictOfAnotherPartition() {
    startCluster(1, 4, 4);
    sendPlans(1);
    long cell = script.getCell(0);
    int partition =
        script.cluster.getAirspace().getShardMap().getPartition(Zones.getCellZone(cell));
    // The workers follow the protocol and disk threads.
    SimulatedThread busyThread = node.getProcess().listThreads().get(2 + (partition + 1) % 4);
    busyThread.repeatTask(1, () -> busyThread.stallFor(isLoadStopped ? 0 : 200_000));

    for (int index = 0; index < 60; index++) {
      long startSeconds = ScriptedCluster.WINDOW.getStartSeconds() + 60L * index;
      Reservation reservation =
          new Reservation(CellSet.of(cell), 2, Window.ofSeconds(startSeconds, startSeconds + 30));
      var exchange = script.sendPlan(node, script.createPlan(1, List.of(reservation), List.of()));

      assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
      assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(150_000);
    }
    assertThat(measureLagMicros()).isGreaterThan(SECOND_MICROS);
  }

  private void startCluster(int shardCount, int partitionsPerShard, int threadCount) {
    script = new ScriptedCluster(3, shardCount, partitionsPerShard, PlantedBug.NONE);
    node = script.getNode(0, 2);
    node.setThreadCount(threadCount);
    node.restartNode();
    script.simulator.startCluster();
    script.loop.runFor(2 * SECOND_MICROS);
    script.connectShards();
  }

  private void sendPlans(int plansPerSlot) {
    if (isLoadStopped) {
      return;
    }
    long[] cells =
        IntStream.range(0, SmallAirspace.METRO_COUNT)
            .mapToLong(metro -> script.cluster.getAirspace().getCell(metro, 0))
            .toArray();
    long startSeconds =
        ScriptedCluster.WINDOW.getStartSeconds() + 60L * (planCount++ / plansPerSlot);
    Reservation reservation =
        new Reservation(CellSet.of(cells), 1, Window.ofSeconds(startSeconds, startSeconds + 30));
    script.sendPlan(script.getNode(0, 0), script.createPlan(1, List.of(reservation), List.of()));
    script.loop.scheduleTask(PLAN_INTERVAL_MICROS, () -> sendPlans(plansPerSlot));
  }

  private void runWithCostFactor(long factor, long durationMicros) {
    node.getProcess().setCpuCostFactor(factor);
    script.loop.runFor(durationMicros);
  }

  /** Returns how far the node's applied position is behind that of a peer. */
  private long measureLagMicros() {
    return Positions.getMicros(script.getNode(0, 1).getProcess().getStatus().through())
        - Positions.getMicros(node.getProcess().getStatus().through());
  }

  private long countExtraWork() {
    return getCounter("deferred_attempts")
        + getCounter("vote_requests")
        + getCounter("snapshot_plans");
  }

  private long getCounter(String name) {
    return node.getProcess().getStatus().counters().getOrDefault(name, 0L);
  }
}
