package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.RuleChange;
import java.util.List;

/** The part of the corridor rule by which no constraint may name a retired corridor. */
final class RetirementCheck {
  private RetirementCheck() {}

  /** Adds its findings to those of a {@link CorridorRuleCheck} that is not suspended. */
  static void checkRule(Airspace airspace, ChangeLog changes, Evaluation evaluation) {
    List<TileConstraint> constraints = evaluation.footprint.constraints();
    for (int index = 0; index < constraints.size(); index++) {
      TileConstraint constraint = constraints.get(index);
      if (constraint.clause() != null) {
        for (int corridor : constraint.clause().corridors()) {
          checkCorridor(airspace, changes, evaluation, constraint, corridor);
        }
      }
    }
  }

  private static void checkCorridor(
      Airspace airspace,
      ChangeLog changes,
      Evaluation evaluation,
      TileConstraint constraint,
      int corridor) {
    long position = evaluation.view.getEndPosition();
    int networkIndex = Tiles.getNetworkIndex(constraint.tile());
    String name = airspace.getCorridorName(networkIndex, corridor);
    boolean isCertain = true;
    for (ChangeLog.PendingChange pending : changes.listPendingChanges()) {
      RuleChange change = pending.ruleChange();
      if (change != null
          && change.getPosition() < position
          && (change.getEdit().retiredCorridors().contains(name)
              || change.getEdit().reinstatedCorridors().contains(name))) {
        evaluation.reportEarlierBlocker(pending.attempt());
        isCertain = false;
      }
    }
    long slot = changes.getRules().findRetiredSlot(name, constraint.startSlot(), position);
    if (isCertain && slot < constraint.endSlot()) {
      evaluation.reportEarlierFailure(Conflict.createCorridor(slot, networkIndex, List.of()));
    }
  }
}
