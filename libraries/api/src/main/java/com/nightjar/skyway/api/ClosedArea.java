package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import java.time.Instant;
import java.util.List;

/**
 * Airspace that a freeze or a capacity cap of 0 closes to new flights.
 *
 * @param plan the plan with that constraint
 * @param exempt whether the caller's operator has a permit for it
 */
public record ClosedArea(
    PlanId plan,
    List<String> cells,
    List<Integer> layers,
    Instant start,
    Instant end,
    String reason,
    boolean exempt,
    boolean bindsEmergencies) {}
