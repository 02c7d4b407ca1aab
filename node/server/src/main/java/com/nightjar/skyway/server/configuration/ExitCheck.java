package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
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

/** Checks that an amendment reserves new airspace only to leave a freeze. */
final class ExitCheck {
  private final ReplicaCalls replica;
  private final RequestContext context;
  private final Airspace airspace;
  private final Plan plan;

  ExitCheck(ReplicaCalls replica, RequestContext context, Airspace airspace, Plan plan) {
    this.replica = replica;
    this.context = context;
    this.airspace = airspace;
    this.plan = plan;
  }

  /** Yields whether each triple that {@code targets} do not hold belongs to a real exit. */
  CompletableFuture<Boolean> addsOnlyExit(List<Plan> targets) {
    List<Reservation> reservations = plan.reservations();
    if (plan.options().exit() instanceof FreezeExit exit) {
      Window window = airspace.alignWindow(exit.getWindow());
      reservations =
          Stream.of(new Window(0, window.startNanos()), Window.createOpenEnded(window.endNanos()))
              .flatMap(
                  outside -> Amendments.clipReservations(plan.reservations(), outside).stream())
              .toList();
    }
    Plan outsideExit = plan.withEffects(reservations, List.of(), List.of());
    return FilingDeadline.findNewFlightWindow(outsideExit, targets, airspace) == null
        ? leavesFreeze(targets)
        : CompletableFuture.completedFuture(false);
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
    if (targets.stream()
        .noneMatch(target ->
            target.findFlightWindow() instanceof Window window
                && airspace.alignWindow(window).endNanos() > replica.getTimeNanos())) {
      return CompletableFuture.completedFuture(false);
    }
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
}
