package com.nightjar.skyway.model;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition that holds in each slot that it covers while its plan is active. Defaults are
 * explicit.
 */
public sealed interface Constraint {
  /**
   * The fields of every constraint.
   *
   * @param window may be open-ended
   * @param schedule the times of the window at which the constraint applies, or null for all
   * @param reason text that every operator can read, or empty
   */
  record Terms(Window window, @Nullable WeeklySchedule schedule, String reason) {
    public static Terms of(Window window) {
      return new Terms(window, null, "");
    }
  }

  Terms terms();

  Constraint withTerms(Terms newTerms);

  default Window window() {
    return terms().window();
  }

  default Constraint withWindow(Window window) {
    return withTerms(new Terms(window, terms().schedule(), terms().reason()));
  }

  /** Returns whether {@code slot} overlaps both the window and the schedule. */
  default boolean coversSlot(long slot, Airspace airspace) {
    return coversAnySlot(slot, slot + 1, airspace);
  }

  /** Returns whether {@link #coversSlot} holds for one of [startSlot, endSlot). */
  default boolean coversAnySlot(long startSlot, long endSlot, Airspace airspace) {
    long start = Math.max(startSlot, airspace.getStartSlot(window()));
    long end = Math.min(endSlot, airspace.getEndSlot(window()));
    WeeklySchedule schedule = terms().schedule();
    return start < end
        && (schedule == null
            || schedule.overlapsSeconds(
                airspace.getSlotStartSeconds(start), airspace.getSlotStartSeconds(end)));
  }

  /** A constraint on cells. */
  sealed interface CellConstraint extends Constraint {
    CellSet cells();

    @Override
    default CellConstraint withTerms(Terms newTerms) {
      return copyConstraint(newTerms, cells());
    }

    default CellConstraint withCells(CellSet newCells) {
      return copyConstraint(terms(), newCells);
    }

    private CellConstraint copyConstraint(Terms terms, CellSet cells) {
      return switch (this) {
        case CapacityCap cap -> new CapacityCap(terms, cells, cap.layerMask(), cap.limit());
        case NoiseCap cap -> new NoiseCap(terms, cells, cap.limitDb());
        case Freeze freeze -> new Freeze(terms, cells, freeze.layerMask(), freeze.permits());
      };
    }
  }

  /** Units in each cell and layer stay at or under {@code limit}. Emergencies pass a limit of 0. */
  record CapacityCap(Terms terms, CellSet cells, long layerMask, long limit)
      implements CellConstraint {
    public CapacityCap(Window window, CellSet cells, long layerMask, long limit) {
      this(Terms.of(window), cells, layerMask, limit);
    }
  }

  /** Noise energy in each cell stays at or under that of {@code limitDb}. */
  record NoiseCap(Terms terms, CellSet cells, int limitDb) implements CellConstraint {
    public NoiseCap(Window window, CellSet cells, int limitDb) {
      this(Terms.of(window), cells, limitDb);
    }
  }

  /** No later plan may reserve the layers of the cells, unless it is exempt. */
  record Freeze(Terms terms, CellSet cells, long layerMask, Permits permits)
      implements CellConstraint {
    /** The canonical mask of a freeze of every layer, whatever their number. */
    public static final long ALL_LAYERS = -1L;

    public Freeze(Window window, CellSet cells) {
      this(Terms.of(window), cells, ALL_LAYERS);
    }

    public Freeze(Terms terms, CellSet cells, long layerMask) {
      this(terms, cells, layerMask, Permits.NONE);
    }

    public Freeze withPermits(Permits newPermits) {
      return new Freeze(terms, cells, layerMask, newPermits);
    }

    /**
     * Returns whether a freeze of {@code frozenLayers} binds a plan in one cell and slot.
     *
     * @param heldLayers the layers in which the plan's targets exempt it
     */
    public static boolean bindsLayers(long frozenLayers, long reservedLayers, long heldLayers) {
      return (frozenLayers & reservedLayers) != 0 && (frozenLayers & heldLayers) == 0;
    }
  }

  /**
   * At least {@code atLeast} of the corridors are closed, or open if {@code isClosure} is false.
   */
  record CorridorConstraint(Terms terms, boolean isClosure, List<String> corridors, int atLeast)
      implements Constraint {
    /** Sorts the corridor names. */
    public CorridorConstraint {
      String[] names = corridors.toArray(new String[0]);
      Arrays.sort(names);
      corridors = List.of(names);
    }

    public CorridorConstraint(
        Window window, boolean isClosure, List<String> corridors, int atLeast) {
      this(Terms.of(window), isClosure, corridors, atLeast);
    }

    @Override
    public CorridorConstraint withTerms(Terms newTerms) {
      return new CorridorConstraint(newTerms, isClosure, corridors, atLeast);
    }

    /** Returns whether the constraint links its corridors into one component. */
    public boolean isChoice() {
      return atLeast < corridors.size();
    }
  }
}
