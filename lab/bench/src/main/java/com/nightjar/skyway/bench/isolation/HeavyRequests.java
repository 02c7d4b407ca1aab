package com.nightjar.skyway.bench.isolation;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Creates the heavy-load client's requests, and the plans that its reads return. It is thread-safe.
 */
final class HeavyRequests {
  static final String OPERATOR = "heavy-load";

  /** The most cells of a plan or an area, and the most plans of a page. */
  static final int CELL_COUNT = 10_000;

  /** The hexagon with this radius has just over {@link #CELL_COUNT} cells. */
  private static final int AREA_RADIUS_CELLS = 58;

  private static final int OCCUPIED_SLOT_COUNT = 25;
  private static final int BLOCK_CELL_COUNT = 100;
  private static final int BLOCK_SLOT_COUNT = 100;
  private static final int SCATTERED_SET_COUNT = 32;
  private static final int MAX_DELAY_SLOT_COUNT = 1800;

  /** New plans cycle through this many slots, which end within the booking horizon. */
  private static final int CYCLE_SLOT_COUNT = 40_000;

  private final Airspace airspace;
  private final URI endpoint;
  private final String token;
  private final long firstSlot;
  private final long[] remoteCells;
  private final CellSet cityCells;
  private final List<CellSet> scatteredSets;
  private final AtomicInteger planCount = new AtomicInteger();

  HeavyRequests(Airspace airspace, Topology.Region region, URI endpoint, String token, long seed) {
    this.airspace = airspace;
    this.endpoint = endpoint;
    this.token = token;
    firstSlot = airspace.getStartSlot(Instant.now().plus(Duration.ofHours(1)).getEpochSecond());
    // Central Nevada, where the rush has no flights.
    remoteCells = listCellsAround(39.5, -116.5);
    cityCells = CellSet.of(listCellsAround(region.latitude(), region.longitude()));
    Random random = new Random(seed);
    scatteredSets =
        Stream.generate(() -> drawScatteredCells(random)).limit(SCATTERED_SET_COUNT).toList();
  }

  /**
   * Returns a flight for each remote cell, then plans that occupy every triple of the read area.
   */
  List<HttpRequest> createSetupRequests() {
    List<HttpRequest> requests = new ArrayList<>();
    for (long cell : remoteCells) {
      requests.add(createSubmission(CellSet.of(cell), 0, createWindow(-1, 1)));
    }
    for (int slot = 0; slot < OCCUPIED_SLOT_COUNT; slot++) {
      for (int layer = 0; layer < airspace.getConfig().layerCount(); layer++) {
        requests.add(
            createSubmission(
                CellSet.copyOf(remoteCells, CELL_COUNT), layer, createWindow(slot, 1)));
      }
    }
    return requests;
  }

  /** Returns the request with {@code index} among those of all connections of {@code loop}. */
  HttpRequest createRequest(HeavyLoop loop, int index) {
    return switch (loop) {
      case LISTINGS -> createBuilder("/v1/plans?include=plan&limit=" + CELL_COUNT).build();
      case DRY_RUNS -> {
        Constraint cap =
            new Constraint.CapacityCap(
                createWindow(0, CYCLE_SLOT_COUNT), cityCells, airspace.getAllLayersMask(), 1000);
        yield createPost("/v1/plans/check", formatPlan(List.of(), List.of(cap)));
      }
      case OCCUPANCY ->
          createPost(
              "/v1/occupancy",
              new AreaRequest(
                      CellSet.copyOf(remoteCells, CELL_COUNT), createWindow(0, OCCUPIED_SLOT_COUNT))
                  .formatArea());
      case INQUIRIES ->
          createPost(
              "/v1/inquiry?limit=" + CELL_COUNT,
              new AreaRequest(CellSet.copyOf(remoteCells, CELL_COUNT), createWindow(-1, 1))
                  .formatArea());
      case ALTERNATIVES -> {
        Reservation block =
            new Reservation(
                CellSet.copyOf(remoteCells, BLOCK_CELL_COUNT),
                1,
                createWindow(index % OCCUPIED_SLOT_COUNT, 1));
        Plan oversized =
            new Plan(OPERATOR, "oversized", 1000, 57, false, List.of(block), List.of(), List.of());
        yield createPost(
            "/v1/plans/alternatives?max_delay_seconds="
                + airspace.getSlotStartSeconds(MAX_DELAY_SLOT_COUNT),
            PlanWriter.DEFAULT.formatPlan(oversized));
      }
      case FEEDS ->
          createBuilder("/v1/feed?after=" + Positions.formatPosition(Positions.ORIGIN)).build();
      case SCATTERED_PLANS ->
          createSubmission(
              scatteredSets.get(index % SCATTERED_SET_COUNT),
              0,
              createWindow(OCCUPIED_SLOT_COUNT + index % CYCLE_SLOT_COUNT, 1));
      case LARGE_PLANS -> {
        int blockCount = CELL_COUNT / BLOCK_CELL_COUNT;
        int cellIndex = index % blockCount * BLOCK_CELL_COUNT;
        int slotOffset = index / blockCount * BLOCK_SLOT_COUNT % CYCLE_SLOT_COUNT;
        yield createSubmission(
            CellSet.of(Arrays.copyOfRange(remoteCells, cellIndex, cellIndex + BLOCK_CELL_COUNT)),
            0,
            createWindow(OCCUPIED_SLOT_COUNT + slotOffset, BLOCK_SLOT_COUNT));
      }
    };
  }

  private HttpRequest createSubmission(CellSet cells, int layer, Window window) {
    return createPost(
        "/v1/plans", formatPlan(List.of(new Reservation(cells, 1L << layer, window)), List.of()));
  }

  private byte[] formatPlan(List<Reservation> reservations, List<Constraint> constraints) {
    String reference = "plan-" + planCount.getAndIncrement();
    return PlanWriter.DEFAULT.formatPlan(
        new Plan(OPERATOR, reference, 1, 57, false, reservations, constraints, List.of()));
  }

  private HttpRequest createPost(String target, byte[] body) {
    return createBuilder(target)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
        .build();
  }

  private HttpRequest.Builder createBuilder(String target) {
    return HttpRequest.newBuilder(endpoint.resolve(target))
        .header("Authorization", "Bearer " + token);
  }

  private Window createWindow(int slotOffset, int slotCount) {
    return Window.ofSeconds(
        airspace.getSlotStartSeconds(firstSlot + slotOffset),
        airspace.getSlotStartSeconds(firstSlot + slotOffset + slotCount));
  }

  private long[] listCellsAround(double latitude, double longitude) {
    return Cells.H3.gridDisk(getCell(latitude, longitude), AREA_RADIUS_CELLS).stream()
        .mapToLong(Long::longValue)
        .limit(CELL_COUNT)
        .sorted()
        .toArray();
  }

  private CellSet drawScatteredCells(Random random) {
    return CellSet.of(
        LongStream.generate(() -> getCell(random.nextDouble(26, 48), random.nextDouble(-124, -70)))
            .distinct()
            .limit(CELL_COUNT)
            .toArray());
  }

  private long getCell(double latitude, double longitude) {
    return Cells.H3.latLngToCell(latitude, longitude, airspace.getCellResolution());
  }
}
