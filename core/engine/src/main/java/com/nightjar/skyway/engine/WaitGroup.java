package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.Rule;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Attempts, in position order, that wait for one blocker for the same reason. If the first must
 * then wait for another blocker for that reason, the others follow it without an evaluation. So a
 * change among the holders of a full cell costs one evaluation, and not one for each waiter.
 */
final class WaitGroup implements Comparable<WaitGroup> {
  /** Why a plan without targets and constraints waits. Equal reasons have equal worst cases. */
  record Reason(Rule rule, ResourceCheck.Resource resource, long load, boolean isInadmissible) {}

  private final @Nullable Reason reason;
  private TrackedAttempt first;
  private TrackedAttempt last;

  /** The next group of the same blocker. */
  private @Nullable WaitGroup nextGroup;

  private int dependencyDepth;

  /** Creates a group of one attempt, which stays alone if {@code reason} is null. */
  WaitGroup(TrackedAttempt attempt, @Nullable Reason reason) {
    this.reason = reason;
    first = attempt;
    last = attempt;
  }

  /** Moves the groups that wait for {@code blocker} to {@code wokenGroups}. */
  static void wakeGroups(TrackedAttempt blocker, Queue<WaitGroup> wokenGroups) {
    for (WaitGroup group = blocker.firstWaitGroup; group != null; group = group.nextGroup) {
      group.dependencyDepth = blocker.dependencyDepth + 1;
      // An attempt without a reason is alone in a group for each of its blockers.
      if (!group.first.isQueued) {
        group.first.isQueued = group.reason == null;
        wokenGroups.add(group);
      }
    }
    blocker.firstWaitGroup = null;
  }

  /** Returns the first attempt of a group that has left the queue of woken groups. */
  TrackedAttempt wakeFirst() {
    first.isQueued = false;
    first.dependencyDepth = Math.max(first.dependencyDepth, dependencyDepth);
    return first;
  }

  /** Removes the first attempt, and returns whether others remain. */
  boolean removeFirst() {
    TrackedAttempt next = first.nextWaiter;
    if (next == null) {
      return false;
    }
    first.nextWaiter = null;
    first = next;
    return true;
  }

  boolean hasReason(@Nullable Reason otherReason) {
    return reason != null && reason.equals(otherReason);
  }

  /**
   * Waits for an attempt below all members, as part of its latest group if that keeps the order.
   */
  void waitFor(TrackedAttempt blocker) {
    WaitGroup latest = blocker.firstWaitGroup;
    if (latest != null && latest.hasReason(reason) && latest.last.position < first.position) {
      latest.last.nextWaiter = first;
      latest.last = last;
    } else {
      nextGroup = latest;
      blocker.firstWaitGroup = this;
    }
  }

  @Override
  public int compareTo(WaitGroup other) {
    return Long.compare(first.position, other.first.position);
  }
}
