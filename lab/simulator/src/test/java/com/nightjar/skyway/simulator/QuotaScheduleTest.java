package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One operator books as much as the node lets it. */
final class QuotaScheduleTest {
  private static final String HEAVY_OPERATOR = "heavy-load";

  private final ScriptedCluster script = new ScriptedCluster(1, 1);
  private final SimulatedNode node = script.getNode(0, 0);
  private final List<PlanId> admittedIds = new ArrayList<>();

  @Test
  void refusesOnlyOperatorThatHoldsMostMemory() {
    long limitBytes = 32 << 20;
    node.setIndexLimit(limitBytes);
    restartNode();
    // Each plan is in a zone of its own.
    long[] cells =
        Cells.H3.gridDisk(Cells.H3.cellToParent(script.getCell(0), 6), 15).stream()
            .mapToLong(zone -> Cells.H3.cellToCenterChild(zone, 9))
            .toArray();

    bookUntilRefused(cells, 1, "memory for live plans");

    EngineStatistics statistics = node.getProcess().getStatus().engine();
    assertThat(statistics.indexBytes() - statistics.freeBytes())
        .isBetween(limitBytes / 2, limitBytes * 9 / 10);
    assertThat(node.getProcess().getStatus().memory().level()).isEqualTo(MemoryLevel.NORMAL);
    checkExemptionsAndRestart(cells[0], cells[cells.length - 1]);

    // A load leaves fewer gaps, which are then free memory.
    int planCount = admittedIds.size();
    bookUntilRefused(
        Arrays.copyOfRange(cells, planCount + 1, cells.length), 1, "memory for live plans");
    assertThat(admittedIds).hasSizeLessThan(planCount * 21 / 20);
    assertThat(node.getProcess().getStatus().engine().indexBytes())
        .isLessThan(statistics.indexBytes() * 1001 / 1000);
    assertThat(node.getProcess().getStatus().memory().level()).isEqualTo(MemoryLevel.NORMAL);
    checkRelease(cells[cells.length - 1]);
  }

  @Test
  void refusesLargePlansOfOperatorThatHoldsTenthOfZone() {
    long[] cells =
        Cells.H3.cellToChildren(Cells.H3.cellToParent(script.getCell(0), 6), 9).stream()
            .mapToLong(Long::longValue)
            .toArray();

    bookUntilRefused(cells, 4, "unit-triples");

    // 343 cells, 2 layers, 3 units and 43,200 slots, in plans of 30,000 unit-triples.
    assertThat(admittedIds).hasSize(Math.ceilDiv(343 * 2 * 3 * 43_200 / 10, 30_000));
    long freeCell = cells[cells.length - 1];
    assertAdmitted(
        createPlan(
            HEAVY_OPERATOR,
            false,
            new Reservation(CellSet.of(freeCell), 0b10, ScriptedCluster.WINDOW),
            List.of()));
    assertAdmitted(
        createPlan(
            HEAVY_OPERATOR, false, reserveWeek(Cells.H3.latLngToCell(45, -100, 9), 0), List.of()));
    checkExemptionsAndRestart(cells[0], freeCell);
    checkRelease(freeCell);
  }

  @Test
  void appliesConfiguredZoneQuota() {
    OperatorSettings settings =
        OperatorSettings.createDefault(HEAVY_OPERATOR).withQuotas(null, null, 60_000L);
    assertAdmitted(new ConfigurationChange(0, settings).toPlan("authority", "quota"));

    bookUntilRefused(new long[] {script.getCell(0)}, 4, "its quota is 60000");

    assertThat(admittedIds).hasSize(2);
  }

  @Test
  void appliesZoneQuotaOutsideHomePartition() {
    ScriptedCluster sharded = new ScriptedCluster(1, 2);
    SimulatedNode entry = sharded.getNode(0, 0);
    OperatorSettings settings =
        OperatorSettings.createDefault(HEAVY_OPERATOR).withQuotas(null, null, 20_000L);
    sharded.awaitStatus(
        sharded.sendPlan(entry, new ConfigurationChange(0, settings).toPlan("authority", "quota")));

    // For one of the shards, the other one has the plans' home partition.
    for (int shard = 0; shard < 2; shard++) {
      for (int week = 0; week < 2; week++) {
        long startSeconds =
            ScriptedCluster.WINDOW.getStartSeconds() + (2 * shard + week) * 600_000L;
        Reservation small =
            new Reservation(
                CellSet.of(sharded.getCell(1 - shard)),
                1,
                Window.ofSeconds(startSeconds, startSeconds + 60));
        Reservation large =
            new Reservation(
                CellSet.of(sharded.getCell(shard)),
                1,
                Window.ofSeconds(startSeconds, startSeconds + 500_000));
        var exchange =
            sharded.sendPlan(
                entry,
                createPlan(HEAVY_OPERATOR, false, large, List.of())
                    .withEffects(List.of(small, large), List.of(), List.of()));
        if (week == 0) {
          assertThat(sharded.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
        } else {
          assertThat(sharded.awaitError(exchange)).isEqualTo(ErrorCode.OVERLOADED);
        }
      }
    }
  }

  private void bookUntilRefused(long[] cells, int weekCount, String expectedText) {
    for (int index = 0; ; index++) {
      Reservation reservation = reserveWeek(cells[index / weekCount], index % weekCount);
      History.Exchange<Submission, Acknowledgement> exchange =
          script.sendPlan(node, createPlan(HEAVY_OPERATOR, false, reservation, List.of()));
      script.loop.runFor(SECOND_MICROS / 20);
      if (exchange.error != null) {
        assertThat(exchange.error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(exchange.error)
            .hasMessageContainingAll(HEAVY_OPERATOR, expectedText, "its quota is");
        return;
      }
      assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
      admittedIds.add(exchange.result.id());
    }
  }

  private void checkExemptionsAndRestart(long firstCell, long freeCell) {
    assertAdmitted(createPlan("other", false, reserveWeek(freeCell, 1), List.of()));
    assertAdmitted(createPlan(HEAVY_OPERATOR, true, reserveWeek(freeCell, 2), List.of()));
    assertAdmitted(
        createPlan(
            HEAVY_OPERATOR, false, reserveWeek(firstCell, 0), List.of(admittedIds.removeFirst())));
    script.loop.runFor(6 * SECOND_MICROS);
    restartNode();
  }

  private void checkRelease(long freeCell) {
    Plan additional = createPlan(HEAVY_OPERATOR, false, reserveWeek(freeCell, 0), List.of());
    assertThat(script.awaitError(script.sendPlan(node, additional)))
        .isEqualTo(ErrorCode.OVERLOADED);

    List<PlanId> targets = admittedIds.subList(0, admittedIds.size() * 4 / 5);
    assertAdmitted(
        new Plan(
            HEAVY_OPERATOR, "cancellation", 1, Noise.SILENT, false, List.of(), List.of(), targets));
    script.loop.runFor(10 * SECOND_MICROS);
    assertAdmitted(additional);
  }

  private void assertAdmitted(Plan plan) {
    assertThat(script.awaitStatus(script.sendPlan(node, plan))).isEqualTo(Status.ADMITTED);
  }

  private void restartNode() {
    node.crashNode();
    script.simulator.startCluster();
    script.loop.runFor(SECOND_MICROS);
  }

  /** Reserves 10,000 slots, which is nearly a week. */
  private static Reservation reserveWeek(long cell, int week) {
    long startSeconds = ScriptedCluster.WINDOW.getStartSeconds() + week * 600_000L;
    return new Reservation(
        CellSet.of(cell), 1, Window.ofSeconds(startSeconds, startSeconds + 600_000));
  }

  private static Plan createPlan(
      String operator, boolean isEmergency, Reservation reservation, List<PlanId> replaces) {
    return new Plan(
        operator,
        "booking",
        3,
        Noise.SILENT,
        isEmergency,
        List.of(reservation),
        List.of(),
        replaces);
  }
}
