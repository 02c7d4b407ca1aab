package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the capacity, noise or freeze rule for one plan. It goes through the periods in which
 * the plan reserves or caps something, lets the guard find the candidates, and passes those to a
 * {@link ResourceCheck} in {@link Conflict#REPORT_ORDER}.
 */
final class CellRuleCheck {
  /** The candidates of one bucket. {@code ownLoad} is 0 if they come from the plan's cap. */
  record CandidateArea(Area area, long ownLoad) {}

  /**
   * The candidates in the first {@code areaCount} areas that the plan reserves in one period. The
   * guard counts all lower plans, so no other resource of those areas can fail later.
   */
  record PeriodScan(int areaCount, List<CandidateArea> candidateAreas) {}

  /** The candidate cells of one lane. */
  private record Candidates(long slot, long tile, int layer, long mask, long ownLoad)
      implements Comparable<Candidates> {
    @Override
    public int compareTo(Candidates other) {
      int order = Long.compare(slot, other.slot);
      order = order != 0 ? order : Long.compare(tile, other.tile);
      order = order != 0 ? order : Integer.compare(layer, other.layer);
      return order != 0 ? order : Long.compare(other.ownLoad, ownLoad);
    }
  }

  private static final Comparator<Area> PERIOD_ORDER =
      (first, second) -> Long.compare(first.getPeriod(), second.getPeriod());

  private final ResourceIndex resources;
  private final LoadGuard guard;
  private final Evaluation evaluation;
  private final Rule rule;
  private final ResourceCheck resourceCheck;
  private final OwnCaps ownCaps;
  private final @Nullable FreezeExemptions freezeExemptions;

  /** Whether the guard has already reduced the plan's areas to their candidates. */
  private final boolean hasKnownCandidates;

  /**
   * The cost of finding the present period's candidates. A slice that resumes within the period
   * repeats that, so a suspension there follows at least as much other work.
   */
  private long periodCost;

  /** That of the present period, if it has taken several slices. */
  private @Nullable PeriodScan periodScan;

  CellRuleCheck(
      ResourceIndex resources,
      Capacities capacities,
      LoadGuard guard,
      RuleCertificates certificates,
      Evaluation evaluation,
      Rule rule) {
    this.resources = resources;
    this.guard = guard;
    this.evaluation = evaluation;
    this.rule = rule;
    resourceCheck = new ResourceCheck(resources, capacities, certificates, evaluation, rule);
    ownCaps = OwnCaps.collectCaps(evaluation.footprint, rule);
    freezeExemptions = rule == Rule.FREEZE ? new FreezeExemptions(resources, evaluation) : null;
    hasKnownCandidates = rule == Rule.CAPACITY && evaluation.capacityCandidates != null;
  }

  void checkRule() {
    long firstSlot =
        evaluation.progress.rule() == rule ? evaluation.progress.slot() : Long.MIN_VALUE;
    List<Area> areas = listReservedAreas(Tiles.getPeriod(firstSlot));
    long[] cappedPeriods = ownCaps.listPeriods(resources.reservations, firstSlot);
    int areaIndex = 0;
    int cappedIndex = 0;
    while (areaIndex < areas.size() || cappedIndex < cappedPeriods.length) {
      long cappedPeriod =
          cappedIndex < cappedPeriods.length ? cappedPeriods[cappedIndex] : Long.MAX_VALUE;
      long period =
          areaIndex < areas.size()
              ? Math.min(areas.get(areaIndex).getPeriod(), cappedPeriod)
              : cappedPeriod;
      if (evaluation.suspendIfDue(rule, Tiles.getStartSlot(period))) {
        return;
      }
      long startCost = evaluation.getRemainingCost();
      int startIndex = areaIndex;
      while (areaIndex < areas.size() && areas.get(areaIndex).getPeriod() == period) {
        areaIndex++;
      }
      List<CandidateArea> candidateAreas = new ArrayList<>();
      periodScan = period == Tiles.getPeriod(firstSlot) ? evaluation.progress.scan() : null;
      if (!scanPeriod(areas.subList(startIndex, areaIndex), candidateAreas)) {
        return;
      }
      if (period == cappedPeriod) {
        cappedIndex++;
        evaluation.addCost(ownCaps.getTileCount());
        ownCaps.visitAreas(
            resources, period, (area, caps) -> addCandidates(area, caps, 0, candidateAreas));
      }
      periodCost = startCost - evaluation.getRemainingCost();
      for (CandidateArea entry : candidateAreas) {
        periodCost += Evaluation.SCAN_COST + entry.area().getLaneCount();
      }
      checkPeriod(candidateAreas);
    }
  }

  /**
   * Adds the candidates of one period's reserved areas. Returns false if it has ended the slice,
   * because the work is the product of the areas and the constraints on them.
   */
  private boolean scanPeriod(List<Area> areas, List<CandidateArea> output) {
    int startIndex = periodScan == null ? 0 : periodScan.areaCount();
    if (periodScan != null) {
      output.addAll(periodScan.candidateAreas());
    }
    for (int index = startIndex; index < areas.size(); index++) {
      // A slice starts by copying all areas, so it does at least as much other work.
      if (index > startIndex && evaluation.getRemainingCost() < -areas.size()) {
        long startSlot = Tiles.getStartSlot(areas.get(index).getPeriod());
        Evaluation.Progress progress = evaluation.progress;
        boolean isResumed = progress.rule() == rule && progress.slot() >= startSlot;
        evaluation.suspendIfDue(
            rule,
            isResumed ? progress.slot() : startSlot,
            isResumed ? progress.cell() : 0,
            new PeriodScan(index, output));
        return false;
      }
      addReservedCandidates(areas.get(index), output);
    }
    if (periodScan != null) {
      periodScan = new PeriodScan(areas.size(), List.copyOf(output));
    }
    return true;
  }

  /** Returns the areas of cells that add to the rule's load, by rising period. */
  private List<Area> listReservedAreas(long firstPeriod) {
    if (evaluation.footprint.getLoad(rule) == 0) {
      return List.of();
    }
    List<Area> areas =
        new ArrayList<>(
            hasKnownCandidates
                ? Objects.requireNonNull(evaluation.capacityCandidates)
                : evaluation.footprint.areas());
    areas.removeIf(area -> Tiles.isCorridorTile(area.getTile()) || area.getPeriod() < firstPeriod);
    areas.sort(PERIOD_ORDER);
    return areas;
  }

  private void addReservedCandidates(Area area, List<CandidateArea> output) {
    long ownLoad = evaluation.footprint.getLoad(rule);
    if (hasKnownCandidates) {
      output.add(new CandidateArea(area, ownLoad));
    } else {
      addCandidates(area, listConstraints(area, ownLoad), ownLoad, output);
      recordPeakUnits();
    }
  }

  private void addCandidates(
      Area area, List<TileConstraint> constraints, long ownLoad, List<CandidateArea> output) {
    evaluation.addCost(Evaluation.SCAN_COST + LoadGuard.estimateCost(area, constraints));
    if (guard.findCandidates(
        rule,
        area,
        constraints,
        evaluation.isCounted ? 0 : ownLoad,
        evaluation.view.getEndPosition())) {
      output.add(new CandidateArea(guard.buildCandidateArea(area), ownLoad));
    }
  }

  private void recordPeakUnits() {
    evaluation.worstCaseUnits = Math.max(evaluation.worstCaseUnits, guard.getPeakUnits());
  }

  /**
   * The first candidate cell usually settles the plan, so the others are narrowed only after it.
   */
  private void checkPeriod(List<CandidateArea> areas) {
    if (rule != Rule.CAPACITY) {
      checkCandidates(areas, Integer.MAX_VALUE, false);
      return;
    }
    if (!isBlocked()
        && checkCandidates(areas, 1, true)
        && !isBlocked()
        && !evaluation.isComplete()) {
      checkCandidates(narrowAreas(areas, PlanView.Presence.POSSIBLE), Integer.MAX_VALUE, true);
    }
    // Once the plan must wait, all that later resources can add is that it is inadmissible.
    if (isBlocked() && !evaluation.isComplete()) {
      checkCandidates(narrowAreas(areas, PlanView.Presence.CERTAIN), Integer.MAX_VALUE, false);
    }
  }

  private boolean isBlocked() {
    return !evaluation.blockers.isEmpty();
  }

  private List<CandidateArea> narrowAreas(
      List<CandidateArea> areas, PlanView.Presence minPresence) {
    List<CandidateArea> narrowedAreas = new ArrayList<>(areas.size());
    for (CandidateArea entry : areas) {
      long startCost = evaluation.getRemainingCost();
      List<TileConstraint> constraints = listConstraints(entry.area(), entry.ownLoad());
      Area area =
          guard.narrowCandidates(
              entry.area(), constraints, entry.ownLoad(), evaluation, minPresence);
      periodCost += startCost - evaluation.getRemainingCost();
      narrowedAreas.add(new CandidateArea(area, entry.ownLoad()));
      if (entry.ownLoad() > 0) {
        recordPeakUnits();
      }
    }
    return narrowedAreas;
  }

  /** Returns what limits an area. No caller keeps the list: a period's can exceed the heap. */
  private List<TileConstraint> listConstraints(Area area, long ownLoad) {
    if (ownLoad > 0) {
      return listConstraints(
          area.getTile(), area.getUnionMask(), area.getStartSlot(), area.getEndSlot());
    }
    List<TileConstraint> caps = new ArrayList<>();
    ownCaps.addCaps(area.getTile(), caps);
    return caps;
  }

  /** Returns the other plans' constraints of the rule that overlap the slots, and the own caps. */
  private List<TileConstraint> listConstraints(long tile, long mask, long startSlot, long endSlot) {
    if (hasKnownCandidates && evaluation.isUncapped) {
      return List.of();
    }
    List<TileConstraint> constraints =
        resources.tileTable.listConstraints(tile, mask, startSlot, endSlot);
    if (!constraints.isEmpty()) {
      evaluation.addCost(constraints.size());
      constraints.removeIf(other ->
          other.rule() != rule
              || other.handle() == evaluation.handle
              || evaluation.footprint.passesFreeze(other));
    }
    ownCaps.addCaps(tile, constraints);
    return constraints;
  }

  /**
   * Checks up to {@code maxCellCount} pairs of a slot and a cell, and returns whether it left any.
   */
  private boolean checkCandidates(
      List<CandidateArea> areas, int maxCellCount, boolean stopsAtBlocker) {
    // One cell needs only the candidates of the first slot.
    long lastSlot = Long.MAX_VALUE;
    long maxSlot = Long.MIN_VALUE;
    for (int index = 0; maxCellCount == 1 && index < areas.size(); index++) {
      lastSlot = Math.min(lastSlot, areas.get(index).area().getStartSlot());
      maxSlot = Math.max(maxSlot, areas.get(index).area().getEndSlot() - 1);
    }
    List<Candidates> candidates = listCandidates(areas, lastSlot);
    int cellCount = 0;
    for (int start = 0, end = 0; start < candidates.size(); start = end) {
      Candidates first = candidates.get(start);
      long cellMask = 0;
      while (end < candidates.size()
          && candidates.get(end).slot() == first.slot()
          && candidates.get(end).tile() == first.tile()) {
        cellMask |= candidates.get(end++).mask();
      }
      while (cellMask != 0
          && evaluation.progress.rule() == rule
          && evaluation.progress.hasChecked(
              first.slot(), resources.tiles.getCell(first.tile(), cellMask))) {
        cellMask &= cellMask - 1;
      }
      List<TileConstraint> constraints =
          listConstraints(first.tile(), cellMask, first.slot(), first.slot() + 1);
      for (; cellMask != 0; cellMask &= cellMask - 1) {
        if (cellCount++ == maxCellCount
            || evaluation.isComplete()
            || (stopsAtBlocker && isBlocked())
            || (cellCount > 1 && suspendIfDue(first, cellMask))) {
          return true;
        }
        checkCell(candidates.subList(start, end), Long.lowestOneBit(cellMask), constraints);
      }
    }
    return maxSlot > lastSlot;
  }

  /** May end the slice before the lowest cell of {@code cellMask}, and returns whether it did. */
  private boolean suspendIfDue(Candidates location, long cellMask) {
    return evaluation.getRemainingCost() < -2 * periodCost
        && evaluation.suspendIfDue(
            rule, location.slot(), resources.tiles.getCell(location.tile(), cellMask), periodScan);
  }

  /** Returns the candidates up to {@code lastSlot}, inclusive. */
  private List<Candidates> listCandidates(List<CandidateArea> areas, long lastSlot) {
    List<Candidates> candidates = new ArrayList<>();
    for (CandidateArea entry : areas) {
      Area area = entry.area();
      for (int index = 0; index < area.getLaneCount(); index++) {
        long slot = area.getSlot(index);
        if (slot <= lastSlot) {
          int layer = rule == Rule.NOISE ? 0 : area.getLayer(index);
          candidates.add(
              new Candidates(slot, area.getTile(), layer, area.getMask(index), entry.ownLoad()));
        }
      }
    }
    Collections.sort(candidates);
    return candidates;
  }

  /**
   * Checks each candidate layer of one cell once. A resource that the plan reserves and that is
   * candidate under its cap is also a candidate of its reservation, which sorts first.
   */
  private void checkCell(
      List<Candidates> tileCandidates, long bit, List<TileConstraint> constraints) {
    if (freezeExemptions != null) {
      checkFrozenCell(tileCandidates, bit, constraints, freezeExemptions);
      return;
    }
    int checkedLayer = -1;
    for (Candidates entry : tileCandidates) {
      if ((entry.mask() & bit) != 0 && entry.layer() != checkedLayer && !evaluation.isComplete()) {
        checkedLayer = entry.layer();
        evaluation.addCost(Evaluation.SCAN_COST + constraints.size());
        resourceCheck.checkResource(
            new ResourceCheck.Resource(entry.slot(), entry.tile(), bit, entry.layer()),
            entry.ownLoad(),
            constraints);
      }
    }
  }

  /** The location of the freeze rule is a cell and slot, so it checks all layers at once. */
  private void checkFrozenCell(
      List<Candidates> tileCandidates,
      long bit,
      List<TileConstraint> freezes,
      FreezeExemptions exemptions) {
    long layers = 0;
    for (Candidates entry : tileCandidates) {
      layers |= (entry.mask() & bit) == 0 ? 0 : 1L << entry.layer();
    }
    Candidates first = tileCandidates.getFirst();
    ResourceCheck.Resource resource =
        new ResourceCheck.Resource(first.slot(), first.tile(), bit, 0);
    evaluation.addCost(Evaluation.SCAN_COST + freezes.size());
    resourceCheck.checkResource(
        resource, first.ownLoad(), exemptions.listBindingFreezes(resource, layers, freezes));
  }
}
