package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads that ask fewer partitions than store the plans of their answers. */
final class PartialReadScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final SimulatedNode node = script.getNode(0, 0);
  private final Plan flight = script.createFlight(1, script.getCell(0));
  private final PlanId flightId = script.submitPlan(node, flight).id();

  /**
   * Shard 0 stores the amendment only because of its target, and so never gets the cancellation.
   */
  @Test
  void listsCancelledAmendmentAsInactiveWithEveryFilter() {
    Acknowledgement amendment = script.submitPlan(node, createAmendment());
    script.submitPlan(node, script.createCancellation(amendment.id()));
    CellSet cells = CellSet.of(script.getCell(0), script.getCell(1));
    List<PlanId> ids = List.of(flightId, amendment.id());

    for (PlanFilter filter :
        List.of(
            PlanFilter.ALL,
            new PlanFilter.ByLabel(flight.operator(), flight.reference()),
            new PlanFilter.ByIds(ids),
            new PlanFilter.WithStubs(ids),
            new PlanFilter.Notices(flight.operator()),
            new PlanFilter.EndingAfter(1),
            new PlanFilter.InArea(cells, ScriptedCluster.WINDOW),
            new PlanFilter.InArea(cells, ScriptedCluster.WINDOW, flight.operator()),
            new PlanFilter.AtPositions(List.of(amendment.position()), cells))) {
      var listing = new Query.Listing(filter, Positions.ORIGIN, Long.MAX_VALUE, 10);
      assertThat(script.awaitResult(script.sendQuery(node, listing)).value().records())
          .as("%s", filter)
          .filteredOn(record -> record.getPosition() == amendment.position())
          .map(PlanRecord::isActive)
          .containsExactly(false);
    }
  }

  @Test
  void omitsCancelledAmendmentFromUnorderedAreaWhileItsShardIsDown() {
    Acknowledgement amendment = script.submitPlan(node, createAmendment());
    script.submitPlan(node, script.createCancellation(amendment.id()));
    for (int region = 0; region < 3; region++) {
      script.getNode(1, region).crashNode();
    }
    script.loop.runFor(12 * SECOND_MICROS);
    var area =
        new PlanFilter.InArea(
            CellSet.of(script.getCell(0), script.getCell(1)), ScriptedCluster.WINDOW);

    var listing =
        script
            .simulator
            .getHistory()
            .runQuery(
                node,
                new Query.Listing(area, Positions.ORIGIN, Long.MAX_VALUE, 10),
                new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED));

    assertThat(script.awaitResult(listing).value().records())
        .isNotEmpty()
        .noneMatch(PlanRecord::isActive);
  }

  @Test
  void readsCopyOfAmendmentWhoseHomePartitionLags() {
    SimulatedNode laggingNode = script.getNode(1, 2);
    Topology topology = script.cluster.getTopology();
    script.connectShards();
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, _) ->
            (sender == laggingNode.getIndex() || receiver == laggingNode.getIndex())
                && topology.getShard(sender) == topology.getShard(receiver));
    script.loop.runFor(3 * SECOND_MICROS);
    PlanId amendmentId = script.submitPlan(script.getNode(1, 0), createAmendment()).id();
    script.loop.runFor(3 * SECOND_MICROS);
    var query = new Query.PlanById(amendmentId);

    assertThat(script.awaitResult(script.sendQuery(laggingNode, query)).value().decided()).isNull();
    var copy =
        script
            .simulator
            .getHistory()
            .runQuery(
                laggingNode, query, new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED));
    assertThat(script.awaitResult(copy).value().decided()).isNotNull();
  }

  private Plan createAmendment() {
    return flight.withEffects(
        List.of(new Reservation(CellSet.of(script.getCell(1)), 1, ScriptedCluster.WINDOW)),
        List.of(),
        List.of(flightId));
  }
}
