package com.nightjar.skyway.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
  private static final int SHARD_COUNT = 4;
  private static final List<Integer> REGIONS = List.of(0, 1);

  private final Topology topology = createTopology();
  private final NodeSelector selector = new NodeSelector(topology);

  @Test
  void usesNextRegionOfTheShardWhileNodeIsSuspected() {
    selector.suspectNode(topology.getNodeIndex(2, 0), 0);

    assertThat(selector.selectNode(REGIONS, 2, 0, 1)).isEqualTo(topology.getNodeIndex(2, 1));
    assertThat(selector.selectNode(REGIONS, 2, 0, 1_000_000))
        .isEqualTo(topology.getNodeIndex(2, 0));
  }

  @Test
  void spreadsRequestsOfFailedShardOverAllOtherShards() {
    REGIONS.forEach(region -> selector.suspectNode(topology.getNodeIndex(2, region), 0));

    assertThat(
            IntStream.range(0, 1000)
                .map(_ -> topology.getShard(selector.selectNode(REGIONS, 2, 0, 1))))
        .containsOnly(0, 1, 3);
  }

  private static Topology createTopology() {
    List<Topology.Region> regions =
        List.of(new Topology.Region("east", 0, 0), new Topology.Region("west", 0, 1));
    List<Topology.Node> nodes = new ArrayList<>();
    for (Topology.Region region : regions) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        String name = region.name() + "-" + shard;
        nodes.add(new Topology.Node(name, region.name(), shard, name, 7000, 8000, 0));
      }
    }
    return new Topology(regions, nodes);
  }
}
