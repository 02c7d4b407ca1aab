package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.storage.FilingTimes;
import com.nightjar.skyway.storage.IndexTerm;
import com.nightjar.skyway.storage.PlanStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one page of a listing from a partition's store, in a few milliseconds at most. */
final class PageScanner {
  private static final int MAX_CANDIDATE_COUNT = 2048;
  private static final int MAX_CANDIDATE_BYTES = 1 << 20;
  private static final long MAX_MATCHING_MICROS = 50_000;

  private final ShardMap shardMap;
  private final Airspace airspace;
  private final int partition;
  private final PlanStore store;
  private final LongSupplier clock;

  /** {@code clock} gives the monotonic time in microseconds. */
  PageScanner(ReplicaConfig config, int partition, PlanStore store, LongSupplier clock) {
    this.clock = clock;
    shardMap = config.shardMap();
    airspace = config.airspace();
    this.partition = partition;
    this.store = store;
  }

  PlanPage scanPage(Query.Listing listing, long position) {
    long through = Math.min(position, listing.until());
    if (listing.limit() == 0 || listing.after() >= through) {
      return new PlanPage(List.of(), Math.min(listing.after(), through));
    }
    Collector collector = new Collector(listing, through);
    for (FilingTimes.Range range : listRanges(listing.filter())) {
      long after = Math.max(range.after(), listing.after());
      long lastPosition = Math.min(range.through(), collector.completeThrough);
      if (after < lastPosition) {
        visitCandidates(listing.filter(), after, lastPosition, collector::addCandidate);
      }
    }
    Map<Long, Replacement> replacements = store.findReplacements(collector.plans);
    // The base is read last, because plans can be removed during the scan.
    ArchivedRange archived = store.getBase().range();
    if (listing.after() < archived.through()
        && !listing.omitsArchived()
        && FilterRules.maySelectRemovedPlan(listing.filter(), archived)) {
      throw archived.createError("the listing reaches into the archive");
    }
    replacements.values().removeIf(replacement -> replacement.position() > position);
    PlanPage page =
        new PlanPage(
            collector.plans.stream()
                .map(plan -> new PlanRecord(plan, replacements.get(plan.position())))
                .toList(),
            collector.completeThrough);
    // A stub exists before its plan is removed, so it is read second.
    return listing.filter() instanceof PlanFilter.WithStubs(List<PlanId> ids)
        ? PlanPage.mergePages(
            List.of(page, scanStubs(ids, listing, page.completeThrough())), listing.limit())
        : page;
  }

  private PlanPage scanStubs(List<PlanId> ids, Query.Listing listing, long through) {
    Collector collector = new Collector(listing, through);
    List<PlanRecord> stubs = new ArrayList<>();
    Predicate<PlanRecord> visitor =
        stub -> stubs.add(stub) && collector.addCandidate(stub.decided());
    if (ids.isEmpty()) {
      store.scanStubs(listing.after(), through, visitor);
    } else {
      var _ =
          ids.stream()
              .map(store::findStub)
              .filter(Objects::nonNull)
              .filter(stub -> stub.getPosition() > listing.after() && stub.getPosition() <= through)
              .sorted(Comparator.comparingLong(PlanRecord::getPosition))
              .allMatch(visitor);
    }
    return new PlanPage(stubs, collector.completeThrough);
  }

  private List<FilingTimes.Range> listRanges(PlanFilter filter) {
    return filter instanceof PlanFilter.ByFields fields && fields.filingWindow() != null
        ? store.getFilingTimes().listRanges(fields.filingWindow())
        : List.of(new FilingTimes.Range(Positions.ORIGIN, Long.MAX_VALUE));
  }

  private void visitCandidates(
      PlanFilter filter, long after, long through, Predicate<DecidedPlan> visitor) {
    switch (filter) {
      case PlanFilter.WithStubs(List<PlanId> ids) when !ids.isEmpty() ->
          visitCandidates(new PlanFilter.ByIds(ids), after, through, visitor);
      case PlanFilter.ByIds(List<PlanId> ids) ->
          visitPlans(
              ids.stream().filter(this::isHomePlan).map(store::findPlanById),
              after,
              through,
              visitor);
      case PlanFilter.AtPositions plans ->
          visitPlans(
              plans.positions().stream()
                  .filter(position -> position > after)
                  .map(store::findPlanAtPosition),
              after,
              through,
              visitor);
      case PlanFilter.EndingAfter end ->
          store.scanLastingPlans(end.unixSeconds(), after, through, visitor);
      default -> {
        List<IndexTerm> terms =
            FilterRules.listTerms(
                filter, store.getFilingTimes().getLatestSeconds(through), airspace);
        if (!terms.isEmpty()) {
          store.scanCandidates(terms, after, through, visitor);
        } else if (filter instanceof PlanFilter.InArea area) {
          store.scanLastingPlans(
              airspace.alignWindow(area.window()).getStartSeconds(), after, through, visitor);
        } else {
          store.scanPlans(after, through, visitor);
        }
      }
    }
  }

  private static void visitPlans(
      Stream<@Nullable DecidedPlan> plans,
      long after,
      long through,
      Predicate<DecidedPlan> visitor) {
    for (DecidedPlan plan :
        plans
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingLong(DecidedPlan::position))
            .toList()) {
      if (plan.position() > after && plan.position() <= through && !visitor.test(plan)) {
        return;
      }
    }
  }

  /**
   * Returns whether this partition lists its copy of {@code plan}. A copy that it has only because
   * of a target never gets the plan's replacement, and so may be listed only where {@link
   * PlanPage#mergePages} also gets that of one of the plan's own zones.
   */
  private boolean mayListPlan(PlanFilter filter, DecidedPlan plan) {
    return switch (filter) {

      // These ask the home partition of every plan that they select.
      case PlanFilter.ByLabel _,
          PlanFilter.ByFields _,
          PlanFilter.ByIds _,
          PlanFilter.WithStubs _ ->
          isHomePlan(plan.getId());
      // An unordered read may lack the partition of the plan's own zone in the area.
      case PlanFilter.InArea _ -> plan.listReplacedIds().isEmpty() || hasOwnZone(plan);
      // These ask every partition, or that of a zone which the plan reserves or constrains.
      case PlanFilter.Notices _,
          PlanFilter.EndingAfter _,
          PlanFilter.OnCorridors _,
          PlanFilter.AtPositions _ ->
          true;
      // An excluded plan has no replacement.
      case PlanFilter.ByInactiveTarget _ -> true;
    };
  }

  private boolean hasOwnZone(DecidedPlan plan) {
    return isHomePlan(plan.getId())
        || Arrays.stream(
                Zones.listPlanZones(plan.getId(), plan.plan().decodePlan(), List.of(), airspace))
            .anyMatch(zone -> shardMap.getPartition(zone) == partition);
  }

  private boolean isHomePlan(PlanId id) {
    return shardMap.getHomePartition(id) == partition;
  }

  private final class Collector {
    private final Query.Listing listing;
    private final List<DecidedPlan> plans = new ArrayList<>();

    private long completeThrough;
    private int candidateCount;
    private long byteCount;
    private long deadlineMicros;

    Collector(Query.Listing listing, long through) {
      this.listing = listing;
      completeThrough = through;
    }

    boolean addCandidate(DecidedPlan plan) {
      if (candidateCount++ == 0) {
        deadlineMicros = clock.getAsLong() + MAX_MATCHING_MICROS;
      }
      byteCount += plan.estimateBytes();
      if (mayListPlan(listing.filter(), plan)
          && FilterRules.matchesPlan(listing.filter(), plan, airspace)) {
        plans.add(plan);
      }
      boolean hasCapacity =
          plans.size() < listing.limit()
              && candidateCount < MAX_CANDIDATE_COUNT
              && byteCount < MAX_CANDIDATE_BYTES
              // The cost of matching an area grows with both the plan and the area.
              && (!(listing.filter() instanceof PlanFilter.InArea)
                  || clock.getAsLong() < deadlineMicros);
      if (!hasCapacity) {
        completeThrough = plan.position();
      }
      return hasCapacity;
    }
  }
}
