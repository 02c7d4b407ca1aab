package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OccupancyCounter;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.AreaLoad;
import com.nightjar.skyway.replica.PackedOccupancy;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers an area query from the stores, page by page. While a shard has no majority, the highest
 * position that all partitions have decided stays fixed, and the other engines discard it after a
 * few seconds. The result is always stale.
 */
final class StoredAreaRead<T> implements ResponseHandler<ReadResult<PlanPage>> {
  private static final int PAGE_SIZE = 128;

  /** The plans, or the entries of the answer, that one task of the worker handles. */
  private static final int SLICE_SIZE = 16;

  private static final long TIMEOUT_MICROS = 60_000_000;

  /** The replica does not know who reads, so all reads share one account. No operator is empty. */
  private static final String ACCOUNT = "";

  private static final long EXEMPT_BYTES = 2 << 20;
  private static final long POSITION_BYTES = 24;

  /** Builds an answer from the active plans of the area. */
  private interface Accumulator<T> {
    void addPlan(Plan plan, long position);

    long estimateBytes();

    /**
     * Builds a part of the answer at {@code through}, and returns the answer once it is complete.
     */
    Optional<T> buildSlice(long through);
  }

  private final QueryRouter router;
  private final WorkerResources resources;
  private final StatusRegistry registry;
  private final PlanFilter.InArea area;
  private final Accumulator<T> accumulator;
  private final ByteBudget.Lease lease;
  private final ResponseHandler<ReadResult<T>> handler;
  private final long deadlineMicros;
  private long costMicros;

  private StoredAreaRead(
      QueryRouter router,
      WorkerResources resources,
      StatusRegistry registry,
      PlanFilter.InArea area,
      Accumulator<T> accumulator,
      ResponseHandler<ReadResult<T>> handler) {
    this.router = router;
    this.resources = resources;
    this.registry = registry;
    this.area = area;
    this.accumulator = accumulator;
    lease = resources.memory().createLease(ACCOUNT, EXEMPT_BYTES);
    this.handler = lease.releaseBefore(handler);
    deadlineMicros = registry.getMonotonicMicros() + TIMEOUT_MICROS;
  }

  /** A read with a session is left to another region, which may have a current answer. */
  static boolean canAnswer(Query<?> query, ReadBound bound) {
    return (query instanceof Query.Occupancy || query instanceof Query.ActivePlans)
        && (bound.mode() == ReadBound.Mode.EXACT || bound.equals(ReadBound.NONE));
  }

  @SuppressWarnings("unchecked") // Each case has the type argument of its query.
  static <T> void runQuery(
      QueryRouter router,
      WorkerResources resources,
      Airspace airspace,
      StatusRegistry registry,
      Query<T> query,
      ReadBound bound,
      ResponseHandler<ReadResult<T>> handler) {
    StoredAreaRead<T> read =
        switch (query) {
          case Query.Occupancy occupancy -> {
            var counter = new OccupancyCounter(occupancy.cells(), occupancy.window(), airspace);
            yield new StoredAreaRead<>(
                router,
                resources,
                registry,
                new PlanFilter.InArea(occupancy.cells(), occupancy.window()),
                (Accumulator<T>)
                    new LoadAccumulator(counter, through -> getRules(airspace, registry, through)),
                handler);
          }
          case Query.ActivePlans active -> {
            var area = new PlanFilter.InArea(active.cells(), active.window());
            Predicate<Plan> isSelected =
                plan ->
                    switch (active.selection()) {
                      case ALL -> true;
                      case CELLS -> touchesCells(plan, area, airspace);
                      case CONSTRAINTS -> area.isConstrainedBy(plan, airspace);
                    };
            yield new StoredAreaRead<>(
                router,
                resources,
                registry,
                area,
                (Accumulator<T>) new PositionAccumulator(isSelected, new ArrayList<>()),
                handler);
          }
          default -> throw new IllegalArgumentException(query + " is not an area query");
        };
    read.readPage(Positions.ORIGIN, bound);
  }

  @Override
  public void onResult(ReadResult<PlanPage> page) {
    costMicros += page.costMicros();
    resources.tasks().addTask(() -> addRecords(page, 0));
  }

  @Override
  public void onError(RequestException error) {
    handler.onError(error);
  }

  private void addRecords(ReadResult<PlanPage> page, int startIndex) {
    List<PlanRecord> records = page.value().records();
    runSlice(
        () -> addActivePlans(records, startIndex),
        endIndex -> {
          if (endIndex < records.size()) {
            resources.tasks().addTask(() -> addRecords(page, endIndex));
          } else if (page.value().completeThrough() < page.through()) {
            readPage(page.value().completeThrough(), ReadBound.ofExact(page.through()));
          } else {
            buildResponse(page.through());
          }
        });
  }

  /** Adds one slice of {@code records}, and returns the index after it. */
  private int addActivePlans(List<PlanRecord> records, int startIndex) {
    int endIndex = Math.min(records.size(), startIndex + SLICE_SIZE);
    long previousBytes = accumulator.estimateBytes();
    for (PlanRecord record : records.subList(startIndex, endIndex)) {
      if (record.isActive()) {
        accumulator.addPlan(record.decided().plan().decodePlan(), record.getPosition());
      }
    }
    lease.addBytes(accumulator.estimateBytes() - previousBytes);
    return endIndex;
  }

  private void buildResponse(long through) {
    runSlice(
        () -> accumulator.buildSlice(through),
        answer ->
            answer.ifPresentOrElse(
                value ->
                    handler.onResult(
                        new ReadResult<>(through, value, /* isStale= */ true, costMicros)),
                () -> resources.tasks().addTask(() -> buildResponse(through))));
  }

  private <R> void runSlice(Supplier<R> slice, Consumer<R> onResult) {
    resources
        .guard()
        .runComputation(
            () -> {
              long startMicros = registry.getMonotonicMicros();
              if (startMicros > deadlineMicros) {
                throw new RequestException(
                    ErrorCode.UNAVAILABLE,
                    "the node did not read the area from its stores within %d s"
                        .formatted(TIMEOUT_MICROS / 1_000_000));
              }
              R result = slice.get();
              costMicros += registry.getMonotonicMicros() - startMicros;
              return result;
            },
            onResult,
            handler);
  }

  private void readPage(long after, ReadBound bound) {
    router.runQuery(new Query.Listing(area, after, Long.MAX_VALUE, PAGE_SIZE), bound, this);
  }

  private static AirspaceRules getRules(Airspace airspace, StatusRegistry registry, long through) {
    if (registry.getConfigurationThrough() < through) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "the node does not know the capacities at the read's position");
    }
    return registry.getConfiguration().getRules(airspace);
  }

  private static boolean touchesCells(Plan plan, PlanFilter.InArea area, Airspace airspace) {
    return area.isConstrainedBy(omitCorridors(plan), airspace)
        || Amendments.clipReservations(plan.reservations(), airspace.alignWindow(area.window()))
            .stream()
            .flatMapToLong(reservation -> reservation.cells().stream())
            .anyMatch(area.cells()::contains);
  }

  private static Plan omitCorridors(Plan plan) {
    return plan.withEffects(
        plan.reservations(),
        plan.constraints().stream().filter(Constraint.CellConstraint.class::isInstance).toList(),
        List.of());
  }

  private record PositionAccumulator(Predicate<Plan> isSelected, List<Long> positions)
      implements Accumulator<List<Long>> {
    @Override
    public void addPlan(Plan plan, long position) {
      if (isSelected.test(plan)) {
        positions.add(position);
      }
    }

    @Override
    public long estimateBytes() {
      return positions.size() * POSITION_BYTES;
    }

    @Override
    public Optional<List<Long>> buildSlice(long through) {
      return Optional.of(positions);
    }
  }

  private static final class LoadAccumulator implements Accumulator<AreaLoad> {
    private final OccupancyCounter counter;
    private final LongFunction<AirspaceRules> getRules;
    private final List<OccupancyEntry> entries = new PackedOccupancy();
    private @Nullable AirspaceRules rules;

    LoadAccumulator(OccupancyCounter counter, LongFunction<AirspaceRules> getRules) {
      this.counter = counter;
      this.getRules = getRules;
    }

    @Override
    public void addPlan(Plan plan, long position) {
      counter.addPlan(plan);
    }

    @Override
    public long estimateBytes() {
      return counter.estimateBytes();
    }

    @Override
    public Optional<AreaLoad> buildSlice(long through) {
      if (rules == null) {
        rules = getRules.apply(through);
      }
      for (int count = 0; count < SLICE_SIZE; count++) {
        OccupancyEntry entry = counter.pollEntry(rules, through);
        if (entry == null) {
          return Optional.of(new AreaLoad(entries, /* mayBeClosed= */ true));
        }
        entries.add(entry);
      }
      return Optional.empty();
    }
  }
}
