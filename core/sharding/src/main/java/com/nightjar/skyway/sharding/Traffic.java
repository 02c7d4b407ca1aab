package com.nightjar.skyway.sharding;

import java.util.Map;

/**
 * What a map is optimized for. Demand moves, so the plans are divided into periods with equally
 * many, and a map must suit each period.
 *
 * @param planRateByClass plans a second during the class's period
 */
record Traffic(Map<PlanClass, Double> planRateByClass, int periodCount) {}
