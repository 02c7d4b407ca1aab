package com.nightjar.skyway.bench.features;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.uber.h3core.util.LatLng;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates the plans that the feature benchmarks need. They lie in a random area of Nevada, and each
 * takes new slots, so that none conflicts with another or with a generated workload.
 */
public final class FeatureFixture {
  /** The hexagon with this radius has just over 10,000 cells. */
  private static final int AREA_RADIUS_CELLS = 58;

  private static final long STARTED_FLIGHT_SECONDS = 300;

  private final SkywayClient client;
  private final Airspace airspace;
  private final String operator;

  private final long[] cells;
  private List<PlanId> startedFlightIds = List.of();
  private long nextSlot;
  private int planCount;

  /** {@code operator} has no other plans, and is the subject of the token of {@code client}. */
  public FeatureFixture(SkywayClient client, String operator) {
    this.operator = operator;
    this.client = client;
    airspace = client.getAirspace();
    SplittableRandom random = new SplittableRandom();
    long center =
        Cells.H3.latLngToCell(
            random.nextDouble(37.5, 41.5),
            random.nextDouble(-118.5, -114.5),
            airspace.getCellResolution());
    cells =
        Cells.H3.gridDisk(center, AREA_RADIUS_CELLS).stream().mapToLong(Long::longValue).toArray();
    long startSeconds = Instant.now().plus(Duration.ofHours(1)).getEpochSecond();
    nextSlot = startSeconds / airspace.getConfig().slotSeconds();
  }

  /** Returns the default airspace with one network that is large enough for a quarantine. */
  public static AirspaceConfig createAirspace() {
    List<AirspaceConfig.Corridor> corridors =
        IntStream.rangeClosed(0, 24)
            .mapToObj(index -> new AirspaceConfig.Corridor("corridor-" + index, CellSet.of()))
            .toList();
    return new AirspaceConfig(
        9,
        4,
        30,
        60,
        4,
        24,
        List.of(),
        List.of(new AirspaceConfig.CorridorNetwork("network", corridors)));
  }

  String getOperator() {
    return operator;
  }

  Duration getDuration(int slotCount) {
    return Duration.ofSeconds(airspace.getSlotStartSeconds(slotCount));
  }

  CellSet getCells(int cellCount) {
    return CellSet.copyOf(cells, cellCount);
  }

  /** Returns slots that no earlier plan uses. */
  Window takeWindow(int slotCount) {
    nextSlot += slotCount;
    return Window.ofSeconds(
        airspace.getSlotStartSeconds(nextSlot - slotCount), airspace.getSlotStartSeconds(nextSlot));
  }

  /** Saves a flight that can be cleared now, in place of the previous one. */
  PlanId saveStartedFlight(int cellCount) throws IOException {
    long nowSeconds = Instant.now().getEpochSecond();
    Window window = Window.ofSeconds(nowSeconds, nowSeconds + STARTED_FLIGHT_SECONDS);
    Plan flight =
        createPlan(
            List.of(new Reservation(getCells(cellCount), 1, window)), List.of(), startedFlightIds);
    startedFlightIds = List.of(savePlan(flight).id());
    return startedFlightIds.getFirst();
  }

  Plan createFlight(CellSet flightCells, Window window) {
    return createPlan(List.of(new Reservation(flightCells, 1, window)), List.of(), List.of());
  }

  /**
   * Returns a flight whose cells are frozen for its slot and the {@code slotCount - 1} after it.
   */
  Plan createBlockedFlight(int cellCount, int slotCount) throws IOException {
    Window first = takeWindow(1);
    Window rest = takeWindow(slotCount);
    saveFreeze(cellCount, rest.shiftWindow(-getDuration(1).toNanos()));
    return createFlight(getCells(cellCount), first);
  }

  /** Returns a route to the north, with one leg of 2 km and the others of 55 m. */
  FlightCoordinates createRoute(int pointCount) {
    LatLng start = Cells.H3.cellToLatLng(cells[0]);
    List<List<Double>> points =
        IntStream.range(0, pointCount)
            .mapToObj(
                index -> List.of(start.lng, start.lat + (index == 0 ? -0.018 : index / 2000.0)))
            .toList();
    Window window = takeWindow(3 + (300 + 2 * pointCount) / airspace.getConfig().slotSeconds());
    return new FlightCoordinates(
        createPlan(List.of(), List.of(), List.of()),
        ResponseJson.MAPPER.valueToTree(Map.of("type", "LineString", "coordinates", points)),
        Instant.ofEpochSecond(window.getStartSeconds()).plus(getDuration(1)),
        /* end= */ null,
        /* altitudeM= */ 15.0,
        /* speedMps= */ 30.0,
        /* groundElevationM= */ null);
  }

  /** Returns a GeoJSON file of permanent zones of about 20 cells each, east of all other plans. */
  String formatZoneFile(int zoneCount) {
    return IntStream.range(0, zoneCount)
        .mapToObj(index ->
            String.format(
                Locale.ROOT,
                """
                {"type": "Feature", "properties": {"name": "zone-%d"}, "geometry": {"type": "Polygon",
                 "coordinates": [[[%.2f, %.2f], [%2$.2f, %.2f], [%.2f, %3$.2f], [%2$.2f, %3$.2f]]]}}
                """,
                index,
                -113 + index % 32 / 20.0,
                38 + (int) (index / 32.0) / 20.0,
                38.02 + (int) (index / 32.0) / 20.0,
                -112.98 + index % 32 / 20.0))
        .collect(
            Collectors.joining(",", "{\"type\": \"FeatureCollection\", \"features\": [", "]}"));
  }

  /** Returns the name of a source of zones that has no closure yet. */
  String takeSource() {
    return "source-" + planCount++;
  }

  Plan createOrder(Constraint constraint) {
    return createPlan(List.of(), List.of(constraint), List.of());
  }

  Plan createCancellation(List<SubmitAnswer> targets) {
    return createPlan(List.of(), List.of(), targets.stream().map(SubmitAnswer::id).toList());
  }

  /** Returns {@code count} flights of one cell each. */
  List<Plan> createFlights(int count, Window window) {
    return IntStream.range(0, count)
        .mapToObj(index -> createFlight(CellSet.of(cells[index]), window))
        .toList();
  }

  List<SubmitAnswer> saveFlights(int count, Window window) throws IOException {
    return savePlans(createFlights(count, window));
  }

  SubmitAnswer saveFreeze(int cellCount, Window window) throws IOException {
    return savePlan(createOrder(new Constraint.Freeze(window, getCells(cellCount))));
  }

  /** Returns whether a network has more corridors than one component may link. */
  boolean canQuarantine() {
    return listLargestNetwork().size() > airspace.getConfig().maxLinkedCorridors();
  }

  List<SubmitAnswer> saveQuarantinedPlans(int count) throws IOException {
    Constraint clause =
        new Constraint.CorridorConstraint(
            takeWindow(1), /* isClosure= */ false, listLargestNetwork(), 1);
    return savePlans(
        Stream.generate(() -> createOrder(clause)).limit(count).toList(), PlanStatus.QUARANTINED);
  }

  SubmitAnswer savePlan(Plan plan) throws IOException {
    return savePlans(List.of(plan)).getFirst();
  }

  List<SubmitAnswer> savePlans(List<Plan> plans) throws IOException {
    return savePlans(plans, PlanStatus.ADMITTED);
  }

  private List<SubmitAnswer> savePlans(List<Plan> plans, PlanStatus expected) throws IOException {
    List<CompletableFuture<SubmitAnswer>> futures =
        plans.stream().map(client::submitPlanAsync).toList();
    List<SubmitAnswer> answers = futures.stream().map(CompletableFuture::join).toList();
    for (SubmitAnswer answer : answers) {
      if (answer.status() != expected) {
        throw new IOException(
            "a preparatory plan got %s, expected %s; use a test cluster with free airspace"
                .formatted(answer, expected));
      }
    }
    return answers;
  }

  private List<String> listLargestNetwork() {
    return airspace.getConfig().corridorNetworks().stream()
        .map(network -> network.corridors().stream().map(AirspaceConfig.Corridor::name).toList())
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private Plan createPlan(
      List<Reservation> reservations, List<Constraint> constraints, List<PlanId> targets) {
    return new Plan(
        operator, "plan-" + planCount++, 1, 57, false, reservations, constraints, targets);
  }
}
