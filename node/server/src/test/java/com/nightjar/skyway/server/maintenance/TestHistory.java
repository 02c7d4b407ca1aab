package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.SerialRule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A history in memory, decided by the serial rule. */
final class TestHistory implements History {
  static final long FIRST_CELL = 0x8926cb91287ffffL;
  static final long START_SECONDS = 1_800_000_000;
  static final Window WINDOW = Window.ofSeconds(START_SECONDS, START_SECONDS + 60);

  final List<DecidedPlan> plans = new ArrayList<>();
  long through = Positions.createPosition(START_SECONDS * 1_000_000, 0);

  private final Airspace airspace;
  private final SerialRule rule;

  TestHistory(AirspaceConfig config) {
    airspace = new Airspace(config);
    rule = new SerialRule(airspace);
  }

  /** Returns flights across zones, with cancellations and exclusions. */
  static TestHistory createTraffic(int planCount) {
    TestHistory history = new TestHistory(AirspaceConfig.DEFAULT);
    Random random = new Random(1);
    for (int index = 0; index < planCount; index++) {
      if (index % 5 == 4) {
        history.cancelPlan(history.plans.get(random.nextInt(index)));
      } else {
        history.reserveCells(getCell(random.nextInt(200)), getCell(random.nextInt(200)));
      }
    }
    return history;
  }

  /** Returns a cell of its own zone for each index below 343. */
  static long getCell(int index) {
    long digits = (index / 49) * 64L + (index / 7 % 7) * 8L + index % 7;
    return Cells.createCell((Cells.getPath(FIRST_CELL, 9) & -1L << 18) | digits << 9, 9);
  }

  static List<DecidedPlan> listPlans(History history) throws IOException {
    List<DecidedPlan> plans = new ArrayList<>();
    history.scanPlans(plans::add);
    return plans;
  }

  DecidedPlan reserveCells(long... cells) {
    return addPlan(List.of(new Reservation(CellSet.of(cells), 1, WINDOW)), List.of(), List.of());
  }

  DecidedPlan closeCorridor(String name) {
    Constraint closure = new Constraint.CorridorConstraint(WINDOW, true, List.of(name), 1);
    return addPlan(List.of(), List.of(closure), List.of());
  }

  DecidedPlan cancelPlan(DecidedPlan target) {
    return addPlan(List.of(), List.of(), List.of(target.getId()));
  }

  @Override
  public Airspace getAirspace() {
    return airspace;
  }

  @Override
  public long getThrough() {
    return through;
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    StateSummary summary = StateSummary.EMPTY;
    for (DecidedPlan plan : plans) {
      visitor.visitPlan(plan);
      summary = summary.addPlan(plan, plan.plan().decodePlan().replaces());
    }
    return summary;
  }

  private DecidedPlan addPlan(
      List<Reservation> reservations, List<Constraint> constraints, List<PlanId> targets) {
    String reference = "r" + plans.size();
    EncodedPlan plan =
        PlanCodec.encodePlan(
            new Plan("acme", reference, 1, Noise.SILENT, false, reservations, constraints, targets),
            airspace);
    long position = through + 1;
    through += 2;
    Evidence evidence = new Evidence(Evidence.Path.RESIDUE, 0, 0);
    plans.add(new DecidedPlan(plan, position, rule.applyPlan(plan, position), evidence));
    return plans.getLast();
  }
}
