package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Configuration;
import java.util.Map;
import java.util.UUID;

/**
 * The state of a node's replicas at an event. Apart from the stages, it concerns the generation
 * that takes requests.
 *
 * @param nowNanos a monotonic clock
 * @param through the position through which {@code configuration} is complete
 * @param hasKnownEnd whether a handover has fixed the generation's last position
 */
public record Observation(
    long nowNanos,
    long through,
    Configuration configuration,
    Map<UUID, Stage> stagesByLayout,
    boolean isVoting,
    boolean hasMajority,
    boolean hasKnownEnd) {
  boolean isInWorkingGroup() {
    return isVoting && hasMajority;
  }
}
