package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import java.util.List;

/**
 * The present state of a closure.
 *
 * @param plans the targets of the cancellation that reopens it; its last plan if none is active
 */
public record ClosureAnswer(List<PlanId> plans) {}
