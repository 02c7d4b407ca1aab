package com.nightjar.skyway.sharding;

import java.util.List;

/**
 * The plans that one region submits in one period for the same distinct {@code units}: zones, or
 * groups of them. The first unit has their home zone.
 */
record PlanClass(List<Integer> units, int region, int period) {}
