package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every node of one shard is too slow for the parts that another shard sends it. */
final class OverloadedShardTest {
  private static final long PLAN_INTERVAL_MICROS = 1_000;

  /** At this factor, the parts and their votes need a quarter more than one thread. */
  private static final long SLOW_COST_FACTOR = 125;

  private final ScriptedCluster script = new ScriptedCluster(3, 2);

  /** Expects the known issue overloaded-shard-collapses. Each error should be an early 429. */
  @Test
  void defersAndFailsCrossingPlansInSmallOverload() {
    long[] cells = {script.getCell(0), script.getCell(1)};
    SmallAirspace airspace = script.cluster.getAirspace();
    PlanId id = PlanCodec.encodePlan(script.createFlight(1, cells), airspace.getAirspace()).id();
    int homeShard = airspace.getShardMap().getHomeShard(id);
    SimulatedNode home = script.getNode(homeShard, 0);
    List<SimulatedNode> slowNodes = script.cluster.listGroup(script.getNode(1 - homeShard, 0));
    script.connectShards();
    slowNodes.forEach(node -> node.getProcess().boundSteps());
    slowNodes.forEach(node -> node.getProcess().setCpuCostFactor(SLOW_COST_FACTOR));

    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 6_000; index++) {
      long startSeconds = ScriptedCluster.WINDOW.getStartSeconds() + 60L * index;
      Reservation reservation =
          new Reservation(CellSet.of(cells), 1, Window.ofSeconds(startSeconds, startSeconds + 60));
      exchanges.add(script.sendPlan(home, script.createPlan(1, List.of(reservation), List.of())));
      script.loop.runFor(PLAN_INTERVAL_MICROS);
    }
    script.loop.runUntil(
        () -> exchanges.stream().allMatch(History.Exchange::isAnswered),
        15 * ScriptedCluster.SECOND_MICROS);

    assertThat(exchanges)
        .filteredOn(
            exchange -> exchange.error != null && exchange.error.getCode() == ErrorCode.UNAVAILABLE)
        .hasSizeGreaterThan(exchanges.size() / 2);
    assertThat(home.getProcess().getStatus().counters().get("deferred_attempts"))
        .isGreaterThan(100);
    slowNodes.forEach(node -> node.getProcess().setCpuCostFactor(0));
    script.loop.runFor(5 * ScriptedCluster.SECOND_MICROS);
    assertThat(script.awaitStatus(script.sendPlan(home, script.createFlight(1, cells))))
        .isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }
}
