package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The hubs, corridors and capacities of one metro. */
final class MetroLayout {
  /** A launch site. {@code share} is its fraction of all flights in the country. */
  record Hub(MetroLayout layout, HexPoint point, String operator, double share) {}

  static final int CORRIDOR_COUNT = AirspaceConfig.DEFAULT.maxLinkedCorridors();
  private static final int NATIONAL_HUB_COUNT = 3000;
  private static final int OPERATOR_COUNT = 400;

  /** Nearly every hub draws an operator of its own from this many. */
  private static final int CROWD_OPERATOR_COUNT = 1_000_000;

  private static final double ZIPF_EXPONENT = 0.8;
  private static final double RADIUS_CELLS_PER_ROOT_HUB = 5.5;
  private static final int CAPACITY_RADIUS_CELLS = 14;
  private static final List<HexPoint> CAPACITY_DISK =
      HexPoint.ORIGIN.listDisk(CAPACITY_RADIUS_CELLS);

  /** Standard deviations of headroom above the mean load, tuned for a few percent of exclusions. */
  private static final double CAPACITY_HEADROOM = 1.5;

  private final Metro metro;
  private final HexGrid grid;
  private final String nearestRegion;
  private final List<Hub> hubs = new ArrayList<>();
  private final List<AirspaceConfig.Corridor> corridors = new ArrayList<>();

  MetroLayout(Metro metro, WorkloadConfig config, SplittableRandom random) {
    this.metro = metro;
    grid = metro.createGrid();
    nearestRegion = metro.findNearestRegion(config.regions());
    int operatorCount = config.profile() == Profile.CROWD ? CROWD_OPERATOR_COUNT : OPERATOR_COUNT;
    double share = metro.weight() / Metro.TOTAL_WEIGHT;
    int hubCount = (int) Math.ceil(share * NATIONAL_HUB_COUNT);
    double radius = RADIUS_CELLS_PER_ROOT_HUB * Math.sqrt(hubCount);
    double zipfSum =
        IntStream.rangeClosed(1, hubCount)
            .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
            .sum();
    for (int rank = 1; rank <= hubCount; rank++) {
      hubs.add(
          new Hub(
              this,
              drawPoint(radius, random),
              "operator-" + random.nextInt(operatorCount),
              share * Math.pow(rank, -ZIPF_EXPONENT) / zipfSum));
    }
    for (int index = 0; index < CORRIDOR_COUNT; index++) {
      HexPoint start = drawPoint(radius, random);
      HexPoint end = start.movePolar(radius * radius / 250 + 4, random.nextDouble(Math.TAU));
      corridors.add(
          new AirspaceConfig.Corridor(
              metro.name() + "-" + index, grid.getCells(start.listLine(end))));
    }
  }

  Metro getMetro() {
    return metro;
  }

  HexGrid getGrid() {
    return grid;
  }

  String getNearestRegion() {
    return nearestRegion;
  }

  List<Hub> getHubs() {
    return hubs;
  }

  AirspaceConfig.CorridorNetwork getNetwork() {
    return new AirspaceConfig.CorridorNetwork(metro.name(), corridors);
  }

  /**
   * Sizes the cells around the hubs for {@code flightsPerSlot} departures in the whole country. A
   * flight holds a cell for about three slots on each of two legs, in one of three layers, and ring
   * r around a hub has 6r cells.
   */
  void addCapacities(double flightsPerSlot, Map<Long, Long> capacityByCell) {
    // A dense square, because every starting node runs this before its code is compiled.
    int radius =
        CAPACITY_RADIUS_CELLS
            + hubs.stream()
                .mapToInt(hub -> hub.point().getDistance(HexPoint.ORIGIN))
                .max()
                .orElse(0);
    double[][] loads = new double[2 * radius + 1][2 * radius + 1];
    for (Hub hub : hubs) {
      addHubLoads(
          hub.point().i() + radius, hub.point().j() + radius, hub.share() * flightsPerSlot, loads);
    }
    for (int row = 0; row < loads.length; row++) {
      for (int column = 0; column < loads.length; column++) {
        long capacity = computeCapacity(loads[row][column]);
        if (capacity > AirspaceConfig.DEFAULT.defaultCapacity()) {
          HexPoint point = new HexPoint(row - radius, column - radius);
          capacityByCell.merge(grid.getCell(point), capacity, Math::max);
        }
      }
    }
  }

  static long computeCapacity(double meanLoad) {
    return meanLoad == 0 ? 0 : (long) Math.ceil(meanLoad + CAPACITY_HEADROOM * Math.sqrt(meanLoad));
  }

  private static void addHubLoads(int row, int column, double departures, double[][] loads) {
    for (HexPoint offset : CAPACITY_DISK) {
      int ring = offset.getDistance(HexPoint.ORIGIN);
      loads[row + offset.i()][column + offset.j()] +=
          departures * (ring == 0 ? 3 : 1 / (3.0 * ring));
    }
  }

  private static HexPoint drawPoint(double radius, SplittableRandom random) {
    return HexPoint.ORIGIN.movePolar(
        radius * Math.sqrt(random.nextDouble()), random.nextDouble(Math.TAU));
  }
}
