package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.LayerSlots;
import com.nightjar.skyway.engine.index.LoadCounters;
import com.nightjar.skyway.engine.index.ReservationIndex;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleChange;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Evaluates a change of the configuration: its base version, and then whether the active plans
 * satisfy its rules.
 */
final class ChangeCheck {
  /** The lanes of one cell and band in which all indexed plans together exceed the new capacity. */
  private record Overload(long tile, long bit, int band, long lanes) {}

  private static final Comparator<Overload> CELL_ORDER =
      Comparator.comparingLong(Overload::tile)
          .thenComparingLong(Overload::bit)
          .thenComparingInt(Overload::band);

  private final EngineState state;
  private final Evaluation evaluation;
  private final RuleChange change;
  private final AirspaceRules rules;
  private final ResourceCheck resourceCheck;
  private final Long2LongHashMap maskByTile;

  private ChangeCheck(
      EngineState state, RuleCertificates certificates, Evaluation evaluation, RuleChange change) {
    this.state = state;
    this.evaluation = evaluation;
    this.change = change;
    rules = state.changes.getRules();
    resourceCheck = new ResourceCheck(state, certificates, evaluation, Rule.CAPACITY);
    maskByTile = state.tiles.groupCells(change.getCells());
  }

  static void checkChange(
      EngineState state,
      RuleCertificates certificates,
      Evaluation evaluation,
      ConfigurationChange change) {
    long position = evaluation.view.getEndPosition();
    TrackedAttempt first = state.changes.findFirstPendingAttempt();
    if (first != null && first.position < position) {
      evaluation.reportBlocker(first);
      return;
    }
    Conflict conflict =
        state.changes.getConfiguration().truncateAt(position - 1).findVersionConflict(change);
    if (conflict != null) {
      evaluation.reportFailure(() -> conflict);
      return;
    }
    RuleChange ruleChange =
        RuleChange.findChange(evaluation.footprint.options(), position, state.airspace);
    if (ruleChange != null) {
      ChangeCheck check = new ChangeCheck(state, certificates, evaluation, ruleChange);
      check.checkCapacities();
      check.checkRetirements();
    }
  }

  private void checkCapacities() {
    long firstSlot = Math.max(change.getStartSlot(), evaluation.progress.slot());
    // Each slice starts by indexing the cells, so it does at least as much other work.
    evaluation.addCost(-change.getCells().size());
    for (long period : state.reservations.listPeriods(firstSlot, Long.MAX_VALUE)) {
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
    ReservationIndex.BucketVisitor visitor =
        (tile, band) -> addOverloads(tile, band, period, overloads);
    if (change.getEdit().defaultCapacity() == null) {
      long[] tiles = maskByTile.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
      evaluation.addCost(tiles.length);
      state.reservations.visitBuckets(period, tiles, visitor);
    } else {
      state.reservations.visitCellBuckets(period, visitor);
    }
    overloads.sort(CELL_ORDER);
    return overloads;
  }

  private void addOverloads(long tile, int band, long period, List<Overload> overloads) {
    Long defaultCapacity = change.getEdit().defaultCapacity();
    long mask =
        defaultCapacity != null
                && state.reservations.getMaxUnits(tile, band, period) > defaultCapacity
            ? state.tiles.getAllCellsMask()
            : maskByTile.get(tile);
    evaluation.addCost(mask == 0 ? 1 : Evaluation.SCAN_COST);
    if (mask == 0) {
      return;
    }
    long startSlot = Math.max(change.getStartSlot(), Tiles.getStartSlot(period));
    long endSlot = Tiles.getStartSlot(period + 1);
    Area area = state.createArea(tile, band, period, mask, -1L, startSlot, endSlot);
    LoadCounters counters = state.reservations.readCounters(area);
    for (long rest = counters.findUsedResources(mask, area.getLanes());
        rest != 0;
        rest &= rest - 1) {
      long cell = state.tiles.getCell(tile, rest);
      long capacity = Long.MAX_VALUE;
      for (long slot = startSlot; slot < endSlot; slot = rules.findNextStartSlot(slot)) {
        capacity = Math.min(capacity, getLoweredCapacity(cell, slot));
      }
      long lanes = counters.findLanesAbove(rest, capacity) & area.getLanes();
      if (lanes != 0) {
        overloads.add(new Overload(tile, Long.lowestOneBit(rest), band, lanes));
      }
    }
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
          getLoweredCapacity(state.tiles.getCell(overload.tile(), overload.bit()), slot));
    }
  }

  /** The active plans fit the old capacity, so only a lower one is a limit. */
  private long getLoweredCapacity(long cell, long slot) {
    long capacity = change.getNewCapacity(rules, cell, slot);
    return capacity < rules.getCapacity(cell, slot, change.getPosition())
        ? capacity
        : Long.MAX_VALUE;
  }

  /** Reports the first slot in which an active constraint names a retired corridor. */
  private void checkRetirements() {
    List<TileConstraint> clauses = new ArrayList<>();
    for (String name : change.getEdit().retiredCorridors()) {
      Airspace.CorridorIndex corridor = state.airspace.getCorridor(name);
      clauses.addAll(
          state.tileTable.listConstraints(
              Tiles.getCorridorTile(corridor.networkIndex(), corridor.corridorIndex()),
              Tiles.getCorridorBit(corridor.corridorIndex()),
              change.getStartSlot(),
              state.airspace.getEndSlot(Window.OPEN_END_SECONDS)));
    }
    clauses.sort(
        Comparator.comparing(this::createConflict, Conflict.REPORT_ORDER)
            .thenComparingLong(clause -> state.plans.getPosition(clause.handle())));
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
        List.of(state.plans.getId(clause.handle())));
  }

  private boolean isStopped() {
    return evaluation.isComplete() || !evaluation.blockers.isEmpty();
  }
}
