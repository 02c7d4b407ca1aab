package com.nightjar.skyway.server.read;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the freezes and capacity caps of 0 over an area, and the flights under one. */
public final class ClosureFinder {
  /** The periods of a weekly schedule are listed this far, which is beyond every reservation. */
  private static final long SCHEDULE_SECONDS =
      PlanValidator.MAX_FUTURE_SECONDS + 2 * PlanValidator.MAX_PAST_SECONDS;

  // The estimated sizes of a ClosedArea, of a cell's name, and of the buffers that send many of
  // them.
  private static final long PERIOD_BYTES = 96;
  private static final long CELL_BYTES = 64;
  private static final long MAX_BUFFER_BYTES = 1 << 20;

  /** The engine takes too long for the flights under more (cell, slot) pairs than this. */
  private static final long MAX_ENGINE_PAIR_COUNT = 1 << 20;

  /** The engine waits for undecided plans in the area, and for other large reads. */
  private static final long ENGINE_TIMEOUT_MILLIS = 500;

  /** The engine has forgotten, or will soon forget, a position this far below the newest. */
  private static final long MAX_ENGINE_AGE_MICROS = 2_000_000;

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final boolean toleratesOutage;

  public ClosureFinder(Supplier<Airspace> airspace, ReplicaCalls replica) {
    this(airspace, replica, /* toleratesOutage= */ false);
  }

  /** With {@code toleratesOutage}, covered flights are read from the partitions that answer. */
  public ClosureFinder(Supplier<Airspace> airspace, ReplicaCalls replica, boolean toleratesOutage) {
    this.airspace = airspace;
    this.replica = replica;
    this.toleratesOutage = toleratesOutage;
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
                            restrictClosure(closure, area.window())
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

  /**
   * Visits, perhaps repeatedly, each flight that was active at the position of {@code plan} and had
   * yet to pass through one of its closures. {@code through} is the position of the calling read.
   */
  public CompletableFuture<Boolean> visitCoveredFlights(
      RequestContext context, DecidedPlan plan, long through, Consumer<DecidedPlan> visitor) {
    return visitFlights(
        context, listRemainingClosures(plan, plan.position()), plan.position(), through, visitor);
  }

  /**
   * Visits the flights that {@code plan} covered at the position of its {@code replacement}, and
   * that the replacement does not cover.
   */
  public CompletableFuture<Boolean> visitReopenedFlights(
      RequestContext context,
      DecidedPlan plan,
      DecidedPlan replacement,
      long through,
      Consumer<DecidedPlan> visitor) {
    long position = replacement.position();
    List<Constraint.CellConstraint> remaining = listRemainingClosures(replacement, position);
    return visitFlights(
        context,
        listRemainingClosures(plan, position),
        position,
        through,
        decided -> {
          Plan flight = decided.plan().decodePlan();
          if (remaining.stream()
              .noneMatch(closure -> Closures.coversFlight(closure, flight, airspace.get()))) {
            visitor.accept(decided);
          }
        });
  }

  /**
   * Restricts the closures of {@code plan} to the time from {@code position} on. That time is equal
   * for every reader, and unlike the filing time does not follow an unconfirmed step of the clocks.
   * Positions can also lead the service time, which then counts instead.
   */
  private List<Constraint.CellConstraint> listRemainingClosures(DecidedPlan plan, long position) {
    Window future =
        Window.createOpenEnded(
            Math.min(
                replica.getTimeNanos(),
                TimeUnit.MICROSECONDS.toNanos(Positions.getMicros(position))));
    return Closures.listClosures(plan.plan().decodePlan()).stream()
        .filter(closure -> airspace.get().alignWindow(closure.window()).overlapsWindow(future))
        .map(closure -> restrictClosure(closure, future))
        .toList();
  }

  /** Visits the flights under {@code closures} that are below {@code position} and active at it. */
  private CompletableFuture<Boolean> visitFlights(
      RequestContext context,
      List<Constraint.CellConstraint> closures,
      long position,
      long through,
      Consumer<DecidedPlan> visitor) {
    AtomicBoolean usesEngine =
        new AtomicBoolean(
            !toleratesOutage
                && Positions.getMicros(through) - Positions.getMicros(position)
                    < MAX_ENGINE_AGE_MICROS);
    return Futures.visitAll(
        closures.iterator(),
        closure -> {
          Predicate<PlanRecord> visitRecord =
              record -> {
                if (record.getPosition() < position
                    && record.isActiveAt(position)
                    && Closures.coversFlight(
                        closure, record.decided().plan().decodePlan(), airspace.get())) {
                  visitor.accept(record.decided());
                }
                return true;
              };
          Supplier<CompletableFuture<Boolean>> scanStores =
              () -> scanStoredPlans(context, closure, position, visitRecord);
          if (!usesEngine.get() || countPairs(closure) > MAX_ENGINE_PAIR_COUNT) {
            return scanStores.get();
          }
          Query.ActivePlans query =
              new Query.ActivePlans(closure.cells(), closure.window(), AreaSelection.CELLS);
          return queryEngine(context, query, position)
              .thenCompose(result -> {
                usesEngine.set(result.isPresent());
                return result.isEmpty()
                    ? scanStores.get()
                    : replica.scanActivePlans(
                        context, query, result.get(), Positions.ORIGIN, visitRecord);
              });
        });
  }

  /** Yields nothing if the query fails or is late. */
  private CompletableFuture<Optional<ReadResult<List<Long>>>> queryEngine(
      RequestContext context, Query.ActivePlans query, long position) {
    // A late query of the node's own account would hold up that account's other reads.
    RequestContext queryContext =
        context.account().equals(ReadScheduler.NODE_ACCOUNT)
            ? new RequestContext(
                context.caller(),
                context.session(),
                context.executor(),
                context.consistency(),
                ReadScheduler.NODE_ACCOUNT + " closures")
            : context;
    return replica
        .runStep(queryContext, query, ReadBound.ofExact(position), /* isContinuation= */ false)
        .handle((result, _) -> Optional.ofNullable(result))
        .completeOnTimeout(Optional.empty(), ENGINE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Reads the stores through {@code position}. An unordered read would omit a flight that the
   * answering replica has deferred, so only early events use one: the feed reads their closures
   * again in order. A subscriber's own page never waits for another operator's flight.
   */
  private CompletableFuture<Boolean> scanStoredPlans(
      RequestContext context,
      Constraint.CellConstraint closure,
      long position,
      Predicate<PlanRecord> visitor) {
    PlanFilter filter =
        new PlanFilter.InArea(
            closure.cells(),
            closure.window(),
            context.caller().mayReadAll() ? null : context.caller().operator());
    // A feed starts above the archive's cutoff, before which every removed flight has ended.
    Query.Listing listing =
        new Query.Listing(
            filter,
            Positions.ORIGIN,
            position,
            ReplicaCalls.STEP_PLAN_COUNT,
            /* omitsArchived= */ true);
    if (toleratesOutage) {
      return replica.scanListing(
          context, listing, new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED), visitor);
    }
    return replica
        .awaitPosition(context, filter, Positions.ORIGIN, ReadBound.ofSession(position))
        .thenCompose(
            _ -> replica.scanListing(context, listing, ReadBound.ofExact(position), visitor));
  }

  private long countPairs(Constraint.CellConstraint closure) {
    long seconds = closure.window().getEndSeconds() - closure.window().getStartSeconds();
    return closure.cells().size()
        * Math.min(seconds, SCHEDULE_SECONDS)
        / airspace.get().getConfig().slotSeconds();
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
  private Constraint.CellConstraint restrictClosure(
      Constraint.CellConstraint closure, Window window) {
    long startSlot =
        Math.max(
            airspace.get().getStartSlot(window), airspace.get().getStartSlot(closure.window()));
    long endSlot =
        Math.min(airspace.get().getEndSlot(window), airspace.get().getEndSlot(closure.window()));
    return (Constraint.CellConstraint)
        closure.withWindow(
            Window.ofSeconds(
                airspace.get().getSlotStartSeconds(startSlot),
                airspace.get().getSlotStartSeconds(endSlot)));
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
