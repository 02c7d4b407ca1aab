package com.nightjar.skyway.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Cells;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.util.AffineTransformation;

final class CellFilterTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void clearCasesAgreeWithExactTest() {
    int touchedCount = 0;
    for (int index = 0; index < 1500; index++) {
      Coordinate origin =
          new Coordinate(
              index % 10 == 0 ? 179.999 : random.nextDouble(-180, 180), random.nextDouble(-84, 84));
      double marginMeters = random.nextInt(3) * random.nextDouble(200);
      Shape shape =
          switch (index % 3) {
            case 0 -> Shape.createSegment(origin, origin, marginMeters);
            case 1 -> Shape.createSegment(origin, movePoint(origin), marginMeters);
            default ->
                new Shape(
                    Shape.FACTORY.createPolygon(
                        new Coordinate[] {origin, movePoint(origin), movePoint(origin), origin}),
                    marginMeters);
          };
      CellFilter filter =
          new CellFilter(
              shape,
              AffineTransformation.scaleInstance(
                  110_570 * Math.cos(Math.toRadians(origin.y)), 110_570));
      for (long cell :
          Cells.H3.gridDisk(Cells.H3.latLngToCell(origin.y, origin.x, random.nextInt(7, 11)), 3)) {
        CellOutline outline = CellOutline.getOutline(cell);
        boolean expected = filter.touchesExactly(outline);
        assertThat(filter.touchesCell(outline)).as("%s, cell %x", shape, cell).isEqualTo(expected);
        touchedCount += expected ? 1 : 0;
      }
    }
    assertThat(touchedCount).isBetween(5_000, 40_000);
  }

  private Coordinate movePoint(Coordinate origin) {
    return new Coordinate(
        origin.x + random.nextDouble(-0.01, 0.01), origin.y + random.nextDouble(-0.01, 0.01));
  }
}
