package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The active plans that a rule change conflicts with.
 *
 * @param complete whether {@code ids} has all of them
 * @param earliestStart the start with which the change would pass them, or null if there are none
 *     or one has no end
 */
public record ViolationsAnswer(
    List<PlanId> ids, boolean complete, @Nullable Instant earliestStart, AppliedSet appliedSet) {
  public static ViolationsAnswer of(RuleViolations violations, Airspace airspace, long through) {
    List<PlanId> ids = violations.ids();
    return new ViolationsAnswer(
        ids.stream().limit(RuleViolations.MAX_LISTED_COUNT).toList(),
        ids.size() <= RuleViolations.MAX_LISTED_COUNT,
        ids.isEmpty()
                || airspace.getSlotStartSeconds(violations.endSlot()) >= Window.OPEN_END_SECONDS
            ? null
            : Instant.ofEpochSecond(airspace.getSlotStartSeconds(violations.endSlot())),
        AppliedSet.of(through));
  }
}
