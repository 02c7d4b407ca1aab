package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.SlotSchedule;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongHashSet;

/**
 * Finds the freezes that the evaluated plan's exit does not pass. It reads each freezing plan once,
 * because an exit may start in another shard's part, and keeps only the parts in reserved tiles.
 */
final class ExitFilter {
  private record PlanTile(int handle, long tile) {}

  private final ResourceIndex resources;
  private final Evaluation evaluation;
  private final FreezeExit exit;
  private final LongHashSet reservedTiles = new LongHashSet();
  private final IntHashSet readHandles = new IntHashSet();
  private final Map<PlanTile, List<TileConstraint>> remainingFreezes = new HashMap<>();

  ExitFilter(ResourceIndex resources, Evaluation evaluation, FreezeExit exit) {
    this.resources = resources;
    this.evaluation = evaluation;
    this.exit = exit;
    for (Area area : evaluation.footprint.areas()) {
      reservedTiles.add(area.getTile());
    }
  }

  /** In every such slot the exit passes the same freezes, and in the others none. */
  boolean coversSlot(long slot) {
    return resources.airspace.overlapsSlot(exit.getWindow(), slot);
  }

  /**
   * Returns a new list of what the plans of {@code freezes} freeze in the tile and slot of {@code
   * resource} despite the exit, which covers that slot.
   */
  List<TileConstraint> listRemainingFreezes(
      ResourceCheck.Resource resource, List<TileConstraint> freezes) {
    IntHashSet handles = new IntHashSet();
    List<TileConstraint> remaining = new ArrayList<>();
    for (TileConstraint freeze : freezes) {
      int handle = freeze.handle();
      if (handles.add(handle)) {
        if (readHandles.add(handle)) {
          readFreezes(handle, resource.slot());
        }
        remaining.addAll(
            remainingFreezes.getOrDefault(new PlanTile(handle, resource.tile()), List.of()));
      }
    }
    remaining.removeIf(freeze -> !freeze.containsSlot(resource.slot()));
    return remaining;
  }

  private void readFreezes(int handle, long slot) {
    EncodedPlan plan = evaluation.view.readPlan(handle);
    // Each slice reads the plans again, so it does at least as much other work.
    evaluation.addCost(-plan.content().length);
    for (Constraint constraint : plan.decodePlan().constraints()) {
      if (constraint instanceof Constraint.Freeze freeze
          && !exit.passesFreeze(
              freeze, slot, evaluation.footprint.options().annotations(), resources.airspace)) {
        addFreeze(handle, freeze);
      }
    }
  }

  private void addFreeze(int handle, Constraint.Freeze freeze) {
    Airspace airspace = resources.airspace;
    SlotSchedule schedule = SlotSchedule.findSchedule(freeze, airspace);
    resources
        .tiles
        .groupCells(freeze.cells())
        .forEachLong((tile, mask) -> {
          if (reservedTiles.contains(tile)) {
            remainingFreezes
                .computeIfAbsent(new PlanTile(handle, tile), _ -> new ArrayList<>(1))
                .add(
                    new TileConstraint(
                        handle,
                        Rule.FREEZE,
                        tile,
                        mask,
                        freeze.layerMask(),
                        airspace.getStartSlot(freeze.window()),
                        airspace.getEndSlot(freeze.window()),
                        0,
                        null,
                        schedule));
          }
        });
  }
}
