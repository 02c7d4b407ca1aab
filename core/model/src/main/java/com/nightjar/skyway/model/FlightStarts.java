package com.nightjar.skyway.model;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds when flights start. A flight counts as started from its {@link #getClearanceNanos clearance
 * time}, because it may then have been cleared and taken off. An amendment that was filed after its
 * target had started continues a flight in the air, whenever its own reservations begin. So the
 * search follows the targets of the same operator, which the caller reads: it calls {@link
 * #addTarget} for each {@link #findNextTarget}.
 */
public final class FlightStarts {
  /** How long before its first reservation a flight can be cleared, and no longer withdrawn. */
  public static final Duration CLEARANCE_LEAD = Duration.ofSeconds(30);

  /** A flight with more earlier plans counts as started, since it may be in the air. */
  private static final int MAX_TARGET_COUNT = 1024;

  /** The search for one flight. */
  private static final class Search {
    final String operator;

    long startNanos;
    int targetCount;

    Search(String operator, long startNanos) {

      this.operator = operator;
      this.startNanos = startNanos;
    }
  }

  private record Target(Search search, PlanId id, long replacedNanos) {}

  private final long nowNanos;
  private final Map<PlanId, Search> searchById = new HashMap<>();
  private final Deque<Target> unreadTargets = new ArrayDeque<>();

  /** The search for a flight ends once it has started by {@code nowNanos}. */
  public FlightStarts(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  /** Returns the deadline of {@code unless_started} for a flight, after which it can be cleared. */
  public static long getClearanceNanos(long startNanos) {
    return startNanos - CLEARANCE_LEAD.toNanos();
  }

  public void addFlight(PlanId id, Plan plan, long filedMicros) {
    if (plan.findFlightStartNanos() instanceof Long startNanos) {
      Search search = new Search(plan.operator(), startNanos);
      searchById.put(id, search);
      enqueueTargets(search, plan, filedMicros);
    }
  }

  /** Returns the plan to read next, or null once all starts are known. */
  public @Nullable PlanId findNextTarget() {
    while (!unreadTargets.isEmpty()
        && getClearanceNanos(unreadTargets.getFirst().search().startNanos) <= nowNanos) {
      unreadTargets.removeFirst();
    }
    return unreadTargets.isEmpty() ? null : unreadTargets.getFirst().id();
  }

  /** Adds the plan that {@link #findNextTarget} named. */
  public void addTarget(Plan plan, long filedMicros) {
    Target target = unreadTargets.removeFirst();
    Search search = target.search();
    Long startNanos = plan.findFlightStartNanos();
    if (startNanos == null || !plan.operator().equals(search.operator)) {
      return;
    }
    // An amendment of a later part does not move the first part of its flight.
    if (getClearanceNanos(startNanos) <= target.replacedNanos()
        || plan.options().annotations().flightStartNanos() != null) {
      search.startNanos = Math.min(search.startNanos, startNanos);
    }
    enqueueTargets(search, plan, filedMicros);
  }

  /** Skips the plan that {@link #findNextTarget} named, which ended hours ago. */
  public void skipArchivedTarget() {
    unreadTargets.removeFirst();
  }

  /** Returns the start of an added plan, or null if it has no reservation. */
  public @Nullable Long findStartNanos(PlanId id) {
    Search search = searchById.get(id);
    return search == null ? null : search.startNanos;
  }

  public boolean hasStarted(PlanId id) {
    return findStartNanos(id) instanceof Long startNanos
        && getClearanceNanos(startNanos) <= nowNanos;
  }

  private void enqueueTargets(Search search, Plan plan, long filedMicros) {
    long filedNanos = TimeUnit.MICROSECONDS.toNanos(filedMicros);
    search.targetCount += plan.replaces().size();
    if (search.targetCount > MAX_TARGET_COUNT) {
      search.startNanos = Math.min(search.startNanos, filedNanos);
    } else {
      plan.replaces().forEach(id -> unreadTargets.add(new Target(search, id, filedNanos)));
    }
  }
}
