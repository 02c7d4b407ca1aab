package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replication.ReplicationStatus.OwnerState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Tells whether a rejoining node's group needs an operator, who then needs the node's API. A node
 * that loads and compiles reads its peers' frames late, so their lateness is no evidence.
 */
final class RejoinMonitor {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);

  private int maxProgress;
  private long progressNanos;

  /** Returns whether peers answer, too few of them vote, and that has not changed for a while. */
  boolean isBlocked(List<OwnerState> states, long nowNanos) {
    int voterCount = Collections.frequency(states, OwnerState.VOTING);
    int progress = 2 * voterCount + Collections.frequency(states, OwnerState.RECOVERING);
    if (progress > maxProgress) {
      maxProgress = progress;
      progressNanos = nowNanos;
    }
    return maxProgress > 0
        && voterCount <= states.size() / 2
        && nowNanos - progressNanos >= PROGRESS_TIMEOUT.toNanos();
  }
}
