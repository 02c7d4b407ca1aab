package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.corridor.Clause;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClauseIndexTest {
  @ParameterizedTest
  @ValueSource(ints = {6, 12, 30})
  void findsSameClausesAsPlainListUnderGrowthAndRemoval(int slotBits) {
    Random random = new Random(slotBits);
    ClauseIndex index = new ClauseIndex();
    List<TileConstraint> clauses = new ArrayList<>();
    for (int handle = 0; handle < 3000; handle++) {
      clauses.add(createClause(handle, slotBits, random));
      index.addClause(clauses.getLast());
      while (!clauses.isEmpty() && random.nextInt(10) < (handle / 1000 == 1 ? 7 : 2)) {
        index.removeClauses(clauses.remove(random.nextInt(clauses.size())).handle());
      }
      int networkIndex = random.nextInt(2);
      int corridor = drawCorridor(random);
      long startSlot = random.nextInt(1 << slotBits);
      long endSlot = startSlot + drawLength(slotBits, random);
      List<TileConstraint> corridorClauses =
          clauses.stream().filter(clause -> hasCorridor(clause, networkIndex, corridor)).toList();
      long tile = Tiles.getCorridorTile(networkIndex, corridor);
      List<Integer> handles = new ArrayList<>();
      index.visitAddresses(
          tile,
          Tiles.getCorridorBit(corridor),
          startSlot,
          endSlot,
          address -> handles.add(index.getHandle(address)));
      assertThat(handles)
          .containsExactlyInAnyOrderElementsOf(
              corridorClauses.stream()
                  .filter(clause -> clause.overlapsSlots(startSlot, endSlot))
                  .map(TileConstraint::handle)
                  .toList());
      long nextStartSlot =
          corridorClauses.stream()
              .mapToLong(TileConstraint::startSlot)
              .filter(slot -> slot >= endSlot)
              .min()
              .orElse(Long.MAX_VALUE);
      IntArrayList corridors = new IntArrayList();
      corridors.addInt(corridor);
      assertThat(index.findNextStart(networkIndex, corridors, endSlot, Long.MAX_VALUE))
          .isBetween(endSlot, nextStartSlot);
    }
  }

  /** A search in the chain of each corridor takes minutes. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void removesManyClausesOnSameCorridors() {
    ClauseIndex index = new ClauseIndex();
    Clause clause = new Clause(IntStream.range(0, 1024).toArray(), true, 1024);
    long tile = Tiles.getCorridorTile(0, 0);
    for (int handle = 0; handle < 4000; handle++) {
      index.addClause(
          new TileConstraint(
              handle, 0, Rule.CORRIDOR, tile, -1L, -1L, 0, 10, 0, clause, null, Permits.NONE));
    }

    IntStream.range(0, 3999).forEach(index::removeClauses);

    List<Integer> handles = new ArrayList<>();
    index.visitAddresses(tile, 1L << 7, 0, 10, address -> handles.add(index.getHandle(address)));
    assertThat(handles).containsExactly(3999);
  }

  private static TileConstraint createClause(int handle, int slotBits, Random random) {
    int[] corridors = random.ints(4).map(_ -> drawCorridor(random)).distinct().toArray();
    long startSlot = random.nextInt(1 << slotBits);
    return new TileConstraint(
        handle,
        0,
        Rule.CORRIDOR,
        Tiles.getCorridorTile(random.nextInt(2), 0),
        -1L,
        -1L,
        startSlot,
        startSlot + drawLength(slotBits, random),
        0,
        new Clause(corridors, true, 1),
        null,
        Permits.NONE);
  }

  /** The corridors share few chains of a small bucket. */
  private static int drawCorridor(Random random) {
    return 64 * random.nextInt(16) + random.nextInt(2);
  }

  private static int drawLength(int slotBits, Random random) {
    return 1 + random.nextInt(1 << random.nextInt(slotBits));
  }

  private static boolean hasCorridor(TileConstraint clause, int networkIndex, int corridor) {
    return Tiles.getNetworkIndex(clause.tile()) == networkIndex
        && Arrays.stream(Objects.requireNonNull(clause.clause()).corridors())
            .anyMatch(other -> other == corridor);
  }
}
