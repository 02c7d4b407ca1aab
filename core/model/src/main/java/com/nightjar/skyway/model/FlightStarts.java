package com.nightjar.skyway.model;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds when flights start. A flight counts as started from its {@link #getClearanceNanos clearance
 * time}, because it may then have been cleared and taken off. An amendment that was filed after its
 * target had started continues a flight in the air, whenever its own reservations begin. So the
 * search follows the targets of the same operator.
 */
public final class FlightStarts implements VersionSearch {
  /** How long before its first reservation a flight can be cleared, and no longer withdrawn. */
  public static final Duration CLEARANCE_LEAD = Duration.ofSeconds(30);

  /** The search for one flight. It ends once the flight has started by {@code limitNanos}. */
  private static final class Search {
    final String operator;
    final long limitNanos;
    long startNanos;

    Search(String operator, long limitNanos, long startNanos) {
      this.operator = operator;
      this.limitNanos = limitNanos;
      this.startNanos = startNanos;
    }

    boolean isComplete() {
      return getClearanceNanos(startNanos) <= limitNanos;
    }
  }

  private record Target(Search search, PlanId id, long replacedNanos) {}

  private final long nowNanos;
  private final Map<PlanId, Search> searchById = new HashMap<>();
  private final Deque<Target> unreadTargets = new ArrayDeque<>();

  public FlightStarts(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  /** Returns the deadline of {@code unless_started} for a flight, after which it can be cleared. */
  public static long getClearanceNanos(long startNanos) {
    return startNanos - CLEARANCE_LEAD.toNanos();
  }

  /**
   * Returns {@code plan} with the {@link PlanAnnotations#flightStartNanos} of a started target, if
   * only that shows the start. The plan then stays started if a salvage loses the target.
   */
  public static EncodedPlan annotatePlan(
      EncodedPlan plan, List<DecidedPlan> targets, long nowMicros) {
    if (targets.isEmpty() || !PlanCodec.hasReservations(plan.content())) {
      return plan;
    }
    FlightStarts starts = new FlightStarts(TimeUnit.MICROSECONDS.toNanos(nowMicros));
    starts.addFlight(plan.id(), plan.decodePlan(), nowMicros);
    if (starts.hasStarted(plan.id())) {
      return plan;
    }
    Map<PlanId, DecidedPlan> targetById = new HashMap<>();
    targets.forEach(target -> targetById.put(target.getId(), target));
    while (starts.findNextTarget() instanceof PlanId id) {
      if (targetById.remove(id) instanceof DecidedPlan target) {
        starts.addTarget(target.plan().decodePlan(), target.getFiledMicros());
      } else {
        starts.skipArchivedTarget();
      }
    }
    return starts.hasStarted(plan.id())
        ? PlanCodec.replaceAnnotations(
            plan,
            PlanCodec.decodeAnnotations(plan.content())
                .withFlightStart(starts.findStartNanos(plan.id())))
        : plan;
  }

  /** Adds a flight for {@link #hasStarted}. */
  public void addFlight(PlanId id, Plan plan, long filedMicros) {
    addSearch(id, plan, filedMicros, nowNanos);
  }

  /**
   * Adds a flight whose start becomes a deadline. Another node judges that by its own clock, so the
   * search ends early only at a deadline that had passed when the flight was filed.
   */
  public void addFlightForDeadline(PlanId id, Plan plan, long filedMicros) {
    addSearch(
        id, plan, filedMicros, Math.min(nowNanos, TimeUnit.MICROSECONDS.toNanos(filedMicros)));
  }

  private void addSearch(PlanId id, Plan plan, long filedMicros, long limitNanos) {
    if (plan.findFlightStartNanos() instanceof Long startNanos) {
      Search search = new Search(plan.operator(), limitNanos, startNanos);
      searchById.put(id, search);
      enqueueTargets(search, plan, filedMicros);
    }
  }

  @Override
  public @Nullable PlanId findNextTarget() {
    while (!unreadTargets.isEmpty() && unreadTargets.getFirst().search().isComplete()) {
      unreadTargets.removeFirst();
    }
    return unreadTargets.isEmpty() ? null : unreadTargets.getFirst().id();
  }

  @Override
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

  @Override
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
    plan.replaces().forEach(id -> unreadTargets.add(new Target(search, id, filedNanos)));
  }
}
