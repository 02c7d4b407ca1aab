package com.nightjar.skyway.server.feed;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.server.security.Caller;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Finds one subscriber's withdrawals and closures above a feed position that stands still or lags,
 * and remembers them until the position has passed them. It has one read in progress at most.
 *
 * <p>One cursor follows the ends of the stores. A plan that is decided late lies below that cursor,
 * so a second one scans the whole range from time to time.
 */
final class EarlyNotices {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MIN_RESCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The pause after a rescan is this many times its duration. */
  private static final int RESCAN_PAUSE_FACTOR = 10;

  private final Caller caller;

  private final LongFunction<CompletableFuture<FeedPage>> readPageAfter;
  private final NavigableMap<Long, Set<PlanId>> sentIdsByPosition = new TreeMap<>();
  private final NavigableSet<Long> prematurePositions = new TreeSet<>();
  private long endCursor;
  private long rescanCursor;
  private long rescanDueNanos = System.nanoTime();
  private long rescanCostNanos;
  private long pollDueNanos = System.nanoTime();
  private boolean lacksPartition;

  EarlyNotices(Caller caller, LongFunction<CompletableFuture<FeedPage>> readPageAfter) {

    this.caller = caller;
    this.readPageAfter = readPageAfter;
  }

  /** Yields further notices above {@code position}, which then count as sent. */
  CompletableFuture<List<FeedPage.Notice>> readNotices(long position) {
    List<FeedPage.Notice> notices = new ArrayList<>();
    return new CompletableFuture<Long>()
        .completeOnTimeout(
            Math.max(position, endCursor), pollDueNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
        .thenCompose(readPageAfter::apply)
        .thenCompose(page -> {
          endCursor = page.getEnd();
          pollDueNanos = System.nanoTime() + (page.hasMore() ? 0 : POLL_INTERVAL_NANOS);
          lacksPartition = page.isStale();
          addNotices(page, position, notices);
          return System.nanoTime() - rescanDueNanos < 0
              ? CompletableFuture.allOf()
              : continueRescan(position, notices);
        })
        .thenApply(_ -> notices);
  }

  /** Returns whether {@link #readNotices} would start without a delay. */
  boolean isPollDue() {
    return System.nanoTime() - pollDueNanos >= 0;
  }

  /** Returns whether a partition was stale, or did not answer, in the last read. */
  boolean lacksPartition() {
    return lacksPartition;
  }

  /** Returns false also if a flight under a closure was undecided or unreadable at the time. */
  boolean wasSent(FeedPage.Notice notice) {
    return sentIdsByPosition.get(notice.record().getPosition()) instanceof Set<PlanId> ids
        && ids.containsAll(notice.replaced())
        && ids.containsAll(notice.covered())
        && notice.reopened().isEmpty();
  }

  /**
   * Returns whether the notice preceded the verdict of a plan that it names, and must follow it
   * too.
   */
  boolean needsRepetition(FeedPage.Notice notice) {
    return prematurePositions.contains(notice.record().getPosition());
  }

  void removeThrough(long position) {
    prematurePositions.headSet(position, true).clear();
    sentIdsByPosition.headMap(position, true).clear();
  }

  private CompletableFuture<Void> continueRescan(long position, List<FeedPage.Notice> notices) {
    long startNanos = System.nanoTime();
    return readPageAfter
        .apply(Math.max(position, rescanCursor))
        .thenAccept(page -> {
          addNotices(page, position, notices);
          pollDueNanos = page.hasMore() ? System.nanoTime() : pollDueNanos;
          rescanCursor = page.hasMore() ? page.getEnd() : position;
          rescanCostNanos += System.nanoTime() - startNanos;
          if (!page.hasMore()) {
            rescanDueNanos =
                System.nanoTime()
                    + Math.max(MIN_RESCAN_INTERVAL_NANOS, RESCAN_PAUSE_FACTOR * rescanCostNanos);
            rescanCostNanos = 0;
          }
        });
  }

  private void addNotices(FeedPage page, long position, List<FeedPage.Notice> notices) {
    for (FeedPage.Notice notice : page.listNotices(caller, page.getStart())) {
      if (isUrgent(page, notice) && !wasSent(notice)) {
        Set<PlanId> ids =
            sentIdsByPosition.computeIfAbsent(notice.record().getPosition(), _ -> new HashSet<>());
        ids.addAll(notice.replaced());
        ids.addAll(notice.covered());
        notices.add(notice);
        if (page.namesPlanAbove(notice, position)) {
          prematurePositions.add(notice.record().getPosition());
        }
      }
    }
  }

  private boolean isUrgent(FeedPage page, FeedPage.Notice notice) {
    return caller.mayReadAll() ? page.isUrgent(notice) : !caller.mayRead(notice.record().decided());
  }
}
