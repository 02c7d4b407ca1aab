package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;

/**
 * A validated plan to file. The replica checks the age of its windows.
 *
 * @param session the request's session token, or {@link Positions#ORIGIN}
 * @param waitMillis how long to wait for the verdict before an acknowledgement alone is the answer
 * @param mayReplaceAnyPlan whether the plan may replace the plans of other operators
 */
public record Submission(
    Plan plan, EncodedPlan encodedPlan, long session, long waitMillis, boolean mayReplaceAnyPlan) {}
