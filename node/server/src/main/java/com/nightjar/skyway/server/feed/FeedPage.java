package com.nightjar.skyway.server.feed;

import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.read.ClosureFinder;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Consecutive decided plans, and their effects. Subscribers share a page, so each step runs once.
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
   * Each closure takes queries of its own, and a subscriber gets no event before its page is
   * resolved.
   */
  private static final int MAX_CLOSURE_COUNT = 16;

  private final long start;
  private final ReadResult<PlanPage> result;
  private final ReadBound bound;
  private final Set<Long> withdrawalPositions = new HashSet<>();
  private final Map<PlanId, Long> positionByNamedPlan = new ConcurrentHashMap<>();
  private final SortedMap<Long, Notice> allNotices = new TreeMap<>();
  private final Map<String, SortedMap<Long, Notice>> noticesByOperator = new HashMap<>();

  /** {@code bound} finds the targets of the plans. */
  FeedPage(long start, ReadResult<PlanPage> result, ReadBound bound) {
    this.start = start;
    this.result = limitClosures(result);
    this.bound = bound;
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
      RequestContext context, ReplicaCalls replica, ClosureFinder closures) {
    List<PlanRecord> records = result.value().records();
    List<PlanId> targetIds =
        records.stream().flatMap(record -> listReplaced(record.decided()).stream()).toList();

    Iterator<PlanRecord> activeRecords =
        records.stream().filter(FeedPage::hasActiveClosure).iterator();
    Map<PlanId, String> ownerByTarget = new ConcurrentHashMap<>();
    Set<PlanId> closureIds = ConcurrentHashMap.newKeySet();
    return replica
        .visitDecidedPlans(
            context,
            targetIds,
            bound,
            /* isContinuation= */ true,
            target -> {
              ownerByTarget.put(target.getId(), getOwner(target));
              positionByNamedPlan.put(target.getId(), target.position());
              if (bound.mode() != ReadBound.Mode.UNORDERED && hasClosure(target)) {
                closureIds.add(target.getId());
              }
            })
        .thenCompose(_ ->
            RemovedPlans.readStubs(
                replica,
                context,
                targetIds.stream().filter(id -> !ownerByTarget.containsKey(id)).toList()))
        .thenAccept(
            stubs -> stubs.forEach((id, stub) -> ownerByTarget.put(id, getOwner(stub.decided()))))
        .thenAccept(_ -> records.forEach(record -> addVerdict(record, ownerByTarget)))
        .thenCompose(_ ->
            Futures.visitAll(
                activeRecords,
                record ->
                    closures.visitCoveredFlights(
                        context,
                        record.decided(),
                        flight -> {
                          positionByNamedPlan.put(flight.getId(), flight.position());
                          getNotices(record, getOwner(flight))
                              .forEach(notice -> notice.covered().add(flight.getId()));
                        })))
        .thenCompose(_ ->
            Futures.visitAll(
                (closureIds.isEmpty() ? List.<PlanRecord>of() : records).iterator(),
                record ->
                    Futures.visitAll(
                        listReplaced(record.decided()).stream()
                            .filter(closureIds::contains)
                            .iterator(),
                        id -> addReopening(context, replica, closures, record, id))))
        .thenApply(_ -> this);
  }

  /** Reads the closure again, because all those of a page could exceed the memory. */
  private CompletableFuture<Boolean> addReopening(
      RequestContext context,
      ReplicaCalls replica,
      ClosureFinder closures,
      PlanRecord record,
      PlanId id) {
    List<DecidedPlan> found = new CopyOnWriteArrayList<>();
    return replica
        .visitDecidedPlans(context, List.of(id), bound, /* isContinuation= */ true, found::add)
        .thenCompose(_ ->
            Futures.visitAll(
                found.iterator(),
                closure -> {
                  PlanId publicId = closure.plan().decodePlan().isFlight() ? PlanId.REDACTED : id;
                  return closures.visitReopenedFlights(
                      context,
                      closure,
                      record.decided(),
                      flight ->
                          getNotices(record, getOwner(flight))
                              .forEach(notice -> notice.reopened().add(publicId)));
                }));
  }

  /** Returns what {@code caller} is told of the plans above {@code after}. */
  Collection<Notice> listNotices(Caller caller, long after) {
    SortedMap<Long, Notice> notices =
        caller.mayReadAll()
            ? allNotices
            : noticesByOperator.getOrDefault(caller.operator(), Collections.emptySortedMap());
    return after >= getEnd() ? List.of() : notices.tailMap(after + 1).values();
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
    var _ = getNotices(record, getOwner(record.decided()));
    for (PlanId id : listReplaced(record.decided())) {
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
    SortedMap<Long, Notice> ownerNotices =
        noticesByOperator.computeIfAbsent(owner, _ -> new TreeMap<>());
    return List.of(
        allNotices.computeIfAbsent(record.getPosition(), _ -> new Notice(record)),
        ownerNotices.computeIfAbsent(record.getPosition(), _ -> new Notice(record)));
  }

  private static String getOwner(DecidedPlan plan) {
    return PlanCodec.decodeOperator(plan.plan().content());
  }

  private static List<PlanId> listReplaced(DecidedPlan plan) {
    return plan.verdict().status() == Status.ADMITTED
        ? PlanCodec.decodePreamble(plan.plan().content()).replaces()
        : List.of();
  }

  private static ReadResult<PlanPage> limitClosures(ReadResult<PlanPage> result) {
    List<PlanRecord> records = result.value().records();
    int limit =
        IntStream.range(0, records.size())
            .filter(index -> hasActiveClosure(records.get(index)))
            .skip(MAX_CLOSURE_COUNT)
            .findFirst()
            .orElse(records.size());
    return limit == records.size()
        ? result
        : new ReadResult<>(
            result.through(),
            PlanPage.mergePages(List.of(result.value()), limit),
            result.isStale(),
            result.costMicros());
  }

  private static boolean hasActiveClosure(PlanRecord record) {
    return record.isActive() && hasClosure(record.decided());
  }

  private static boolean hasClosure(DecidedPlan plan) {
    return !Closures.listClosures(plan.plan().decodePlan()).isEmpty();
  }
}
