package com.nightjar.skyway.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plan's filer or receiving node records with it. The id omits it, so all copies of a plan
 * find the annotations of the copy that was saved. Concurrent filers agree through that.
 *
 * <p>Only saved plans of format 3 have {@code flightParts}, {@code exitFreezeWindows}, {@code
 * totalShiftNanos} and {@code extendedParts}, which keep their effects.
 *
 * @param flightStartNanos the start of the flight of which the plan is a later part, or which it
 *     continues after a stop. No request can set it. See {@link FlightStarts#annotatePlan}
 * @param flightParts the ids of all parts of the plan's split flight
 * @param retryShiftSeconds by how much the flight is shifted next if the plan is not admitted, or 0
 *     if it is not filed again. No request can set it
 * @param preemptionTargets the flights that an emergency replaces next if the plan is excluded
 * @param exitFreezeWindows the plan's exit also passes the freezes with one of these windows
 * @param isSilent whether the plan states 0 dB and amends a silent flight, and so adds no noise.
 *     The receiving node sets it. No rule reads any annotation but these two
 * @param totalShiftNanos the sum of the shifts that this part has had
 * @param extendedParts those of {@code flightParts} whose home zones the plan also touches
 * @param originalId the id of the first version, or null if this is it. See {@link OriginalIds}
 */
public record PlanAnnotations(
    @Nullable Long flightStartNanos,
    List<PlanId> flightParts,
    @Nullable Long retryShiftSeconds,
    List<PlanId> preemptionTargets,
    List<Window> exitFreezeWindows,
    boolean isSilent,
    @Nullable Long totalShiftNanos,
    List<PlanId> extendedParts,
    @Nullable PlanId originalId) {
  public static final PlanAnnotations NONE =
      new PlanAnnotations(
          null, List.of(), null, List.of(), List.of(), false, null, List.of(), null);

  public boolean hasObsoleteFields() {
    return flightStartNanos != null
        || !exitFreezeWindows.isEmpty()
        || totalShiftNanos != null
        || !extendedParts.isEmpty();
  }

  /**
   * Keeps {@link #flightParts}, so that a new part is refused instead of taken for a whole flight.
   */
  PlanAnnotations omitObsoleteFields() {
    return withFlightStart(null)
        .withExitFreezeWindows(List.of())
        .withTotalShift(null)
        .withExtendedParts(List.of());
  }

  public PlanAnnotations withFlightStart(@Nullable Long startNanos) {
    return new PlanAnnotations(
        startNanos,
        flightParts,
        retryShiftSeconds,
        preemptionTargets,
        exitFreezeWindows,
        isSilent,
        totalShiftNanos,
        extendedParts,
        originalId);
  }

  public PlanAnnotations withFlightParts(List<PlanId> partIds) {
    return new PlanAnnotations(
        flightStartNanos,
        partIds,
        retryShiftSeconds,
        preemptionTargets,
        exitFreezeWindows,
        isSilent,
        totalShiftNanos,
        extendedParts,
        originalId);
  }

  public PlanAnnotations withRetryShift(long shiftSeconds) {
    return new PlanAnnotations(
        flightStartNanos,
        flightParts,
        shiftSeconds,
        preemptionTargets,
        exitFreezeWindows,
        isSilent,
        totalShiftNanos,
        extendedParts,
        originalId);
  }

  public PlanAnnotations withPreemptionTargets(List<PlanId> targets) {
    return new PlanAnnotations(
        flightStartNanos,
        flightParts,
        retryShiftSeconds,
        targets,
        exitFreezeWindows,
        isSilent,
        totalShiftNanos,
        extendedParts,
        originalId);
  }

  public PlanAnnotations withExitFreezeWindows(List<Window> windows) {
    return new PlanAnnotations(
        flightStartNanos,
        flightParts,
        retryShiftSeconds,
        preemptionTargets,
        windows,
        isSilent,
        totalShiftNanos,
        extendedParts,
        originalId);
  }

  public PlanAnnotations withSilence(boolean newIsSilent) {
    return new PlanAnnotations(
        flightStartNanos,
        flightParts,
        retryShiftSeconds,
        preemptionTargets,
        exitFreezeWindows,
        newIsSilent,
        totalShiftNanos,
        extendedParts,
        originalId);
  }

  public PlanAnnotations withTotalShift(@Nullable Long shiftNanos) {
    return new PlanAnnotations(
        flightStartNanos,
        flightParts,
        retryShiftSeconds,
        preemptionTargets,
        exitFreezeWindows,
        isSilent,
        shiftNanos,
        extendedParts,
        originalId);
  }

  public PlanAnnotations withExtendedParts(List<PlanId> partIds) {
    return new PlanAnnotations(
        flightStartNanos,
        flightParts,
        retryShiftSeconds,
        preemptionTargets,
        exitFreezeWindows,
        isSilent,
        totalShiftNanos,
        partIds,
        originalId);
  }

  public PlanAnnotations withOriginalId(@Nullable PlanId id) {
    return new PlanAnnotations(
        flightStartNanos,
        flightParts,
        retryShiftSeconds,
        preemptionTargets,
        exitFreezeWindows,
        isSilent,
        totalShiftNanos,
        extendedParts,
        id);
  }

  static PlanAnnotations decodeAnnotations(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return new PlanAnnotations(
        readOptionalLong(reader),
        reader.readList(PlanId::readFrom),
        readOptionalLong(reader),
        reader.readList(PlanId::readFrom),
        reader.readList(_ -> new Window(reader.readLong(), reader.readLong())),
        reader.hasRemaining() && reader.readBoolean(),
        reader.hasRemaining() ? readOptionalLong(reader) : null,
        reader.hasRemaining() ? reader.readList(PlanId::readFrom) : List.of(),
        reader.hasRemaining() ? reader.readOptional(PlanId::readFrom) : null);
  }

  byte[] encodeAnnotations() {
    BinaryWriter writer = new BinaryWriter(32);
    writeOptionalLong(flightStartNanos, writer);
    writer.writeList(flightParts, PlanId::writeTo);
    writeOptionalLong(retryShiftSeconds, writer);
    writer
        .writeList(preemptionTargets, PlanId::writeTo)
        .writeList(
            exitFreezeWindows,
            (window, _) -> writer.writeLong(window.startNanos()).writeLong(window.endNanos()));
    // Trailing defaults are omitted, so the plans of earlier formats keep their bytes.
    boolean needsParts = !extendedParts.isEmpty() || originalId != null;
    boolean needsShift = totalShiftNanos != null || needsParts;
    if (isSilent || needsShift) {
      writer.writeBoolean(isSilent);
    }
    if (needsShift) {
      writeOptionalLong(totalShiftNanos, writer);
    }
    if (needsParts) {
      writer.writeList(extendedParts, PlanId::writeTo);
    }
    if (originalId != null) {
      writer.writeOptional(originalId, PlanId::writeTo);
    }
    return writer.toByteArray();
  }

  private static @Nullable Long readOptionalLong(BinaryReader reader) {
    return reader.readOptional(BinaryReader::readSignedVarint);
  }

  private static void writeOptionalLong(@Nullable Long value, BinaryWriter writer) {
    writer.writeOptional(value, (present, _) -> writer.writeSignedVarint(present));
  }
}
