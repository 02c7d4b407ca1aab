package com.nightjar.skyway.engine;

/** A stored plan that {@link Engine#createPlanPreparer} has decoded for {@link Engine#loadPlan}. */
public sealed interface PreparedPlan permits PlanLoader.StoredPlan {}
