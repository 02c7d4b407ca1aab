package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.RecordPages;
import com.nightjar.skyway.storage.Resources;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;

/** Merges sources by position. One copy of a plan suffices, but no source may contradict it. */
final class PlanMerger {
  private static final class Cursor {
    final PlanSource source;
    final RecordPages pages;
    final Deque<PlanRecord> page = new ArrayDeque<>();
    final int sourceIndex;
    final long lastPosition;
    long visitedPosition = Positions.ORIGIN;

    Cursor(PlanSource source, RecordPages pages, int sourceIndex) {
      this.source = source;
      this.pages = pages;
      this.sourceIndex = sourceIndex;
      lastPosition = source.getLastPosition();
    }

    long getPosition() {
      return page.getFirst().getPosition();
    }
  }

  private final List<PlanSource> sources;
  private final boolean wasForced;

  /**
   * Creates a merger.
   *
   * @param wasForced whether an earlier release forced a recovery. Other partitions may then store
   *     a plan that its home partition lost, and which is no longer part of the history
   */
  PlanMerger(List<PlanSource> sources, boolean wasForced) {
    this.sources =
        sources.stream().sorted(Comparator.comparingLong(PlanSource::getStartPosition)).toList();
    this.wasForced = wasForced;
  }

  /** Visits each plan above {@code after} once, in position order. */
  void scanPlans(long after, History.Visitor visitor) throws IOException {
    try (Resources resources = new Resources()) {
      PriorityQueue<Cursor> queue =
          new PriorityQueue<>(
              Comparator.comparingLong(Cursor::getPosition)
                  .thenComparingInt(cursor -> cursor.sourceIndex));
      List<Cursor> cursors = new ArrayList<>();
      int openedCount = 0;
      while (openedCount < sources.size() || !queue.isEmpty()) {
        // Hundreds of incremental backups are open only in turn.
        if (openedCount < sources.size()
            && (queue.isEmpty()
                || sources.get(openedCount).getStartPosition() < queue.element().getPosition())) {
          PlanSource source = sources.get(openedCount);
          cursors.removeIf(cursor -> cursor.lastPosition <= source.getStartPosition());
          cursors.add(
              new Cursor(source, resources.addResource(source.openPlans(after)), openedCount++));
          enqueueCursor(cursors.getLast(), queue);
          continue;
        }
        PlanSource holder = queue.element().source;
        DecidedPlan plan = queue.element().page.getFirst().decided();
        removeCopies(plan, holder, queue);
        if (plan.position() > after && isInHistory(plan, holder, cursors)) {
          visitor.visitPlan(plan);
        }
      }
    }
  }

  private static void removeCopies(DecidedPlan plan, PlanSource holder, PriorityQueue<Cursor> queue)
      throws IOException {
    while (!queue.isEmpty() && queue.element().getPosition() == plan.position()) {
      Cursor cursor = queue.remove();
      DecidedPlan copy = cursor.page.removeFirst().decided();
      if (!copy.getId().equals(plan.getId()) || !copy.verdict().equals(plan.verdict())) {
        throw new ForkedHistoryException(holder, cursor.source, plan.position());
      }
      cursor.visitedPosition = plan.position();
      enqueueCursor(cursor, queue);
    }
  }

  private boolean isInHistory(DecidedPlan plan, PlanSource holder, List<Cursor> cursors)
      throws IOException {
    int homeZone = plan.getId().getHomeZone();
    for (Cursor cursor : cursors) {
      if (cursor.visitedPosition != plan.position()
          && cursor.source.hasOutcome(homeZone, plan.position())
          && !cursor.source.getRemovedRange().isRemoved(plan.position())) {
        if (wasForced
            && cursors.stream()
                .noneMatch(other ->
                    other.visitedPosition == plan.position() && other.source.hasZone(homeZone))) {
          return false;
        }
        throw new ForkedHistoryException(holder, cursor.source, plan.position());
      }
    }
    return true;
  }

  private static void enqueueCursor(Cursor cursor, PriorityQueue<Cursor> queue) throws IOException {
    if (!cursor.page.isEmpty() || cursor.page.addAll(cursor.pages.readPage())) {
      queue.add(cursor);
    } else {
      cursor.pages.close();
    }
  }
}
