package com.nightjar.skyway.analysis;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.CorridorSolver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Collects the admitted plans below one plan that its certificate and its part of the partial order
 * depend on: its targets, the plans on its cells and corridor components, and their replacements.
 */
public final class RelatedPlans {
  /** Reads the history through the plan's position. */
  public interface Source {
    /**
     * Lists the admitted plans that reserve or constrain a cell, or constrain a corridor, in the
     * window.
     */
    CompletableFuture<List<PlanRecord>> listAreaPlans(
        CellSet cells, List<String> corridors, Window window);

    /** Reads those of {@code ids} that are decided. */
    CompletableFuture<List<PlanRecord>> readPlans(List<PlanId> ids);
  }

  private final long position;
  private final Plan plan;
  private final Airspace airspace;
  private final Source source;
  private final Map<Integer, BitSet> ownCorridorsByNetwork = new TreeMap<>();
  private final Map<Long, PlanRecord> recordByPosition = new TreeMap<>();

  private RelatedPlans(DecidedPlan decided, Airspace airspace, Source source) {
    position = decided.position();
    plan = decided.plan().decodePlan();
    this.airspace = airspace;
    this.source = source;
    plan.reservations().stream()
        .flatMap(reservation -> reservation.cells().stream().boxed())
        .flatMap(cell -> airspace.listCorridors(cell).stream())
        .forEach(
            corridor -> getOwnCorridors(corridor.networkIndex()).set(corridor.corridorIndex()));
    listClauses(plan)
        .forEach(clause -> getOwnCorridors(clause.networkIndex()).or(clause.corridors()));
  }

  /** Returns the related plans of {@code plan} in position order. */
  public static CompletableFuture<List<DecidedPlan>> collectPlans(
      DecidedPlan plan, Airspace airspace, Source source) {
    return new RelatedPlans(plan, airspace, source).readRelatedPlans();
  }

  /** Adds the lower rule changes that may concern {@code plan} to its {@code related} plans. */
  public static List<DecidedPlan> addRuleChanges(
      DecidedPlan plan, List<DecidedPlan> related, Configuration configuration, Airspace airspace) {
    CellSet cells = PlanParts.listCells(plan.plan().decodePlan());
    Stream<DecidedPlan> changes =
        configuration.truncateAt(plan.position()).listVersions().stream()
            .filter(
                version -> version.edit() instanceof RuleEdit edit && mayConcernCells(edit, cells))
            .map(version ->
                new DecidedPlan(
                    PlanCodec.encodeSavedPlan(version.toPlan(), airspace),
                    version.position(),
                    Verdict.ADMITTED,
                    Evidence.EMPTY));
    return Stream.concat(related.stream(), changes)
        .sorted(Comparator.comparingLong(DecidedPlan::position))
        .toList();
  }

  private static boolean mayConcernCells(RuleEdit edit, CellSet cells) {
    return edit.defaultCapacity() != null
        || !edit.retiredCorridors().isEmpty()
        || !edit.reinstatedCorridors().isEmpty()
        || cells.stream().anyMatch(edit.defaultCells()::contains)
        || edit.capacities().stream()
            .anyMatch(entry -> cells.stream().anyMatch(entry.cells()::contains));
  }

  private CompletableFuture<List<DecidedPlan>> readRelatedPlans() {
    return source
        .readPlans(plan.replaces())
        .thenAccept(this::addRecords)
        .thenCompose(_ -> addArea(PlanParts.listCells(plan), listNetworkCorridors()))
        .thenCompose(_ -> addArea(listComponentCells(), List.of()))
        .thenCompose(_ ->
            source.readPlans(
                recordByPosition.values().stream()
                    .map(PlanRecord::getReplacedBy)
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList()))
        .thenAccept(this::addRecords)
        .thenApply(_ -> recordByPosition.values().stream().map(PlanRecord::decided).toList());
  }

  private CompletableFuture<Void> addArea(CellSet cells, List<String> corridors) {
    Window window = plan.findEnclosingWindow();
    return window == null || (cells.size() == 0 && corridors.isEmpty())
        ? CompletableFuture.allOf()
        : source
            .listAreaPlans(cells, corridors, airspace.alignWindow(window))
            .thenAccept(this::addRecords);
  }

  private void addRecords(List<PlanRecord> records) {
    records.stream()
        .filter(entry ->
            entry.getPosition() < position && entry.decided().verdict().status() == Status.ADMITTED)
        .forEach(entry -> recordByPosition.put(entry.getPosition(), entry));
  }

  private List<String> listNetworkCorridors() {
    return ownCorridorsByNetwork.keySet().stream()
        .flatMap(index -> getCorridors(index).stream())
        .map(AirspaceConfig.Corridor::name)
        .toList();
  }

  /**
   * Returns the cells of the constrained corridors that any of the clauses link to the plan's own.
   */
  private CellSet listComponentCells() {
    List<CorridorClause> clauses =
        Stream.concat(
                Stream.of(plan),
                recordByPosition.values().stream()
                    .map(entry -> entry.decided().plan().decodePlan()))
            .flatMap(this::listClauses)
            .toList();
    List<CellSet> cells = new ArrayList<>();
    ownCorridorsByNetwork.forEach((networkIndex, own) -> {
      List<CorridorClause> networkClauses =
          clauses.stream().filter(clause -> clause.networkIndex() == networkIndex).toList();
      BitSet corridors = new BitSet();
      networkClauses.forEach(clause -> corridors.or(clause.corridors()));
      corridors.and(own);
      CorridorSolver.listComponents(networkClauses).stream()
          .filter(own::intersects)
          .forEach(corridors::or);
      corridors.stream().forEach(index -> cells.add(getCorridors(networkIndex).get(index).cells()));
    });
    return CellSet.of(cells.stream().flatMapToLong(CellSet::stream).toArray());
  }

  private Stream<CorridorClause> listClauses(Plan content) {
    return content.constraints().stream()
        .filter(Constraint.CorridorConstraint.class::isInstance)
        .map(constraint -> CorridorClause.of((Constraint.CorridorConstraint) constraint, airspace));
  }

  private BitSet getOwnCorridors(int networkIndex) {
    return ownCorridorsByNetwork.computeIfAbsent(networkIndex, _ -> new BitSet());
  }

  private List<AirspaceConfig.Corridor> getCorridors(int networkIndex) {
    return airspace.getConfig().corridorNetworks().get(networkIndex).corridors();
  }
}
