package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.AreaBuilder;
import com.nightjar.skyway.engine.index.Lanes;
import com.nightjar.skyway.engine.index.Tile;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Evaluates the capacity, noise or freeze rule for one plan. It goes through the periods in which
 * the plan reserves or caps something, lets the guard find the suspects, and passes those to a
 * {@link ResourceCheck} in {@link Conflict#REPORT_ORDER}.
 */
final class CellRuleCheck {
  /** Suspect cells of one tile. {@code isReserved} is false if they come from the plan's cap. */
  private record Suspects(long slot, long tile, int layer, long mask, boolean isReserved) {}

  private static final Comparator<Suspects> SUSPECT_ORDER =
      Comparator.comparingLong(Suspects::slot)
          .thenComparingLong(Suspects::tile)
          .thenComparingInt(Suspects::layer)
          .thenComparing(suspects -> !suspects.isReserved());

  private final EngineState state;
  private final LoadGuard guard;
  private final Evaluation evaluation;
  private final Rule rule;
  private final ResourceCheck resourceCheck;
  private final TreeMap<Long, List<Area>> areasByPeriod = new TreeMap<>();
  private final Long2ObjectHashMap<List<TileConstraint>> ownCapsByTile = new Long2ObjectHashMap<>();
  private final List<Suspects> suspects = new ArrayList<>();

  /** Whether the suspects are those of the best case, because the plan is already blocked. */
  private boolean isBestCase;

  CellRuleCheck(
      EngineState state,
      LoadGuard guard,
      RuleCertificates certificates,
      Evaluation evaluation,
      Rule rule) {
    this.state = state;
    this.guard = guard;
    this.evaluation = evaluation;
    this.rule = rule;
    resourceCheck = new ResourceCheck(state, certificates, evaluation, rule);
  }

  void checkRule() {
    if (evaluation.footprint.getLoad(rule) > 0) {
      for (Area area : evaluation.footprint.areas()) {
        if (!Tiles.isCorridorTile(area.getTile())) {
          areasByPeriod.computeIfAbsent(area.getPeriod(), _ -> new ArrayList<>()).add(area);
        }
      }
    }
    long[] cappedTiles = addOwnCaps();
    for (Map.Entry<Long, List<Area>> entry : areasByPeriod.entrySet()) {
      boolean wasBlocked = isBlocked();
      checkPeriod(entry.getKey(), entry.getValue(), cappedTiles);
      if (!wasBlocked && isBlocked() && !evaluation.isComplete()) {
        checkPeriod(entry.getKey(), entry.getValue(), cappedTiles);
      }
      if (evaluation.isComplete()) {
        return;
      }
    }
  }

  /** Once the plan must wait, all that later resources can add is that it is doomed. */
  private boolean isBlocked() {
    return !evaluation.blockers.isEmpty();
  }

  /** Checks the suspects of a period. It stops early if the plan becomes blocked. */
  private void checkPeriod(long period, List<Area> areas, long[] cappedTiles) {
    suspects.clear();
    isBestCase = isBlocked();
    for (Area area : areas) {
      addSuspects(
          area,
          listConstraints(
              area.getTile(), area.getUnionMask(), area.getStartSlot(), area.getEndSlot()),
          true);
      evaluation.worstCaseUnits = Math.max(evaluation.worstCaseUnits, guard.getPeakUnits());
    }
    addCappedSuspects(period, cappedTiles);
    checkSuspects();
  }

  private boolean isPeriodDone() {
    return evaluation.isComplete() || isBestCase != isBlocked();
  }

  /** Adds the occupied periods under the plan's caps, and returns the sorted tiles of the caps. */
  private long[] addOwnCaps() {
    long startSlot = Long.MAX_VALUE;
    long endSlot = Long.MIN_VALUE;
    for (TileConstraint cap : evaluation.footprint.constraints()) {
      if (cap.rule() == rule && rule != Rule.FREEZE) {
        ownCapsByTile.computeIfAbsent(cap.tile(), (long _) -> new ArrayList<>(1)).add(cap);
        startSlot = Math.min(startSlot, cap.startSlot());
        endSlot = Math.max(endSlot, cap.endSlot());
      }
    }
    if (ownCapsByTile.isEmpty()) {
      return new long[0];
    }
    for (long period : state.reservations.listPeriods(startSlot, endSlot)) {
      areasByPeriod.putIfAbsent(period, List.of());
    }
    return ownCapsByTile.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  private void addCappedSuspects(long period, long[] cappedTiles) {
    state.reservations.visitBuckets(
        period,
        cappedTiles,
        (tile, band) -> {
          List<TileConstraint> caps = Objects.requireNonNull(ownCapsByTile.get(tile));
          AreaBuilder builder = state.areaBuilder.startArea(tile, band, period);
          for (TileConstraint cap : caps) {
            // One layer names a cell for the noise guard, which reads all of them.
            long layerMask =
                rule == Rule.CAPACITY ? cap.layerMask() : 1L << Lanes.getLayer(band, 0);
            builder.addResources(cap.mask(), layerMask, cap.startSlot(), cap.endSlot());
          }
          addSuspects(builder.buildArea(), caps, false);
        });
  }

  private void addSuspects(Area area, List<TileConstraint> constraints, boolean isReserved) {
    Tile tile = state.tileTable.getTile(area.getTile());
    long ownLoad = isReserved ? evaluation.footprint.getLoad(rule) : 0;
    if (!guard.findSuspects(rule, area, tile, constraints, evaluation.isCounted ? 0 : ownLoad)) {
      return;
    }
    if (rule == Rule.CAPACITY) {
      PlanView.Presence minPresence =
          isBestCase ? PlanView.Presence.CERTAIN : PlanView.Presence.POSSIBLE;
      guard.narrowSuspects(area, tile, constraints, ownLoad, evaluation.view, minPresence);
    }
    for (int index = 0; index < area.getLaneCount(); index++) {
      long mask = guard.getSuspectMask(index);
      if (mask != 0) {
        int layer = rule == Rule.CAPACITY ? area.getLayer(index) : 0;
        suspects.add(new Suspects(area.getSlot(index), area.getTile(), layer, mask, isReserved));
      }
    }
  }

  /** Returns the other plans' constraints of the rule that overlap the slots, and the own caps. */
  private List<TileConstraint> listConstraints(long tile, long mask, long startSlot, long endSlot) {
    List<TileConstraint> constraints =
        state.tileTable.listConstraints(tile, mask, startSlot, endSlot);
    constraints.removeIf(other -> other.rule() != rule || other.handle() == evaluation.handle);
    List<TileConstraint> ownCaps = ownCapsByTile.get(tile);
    if (ownCaps != null) {
      constraints.addAll(ownCaps);
    }
    return constraints;
  }

  private void checkSuspects() {
    suspects.sort(SUSPECT_ORDER);
    for (int start = 0, end = 0; start < suspects.size() && !isPeriodDone(); start = end) {
      Suspects first = suspects.get(start);
      long cellMask = 0;
      while (end < suspects.size()
          && suspects.get(end).slot() == first.slot()
          && suspects.get(end).tile() == first.tile()) {
        cellMask |= suspects.get(end++).mask();
      }
      List<TileConstraint> constraints =
          listConstraints(first.tile(), cellMask, first.slot(), first.slot() + 1);
      for (; cellMask != 0; cellMask &= cellMask - 1) {
        checkCell(suspects.subList(start, end), Long.lowestOneBit(cellMask), constraints);
      }
    }
  }

  /**
   * Checks each suspect layer of one cell once. A resource that the plan reserves and that is
   * suspect under its cap is also a suspect of its reservation, which sorts first.
   */
  private void checkCell(List<Suspects> tileSuspects, long bit, List<TileConstraint> constraints) {
    int checkedLayer = -1;
    for (Suspects entry : tileSuspects) {
      if ((entry.mask() & bit) != 0 && entry.layer() != checkedLayer && !isPeriodDone()) {
        checkedLayer = entry.layer();
        long ownLoad = entry.isReserved() ? evaluation.footprint.getLoad(rule) : 0;
        resourceCheck.checkResource(
            new ResourceCheck.Resource(entry.slot(), entry.tile(), bit, entry.layer()),
            ownLoad,
            constraints);
      }
    }
  }
}
