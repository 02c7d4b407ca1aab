package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceConfig.Corridor;
import com.nightjar.skyway.model.AirspaceConfig.CorridorNetwork;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Groups of 3 to 8 plans whose corridor constraints and flights are unsatisfiable only together, on
 * networks of 50 to 800 corridors. Groups draw their corridors and windows at random, so many also
 * join the components of others. Some members are cancelled later.
 */
final class FormulaScenario implements Scenario {
  private static final List<Integer> CORRIDOR_COUNTS =
      List.of(800, 700, 600, 500, 400, 300, 200, 150, 100, 80, 60, 50);
  private static final int CORRIDORS_PER_ROW = 20;
  private static final int OPERATIONS_PER_SLOT = 400;
  private static final int MIN_SLOT_COUNT = 300;
  private static final double CANCELLED_SHARE = 0.08;
  private static final long CANCELLATION_DELAY_MICROS = 500_000;

  private record Member(List<Reservation> reservations, List<Constraint> constraints) {}

  private final SplittableRandom random;
  private final List<Topology.Region> regions;
  private final int slotCount;
  private final List<CorridorNetwork> networks =
      IntStream.range(0, CORRIDOR_COUNTS.size()).mapToObj(FormulaScenario::createNetwork).toList();

  /** A small network gets more groups for each corridor than a large one. */
  private final WeightedChoice networkChoice =
      new WeightedChoice(CORRIDOR_COUNTS.stream().mapToDouble(Math::sqrt).toArray());

  private final List<Member> group = new ArrayList<>();
  private final Deque<Operation.Submit> cancellationTargets = new ArrayDeque<>();

  FormulaScenario(WorkloadConfig config, SplittableRandom random) {
    this.random = random;
    regions = new ArrayList<>(config.regions());
    slotCount =
        Math.clamp(
            config.getOperationCount() / OPERATIONS_PER_SLOT,
            MIN_SLOT_COUNT,
            Plans.USABLE_SLOT_COUNT);
  }

  @Override
  public AirspaceConfig getAirspace() {
    return Plans.createAirspace(Map.of(), networks);
  }

  @Override
  public Operation createOperation(long index, long atMicros) {
    Operation.Submit target = cancellationTargets.peekFirst();
    if (target != null && atMicros - target.atMicros() >= CANCELLATION_DELAY_MICROS) {
      cancellationTargets.removeFirst();
      Plan cancellation = Plan.ofConstraints(target.operator(), "f" + index, List.of());
      return new Operation.Submit(
          atMicros, target.region(), cancellation, List.of(target.plan().reference()));
    }
    if (group.isEmpty()) {
      fillGroup();
    }
    Member member = group.removeLast();
    boolean isCancelled = random.nextDouble() < CANCELLED_SHARE;
    String reference = (isCancelled ? Plans.TARGET_PREFIX : "f") + index;
    Plan plan =
        Plan.ofConstraints("operator-" + random.nextInt(100), reference, List.of())
            .withEffects(member.reservations(), member.constraints(), List.of());
    String region = regions.get(group.size() % regions.size()).name();
    Operation.Submit submit = new Operation.Submit(atMicros, region, plan, List.of());
    if (isCancelled) {
      cancellationTargets.addLast(submit);
    }
    return submit;
  }

  private void fillGroup() {
    CorridorNetwork network = networks.get(networkChoice.drawIndex(random));
    Window window = Plans.createSlotWindow(random.nextInt(slotCount), drawSlotCount());
    int size = random.nextInt(3, 9);
    int draw = random.nextInt(100);
    if (draw < 35) {
      addChain(drawCorridors(network, size - 1), window);
    } else if (draw < 60) {
      addOddCycle(drawCorridors(network, (size - 1) | 1), window);
    } else if (draw < 85) {
      addPigeonhole(drawCorridors(network, (size - 1) * random.nextInt(2, 4)), size - 1, window);
    } else if (draw < 98) {
      List<Corridor> corridors = drawCorridors(network, size - 1);
      addMember(createClause(window, true, corridors, 1));
      corridors.forEach(corridor -> addFlight(corridor, window));
    } else {
      addOversizedComponent(drawCorridors(network, random.nextInt(25, 27)), size, window);
    }
    Collections.shuffle(group, random);
    Collections.shuffle(regions, random);
  }

  /** A flight opens the first corridor, which forces each next one, against the last member. */
  private void addChain(List<Corridor> corridors, Window window) {
    addFlight(corridors.getFirst(), window);
    for (int index = 0; index < corridors.size(); index++) {
      List<Corridor> link = corridors.subList(index, Math.min(index + 2, corridors.size()));
      addMember(createClause(window, index % 2 == 0, link, 1));
    }
  }

  /** Each member needs exactly one of two neighbours open. */
  private void addOddCycle(List<Corridor> corridors, Window window) {
    for (int index = 0; index < corridors.size(); index++) {
      List<Corridor> pair =
          List.of(corridors.get(index), corridors.get((index + 1) % corridors.size()));
      addMember(createClause(window, true, pair, 1), createClause(window, false, pair, 1));
    }
  }

  /** Each pigeon needs one of its own corridors open, and a closure leaves one too few. */
  private void addPigeonhole(List<Corridor> corridors, int pigeonCount, Window window) {
    int width = corridors.size() / pigeonCount;
    for (int start = 0; start < corridors.size(); start += width) {
      addMember(createClause(window, false, corridors.subList(start, start + width), 1));
    }
    addMember(createClause(window, true, corridors, corridors.size() - pigeonCount + 1));
  }

  private void addOversizedComponent(List<Corridor> corridors, int size, Window window) {
    int linkCount = corridors.size() - 1;
    for (int member = 0; member < size; member++) {
      List<Corridor> range =
          corridors.subList(linkCount * member / size, linkCount * (member + 1) / size + 1);
      addMember(createClause(window, member % 2 == 0, range, 1));
    }
  }

  private void addMember(Constraint... constraints) {
    group.add(new Member(List.of(), List.of(constraints)));
  }

  /** Adds a flight in the last slot of {@code window}. */
  private void addFlight(Corridor corridor, Window window) {
    Window lastSlot =
        Window.ofSeconds(window.getEndSeconds() - Plans.SLOT_SECONDS, window.getEndSeconds());
    long layerMask = 1L << random.nextInt(Plans.LAYER_COUNT);
    group.add(
        new Member(List.of(new Reservation(corridor.cells(), layerMask, lastSlot)), List.of()));
  }

  private int drawSlotCount() {
    int draw = random.nextInt(100);
    if (draw < 80) {
      return random.nextInt(1, 4);
    }
    return draw < 97 ? random.nextInt(5, 31) : random.nextInt(60, 241);
  }

  private List<Corridor> drawCorridors(CorridorNetwork network, int count) {
    return random
        .ints(0, network.corridors().size())
        .distinct()
        .limit(count)
        .mapToObj(network.corridors()::get)
        .toList();
  }

  private static Constraint createClause(
      Window window, boolean isClosure, List<Corridor> corridors, int atLeast) {
    List<String> names = corridors.stream().map(Corridor::name).toList();
    return new Constraint.CorridorConstraint(window, isClosure, names, atLeast);
  }

  /** The corridors have negative coordinates, which {@link ConflictScenario} does not use. */
  private static CorridorNetwork createNetwork(int networkIndex) {
    Metro metro = Metro.ALL.get(networkIndex).createSuburb();
    HexGrid grid = metro.createGrid();
    String name = metro.name() + "-grid";
    List<Corridor> corridors = new ArrayList<>();
    for (int index = 0; index < CORRIDOR_COUNTS.get(networkIndex); index++) {
      HexPoint start =
          new HexPoint(-1 - index / CORRIDORS_PER_ROW, -3 * (index % CORRIDORS_PER_ROW));
      List<HexPoint> line = start.listLine(new HexPoint(start.i(), start.j() - 2));
      corridors.add(new Corridor(name + "-" + index, grid.getCells(line)));
    }
    return new CorridorNetwork(name, corridors);
  }
}
