package com.nightjar.skyway.cli.layout;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The change splits the shard of the regions a, b and c, and adds the region d. */
final class NodeAvailabilityTest {
  private static final long TIMEOUT_NANOS = NodeAvailability.STALL_TIMEOUT.toNanos();
  private static final ClusterLayouts LAYOUTS = createLayouts();

  private final NodeAvailability availability = new NodeAvailability(LAYOUTS);

  @Test
  void stalledNodeIsUnavailableUntilItAdvances() {
    recordRound(0, Map.of("a0", 1, "b0", 1, "c0", 1));
    recordRound(TIMEOUT_NANOS - 1, Map.of("a0", 2, "b0", 2, "c0", 1));
    assertThat(availability.isAvailable("c0")).isTrue();
    assertThat(availability.isJoinRequired("c1")).isTrue();

    recordRound(TIMEOUT_NANOS, Map.of("a0", 3, "b0", 3, "c0", 1));
    assertThat(availability.isAvailable("c0")).isFalse();
    assertThat(availability.isJoinRequired("c1")).isFalse();

    recordRound(TIMEOUT_NANOS + 1, Map.of("a0", 3, "b0", 3, "c0", 3));
    assertThat(availability.isAvailable("c0")).isTrue();
  }

  @Test
  void stalledNodesStayAvailableUnlessMajorityAdvances() {
    recordRound(0, Map.of("a0", 1, "b0", 1, "c0", 1));
    recordRound(TIMEOUT_NANOS, Map.of("a0", 2, "b0", 1, "c0", 1));

    assertThat(List.of("a0", "b0", "c0")).allMatch(availability::isAvailable);
  }

  @Test
  void requiresEveryNewNodeExceptInRegionThatIsDown() {
    recordRound(0, Map.of("a0", 1, "b0", 1));

    assertThat(LAYOUTS.listNodes().stream().map(Topology.Node::name))
        .filteredOn(availability::isJoinRequired)
        .containsExactlyInAnyOrder("a1", "b1", "d0", "d1");
  }

  private void recordRound(long nowNanos, Map<String, Integer> positionsByNode) {
    Map<String, LayoutProgress> progressByNode = new HashMap<>();
    LayoutProgress.Usage usage = new LayoutProgress.Usage(0, 0, 0, 0);
    positionsByNode.forEach((name, position) ->
        progressByNode.put(
            name,
            new LayoutProgress(
                name, LAYOUTS.createSummary(), false, false, position, usage, null)));
    availability.recordRound(progressByNode, nowNanos);
  }

  private static ClusterLayouts createLayouts() {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Layout first =
        new Layout(
            0,
            new UUID(0, 0),
            null,
            null,
            List.of(),
            createTopology(1, "a", "b", "c"),
            ShardMap.createHashed(1, airspace),
            airspace,
            Positions.ORIGIN,
            null);
    LayoutChange change =
        new LayoutChange(
            new UUID(0, 1),
            first.id(),
            createTopology(2, "a", "b", "c", "d"),
            ShardMap.createHashed(2, airspace),
            List.of(),
            Positions.ORIGIN,
            Positions.ORIGIN);
    return new ClusterLayouts(first.id(), first, first.createSuccessor(change), Set.of());
  }

  private static Topology createTopology(int shardCount, String... regions) {
    return new Topology(
        Stream.of(regions).map(name -> new Topology.Region(name, 0, 0)).toList(),
        IntStream.range(0, shardCount)
            .boxed()
            .flatMap(shard ->
                Stream.of(regions)
                    .map(region ->
                        new Topology.Node(
                            region + shard, region, shard, region + shard, 7000, 8000, 0)))
            .toList());
  }
}
