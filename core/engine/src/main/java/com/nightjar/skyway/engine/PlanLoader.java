package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PackedAreas;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.StagedEntries;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.engine.index.WordArena;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanId;
import java.util.ArrayDeque;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Indexes stored plans in a new engine. */
final class PlanLoader implements IndexLoader {
  private final ResourceIndex resources;
  private final PlanDirectory directory;
  private final OperatorQuotas quotas;
  private final FootprintBuilder footprints;
  private final Retention retention;
  private final StagedEntries entries;
  private final long firstDeferredPosition;

  /** The deferred attempts whose entries are not staged yet. */
  private final ArrayDeque<TrackedAttempt> remainingAttempts = new ArrayDeque<>();

  /** Creates a loader that defers the attempts in {@code queues}. */
  PlanLoader(
      ResourceIndex resources,
      WordArena arena,
      PlanDirectory directory,
      OperatorQuotas quotas,
      FootprintBuilder footprints,
      AttemptQueues queues,
      Retention retention) {
    this.resources = resources;
    this.directory = directory;
    this.quotas = quotas;
    this.footprints = footprints.copyBuilder();
    this.retention = retention;
    entries =
        new StagedEntries(
            arena,
            resources.reservations,
            retention.getFirstLoadedSlot(),
            retention::isEntryNeeded);
    firstDeferredPosition = queues.unindexed.getFirstPosition();
    while (!queues.unindexed.isEmpty()) {
      TrackedAttempt attempt = queues.unindexed.removeFirst();
      attempt.footprint = footprints.buildFootprint(attempt.plan, attempt.handle);
      queues.addDeferred(attempt);
      retention.retainForAttempt(attempt);
      if (!attempt.isInadmissible) {
        remainingAttempts.add(attempt);
      }
    }
    directory.plans.startLoad();
  }

  @Override
  public Function<DecidedPlan, long[]> createRecordBuilder() {
    FootprintBuilder builder = footprints.copyBuilder();
    return plan -> IndexRecordCodec.buildRecord(plan, builder);
  }

  @Override
  public void addRecord(long[] words, int offset, long replacementPosition) {
    long position = IndexRecords.getPosition(words, offset);
    addDeferredAttempts(position);
    boolean isReplaced = replacementPosition != IndexRecords.NOT_REPLACED;
    boolean isReleased =
        isReplaced
            && (replacementPosition < firstDeferredPosition
                || retention.isReleasable(position, replacementPosition));
    // Only then can an attempt or a read find the plan active.
    boolean needsFootprint = IndexRecordCodec.isAdmitted(words, offset) && !isReleased;
    if (retention.isExpired(IndexRecords.getLatestEndSeconds(words, offset))
        && !(needsFootprint && retention.isDependency(position, streamTiles(words, offset)))) {
      return;
    }
    int handle = addRow(words, offset);
    directory.plans.setReplacementPosition(handle, replacementPosition);
    if (needsFootprint) {
      addFootprint(handle, words, offset);
      if (isReplaced) {
        retention.addRelease(handle, replacementPosition);
      }
    } else {
      directory.plans.setFlag(handle, PlanTable.Flag.REMOVED);
      if (isReplaced) {
        retention.raiseMinReadPosition(replacementPosition);
      }
    }
  }

  @Override
  public void buildIndex() {
    addDeferredAttempts(Long.MAX_VALUE);
    directory.plans.finishLoad();
    entries.buildBuckets();
  }

  void finishLoad(long appendPosition) {
    retention.markLoaded(appendPosition, Math.min(appendPosition, firstDeferredPosition - 1));
  }

  private int addRow(long[] words, int offset) {
    PlanId id = IndexRecords.getId(words, offset);
    int handle =
        retention.addRow(
            id,
            IndexRecordCodec.getOperatorHash(words, offset),
            IndexRecords.getPosition(words, offset),
            IndexRecords.getLatestEndSeconds(words, offset));
    directory.plans.setFlag(handle, PlanTable.Flag.DECIDED);
    if (IndexRecordCodec.isAdmitted(words, offset)) {
      directory.plans.setFlag(handle, PlanTable.Flag.ADMITTED);
    }
    if (directory.replacements.isUndecidedTarget(id)) {
      directory.plans.setFlag(handle, PlanTable.Flag.TARGETED);
    }
    return handle;
  }

  /** Adds the attempts below {@code endPosition}, which keeps the buckets in position order. */
  private void addDeferredAttempts(long endPosition) {
    while (AttemptQueues.getFirstPosition(remainingAttempts) < endPosition) {
      TrackedAttempt attempt = remainingAttempts.removeFirst();
      addFootprint(attempt.handle, attempt.getFootprint());
    }
  }

  private void addFootprint(int handle, long[] words, int offset) {
    if (IndexRecordCodec.findPlan(words, offset) instanceof EncodedPlan plan) {
      addFootprint(handle, buildFootprint(plan, handle));
      return;
    }
    quotas.addEntries(
        handle,
        entries.addAreas(
            words,
            offset + IndexRecordCodec.BODY_OFFSET,
            IndexRecords.getEndOffset(words, offset),
            handle,
            IndexRecordCodec.getNoiseDb(words, offset),
            IndexRecordCodec.getUnits(words, offset)));
  }

  private void addFootprint(int handle, TileFootprint footprint) {
    quotas.addFootprint(handle, footprint);
    long[] words = PackedAreas.packAreas(footprint.areas(), 0);
    var _ =
        entries.addAreas(words, 0, words.length, handle, footprint.noiseDb(), footprint.units());
    for (TileConstraint constraint : footprint.constraints()) {
      resources.addConstraint(constraint, footprint.constraints().size());
    }
  }

  private LongStream streamTiles(long[] words, int offset) {
    return IndexRecordCodec.findPlan(words, offset) instanceof EncodedPlan plan
        ? DeferredDependencies.streamTiles(buildFootprint(plan, PlanTable.NO_HANDLE))
        : PackedAreas.streamTiles(
            words, offset + IndexRecordCodec.BODY_OFFSET, IndexRecords.getEndOffset(words, offset));
  }

  private TileFootprint buildFootprint(EncodedPlan plan, int handle) {
    footprints.recycleBuffer();
    return footprints.buildFootprint(plan, handle);
  }
}
