package com.nightjar.skyway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.CorridorAdditions;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceConfig.Corridor;
import com.nightjar.skyway.model.AirspaceConfig.CorridorNetwork;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayoutTest {
  private static final Corridor NORTH = new Corridor("north", CellSet.of(0x8926cb91287ffffL));
  private static final Corridor EAST = new Corridor("east", CellSet.of(0x8926cb91283ffffL));
  private static final Airspace AIRSPACE =
      CorridorAdditions.addCorridors(
          new Airspace(AirspaceConfig.DEFAULT),
          List.of(new CorridorNetwork("dallas", List.of(NORTH))));

  private final Layout first =
      new Layout(
          0,
          UUID.randomUUID(),
          null,
          null,
          List.of(),
          createTopology(1, "a", "b", "c"),
          ShardMap.createHashed(1, AIRSPACE),
          AIRSPACE,
          Positions.ORIGIN,
          null);
  private final ClusterLayouts initial = new ClusterLayouts(first.id(), first, null, Set.of());

  @Test
  void listsNodesOfBothLayoutsAsGateways() {
    Layout successor = createSuccessor(createTopology(2, "d", "c", "b"));
    assertThat(successor.sessionKey()).isEqualTo(Layout.resolveSessionKey(null, first.topology()));
    assertThat(successor.gatewayNodes()).containsExactly(1, 2);
    assertThat(successor.hasMajorities(Set.of("d-0", "c-0", "b-0", "d-1"))).isFalse();
    assertThat(successor.hasMajorities(Set.of("d-0", "c-0", "b-1", "d-1"))).isTrue();
  }

  @Test
  void refusesSuccessorWithoutGatewayOrWithMovedNode() {
    assertThatThrownBy(() -> createSuccessor(createTopology(1, "x")))
        .hasMessageContaining("keeps no node");
    Topology moved =
        new Topology(
            List.of(new Topology.Region("a", 0, 0)),
            List.of(new Topology.Node("a-0", "a", 0, "other", 7000, 8000, 0)));
    assertThatThrownBy(() -> createSuccessor(moved))
        .hasMessageContaining("node a-0 has another region, host or port");
  }

  @Test
  void appendsCorridorsAndRefusesChangedOne() {
    List<CorridorNetwork> additions =
        CorridorAdditions.listNewCorridors(
            AIRSPACE, List.of(new CorridorNetwork("dallas", List.of(EAST, NORTH))));
    assertThat(CorridorAdditions.addCorridors(AIRSPACE, additions).getConfig().corridorNetworks())
        .containsExactly(new CorridorNetwork("dallas", List.of(NORTH, EAST)));
    List<CorridorNetwork> changed =
        List.of(new CorridorNetwork("dallas", List.of(new Corridor("north", EAST.cells()))));
    assertThatThrownBy(() -> CorridorAdditions.listNewCorridors(AIRSPACE, changed))
        .hasMessageContaining("\"north\" exists with other cells");
  }

  @Test
  void mergesWithoutRevivingAbandonedOrDeletedGeneration() {
    Layout successor = createSuccessor(createTopology(2, "a", "b", "c"));
    ClusterLayouts prepared = initial.withSuccessor(successor);
    ClusterLayouts aborted = prepared.abandonSuccessors(Set.of(successor.id()));
    ClusterLayouts repeated = aborted.withSuccessor(createSuccessor(first.topology()));
    List<ClusterLayouts> states =
        List.of(initial, prepared, aborted, repeated, repeated.completeChange());
    for (int ownIndex = 0; ownIndex < states.size(); ownIndex++) {
      for (int otherIndex = 0; otherIndex < states.size(); otherIndex++) {
        ClusterLayouts own = states.get(ownIndex);
        ClusterLayouts other = states.get(otherIndex);
        assertThat(own.mergeLayouts(other)).isEqualTo(states.get(Math.max(ownIndex, otherIndex)));
        assertThat(own.createSummary().isBehind(other.createSummary()))
            .isEqualTo(ownIndex < otherIndex);
      }
    }
  }

  @Test
  void rollbackOverridesLaterGeneration() {
    Layout successor = createSuccessor(first.topology());
    ClusterLayouts lost = initial.withSuccessor(successor).completeChange();
    ClusterLayouts resumed = new ClusterLayouts(first.id(), first, null, Set.of(), 1);

    assertThat(List.of(lost.mergeLayouts(resumed), resumed.mergeLayouts(lost)))
        .containsOnly(resumed);
    assertThat(lost.createSummary().isBehind(resumed.createSummary())).isTrue();
    assertThat(resumed.createSummary().isBehind(lost.createSummary())).isFalse();
    assertThat(resumed.hasChanged()).isTrue();
  }

  @Test
  void readsLayoutsOfFormat2() throws IOException {
    ClusterLayouts layouts =
        initial.withSuccessor(createSuccessor(first.topology())).completeChange();
    ObjectNode json =
        (ObjectNode) ResponseJson.MAPPER.readTree(ResponseJson.formatResponse(layouts));
    json.remove(List.of("rollback_count"))
        .withObjectProperty("current")
        .remove("preparation_positions");

    ClusterLayouts parsed =
        ResponseJson.parseResponse(ResponseJson.formatResponse(json), ClusterLayouts.class);

    assertThat(parsed.createSummary()).isEqualTo(layouts.createSummary());
    assertThat(parsed.current().getPreparationPosition(0)).isEqualTo(Positions.ORIGIN);
  }

  private Layout createSuccessor(Topology topology) {
    ShardMap map = ShardMap.createHashed(topology.getShardCount(), AIRSPACE);
    return first.createSuccessor(
        new LayoutChange(
            UUID.randomUUID(),
            first.id(),
            topology,
            map,
            List.of(),
            Positions.ORIGIN,
            Positions.ORIGIN));
  }

  private static Topology createTopology(int shardCount, String... regionNames) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String region : regionNames) {
      for (int shard = 0; shard < shardCount; shard++) {
        String name = region + "-" + shard;
        nodes.add(new Topology.Node(name, region, shard, name, 7000, 8000, 0));
      }
    }
    return new Topology(
        Stream.of(regionNames).map(name -> new Topology.Region(name, 0, 0)).toList(), nodes);
  }
}
