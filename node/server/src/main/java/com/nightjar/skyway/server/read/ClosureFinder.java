package com.nightjar.skyway.server.read;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the freezes and capacity caps of 0 over an area. */
final class ClosureFinder {
  /** The periods of a weekly schedule are listed this far, which is beyond every reservation. */
  static final long SCHEDULE_SECONDS =
      PlanValidator.MAX_FUTURE_SECONDS + 2 * PlanValidator.MAX_PAST_SECONDS;

  // The estimated sizes of a ClosedArea, of a cell's name, and of the buffers that send many of
  // them.
  private static final long PERIOD_BYTES = 96;
  private static final long CELL_BYTES = 64;
  private static final long MAX_BUFFER_BYTES = 1 << 20;

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;

  ClosureFinder(Supplier<Airspace> airspace, ReplicaCalls replica) {
    this.airspace = airspace;
    this.replica = replica;
  }

  /**
   * Returns the part of each active closure that lies in {@code area}, if {@code isSelected}
   * accepts that part.
   */
  CompletableFuture<ReadResult<List<ClosedArea>>> findClosures(
      RequestContext context,
      AreaRequest area,
      ReadBound bound,
      Predicate<Constraint.CellConstraint> isSelected) {
    Query.ActivePlans query =
        new Query.ActivePlans(area.cells(), area.window(), AreaSelection.CONSTRAINTS);
    List<ClosedArea> closed = new ArrayList<>();
    AtomicLong cellCount = new AtomicLong();
    AtomicLong byteCount = new AtomicLong();
    return replica
        .runQuery(context, query, bound)
        .thenCompose(result ->
            replica
                .scanActivePlans(
                    context,
                    query,
                    result,
                    Positions.ORIGIN,
                    record -> {
                      PlanId id =
                          Disclosure.isIdVisible(context.caller(), record.decided())
                              ? record.decided().getId()
                              : PlanId.REDACTED;
                      for (Constraint.CellConstraint closure :
                          Closures.listClosures(record.decided().plan().decodePlan())) {
                        Constraint.CellConstraint part =
                            restrictClosure(closure, area.window(), airspace.get())
                                .withCells(area.cells().intersectCells(closure.cells()));
                        if (part.cells().size() > 0 && isSelected.test(part)) {
                          List<ClosedArea> periods =
                              describeClosure(id, part, context.caller().operator());
                          PlanValidator.requireLimit(
                              "closed cells",
                              cellCount.addAndGet((long) periods.size() * part.cells().size()),
                              PlanValidator.MAX_QUERY_ENTRY_COUNT);
                          closed.addAll(periods);
                          byteCount.addAndGet(estimateBytes(periods));
                        }
                      }
                      context.reserveResponse(
                          byteCount.get() + Math.min(MAX_BUFFER_BYTES, 16 * byteCount.get()));
                      return true;
                    })
                .thenApply(_ -> new ReadResult<>(result.through(), closed, result.isStale(), 0)));
  }

  /** The periods of one closure share its cells and reason. */
  private static long estimateBytes(List<ClosedArea> periods) {
    return periods.isEmpty()
        ? 0
        : periods.size() * PERIOD_BYTES
            + periods.getFirst().cells().size() * CELL_BYTES
            + (long) Character.BYTES * periods.getFirst().reason().length();
  }

  /** Restricts {@code closure} to the slots of {@code window}. The result's window may be empty. */
  static Constraint.CellConstraint restrictClosure(
      Constraint.CellConstraint closure, Window window, Airspace airspace) {
    long startSlot =
        Math.max(airspace.getStartSlot(window), airspace.getStartSlot(closure.window()));
    long endSlot = Math.min(airspace.getEndSlot(window), airspace.getEndSlot(closure.window()));
    return (Constraint.CellConstraint)
        closure.withWindow(
            Window.ofSeconds(
                airspace.getSlotStartSeconds(startSlot), airspace.getSlotStartSeconds(endSlot)));
  }

  /** Returns one entry for each run of slots that {@code closure} covers. */
  private List<ClosedArea> describeClosure(
      PlanId id, Constraint.CellConstraint closure, @Nullable String operator) {
    Permits permits = Closures.getPermits(closure);
    List<String> cells = closure.cells().stream().mapToObj(Cells::formatCell).toList();
    List<Integer> layers =
        BitSet.valueOf(
                new long[] {Closures.getClosedLayers(closure) & airspace.get().getAllLayersMask()})
            .stream()
            .boxed()
            .toList();
    return listRuns(closure, airspace.get()).stream()
        .map(run ->
            new ClosedArea(
                id,
                cells,
                layers,
                Instant.ofEpochSecond(run.getStartSeconds()),
                Instant.ofEpochSecond(run.getEndSeconds()),
                closure.terms().reason(),
                operator != null && permits.exemptsOperator(operator),
                permits.bindsEmergencies()))
        .toList();
  }

  private static List<Window> listRuns(Constraint closure, Airspace airspace) {
    Window window = airspace.alignWindow(closure.window());
    WeeklySchedule schedule = closure.terms().schedule();
    if (schedule == null) {
      return window.startNanos() < window.endNanos() ? List.of(window) : List.of();
    }
    long endSeconds =
        Math.min(
            window.getEndSeconds(),
            airspace.getSlotStartSeconds(
                airspace.getEndSlot(window.getStartSeconds() + SCHEDULE_SECONDS)));
    List<Window> runs = new ArrayList<>();
    for (Window interval : schedule.listIntervals(window.getStartSeconds(), endSeconds)) {
      Window slots = airspace.alignWindow(interval);
      boolean isAdjacent = !runs.isEmpty() && slots.startNanos() <= runs.getLast().endNanos();
      runs.add(isAdjacent ? new Window(runs.removeLast().startNanos(), slots.endNanos()) : slots);
    }
    return runs;
  }
}
