package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.RecordPages;
import com.nightjar.skyway.storage.DeferredAttempt;
import com.nightjar.skyway.storage.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The positions of one store that no better replica of its partition supplies. */
final class StoreSource implements PlanSource {
  private static final int PAGE_SIZE = 256;

  private final ShardMap shardMap;
  private final int partition;
  private final StoreReader store;
  private final List<PositionInterval> readIntervals;
  private final List<PositionInterval> coveredIntervals;
  private final Set<Long> deferredPositions;

  private StoreSource(
      ShardMap shardMap,
      int partition,
      StoreReader store,
      List<PositionInterval> readIntervals,
      Consumer<String> onDamage) {
    this.shardMap = shardMap;
    this.partition = partition;
    this.store = store;
    this.readIntervals = readIntervals;
    coveredIntervals =
        readIntervals.stream()
            .flatMap(interval -> store.listCoveredIntervals(interval, onDamage).stream())
            .toList();
    deferredPositions =
        store.listDeferredAttempts().stream()
            .map(DeferredAttempt::position)
            .collect(Collectors.toSet());
  }

  /**
   * Divides the positions among the {@code replicas} of one partition, and refuses a forked one.
   */
  static List<StoreSource> selectSources(
      ShardMap shardMap, int partition, List<StoreReader> replicas, Consumer<String> onDamage)
      throws IOException {
    List<StoreReader> sorted =
        replicas.stream()
            .sorted(Comparator.comparingLong(StoreReader::getCompletePosition).reversed())
            .toList();
    List<StoreSource> sources = new ArrayList<>();
    List<PositionInterval> missing = List.of(PositionInterval.ALL);
    for (StoreReader store : sorted) {
      for (StoreSource better : sources) {
        requireEqualDigests(better.store, store);
      }
      StoreSource source = new StoreSource(shardMap, partition, store, missing, onDamage);
      sources.add(source);
      for (PositionInterval covered : source.coveredIntervals) {
        PositionInterval complete =
            covered.intersectInterval(
                new PositionInterval(Positions.ORIGIN, store.getCompletePosition()));
        if (!complete.isEmpty()) {
          missing =
              missing.stream().flatMap(interval -> interval.subtractInterval(complete)).toList();
        }
      }
    }
    return sources;
  }

  @Override
  public boolean hasZone(int zone) {
    return shardMap.getPartition(zone) == partition;
  }

  @Override
  public List<PositionInterval> listCoveredIntervals(int zone) {
    return hasZone(zone) ? coveredIntervals : List.of();
  }

  @Override
  public long getLastPosition() {
    return store.findLastPosition();
  }

  @Override
  public ArchivedRange getRemovedRange() {
    return store.getBase().range();
  }

  @Override
  public boolean hasOutcome(int zone, long position) {
    return PlanSource.super.hasOutcome(zone, position) && !deferredPositions.contains(position);
  }

  @Override
  public RecordPages openPlans(long after) {
    return openPages(
        new PositionInterval(after, Long.MAX_VALUE),
        (interval, visitor) ->
            store.scanPlans(
                interval.after(),
                interval.through(),
                plan -> isFromAdoption(plan) || visitor.test(new PlanRecord(plan, null))));
  }

  @Override
  public void scanStubs(ArchivedRange range, History.RecordVisitor visitor) throws IOException {
    PositionInterval archived = new PositionInterval(Positions.ORIGIN, range.through());
    openPages(
            archived,
            (interval, page) -> store.scanStubs(interval.after(), interval.through(), page))
        .visitRecords(visitor);
    openPages(
            archived,
            (interval, page) ->
                store.scanPlans(
                    interval.after(),
                    interval.through(),
                    plan -> !range.isRemoved(plan.position()) || page.test(createStub(plan))))
        .visitRecords(visitor);
  }

  @Override
  public String toString() {
    return store.toString();
  }

  /** A failed {@code restore --adopt} leaves a salvage's own plans beyond the checkpoint. */
  private boolean isFromAdoption(DecidedPlan plan) {
    return store.getCheckpointPosition() != Positions.ORIGIN
        && plan.position() > store.getCheckpointPosition()
        && (SalvagedHistory.mayBeFiledBySalvage(plan) || LostChanges.isPlaceholder(plan));
  }

  private PlanRecord createStub(DecidedPlan plan) {
    return PlanStubs.createStub(new PlanRecord(plan, store.findReplacement(plan.position())));
  }

  private RecordPages openPages(
      PositionInterval bounds, BiConsumer<PositionInterval, Predicate<PlanRecord>> scan) {
    long[] after = {bounds.after()};
    return () -> {
      List<PlanRecord> page = new ArrayList<>();
      for (PositionInterval interval : readIntervals) {
        PositionInterval unread =
            interval.intersectInterval(new PositionInterval(after[0], bounds.through()));
        if (page.isEmpty() && !unread.isEmpty()) {
          scan.accept(unread, record -> page.add(record) && page.size() < PAGE_SIZE);
        }
      }
      after[0] = page.isEmpty() ? bounds.through() : page.getLast().getPosition();
      return page;
    };
  }

  private static void requireEqualDigests(StoreReader longer, StoreReader shorter)
      throws IOException {
    long position = shorter.getCompletePosition();
    if (longer.findSummary(position) instanceof StateSummary first
        && shorter.findSummary(position) instanceof StateSummary second
        && !first.equals(second)) {
      throw new ForkedHistoryException(longer, shorter, position);
    }
  }
}
