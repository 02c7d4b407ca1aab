package com.nightjar.skyway.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskHistoryTest {
  private final Layout second = createSuccessor(createFirstLayout(), 100);
  private final Layout third = createSuccessor(second, 200);
  @TempDir Path root;

  @Test
  void provesOnlyLayoutsThatItHasNeverHeld() throws IOException {
    assertThat(openHistory().isUnusedIn(second)).isFalse();
    openHistory().recordRecovery(0, 99);
    openHistory().recordRecovery(0, 150);
    assertThat(openHistory().isUnusedIn(second)).isTrue();

    openHistory().recordLayout(second);

    assertThat(openHistory().isUnusedIn(second)).isFalse();
    assertThat(openHistory().isUnusedIn(third)).isTrue();
  }

  @Test
  void provesNothingForDiskThatRecoveredAfterPreparation() throws IOException {
    openHistory().recordRecovery(0, 100);

    assertThat(List.of(second, third)).noneMatch(openHistory()::isUnusedIn);
  }

  @Test
  void replacesDamagedFileWithoutForgettingExistingReplica() throws IOException {
    openHistory().recordRecovery(0, 99);
    byte[] content = Files.readAllBytes(root.resolve("disk-history"));
    content[content.length / 2] ^= 1;
    Files.write(root.resolve("disk-history"), content);
    assertThat(openHistory().isUnusedIn(second)).isFalse();

    Files.createDirectory(new NodeDirectory(root).getGenerationPath(second));
    openHistory().recordRecovery(0, 99);

    assertThat(openHistory().isUnusedIn(second)).isFalse();
  }

  private DiskHistory openHistory() throws IOException {
    return new DiskHistory(new NodeDirectory(root));
  }

  private static Layout createFirstLayout() {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0)),
            List.of(new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000)));
    return new Layout(
        0,
        UUID.randomUUID(),
        null,
        null,
        List.of(),
        topology,
        ShardMap.createHashed(1, airspace),
        airspace,
        Positions.ORIGIN,
        null);
  }

  private static Layout createSuccessor(Layout layout, long preparationPosition) {
    return layout.createSuccessor(
        new LayoutChange(
            UUID.randomUUID(),
            layout.id(),
            layout.topology(),
            layout.shardMap(),
            List.of(),
            Positions.ORIGIN,
            preparationPosition));
  }
}
