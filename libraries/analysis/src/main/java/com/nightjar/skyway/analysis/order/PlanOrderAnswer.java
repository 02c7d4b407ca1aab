package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.api.AppliedSet;

/** A plan's part of the partial order, as the API shows it. */
public record PlanOrderAnswer(PlanOrder order, AppliedSet appliedSet) {}
