package com.nightjar.skyway.model;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the declared cells that are far from a flight's route of the last hour. An amendment omits
 * the passed route, and an aircraft without a link may never get it. So each version counts that
 * had started when it was replaced within that hour.
 */
public final class RecentRoute implements VersionSearch {
  private record Target(PlanId id, long replacedNanos) {}

  private final String operator;
  private final Window window;
  private final SequencedMap<Long, List<Long>> neighborsByDistantCell = new LinkedHashMap<>();
  private final Deque<Target> unreadTargets = new ArrayDeque<>();

  public RecentRoute(Plan declaration, Plan flight, long filedMicros, long nowNanos) {
    Constraint.Freeze freeze = Contingencies.getFreeze(declaration);
    long endNanos = freeze.window().endNanos();
    operator = flight.operator();
    window =
        new Window(Math.min(nowNanos, endNanos) - Contingencies.MAX_OVERSTAY.toNanos(), endNanos);
    freeze.cells().stream()
        .forEach(cell ->
            neighborsByDistantCell.put(
                cell, Cells.H3.gridDisk(cell, Contingencies.MAX_GRID_DISTANCE)));
    addRoute(flight);
    enqueueTargets(flight, filedMicros);
  }

  @Override
  public @Nullable PlanId findNextTarget() {
    return neighborsByDistantCell.isEmpty() || unreadTargets.isEmpty()
        ? null
        : unreadTargets.getFirst().id();
  }

  @Override
  public void addTarget(Plan plan, long filedMicros) {
    long replacedNanos = unreadTargets.removeFirst().replacedNanos();
    if (plan.operator().equals(operator) && plan.findFlightWindow() instanceof Window reserved) {
      if (FlightStarts.getClearanceNanos(reserved.startNanos()) <= replacedNanos) {
        addRoute(plan);
      }
      enqueueTargets(plan, filedMicros);
    }
  }

  @Override
  public void skipArchivedTarget() {
    unreadTargets.removeFirst();
  }

  /** Returns a declared cell that is near no version so far. */
  @Nullable Long findDistantCell() {
    return neighborsByDistantCell.isEmpty() ? null : neighborsByDistantCell.firstEntry().getKey();
  }

  private void addRoute(Plan version) {
    LongHashSet cells = new LongHashSet();
    for (Reservation reservation : Amendments.clipReservations(version.reservations(), window)) {
      reservation.cells().stream().forEach(cells::add);
    }
    neighborsByDistantCell
        .values()
        .removeIf(neighbors -> neighbors.stream().anyMatch(cells::contains));
  }

  private void enqueueTargets(Plan version, long filedMicros) {
    long filedNanos = TimeUnit.MICROSECONDS.toNanos(filedMicros);
    if (filedNanos > window.startNanos()) {
      version.replaces().forEach(id -> unreadTargets.add(new Target(id, filedNanos)));
    }
  }
}
