package com.nightjar.skyway.model;

import org.jspecify.annotations.Nullable;

/**
 * A decided plan as of a read's position.
 *
 * @param replacement its replacement, if that is at or below the position
 */
public record PlanRecord(DecidedPlan decided, @Nullable Replacement replacement) {
  public static PlanRecord readFrom(BinaryReader reader) {
    return new PlanRecord(
        DecidedPlan.readFrom(reader),
        reader.readOptional(_ ->
            new Replacement(
                PlanId.readFrom(reader), reader.readLong(), reader.readSignedVarint())));
  }

  public void writeTo(BinaryWriter writer) {
    decided.writeTo(writer);
    writer.writeOptional(
        replacement,
        (value, _) -> {
          value.id().writeTo(writer);
          writer.writeLong(value.position()).writeSignedVarint(value.clockOffsetMicros());
        });
  }

  public long getPosition() {
    return decided.position();
  }

  public @Nullable PlanId getReplacedBy() {
    return replacement == null ? null : replacement.id();
  }

  public boolean isActive() {
    return decided.verdict().status() == Status.ADMITTED && replacement == null;
  }

  /** Returns whether the plan was active at {@code position}, which the read must have reached. */
  public boolean isActiveAt(long position) {
    return decided.verdict().status() == Status.ADMITTED
        && getPosition() <= position
        && (replacement == null || replacement.position() > position);
  }
}
