package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Flights between two metros. Each reserves its departure and its approach, and cruises above the
 * highest layer in between. Two metros are in different shards under most shard maps, which is not
 * true of the two ends of a route inside one metro.
 */
final class LongRouteScenario implements Scenario {
  private static final double CRUISE_KM_PER_SECOND = 0.08;

  private final Country country;
  private final SplittableRandom random;

  LongRouteScenario(Country country, SplittableRandom random) {
    this.country = country;
    this.random = random;
  }

  @Override
  public AirspaceConfig getAirspace() {
    return country.createAirspace();
  }

  @Override
  public Operation createOperation(long index, long atMicros) {
    MetroLayout.Hub origin = country.drawOriginHub(random);
    MetroLayout.Hub destination = country.drawHub(random);
    while (destination.layout().equals(origin.layout())) {
      destination = country.drawHub(random);
    }
    List<Reservation> reservations = new ArrayList<>();
    int layer = random.nextInt(1, Plans.LAYER_COUNT);
    long seconds = country.drawDepartureSeconds(random);
    seconds =
        Plans.addLeg(
            origin.layout().getGrid(), drawRoute(origin, random), layer, seconds, reservations);
    seconds += computeCruiseSeconds(origin, destination);
    Plans.addLeg(
        destination.layout().getGrid(),
        drawRoute(destination, random).reversed(),
        layer,
        seconds,
        reservations);
    Plan plan = Plans.createFlight(origin.operator(), "l" + index, 1, 60, reservations);
    return new Operation.Submit(
        atMicros, country.drawRegion(origin.layout(), random), plan, List.of());
  }

  static long computeCruiseSeconds(MetroLayout.Hub origin, MetroLayout.Hub destination) {
    Metro end = destination.layout().getMetro();
    double distanceKm = origin.layout().getMetro().getDistanceKm(end.latitude(), end.longitude());
    return (long) (distanceKm / CRUISE_KM_PER_SECOND);
  }

  static List<HexPoint> drawRoute(MetroLayout.Hub hub, SplittableRandom random) {
    return hub.point()
        .listLine(hub.point().movePolar(random.nextInt(10, 22), random.nextDouble(Math.TAU)));
  }
}
