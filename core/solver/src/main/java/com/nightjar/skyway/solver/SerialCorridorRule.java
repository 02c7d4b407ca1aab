package com.nightjar.skyway.solver;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.CorridorDemand;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RuleChange;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The corridor rule of {@link SerialRule}. A predicate selects the plans that count. */
final class SerialCorridorRule {
  private record OwnedClause(AdmittedPlan plan, Footprint.Interval<CorridorClause> interval) {}

  /** The components that a plan touches in one slot, and the other plans' clauses on them. */
  private record Neighborhood(BitSet corridors, List<OwnedClause> clauses) {}

  private static final class CorridorRecords {
    final List<OwnedClause> clauses = new ArrayList<>();
    final Map<Long, List<AdmittedPlan>> reserversBySlot = new HashMap<>();

    /** The slots in which a clause starts or ends, or a plan reserves the corridor. */
    final NavigableSet<Long> changeSlots = new TreeSet<>();
  }

  private final Airspace airspace;
  private final Map<Integer, CorridorSolver> solverByLimit = new HashMap<>();
  private final Map<Airspace.CorridorIndex, CorridorRecords> recordsByCorridor = new HashMap<>();

  SerialCorridorRule(Airspace airspace) {
    this.airspace = airspace;
  }

  void addPlan(AdmittedPlan plan, Footprint footprint) {
    for (var interval : footprint.getClauses()) {
      OwnedClause clause = new OwnedClause(plan, interval);
      for (int corridor : interval.value().corridors().stream().toArray()) {
        CorridorRecords records = getRecords(interval.value().networkIndex(), corridor);
        records.clauses.add(clause);
        records.changeSlots.addAll(List.of(interval.startSlot(), interval.endSlot()));
      }
    }
    for (var entry : footprint.getReservedCorridors().entrySet()) {
      long slot = entry.getKey().slot();
      for (int corridor : entry.getValue().stream().toArray()) {
        CorridorRecords records = getRecords(entry.getKey().networkIndex(), corridor);
        records.reserversBySlot.computeIfAbsent(slot, _ -> new ArrayList<>()).add(plan);
        records.changeSlots.add(slot);
      }
    }
  }

  /**
   * Returns the first slot in which a counted constraint names a corridor that {@code change}
   * retires.
   */
  @Nullable Conflict findChangeConflict(RuleChange change, Predicate<AdmittedPlan> isCounted) {
    return streamRetiredClauses(change, isCounted)
        .sorted(Comparator.comparing(OwnedClause::plan, AdmittedPlan.POSITION_ORDER))
        .map(clause ->
            Conflict.createCorridor(
                Math.max(clause.interval().startSlot(), change.getStartSlot()),
                clause.interval().value().networkIndex(),
                List.of(clause.plan().id)))
        .min(Conflict.REPORT_ORDER)
        .orElse(null);
  }

  Stream<RuleViolations> streamViolations(RuleChange change, Predicate<AdmittedPlan> isCounted) {
    return streamRetiredClauses(change, isCounted)
        .map(clause -> new RuleViolations(List.of(clause.plan().id), clause.interval().endSlot()));
  }

  private Stream<OwnedClause> streamRetiredClauses(
      RuleChange change, Predicate<AdmittedPlan> isCounted) {
    return change.getEdit().retiredCorridors().stream()
        .map(airspace::getCorridor)
        .flatMap(index -> getRecords(index.networkIndex(), index.corridorIndex()).clauses.stream())
        .filter(clause ->
            isCounted.test(clause.plan()) && clause.interval().endSlot() > change.getStartSlot());
  }

  /** Excludes a plan in the first slot in which one of its constraints names a retired corridor. */
  Verdict checkRetirements(Footprint footprint, AirspaceRules rules) {
    Verdict verdict = Verdict.ADMITTED;
    for (var clause : footprint.getClauses()) {
      int networkIndex = clause.value().networkIndex();
      for (int corridor : clause.value().corridors().stream().toArray()) {
        String name = airspace.getCorridorName(networkIndex, corridor);
        long slot = rules.findRetiredSlot(name, clause.startSlot(), AirspaceRules.LATEST);
        if (slot < clause.endSlot()) {
          verdict =
              verdict.combineVotes(
                  Verdict.createExcluded(Conflict.createCorridor(slot, networkIndex, List.of())));
        }
      }
    }
    return verdict;
  }

  /** Returns the verdict that this rule alone gives, apart from retirements. */
  Verdict checkPlan(Footprint footprint, Predicate<AdmittedPlan> isCounted) {
    Verdict verdict = Verdict.ADMITTED;
    NavigableSet<Footprint.NetworkSlot> locations = listOwnLocations(footprint);
    while (!locations.isEmpty()) {
      Footprint.NetworkSlot location = locations.removeFirst();
      CorridorDemand own = footprint.getCorridorDemand(location);
      Neighborhood neighborhood = findNeighborhood(own, location, isCounted);
      CorridorSolver.Result result =
          solveNeighborhood(footprint, location, neighborhood, isCounted);
      if (result == CorridorSolver.Result.UNSATISFIABLE) {
        List<PlanId> core = findCore(footprint, location, neighborhood, isCounted);
        return Verdict.createExcluded(
            Conflict.createCorridor(location.slot(), location.networkIndex(), core));
      }
      if (result == CorridorSolver.Result.OVER_LIMIT) {
        verdict = Verdict.QUARANTINED;
      }
      if (!own.clauses().isEmpty()) {
        addNextChanges(location, neighborhood.corridors(), locations);
      }
    }
    return verdict;
  }

  CorridorSolver.Result solve(
      Footprint footprint, Footprint.NetworkSlot location, Predicate<AdmittedPlan> isCounted) {
    CorridorDemand own = footprint.getCorridorDemand(location);
    return solveNeighborhood(
        footprint, location, findNeighborhood(own, location, isCounted), isCounted);
  }

  private CorridorSolver.Result solveNeighborhood(
      Footprint footprint,
      Footprint.NetworkSlot location,
      Neighborhood neighborhood,
      Predicate<AdmittedPlan> isCounted) {
    CorridorDemand own = footprint.getCorridorDemand(location);
    List<CorridorClause> clauses = new ArrayList<>(own.clauses());
    neighborhood.clauses().forEach(clause -> clauses.add(clause.interval().value()));
    BitSet reserved = (BitSet) own.reserved().clone();
    neighborhood.corridors().stream()
        .filter(corridor -> listReservers(location, corridor).stream().anyMatch(isCounted))
        .forEach(reserved::set);
    return getSolver(footprint).solve(clauses, reserved, own.listCorridors());
  }

  /** Lists the slots that the plan reserves, and those in which its clauses start or end. */
  private static NavigableSet<Footprint.NetworkSlot> listOwnLocations(Footprint footprint) {
    NavigableSet<Footprint.NetworkSlot> locations =
        new TreeSet<>(footprint.getReservedCorridors().keySet());
    for (var clause : footprint.getClauses()) {
      locations.add(new Footprint.NetworkSlot(clause.startSlot(), clause.value().networkIndex()));
      locations.add(new Footprint.NetworkSlot(clause.endSlot(), clause.value().networkIndex()));
    }
    return locations;
  }

  /** Adds the next slot in which the demands on each of {@code corridors} can differ. */
  private void addNextChanges(
      Footprint.NetworkSlot location, BitSet corridors, Set<Footprint.NetworkSlot> locations) {
    for (int corridor : corridors.stream().toArray()) {
      Long slot = getRecords(location.networkIndex(), corridor).changeSlots.higher(location.slot());
      if (slot != null) {
        locations.add(new Footprint.NetworkSlot(slot, location.networkIndex()));
      }
    }
  }

  private Neighborhood findNeighborhood(
      CorridorDemand own, Footprint.NetworkSlot location, Predicate<AdmittedPlan> isCounted) {
    Neighborhood neighborhood = new Neighborhood(new BitSet(), new ArrayList<>());
    BitSet pending = own.listCorridors();
    while (!pending.isEmpty()) {
      int corridor = pending.nextSetBit(0);
      // A clause that names a visited corridor has already been added.
      for (OwnedClause clause : getRecords(location.networkIndex(), corridor).clauses) {
        if (clause.interval().containsSlot(location.slot())
            && isCounted.test(clause.plan())
            && !clause.interval().value().corridors().intersects(neighborhood.corridors())) {
          neighborhood.clauses().add(clause);
          if (clause.interval().value().isChoice()) {
            pending.or(clause.interval().value().corridors());
          }
        }
      }
      neighborhood.corridors().set(corridor);
      pending.andNot(neighborhood.corridors());
    }
    return neighborhood;
  }

  private List<PlanId> findCore(
      Footprint footprint,
      Footprint.NetworkSlot location,
      Neighborhood neighborhood,
      Predicate<AdmittedPlan> isCounted) {
    Map<AdmittedPlan, CorridorDemand> demands = new TreeMap<>(AdmittedPlan.POSITION_ORDER);
    Function<AdmittedPlan, CorridorDemand> createDemand =
        _ -> new CorridorDemand(new ArrayList<>(), new BitSet());
    for (OwnedClause clause : neighborhood.clauses()) {
      demands.computeIfAbsent(clause.plan(), createDemand).clauses().add(clause.interval().value());
    }
    for (int corridor : neighborhood.corridors().stream().toArray()) {
      listReservers(location, corridor).stream()
          .filter(isCounted)
          .forEach(plan -> demands.computeIfAbsent(plan, createDemand).reserved().set(corridor));
    }
    List<AdmittedPlan> plans = List.copyOf(demands.keySet());
    int[] core =
        getSolver(footprint)
            .findCore(footprint.getCorridorDemand(location), List.copyOf(demands.values()));
    return Arrays.stream(core).mapToObj(index -> plans.get(index).id).toList();
  }

  private CorridorSolver getSolver(Footprint footprint) {
    int limit = footprint.getPlan().options().ruleVersion().getMaxLinkedCorridors(airspace);
    return solverByLimit.computeIfAbsent(limit, CorridorSolver::new);
  }

  private List<AdmittedPlan> listReservers(Footprint.NetworkSlot location, int corridor) {
    return getRecords(location.networkIndex(), corridor)
        .reserversBySlot
        .getOrDefault(location.slot(), List.of());
  }

  private CorridorRecords getRecords(int networkIndex, int corridor) {
    return recordsByCorridor.computeIfAbsent(
        new Airspace.CorridorIndex(networkIndex, corridor), _ -> new CorridorRecords());
  }
}
