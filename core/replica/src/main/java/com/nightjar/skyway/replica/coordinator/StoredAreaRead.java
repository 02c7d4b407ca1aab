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
import com.nightjar.skyway.replica.PackedEntries;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;

/**
 * Answers an area query from the stores, page by page. While a shard has no majority, the highest
 * position that all partitions have decided stays fixed, and the other engines discard it after a
 * few seconds. The result is always stale.
 */
final class StoredAreaRead<T> implements ResponseHandler<ReadResult<PlanPage>> {
  /** A page is summed on a worker's thread, which may also decide plans. */
  private static final int PAGE_SIZE = 128;

  private final QueryRouter router;
  private final PlanFilter.InArea area;
  private final ObjLongConsumer<Plan> addActivePlan;
  private final LongFunction<T> getValue;
  private final ResponseHandler<ReadResult<T>> handler;
  private long costMicros;

  private StoredAreaRead(
      QueryRouter router,
      PlanFilter.InArea area,
      ObjLongConsumer<Plan> addActivePlan,
      LongFunction<T> getValue,
      ResponseHandler<ReadResult<T>> handler) {
    this.router = router;
    this.area = area;
    this.addActivePlan = addActivePlan;
    this.getValue = getValue;
    this.handler = handler;
  }

  /** A read with a session is left to another region, which may have a current answer. */
  static boolean canAnswer(Query<?> query, ReadBound bound) {
    return (query instanceof Query.Occupancy || query instanceof Query.ActivePlans)
        && (bound.mode() == ReadBound.Mode.EXACT || bound.equals(ReadBound.NONE));
  }

  @SuppressWarnings("unchecked") // Each case has the type argument of its query.
  static <T> void runQuery(
      QueryRouter router,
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
                new PlanFilter.InArea(occupancy.cells(), occupancy.window()),
                (plan, _) -> counter.addPlan(plan),
                through -> (T) createLoad(counter, getRules(airspace, registry, through), through),
                handler);
          }
          case Query.ActivePlans active -> {
            var area = new PlanFilter.InArea(active.cells(), active.window());
            List<Long> positions = new ArrayList<>();
            yield new StoredAreaRead<>(
                router,
                area,
                (plan, position) -> {
                  if (active.requiresConstraint()
                      ? area.isConstrainedBy(plan, airspace)
                      : touchesCells(plan, area, airspace)) {
                    positions.add(position);
                  }
                },
                _ -> (T) positions,
                handler);
          }
          default -> throw new IllegalArgumentException(query + " is not an area query");
        };
    read.readPage(Positions.ORIGIN, bound);
  }

  @Override
  public void onResult(ReadResult<PlanPage> page) {
    costMicros += page.costMicros();
    T value;
    try {
      for (PlanRecord record : page.value().records()) {
        if (record.isActive()) {
          addActivePlan.accept(record.decided().plan().decodePlan(), record.getPosition());
        }
      }
      value =
          page.value().completeThrough() < page.through() ? null : getValue.apply(page.through());
    } catch (RequestException error) {
      handler.onError(error);
      return;
    }
    if (value == null) {
      readPage(page.value().completeThrough(), ReadBound.ofExact(page.through()));
    } else {
      handler.onResult(new ReadResult<>(page.through(), value, /* isStale= */ true, costMicros));
    }
  }

  @Override
  public void onError(RequestException error) {
    handler.onError(error);
  }

  private void readPage(long after, ReadBound bound) {
    router.runQuery(new Query.Listing(area, after, Long.MAX_VALUE, PAGE_SIZE), bound, this);
  }

  private static AirspaceRules getRules(Airspace airspace, StatusRegistry registry, long through) {
    if (registry.getConfigurationThrough() < through) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "the node does not know the capacities at the read's position");
    }
    return new AirspaceRules(airspace, registry.getConfiguration().listVersions());
  }

  private static AreaLoad createLoad(OccupancyCounter counter, AirspaceRules rules, long through) {
    List<OccupancyEntry> entries = new PackedEntries();
    counter.visitEntries(rules, through, entries::add);
    return new AreaLoad(entries, /* mayBeClosed= */ true);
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
}
