package com.nightjar.skyway.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeDirectoryTest {
  @Test
  void refusesLayoutFileThatIsOlderThanItsData(@TempDir Path root) throws Exception {
    ClusterDirectory cluster = createCluster(root);
    ClusterLayouts outdated = addSuccessor(cluster.getLayouts()).completeChange();
    ClusterLayouts latest = addSuccessor(outdated);
    Layout successor = latest.listLayouts().getLast();
    NodeDirectory directory = new NodeDirectory(root.resolve("data"));
    Files.createDirectories(directory.getGenerationPath(outdated.current()));
    Files.createDirectories(directory.getGenerationPath(successor));

    directory.writeLayouts(outdated);
    assertThatThrownBy(() -> directory.readLayouts(cluster))
        .hasMessageContaining(successor.id().toString());

    for (ClusterLayouts layouts :
        List.of(
            latest, latest.completeChange(), latest.abandonSuccessors(Set.of(successor.id())))) {
      directory.writeLayouts(layouts);
      assertThat(directory.readLayouts(cluster).createSummary()).isEqualTo(layouts.createSummary());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesLostLayoutFileOnlyByLayoutsThatKnowItsData(boolean isDeleted, @TempDir Path root)
      throws Exception {
    ClusterDirectory cluster = createCluster(root);
    ClusterLayouts outdated = addSuccessor(cluster.getLayouts()).completeChange();
    ClusterLayouts latest = addSuccessor(outdated);
    NodeDirectory directory = new NodeDirectory(root.resolve("data"));
    for (Layout layout : latest.listLayouts()) {
      Files.createDirectories(directory.getGenerationPath(layout));
    }
    directory.writeDataLayouts(outdated);
    if (!isDeleted) {
      directory.writeLayouts(latest);
      Path file = directory.root().resolve("layout.json");
      Files.writeString(file, Files.readString(file).replace("east", "eest"));
    }

    assertThat(directory.hasLostLayouts()).isTrue();
    assertThat(directory.readSurvivingLayouts(cluster).createSummary())
        .isEqualTo(outdated.createSummary());
    assertThatThrownBy(() -> directory.replaceLostLayouts(cluster.getLayouts()))
        .hasMessageContaining("has lost its layout.json");
    assertThatThrownBy(() -> directory.replaceLostLayouts(outdated))
        .hasMessageContaining("is newer than");
    directory.replaceLostLayouts(latest);
    assertThat(directory.readLayouts(cluster).createSummary()).isEqualTo(latest.createSummary());
  }

  /** With the later layouts, the node would delete the lost generation like a predecessor. */
  @Test
  void refusesRollbackThatItsGenerationHasMissed(@TempDir Path root) throws Exception {
    ClusterDirectory cluster = createCluster(root);
    ClusterLayouts lost = addSuccessor(cluster.getLayouts()).completeChange();
    ClusterLayouts rolledBack =
        new ClusterLayouts(
            cluster.getClusterId(), cluster.getLayouts().current(), null, Set.of(), 1);
    NodeDirectory directory = new NodeDirectory(root.resolve("data"));
    directory.writeLayouts(lost);
    Path lostPath = Files.createDirectory(directory.getGenerationPath(lost.current()));

    for (ClusterLayouts later : List.of(rolledBack, addSuccessor(rolledBack).completeChange())) {
      assertThatThrownBy(() -> directory.writeLayouts(later)).hasMessageContaining("last copy");
      assertThatThrownBy(() -> directory.readLayouts(cluster.withLayouts(later)))
          .hasMessageContaining("last copy");
    }

    Files.delete(lostPath);
    directory.writeLayouts(rolledBack);
    assertThat(directory.readLayouts(cluster).rollbackCount()).isOne();
  }

  private static ClusterDirectory createCluster(Path root) throws Exception {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0)),
            List.of(new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000)));
    return ClusterDirectory.create(
        root.resolve("cluster"),
        topology,
        airspace,
        ShardMap.createHashed(1, airspace),
        /* isSecure= */ false);
  }

  private static ClusterLayouts addSuccessor(ClusterLayouts layouts) {
    Layout current = layouts.current();
    return layouts.withSuccessor(
        current.createSuccessor(
            new LayoutChange(
                UUID.randomUUID(),
                current.id(),
                current.topology(),
                current.shardMap(),
                List.of(),
                Positions.ORIGIN,
                Positions.ORIGIN)));
  }
}
