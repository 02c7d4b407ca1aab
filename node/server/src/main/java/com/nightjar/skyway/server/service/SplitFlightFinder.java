package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.PartIndex;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.PreemptionPlans;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the other parts of one operator's flights, for one request. A listing by reference needs
 * every shard, so it is read only for a plan that may be a part. Its calls must not overlap.
 */
final class SplitFlightFinder {
  static final int MAX_CONCURRENT_PART_COUNT = 16;

  private static final int MAX_VERSION_COUNT = 1024;

  /** Parts that ended earlier do not matter. It is within the age that an engine's query allows. */
  private static final long MAX_AGE_SECONDS = PlanValidator.MAX_PAST_SECONDS - 300;

  /**
   * What is known of a flight before the listing.
   *
   * @param versions a flight, and the operator's flights that it amends, newest first
   * @param references those under which it may have other parts
   * @param statedStartNanos the earliest {@code flight_start} of the versions, or {@link
   *     Long#MAX_VALUE}
   * @param hasPredecessor whether it states no start, and begins in a possible part with its
   *     reference
   */
  record Lineage(
      List<DecidedPlan> versions,
      Set<String> references,
      long statedStartNanos,
      boolean hasPredecessor) {
    List<PlanId> listVersionIds() {
      return versions.stream().map(DecidedPlan::getId).toList();
    }
  }

  /** {@code isComplete} is false if a shard without a majority may have a further part. */
  record ConfirmedFlight(PartIndex.Flight flight, boolean isComplete) {}

  private final ReplicaCalls replica;
  private final RequestContext context;
  private final Airspace airspace;
  private final String operator;
  private final PartIndex index;
  private final Set<String> listedReferences = new HashSet<>();
  private final Set<PlanId> listedIds = new HashSet<>();
  private final Map<PlanId, CompletableFuture<FlightPartFinder.Result>> partById = new HashMap<>();

  private volatile boolean hasUnorderedListing;

  SplitFlightFinder(
      ReplicaCalls replica, RequestContext context, Airspace airspace, String operator) {
    this.replica = replica;
    this.context = context;
    this.airspace = airspace;
    this.operator = operator;
    index = new PartIndex(airspace);
  }

  /** Returns whether a listing may lack the newest plans. */
  boolean hasUnorderedListing() {
    return hasUnorderedListing;
  }

  /** This call may overlap others. */
  CompletableFuture<Lineage> readLineage(DecidedPlan flight) {
    return new LineageReader(flight).readVersions();
  }

  /** Adds the reference of a flight without links whose preceding part is no longer active. */
  CompletableFuture<Lineage> addInactivePredecessor(Lineage lineage) {
    if (!lineage.references().isEmpty()) {
      return CompletableFuture.completedFuture(lineage);
    }
    DecidedPlan original = lineage.versions().getLast();
    CompletableFuture<Boolean> search =
        new PredecessorFinder(replica, context, airspace, original).findPredecessor();
    // A flight that was rerouted out of a failed shard must not depend on it.
    return (lineage.versions().size() == 1
            ? search
            : RemovedPlans.recoverFrom(
                ErrorCode.UNAVAILABLE, search, _ -> CompletableFuture.completedFuture(false)))
        .thenApply(isFound ->
            isFound
                ? new Lineage(
                    lineage.versions(),
                    Set.of(PlanCodec.decodeHeader(original.plan().content()).reference()),
                    lineage.statedStartNanos(),
                    true)
                : lineage);
  }

  CompletableFuture<PartIndex.Flight> findFlight(Lineage lineage) {
    return findFlight(lineage, /* needsEveryShard= */ true);
  }

  /** Like {@link #findFlight}, but in an outage it needs only the shards of the flight itself. */
  CompletableFuture<ConfirmedFlight> confirmFlight(Lineage lineage) {
    return findFlight(lineage, /* needsEveryShard= */ false)
        .thenCompose(flight ->
            hasUnorderedListing && !lineage.references().isEmpty()
                ? RemovedPlans.recoverFrom(
                    ErrorCode.UNAVAILABLE,
                    indexOwnZones(lineage, flight, new HashSet<>()),
                    _ ->
                        CompletableFuture.completedFuture(
                            new ConfirmedFlight(flight, /* isComplete= */ false)))
                : CompletableFuture.completedFuture(
                    new ConfirmedFlight(flight, /* isComplete= */ true)));
  }

  /**
   * Lists the references in the zones of {@code flight}, until that adds no zone. It finds every
   * route that links one of its parts, because {@link ExtensionResolver} stores a part of that
   * route in the linked part's home.
   */
  private CompletableFuture<ConfirmedFlight> indexOwnZones(
      Lineage lineage, PartIndex.Flight flight, Set<Integer> zones) {
    List<PlanId> versionIds = lineage.listVersionIds();
    if (!zones.addAll(
        index.listZones(
            Stream.concat(Stream.of(versionIds.getFirst()), flight.partIds().stream()).toList()))) {
      return CompletableFuture.completedFuture(
          new ConfirmedFlight(
              flight,
              Stream.concat(versionIds.stream(), flight.partIds().stream())
                  .noneMatch(index::mayBeUnlinkedPart)));
    }
    return Futures.visitAll(
            lineage.references().iterator(),
            reference -> {
              PlanFilter filter = new PlanFilter.ByLabel(operator, reference, List.copyOf(zones));
              return findLatestBound(filter)
                  .thenCompose(bound -> indexListing(filter, lineage, bound));
            })
        .thenCompose(_ -> indexOwnZones(lineage, index.findFlight(versionIds), zones));
  }

  private CompletableFuture<PartIndex.Flight> findFlight(Lineage lineage, boolean needsEveryShard) {
    if (lineage.references().isEmpty()) {
      return CompletableFuture.completedFuture(PartIndex.Flight.UNSPLIT);
    }
    return Futures.visitAll(
            lineage.references().stream()
                .filter(reference -> !listedReferences.contains(reference))
                .iterator(),
            reference -> indexReference(reference, lineage, needsEveryShard))
        .thenApply(_ -> {
          lineage.versions().stream()
              .filter(version -> !listedIds.contains(version.getId()))
              .forEach(version -> index.addPlan(new PlanRecord(version, null)));
          return index.findFlight(lineage.listVersionIds());
        });
  }

  CompletableFuture<FlightPartFinder.Result> findPart(PlanId id) {
    return partById.computeIfAbsent(
        id, _ -> new FlightPartFinder(replica, context, airspace, operator).findPart(id));
  }

  private CompletableFuture<Boolean> indexReference(
      String reference, Lineage lineage, boolean needsEveryShard) {
    PlanFilter filter = new PlanFilter.ByLabel(operator, reference);
    // Any node of a shard without a majority answers, although it may lack the newest plans.
    return RemovedPlans.recoverFrom(
            ErrorCode.UNAVAILABLE,
            findLatestBound(filter),
            _ -> {
              hasUnorderedListing = true;
              return CompletableFuture.completedFuture(
                  new ReadBound(
                      Positions.ORIGIN + (needsEveryShard ? 1 : 0), ReadBound.Mode.UNORDERED));
            })
        .thenCompose(bound -> indexListing(filter, lineage, bound))
        .thenApply(_ -> listedReferences.add(reference));
  }

  private CompletableFuture<ReadBound> findLatestBound(PlanFilter filter) {
    CompletableFuture<ReadResult<PlanPage>> start =
        replica.awaitPosition(
            context,
            filter,
            Positions.ORIGIN,
            context.withConsistency(Consistency.LATEST).getBound());
    replica.flushRequests();
    return start.thenApply(result -> ReadBound.ofExact(result.through()));
  }

  private CompletableFuture<Boolean> indexListing(
      PlanFilter filter, Lineage lineage, ReadBound bound) {
    // A plan that was filed a whole horizon of reservations before the flight has ended.
    long after =
        Positions.createPosition(
            Math.max(
                0,
                Positions.getMicros(lineage.versions().getFirst().position())
                    - TimeUnit.SECONDS.toMicros(
                        PlanValidator.MAX_FUTURE_SECONDS + MAX_AGE_SECONDS)),
            0);
    return replica.scanListing(
        context,
        new Query.Listing(
            filter, after, Long.MAX_VALUE, ReplicaCalls.STEP_PLAN_COUNT, /* omitsArchived= */ true),
        bound,
        this::indexRecord);
  }

  private boolean indexRecord(PlanRecord record) {
    if (isRecent(PlanCodec.decodeLatestEndSeconds(record.decided().plan().content()))) {
      index.addPlan(record);
      listedIds.add(record.decided().getId());
      context.reserveAnswer(index.getByteCount());
    }
    return true;
  }

  private boolean isRecent(long unixSeconds) {
    return unixSeconds > TimeUnit.NANOSECONDS.toSeconds(replica.getTimeNanos()) - MAX_AGE_SECONDS;
  }

  private final class LineageReader {
    private final Deque<DecidedPlan> unvisitedPlans = new ArrayDeque<>();
    private final List<DecidedPlan> versions = new ArrayList<>();
    private final Set<String> references = new LinkedHashSet<>();
    private long statedStartNanos = Long.MAX_VALUE;
    private long byteCount;
    private boolean mayBePart;
    private boolean hasPredecessor;

    LineageReader(DecidedPlan flight) {
      unvisitedPlans.add(flight);
    }

    CompletableFuture<Lineage> readVersions() {
      return Futures.repeatStep(this::visitNextPlan)
          .thenApply(_ ->
              new Lineage(
                  versions,
                  mayBePart || hasPredecessor ? references : Set.of(),
                  statedStartNanos,
                  hasPredecessor));
    }

    private CompletableFuture<Boolean> visitNextPlan() {
      DecidedPlan decided = unvisitedPlans.poll();
      if (decided == null || versions.size() == MAX_VERSION_COUNT) {
        return CompletableFuture.completedFuture(false);
      }
      Plan plan = decided.plan().decodePlan();
      if (plan.reservations().isEmpty()) {
        return CompletableFuture.completedFuture(true);
      }
      byteCount += decided.plan().content().length;
      context.reserveAnswer(byteCount);
      versions.add(decided);
      references.add(plan.reference());
      PlanAnnotations annotations = plan.options().annotations();
      if (annotations.flightStartNanos() instanceof Long startNanos) {
        statedStartNanos = Math.min(statedStartNanos, startNanos);
        mayBePart = true;
      }
      mayBePart |= !annotations.flightParts().isEmpty() || FlightParts.isFull(plan, airspace);
      boolean needsNeighbours =
          annotations.flightParts().isEmpty()
              && (versions.size() == 1 || plan.replaces().isEmpty());
      return replica
          .visitDecidedPlans(
              context,
              plan.replaces(),
              ReadBound.ofSession(decided.position()),
              /* isContinuation= */ true,
              target -> addTarget(plan, target))
          .thenCompose(_ ->
              needsNeighbours
                  ? visitNeighbours(decided, plan).exceptionally(this::skipEarlierRoute)
                  : CompletableFuture.completedFuture(true));
    }

    /** A flight that was rerouted out of a failed shard must not depend on it. */
    private boolean skipEarlierRoute(Throwable failure) {
      RequestException error = Failures.getRequestException(failure);
      if (versions.size() == 1 || error.getCode() != ErrorCode.UNAVAILABLE) {
        throw error;
      }
      return true;
    }

    private synchronized void addTarget(Plan plan, DecidedPlan target) {
      if (!PreemptionPlans.withdrawsTarget(plan, target.plan())) {
        unvisitedPlans.add(target);
      }
    }

    /** Only the part in which it begins identifies the last part of a flight without links. */
    private CompletableFuture<Boolean> visitNeighbours(DecidedPlan decided, Plan plan) {
      long startSlot = airspace.getStartSlot(Objects.requireNonNull(plan.findFlightWindow()));
      long startSeconds = airspace.getSlotStartSeconds(startSlot);
      if (!isRecent(airspace.getSlotStartSeconds(startSlot - 1))) {
        return CompletableFuture.completedFuture(true);
      }
      Window window =
          Window.ofSeconds(startSeconds - 1, airspace.getSlotStartSeconds(startSlot + 1));
      CellSet cells =
          PlanParts.listCells(
              plan.withEffects(
                  Amendments.clipReservations(plan.reservations(), window), List.of(), List.of()));
      Query.ActivePlans query = new Query.ActivePlans(cells, window, AreaSelection.CELLS);
      // The shard of an earlier version may have failed since.
      long position =
          versions.size() == 1
              ? Math.max(context.session(), decided.position())
              : decided.position();
      CompletableFuture<ReadResult<List<Long>>> positions =
          replica.runQuery(context, query, ReadBound.ofSession(position));
      replica.flushRequests();
      return positions.thenCompose(result ->
          result.value().equals(List.of(decided.position()))
              ? CompletableFuture.completedFuture(true)
              : replica.scanActivePlans(
                  context,
                  query,
                  result,
                  Positions.ORIGIN,
                  record -> addNeighbour(plan, record.decided())));
    }

    private boolean addNeighbour(Plan plan, DecidedPlan neighbour) {
      PlanCodec.Header header = PlanCodec.decodeHeader(neighbour.plan().content());
      if (!header.operator().equals(operator)
          || neighbour.getId().equals(versions.getFirst().getId())) {
        return true;
      }
      if (plan.options().annotations().flightStartNanos() != null) {
        references.add(header.reference());
      } else if (header.reference().equals(plan.reference())) {
        Plan other = neighbour.plan().decodePlan();
        hasPredecessor |= !other.replaces().isEmpty() || FlightParts.isFull(other, airspace);
      }
      return true;
    }
  }
}
