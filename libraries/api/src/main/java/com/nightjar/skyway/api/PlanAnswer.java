package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a read of one plan. {@code originalId}, {@code position} and {@code plan} are null
 * while it is pending.
 */
public record PlanAnswer(
    PlanId id,
    @Nullable PlanId originalId,
    PlanStatus status,
    @Nullable Boolean active,
    @Nullable String position,
    @Nullable Instant filedAt,
    @Nullable Instant decidedAt,
    String session,
    @Nullable ConflictAnswer conflict,
    @Nullable Plan plan,
    @Nullable EvidenceAnswer evidence,
    @Nullable PlanId replacedBy,
    @Nullable PlanId current,
    @Nullable Review review,
    AppliedSet appliedSet) {}
