package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactCellsTest {
  private static final long CELL = 0x8926cb91287ffffL;

  @Test
  void agreesWithH3AroundHexagonsAndPentagons() {
    for (long center : List.of(CELL, Cells.H3.getPentagons(9).iterator().next())) {
      List<Long> disk = Cells.H3.gridDisk(center, 70);
      CellSet cells = createSet(disk);
      long[] compact = CompactCells.compactCells(cells);
      assertThat(compact).hasSizeLessThan(cells.size() / 5);
      assertThat(createSet(Cells.H3.uncompactCells(LongStream.of(compact).boxed().toList(), 9)))
          .isEqualTo(cells);
      assertThat(CompactCells.expandCells(createSet(Cells.H3.compactCells(disk)), 9))
          .isEqualTo(cells);
    }
  }

  @Test
  void startsWithACellOfTheFullResolution() {
    CellSet parent = CellSet.of(Cells.H3.cellToParent(CELL, 4));
    assertThat(CompactCells.countChildren(parent, 9)).isEqualTo(16_807);
    assertThat(
            Cells.getResolution(CompactCells.compactCells(CompactCells.expandCells(parent, 9))[0]))
        .isEqualTo(9);
  }

  @Test
  void encodesALargeConstraintByTile() {
    CellSet cells = createSet(Cells.H3.gridDisk(CELL, 200));
    Plan plan =
        new Plan(
            "city",
            "zone",
            1,
            0,
            false,
            List.of(),
            List.of(new Constraint.Freeze(Window.ofSeconds(60, 120), cells)),
            List.of());
    EncodedPlan encoded = PlanCodec.encodePlan(plan, new Airspace(AirspaceConfig.DEFAULT));
    assertThat(encoded.content()).hasSizeLessThan(cells.size() / 10);
    assertThat(encoded.decodePlan()).isEqualTo(plan).hasSameHashCodeAs(plan);
    CellSet decoded = ((Constraint.Freeze) encoded.decodePlan().constraints().getFirst()).cells();
    assertThat(Cells.H3.gridDisk(CELL, 210))
        .allMatch(cell -> decoded.contains(cell) == cells.contains(cell));
    assertThat(
            IntStream.concat(
                IntStream.range(0, cells.size()), new Random(1).ints(1000, 0, cells.size())))
        .allMatch(index ->
            decoded.getCell(index) == cells.getCell(index)
                && decoded.findTileEnd(index) == cells.findTileEnd(index));
  }

  private static CellSet createSet(List<Long> cells) {
    return CellSet.of(cells.stream().mapToLong(Long::longValue).toArray());
  }
}
