package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.FreezeExit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which freezes the evaluated plan's exit passes. It reads each freezing plan once, because
 * an exit may start in another shard's part, and keeps one word for it.
 */
final class ExitFilter {
  private final ResourceIndex resources;
  private final Evaluation evaluation;
  private final FreezeExit exit;

  /** By handle, one bit for each passed freeze. A plan has at most 64 constraints. */
  private final Map<Integer, Long> passedMaskByHandle = new HashMap<>();

  ExitFilter(ResourceIndex resources, Evaluation evaluation, FreezeExit exit) {
    this.resources = resources;
    this.evaluation = evaluation;
    this.exit = exit;
  }

  /** In every such slot the exit passes the same freezes, and in the others none. */
  boolean coversSlot(long slot) {
    return resources.airspace.overlapsSlot(exit.getWindow(), slot);
  }

  /** Returns whether the exit passes {@code freeze} in {@code slot}, which it covers. */
  boolean passesFreeze(TileConstraint freeze, long slot) {
    long passedMask =
        passedMaskByHandle.computeIfAbsent(freeze.handle(), handle -> readPassedMask(handle, slot));
    return (passedMask >>> freeze.index() & 1) != 0;
  }

  private long readPassedMask(int handle, long slot) {
    EncodedPlan plan = evaluation.view.readPlan(handle);
    // Each slice reads the plans again, so it does at least as much other work.
    evaluation.addCost(-plan.content().length);
    List<Constraint> constraints = plan.decodePlan().constraints();
    long passedMask = 0;
    for (int index = 0; index < constraints.size(); index++) {
      if (constraints.get(index) instanceof Constraint.Freeze freeze
          && exit.passesFreeze(
              freeze, slot, evaluation.footprint.options().annotations(), resources.airspace)) {
        passedMask |= 1L << index;
      }
    }
    return passedMask;
  }
}
