package com.nightjar.skyway.engine;

import static com.nightjar.skyway.model.TestPlans.BASE_SECONDS;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createAirspace;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;

import com.nightjar.skyway.engine.certificate.ClassCertificates;
import com.nightjar.skyway.engine.certificate.EffectClass;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Plans of every effect class in one slot of 2 cells, 2 layers and 3 corridors, and the engine's
 * verdicts on them.
 */
public final class SmallCases {
  /**
   * The statuses in position order, and whether the last plan passed the guard with the one before
   * it undecided.
   */
  public record Outcome(List<Status> statuses, boolean hasPassedGuard, boolean isCertified) {}

  public static final Airspace AIRSPACE = createAirspace(3, 2);

  private static final Window WINDOW = createWindow(0, 1);

  /** The plans that others replace. */
  public static final List<Plan> TARGETS =
      List.of(
          createFlight("target-0", 0, 2, 57),
          createFlight("target-1", 1, 2, 57),
          createConstraintPlan("target-freeze", new Constraint.Freeze(WINDOW, getCells(0, 1))));

  /** The plans with one effect. */
  public static final Map<EffectClass, List<Plan>> PLANS_BY_CLASS =
      new EnumMap<>(
          Map.of(
              EffectClass.RESERVE,
                  List.of(
                      createFlight("a", 0, 2, 57),
                      createFlight("b", 0, 1, Noise.UNSTATED),
                      createFlight("c", 1, 1, 57)),
              EffectClass.CAPACITY_CAP,
                  listPlans(
                      new Constraint.CapacityCap(WINDOW, getCells(0), 1, 0),
                      new Constraint.CapacityCap(WINDOW, getCells(0), 3, 2)),
              EffectClass.NOISE_CAP,
                  listPlans(
                      new Constraint.NoiseCap(WINDOW, getCells(0), 50),
                      new Constraint.NoiseCap(WINDOW, getCells(0), 58)),
              EffectClass.CORRIDOR_CONSTRAINT,
                  listPlans(
                      createChoice(true, 1, "n0"),
                      createChoice(true, 1, "n1", "n2"),
                      createChoice(false, 1, "n0", "n1"),
                      createChoice(false, 1, "n2")),
              EffectClass.FREEZE,
                  listPlans(
                      new Constraint.Freeze(WINDOW, getCells(0)),
                      new Constraint.Freeze(Constraint.Terms.of(WINDOW), getCells(0), 2)),
              EffectClass.RELEASE,
                  List.of(
                      createCancellation("r0", getTargetId(0)),
                      createCancellation("r1", getTargetId(0), getTargetId(1)),
                      createCancellation("r2", getTargetId(2)))));

  private SmallCases() {}

  /**
   * Returns the targets first, then the plans with one effect, an emergency, a permit and its
   * flight, an amendment and an exit.
   */
  public static List<Plan> listAllPlans() {
    List<Plan> plans = new ArrayList<>(TARGETS);
    PLANS_BY_CLASS.values().forEach(plans::addAll);
    List<PlanId> targets = List.of(getTargetId(0));
    List<Reservation> bothLayers = List.of(new Reservation(getCells(0), 3, WINDOW));
    plans.add(new Plan("acme", "emergency", 3, 90, true, bothLayers, List.of(), List.of()));
    plans.add(new Plan("bolt", "permitted", 1, 57, false, bothLayers, List.of(), List.of()));
    plans.add(
        createConstraintPlan(
            "permits",
            new Constraint.Freeze(WINDOW, getCells(0))
                .withPermits(new Permits(List.of("bolt"), true))));
    plans.add(new Plan("acme", "amendment", 2, 57, false, bothLayers, List.of(), targets));
    plans.add(
        new Plan(
            "acme",
            "exit",
            2,
            57,
            false,
            TARGETS.get(1).reservations(),
            List.of(),
            targets,
            new Plan.Options(
                RuleVersion.DEFAULT,
                new FreezeExit(CELLS.getFirst(), 0, WINDOW.startNanos()),
                null,
                false)));
    return plans;
  }

  public static PlanId getId(Plan plan) {
    return PlanCodec.encodePlan(plan, AIRSPACE).id();
  }

  /** Decides the plans, of which the last two are in flight together and commit in reverse. */
  public static Outcome runEngine(List<Plan> plans) {
    TestShard shard =
        new TestShard(
            new EngineConfig(AIRSPACE, ShardMap.createHashed(1, AIRSPACE), 0, 1),
            ClassCertificates.STANDARD);
    List<Attempt> attempts = new ArrayList<>();
    for (Plan plan : plans) {
      long position = Positions.createPosition(BASE_SECONDS * 1_000_000 + attempts.size(), 0);
      EncodedPlan encoded = PlanCodec.encodePlan(plan, AIRSPACE);
      attempts.add(
          shard.engine.addAttempt(
              position,
              encoded,
              Zones.listPlanZones(encoded.id(), plan, List.of(), AIRSPACE),
              false));
      if (attempts.size() != plans.size() - 1) {
        shard.engine.commitAttempt(attempts.getLast());
      }
      shard.engine.advanceWatermark(0, position);
      shard.engine.evaluateAttempts();
    }
    DecidedPlan early = shard.decisions.get(attempts.getLast());
    Evidence.Path path = early == null ? Evidence.Path.RESIDUE : early.evidence().path();
    shard.engine.commitAttempt(attempts.get(plans.size() - 2));
    shard.engine.evaluateAttempts();
    return new Outcome(
        attempts.stream().map(attempt -> shard.decisions.get(attempt).verdict().status()).toList(),
        path.hasPassedGuard(),
        path == Evidence.Path.CERTIFIED);
  }

  private static PlanId getTargetId(int index) {
    return getId(TARGETS.get(index));
  }

  private static List<Plan> listPlans(Constraint... constraints) {
    return Stream.of(constraints).map(constraint -> createConstraintPlan("c", constraint)).toList();
  }
}
