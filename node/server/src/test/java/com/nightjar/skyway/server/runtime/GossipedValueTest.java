package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.NodeMoves;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node passes on only the values that it has stored. */
final class GossipedValueTest {
  private static final ProvisionalSuspensions SUSPENSIONS =
      new ProvisionalSuspensions(List.of(new ProvisionalSuspensions.Entry("fleet-1", 2, true)));
  private static final NodeMoves MOVES =
      new NodeMoves(
          Map.of(
              "east-0",
              new NodeMoves.Move(1, 0, new Topology.Node("east-0", "east", 0, "h", 70, 80, 90))));

  @TempDir private Path directory;

  @Test
  void noFlippedBitChangesSuspensions() throws Exception {
    var _ = openSuspensions().mergeValue(SUSPENSIONS);
    assertIntactOrEmpty(
        "suspensions.json",
        () -> openSuspensions().getValue(),
        SUSPENSIONS,
        ProvisionalSuspensions.NONE);
    Files.writeString(directory.resolve("suspensions.json"), "");
    assertThat(openSuspensions().wasDamaged()).isTrue();
  }

  @Test
  void noFlippedBitChangesMovesThatRelease040Wrote() throws Exception {
    Path file = directory.resolve("moves.json");
    Files.write(file, ResponseJson.formatResponse(MOVES));
    assertThat(openMoves().wasDamaged()).isFalse();
    // This is how 0.4.0 reads the file after a rollback.
    assertThat(ResponseJson.parseResponse(Files.readAllBytes(file), NodeMoves.class))
        .isEqualTo(MOVES);
    assertIntactOrEmpty("moves.json", () -> openMoves().getValue(), MOVES, NodeMoves.NONE);
  }

  @Test
  void noFlippedBitChangesStartedShards() throws Exception {
    StartedShards shards = new StartedShards(directory);
    shards.addShards(List.of(1));
    shards.storeShards();
    for (String name : List.of("started-shards", "started-shards.checked")) {
      assertIntactOrEmpty(
          name, () -> new StartedShards(directory).listShards(), List.of(1), List.of());
    }
  }

  private void assertIntactOrEmpty(String name, Callable<?> read, Object value, Object emptyValue)
      throws Exception {
    assertThat(read.call()).isEqualTo(value);
    Path file = directory.resolve(name);
    byte[] content = Files.readAllBytes(file);
    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);
      assertThat(read.call()).as("bit %d", bit).isIn(value, emptyValue);
    }
    Files.write(file, content);
  }

  private GossipedValue<ProvisionalSuspensions> openSuspensions() throws IOException {
    return new GossipedValue<>(
        directory.resolve("suspensions.json"),
        ProvisionalSuspensions.class,
        ProvisionalSuspensions.NONE,
        ProvisionalSuspensions::mergeSuspensions);
  }

  private GossipedValue<NodeMoves> openMoves() throws IOException {
    return new GossipedValue<>(
        directory.resolve("moves.json"), NodeMoves.class, NodeMoves.NONE, NodeMoves::mergeMoves);
  }
}
