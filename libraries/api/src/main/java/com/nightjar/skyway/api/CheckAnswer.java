package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import org.jspecify.annotations.Nullable;

/**
 * The verdict that a plan would get now. A plan that is already saved keeps its verdict.
 *
 * @param saved always false: a dry run holds no airspace
 * @param active null unless the plan is admitted; false if {@code replacedBy} has replaced it
 * @param current the active amendment of this plan, or of the inactive target that excluded it
 */
public record CheckAnswer(
    PlanId id,
    PlanId originalId,
    boolean saved,
    PlanStatus status,
    @Nullable Boolean active,
    @Nullable ConflictAnswer conflict,
    @Nullable PlanId replacedBy,
    @Nullable PlanId current,
    AppliedSet appliedSet) {}
