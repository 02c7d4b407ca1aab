package com.nightjar.skyway.api;

import java.util.List;
import com.nightjar.skyway.model.PlanId;
/**
 * The present state of a closure.
 *
 * @param plans the targets of the cancellation that reopens it; its last plan if none is active
 */
public record ClosureAnswer(List<PlanId> plans) {}
