package com.nightjar.skyway.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plan's filer records with it. No rule reads it and the id omits it, so all copies of a
 * plan find the annotations of the copy that was saved. Concurrent filers agree through that.
 *
 * @param flightStartNanos the start of the flight of which the plan is a later part
 * @param retryShiftSeconds by how much the flight is shifted next if the plan is not admitted, or 0
 *     if it is not filed again. It only coordinates requests in progress, so no API shows it
 * @param preemptionTargets the flights that an emergency replaces next if the plan is excluded
 */
public record PlanAnnotations(
    @Nullable Long flightStartNanos,
    @Nullable Long retryShiftSeconds,
    List<PlanId> preemptionTargets) {
  public static final PlanAnnotations NONE = new PlanAnnotations(null, null, List.of());

  public PlanAnnotations withFlightStart(@Nullable Long startNanos) {
    return new PlanAnnotations(startNanos, retryShiftSeconds, preemptionTargets);
  }

  public PlanAnnotations withRetryShift(long shiftSeconds) {
    return new PlanAnnotations(flightStartNanos, shiftSeconds, preemptionTargets);
  }

  public PlanAnnotations withPreemptionTargets(List<PlanId> targets) {
    return new PlanAnnotations(flightStartNanos, retryShiftSeconds, targets);
  }

  static PlanAnnotations decodeAnnotations(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return new PlanAnnotations(
        readOptionalLong(reader), readOptionalLong(reader), reader.readList(PlanId::readFrom));
  }

  byte[] encodeAnnotations() {
    BinaryWriter writer = new BinaryWriter(32);
    writeOptionalLong(flightStartNanos, writer);
    writeOptionalLong(retryShiftSeconds, writer);
    return writer.writeList(preemptionTargets, PlanId::writeTo).toByteArray();
  }

  private static @Nullable Long readOptionalLong(BinaryReader reader) {
    return reader.readBoolean() ? reader.readSignedVarint() : null;
  }

  private static void writeOptionalLong(@Nullable Long value, BinaryWriter writer) {
    writer.writeBoolean(value != null);
    if (value != null) {
      writer.writeSignedVarint(value);
    }
  }
}
