package com.nightjar.skyway.model;

import java.util.List;

/**
 * The part of {@link PlanCodec} for the flags of a plan, and the annotations and options that they
 * name.
 */
final class PlanOptionCodec {
  static final int IS_EMERGENCY = 1;
  private static final int HAS_EXIT = 1 << 1;
  private static final int HAS_CONTINGENCY = 1 << 2;
  private static final int REJECTS_STARTED_TARGETS = 1 << 3;
  private static final int HAS_CHANGE = 1 << 4;
  static final int HAS_ANNOTATIONS = 1 << 5;
  private static final int HAS_EXEMPT_TARGETS = 1 << 6;
  private static final int HAS_RETRY_COUNT = 1 << 7;
  private static final int HAS_CURRENT_POSITION = 1 << 8;
  private static final int HAS_AMENDMENT = 1 << 9;
  private static final int HAS_AIRCRAFT = 1 << 10;

  private PlanOptionCodec() {}

  static boolean hasAnnotations(Plan plan) {
    return !plan.options().annotations().equals(PlanAnnotations.NONE);
  }

  static void writeOptions(Plan plan, BinaryWriter writer) {
    FreezeExit exit = plan.options().exit();
    PlanId flight = plan.options().contingencyFor();
    ConfigurationChange change = plan.options().change();
    List<PlanId> exemptTargets = plan.options().exemptTargets();
    int retryCount = plan.options().retryCount();
    FreezeExit.Position current = exit == null ? null : exit.current();
    Amendment amendment = plan.options().amendment();
    Aircraft aircraft = plan.options().aircraft();
    writer.writeVarint(
        (plan.isEmergency() ? IS_EMERGENCY : 0)
            | (exit == null ? 0 : HAS_EXIT)
            | (flight == null ? 0 : HAS_CONTINGENCY)
            | (plan.options().rejectsStartedTargets() ? REJECTS_STARTED_TARGETS : 0)
            | (change == null ? 0 : HAS_CHANGE)
            | (hasAnnotations(plan) ? HAS_ANNOTATIONS : 0)
            | (exemptTargets.isEmpty() ? 0 : HAS_EXEMPT_TARGETS)
            | (retryCount == 0 ? 0 : HAS_RETRY_COUNT)
            | (current == null ? 0 : HAS_CURRENT_POSITION)
            | (amendment == null ? 0 : HAS_AMENDMENT)
            | (aircraft == null ? 0 : HAS_AIRCRAFT));
    if (hasAnnotations(plan)) {
      writer.writeBytes(plan.options().annotations().encodeAnnotations());
    }
    if (exit != null) {
      exit.writeTo(writer);
    }
    if (flight != null) {
      flight.writeTo(writer);
    }
    if (change != null) {
      change.writeTo(writer);
    }
    if (!exemptTargets.isEmpty()) {
      writer.writeList(exemptTargets.stream().sorted().distinct().toList(), PlanId::writeTo);
    }
    if (retryCount != 0) {
      writer.writeVarint(retryCount);
    }
    if (amendment != null) {
      amendment.writeTo(writer);
    }
    if (aircraft != null) {
      aircraft.writeTo(writer);
    }
  }

  static int readFlags(BinaryReader reader) {
    return reader.readInt(2 * HAS_AIRCRAFT - 1);
  }

  static Plan.Options readOptions(byte[] content, int flags, BinaryReader reader) {
    RuleVersion version = RuleVersion.ofNumber(content[0]);
    if (version == RuleVersion.DEFAULT && flags <= IS_EMERGENCY) {
      return Plan.Options.DEFAULT;
    }
    PlanAnnotations annotations = readAnnotations(flags, reader);
    return new Plan.Options(
        version,
        (flags & HAS_EXIT) == 0
            ? null
            : FreezeExit.readFrom(reader, (flags & HAS_CURRENT_POSITION) != 0),
        (flags & HAS_CONTINGENCY) == 0 ? null : PlanId.readFrom(reader),
        (flags & REJECTS_STARTED_TARGETS) != 0,
        (flags & HAS_CHANGE) == 0 ? null : ConfigurationChange.readFrom(reader),
        (flags & HAS_EXEMPT_TARGETS) == 0 ? List.of() : reader.readList(PlanId::readFrom),
        (flags & HAS_RETRY_COUNT) == 0 ? 0 : reader.readInt(),
        (flags & HAS_AMENDMENT) == 0 ? null : Amendment.readFrom(reader),
        annotations,
        (flags & HAS_AIRCRAFT) == 0 ? null : Aircraft.readFrom(reader));
  }

  static PlanAnnotations readAnnotations(int flags, BinaryReader reader) {
    return (flags & HAS_ANNOTATIONS) == 0
        ? PlanAnnotations.NONE
        : PlanAnnotations.decodeAnnotations(reader.readBytes());
  }
}
