package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic {@link PlanStore} for simulations, on one thread. The caller completes its
 * checkpoints.
 */
public final class MemoryPlanStore implements PlanStore {
  private final ShardMap shardMap;
  private final int shard;
  private final PlanBatch plans;
  private final LatePlans latePlans;
  private final NavigableMap<Long, PlanRecord> stubByPosition = new TreeMap<>();
  private final NavigableMap<Long, long[]> recordByPosition = new TreeMap<>();
  private final FilingTimes filingTimes = new FilingTimes();
  private final DeferredAttemptSet deferredAttempts = new DeferredAttemptSet();
  private List<DeferredAttempt> requestedAttempts = List.of();
  private List<DeferredAttempt> durableAttempts = List.of();
  private String divergence = "";
  private long replacementPosition = Positions.ORIGIN;
  private StoreBase base = StoreBase.NONE;
  private StoreBase durableBase = StoreBase.NONE;
  private long through = Positions.ORIGIN;
  private long requestedThrough = Positions.ORIGIN;
  private volatile long durableAppendPosition = Positions.ORIGIN;

  public MemoryPlanStore(ShardMap shardMap, int shard) {
    this.shardMap = shardMap;
    this.shard = shard;
    this.plans = new PlanBatch(shardMap, shard, Positions.ORIGIN, StateSummary.EMPTY);
    latePlans =
        new LatePlans(
            id -> shardMap.getHomePartition(id) == shard, (_, _, _) -> List.of(), Map.of());
  }

  public boolean hasPendingCheckpoint() {
    return requestedThrough > durableAppendPosition;
  }

  /** Makes the last requested checkpoint durable. */
  public void completeCheckpoint() {
    durableAppendPosition = requestedThrough;
    durableAttempts = requestedAttempts;
    durableBase = base;
  }

  /** Returns an independent store with what a crash at this moment would keep. */
  public MemoryPlanStore copyDurableState() {
    MemoryPlanStore copy = new MemoryPlanStore(shardMap, shard);
    copy.setBase(durableBase);
    copy.stubByPosition.putAll(stubByPosition.headMap(durableAppendPosition, true));
    copy.recordByPosition.putAll(recordByPosition.headMap(durableAppendPosition, true));
    copy.divergence = divergence;
    copy.replacementPosition = replacementPosition;
    scanAppendedPlans(
        Positions.ORIGIN,
        durableAppendPosition,
        durableBase.filterVisitor(plan -> {
          if (durableAttempts.stream()
              .noneMatch(attempt -> attempt.position() == plan.position())) {
            copy.appendPlan(plan);
          }
          return true;
        }));
    durableAttempts.forEach(copy.deferredAttempts::addAttempt);
    copy.advanceThrough(durableAppendPosition);
    copy.requestCheckpoint();
    copy.completeCheckpoint();
    return copy;
  }

  @Override
  public void appendPlan(DecidedPlan plan) {
    filingTimes.addPlan(plan);
    plans.appendPlan(plan);
  }

  @Override
  public void advanceThrough(long position) {
    through = Math.max(through, position);
    plans.excludeThrough(through);
  }

  @Override
  public void requestCheckpoint() {
    requestedThrough = through;
    requestedAttempts = deferredAttempts.copyAttemptsThrough(through);
  }

  @Override
  public void insertLatePlan(DecidedPlan plan) {
    filingTimes.addPlan(plan);
    latePlans.addPlan(plan);
  }

  @Override
  public DeferredAttemptSet getDeferredAttempts() {
    return deferredAttempts;
  }

  @Override
  public long getAppendPosition() {
    return through;
  }

  @Override
  public long getDurableAppendPosition() {
    return durableAppendPosition;
  }

  @Override
  public long getDurableThrough() {
    return DeferredAttemptSet.getCompletePosition(durableAttempts, durableAppendPosition);
  }

  @Override
  public @Nullable DecidedPlan findPlanById(PlanId id) {
    DecidedPlan plan = plans.findPlanById(id);
    return base.filterPlan(plan != null ? plan : latePlans.findRecentPlan(id));
  }

  @Override
  public @Nullable DecidedPlan findPlanAtPosition(long position) {
    DecidedPlan plan = plans.findPlanAtPosition(position);
    return base.filterPlan(plan != null ? plan : latePlans.findPlanAtPosition(position));
  }

  @Override
  public @Nullable Replacement findReplacement(PlanId target) {
    DecidedPlan plan = findPlanById(target);
    if (plan == null) {
      return null;
    }
    Replacement replacement = plans.getReplacements().findReplacement(target, plan.position());
    return replacement != null
        ? replacement
        : latePlans.findRecentReplacement(target, plan.position());
  }

  @Override
  public void scanPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    scanAppendedPlans(after, through, base.filterVisitor(visitor));
  }

  private void scanAppendedPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    latePlans.scanPlans(after, through, merger -> plans.scanPlans(after, through, merger), visitor);
  }

  @Override
  public void addIndexRecord(long[] words) {
    recordByPosition.put(IndexRecords.getPosition(words, 0), words);
  }

  @Override
  public void loadIndex(long minEndSeconds, IndexLoader loader) {
    RecordMerger merger =
        new RecordMerger(
            latePlans,
            base.range(),
            minEndSeconds,
            (words, offset) ->
                RecordMerger.getPosition(findReplacement(IndexRecords.getId(words, offset))),
            loader);
    plans.scanLivePlans(
        minEndSeconds,
        plan -> {
          if (recordByPosition.get(plan.position()) instanceof long[] words) {
            merger.addRecord(words, 0);
          } else {
            merger.addPlan(plan);
          }
        });
    merger.finishLoad();
  }

  @Override
  public void scanCandidates(
      List<IndexTerm> terms, long after, long through, Predicate<DecidedPlan> visitor) {
    scanPlans(after, through, visitor);
  }

  @Override
  public Map<Long, Replacement> findReplacements(List<DecidedPlan> targets) {
    Map<Long, Replacement> replacementByPosition = new HashMap<>();
    targets.forEach(target ->
        replacementByPosition.computeIfAbsent(
            target.position(), _ -> findReplacement(target.getId())));
    return replacementByPosition;
  }

  @Override
  public StoreBase getBase() {
    return base;
  }

  @Override
  public boolean prepareRemoval(ArchivedRange range) {
    StubScanner scanner = new StubScanner(this, range, shardMap, shard);
    while (!scanner.isFinished()) {
      scanner.readPage().forEach(this::addStub);
    }
    return true;
  }

  @Override
  public void addStub(PlanRecord stub) {
    stubByPosition.put(stub.getPosition(), stub);
  }

  @Override
  public @Nullable PlanRecord findStub(PlanId id) {
    return stubByPosition.values().stream()
        .filter(stub -> stub.decided().getId().equals(id))
        .findFirst()
        .orElse(null);
  }

  @Override
  public void scanStubs(long after, long through, Predicate<PlanRecord> visitor) {
    var _ =
        stubByPosition.tailMap(after, false).values().stream()
            .allMatch(stub -> stub.getPosition() <= through && visitor.test(stub));
  }

  @Override
  public void setBase(StoreBase newBase) {
    base = newBase;
  }

  @Override
  public long getFreedThrough() {
    return durableBase.range().through();
  }

  /** Does nothing: a simulation erases its disks itself. */
  @Override
  public void discardStore(String reason, long requiredPosition) {
    replacementPosition = requiredPosition;
  }

  /** Returns the position of {@link #discardStore}, or the origin. */
  public long getReplacementPosition() {
    return replacementPosition;
  }

  @Override
  public void markDiverged(String reason) {
    divergence = reason;
  }

  @Override
  public String getDivergence() {
    return divergence;
  }

  @Override
  public FilingTimes getFilingTimes() {
    return filingTimes;
  }

  @Override
  public StateSummary getSummary(long position) {
    return base.getSummary(
        position, last -> plans.getSummary(last).addSummary(latePlans.getSummary(last)));
  }
}
