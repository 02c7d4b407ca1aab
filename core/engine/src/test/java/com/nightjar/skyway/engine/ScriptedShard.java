package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.certificate.ClassCertificates;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A shard with two streams, driven step by step. Times are microseconds after a base time. */
final class ScriptedShard extends TestShard {
  static final long BASE_SECONDS = 1_800_000_000;
  static final long MINUTE_MICROS = 60_000_000;
  static final long CELL = Cells.H3.latLngToCell(32.777, -96.797, 9);
  static final long DISTANT_CELL = Cells.H3.latLngToCell(47.6, -122.3, 9);
  static final long CORRIDOR_CELL = Cells.H3.latLngToCell(25.8, -80.2, 9);
  static final Window WINDOW = Window.ofSeconds(BASE_SECONDS, BASE_SECONDS + 60);

  private static final int CORRIDOR_COUNT = 40;

  private final Map<PlanId, EncodedPlan> knownPlans = new HashMap<>();

  /** Creates the only shard of an airspace whose corridor 0 contains {@link #CORRIDOR_CELL}. */
  ScriptedShard(int capacity) {
    this(capacity, ClassCertificates.STANDARD);
  }

  ScriptedShard(int capacity, ClassCertificates certificates) {
    super(createConfig(capacity, 24, List.of(), 0), certificates);
  }

  /** Creates one of two shards, which separate {@link #CELL} from {@link #DISTANT_CELL}. */
  ScriptedShard(int capacity, int shard) {
    super(
        createConfig(capacity, 24, List.of(Zones.getCellZone(Math.max(CELL, DISTANT_CELL))), shard),
        ClassCertificates.STANDARD);
  }

  private ScriptedShard(EngineConfig config) {
    super(config, ClassCertificates.STANDARD);
  }

  static ScriptedShard createWithComponentLimit(int maxLinkedCorridors) {
    return new ScriptedShard(createConfig(4, maxLinkedCorridors, List.of(), 0));
  }

  static ScriptedShard createWithLayerCount(int layerCount) {
    Airspace airspace =
        new Airspace(new AirspaceConfig(9, layerCount, 30, 60, 4, 24, List.of(), List.of()));
    return new ScriptedShard(new EngineConfig(airspace, ShardMap.createHashed(1, airspace), 0, 2));
  }

  static long getPosition(long micros) {
    return Positions.createPosition(BASE_SECONDS * 1_000_000 + micros, 0);
  }

  static Plan createFlight(String reference, int units, long... cells) {
    return createFlight(reference, WINDOW, units, cells);
  }

  static Plan createFlight(String reference, Window window, int units, long... cells) {
    Reservation reservation = new Reservation(CellSet.of(cells), 1, window);
    return new Plan(
        "acme", reference, units, 60, false, List.of(reservation), List.of(), List.of());
  }

  static Plan createConstraints(String reference, Constraint... constraints) {
    return new Plan(
        "acme", reference, 1, Noise.SILENT, false, List.of(), List.of(constraints), List.of());
  }

  static Plan createCancellation(String reference, Attempt target) {
    return addTarget(createConstraints(reference), target);
  }

  static Plan addTarget(Plan plan, Attempt target) {
    return new Plan(
        plan.operator(),
        plan.reference(),
        plan.units(),
        plan.noiseDb(),
        plan.isEmergency(),
        plan.reservations(),
        plan.constraints(),
        List.of(target.getPlan().id()));
  }

  /** Returns a constraint on the corridors [startIndex, endIndex). */
  static Constraint createClause(boolean isClosure, int atLeast, int startIndex, int endIndex) {
    List<String> names =
        IntStream.range(startIndex, endIndex).mapToObj(index -> "c" + index).toList();
    return new Constraint.CorridorConstraint(WINDOW, isClosure, names, atLeast);
  }

  /** Returns cells all over the United States, nearly each in a tile of its own. */
  static long[] createScatteredCells(int cellCount, long seed) {
    Random random = new Random(seed);
    return LongStream.generate(
            () -> Cells.H3.latLngToCell(random.nextDouble(26, 48), random.nextDouble(-124, -70), 9))
        .limit(cellCount)
        .toArray();
  }

  static List<PlanId> listIds(Attempt... attempts) {
    return Stream.of(attempts).map(attempt -> attempt.getPlan().id()).toList();
  }

  Attempt addPlan(long micros, Plan plan) {
    EncodedPlan encodedPlan = PlanCodec.encodeSavedPlan(plan, config.airspace());
    knownPlans.put(encodedPlan.id(), encodedPlan);
    List<EncodedPlan> targets = plan.replaces().stream().map(knownPlans::get).toList();
    int[] zones = Zones.listPlanZones(encodedPlan.id(), plan, targets, config.airspace());
    boolean isShared = config.shardMap().listShards(zones).length > 1;
    return engine.addAttempt(getPosition(micros), encodedPlan, zones, isShared);
  }

  /** Adds and commits a plan, and closes its position. */
  Attempt submitPlan(long micros, Plan plan) {
    Attempt attempt = addPlan(micros, plan);
    engine.commitAttempt(attempt);
    closeThrough(micros);
    return attempt;
  }

  void closeThrough(long micros) {
    engine.advanceWatermark(0, getPosition(micros));
    engine.advanceWatermark(1, getPosition(micros));
    engine.evaluateAttempts();
  }

  void commitAttempt(Attempt attempt) {
    engine.commitAttempt(attempt);
    engine.evaluateAttempts();
  }

  void voidAttempt(Attempt attempt) {
    engine.voidAttempt(attempt);
    engine.evaluateAttempts();
  }

  /** Returns null while the attempt is undecided. */
  Status findStatus(Attempt attempt) {
    return decisions.containsKey(attempt) ? decisions.get(attempt).verdict().status() : null;
  }

  Conflict getConflict(Attempt attempt) {
    return decisions.get(attempt).verdict().conflict();
  }

  Evidence getEvidence(Attempt attempt) {
    return decisions.get(attempt).evidence();
  }

  private static EngineConfig createConfig(
      int capacity, int maxLinkedCorridors, List<Integer> firstZones, int shard) {
    List<AirspaceConfig.Corridor> corridors =
        IntStream.range(0, CORRIDOR_COUNT)
            .mapToObj(index ->
                new AirspaceConfig.Corridor(
                    "c" + index, index == 0 ? CellSet.of(CORRIDOR_CELL) : CellSet.of()))
            .toList();
    Airspace airspace =
        new Airspace(
            new AirspaceConfig(
                9,
                4,
                30,
                60,
                capacity,
                maxLinkedCorridors,
                List.of(),
                List.of(new AirspaceConfig.CorridorNetwork("network", corridors))));
    return new EngineConfig(
        airspace, new ShardMap(firstZones.size() + 1, firstZones, List.of(0)), shard, 2);
  }
}
