package com.nightjar.skyway.solver;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.CellDemand;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.GuardMeasurement;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleChange;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The serial rule: the plain reference that defines every verdict, and the oracle of tests and
 * verification. It takes distinct plans in position order and evicts nothing. It is not
 * thread-safe.
 *
 * <p>The active plans always satisfy every rule with every component within the limit, and a
 * removal preserves that. So only the locations that a plan touches are evaluated.
 */
public final class SerialRule {
  private final Airspace airspace;
  private final Predicate<Footprint.CellSlot> isIncluded;
  private final List<AdmittedPlan> plans = new ArrayList<>();
  private final Map<PlanId, AdmittedPlan> planById = new HashMap<>();
  private final SerialCellRules cellRules;
  private final SerialCorridorRule corridorRule;
  private long lastPosition = Long.MIN_VALUE;
  private final List<Configuration.Version> versions = new ArrayList<>();
  private @Nullable AirspaceRules rules;

  public SerialRule(Airspace airspace) {
    this(airspace, _ -> true);
  }

  /** Creates a rule whose cell rules ignore the reservations outside the included locations. */
  public SerialRule(Airspace airspace, Predicate<Footprint.CellSlot> isIncluded) {
    this.isIncluded = isIncluded;
    this.airspace = airspace;

    cellRules = new SerialCellRules(this::getRules, plans);
    corridorRule = new SerialCorridorRule(airspace);
  }

  /** Decides the next plan, and applies it if it is admitted. */
  public Verdict applyPlan(EncodedPlan plan, long position) {
    return applyPlan(plan.id(), plan.decodePlan(), position);
  }

  /** Decides the next plan, and applies it if it is admitted. */
  public Verdict applyPlan(PlanId id, Plan plan, long position) {
    if (position <= lastPosition) {
      throw new IllegalArgumentException(
          "position is %d, expected more than %d".formatted(position, lastPosition));
    }
    if (planById.containsKey(id)) {
      throw new IllegalArgumentException("plan %s is already admitted".formatted(id));
    }
    Footprint footprint = createFootprint(plan);
    Verdict verdict = checkFootprint(footprint, lastPosition, position);
    lastPosition = position;
    if (verdict.status() == Status.ADMITTED) {
      addPlan(id, footprint, position);
    }
    return verdict;
  }

  /**
   * Returns {@code plan} without its targets and freezes, which restrict only the order of
   * admissions.
   */
  public static Plan selectStateEffects(Plan plan) {
    return plan.withEffects(
        plan.reservations(),
        plan.constraints().stream()
            .filter(constraint -> !(constraint instanceof Constraint.Freeze))
            .toList(),
        List.of());
  }

  /** Applies the next plan as admitted without judging it. Its targets may be unknown. */
  public void assumeAdmitted(PlanId id, Plan plan, long position) {
    lastPosition = position;
    addPlan(id, createFootprint(plan), position);
  }

  /** Returns the verdict that {@code plan} would get next, with the canonical conflict. */
  public Verdict checkPlan(Plan plan) {
    return checkPlan(plan, lastPosition);
  }

  /**
   * Returns the verdict that {@code plan} would get next if the plans above {@code frontier} had
   * released no reservation or constraint.
   */
  public Verdict checkPlan(Plan plan, long frontier) {
    return checkFootprint(createFootprint(plan), frontier, Math.max(frontier, lastPosition) + 1);
  }

  /**
   * Returns the highest load in units, its own included, of a triple that {@code plan} reserves,
   * under the assumption of {@link #checkPlan(Plan, long)}.
   */
  public long getPeakUnits(Plan plan, long frontier) {
    Predicate<AdmittedPlan> isCounted = selectPlans(plan, frontier);

    long peakUnits = 0;
    for (var entry : createFootprint(plan).getLayerMasks().entrySet()) {
      for (long mask = entry.getValue(); mask != 0; mask &= mask - 1) {
        int layer = Long.numberOfTrailingZeros(mask);
        Conflict location =
            Conflict.createCapacity(entry.getKey().slot(), entry.getKey().cell(), layer, List.of());
        peakUnits =
            Math.max(peakUnits, plan.units() + cellRules.getDemand(location, isCounted).load());
      }
    }
    return peakUnits;
  }

  /**
   * Returns where {@code plan} has the least headroom, under the assumption of {@link
   * #checkPlan(Plan, long)}.
   */
  public List<GuardMeasurement> listTightestFigures(Plan plan, long frontier) {
    return cellRules.listTightestFigures(createFootprint(plan), selectPlans(plan, frontier));
  }

  /** Returns the active plans that would break the rules of {@code edit} at {@code position}. */
  public RuleViolations listViolations(RuleEdit edit, long position) {
    RuleChange change = new RuleChange(edit, position, airspace);
    Predicate<AdmittedPlan> isCounted = plan -> isActive(plan.id);
    return Stream.concat(
            cellRules.streamViolations(change, isCounted),
            corridorRule.streamViolations(change, isCounted))
        .reduce(new RuleViolations(List.of(), 0), RuleViolations::mergeViolations);
  }

  /** Returns the rules after the changes so far. */
  public AirspaceRules getRules() {
    if (rules == null) {
      rules = new AirspaceRules(airspace, versions);
    }
    return rules;
  }

  public Configuration getConfiguration() {
    return new Configuration(versions);
  }

  public boolean isActive(PlanId id) {
    AdmittedPlan plan = planById.get(id);
    return plan != null && plan.replacementPosition == AdmittedPlan.NOT_REPLACED;
  }

  /**
   * Checks a conflict reported for the next plan, which need not be the canonical one. Returns why
   * it is invalid or not minimal, or null if it is both valid and minimal.
   */
  public @Nullable String findConflictDefect(Plan plan, Conflict conflict) {
    if (conflict.rule() == Rule.TARGET_INACTIVE) {
      PlanId target = conflict.target();
      if (target == null || !plan.replaces().contains(target) || isActive(target)) {
        return "target %s is not an inactive plan in replaces".formatted(target);
      }
      return conflict.core().isEmpty() ? null : "the core of target_inactive is not empty";
    }
    Set<PlanId> core = new HashSet<>();
    for (PlanId member : conflict.core()) {
      if (!isActive(member) || plan.replaces().contains(member) || !core.add(member)) {
        return "core member %s is inactive, replaced by the plan or repeated".formatted(member);
      }
    }
    Footprint footprint = createFootprint(plan);
    if (!isViolated(footprint, conflict, other -> core.contains(other.id))) {
      return "rule %s holds for the plan and its core".formatted(conflict.rule().getApiName());
    }
    for (PlanId member : conflict.core()) {
      if (isViolated(
          footprint, conflict, other -> core.contains(other.id) && !other.id.equals(member))) {
        return "the core is not minimal: the rule also fails without %s".formatted(member);
      }
    }
    return null;
  }

  /** Returns the current occupancy, sorted by cell, slot and layer. */
  public List<OccupancyEntry> readOccupancy(CellSet cells, Window window) {
    return readOccupancy(cells, window, lastPosition);
  }

  /** Returns the occupancy after the plans at or below {@code position}. */
  public List<OccupancyEntry> readOccupancy(CellSet cells, Window window, long position) {
    Predicate<AdmittedPlan> isCounted =
        plan ->
            plan.position <= position
                && (position < plan.replacementPosition
                    || plan.replacementPosition == AdmittedPlan.NOT_REPLACED);
    List<OccupancyEntry> entries = new ArrayList<>();
    for (long cell : cells.stream().toArray()) {
      NavigableSet<Long> slots = new TreeSet<>();
      cellRules.visitReservedSlots(
          cell, airspace.getStartSlot(window), airspace.getEndSlot(window), slots::add);
      for (long slot : slots) {
        for (int layer = 0; layer < airspace.getConfig().layerCount(); layer++) {
          Conflict location = Conflict.createCapacity(slot, cell, layer, List.of());
          CellDemand demand =
              cellRules
                  .getDemand(location, isCounted)
                  .addDemand(getRules().getDemand(location, Math.min(position, lastPosition) + 1));
          if (demand.load() > 0) {
            entries.add(
                new OccupancyEntry(cell, layer, slot, demand.load(), demand.getOrdinaryLimit()));
          }
        }
      }
    }
    return entries;
  }

  private Footprint createFootprint(Plan plan) {
    return new Footprint(plan, airspace, isIncluded);
  }

  private void addPlan(PlanId id, Footprint footprint, long position) {
    if (footprint.getPlan().options().change() != null) {
      versions.add(
          Configuration.Version.of(
              id, footprint.getPlan(), position, Positions.getMicros(position)));
      rules = null;
    }
    footprint.getPlan().replaces().stream()
        .map(planById::get)
        .filter(Objects::nonNull)
        .forEach(target -> target.replacementPosition = position);
    AdmittedPlan admitted = new AdmittedPlan(plans.size(), id, position, footprint);
    plans.add(admitted);
    planById.put(id, admitted);
    cellRules.addPlan(admitted, footprint);
    corridorRule.addPlan(admitted, footprint);
  }

  private Verdict checkChange(Plan plan, ConfigurationChange change, long position) {
    Conflict conflict = getConfiguration().findVersionConflict(change);
    RuleChange ruleChange = RuleChange.findChange(plan.options(), position, airspace);
    Predicate<AdmittedPlan> isCounted = selectPlans(plan, position);
    if (conflict == null && ruleChange != null) {
      conflict = cellRules.findChangeConflict(ruleChange, isCounted);
      conflict =
          conflict != null ? conflict : corridorRule.findChangeConflict(ruleChange, isCounted);
    }
    return conflict == null ? Verdict.ADMITTED : Verdict.createExcluded(conflict);
  }

  private Verdict checkFootprint(Footprint footprint, long frontier, long position) {
    Plan plan = footprint.getPlan();
    if (plan.options().change() != null) {
      return checkChange(plan, plan.options().change(), position);
    }
    Optional<PlanId> inactiveTarget =
        plan.replaces().stream().filter(id -> !isActive(id)).min(Comparator.naturalOrder());
    if (inactiveTarget.isPresent()) {
      return Verdict.createExcluded(Conflict.createTargetInactive(inactiveTarget.get()));
    }
    Predicate<AdmittedPlan> isCounted = selectPlans(plan, frontier);
    Conflict conflict = cellRules.findConflict(footprint, isCounted);
    return conflict != null
        ? Verdict.createExcluded(conflict)
        : corridorRule
            .checkRetirements(footprint, getRules())
            .combineVotes(corridorRule.checkPlan(footprint, isCounted));
  }

  private boolean isViolated(
      Footprint footprint, Conflict conflict, Predicate<AdmittedPlan> isCounted) {
    if (conflict.rule() != Rule.CORRIDOR) {
      return cellRules.isViolated(footprint, conflict, isCounted);
    }
    var location = new Footprint.NetworkSlot(conflict.slot(), conflict.networkIndex());
    return conflict.equals(corridorRule.checkRetirements(footprint, getRules()).conflict())
        || corridorRule.solve(footprint, location, isCounted)
            == CorridorSolver.Result.UNSATISFIABLE;
  }

  /** Selects the plans replaced neither by {@code plan} nor at or below {@code frontier}. */
  private static Predicate<AdmittedPlan> selectPlans(Plan plan, long frontier) {
    Set<PlanId> targets = Set.copyOf(plan.replaces());
    return other ->
        other.replacementPosition > frontier && (targets.isEmpty() || !targets.contains(other.id));
  }
}
