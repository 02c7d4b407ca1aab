package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

  private static CellSet createSet(List<Long> cells) {
    return CellSet.of(cells.stream().mapToLong(Long::longValue).toArray());
  }
}
