package com.nightjar.skyway.engine.certificate;

import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createWindow;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.Expr;
import com.microsoft.z3.IntSort;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellDemand;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.CorridorDemand;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RuleVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * A plan as Z3 terms, in one slot of an airspace of 2 cells, 2 layers and 3 corridors. Loads and
 * limits are unbounded integers that are independent for each resource, so one symbolic plan also
 * stands for the sum of any number of plans.
 */
final class SymbolicPlan {
  static final int CELL_COUNT = 2;
  static final int LAYER_COUNT = 2;
  static final int CORRIDOR_COUNT = 3;
  static final List<String> OPERATORS = List.of("acme", "bolt");

  /** A sum that has limits: the units of one layer of a cell, or its noise energy. */
  record Resource(int cell, int layer) {
    boolean isNoise() {
      return layer == LAYER_COUNT;
    }
  }

  /** A corridor constraint. One that is not a choice is the conjunction of single corridors. */
  record Clause(boolean isClosure, int corridorMask, int atLeast) {}

  /** The cells and layers of a freeze. */
  record Freeze(int cellMask, int layerMask) {
    boolean coversResource(Resource resource) {
      return (cellMask >> resource.cell() & layerMask >> resource.layer() & 1) != 0;
    }
  }

  static final List<Freeze> FREEZES =
      IntStream.range(0, 9).mapToObj(index -> new Freeze(1 + index / 3, 1 + index % 3)).toList();
  static final List<Resource> RESOURCES =
      IntStream.range(0, CELL_COUNT * (LAYER_COUNT + 1))
          .mapToObj(index -> new Resource(index % CELL_COUNT, index / CELL_COUNT))
          .toList();
  static final List<Clause> CLAUSES = listClauses();

  final Map<Resource, Expr<IntSort>> loads = new HashMap<>();
  final Map<Resource, BoolExpr> hasLimit = new HashMap<>();
  final Map<Resource, Expr<IntSort>> limits = new HashMap<>();
  final Map<Resource, BoolExpr> needsOpen = new HashMap<>();
  final Map<Resource, BoolExpr> hasZeroCap = new HashMap<>();
  final Map<Resource, BoolExpr> exitsFrom = new HashMap<>();
  final Map<Freeze, BoolExpr> hasFreeze = new HashMap<>();

  /**
   * For each freeze of the plan: whether it binds emergencies, and whether it exempts each
   * operator.
   */
  final Map<Freeze, BoolExpr> bindsEmergencies = new HashMap<>();

  final Map<Freeze, List<BoolExpr>> exemptsOperator = new HashMap<>();

  /** The plan's operator is one of {@link #OPERATORS}. */
  final BoolExpr hasSecondOperator;

  final BoolExpr[] reservesCell = new BoolExpr[CELL_COUNT];

  /** A reservation in a corridor is the clause that this one corridor is open. */
  final Map<Clause, BoolExpr> hasClause = new HashMap<>();

  /** By index of the earlier plans. */
  final List<BoolExpr> replacesPlan = new ArrayList<>();

  final BoolExpr isEmergency;
  final BoolExpr exemptsAmendments;

  /** What an amendment compares with its targets. */
  final Expr<IntSort> units;

  /** Creates free variables for the effects of {@code classes}, and no other effect. */
  SymbolicPlan(Context context, String name, Set<EffectClass> classes, int targetCount) {
    BiFunction<EffectClass, Object, BoolExpr> createFlag =
        (effect, key) ->
            classes.contains(effect)
                ? context.mkBoolConst(name + "." + effect.getApiName() + "." + key)
                : context.mkFalse();
    isEmergency = createFlag.apply(EffectClass.RESERVE, "emergency");
    exemptsAmendments = createFlag.apply(EffectClass.RESERVE, "version2");
    units = createNatural(context, name + ".units");
    hasSecondOperator = createFlag.apply(EffectClass.RESERVE, "operator");
    for (Freeze freeze : FREEZES) {
      hasFreeze.put(freeze, createFlag.apply(EffectClass.FREEZE, freeze));
      bindsEmergencies.put(freeze, createFlag.apply(EffectClass.FREEZE, "binding." + freeze));
      exemptsOperator.put(
          freeze,
          OPERATORS.stream()
              .map(operator -> createFlag.apply(EffectClass.FREEZE, operator + "." + freeze))
              .toList());
    }
    for (int cell = 0; cell < CELL_COUNT; cell++) {
      reservesCell[cell] = createFlag.apply(EffectClass.RESERVE, cell);
    }
    for (Resource resource : RESOURCES) {
      Expr<IntSort> load = createNatural(context, name + ".load." + resource);
      loads.put(resource, context.mkITE(reservesCell[resource.cell()], load, context.mkInt(0)));
      EffectClass cap = resource.isNoise() ? EffectClass.NOISE_CAP : EffectClass.CAPACITY_CAP;
      hasLimit.put(resource, createFlag.apply(cap, resource));
      hasZeroCap.put(resource, createFlag.apply(cap, "zero." + resource));
      needsOpen.put(
          resource,
          context.mkAnd(
              hasLoad(context, resource),
              createFlag.apply(EffectClass.RESERVE, "ordinary." + resource)));
      exitsFrom.put(resource, createFlag.apply(EffectClass.RESERVE, "exit." + resource));
      limits.put(resource, createNatural(context, name + ".limit." + resource));
    }
    for (Clause clause : CLAUSES) {
      BoolExpr flag = createFlag.apply(EffectClass.CORRIDOR_CONSTRAINT, clause);
      boolean isReservable = !clause.isClosure() && Integer.bitCount(clause.corridorMask()) == 1;
      hasClause.put(
          clause,
          isReservable ? context.mkOr(flag, createFlag.apply(EffectClass.RESERVE, clause)) : flag);
    }
    for (int index = 0; index < targetCount; index++) {
      replacesPlan.add(createFlag.apply(EffectClass.RELEASE, index));
    }
  }

  /** Creates the constants of a real plan in the first cells, slot and network of the airspace. */
  SymbolicPlan(Context context, Plan plan, Airspace airspace, List<PlanId> earlierIds) {
    Footprint footprint = new Footprint(plan, airspace);
    long slot = airspace.getStartSlot(createWindow(0, 1));
    isEmergency = context.mkBool(plan.isEmergency());
    exemptsAmendments = context.mkBool(plan.options().ruleVersion() == RuleVersion.V2);
    units = context.mkInt(plan.units());
    FreezeExit exit = plan.options().exit();
    hasSecondOperator = context.mkBool(plan.operator().equals(OPERATORS.get(1)));
    FREEZES.forEach(freeze -> setFreeze(context, freeze, false, Permits.NONE));
    for (Constraint constraint : plan.constraints()) {
      if (constraint instanceof Constraint.Freeze freeze && freeze.coversSlot(slot, airspace)) {
        int cellMask = freeze.cells().stream().mapToInt(cell -> 1 << CELLS.indexOf(cell)).sum();
        setFreeze(
            context,
            new Freeze(cellMask, (int) (freeze.layerMask() & airspace.getAllLayersMask())),
            true,
            freeze.permits());
      }
    }
    for (Resource resource : RESOURCES) {
      long cell = CELLS.get(resource.cell());
      Conflict location =
          resource.isNoise()
              ? Conflict.createNoise(slot, cell, List.of())
              : Conflict.createCapacity(slot, cell, resource.layer(), List.of());
      CellDemand cellDemand = footprint.getDemand(location);
      loads.put(resource, context.mkInt(cellDemand.load()));
      hasLimit.put(resource, context.mkBool(cellDemand.limit() != Footprint.NO_LIMIT));
      limits.put(resource, context.mkInt(cellDemand.limit()));
      needsOpen.put(resource, context.mkBool(cellDemand.needsOpen()));
      hasZeroCap.put(resource, context.mkBool(cellDemand.isClosed()));
      exitsFrom.put(
          resource,
          context.mkBool(exit != null && exit.cell() == cell && exit.layer() == resource.layer()));
      reservesCell[resource.cell()] =
          context.mkBool(footprint.getLayerMasks().containsKey(new Footprint.CellSlot(slot, cell)));
    }
    CorridorDemand demand = footprint.getCorridorDemand(new Footprint.NetworkSlot(slot, 0));
    Set<Clause> clauses = new HashSet<>();
    demand.reserved().stream().forEach(index -> clauses.add(new Clause(false, 1 << index, 1)));
    for (CorridorClause clause : demand.clauses()) {
      if (clause.isChoice()) {
        int mask = (int) clause.corridors().toLongArray()[0];
        clauses.add(new Clause(clause.isClosure(), mask, clause.atLeast()));
      } else {
        clause.corridors().stream()
            .forEach(index -> clauses.add(new Clause(clause.isClosure(), 1 << index, 1)));
      }
    }
    CLAUSES.forEach(clause -> hasClause.put(clause, context.mkBool(clauses.contains(clause))));
    earlierIds.forEach(id -> replacesPlan.add(context.mkBool(plan.replaces().contains(id))));
  }

  private void setFreeze(Context context, Freeze freeze, boolean isPresent, Permits permits) {
    hasFreeze.put(freeze, context.mkBool(isPresent));
    bindsEmergencies.put(freeze, context.mkBool(permits.bindsEmergencies()));
    exemptsOperator.put(
        freeze,
        OPERATORS.stream()
            .map(operator -> context.mkBool(permits.exemptOperators().contains(operator)))
            .toList());
  }

  /** Returns whether this plan has {@code freeze}, with permits that bind {@code flight}. */
  BoolExpr bindsFlight(Context context, Freeze freeze, SymbolicPlan flight) {
    List<BoolExpr> exemptions = exemptsOperator.get(freeze);
    return context.mkAnd(
        hasFreeze.get(freeze),
        context.mkImplies(flight.isEmergency, bindsEmergencies.get(freeze)),
        context.mkNot(
            context.mkITE(flight.hasSecondOperator, exemptions.get(1), exemptions.get(0))));
  }

  BoolExpr hasLoad(Context context, Resource resource) {
    return context.mkGt(loads.get(resource), context.mkInt(0));
  }

  static Expr<IntSort> createNatural(Context context, String name) {
    Expr<IntSort> value = context.mkIntConst(name);
    return context.mkITE(context.mkGe(value, context.mkInt(0)), value, context.mkInt(0));
  }

  private static List<Clause> listClauses() {
    List<Clause> clauses = new ArrayList<>();
    for (int mask = 1; mask < 1 << CORRIDOR_COUNT; mask++) {
      for (int atLeast = 1; atLeast < Math.max(2, Integer.bitCount(mask)); atLeast++) {
        clauses.add(new Clause(false, mask, atLeast));
        clauses.add(new Clause(true, mask, atLeast));
      }
    }
    return clauses;
  }
}
