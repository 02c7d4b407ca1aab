package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The rush with long routes, recurring bookings, and the bursts of one operator. */
final class BookingScenario implements Scenario {
  private static final double LONG_ROUTE_SHARE = 0.05;
  private static final double RECURRING_SHARE = 0.005;
  private static final int MAX_TRIPLE_COUNT = 10_000;

  /** {@link Plans#addLeg} holds a cell for three slots, and rarely for four. */
  private static final int CELL_SLOT_COUNT = 3;

  private static final long MAX_RECURRENCE_SECONDS = 14 * 86_400;
  private static final long LAST_DEPARTURE_SECONDS =
      (long) Plans.USABLE_SLOT_COUNT * Plans.SLOT_SECONDS;

  private final WorkloadConfig config;
  private final SplittableRandom random;
  private final RushScenario rush;
  private final Country country;

  BookingScenario(WorkloadConfig config, RushScenario rush, SplittableRandom random) {
    this.config = config;
    this.random = random;
    this.rush = rush;
    country = rush.getCountry();
  }

  @Override
  public AirspaceConfig getAirspace() {
    return rush.getAirspace();
  }

  @Override
  public Operation createOperation(long index, long atMicros) {
    boolean isBurst = random.nextDouble() < config.getBurstShare(atMicros);
    double draw = random.nextDouble();
    if (!isBurst && draw >= LONG_ROUTE_SHARE + RECURRING_SHARE) {
      return rush.createOperation(index, atMicros);
    }
    MetroLayout.Hub hub = country.drawOriginHub(random);
    List<Reservation> reservations;
    if (isBurst) {
      reservations = createLegs(hub, drawRoute(hub, 5, 19), 1);
    } else if (draw < LONG_ROUTE_SHARE) {
      reservations = createLegs(hub, drawRoute(hub, 60, 300), 1);
    } else {
      List<HexPoint> route = drawRoute(hub, 10, 40);
      double tripleCount = MAX_TRIPLE_COUNT * Math.pow(10, -random.nextDouble());
      reservations = createLegs(hub, route, (int) tripleCount / (route.size() * CELL_SLOT_COUNT));
    }
    String region =
        isBurst ? config.regions().getFirst().name() : country.drawRegion(hub.layout(), random);
    Plan plan =
        Plans.createFlight(
            isBurst ? Workload.BURST_OPERATOR : hub.operator(), "b" + index, 1, 58, reservations);
    return new Operation.Submit(atMicros, region, plan, List.of());
  }

  /** Repeats {@code route} at a whole number of hours, within the limits of a plan. */
  private List<Reservation> createLegs(MetroLayout.Hub hub, List<HexPoint> route, int legCount) {
    List<Reservation> firstLeg = new ArrayList<>();
    long departureSeconds = country.drawDepartureSeconds(random);
    int layer = random.nextInt(1, Plans.LAYER_COUNT);
    Plans.addLeg(hub.layout().getGrid(), route, layer, departureSeconds, firstLeg);
    long intervalSeconds = 3600 * Math.min(24, MAX_RECURRENCE_SECONDS / 3600 / legCount);
    long endSeconds =
        Math.min(
            intervalSeconds * Math.min(legCount, MAX_TRIPLE_COUNT / countTriples(firstLeg)),
            LAST_DEPARTURE_SECONDS - departureSeconds);
    List<Reservation> reservations = new ArrayList<>(firstLeg);
    for (long seconds = intervalSeconds; seconds < endSeconds; seconds += intervalSeconds) {
      for (Reservation reservation : firstLeg) {
        reservations.add(Plans.shiftReservation(reservation, seconds));
      }
    }
    return reservations;
  }

  private static long countTriples(List<Reservation> reservations) {
    long tripleCount = 0;
    for (Reservation reservation : reservations) {
      long slotCount =
          Math.ceilDiv(reservation.window().getEndSeconds(), Plans.SLOT_SECONDS)
              - reservation.window().getStartSeconds() / Plans.SLOT_SECONDS;
      tripleCount += slotCount * reservation.cells().size();
    }
    return tripleCount;
  }

  private List<HexPoint> drawRoute(MetroLayout.Hub hub, int minCellCount, int maxCellCount) {
    int distance = random.nextInt(minCellCount, maxCellCount + 1);
    return hub.point().listLine(hub.point().movePolar(distance, random.nextDouble(Math.TAU)));
  }
}
