package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.CapacityTable;
import com.nightjar.skyway.engine.index.EntryCursor;
import com.nightjar.skyway.engine.index.LayerSlots;
import com.nightjar.skyway.engine.index.LoadCounters;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.engine.index.TileTable;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.engine.index.UnitCounter;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The guard of the class certificates. It finds the <em>candidate</em> resources of an area: those
 * at which a rule fails if everything in the index counts. That is a superset of the plans that can
 * be active, so the rule holds at every other resource.
 */
final class LoadGuard {
  private static final Rule[] RULES = Rule.values();
  // The entries that narrowCandidates may scan: more for each candidate, whose own scan it saves.
  private static final int MIN_NARROWED_ENTRY_COUNT = 256;

  private static final int NARROWED_ENTRIES_PER_CANDIDATE = 16;

  private final UnitCounter unitCounter = new UnitCounter();
  private final ResourceIndex resources;
  private final Capacities capacities;
  private final ChangeLog changes;
  private final RuleCertificates certificates;
  private final boolean isCapacityOrdered;

  /** By the index of a lane in the last area. */
  private final long[] candidateMasks = new long[LayerSlots.LANE_COUNT];

  /** By slot offset and cell. */
  private final long[] energies = new long[Tiles.PERIOD_SLOT_COUNT * Long.SIZE];

  private boolean hasCandidate;
  private long peakUnits;

  /** The position of the examined plan, whose capacities apply. */
  private long position;

  LoadGuard(
      ResourceIndex resources,
      Capacities capacities,
      ChangeLog changes,
      RuleCertificates certificates) {
    this.resources = resources;
    this.capacities = capacities;
    this.changes = changes;
    this.certificates = certificates;
    isCapacityOrdered = certificates.getPolicy(Rule.CAPACITY) == RuleCertificates.Policy.ORDER;
  }

  static int getRuleBit(Rule rule) {
    return 1 << rule.ordinal();
  }

  /**
   * Evaluates the guard of every rule on an area of {@code attempt} that was just indexed.
   *
   * @param maxUnits an upper bound on the units in each resource of the area
   * @return the result of {@link #estimateCost}
   */
  long checkArea(TrackedAttempt attempt, TileFootprint footprint, Area area, long maxUnits) {
    boolean isMarked = (resources.reservations.getLastConstrainedMask() & area.getUnionMask()) != 0;
    long safeUnits = isMarked ? TileTable.NO_SAFE_UNITS : resources.tileTable.getSafeUnits(area);
    if (Tiles.isCorridorTile(area.getTile())) {
      if (safeUnits == TileTable.NO_SAFE_UNITS
          && (attempt.candidateRuleMask & getRuleBit(Rule.CORRIDOR)) == 0
          && resources.tileTable.getClauses().hasClause(area)) {
        attempt.candidateRuleMask |= getRuleBit(Rule.CORRIDOR);
      }
      return 0;
    }
    position = attempt.position;
    if (safeUnits == TileTable.NO_SAFE_UNITS || isCapacityOrdered) {
      return checkRules(attempt, footprint, area, maxUnits);
    }
    if (!isTableExact(area)) {
      safeUnits = getMinCapacity(area);
    }
    if (maxUnits > safeUnits) {
      checkCapacities(attempt, area, maxUnits, safeUnits);
    } else {
      attempt.worstCaseUnits = Math.max(attempt.worstCaseUnits, maxUnits);
    }
    return 0;
  }

  /** Returns the cost of comparing each lane with each constraint, as in {@link Evaluation}. */
  static long estimateCost(Area area, List<TileConstraint> constraints) {
    return (long) area.getLaneCount() * constraints.size();
  }

  /** Checks an area without constraints, whose bound {@code maxUnits} exceeds {@code safeUnits}. */
  private void checkCapacities(TrackedAttempt attempt, Area area, long maxUnits, long safeUnits) {
    CapacityTable table = resources.tileTable.getCapacities();
    long descriptor = table.findDescriptor(area.getTile());
    int hub = CapacityTable.getHub(descriptor);
    boolean isTableExact = isTableExact(area);
    if (isTableExact && resources.reservations.findLastLaneBound(area, hub) <= safeUnits) {
      attempt.worstCaseUnits = Math.max(attempt.worstCaseUnits, maxUnits);
      return;
    }
    LoadCounters counters = resources.reservations.readLastCounters(area, hub);
    clearCandidates();
    peakUnits = resources.reservations.isLastBoundExact() ? maxUnits : counters.findMaximum(area);
    // Only in a tile with a hub does a load above safeUnits usually fit.
    if (peakUnits > safeUnits
        && (!isTableExact
            || hub == CapacityTable.NO_HUB
            || counters.hasOverload(area, table, CapacityTable.getOffset(descriptor)))) {
      addCapacityCandidates(counters, area, List.of(), 0);
    }
    recordCapacityResult(attempt, area);
  }

  private void recordCapacityResult(TrackedAttempt attempt, Area area) {
    attempt.worstCaseUnits = Math.max(attempt.worstCaseUnits, peakUnits);
    if (hasCandidate) {
      attempt.candidateRuleMask |= getRuleBit(Rule.CAPACITY);
      attempt.addCapacityCandidates(buildCandidateArea(area));
    }
  }

  private long checkRules(
      TrackedAttempt attempt, TileFootprint footprint, Area area, long maxUnits) {
    List<TileConstraint> constraints =
        resources.tileTable.listConstraints(
            area.getTile(), area.getUnionMask(), area.getStartSlot(), area.getEndSlot());
    int ruleMask = 0;
    long safeUnits = getMinCapacity(area);
    for (int index = 0; index < constraints.size(); index++) {
      TileConstraint constraint = constraints.get(index);
      if (constraint.rule() == Rule.CAPACITY) {
        safeUnits = Math.min(safeUnits, constraint.limit());
        attempt.overlapsCapacityCap = true;
      } else if (!footprint.passesFreeze(constraint)) {
        ruleMask |= getRuleBit(constraint.rule());
      }
    }
    if (maxUnits > safeUnits || isCapacityOrdered) {
      findCandidates(Rule.CAPACITY, area, constraints, 0, position);
      recordCapacityResult(attempt, area);
    } else {
      attempt.worstCaseUnits = Math.max(attempt.worstCaseUnits, maxUnits);
    }
    for (int rest = ruleMask & ~attempt.candidateRuleMask; rest != 0; rest &= rest - 1) {
      Rule rule = RULES[Integer.numberOfTrailingZeros(rest)];
      if (footprint.getLoad(rule) > 0 && findCandidates(rule, area, constraints, 0, position)) {
        attempt.candidateRuleMask |= getRuleBit(rule);
      }
    }
    return estimateCost(area, constraints);
  }

  /**
   * Finds the candidates of {@code rule} in {@code area}, for {@link #buildCandidateArea}.
   *
   * @param extraLoad a load on the whole area that the index does not hold
   * @return whether there is a candidate
   */
  boolean findCandidates(
      Rule rule, Area area, List<TileConstraint> constraints, long extraLoad, long planPosition) {
    position = planPosition;
    clearCandidates();
    peakUnits = 0;
    boolean isOrdered = certificates.getPolicy(rule) == RuleCertificates.Policy.ORDER;
    if (rule == Rule.CAPACITY && isOrdered) {
      for (int index = 0; index < area.getLaneCount(); index++) {
        addCandidates(index, area.getMask(index));
      }
    } else if (rule == Rule.CAPACITY) {
      findCapacityCandidates(
          resources.reservations.readCounters(area), area, constraints, extraLoad);
    } else {
      // Counters say nothing about a freeze or a corridor clause, so every overlap is a candidate.
      addOverlaps(rule, area, constraints);
      if (rule == Rule.NOISE && hasCandidate && !isOrdered) {
        clearCandidates();
        findNoiseCandidates(area, constraints, extraLoad);
      }
    }
    return hasCandidate;
  }

  /** Returns the candidates of {@code area}, which is the last that was examined. */
  Area buildCandidateArea(Area area) {
    return resources.areaBuilder.buildSubset(area, candidateMasks);
  }

  /** Returns an upper bound on the units of the last area's resources that are not candidates. */
  long getPeakUnits() {
    return peakUnits;
  }

  /**
   * Returns those of the capacity {@code candidates} that remain if only the lower plans count that
   * are at least as present as {@code minPresence}. One scan then replaces a scan for each
   * resource. It returns all if the plans are so many that those scans stop sooner.
   *
   * @param ownUnits the evaluated plan's load on the area
   */
  Area narrowCandidates(
      Area candidates,
      List<TileConstraint> constraints,
      long ownUnits,
      Evaluation evaluation,
      PlanView.Presence minPresence) {
    PlanView view = evaluation.view;
    position = view.getEndPosition();
    peakUnits = 0;
    if (isCapacityOrdered) {
      return candidates;
    }
    long candidateCount =
        (long) candidates.getLaneCount() * Long.bitCount(candidates.getUnionMask());
    long maxEntryCount =
        Math.max(MIN_NARROWED_ENTRY_COUNT, NARROWED_ENTRIES_PER_CANDIDATE * candidateCount);
    unitCounter.startArea(candidates);
    EntryCursor entry = resources.reservations.openCursor(candidates);
    for (int count = 0; entry.advanceEntry() && !view.isAbove(entry.getHandle()); count++) {
      if (count == maxEntryCount) {
        return candidates;
      }
      evaluation.addCost(1);
      if (certificates.getPresence(Rule.CAPACITY, view, entry.getHandle()).compareTo(minPresence)
          >= 0) {
        unitCounter.addEntry(entry);
      }
    }
    clearCandidates();
    findCapacityCandidates(unitCounter.getCounters(), candidates, constraints, ownUnits);
    return buildCandidateArea(candidates);
  }

  private void findCapacityCandidates(
      LoadCounters counters, Area area, List<TileConstraint> constraints, long extraUnits) {

    peakUnits = counters.findMaximum(area) + extraUnits;
    addCapacityCandidates(counters, area, constraints, extraUnits);
  }

  /** Adds the candidates of an area whose highest load is {@link #peakUnits}. */
  private void addCapacityCandidates(
      LoadCounters counters, Area area, List<TileConstraint> constraints, long extraUnits) {

    CapacityTable table = resources.tileTable.getCapacities();
    int tileOffset = table.findOffset(area.getTile());
    long maxCapacity = 0;
    boolean isTableExact = isTableExact(area);
    for (long rest = area.getUnionMask(); rest != 0; rest &= rest - 1) {
      long capacity =
          isTableExact
              ? table.getCapacity(tileOffset, rest)
              : capacities.getMinCapacity(area, Long.lowestOneBit(rest), position);
      maxCapacity = Math.max(maxCapacity, capacity);
      addOverloads(area, rest, counters.findLanesAbove(rest, capacity - extraUnits));
    }
    for (int index = 0; index < constraints.size(); index++) {
      TileConstraint cap = constraints.get(index);
      if (cap.rule() == Rule.CAPACITY && cap.limit() < peakUnits) {
        long lanes = cap.getLanes(area.getBand(), area.getPeriod());
        for (long rest = area.getUnionMask() & cap.mask(); rest != 0; rest &= rest - 1) {
          addOverloads(area, rest, lanes & counters.findLanesAbove(rest, cap.limit() - extraUnits));
        }
      }
    }
    peakUnits = Math.min(peakUnits, maxCapacity);
  }

  private boolean isTableExact(Area area) {
    return changes.isTableExact(area.getStartSlot(), position);
  }

  private long getMinCapacity(Area area) {
    return isTableExact(area)
        ? resources.tileTable.getCapacities().getMinCapacity(area.getTile())
        : capacities.getMinCapacity(area, area.getUnionMask(), position);
  }

  /** Adds the cell of the lowest bit of {@code mask} where the area has it in {@code lanes}. */
  private void addOverloads(Area area, long mask, long lanes) {
    for (long rest = lanes & area.getLanes(); rest != 0; rest &= rest - 1) {
      int index = area.getLaneIndex(Long.numberOfTrailingZeros(rest));
      addCandidates(index, area.getMask(index) & Long.lowestOneBit(mask));
    }
  }

  private void addOverlaps(Rule rule, Area area, List<TileConstraint> constraints) {
    for (TileConstraint constraint : constraints) {
      for (int index = 0; constraint.rule() == rule && index < area.getLaneCount(); index++) {
        addCandidates(index, getOverlap(area, index, constraint));
      }
    }
  }

  /** Compares the caps with the whole tile's energy first, and with each cell's only if needed. */
  private void findNoiseCandidates(Area area, List<TileConstraint> constraints, long extraEnergy) {
    List<TileConstraint> caps = new ArrayList<>(constraints);
    caps.removeIf(cap -> cap.rule() != Rule.NOISE);
    long headroom = Long.MAX_VALUE;
    for (TileConstraint cap : caps) {
      headroom = Math.min(headroom, cap.limit() - extraEnergy);
    }
    for (int band = 0; band < resources.reservations.getBandCount() && headroom >= 0; band++) {
      headroom -= resources.reservations.getTotalEnergy(area.getTile(), band, area.getPeriod());
    }
    if (headroom >= 0) {
      return;
    }
    sumEnergies(area);
    for (TileConstraint cap : caps) {
      for (int index = 0; index < area.getLaneCount(); index++) {
        for (long rest = getOverlap(area, index, cap); rest != 0; rest &= rest - 1) {
          long energy = energies[getEnergyIndex(area.getLane(index), rest)] + extraEnergy;
          addCandidates(index, energy > cap.limit() ? Long.lowestOneBit(rest) : 0);
        }
      }
    }
  }

  /** Sums the entries of all layers. A plan in several layers of a cell counts several times. */
  private void sumEnergies(Area area) {
    long startSlot = Tiles.getStartSlot(area.getPeriod());
    Arrays.fill(
        energies,
        (int) (area.getStartSlot() - startSlot) * Long.SIZE,
        (int) (area.getEndSlot() - startSlot) * Long.SIZE,
        0);
    for (int band = 0; band < resources.reservations.getBandCount(); band++) {
      EntryCursor entry =
          resources.reservations.openUnpurgedCursor(
              resources.createArea(
                  area.getTile(),
                  band,
                  area.getPeriod(),
                  area.getUnionMask(),
                  -1L,
                  area.getStartSlot(),
                  area.getEndSlot()));
      while (entry.advanceEntry()) {
        for (long rest = entry.getMask(); rest != 0; rest &= rest - 1) {
          int index = getEnergyIndex(entry.getLane(), rest);
          energies[index] = Math.min(energies[index] + entry.getEnergy(), Long.MAX_VALUE / 2);
        }
      }
    }
  }

  private static int getEnergyIndex(int lane, long mask) {
    return LayerSlots.getSlotOffset(lane) * Long.SIZE + Long.numberOfTrailingZeros(mask);
  }

  private static long getOverlap(Area area, int index, TileConstraint constraint) {
    return area.getMask(index) & constraint.getMask(area.getSlot(index), area.getLayer(index));
  }

  private void addCandidates(int index, long mask) {
    candidateMasks[index] |= mask;
    hasCandidate |= mask != 0;
  }

  private void clearCandidates() {
    if (hasCandidate) {
      Arrays.fill(candidateMasks, 0);
      hasCandidate = false;
    }
  }
}
