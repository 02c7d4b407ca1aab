package com.nightjar.skyway.model;

import org.jspecify.annotations.Nullable;

/**
 * A plan's id and canonical encoding. Nobody modifies {@code content}.
 *
 * @param clockOffsetMicros the service time minus the position clock when this attempt was stamped.
 *     It is 0, and takes no bytes, unless the two had moved apart. See journal/retention.md
 */
@SuppressWarnings(
    "ArrayRecordComponent") // The content is shared without copies; the id is equality.
public record EncodedPlan(PlanId id, byte[] content, long clockOffsetMicros) {
  /** Ordinary steering keeps the position clock closer than this to the service time. */
  public static final long MIN_CLOCK_OFFSET_MICROS = 250_000;

  public EncodedPlan(PlanId id, byte[] content) {
    this(id, content, 0);
  }

  public static EncodedPlan readFrom(BinaryReader reader) {
    PlanId id = PlanId.readFrom(reader);
    byte[] content = reader.readBytes();
    return content.length > 0
        ? new EncodedPlan(id, content)
        : new EncodedPlan(id, reader.readBytes(), reader.readSignedVarint());
  }

  /** No content is empty, so a length of 0 announces a clock offset. */
  public void writeTo(BinaryWriter writer) {
    id.writeTo(writer);
    if (clockOffsetMicros == 0) {
      writer.writeBytes(content);
    } else {
      writer.writeVarint(0).writeBytes(content).writeSignedVarint(clockOffsetMicros);
    }
  }

  /** Returns the service time at which the plan got {@code position}, in Unix microseconds. */
  public long getFiledMicros(long position) {
    return Positions.getMicros(position) + clockOffsetMicros;
  }

  public Plan decodePlan() {
    return PlanCodec.decodePlan(content);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedPlan plan && id.equals(plan.id);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }
}
