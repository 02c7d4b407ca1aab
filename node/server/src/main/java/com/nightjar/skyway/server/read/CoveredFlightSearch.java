package com.nightjar.skyway.server.read;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Finds the flights under the closures of one page of a feed, each at its own position. The engine
 * answers for recent positions. The stores' index has only zones and days, so the other closures
 * share one scan for each zone. Each call must follow the completion of the previous one, and a
 * visitor may be called, also repeatedly for one flight, until {@link #scanStores} completes.
 */
public final class CoveredFlightSearch {
  /** The engine takes too long for the flights under more (cell, slot) pairs than this. */
  private static final long MAX_ENGINE_PAIR_COUNT = 1 << 20;

  /** The engine waits for undecided plans in the area, and for other large reads. */
  private static final long ENGINE_TIMEOUT_MILLIS = 500;

  /** The engine has forgotten, or will soon forget, a position this far below the newest. */
  private static final long MAX_ENGINE_AGE_MICROS = 2_000_000;

  /** Bounds the memory of {@link #searchesByZone}, and the size of a scan's filter. */
  private static final int MAX_PENDING_CELL_COUNT = 100_000;

  /**
   * It asks for the flights under {@code closure} that are below {@code position} and active at it.
   */
  private record Search(
      Constraint.CellConstraint closure, long position, BiConsumer<DecidedPlan, Plan> visitor) {}

  private final Airspace airspace;
  private final ReplicaCalls replica;
  private final RequestContext context;
  private final long through;
  private final boolean toleratesOutage;
  private final Map<Integer, List<Search>> searchesByZone = new LinkedHashMap<>();
  private int pendingCellCount;

  /**
   * {@code through} is the position of the calling read. With {@code toleratesOutage}, flights are
   * read from the partitions that answer.
   */
  public CoveredFlightSearch(
      Airspace airspace,
      ReplicaCalls replica,
      RequestContext context,
      long through,
      boolean toleratesOutage) {
    this.airspace = airspace;
    this.replica = replica;
    this.context = context;
    this.through = through;
    this.toleratesOutage = toleratesOutage;
  }

  /** Returns whether the closures of a plan at {@code position} get queries of their own. */
  public boolean usesEngine(long position) {
    return !toleratesOutage
        && Positions.getMicros(through) - Positions.getMicros(position) < MAX_ENGINE_AGE_MICROS;
  }

  /**
   * Visits each flight that was active at the position of {@code plan} and had yet to pass through
   * one of its closures.
   */
  public CompletableFuture<Boolean> visitCoveredFlights(
      DecidedPlan plan, Consumer<DecidedPlan> visitor) {
    return visitFlights(
        listRemainingClosures(plan, plan.position()),
        plan.position(),
        (decided, _) -> visitor.accept(decided));
  }

  /**
   * Visits the flights that {@code plan} covered at the position of its {@code replacement}, and
   * that the replacement does not cover.
   */
  public CompletableFuture<Boolean> visitReopenedFlights(
      DecidedPlan plan, DecidedPlan replacement, Consumer<DecidedPlan> visitor) {
    long position = replacement.position();
    List<Constraint.CellConstraint> remaining = listRemainingClosures(replacement, position);
    pendingCellCount += remaining.stream().mapToInt(closure -> closure.cells().size()).sum();
    return visitFlights(
        listRemainingClosures(plan, position),
        position,
        (decided, flight) -> {
          if (remaining.stream()
              .noneMatch(closure -> Closures.coversFlight(closure, flight, airspace))) {
            visitor.accept(decided);
          }
        });
  }

  /** Completes the visits that wait for a scan. */
  public CompletableFuture<Boolean> scanStores() {
    List<List<Search>> groups = List.copyOf(searchesByZone.values());
    searchesByZone.clear();
    pendingCellCount = 0;
    return Futures.visitAll(groups.iterator(), this::scanStoredPlans);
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
        .filter(closure -> airspace.alignWindow(closure.window()).overlapsWindow(future))
        .map(closure -> ClosureFinder.restrictClosure(closure, future, airspace))
        .toList();
  }

  private CompletableFuture<Boolean> visitFlights(
      List<Constraint.CellConstraint> closures,
      long position,
      BiConsumer<DecidedPlan, Plan> visitor) {
    AtomicBoolean usesEngine = new AtomicBoolean(usesEngine(position));
    return Futures.visitAll(
        closures.iterator(),
        closure -> {
          Search search = new Search(closure, position, visitor);
          if (!usesEngine.get() || countPairs(closure) > MAX_ENGINE_PAIR_COUNT) {
            return queueSearch(search);
          }
          Query.ActivePlans query =
              new Query.ActivePlans(closure.cells(), closure.window(), AreaSelection.CELLS);
          return queryEngine(query, position)
              .thenCompose(result -> {
                usesEngine.set(result.isPresent());
                return result.isEmpty()
                    ? queueSearch(search)
                    : replica.scanActivePlans(
                        context,
                        query,
                        result.get(),
                        Positions.ORIGIN,
                        record -> visitRecord(record, _ -> Stream.of(search)));
              });
        });
  }

  private CompletableFuture<Boolean> queueSearch(Search search) {
    CellSet cells = search.closure().cells();
    searchesByZone
        .computeIfAbsent(Zones.listCellZones(cells)[0], _ -> new ArrayList<>())
        .add(search);
    pendingCellCount += cells.size();
    return pendingCellCount > MAX_PENDING_CELL_COUNT
        ? scanStores()
        : CompletableFuture.completedFuture(true);
  }

  private boolean visitRecord(PlanRecord record, Function<Plan, Stream<Search>> findSearches) {
    Plan flight = record.decided().plan().decodePlan();
    findSearches
        .apply(flight)
        .filter(search ->
            record.getPosition() < search.position()
                && record.isActiveAt(search.position())
                && Closures.coversFlight(search.closure(), flight, airspace))
        .forEach(search -> search.visitor().accept(record.decided(), flight));
    return true;
  }

  /** Yields nothing if the query fails or is late. */
  private CompletableFuture<Optional<ReadResult<List<Long>>>> queryEngine(
      Query.ActivePlans query, long position) {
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
   * Reads the stores through the last position of {@code searches}. An unordered read would omit a
   * flight that the answering replica has deferred, so only early events use one: the feed reads
   * their closures again in order. A subscriber's own page never waits for another operator's
   * flight.
   */
  private CompletableFuture<Boolean> scanStoredPlans(List<Search> searches) {
    Long2ObjectHashMap<BitSet> indexesByCell = new Long2ObjectHashMap<>();
    long position = Positions.ORIGIN;
    long startNanos = Long.MAX_VALUE;
    long endNanos = Long.MIN_VALUE;
    for (int index = 0; index < searches.size(); index++) {
      Constraint.CellConstraint closure = searches.get(index).closure();
      for (long cell : closure.cells().stream().toArray()) {
        indexesByCell.computeIfAbsent(cell, (long _) -> new BitSet()).set(index);
      }
      position = Math.max(position, searches.get(index).position());
      startNanos = Math.min(startNanos, closure.window().startNanos());
      endNanos = Math.max(endNanos, closure.window().endNanos());
    }
    Function<Plan, Stream<Search>> findSearches =
        flight -> {
          BitSet indexes = new BitSet();
          flight.reservations().stream()
              .flatMapToLong(reservation -> reservation.cells().stream())
              .mapToObj(indexesByCell::get)
              .filter(Objects::nonNull)
              .forEach(indexes::or);
          return indexes.stream().mapToObj(searches::get);
        };
    PlanFilter filter =
        new PlanFilter.InArea(
            CellSet.of(indexesByCell.keySet().stream().mapToLong(Long::longValue).toArray()),
            new Window(startNanos, endNanos),
            context.caller().mayReadAll() ? null : context.caller().operator());
    return scanListing(filter, position, record -> visitRecord(record, findSearches));
  }

  private CompletableFuture<Boolean> scanListing(
      PlanFilter filter, long position, Predicate<PlanRecord> visitor) {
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
        * Math.min(seconds, ClosureFinder.SCHEDULE_SECONDS)
        / airspace.getConfig().slotSeconds();
  }
}
