package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.EntryCursor;
import com.nightjar.skyway.engine.index.LayerSlots;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.PlanValidator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the freezes that do not bind the evaluated plan because of its layers, targets or exit. */
final class FreezeExemptions {
  private final ResourceIndex resources;
  private final Evaluation evaluation;
  private final TileFootprint footprint;
  private final @Nullable ExitFilter exitFilter;

  FreezeExemptions(ResourceIndex resources, Evaluation evaluation) {
    this.resources = resources;
    this.evaluation = evaluation;
    footprint = evaluation.footprint;
    FreezeExit exit = footprint.options().exit();
    exitFilter = exit == null ? null : new ExitFilter(resources, evaluation, exit);
  }

  /**
   * Returns those of {@code freezes} that exclude the plan at {@code resource} if they are active.
   */
  List<TileConstraint> listBindingFreezes(
      ResourceCheck.Resource resource, long reservedLayers, List<TileConstraint> freezes) {
    long heldLayers = findHeldLayers(resource);
    Predicate<TileConstraint> isExempt =
        freeze ->
            (freeze.mask() & resource.bit()) == 0
                || !Constraint.Freeze.bindsLayers(freeze.layerMask(), reservedLayers, heldLayers);
    List<TileConstraint> binding = new ArrayList<>(freezes);
    binding.removeIf(isExempt);
    if (exitFilter != null && exitFilter.coversSlot(resource.slot())) {
      binding.removeIf(freeze -> exitFilter.passesFreeze(freeze, resource.slot()));
    }
    return binding;
  }

  /**
   * Returns the layers in which an active target with at least the plan's units reserves the
   * resource. An inactive one excludes the plan anyway, but the vote must not depend on when its
   * entries leave the index.
   */
  private long findHeldLayers(ResourceCheck.Resource resource) {
    if (footprint.targets().isEmpty() || !footprint.options().ruleVersion().exemptsAmendments()) {
      return 0;
    }
    long slot = resource.slot();
    // The index may have evicted so old a slot. FilingDeadline lets a plan have it only if it is
    // held.
    if (resources.airspace.getSlotStartSeconds(slot + 1)
        < evaluation.view.getEndSeconds() - PlanValidator.MAX_PAST_SECONDS) {
      return Constraint.Freeze.ALL_LAYERS;
    }
    long heldLayers = 0;
    for (int band = 0; band < resources.reservations.getBandCount(); band++) {
      EntryCursor entry =
          resources.reservations.openCursor(resource.createArea(resources, band, -1L));
      while (entry.advanceEntry() && !evaluation.view.isAbove(entry.getHandle())) {
        if (entry.getUnits() >= footprint.units()
            && footprint.targets().contains(evaluation.view.getId(entry.getHandle()))
            && mayBeActive(entry.getHandle())) {
          heldLayers |= 1L << LayerSlots.getLayer(band, entry.getLane());
        }
      }
    }
    return heldLayers;
  }

  private boolean mayBeActive(int targetHandle) {
    PlanView.Presence presence = evaluation.view.getPresenceBeforeReplacement(targetHandle);
    if (presence == PlanView.Presence.POSSIBLE) {
      evaluation.reportBlocker(evaluation.view.getBlocker());
    }
    return presence != PlanView.Presence.ABSENT;
  }
}
