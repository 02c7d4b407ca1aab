package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The rush with two incidents, which part 0 sends. After a third of the run, the authority freezes
 * 10,000 cells of one metro for three weeks and cancels the survey flights booked there. After two
 * thirds, it constrains every corridor of another metro with a formula that is hard for a solver.
 */
final class IncidentScenario implements Scenario {
  private static final int SURVEY_COUNT = 2048;
  private static final int SURVEY_INTERVAL_SECONDS = 280;
  private static final int FORMULA_FLIGHT_COUNT = 200;
  private static final int FORMULA_COLUMN_COUNT = 6;
  private static final int FORMULA_ROW_COUNT = MetroLayout.CORRIDOR_COUNT / FORMULA_COLUMN_COUNT;
  private static final long WEEK_SECONDS = 7 * 86_400;

  private final SplittableRandom random;
  private final RushScenario rush;
  private final long operationCount;

  /** A time at which every flight of the rush has landed. */
  private final long quietSeconds;

  private record Event(long index, String region, Plan plan, List<String> targets) {}

  private final Deque<Event> events = new ArrayDeque<>();

  IncidentScenario(WorkloadConfig config, RushScenario rush, SplittableRandom random) {
    this.random = random;
    this.rush = rush;
    operationCount = config.getOperationCount();
    quietSeconds = Plans.LEAD_SECONDS + rush.getCountry().getHorizonSeconds() + 7200;
    if (config.part().index() == 0) {
      MetroLayout frozen = rush.getCountry().getLayout("tampa");
      addFreeze(frozen, addSurveys(frozen, operationCount / config.part().count()));
      addFormula(rush.getCountry().getLayout("denver"));
    }
  }

  @Override
  public AirspaceConfig getAirspace() {
    return rush.getAirspace();
  }

  @Override
  public Operation createOperation(long index, long atMicros) {
    if (events.isEmpty() || events.getFirst().index() > index) {
      return rush.createOperation(index, atMicros);
    }
    Event event = events.removeFirst();
    return new Operation.Submit(atMicros, event.region(), event.plan(), event.targets());
  }

  /** The surveys fly after the rush and apart, because one excluded target voids a cancellation. */
  private List<String> addSurveys(MetroLayout layout, long partOperationCount) {
    long surveyCount = Math.min(SURVEY_COUNT, partOperationCount / 20);
    List<String> references = new ArrayList<>();
    for (long survey = 0; survey < surveyCount; survey++) {
      List<HexPoint> route =
          HexPoint.ORIGIN.listLine(HexPoint.ORIGIN.movePolar(24, random.nextDouble(Math.TAU)));
      List<Reservation> reservations = new ArrayList<>();
      long startSeconds = quietSeconds + survey * SURVEY_INTERVAL_SECONDS;
      Plans.addLeg(layout.getGrid(), route, 1, startSeconds, reservations);
      Plan plan =
          Plans.createFlight(
              Plans.AUTHORITY, Plans.TARGET_PREFIX + "-survey" + survey, 1, 57, reservations);
      long index = operationCount / 4 * survey / surveyCount;
      events.add(new Event(index, layout.getNearestRegion(), plan, List.of()));
      references.add(plan.reference());
    }
    return references;
  }

  private void addFreeze(MetroLayout layout, List<String> surveys) {
    List<HexPoint> area = new ArrayList<>(HexPoint.ORIGIN.listDisk(58));
    area.sort(Comparator.comparingInt(HexPoint.ORIGIN::getDistance));
    CellSet cells = layout.getGrid().getCells(area.subList(0, PlanSize.MAX_SMALL_PLAN_SIZE));
    List<Constraint> constraints =
        List.of(
            new Constraint.Freeze(Window.ofSeconds(Plans.LEAD_SECONDS, 3 * WEEK_SECONDS), cells));
    int first = 0;
    do {
      int end = Math.min(surveys.size(), first + PlanValidator.MAX_REPLACES_COUNT);
      Plan plan =
          first == 0
              ? Plan.ofConstraints(Plans.AUTHORITY, "freeze", constraints)
              : Plan.ofConstraints(Plans.AUTHORITY, "cancel" + first, List.of());
      events.add(
          new Event(
              operationCount / 3, layout.getNearestRegion(), plan, surveys.subList(first, end)));
      first = end;
    } while (first < surveys.size());
  }

  /**
   * Arranges the corridors in a grid. Random clauses, half of each row open and half of each column
   * closed all hold for the checkerboard assignment. Asking for one more open corridor in a row is
   * unsatisfiable by counting, which clause learning proves slowly, and its core is large.
   */
  private void addFormula(MetroLayout layout) {
    Window window = Window.ofSeconds(quietSeconds, quietSeconds + WEEK_SECONDS);
    List<List<Constraint>> orders = new ArrayList<>();
    List<Constraint> clauses = new ArrayList<>();
    while (clauses.size() < PlanValidator.MAX_CONSTRAINT_COUNT) {
      boolean isClosure = random.nextBoolean();
      int[] members = random.ints(0, MetroLayout.CORRIDOR_COUNT).distinct().limit(3).toArray();
      if (IntStream.of(members).anyMatch(member -> isClosedInCheckerboard(member) == isClosure)) {
        clauses.add(createConstraint(layout, window, isClosure, IntStream.of(members), 1));
      }
    }
    orders.add(clauses);
    for (int row = 0; row < FORMULA_ROW_COUNT; row++) {
      orders.add(
          List.of(createConstraint(layout, window, false, listRow(row), FORMULA_COLUMN_COUNT / 2)));
    }
    for (int column = 0; column < FORMULA_COLUMN_COUNT; column++) {
      IntStream members =
          IntStream.iterate(column, member -> member + FORMULA_COLUMN_COUNT)
              .limit(FORMULA_ROW_COUNT);
      orders.add(List.of(createConstraint(layout, window, true, members, FORMULA_ROW_COUNT / 2)));
    }
    orders.add(
        List.of(createConstraint(layout, window, false, listRow(0), FORMULA_COLUMN_COUNT / 2 + 1)));
    long index = operationCount * 2 / 3;
    for (int order = 0; order < orders.size(); order++) {
      Plan plan = Plan.ofConstraints(Plans.AUTHORITY, "formula" + order, orders.get(order));
      events.add(new Event(index, layout.getNearestRegion(), plan, List.of()));
    }
    addFormulaFlights(layout, index);
  }

  /** Each of these flights forces a corridor of the formula open, which needs the solver. */
  private void addFormulaFlights(MetroLayout layout, long firstIndex) {
    long flightCount = Math.min(FORMULA_FLIGHT_COUNT, operationCount / 100);
    for (long flight = 0; flight < flightCount; flight++) {
      CellSet cells =
          layout.getNetwork().corridors().get(random.nextInt(MetroLayout.CORRIDOR_COUNT)).cells();
      long startSeconds = quietSeconds + random.nextInt(1200);
      Reservation reservation =
          new Reservation(
              cells,
              1L << random.nextInt(Plans.LAYER_COUNT),
              Window.ofSeconds(startSeconds, startSeconds + 120));
      Plan plan = Plans.createFlight("patrol", "patrol" + flight, 1, 57, List.of(reservation));
      long index = firstIndex + operationCount / 6 * flight / flightCount;
      events.add(new Event(index, layout.getNearestRegion(), plan, List.of()));
    }
  }

  private static IntStream listRow(int row) {
    return IntStream.range(row * FORMULA_COLUMN_COUNT, (row + 1) * FORMULA_COLUMN_COUNT);
  }

  private static boolean isClosedInCheckerboard(int corridor) {
    return (corridor / FORMULA_COLUMN_COUNT + corridor % FORMULA_COLUMN_COUNT) % 2 == 0;
  }

  private static Constraint createConstraint(
      MetroLayout layout, Window window, boolean isClosure, IntStream members, int atLeast) {
    List<AirspaceConfig.Corridor> corridors = layout.getNetwork().corridors();
    List<String> names = members.mapToObj(member -> corridors.get(member).name()).toList();
    return new Constraint.CorridorConstraint(window, isClosure, names, atLeast);
  }
}
