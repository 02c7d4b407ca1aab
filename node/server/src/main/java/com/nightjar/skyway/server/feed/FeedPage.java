package com.nightjar.skyway.server.feed;

import com.nightjar.skyway.model.CellGroups;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.read.CoveredFlightSearch;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Consecutive decided plans, and their effects. Those follow from the state at each plan's
 * position, whenever the page is read. Subscribers share a page, so each step runs once.
 */
final class FeedPage {
  /**
   * A plan, the plans of one subscriber that it withdrew or that its closures cover, and the
   * closures that it lifted from that subscriber's flights.
   */
  record Notice(
      PlanRecord record, Set<PlanId> replaced, Set<PlanId> covered, Set<PlanId> reopened) {
    Notice(PlanRecord record) {
      this(record, new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>());
    }
  }

  /**
   * A recent closure takes queries of its own, and a subscriber gets no event before its page is
   * resolved.
   */
  private static final int MAX_CLOSURE_COUNT = 16;

  /** The older closures of a zone share one scan. */
  private static final int MAX_ZONE_COUNT = 64;

  /** Bounds the ids in all notices of a page with more than {@link #MAX_CLOSURE_COUNT} closures. */
  private static final int MAX_COVERED_COUNT = 1 << 18;

  /** What one operator is told, or the authority. Most audiences have no subscriber. */
  private static final class Audience {
    final List<PlanRecord> ownRecords = new ArrayList<>();

    /** The plans with effects, and from the first listing on also the other own plans. */
    final SortedMap<Long, Notice> notices = new TreeMap<>();

    synchronized Collection<Notice> listNotices(long after) {
      for (PlanRecord record : ownRecords) {
        notices.putIfAbsent(record.getPosition(), new Notice(record, Set.of(), Set.of(), Set.of()));
      }
      ownRecords.clear();
      return notices.tailMap(after + 1).values();
    }
  }

  private final long start;
  private final ReadBound bound;
  private final Set<Long> withdrawalPositions = new HashSet<>();
  private final Map<PlanId, Long> positionByNamedPlan = new ConcurrentHashMap<>();
  private final Set<PlanId> flightlessTargetIds = ConcurrentHashMap.newKeySet();
  private final List<PlanRecord> closureRecords = new ArrayList<>();
  private final Audience authority = new Audience();
  private final Map<String, Audience> audienceByOperator = new HashMap<>();

  /** Only {@link #resolveEffects} shortens it. */
  private ReadResult<PlanPage> result;

  private int coveredCount;

  /** {@code bound} finds the targets of the plans. */
  FeedPage(long start, ReadResult<PlanPage> result, ReadBound bound) {
    this.start = start;
    this.bound = bound;
    this.result = result;
  }

  /** Returns the position above which the page starts. */
  long getStart() {
    return start;
  }

  /** Returns the position up to which no plan is missing. */
  long getEnd() {
    return Math.max(start, result.value().completeThrough());
  }

  boolean hasMore() {
    return getEnd() < result.through();
  }

  boolean isStale() {
    return result.isStale();
  }

  /**
   * Finds the owner of every replaced plan and the flights under every closure. It precedes {@link
   * #listNotices}.
   */
  CompletableFuture<FeedPage> resolveEffects(
      RequestContext context, ReplicaCalls replica, CoveredFlightSearch search) {
    selectClosures(search);
    List<PlanId> targetIds =
        listRecords().stream()
            .flatMap(record -> record.decided().listReplacedIds().stream())
            .toList();

    Map<PlanId, String> ownerByTarget = new ConcurrentHashMap<>();
    Set<PlanId> closureIds = ConcurrentHashMap.newKeySet();
    Consumer<DecidedPlan> addTarget =
        target -> {
          ownerByTarget.put(target.getId(), getOwner(target));
          if (!isFlight(target)) {
            flightlessTargetIds.add(target.getId());
          }
        };
    return replica
        .visitDecidedPlans(
            context,
            targetIds,
            bound,
            /* isContinuation= */ true,
            target -> {
              addTarget.accept(target);
              positionByNamedPlan.put(target.getId(), target.position());
              if (bound.mode() != ReadBound.Mode.UNORDERED
                  && hasClosure(target, new CellGroups())) {
                closureIds.add(target.getId());
              }
            })
        .thenCompose(_ ->
            RemovedPlans.readStubs(
                replica,
                context,
                targetIds.stream().filter(id -> !ownerByTarget.containsKey(id)).toList(),
                bound))
        .thenAccept(stubs -> stubs.values().forEach(stub -> addTarget.accept(stub.decided())))
        .thenCompose(_ ->
            Futures.visitAll(
                List.copyOf(closureRecords).iterator(),
                record ->
                    record.getPosition() > getEnd()
                        ? CompletableFuture.completedFuture(false)
                        : search.visitCoveredFlights(
                            record.decided(), flight -> addCoveredFlight(record, flight))))
        .thenCompose(_ -> search.scanStores())
        .thenAccept(_ -> listRecords().forEach(record -> addVerdict(record, ownerByTarget)))
        .thenCompose(_ ->
            Futures.visitAll(
                (closureIds.isEmpty() ? List.<PlanRecord>of() : listRecords()).iterator(),
                record ->
                    Futures.visitAll(
                        record.decided().listReplacedIds().stream()
                            .filter(closureIds::contains)
                            .iterator(),
                        id -> addReopening(context, replica, search, record, id))))
        .thenCompose(_ -> search.scanStores())
        .thenApply(_ -> this);
  }

  private List<PlanRecord> listRecords() {
    return result.value().records();
  }

  /** Leaves the last closures to the next page, if those of this one cover too many flights. */
  private void addCoveredFlight(PlanRecord record, DecidedPlan flight) {
    if (record.getPosition() > getEnd()) {
      return;
    }
    positionByNamedPlan.put(flight.getId(), flight.position());
    for (Notice notice : getNotices(record, getOwner(flight))) {
      coveredCount += notice.covered().add(flight.getId()) ? 1 : 0;
    }
    while (coveredCount > MAX_COVERED_COUNT && closureRecords.size() > MAX_CLOSURE_COUNT) {
      PlanRecord last = closureRecords.removeLast();
      endBeforeRecord(listRecords().indexOf(last));
      Stream.concat(Stream.of(authority), audienceByOperator.values().stream())
          .map(audience -> audience.notices.remove(last.getPosition()))
          .filter(Objects::nonNull)
          .forEach(notice -> coveredCount -= notice.covered().size());
    }
  }

  /** Reads the closure again, because all those of a page could exceed the memory. */
  private CompletableFuture<Boolean> addReopening(
      RequestContext context,
      ReplicaCalls replica,
      CoveredFlightSearch search,
      PlanRecord record,
      PlanId id) {
    List<DecidedPlan> found = new CopyOnWriteArrayList<>();
    return replica
        .visitDecidedPlans(context, List.of(id), bound, /* isContinuation= */ true, found::add)
        .thenCompose(_ ->
            Futures.visitAll(
                found.iterator(),
                closure -> {
                  PlanId publicId = closure.plan().decodePlan().isPrivate() ? PlanId.REDACTED : id;
                  return search.visitReopenedFlights(
                      closure,
                      record.decided(),
                      flight ->
                          getNotices(record, getOwner(flight))
                              .forEach(notice -> notice.reopened().add(publicId)));
                }));
  }

  /** Returns what {@code caller} is told of the plans above {@code after}. */
  Collection<Notice> listNotices(Caller caller, long after) {
    Audience audience = caller.mayReadAll() ? authority : audienceByOperator.get(caller.operator());
    if (audience == null || after >= getEnd()) {
      return List.of();
    }
    Collection<Notice> notices = audience.listNotices(after);
    return caller.mayReadAll() || caller.mayManageFlights()
        ? notices
        : notices.stream()
            .map(this::removeFlights)
            .filter(notice ->
                caller.mayRead(notice.record().decided())
                    || (!caller.isOwner(notice.record().decided()) && !notice.replaced().isEmpty()))
            .toList();
  }

  /** A token with only scope constraints learns nothing of its operator's flights. */
  private Notice removeFlights(Notice notice) {
    Set<PlanId> replaced = new LinkedHashSet<>(notice.replaced());
    replaced.retainAll(flightlessTargetIds);
    return new Notice(notice.record(), replaced, Set.of(), Set.of());
  }

  /** Returns whether the plan covers flights, or replaces another operator's plan. */
  boolean isUrgent(Notice notice) {
    return !notice.covered().isEmpty()
        || withdrawalPositions.contains(notice.record().getPosition());
  }

  boolean namesPlanAbove(Notice notice, long position) {
    return Stream.concat(notice.replaced().stream(), notice.covered().stream())
        .anyMatch(id -> positionByNamedPlan.getOrDefault(id, position) > position);
  }

  private void addVerdict(PlanRecord record, Map<PlanId, String> ownerByTarget) {
    if (record.decided().getId().isChange()) {
      return;
    }
    authority.ownRecords.add(record);
    getAudience(getOwner(record.decided())).ownRecords.add(record);
    for (PlanId id : record.decided().listReplacedIds()) {
      // A target is missing if 0.2.0 archived it or a forced recovery lost it, or, in an unordered
      // page, until its shard answers.
      String owner = ownerByTarget.get(id);
      if (owner != null && !owner.equals(getOwner(record.decided()))) {
        withdrawalPositions.add(record.getPosition());
      }
      getNotices(record, owner == null ? getOwner(record.decided()) : owner)
          .forEach(notice -> notice.replaced().add(id));
    }
  }

  /** Creates or finds the notices of {@code record} for the authority and for {@code owner}. */
  private List<Notice> getNotices(PlanRecord record, String owner) {
    return List.of(
        authority.notices.computeIfAbsent(record.getPosition(), _ -> new Notice(record)),
        getAudience(owner).notices.computeIfAbsent(record.getPosition(), _ -> new Notice(record)));
  }

  private Audience getAudience(String operator) {
    return audienceByOperator.computeIfAbsent(operator, _ -> new Audience());
  }

  private static String getOwner(DecidedPlan plan) {
    return PlanCodec.decodeOperator(plan.plan().content());
  }

  /** Fills {@link #closureRecords}, and ends the page before a closure beyond the limits. */
  private void selectClosures(CoveredFlightSearch search) {
    List<PlanRecord> records = listRecords();
    CellGroups buffer = new CellGroups();
    Set<Integer> homeZones = new HashSet<>();
    int engineClosureCount = 0;
    for (int index = 0; index < records.size(); index++) {
      PlanRecord record = records.get(index);
      // A lifting is never sent early, so neither is the closure that it lifts.
      boolean isReported =
          bound.mode() == ReadBound.Mode.UNORDERED
              ? record.isActive()
              : record.isActiveAt(record.getPosition());
      if (!isReported || !hasClosure(record.decided(), buffer)) {
        continue;
      }
      homeZones.add(record.decided().getId().getHomeZone());
      engineClosureCount += search.usesEngine(record.getPosition()) ? 1 : 0;
      if (engineClosureCount > MAX_CLOSURE_COUNT || homeZones.size() > MAX_ZONE_COUNT) {
        endBeforeRecord(index);
        return;
      }
      closureRecords.add(record);
    }
  }

  private void endBeforeRecord(int index) {
    result =
        new ReadResult<>(
            result.through(),
            PlanPage.mergePages(List.of(result.value()), index),
            result.isStale(),
            result.costMicros());
  }

  /** Like {@link Plan#isFlight}, without an object for each reservation. */
  private static boolean isFlight(DecidedPlan plan) {
    CellGroups buffer = new CellGroups();
    PlanCodec.Effects effects = PlanCodec.decodeEffects(plan.plan().content(), buffer);
    return buffer.getReservationCount() > 0 || effects.options().contingencyFor() != null;
  }

  /** Decodes a flight without constraints only into {@code buffer}. */
  private static boolean hasClosure(DecidedPlan plan, CellGroups buffer) {
    return !PlanCodec.decodeEffects(plan.plan().content(), buffer).constraints().isEmpty()
        && !Closures.listClosures(plan.plan().decodePlan()).isEmpty();
  }
}
