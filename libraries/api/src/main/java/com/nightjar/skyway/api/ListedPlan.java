package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * One decided plan in a listing. {@code plan}, {@code evidence} and {@code decidedAt} are present
 * on request.
 *
 * @param active null unless the plan is admitted; false if {@code replacedBy} has replaced it
 * @param filedAt the service time at which the plan got its position
 * @param decidedAt when the verdict was reached where {@code evidence} comes from, if that is known
 * @param retryShiftSeconds the annotation of {@code plan} that a plan's JSON omits, so that no
 *     request can set it
 */
public record ListedPlan(
    PlanId id,
    PlanId originalId,
    String operator,
    String reference,
    PlanStatus status,
    @Nullable Boolean active,
    String position,
    Instant filedAt,
    @Nullable Instant decidedAt,
    @Nullable ConflictAnswer conflict,
    @Nullable PlanId replacedBy,
    @Nullable Instant replacedAt,
    @Nullable String replacedPosition,
    @Nullable Plan plan,
    @Nullable Long retryShiftSeconds,
    @Nullable EvidenceAnswer evidence) {
  public static ListedPlan of(PlanRecord record, Airspace airspace, boolean includesPlan) {
    DecidedPlan decided = record.decided();
    PlanCodec.Header header = PlanCodec.decodeHeader(decided.plan().content());
    PlanStatus status = PlanStatus.of(decided.verdict().status());
    Instant filedAt = convertMicros(decided.getFiledMicros());
    long delayMillis = decided.evidence().decisionDelayMillis();
    Replacement replacement = record.replacement();
    Plan plan = includesPlan ? decided.plan().decodePlan() : null;
    return new ListedPlan(
        decided.getId(),
        OriginalIds.getOriginalId(decided.plan()),
        header.operator(),
        header.reference(),
        status,
        status.getActiveField(record.getReplacedBy()),
        Positions.formatPosition(decided.position()),
        filedAt,
        includesPlan && delayMillis > 0 ? filedAt.plusMillis(delayMillis) : null,
        ConflictAnswer.of(decided.verdict(), airspace),
        record.getReplacedBy(),
        replacement == null ? null : convertMicros(replacement.getFiledMicros()),
        replacement == null ? null : Positions.formatPosition(replacement.position()),
        plan,
        plan == null ? null : plan.options().annotations().retryShiftSeconds(),
        includesPlan ? EvidenceAnswer.of(decided.evidence()) : null);
  }

  /** Inverts {@link #of} for an entry that includes its plan. */
  public DecidedPlan toDecidedPlan(Airspace airspace) {
    if (plan == null || evidence == null) {
      throw new IllegalStateException("plan " + id + " was listed without include=plan");
    }
    Verdict verdict =
        new Verdict(
            Status.valueOf(status.name()), conflict == null ? null : conflict.toConflict(airspace));
    long parsedPosition = Positions.parsePosition("position", position);
    PlanAnnotations annotations =
        plan.options().annotations().withOriginalId(id.equals(originalId) ? null : originalId);
    Plan annotated =
        plan.withAnnotations(
            retryShiftSeconds == null
                ? annotations
                : annotations.withRetryShift(retryShiftSeconds));
    return new DecidedPlan(
        new EncodedPlan(
            id,
            PlanCodec.encodeSavedPlan(annotated, airspace).content(),
            getClockOffsetMicros(filedAt, parsedPosition)),
        parsedPosition,
        verdict,
        evidence
            .toEvidence()
            .withDecisionDelay(
                decidedAt == null ? 0 : ChronoUnit.MILLIS.between(filedAt, decidedAt)));
  }

  /** Like {@link #toDecidedPlan}, with the replacement. */
  public PlanRecord toRecord(Airspace airspace) {
    Replacement replacement = null;
    if (replacedBy != null && replacedAt != null && replacedPosition != null) {
      long parsedPosition = Positions.parsePosition("replaced_position", replacedPosition);
      replacement =
          new Replacement(
              replacedBy, parsedPosition, getClockOffsetMicros(replacedAt, parsedPosition));
    }
    return new PlanRecord(toDecidedPlan(airspace), replacement);
  }

  private static long getClockOffsetMicros(Instant filingTime, long filingPosition) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, filingTime)
        - Positions.getMicros(filingPosition);
  }

  public static Instant convertMicros(long unixMicros) {
    return Instant.EPOCH.plus(unixMicros, ChronoUnit.MICROS);
  }
}
