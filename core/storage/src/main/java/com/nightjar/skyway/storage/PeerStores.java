package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import java.util.List;
import java.util.function.Predicate;

/** The other replicas' stores of one partition. Any thread may call it. */
public interface PeerStores {
  PeerStores NONE = (_, _) -> false;

  /**
   * The plans in (after, through].
   *
   * @param archivedThrough the end of the requester's archive. A peer must not have removed more
   */
  record PlanRange(long after, long through, long archivedThrough) {}

  /**
   * Passes one peer's {@link DiskPlanStore#listPlansForPeer} after another to {@code accept}.
   * Returns true as soon as that does, and false if the peers lack the plans. It waits for silent
   * peers.
   */
  boolean fetchPlans(PlanRange range, Predicate<List<DecidedPlan>> accept);
}
