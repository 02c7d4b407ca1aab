package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Flights between the largest metros, and constraints on the national corridor network that they
 * use. A flight reserves its departure, one corridor at each end, and its approach. So it touches
 * the partitions of two metros and that of the network.
 */
final class TrunkScenario implements Scenario {
  /** The share of the rush's operations. */
  static final double OPERATION_SHARE = 0.08;

  private static final double CONSTRAINT_SHARE = 0.005;
  private static final List<Metro> METROS = Metro.ALL.subList(0, 24);
  private static final List<HexPoint> CORRIDOR = HexPoint.ORIGIN.listLine(new HexPoint(5, 0));

  /** Each flight uses two corridors, for about three slots, in one of three layers. */
  private static final double CORRIDOR_LOAD_PER_FLIGHT = 2.2;

  private final Country country;
  private final SplittableRandom random;
  private final List<HexGrid> corridorGrids =
      METROS.stream().map(metro -> metro.createSuburb().createGrid()).toList();
  private final WeightedChoice metroChoice =
      new WeightedChoice(METROS.stream().mapToDouble(Metro::weight).toArray());

  TrunkScenario(Country country, SplittableRandom random) {
    this.country = country;
    this.random = random;
  }

  /** Returns only what this scenario adds to the airspace of its {@link Country}. */
  @Override
  public AirspaceConfig getAirspace() {
    double totalWeight = METROS.stream().mapToDouble(Metro::weight).sum();
    double totalLoad = Country.FLIGHTS_PER_SLOT * OPERATION_SHARE * CORRIDOR_LOAD_PER_FLIGHT;
    Map<Long, Long> capacityByCell = new HashMap<>();
    List<AirspaceConfig.Corridor> corridors = new ArrayList<>();
    for (int metro = 0; metro < METROS.size(); metro++) {
      long capacity =
          MetroLayout.computeCapacity(totalLoad * METROS.get(metro).weight() / totalWeight);
      corridors.add(
          new AirspaceConfig.Corridor(
              getCorridorName(metro), corridorGrids.get(metro).getCells(CORRIDOR)));
      corridors.getLast().cells().stream().forEach(cell -> capacityByCell.put(cell, capacity));
    }
    return Plans.createAirspace(
        capacityByCell, List.of(new AirspaceConfig.CorridorNetwork("national", corridors)));
  }

  @Override
  public Operation createOperation(long index, long atMicros) {
    int origin = metroChoice.drawIndex(random);
    int destination = metroChoice.drawIndex(random);
    while (destination == origin) {
      destination = metroChoice.drawIndex(random);
    }
    String reference = "n" + index;
    long startSeconds = country.drawDepartureSeconds(random);
    Plan plan =
        random.nextDouble() < CONSTRAINT_SHARE
            ? createConstraint(reference, origin, destination, startSeconds)
            : createFlight(reference, origin, destination, startSeconds);
    return new Operation.Submit(
        atMicros, country.drawRegion(getLayout(origin), random), plan, List.of());
  }

  private Plan createConstraint(String reference, int origin, int destination, long startSeconds) {
    Constraint constraint =
        new Constraint.CorridorConstraint(
            Window.ofSeconds(startSeconds, startSeconds + random.nextInt(60, 300)),
            random.nextBoolean(),
            List.of(getCorridorName(origin), getCorridorName(destination)),
            1);
    return Plan.ofConstraints(Plans.AUTHORITY, reference, List.of(constraint));
  }

  private Plan createFlight(String reference, int origin, int destination, long startSeconds) {
    MetroLayout.Hub originHub = drawHub(origin);
    MetroLayout.Hub destinationHub = drawHub(destination);
    List<Reservation> reservations = new ArrayList<>();
    int layer = random.nextInt(1, Plans.LAYER_COUNT);
    long seconds =
        Plans.addLeg(
            originHub.layout().getGrid(),
            LongRouteScenario.drawRoute(originHub, random),
            layer,
            startSeconds,
            reservations);
    seconds = Plans.addLeg(corridorGrids.get(origin), CORRIDOR, layer, seconds, reservations);
    seconds += LongRouteScenario.computeCruiseSeconds(originHub, destinationHub);
    seconds = Plans.addLeg(corridorGrids.get(destination), CORRIDOR, layer, seconds, reservations);
    Plans.addLeg(
        destinationHub.layout().getGrid(),
        LongRouteScenario.drawRoute(destinationHub, random).reversed(),
        layer,
        seconds,
        reservations);
    return Plans.createFlight(originHub.operator(), reference, 1, 60, reservations);
  }

  private MetroLayout.Hub drawHub(int metro) {
    List<MetroLayout.Hub> hubs = getLayout(metro).getHubs();
    return hubs.get(random.nextInt(hubs.size()));
  }

  private MetroLayout getLayout(int metro) {
    return country.getLayout(METROS.get(metro).name());
  }

  private static String getCorridorName(int metro) {
    return "national-" + METROS.get(metro).name();
  }
}
