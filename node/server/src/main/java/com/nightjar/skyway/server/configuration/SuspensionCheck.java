package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks a suspended operator's plan. It may concern only flights that have started, and add
 * airspace only for an exit.
 */
public final class SuspensionCheck {
  private final ReplicaCalls replica;
  private final RequestContext context;
  private final Airspace airspace;
  private final Plan plan;

  public SuspensionCheck(
      ReplicaCalls replica, RequestContext context, Airspace airspace, Plan plan) {
    this.replica = replica;
    this.context = context;
    this.airspace = airspace;
    this.plan = plan;
  }

  public static boolean namesFlight(Plan plan) {
    return plan.isContingency() || !plan.replaces().isEmpty();
  }

  public CompletableFuture<?> checkPlan() {
    List<PlanId> ids =
        Stream.concat(plan.replaces().stream(), Stream.ofNullable(plan.options().contingencyFor()))
            .distinct()
            .toList();
    return replica
        .readDecidedPlans(context, ids, context.withConsistency(Consistency.LATEST).getBound())
        .thenCompose(planById -> {
          requirePermitted(planById.size() == ids.size());
          List<Plan> targets =
              planById.values().stream().map(named -> named.plan().decodePlan()).toList();
          requirePermitted(addsOnlyExit(targets));
          return leavesFreeze(targets)
              .thenAccept(this::requirePermitted)
              .thenCompose(_ ->
                  Futures.visitAll(
                      planById.values().stream()
                          .filter(named -> !named.plan().decodePlan().isContingency())
                          .iterator(),
                      this::hasStarted));
        })
        .thenAccept(this::requirePermitted);
  }

  /**
   * Yields whether the plan adds nothing, or leads a flight that has not ended out of another
   * operator's freeze and no further than a contingency may reach.
   */
  private CompletableFuture<Boolean> leavesFreeze(List<Plan> targets) {
    if (!(plan.options().exit() instanceof FreezeExit exit)
        || FilingDeadline.findNewFlightWindow(plan, targets, airspace) == null) {
      return CompletableFuture.completedFuture(true);
    }
    requirePermitted(
        targets.stream()
            .anyMatch(target ->
                target.findFlightWindow() instanceof Window window
                    && airspace.alignWindow(window).endNanos() > replica.getTimeNanos()));
    CellSet cells =
        CellSet.of(
            LongStream.concat(LongStream.of(exit.cell()), PlanParts.listCells(plan).stream())
                .toArray());
    Set<CellSet> freezeAreas = new HashSet<>();
    Query.ActivePlans query =
        new Query.ActivePlans(cells, exit.getWindow(), AreaSelection.CONSTRAINTS);
    CompletableFuture<ReadResult<List<Long>>> positions =
        replica.runQuery(context.withConsistency(Consistency.LATEST), query);
    replica.flushRequests();
    List<CellSet> heldCells = targets.stream().map(PlanParts::listCells).toList();
    return positions
        .thenCompose(result ->
            replica.scanActivePlans(
                context,
                query,
                result,
                Positions.ORIGIN,
                record -> {
                  Plan other = record.decided().plan().decodePlan();
                  for (Constraint constraint : other.constraints()) {
                    if (constraint instanceof Constraint.Freeze freeze
                        && !other.operator().equals(plan.operator())
                        && (freeze.layerMask() >>> exit.layer() & 1) != 0
                        && freeze.coversAnySlot(
                            airspace.getStartSlot(exit.getWindow()),
                            airspace.getEndSlot(exit.getWindow()),
                            airspace)) {
                      freezeAreas.add(freeze.cells());
                    }
                  }
                  return true;
                }))
        .thenApply(_ -> findConnectedCells(exit.cell(), freezeAreas))
        .thenApply(frozenCells ->
            frozenCells.contains(exit.cell())
                && cells.stream()
                    .allMatch(cell ->
                        frozenCells.contains(cell)
                            || heldCells.stream().anyMatch(held -> held.contains(cell))
                            || Cells.H3.gridDisk(cell, Contingencies.MAX_GRID_DISTANCE).stream()
                                .anyMatch(frozenCells::contains)));
  }

  /** Returns the connected component of {@code origin} in the union of {@code areas}. */
  private static Set<Long> findConnectedCells(long origin, Set<CellSet> areas) {
    Set<Long> connectedCells = new HashSet<>();
    Deque<Long> queue = new ArrayDeque<>(List.of(origin));
    while (queue.poll() instanceof Long cell) {
      if (areas.stream().anyMatch(area -> area.contains(cell)) && connectedCells.add(cell)) {
        queue.addAll(Cells.H3.gridDisk(cell, 1));
      }
    }
    return connectedCells;
  }

  private boolean addsOnlyExit(List<Plan> targets) {
    List<Reservation> reservations = plan.reservations();
    if (plan.options().exit() instanceof FreezeExit exit) {
      Window window = airspace.alignWindow(exit.getWindow());
      reservations =
          Stream.of(new Window(0, window.startNanos()), Window.createOpenEnded(window.endNanos()))
              .flatMap(
                  outside -> Amendments.clipReservations(plan.reservations(), outside).stream())
              .toList();
    }
    return targets.stream().allMatch(target -> target.operator().equals(plan.operator()))
        && (plan.isContingency()
            || plan.constraints().stream().allMatch(constraint -> isRepeated(constraint, targets)))
        && FilingDeadline.findNewFlightWindow(
                plan.withEffects(reservations, List.of(), List.of()), targets, airspace)
            == null;
  }

  private static boolean isRepeated(Constraint constraint, List<Plan> targets) {
    return targets.stream()
        .anyMatch(target ->
            Amendments.clipConstraints(target.constraints(), constraint.window().startNanos())
                .contains(constraint));
  }

  private CompletableFuture<Boolean> hasStarted(DecidedPlan flight) {
    FlightStarts starts = new FlightStarts(replica.getTimeNanos());
    starts.addFlight(flight.getId(), flight.plan().decodePlan(), flight.getFiledMicros());
    return Futures.repeatStep(() -> readNextVersion(starts))
        .thenApply(_ -> starts.hasStarted(flight.getId()));
  }

  private CompletableFuture<Boolean> readNextVersion(FlightStarts starts) {
    if (!(starts.findNextTarget() instanceof PlanId id)) {
      return CompletableFuture.completedFuture(false);
    }
    return replica
        .readDecidedPlans(
            context, List.of(id), context.withConsistency(Consistency.LATEST).getBound())
        .thenApply(planById -> {
          if (planById.get(id) instanceof DecidedPlan version) {
            starts.addTarget(version.plan().decodePlan(), version.getFiledMicros());
          } else {
            starts.skipArchivedTarget();
          }
          return true;
        });
  }

  private void requirePermitted(boolean isPermitted) {
    if (!isPermitted) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "operator \"%s\" is suspended; it can only shorten a flight that has started, or file its exit or contingency"
              .formatted(plan.operator()));
    }
  }
}
