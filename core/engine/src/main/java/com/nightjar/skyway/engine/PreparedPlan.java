package com.nightjar.skyway.engine;

/**
 * A stored plan that {@link Engine#createPlanPreparer} has decoded for {@link Engine#startLoad}.
 */
public sealed interface PreparedPlan permits StoredPlan, PlanLoader.EvictedPlan {}
