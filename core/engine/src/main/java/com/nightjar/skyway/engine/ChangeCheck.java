package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.OverloadFinder.Overload;
import com.nightjar.skyway.engine.index.LayerSlots;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Evaluates a change of the configuration: its base version, and then whether the active plans
 * satisfy its rules.
 */
final class ChangeCheck {

  private static final Comparator<Overload> CELL_ORDER =
      Comparator.comparingLong(Overload::tile)
          .thenComparingLong(Overload::bit)
          .thenComparingInt(Overload::band);

  private final ResourceIndex resources;
  private final ChangeLog changes;
  private final Evaluation evaluation;
  private final RuleChange change;
  private final OverloadFinder finder;
  private final ResourceCheck resourceCheck;

  private ChangeCheck(
      ResourceIndex resources,
      Capacities capacities,
      ChangeLog changes,
      RuleCertificates certificates,
      Evaluation evaluation,
      RuleChange change) {
    this.resources = resources;
    this.changes = changes;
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
    List<TileConstraint> clauses = finder.listRetiredClauses();
    clauses.sort(
        Comparator.comparing(this::createConflict, Conflict.REPORT_ORDER)
            .thenComparingLong(clause -> evaluation.view.getPosition(clause.handle())));
    for (int index = 0; index < clauses.size() && !isStopped(); index++) {
      TileConstraint clause = clauses.get(index);
      PlanView.Presence presence = evaluation.view.getPresence(clause.handle());
      if (presence == PlanView.Presence.CERTAIN) {
        evaluation.reportFailure(() -> createConflict(clause));
      } else if (presence == PlanView.Presence.POSSIBLE) {
        evaluation.reportBlocker(evaluation.view.getBlocker());
      }
    }
  }

  private Conflict createConflict(TileConstraint clause) {
    return Conflict.createCorridor(
        Math.max(clause.startSlot(), change.getStartSlot()),
        Tiles.getNetworkIndex(clause.tile()),
        List.of(evaluation.view.getId(clause.handle())));
  }

  private boolean isStopped() {
    return evaluation.isComplete() || !evaluation.blockers.isEmpty();
  }
}
