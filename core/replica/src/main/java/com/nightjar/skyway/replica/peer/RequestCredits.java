package com.nightjar.skyway.replica.peer;

import com.nightjar.skyway.replica.status.Grant;
import com.nightjar.skyway.replica.status.NodeLoads;
import java.util.HashMap;
import java.util.Map;

/** Keeps one partition's requests for late votes within each node's {@link Grant}. */
public final class RequestCredits {
  private static final double BURST_SECONDS = 0.1;

  private static final class Balance {
    double creditCount;
    long arrivalMicros = Long.MIN_VALUE / 2;
  }

  private final NodeLoads loads;
  private final Map<Integer, Balance> balanceByNode = new HashMap<>();

  public RequestCredits(NodeLoads loads) {
    this.loads = loads;
  }

  /**
   * Returns whether {@code node} accepts another request. Credits accrue only up to its latest
   * grant, so a silent node gives no more. A node before cluster version 6 sets no limit.
   */
  public boolean takeCredit(int node) {
    if (!(loads.findReport(node) instanceof NodeLoads.Received received
        && received.report().grant() instanceof Grant grant)) {
      return true;
    }
    Balance balance = balanceByNode.computeIfAbsent(node, _ -> new Balance());
    double elapsedSeconds = (received.atMicros() - balance.arrivalMicros) / 1e6;
    balance.arrivalMicros = received.atMicros();
    balance.creditCount =
        Math.min(
            1 + BURST_SECONDS * grant.requestsPerSecond(),
            balance.creditCount + elapsedSeconds * grant.requestsPerSecond());
    if (balance.creditCount < 1) {
      return false;
    }
    balance.creditCount--;
    return true;
  }
}
