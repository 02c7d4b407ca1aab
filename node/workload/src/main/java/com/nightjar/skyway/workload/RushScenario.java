package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/** Delivery round trips from hubs, with amendments, cancellations, constraints and reads. */
final class RushScenario implements Scenario {
  private static final double READ_SHARE = 0.07;
  private static final double AMENDMENT_SHARE = 0.07;
  private static final double CANCELLATION_SHARE = 0.04;
  private static final double CONSTRAINT_SHARE = 0.003;

  /** A flight is amended or cancelled no sooner than this after it was sent. */
  private static final long REPLACEMENT_DELAY_MICROS = 500_000;

  private static final double REPLACEABLE_SHARE = 0.14;
  private static final int MAX_REPLACEABLE_COUNT = 100_000;
  private static final int GROUND_SECONDS = 30;
  private static final int DROP_OFF_SECONDS = 45;

  private record Flight(
      String reference,
      long atMicros,
      String region,
      MetroLayout.Hub hub,
      HexPoint destination,
      long departureSeconds) {}

  private final Country country;
  private final SplittableRandom random;
  private final Deque<Flight> replaceableFlights = new ArrayDeque<>();

  RushScenario(WorkloadConfig config, SplittableRandom random) {
    this.country = new Country(config);
    this.random = random;
  }

  Country getCountry() {
    return country;
  }

  @Override
  public AirspaceConfig getAirspace() {
    return country.createAirspace();
  }

  @Override
  public Operation createOperation(long index, long atMicros) {
    boolean isReplaceable =
        random.nextDouble() < REPLACEABLE_SHARE
            && replaceableFlights.size() < MAX_REPLACEABLE_COUNT;
    String reference = (isReplaceable ? Plans.TARGET_PREFIX : "r") + index;
    double draw = random.nextDouble();
    if (draw < AMENDMENT_SHARE + CANCELLATION_SHARE) {
      Flight target = replaceableFlights.peekFirst();
      if (target != null && atMicros - target.atMicros() >= REPLACEMENT_DELAY_MICROS) {
        replaceableFlights.removeFirst();
        return createReplacement(reference, atMicros, target, draw < AMENDMENT_SHARE);
      }
    }
    MetroLayout.Hub hub = country.drawOriginHub(random, atMicros);
    String region = country.drawRegion(hub.layout(), random);
    long departureSeconds = country.drawDepartureSeconds(random);
    if (draw >= 1 - READ_SHARE) {
      CellSet cells = hub.layout().getGrid().getCells(hub.point().listDisk(1));
      Window window = Window.ofSeconds(departureSeconds, departureSeconds + 300);
      return new Operation.Read(atMicros, region, hub.operator(), cells, window);
    }
    if (draw >= 1 - READ_SHARE - CONSTRAINT_SHARE) {
      List<Constraint> constraints = List.of(createConstraint(hub, departureSeconds));
      return new Operation.Submit(
          atMicros, region, Plan.ofConstraints(Plans.AUTHORITY, reference, constraints), List.of());
    }
    // From 5 to 19 cell widths: 1.7 to 6.6 km, with short trips more common.
    double distance = 5 + 14 * Math.pow(random.nextDouble(), 1.6);
    HexPoint destination = hub.point().movePolar(distance, random.nextDouble(Math.TAU));
    return submitFlight(
        new Flight(reference, atMicros, region, hub, destination, departureSeconds), List.of());
  }

  private Operation createReplacement(
      String reference, long atMicros, Flight target, boolean isAmendment) {
    List<String> targets = List.of(target.reference());
    if (!isAmendment) {
      Plan cancellation = Plan.ofConstraints(target.hub().operator(), reference, List.of());
      return new Operation.Submit(atMicros, target.region(), cancellation, targets);
    }
    long departureSeconds = target.departureSeconds() + random.nextInt(30, 300);
    return submitFlight(
        new Flight(
            reference,
            atMicros,
            target.region(),
            target.hub(),
            target.destination(),
            departureSeconds),
        targets);
  }

  private Operation submitFlight(Flight flight, List<String> targets) {
    if (flight.reference().startsWith(Plans.TARGET_PREFIX)) {
      replaceableFlights.addLast(flight);
    }
    HexGrid grid = flight.hub().layout().getGrid();
    List<HexPoint> route = flight.hub().point().listLine(flight.destination());
    int outboundLayer = random.nextInt(1, Plans.LAYER_COUNT);
    int returnLayer = outboundLayer % (Plans.LAYER_COUNT - 1) + 1;
    List<Reservation> reservations = new ArrayList<>();
    long seconds = flight.departureSeconds();
    seconds = addGroundStop(grid, route.getFirst(), seconds, GROUND_SECONDS, reservations);
    seconds = Plans.addLeg(grid, route, outboundLayer, seconds, reservations);
    seconds = addGroundStop(grid, route.getLast(), seconds, DROP_OFF_SECONDS, reservations);
    seconds = Plans.addLeg(grid, route.reversed(), returnLayer, seconds, reservations);
    addGroundStop(grid, route.getFirst(), seconds, GROUND_SECONDS, reservations);
    Plan plan =
        Plans.createFlight(
            flight.hub().operator(), flight.reference(), 1, random.nextInt(54, 61), reservations);
    return new Operation.Submit(flight.atMicros(), flight.region(), plan, targets);
  }

  private static long addGroundStop(
      HexGrid grid,
      HexPoint point,
      long startSeconds,
      int durationSeconds,
      List<Reservation> reservations) {
    Window window = Window.ofSeconds(startSeconds, startSeconds + durationSeconds);
    reservations.add(new Reservation(CellSet.of(grid.getCell(point)), 1, window));
    return startSeconds + durationSeconds;
  }

  private Constraint createConstraint(MetroLayout.Hub hub, long startSeconds) {
    Window window = Window.ofSeconds(startSeconds, startSeconds + random.nextInt(300, 1200));
    HexPoint center = hub.point().movePolar(random.nextInt(5, 14), random.nextDouble(Math.TAU));
    CellSet cells = hub.layout().getGrid().getCells(center.listDisk(random.nextInt(1, 3)));
    int draw = random.nextInt(20);
    if (draw < 10) {
      return new Constraint.NoiseCap(window, cells, random.nextInt(63, 69));
    }
    if (draw < 15) {
      return new Constraint.CapacityCap(window, cells, (1L << Plans.LAYER_COUNT) - 1, 3);
    }
    if (draw < 16) {
      return new Constraint.Freeze(window, cells);
    }
    List<AirspaceConfig.Corridor> corridors = hub.layout().getNetwork().corridors();
    List<String> names =
        random
            .ints(0, corridors.size())
            .distinct()
            .limit(random.nextInt(2, 6))
            .mapToObj(index -> corridors.get(index).name())
            .toList();
    return new Constraint.CorridorConstraint(window, draw < 18, names, 1);
  }
}
