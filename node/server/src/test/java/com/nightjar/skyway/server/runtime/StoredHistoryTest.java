package com.nightjar.skyway.server.runtime;

import static com.nightjar.skyway.server.runtime.StoredHistory.NO_GENERATION;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ClusterLayouts;
import com.nightjar.skyway.api.Layout;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class StoredHistoryTest {
  private static final int SHARD_COUNT = 2;

  private final Layout first = createLayout(null, "a", "b", "c");
  private final Layout second = createLayout(first, "a", "b", "c", "d");

  @Test
  void allowsRollbackWithOneSurvivorInEachShard() {
    assertThat(isRollbackSafe(second, Map.of("a-0", 0, "b-1", 0))).isTrue();
  }

  @Test
  void refusesRollbackWithTwoSurvivorsInOneShard() {
    assertThat(isRollbackSafe(second, Map.of("a-0", 0, "b-1", 0, "c-1", 0))).isFalse();
  }

  @Test
  void refusesRollbackIfAnyDiskMayHoldLaterPlans() {
    assertThat(isRollbackSafe(second, Map.of("a-0", 1))).isFalse();
    assertThat(isRollbackSafe(second, Map.of("a-0", 0, "d-0", 1))).isFalse();
  }

  @Test
  void refusesRollbackWithoutAnswerOfRemovedNode() {
    assertThat(isRollbackSafe(createLayout(first, "a", "b", "d"), Map.of("a-0", 0))).isFalse();
  }

  @Test
  void refusesRollbackAcrossTwoChanges() {
    assertThat(isRollbackSafe(createLayout(second, "a", "b", "c"), Map.of("a-0", 0))).isFalse();
  }

  /** All other nodes of {@code current} answer with empty disks. */
  private boolean isRollbackSafe(Layout current, Map<String, Integer> generationsBySurvivor) {
    ClusterLayouts layouts = new ClusterLayouts(first.id(), current, null, Set.of());
    Map<String, Integer> generationsByNode = new HashMap<>(generationsBySurvivor);
    layouts.listNodes().forEach(node -> generationsByNode.putIfAbsent(node.name(), NO_GENERATION));
    return StoredHistory.isRollbackSafe(layouts, first, generationsByNode);
  }

  private static Layout createLayout(@Nullable Layout predecessor, String... regionNames) {
    List<Topology.Region> regions = new ArrayList<>();
    List<Topology.Node> nodes = new ArrayList<>();
    for (String region : regionNames) {
      regions.add(new Topology.Region(region, 0, 0));
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        String name = region + "-" + shard;
        nodes.add(new Topology.Node(name, region, shard, name, 7000, 8000, 9000));
      }
    }
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    return new Layout(
        predecessor == null ? 0 : predecessor.generation() + 1,
        UUID.randomUUID(),
        predecessor == null ? null : predecessor.id(),
        null,
        List.of(),
        new Topology(regions, nodes),
        ShardMap.createHashed(SHARD_COUNT, airspace),
        airspace,
        Positions.ORIGIN,
        null);
  }
}
