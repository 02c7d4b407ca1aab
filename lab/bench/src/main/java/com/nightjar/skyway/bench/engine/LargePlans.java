package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Plans of nearly 10,000 triples or constrained cells, the most with any number of index entries.
 */
final class LargePlans {
  /** How a plan's triples lie in space and time. */
  enum Shape {
    /** 10,000 cells all over the United States, in one slot. */
    SCATTERED,
    /** A route of 2,500 cells, each in two layers and two slots. */
    LONG_ROUTE,
    /** A route of 50 cells, each for two slots, flown 100 times in 25 days. */
    RECURRING,
    /** One cell for 10,000 slots. */
    ONE_CELL,
    /** 10,000 cells in neighbouring tiles, in one slot. */
    NEIGHBOURING_TILES,
    /** A freeze of 10,000 cells all over the United States. */
    SCATTERED_FREEZE
  }

  private static final int PLAN_COUNT = 200;
  private static final int SLOT_SECONDS = AirspaceConfig.DEFAULT.slotSeconds();
  private static final int CELLS_PER_SLOT = 5;
  private static final double CELL_WIDTH_DEGREES = 0.004;

  private LargePlans() {}

  static PlanLog createLog(Shape shape, long seed) {
    PlanLog log = new PlanLog(new Airspace(AirspaceConfig.DEFAULT));
    Random random = new Random(seed);
    for (int index = 0; index < PLAN_COUNT; index++) {
      long startSeconds = PlanLog.BASE_SECONDS + random.nextLong(600) * SLOT_SECONDS;
      List<Reservation> reservations =
          switch (shape) {
            case SCATTERED -> List.of(createScatteredReservation(random, startSeconds));
            case ONE_CELL ->
                List.of(
                    new Reservation(
                        CellSet.of(drawCell(random)),
                        1,
                        Window.ofSeconds(startSeconds, startSeconds + 10_000L * SLOT_SECONDS)));
            case NEIGHBOURING_TILES -> List.of(createTileReservation(random, startSeconds));
            case SCATTERED_FREEZE -> List.of();
            case LONG_ROUTE -> createRoute(random, startSeconds, 2500, 0b11, 1);
            case RECURRING -> createRoute(random, startSeconds, 50, 0b1, 100);
          };
      List<Constraint> constraints = new ArrayList<>();
      if (shape == Shape.SCATTERED_FREEZE) {
        Reservation area = createScatteredReservation(random, startSeconds);
        constraints.add(new Constraint.Freeze(area.window(), area.cells()));
      }
      log.appendPlan(SyntheticPlans.createPlan(log, reservations, constraints, List.of()));
    }
    return log;
  }

  private static Reservation createScatteredReservation(Random random, long startSeconds) {
    long[] cells = new long[10_000];
    Arrays.setAll(cells, _ -> drawCell(random));
    return new Reservation(
        CellSet.of(cells), 1, Window.ofSeconds(startSeconds, startSeconds + SLOT_SECONDS));
  }

  /** Returns an eastward route that is flown every six hours. */
  private static List<Reservation> createRoute(
      Random random, long startSeconds, int cellCount, long layerMask, int flightCount) {
    double latitude = random.nextDouble(30, 40);
    double longitude = random.nextDouble(-110, -90);
    long[] cells = new long[cellCount];
    Arrays.setAll(cells, index -> getCell(latitude, longitude + index * CELL_WIDTH_DEGREES));
    List<Reservation> reservations = new ArrayList<>();
    for (long flight = 0; flight < flightCount; flight++) {
      for (int index = 0; index < cellCount; index += CELLS_PER_SLOT) {
        long seconds =
            startSeconds + flight * 6 * 3600 + (long) index / CELLS_PER_SLOT * SLOT_SECONDS;
        reservations.add(
            new Reservation(
                CellSet.of(Arrays.copyOfRange(cells, index, index + CELLS_PER_SLOT)),
                layerMask,
                Window.ofSeconds(seconds, seconds + 2L * SLOT_SECONDS)));
      }
    }
    return reservations;
  }

  private static Reservation createTileReservation(Random random, long startSeconds) {
    int resolution = AirspaceConfig.DEFAULT.cellResolution();
    long[] cells =
        Cells.H3.gridDisk(Cells.H3.cellToParent(drawCell(random), resolution - 2), 57).stream()
            .mapToLong(tile -> Cells.H3.cellToCenterChild(tile, resolution))
            .toArray();
    return new Reservation(
        CellSet.of(cells), 1, Window.ofSeconds(startSeconds, startSeconds + SLOT_SECONDS));
  }

  private static long drawCell(Random random) {
    return getCell(random.nextDouble(26, 48), random.nextDouble(-124, -70));
  }

  private static long getCell(double latitude, double longitude) {
    return Cells.H3.latLngToCell(latitude, longitude, AirspaceConfig.DEFAULT.cellResolution());
  }
}
