package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The plan that coordinates became, and what was assumed to compute it.
 *
 * @param verdict null if the plan was only converted
 */
public record FlightAnswer(@Nullable SubmitAnswer verdict, Plan plan, List<String> warnings) {}
