package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.List;

/**
 * The effects of one plan in one shard's zones, in the coordinates of the index.
 *
 * @param noiseDb the level that the noise rule counts
 * @param areas the reserved cells and corridors, at most one area for each bucket
 * @param content the encoded plan, from which only a freeze with permits needs the operator
 */
@SuppressWarnings("ArrayRecordComponent") // The content is shared without copies.
public record TileFootprint(
    int units,
    int noiseDb,
    boolean isEmergency,
    List<Area> areas,
    List<TileConstraint> constraints,
    List<PlanId> targets,
    Plan.Options options,
    byte[] content) {
  public boolean isExemptFromClosures() {
    return noiseDb == Noise.EXEMPT;
  }

  /** Returns whether the plan can change another's verdict even though it passes the guard. */
  public boolean isOrderDependent() {
    return !targets.isEmpty()
        || (!constraints.isEmpty()
            && constraints.stream().anyMatch(constraint -> constraint.rule() == Rule.FREEZE));
  }

  /** Returns whether {@code constraint} is a freeze that the plan passes everywhere. */
  public boolean passesFreeze(TileConstraint constraint) {
    Permits permits = constraint.permits();
    return constraint.rule() == Rule.FREEZE
        && (permits.isDefault()
            ? isEmergency
            : !permits.bindsFlight(PlanCodec.decodeOperator(content), isEmergency));
  }

  /** Returns what the plan adds to the load that {@code rule} limits, where it reserves. */
  public long getLoad(Rule rule) {
    return switch (rule) {
      case CAPACITY -> units;
      case NOISE -> Noise.getEnergy(noiseDb);
      case FREEZE, CORRIDOR -> 1;
      case TARGET_INACTIVE -> 0;
    };
  }

  /** Returns an equal footprint that outlives {@link FootprintBuilder#recycleBuffer}. */
  public TileFootprint copyFootprint() {
    List<Area> copies = new ArrayList<>(areas.size());
    for (int index = 0; index < areas.size(); index++) {
      copies.add(areas.get(index).copyArea());
    }
    return new TileFootprint(
        units, noiseDb, isEmergency, copies, constraints, targets, options, content);
  }
}
