package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How a quarantined plan left the queue.
 *
 * @param id the plan that records the review
 * @param revision the plan that was filed instead, or null for a dismissal
 */
public record Review(PlanId id, String reviewer, Instant reviewedAt, @Nullable PlanId revision) {}
