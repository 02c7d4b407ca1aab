package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.solver.SerialRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.agrona.collections.LongArrayList;

/** A seeded airspace and log entries that conflict densely, with the serial rule's verdicts. */
final class RandomHistory {
  static final int STREAM_COUNT = 3;
  static final long BASE_SECONDS = 1_800_000_000;

  /**
   * One attempt.
   *
   * @param verdict the serial rule's verdict, or null if the attempt is void or a duplicate
   */
  @SuppressWarnings("ArrayRecordComponent") // Each entry has its own array, as its identity.
  record Entry(
      int stream, long position, EncodedPlan plan, int[] zones, boolean isVoid, Verdict verdict) {}

  final Airspace airspace;
  final List<Entry> entries = new ArrayList<>();
  final long[] cells;

  private final Random random;
  private final boolean hasLargeNetworks;
  private final int slotSeconds;
  private final int slotRange;
  private final double constraintShare;
  private final List<List<String>> corridorNames = new ArrayList<>();
  private final Map<PlanId, EncodedPlan> planById = new HashMap<>();
  private final List<PlanId> savedIds = new ArrayList<>();
  private final boolean hasChanges;
  private long configurationVersion;
  private int planCount;

  RandomHistory(long seed, int entryCount) {
    this(seed, entryCount, false);
  }

  /** With {@code hasLargeNetworks}, most plans constrain some of up to 200 corridors. */
  RandomHistory(long seed, int entryCount, boolean hasLargeNetworks) {
    this(seed, entryCount, hasLargeNetworks, false);
  }

  /** With {@code hasChanges}, some of the plans are changes of the configuration. */
  RandomHistory(long seed, int entryCount, boolean hasLargeNetworks, boolean hasChanges) {
    this.hasChanges = hasChanges;
    this.hasLargeNetworks = hasLargeNetworks;
    random = new Random(seed);
    int resolution = random.nextInt(4) == 0 ? random.nextInt(16) : 9;
    slotSeconds = random.nextInt(4) == 0 ? 7 : 60;
    slotRange = 1 + random.nextInt(random.nextBoolean() ? 3 : hasLargeNetworks ? 200 : 30);
    constraintShare = hasLargeNetworks ? 0.6 : new double[] {0, 0.03, 0.15, 0.5}[random.nextInt(4)];
    cells = createCells(resolution);
    airspace = new Airspace(createAirspace(resolution));
    createEntries(entryCount);
  }

  Window createWindow(long nowSeconds) {
    long startSeconds = nowSeconds / 1800 * 1800 + random.nextInt(slotRange * slotSeconds);
    return Window.ofSeconds(startSeconds, startSeconds + 1 + random.nextInt(3 * slotSeconds));
  }

  CellSet chooseCells(int maxCount) {
    return CellSet.of(
        random
            .ints(1 + random.nextInt(maxCount), 0, cells.length)
            .mapToLong(index -> cells[index])
            .toArray());
  }

  EncodedPlan createPlan(long nowSeconds) {
    if (hasChanges && random.nextInt(6) == 0) {
      ConfigurationChange change =
          RandomChanges.createChange(
              random,
              configurationVersion,
              () -> chooseCells(3),
              corridorNames.stream().flatMap(List::stream).toList(),
              createWindow(nowSeconds));
      Plan plan = change.toPlan("authority", "change-" + planCount++);
      PlanValidator.validatePlan(plan, airspace);
      return PlanCodec.encodePlan(plan, airspace);
    }
    List<PlanId> targets = new ArrayList<>();
    while (!savedIds.isEmpty() && random.nextInt(4) == 0) {
      int range = random.nextInt(4) == 0 ? savedIds.size() : Math.min(savedIds.size(), 20);
      targets.add(savedIds.get(savedIds.size() - 1 - random.nextInt(range)));
    }
    targets.removeIf(PlanId::isChange);
    List<Constraint> constraints = new ArrayList<>();
    while (random.nextDouble() < constraintShare) {
      constraints.add(createConstraint(nowSeconds));
    }
    List<Reservation> reservations = new ArrayList<>();
    while ((reservations.isEmpty() && targets.isEmpty() && constraints.isEmpty())
        || random.nextInt(3) == 0) {
      reservations.add(new Reservation(chooseCells(3), chooseLayers(), createWindow(nowSeconds)));
    }
    if (!targets.isEmpty() && random.nextBoolean()) {
      planById.get(targets.getFirst()).decodePlan().reservations().stream()
          .filter(held -> PlanValidator.getExpiryMicros(held.window()) / 1_000_000 > nowSeconds)
          .forEach(reservations::add);
    }
    Plan plan =
        new Plan(
            RandomPlans.selectOperator(planCount),
            "plan-" + planCount++,
            random.nextInt(4) == 0 ? 1 + random.nextInt(3) : 1,
            random.nextInt(4) == 0 ? Noise.SILENT : 55 + random.nextInt(8),
            random.nextInt(10) == 0,
            reservations,
            constraints,
            targets,
            new Plan.Options(
                random.nextInt(5) == 0 ? RuleVersion.V1 : RuleVersion.V2,
                chooseExit(nowSeconds),
                null,
                false));
    PlanValidator.validatePlan(plan, airspace);
    return PlanCodec.encodeSavedPlan(plan, airspace);
  }

  private FreezeExit chooseExit(long nowSeconds) {
    return random.nextInt(5) > 0
        ? null
        : new FreezeExit(
            chooseCells(1).getCell(0),
            random.nextInt(airspace.getConfig().layerCount()),
            createWindow(nowSeconds).startNanos());
  }

  /** Returns neighbouring cells at up to three distant sites. */
  private long[] createCells(int resolution) {
    LongArrayList result = new LongArrayList();
    for (int site = random.nextInt(3); site >= 0; site--) {
      long center =
          Cells.H3.latLngToCell(30 + 6 * site, -120 + 20 * site + random.nextDouble(), resolution);
      List<Long> disk = new ArrayList<>(Cells.H3.gridDisk(center, 4));
      Collections.shuffle(disk, random);
      result.addAll(
          disk.subList(0, Math.min(disk.size(), 1 + random.nextInt(hasLargeNetworks ? 40 : 4))));
    }
    return result.stream().mapToLong(Long::longValue).distinct().toArray();
  }

  private AirspaceConfig createAirspace(int resolution) {
    List<AirspaceConfig.CorridorNetwork> networks = new ArrayList<>();
    int networkCount = Math.min(cells.length, 1 + random.nextInt(2));
    for (int network = 0; network < networkCount; network++) {
      List<AirspaceConfig.Corridor> corridors = new ArrayList<>();
      List<String> names = new ArrayList<>();
      // A stride above 1 spreads the corridors that plans use over several tiles.
      int stride = random.nextBoolean() ? 1 : hasLargeNetworks ? 5 : 20;
      int usedCount = hasLargeNetworks ? random.nextInt(20, 200) : 6;
      for (int index = 0; index < usedCount * stride; index++) {
        int cellIndex = random.nextInt(cells.length);
        boolean hasCell = index % stride == 0 && cellIndex % networkCount == network;
        String name = "corridor-" + network + "-" + index;
        corridors.add(
            new AirspaceConfig.Corridor(
                name, hasCell ? CellSet.of(cells[cellIndex]) : CellSet.of()));
        if (index % stride == 0) {
          names.add(name);
        }
      }
      corridorNames.add(names);
      networks.add(new AirspaceConfig.CorridorNetwork("network-" + network, corridors));
    }
    return new AirspaceConfig(
        resolution,
        1 + random.nextInt(random.nextInt(4) == 0 ? 10 : 3),
        30,
        slotSeconds,
        new int[] {2, 4, 30, 1000}[random.nextInt(4)],
        60,
        hasLargeNetworks ? 8 * random.nextInt(1, 4) : 2 + random.nextInt(4),
        List.of(new AirspaceConfig.Capacity(CellSet.of(cells[0]), random.nextInt(60))),
        networks);
  }

  private long chooseLayers() {
    return 1 + random.nextLong(airspace.getAllLayersMask());
  }

  private Constraint createConstraint(long nowSeconds) {
    Window window = createWindow(nowSeconds);
    if (random.nextInt(4) == 0) {
      long endSeconds = Math.max(window.getEndSeconds(), nowSeconds + 2000 + random.nextInt(9000));
      window = Window.ofSeconds(window.getStartSeconds(), endSeconds);
    }
    if (random.nextInt(10) == 0) {
      window = Window.createOpenEnded(window.startNanos());
    }
    Constraint.Terms terms =
        new Constraint.Terms(
            window, RandomPlans.selectSchedule(random, createWindow(nowSeconds)), "");
    List<String> names = new ArrayList<>(corridorNames.get(random.nextInt(corridorNames.size())));
    Collections.shuffle(names, random);
    if (hasLargeNetworks) {
      int size = 1 + random.nextInt(random.nextInt(10) == 0 ? 20 : 4);
      return new Constraint.CorridorConstraint(
          window, random.nextBoolean(), names.subList(0, size), 1 + random.nextInt(size));
    }
    names = names.subList(0, 1 + random.nextInt(3));
    return switch (random.nextInt(8)) {
      case 0, 1 ->
          new Constraint.CapacityCap(
              terms, chooseCells(3), chooseLayers(), random.nextInt(random.nextBoolean() ? 5 : 40));
      case 2, 3 -> new Constraint.NoiseCap(terms, chooseCells(3), 58 + random.nextInt(20));
      case 4 ->
          new Constraint.Freeze(
              terms,
              chooseCells(3),
              random.nextBoolean() ? chooseLayers() : Constraint.Freeze.ALL_LAYERS,
              RandomPlans.selectPermits(planCount));
      default ->
          new Constraint.CorridorConstraint(
              window, random.nextInt(3) > 0, names, 1 + random.nextInt(names.size()));
    };
  }

  private void createEntries(int entryCount) {
    SerialRule serialRule = new SerialRule(airspace);
    // The longest step makes plans expire; the middle one passes the retention of releases.
    long maxStepMicros = new long[] {1000, 1_000_000, 300_000_000}[random.nextInt(3)];
    long micros = BASE_SECONDS * 1_000_000;
    for (int index = 0; index < entryCount; index++) {
      micros += 1 + random.nextLong(maxStepMicros);
      int stream = random.nextInt(STREAM_COUNT);
      long position = Positions.createPosition(micros, stream);
      if (random.nextInt(30) == 0) {
        addEntry(stream, position, createPlan(micros / 1_000_000), true, null);
      }
      EncodedPlan plan = choosePlan(micros);
      boolean isVoid = random.nextInt(8) == 0;
      Verdict verdict = null;
      if (!isVoid && !savedIds.contains(plan.id())) {
        verdict = serialRule.applyPlan(plan, position);
        savedIds.add(plan.id());
        configurationVersion = serialRule.getConfiguration().getVersion();
      }
      addEntry(stream, position, plan, isVoid, verdict);
    }
  }

  /** Returns a new plan, or repeats one that is saved or whose windows are still valid. */
  private EncodedPlan choosePlan(long micros) {
    if (!entries.isEmpty() && random.nextInt(6) == 0) {
      int distance =
          random.nextInt(random.nextBoolean() ? Math.min(4, entries.size()) : entries.size());
      EncodedPlan plan = entries.get(entries.size() - 1 - distance).plan();
      Window window = plan.decodePlan().findEnclosingWindow();
      if (savedIds.contains(plan.id())
          || window == null
          || PlanValidator.getExpiryMicros(window) >= micros) {
        return plan;
      }
    }
    return createPlan(micros / 1_000_000);
  }

  private void addEntry(
      int stream, long position, EncodedPlan plan, boolean isVoid, Verdict verdict) {
    planById.put(plan.id(), plan);
    Plan content = plan.decodePlan();
    List<EncodedPlan> targets = content.replaces().stream().map(planById::get).toList();
    int[] zones = Zones.listPlanZones(plan.id(), content, targets, airspace);
    entries.add(new Entry(stream, position, plan, zones, isVoid, verdict));
  }
}
