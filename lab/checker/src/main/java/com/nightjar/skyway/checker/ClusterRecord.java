package com.nightjar.skyway.checker;

import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PositionInterval;
import java.util.List;
import java.util.Map;

/**
 * What a cluster holds after a run.
 *
 * @param plans every decided plan, in position order
 * @param stateByNode the answers to {@code /v1/state}, none above the last of {@code plans}
 * @param salvagedIntervals the positions at which a verdict may rest on a plan that a salvage lost
 */
public record ClusterRecord(
    List<DecidedPlan> plans,
    Map<String, StateAnswer> stateByNode,
    List<PositionInterval> salvagedIntervals) {
  public ClusterRecord(List<DecidedPlan> plans, Map<String, StateAnswer> stateByNode) {
    this(plans, stateByNode, List.of());
  }
}
