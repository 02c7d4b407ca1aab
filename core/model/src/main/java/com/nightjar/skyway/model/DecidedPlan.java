package com.nightjar.skyway.model;

import java.util.List;

/** A saved plan with its final position and verdict. */
public record DecidedPlan(EncodedPlan plan, long position, Verdict verdict, Evidence evidence) {
  /**
   * Under rule version 1 every plan that passed the guard was stored as certified. Such a plan is
   * guarded, also if it is decided from an old log, so that the engine and the store agree.
   */
  public DecidedPlan {
    if (evidence.path() == Evidence.Path.CERTIFIED
        && PlanCodec.hasRuleVersion(plan.content(), RuleVersion.V1)) {
      evidence =
          new Evidence(
              Evidence.Path.GUARDED,
              evidence.frontier(),
              evidence.worstCaseUnits(),
              evidence.decisionDelayMillis());
    }
  }

  public static DecidedPlan readFrom(BinaryReader reader) {
    long position = reader.readLong();
    EncodedPlan plan = EncodedPlan.readFrom(reader);
    Verdict verdict = Verdict.readFrom(reader);
    return new DecidedPlan(plan, position, verdict, Evidence.readFrom(reader, position));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(position);
    plan.writeTo(writer);
    verdict.writeTo(writer);
    evidence.writeTo(writer, position);
  }

  /** Returns the filing time in Unix microseconds, which is the same on every replica. */
  public long getFiledMicros() {
    return plan.getFiledMicros(position);
  }

  /** Returns about the size of the encoding. */
  public long estimateBytes() {
    Conflict conflict = verdict.conflict();
    return plan.content().length
        + 3L * Long.BYTES * (1 + (conflict == null ? 0 : conflict.core().size()));
  }

  public PlanId getId() {
    return plan.id();
  }

  /** Returns the plan's targets if it is admitted, and otherwise none. */
  public List<PlanId> listReplacedIds() {
    return verdict.status() == Status.ADMITTED
        ? PlanCodec.decodePreamble(plan.content()).replaces()
        : List.of();
  }

  /** Returns whether the plan created a version of the {@link Configuration}. */
  public boolean isAdmittedChange() {
    return getId().isChange() && verdict.status() == Status.ADMITTED;
  }
}
