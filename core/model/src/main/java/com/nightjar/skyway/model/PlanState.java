package com.nightjar.skyway.model;

import org.jspecify.annotations.Nullable;

/**
 * What a read knows of one plan.
 *
 * @param decided the plan if it is decided, even above the read's position
 * @param pendingPosition while the plan is undecided, the position of its lowest attempt that is
 *     committed in all its shards, which bounds the final one. Otherwise the origin
 * @param replacedBy its replacement, if that is at or below the read's position
 */
public record PlanState(
    @Nullable DecidedPlan decided, long pendingPosition, @Nullable PlanId replacedBy) {
  /** Creates the state of a plan that is not pending. */
  public PlanState(@Nullable DecidedPlan decided, @Nullable PlanId replacedBy) {
    this(decided, Positions.ORIGIN, replacedBy);
  }

  public boolean isPending() {
    return pendingPosition != Positions.ORIGIN;
  }

  public static PlanState readFrom(BinaryReader reader) {
    return new PlanState(
        reader.readOptional(DecidedPlan::readFrom),
        reader.readVarint(),
        reader.readOptional(PlanId::readFrom));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeOptional(decided, DecidedPlan::writeTo).writeVarint(pendingPosition);
    writer.writeOptional(replacedBy, PlanId::writeTo);
  }
}
