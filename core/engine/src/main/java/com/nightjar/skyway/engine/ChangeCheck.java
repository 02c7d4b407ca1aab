package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.OverloadFinder.Overload;
import com.nightjar.skyway.engine.index.ClauseIndex;
import com.nightjar.skyway.engine.index.LayerSlots;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a change of the configuration: its base version, and then whether the active plans
 * satisfy its rules.
 */
final class ChangeCheck {

  /** A clause on a retired corridor, and the first slot in which it breaks the new rules. */
  private record RetiredClause(long slot, int networkIndex, long position, int handle) {}

  private static final Comparator<RetiredClause> CLAUSE_ORDER =
      Comparator.comparingLong(RetiredClause::slot)
          .thenComparingInt(RetiredClause::networkIndex)
          .thenComparingLong(RetiredClause::position);

  private static final Comparator<Overload> CELL_ORDER =
      Comparator.comparingLong(Overload::tile)
          .thenComparingLong(Overload::bit)
          .thenComparingInt(Overload::band);

  private final ResourceIndex resources;
  private final Evaluation evaluation;
  private final RuleChange change;
  private final OverloadFinder finder;
  private final ResourceCheck resourceCheck;

  /** The first in {@link #CLAUSE_ORDER} of the clauses that may be active. */
  private @Nullable RetiredClause firstClause;

  private ChangeCheck(
      ResourceIndex resources,
      Capacities capacities,
      ChangeLog changes,
      RuleCertificates certificates,
      Evaluation evaluation,
      RuleChange change) {
    this.resources = resources;
    this.evaluation = evaluation;
    this.change = change;
    finder = new OverloadFinder(resources, changes, change);
    resourceCheck =
        new ResourceCheck(resources, capacities, certificates, evaluation, Rule.CAPACITY);
  }

  static void checkChange(
      ResourceIndex resources,
      Capacities capacities,
      ChangeLog changes,
      RuleCertificates certificates,
      Evaluation evaluation,
      ConfigurationChange change) {
    long position = evaluation.view.getEndPosition();
    TrackedAttempt first = changes.findFirstPendingAttempt();
    if (first != null && first.position < position) {
      evaluation.reportBlocker(first);
      return;
    }
    Conflict conflict =
        changes.getConfiguration().truncateAt(position - 1).findVersionConflict(change);
    if (conflict != null) {
      evaluation.reportFailure(() -> conflict);
      return;
    }
    RuleChange ruleChange =
        RuleChange.findChange(evaluation.footprint.options(), position, resources.airspace);
    if (ruleChange != null) {
      ChangeCheck check =
          new ChangeCheck(resources, capacities, changes, certificates, evaluation, ruleChange);
      check.checkCapacities();
      check.checkRetirements();
    }
  }

  private void checkCapacities() {
    long firstSlot = Math.max(change.getStartSlot(), evaluation.progress.slot());
    // Each slice starts by indexing the cells, so it does at least as much other work.
    evaluation.addCost(-change.getCells().size());
    for (long period : resources.reservations.listPeriods(firstSlot, Long.MAX_VALUE)) {
      if (isStopped() || evaluation.suspendIfDue(Rule.CAPACITY, Tiles.getStartSlot(period))) {
        return;
      }
      List<Overload> overloads = listOverloads(period);
      long endSlot = Tiles.getStartSlot(period + 1);
      for (long slot = Math.max(firstSlot, Tiles.getStartSlot(period)); slot < endSlot; slot++) {
        for (int index = 0; index < overloads.size() && !isStopped(); index++) {
          checkCell(overloads.get(index), slot);
        }
      }
    }
  }

  private List<Overload> listOverloads(long period) {
    List<Overload> overloads = new ArrayList<>();
    for (OverloadFinder.Bucket bucket : finder.listBuckets(period)) {
      evaluation.addCost(Evaluation.SCAN_COST);
      finder.addOverloads(bucket, overloads);
    }
    evaluation.addCost(Evaluation.SCAN_COST);
    overloads.sort(CELL_ORDER);
    return overloads;
  }

  private void checkCell(Overload overload, long slot) {
    for (long rest = overload.lanes(); rest != 0 && !isStopped(); rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      if (LayerSlots.getSlotOffset(lane) != Tiles.getSlotOffset(slot)) {
        continue;
      }
      int layer = LayerSlots.getLayer(overload.band(), lane);
      evaluation.addCost(Evaluation.SCAN_COST);
      resourceCheck.checkCapacity(
          new ResourceCheck.Resource(slot, overload.tile(), overload.bit(), layer),
          finder.getLoweredCapacity(overload.tile(), overload.bit(), slot));
    }
  }

  /** Reports the first slot in which an active constraint names a retired corridor. */
  private void checkRetirements() {
    if (isStopped()) {
      return;
    }
    for (String name : change.getEdit().retiredCorridors()) {
      Airspace.CorridorIndex corridor = resources.airspace.getCorridor(name);
      finder.visitRetiredClauses(
          corridor, address -> recordClause(corridor.networkIndex(), address));
    }
    RetiredClause clause = firstClause;
    if (clause == null) {
      return;
    }
    if (evaluation.view.getPresence(clause.handle()) == PlanView.Presence.CERTAIN) {
      evaluation.reportFailure(() ->
          Conflict.createCorridor(
              clause.slot(),
              clause.networkIndex(),
              List.of(evaluation.view.getId(clause.handle()))));
    } else {
      evaluation.reportBlocker(evaluation.view.getBlocker());
    }
  }

  private void recordClause(int networkIndex, int address) {
    ClauseIndex clauses = resources.tileTable.getClauses();
    int handle = clauses.getHandle(address);
    long slot = Math.max(clauses.getStartSlot(address), change.getStartSlot());
    if ((firstClause == null || slot <= firstClause.slot())
        && evaluation.view.getPresence(handle) != PlanView.Presence.ABSENT) {
      RetiredClause clause =
          new RetiredClause(slot, networkIndex, evaluation.view.getPosition(handle), handle);
      if (firstClause == null || CLAUSE_ORDER.compare(clause, firstClause) < 0) {
        firstClause = clause;
      }
    }
  }

  private boolean isStopped() {
    return evaluation.isComplete() || !evaluation.blockers.isEmpty();
  }
}
