package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.EntryCursor;
import com.nightjar.skyway.engine.index.SlicedCounters;
import com.nightjar.skyway.engine.index.Tile;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The guard of the class certificates. It finds the <em>suspect</em> resources of an area: those at
 * which a rule fails if everything in the index counts. That is a superset of the plans that can be
 * active, so the rule holds at every other resource. It reads no plan's row.
 */
final class LoadGuard {
  private static final Rule[] RULES = Rule.values();

  private final EngineState state;
  private final RuleCertificates certificates;
  private final int layerCount;
  private final List<TileConstraint> overlappingConstraints = new ArrayList<>();
  private final long[] suspectMasks = new long[Tiles.PERIOD_SLOT_COUNT];
  private final long[] energies = new long[Tiles.PERIOD_SLOT_COUNT * Long.SIZE];
  private int suspectSlotMask;
  private long peakUnits;

  LoadGuard(EngineState state, RuleCertificates certificates) {
    this.state = state;
    this.certificates = certificates;
    layerCount = state.airspace.getConfig().layerCount();
  }

  static int getRuleBit(Rule rule) {
    return 1 << rule.ordinal();
  }

  /** Evaluates the guard of every rule on an area of {@code attempt} that was just indexed. */
  void checkArea(TrackedAttempt attempt, TileFootprint footprint, Area area) {
    Tile tile = state.tileTable.getTile(area.getTile());
    overlappingConstraints.clear();
    tile.collectConstraints(
        area.getStartSlot(), area.getEndSlot(), area.getUnionMask(), overlappingConstraints);
    int ruleMask = Tiles.isCorridorTile(area.getTile()) ? 0 : getRuleBit(Rule.CAPACITY);
    for (int index = 0; index < overlappingConstraints.size(); index++) {
      ruleMask |= getRuleBit(overlappingConstraints.get(index).rule());
    }
    for (int rest = ruleMask & ~attempt.suspectRuleMask; rest != 0; rest &= rest - 1) {
      Rule rule = RULES[Integer.numberOfTrailingZeros(rest)];
      if (footprint.getLoad(rule) > 0
          && findSuspects(rule, area, tile, overlappingConstraints, 0) != 0) {
        attempt.suspectRuleMask |= getRuleBit(rule);
      } else if (rule == Rule.CAPACITY) {
        attempt.worstCaseUnits = Math.max(attempt.worstCaseUnits, peakUnits);
      }
    }
  }

  /**
   * Finds the suspects of {@code rule} in {@code area}, for {@link #getSuspectMask}.
   *
   * @param extraLoad a load on the whole area that the index does not hold
   * @return one bit for each slot offset with a suspect
   */
  int findSuspects(
      Rule rule, Area area, Tile tile, List<TileConstraint> constraints, long extraLoad) {
    if (suspectSlotMask != 0) {
      Arrays.fill(suspectMasks, 0);
      suspectSlotMask = 0;
    }
    peakUnits = 0;
    boolean isOrdered = certificates.getPolicy(rule) == RuleCertificates.Policy.ORDER;
    if (rule == Rule.CAPACITY && isOrdered) {
      addOverlap(area, area.getSlotMask(), -1L);
    } else if (rule == Rule.CAPACITY) {
      findCapacitySuspects(area, tile, constraints, extraLoad);
    } else if (rule == Rule.NOISE && !isOrdered) {
      findNoiseSuspects(area, constraints, extraLoad);
    } else {
      // Counters say nothing about a freeze or a corridor clause, so every overlap is a suspect.
      for (TileConstraint constraint : constraints) {
        if (constraint.rule() == rule) {
          addOverlap(area, constraint.getSlotMask(area.getPeriod()), constraint.mask());
        }
      }
    }
    return suspectSlotMask;
  }

  long getSuspectMask(int slotOffset) {
    return suspectMasks[slotOffset];
  }

  /** Returns the highest load in units of the last area's resources that are not suspects. */
  long getPeakUnits() {
    return peakUnits;
  }

  private void findCapacitySuspects(
      Area area, Tile tile, List<TileConstraint> constraints, long extraUnits) {
    SlicedCounters counters = state.reservations.readCounters(area);
    peakUnits = findPeakUnits(counters, area, extraUnits);
    if (peakUnits > tile.getDefaultCapacity()) {
      addOverload(
          counters,
          area,
          area.getSlotMask(),
          ~tile.getClassMask(),
          tile.getDefaultCapacity() - extraUnits);
    }
    if (peakUnits > tile.getMinClassCapacity()) {
      for (Tile.CapacityClass cells : tile.listCapacityClasses()) {
        addOverload(
            counters, area, area.getSlotMask(), cells.mask(), cells.capacity() - extraUnits);
      }
    }
    for (int index = 0; index < constraints.size(); index++) {
      TileConstraint cap = constraints.get(index);
      if (cap.rule() == Rule.CAPACITY
          && cap.limit() < peakUnits
          && cap.containsLayer(area.getLayer())) {
        int slotMask = cap.getSlotMask(area.getPeriod());
        addOverload(counters, area, slotMask, cap.mask(), cap.limit() - extraUnits);
      }
    }
    if (suspectSlotMask != 0) {
      peakUnits = findPeakUnits(counters, area, extraUnits);
    }
  }

  private long findPeakUnits(SlicedCounters counters, Area area, long extraUnits) {
    long peak = 0;
    for (int rest = area.getSlotMask(); rest != 0; rest &= rest - 1) {
      int slotOffset = Integer.numberOfTrailingZeros(rest);
      long mask = area.getMask(slotOffset) & ~suspectMasks[slotOffset];
      peak = Math.max(peak, mask == 0 ? 0 : counters.findMaximum(slotOffset, mask) + extraUnits);
    }
    return peak;
  }

  private void addOverload(
      SlicedCounters counters, Area area, int slotMask, long mask, long limit) {
    for (int rest = slotMask & area.getSlotMask(); rest != 0; rest &= rest - 1) {
      int slotOffset = Integer.numberOfTrailingZeros(rest);
      addSuspects(
          slotOffset, counters.findAbove(slotOffset, mask & area.getMask(slotOffset), limit));
    }
  }

  private void addOverlap(Area area, int slotMask, long mask) {
    for (int rest = slotMask & area.getSlotMask(); rest != 0; rest &= rest - 1) {
      int slotOffset = Integer.numberOfTrailingZeros(rest);
      addSuspects(slotOffset, mask & area.getMask(slotOffset));
    }
  }

  private void addSuspects(int slotOffset, long mask) {
    suspectMasks[slotOffset] |= mask;
    suspectSlotMask |= mask == 0 ? 0 : 1 << slotOffset;
  }

  /** Compares the caps with the whole tile's energy first, and with each cell's only if needed. */
  private void findNoiseSuspects(Area area, List<TileConstraint> constraints, long extraEnergy) {
    long lowestLimit = Long.MAX_VALUE;
    for (TileConstraint cap : constraints) {
      if (cap.rule() == Rule.NOISE) {
        addOverlap(area, cap.getSlotMask(area.getPeriod()), cap.mask());
        lowestLimit = Math.min(lowestLimit, cap.limit());
      }
    }
    if (suspectSlotMask == 0) {
      return;
    }
    Area cappedArea = new Area(area.getTile(), 0, area.getPeriod());
    for (int slotOffset = 0; slotOffset < suspectMasks.length; slotOffset++) {
      cappedArea.addResources(1 << slotOffset, suspectMasks[slotOffset]);
      suspectMasks[slotOffset] = 0;
    }
    suspectSlotMask = 0;
    if (isTileEnergyWithin(area, lowestLimit - extraEnergy)) {
      return;
    }
    sumEnergies(cappedArea);
    for (TileConstraint cap : constraints) {
      if (cap.rule() == Rule.NOISE) {
        addNoiseOverload(cappedArea, cap, extraEnergy);
      }
    }
  }

  private boolean isTileEnergyWithin(Area area, long limit) {
    long headroom = limit;
    for (int layer = 0; layer < layerCount && headroom >= 0; layer++) {
      headroom -= state.reservations.getTotalEnergy(area.getTile(), layer, area.getPeriod());
    }
    return headroom >= 0;
  }

  /** Sums the entries of all layers. A plan in several layers of a cell counts several times. */
  private void sumEnergies(Area area) {
    Arrays.fill(energies, 0);
    for (int layer = 0; layer < layerCount; layer++) {
      EntryCursor entry = state.reservations.openCursor(area.getTile(), layer, area.getPeriod());
      while (entry.advanceEntry()) {
        long energy = Noise.getEnergy(entry.getNoiseDb());
        for (int slots = entry.getSlotMask() & area.getSlotMask(); slots != 0; slots &= slots - 1) {
          int slotOffset = Integer.numberOfTrailingZeros(slots);
          long mask = entry.getMask(slotOffset) & area.getMask(slotOffset);
          for (; mask != 0; mask &= mask - 1) {
            int index = slotOffset * Long.SIZE + Long.numberOfTrailingZeros(mask);
            energies[index] = Math.min(energies[index] + energy, Long.MAX_VALUE / 2);
          }
        }
      }
    }
  }

  private void addNoiseOverload(Area area, TileConstraint cap, long extraEnergy) {
    for (int slots = cap.getSlotMask(area.getPeriod()); slots != 0; slots &= slots - 1) {
      int slotOffset = Integer.numberOfTrailingZeros(slots);
      for (long mask = cap.mask() & area.getMask(slotOffset); mask != 0; mask &= mask - 1) {
        long energy = energies[slotOffset * Long.SIZE + Long.numberOfTrailingZeros(mask)];
        addSuspects(slotOffset, energy + extraEnergy > cap.limit() ? Long.lowestOneBit(mask) : 0);
      }
    }
  }
}
