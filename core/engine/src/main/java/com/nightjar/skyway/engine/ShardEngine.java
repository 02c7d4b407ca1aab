package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.certificate.ClassCertificates;
import com.nightjar.skyway.engine.index.CorridorTable;
import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.WordArena;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link Engine}. It connects the parts, and divides their work into steps. */
final class ShardEngine implements Engine {
  /** Each stage of a step handles this many attempts, and as many more as were added before it. */
  private static final int MIN_STEP_ATTEMPT_COUNT = 256;

  /** The indexing cost that each added attempt adds to the next step. It exceeds a usual plan's. */
  private static final int STEP_COST_PER_ATTEMPT = 4 * AttemptIndexer.ATTEMPT_COST;

  private final WordArena arena = new WordArena();
  private final ResourceIndex resources;
  private final PlanDirectory directory;
  private final ChangeLog changes;
  private final OperatorQuotas quotas;
  private final FootprintBuilder footprints;
  private final EnginePositions positions = new EnginePositions();
  private final AttemptQueues queues;
  private final StatisticsRecorder statistics = new StatisticsRecorder();
  private final Watermarks watermarks;
  private final Retention retention;
  private final AttemptScheduler scheduler;
  private final AttemptIndexer indexer;
  private final AttemptApplier applier;
  private final SnapshotRestorer restorer;
  private final SnapshotReader reader;
  private @Nullable PlanLoader loader;
  private int addedCount;
  private long backlogMicros;

  ShardEngine(
      EngineConfig config,
      ClassCertificates classCertificates,
      PlanHistory history,
      EngineListener listener,
      int sliceCost) {
    directory = new PlanDirectory(new PlanTable(arena), history);
    Airspace airspace = config.airspace();
    resources = new ResourceIndex(airspace, arena, directory.plans);
    changes = new ChangeLog(airspace, resources.tileTable, history.listChanges());
    Capacities capacities = new Capacities(resources.tiles, resources.tileTable, changes);
    quotas = new OperatorQuotas(airspace.getConfig(), directory.plans, resources.tiles);
    footprints =
        new FootprintBuilder(
            airspace,
            config.shardMap(),
            config.shard(),
            resources.tiles,
            new CorridorTable(airspace.getConfig(), resources.tiles));
    queues = new AttemptQueues(new DeferredTiles(footprints.copyBuilder()));
    watermarks = new Watermarks(config.streamCount());
    retention = new Retention(resources, directory.plans, quotas, positions, changes);
    RuleCertificates certificates = new RuleCertificates(classCertificates);
    LoadGuard guard = new LoadGuard(resources, capacities, changes, certificates);
    Evaluator evaluator =
        new Evaluator(config, resources, capacities, changes, certificates, guard);
    scheduler =
        new AttemptScheduler(
            airspace,
            directory,
            changes,
            positions,
            queues,
            listener,
            retention,
            statistics,
            evaluator,
            sliceCost);
    indexer =
        new AttemptIndexer(
            config,
            resources,
            quotas,
            footprints.copyBuilder(),
            queues,
            guard,
            scheduler,
            sliceCost);
    applier = new AttemptApplier(directory, positions, queues, scheduler, retention, listener);
    restorer =
        new SnapshotRestorer(
            directory,
            positions,
            queues,
            watermarks,
            scheduler,
            indexer,
            applier,
            resources.reservations);
    reader =
        new SnapshotReader(
            resources, directory, capacities, footprints, positions, retention, evaluator);
  }

  @Override
  public void prefetchPlans(List<EncodedPlan> plans) {
    for (int index = 0; index < plans.size(); index++) {
      directory.plans.prefetchId(plans.get(index).id());
      List<PlanId> targets = PlanCodec.decodeTargets(plans.get(index).content());
      if (!targets.isEmpty()) {
        directory.plans.prefetchId(targets.getFirst());
      }
    }
    directory.plans.flushPrefetches();
  }

  @Override
  public TrackedAttempt addAttempt(long position, EncodedPlan plan, int[] zones, boolean isShared) {
    positions.requireAboveAppendPosition(position);
    TrackedAttempt attempt = scheduler.registerAttempt(position, plan, zones, isShared);
    scheduler.countFootprint(attempt);
    indexer.enqueueAttempt(attempt);
    addedCount++;
    return attempt;
  }

  @Override
  public void commitAttempt(Attempt attempt) {
    if (attempt instanceof TrackedAttempt tracked && tracked.isUndecided()) {
      scheduler.commitAttempt(tracked);
    }
  }

  @Override
  public void confirmAttempt(Attempt attempt) {
    if (attempt instanceof TrackedAttempt tracked) {
      tracked.isConfirmed = true;
    }
  }

  @Override
  public void voidAttempt(Attempt attempt) {
    if (attempt instanceof TrackedAttempt tracked && tracked.isUndecided()) {
      scheduler.dropAttempt(tracked);
    }
  }

  @Override
  public void markInadmissible(Attempt attempt) {
    if (attempt instanceof TrackedAttempt tracked && tracked.isUndecided()) {
      scheduler.removeFromWorstCase(tracked);
    }
  }

  @Override
  public void resolveAttempt(Attempt attempt, Verdict verdict, Evidence evidence) {
    if (attempt instanceof TrackedAttempt tracked && tracked.isUndecided()) {
      if (tracked.isDuplicate) {
        scheduler.dropAttempt(tracked);
      } else {
        scheduler.decideAttempt(
            tracked, scheduler.createDecidedPlan(tracked, verdict, evidence), true);
      }
    }
  }

  @Override
  public void advanceWatermark(int stream, long position) {
    watermarks.advanceWatermark(stream, position);
  }

  @Override
  public void allowDeferralThrough(long position) {
    applier.allowDeferralThrough(position);
  }

  @Override
  public void allowReleaseThrough(long position) {
    retention.allowReleaseThrough(position);
  }

  @Override
  public boolean evaluateNextAttempts() {
    int maxCount = MIN_STEP_ATTEMPT_COUNT + addedCount;
    long maxCost = AttemptIndexer.BATCH_COST + (long) STEP_COST_PER_ATTEMPT * addedCount;
    addedCount = 0;
    scheduler.resumeEvaluation();
    scheduler.runPendingSteps(maxCount);
    long closedPosition = watermarks.getClosedPosition();
    positions.indexedPosition =
        Math.max(positions.indexedPosition, indexer.indexAttempts(closedPosition, maxCost));
    backlogMicros = Positions.getMicros(closedPosition - positions.indexedPosition);
    boolean hasWokenAttempts = scheduler.runPendingSteps(maxCount);
    return applier.applyAttempts(positions.indexedPosition, maxCount)
        || hasWokenAttempts
        || positions.indexedPosition < closedPosition
        || scheduler.hasSuspendedEvaluation();
  }

  @Override
  public long getBacklogMicros() {
    return backlogMicros;
  }

  @Override
  public long getAppliedPosition() {
    return positions.appliedPosition;
  }

  @Override
  public long getAppendPosition() {
    return positions.appendPosition;
  }

  @Override
  public long getIndexedPosition() {
    return positions.indexedPosition;
  }

  @Override
  public Configuration getConfiguration() {
    return changes.getConfiguration();
  }

  @Override
  public boolean hasPendingChange(long position, Predicate<ConfigurationEdit> filter) {
    for (ChangeLog.PendingChange change : changes.listPendingChanges()) {
      if (change.attempt().position > position && filter.test(change.edit())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long getConfigurationThrough() {
    TrackedAttempt change = changes.findFirstPendingAttempt();
    return Math.min(
        positions.indexedPosition, change == null ? Long.MAX_VALUE : change.position - 1);
  }

  @Override
  public IndexLoader startLoad() {
    if (loader != null || positions.indexedPosition != Positions.ORIGIN) {
      throw new IllegalStateException("startLoad was called twice, or after the first step");
    }
    loader = new PlanLoader(resources, arena, directory, quotas, footprints, queues, retention);
    return loader;
  }

  @Override
  public boolean restorePlans(List<DecidedPlan> plans) {
    return restorer.restorePlans(plans);
  }

  @Override
  public @Nullable Attempt findUnappliedAttempt(long position, PlanId id) {
    return restorer.findUnappliedAttempt(position, id);
  }

  @Override
  public void restoreDeferredAttempt(Attempt attempt) {
    restorer.restoreDeferredAttempt((TrackedAttempt) attempt);
  }

  @Override
  public void skipThrough(long position) {
    if (loader != null) {
      loader.finishLoad(position);
      loader = null;
      queues.deferred.forEach(scheduler::scheduleEvaluation);
    }
    restorer.skipThrough(position);
  }

  @Override
  public @Nullable DecidedPlan findDecidedPlan(EncodedPlan plan) {
    return reader.findDecidedPlan(plan);
  }

  @Override
  public PlanId selectNewId(EncodedPlan plan) {
    return reader.selectNewId(plan);
  }

  @Override
  public boolean isColdPlan(EncodedPlan plan) {
    return reader.isCold(plan.id(), !retention.isRowRetained(plan));
  }

  @Override
  public boolean isColdId(PlanId id) {
    return reader.isCold(id, true);
  }

  @Override
  public boolean hasUndecidedAlias(EncodedPlan plan) {
    PlanId aliasId = PlanCodec.findAliasId(plan, resources.airspace);
    return aliasId != null
        && (hasUndecidedAttempt(aliasId)
            || directory.listUndecidedAttempts(plan.id()).stream()
                .anyMatch(attempt ->
                    !PlanIdentity.isSamePlan(
                        plan, attempt.getPlan(), attempt.position, resources.airspace)));
  }

  @Override
  public boolean hasUndecidedAttempt(PlanId id) {
    return !directory.listUndecidedAttempts(id).isEmpty();
  }

  @Override
  public @Nullable PlanState readPlan(PlanId id, long position) {
    return reader.readPlan(id, position);
  }

  @Override
  public @Nullable List<OccupancyEntry> readOccupancy(CellSet cells, Window window, long position) {
    return reader.readOccupancy(cells, window, position);
  }

  @Override
  public @Nullable List<Long> listActivePositions(
      CellSet cells, Window window, long position, AreaSelection selection) {
    return reader.listActivePositions(cells, window, position, selection);
  }

  @Override
  public boolean mayBeClosed(CellSet cells, Window window) {
    return reader.mayBeClosed(cells, window);
  }

  @Override
  public long findReservedEndSlot(long startSlot, long endSlot) {
    return reader.findReservedEndSlot(startSlot, endSlot);
  }

  @Override
  public @Nullable PlanId findReplacement(PlanId id, long position) {
    return reader.findReplacement(id, position);
  }

  @Override
  public DryRun startDryRun(EncodedPlan plan, long position) {
    return reader.startDryRun(plan, position);
  }

  @Override
  public DeferralForecast forecastDeferral(EncodedPlan plan) {
    return reader.forecastDeferral(plan, queues.deferredTiles);
  }

  @Override
  public @Nullable ExceededQuota findExceededQuota(
      EncodedPlan plan, long maxBytes, @Nullable Long maxZoneAmount) {
    long usedBytes = getByteCount() - getFreeByteCount();
    return quotas.findExceededQuota(plan, footprints, usedBytes, maxBytes, maxZoneAmount);
  }

  @Override
  public EngineStatistics getStatistics() {
    return statistics.createStatistics(
        directory.plans.getRowCount(), getByteCount(), getFreeByteCount());
  }

  private long getByteCount() {
    return directory.plans.getByteCount()
        + arena.getByteCount()
        + resources.tileTable.getByteCount();
  }

  private long getFreeByteCount() {
    return directory.plans.getFreeByteCount()
        + arena.getFreeByteCount()
        + resources.tileTable.getFreeByteCount();
  }
}
