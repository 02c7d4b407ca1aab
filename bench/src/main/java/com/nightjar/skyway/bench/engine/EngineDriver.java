package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineConfig;
import com.nightjar.skyway.engine.EngineListener;
import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.SerialRule;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Feeds a {@link PlanLog} to an engine as a replica would, and is its history and listener. */
final class EngineDriver implements EngineListener, PlanHistory {
  private static final int STREAM_COUNT = 12;

  /** The plans between two evaluations: one millisecond of the rush. */
  private static final int BATCH_SIZE = 40;

  /** Each batch arrives in the order of this stride, which is coprime to its size. */
  private static final int ARRIVAL_STRIDE = 17;

  /** The share of a plan's wait after which its watermarks arrive; its commit ends the wait. */
  private static final double WATERMARK_SHARE = 0.7;

  /** The prefix that {@link #checkVerdicts} compares. The serial rule is far slower. */
  private static final int CHECKED_PLAN_COUNT = 20_000;

  private static final Evidence NO_EVIDENCE = new Evidence(Evidence.Path.RESIDUE, 0, 0);

  private final PlanLog log;
  private final Engine engine;
  private final List<Verdict> firstVerdicts = new ArrayList<>();
  private final BitSet admittedPlans = new BitSet();
  private final Long2LongHashMap replacerByTarget = new Long2LongHashMap(-1);
  private int appliedCount;
  private long verdictHash;
  private Status lastStatus = Status.ADMITTED;

  EngineDriver(PlanLog log) {
    this.log = log;
    engine = createEngine();
  }

  Engine getEngine() {
    return engine;
  }

  double getAdmittedShare() {
    return (double) admittedPlans.cardinality() / appliedCount;
  }

  /** Returns a hash of all verdicts, conflicts included. */
  long getVerdictHash() {
    return verdictHash;
  }

  /** Decides the log's remaining plans, keeping {@code undecidedCount} of them in flight. */
  void runPlans(int undecidedCount) {
    int startIndex = appliedCount;
    int endIndex = log.getPlanCount();
    @Nullable Attempt[] attempts = new Attempt[undecidedCount + 2 * BATCH_SIZE];
    int committedIndex = startIndex;
    for (int batchStart = startIndex; committedIndex < endIndex; batchStart += BATCH_SIZE) {
      for (int step = 0; step < BATCH_SIZE; step++) {
        int index = batchStart + step * ARRIVAL_STRIDE % BATCH_SIZE;
        if (index < endIndex) {
          BinaryReader reader = log.openRecord(index);
          attempts[index % attempts.length] =
              engine.addAttempt(
                  PlanLog.getPosition(index),
                  EncodedPlan.readFrom(reader),
                  reader.readInts(),
                  false);
        }
      }
      int batchEnd = batchStart + BATCH_SIZE;
      int openIndex = Math.min(endIndex, batchEnd - (int) (WATERMARK_SHARE * undecidedCount));
      for (int stream = 0; stream < STREAM_COUNT; stream++) {
        engine.advanceWatermark(stream, PlanLog.getPosition(openIndex) - 1);
      }
      for (; committedIndex < Math.min(endIndex, batchEnd - undecidedCount); committedIndex++) {
        engine.commitAttempt(Objects.requireNonNull(attempts[committedIndex % attempts.length]));
        attempts[committedIndex % attempts.length] = null;
      }
      engine.evaluateAttempts();
    }
    if (appliedCount != endIndex) {
      throw new IllegalStateException(
          "%d of %d plans were applied".formatted(appliedCount, endIndex));
    }
  }

  /** Raises {@link IllegalStateException} if an early verdict is not the serial rule's. */
  void checkVerdicts() {
    SerialRule serialRule = new SerialRule(log.getAirspace());
    for (int index = 0; index < firstVerdicts.size(); index++) {
      Verdict expected = serialRule.applyPlan(readPlan(index).plan(), PlanLog.getPosition(index));
      if (!expected.equals(firstVerdicts.get(index))) {
        throw new IllegalStateException(
            "plan %d is %s, expected %s".formatted(index, firstVerdicts.get(index), expected));
      }
    }
  }

  Status getLastStatus() {
    return lastStatus;
  }

  @Override
  public void onApplied(DecidedPlan plan) {
    lastStatus = plan.verdict().status();
    Conflict conflict = plan.verdict().conflict();
    verdictHash =
        31 * verdictHash
            + (conflict == null
                ? plan.verdict().status().ordinal()
                : conflict.slot() + conflict.cell() + conflict.core().hashCode());
    if (plan.verdict().status() == Status.ADMITTED) {
      admittedPlans.set(appliedCount);
      for (PlanId target : PlanCodec.decodeHeader(plan.plan().content()).replaces()) {
        replacerByTarget.put(target.hashHigh(), appliedCount);
      }
    }
    if (appliedCount++ < CHECKED_PLAN_COUNT) {
      firstVerdicts.add(plan.verdict());
    }
  }

  @Override
  public void onDecided(Attempt attempt, DecidedPlan plan) {}

  @Override
  public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {}

  @Override
  public void onDoomed(Attempt attempt) {}

  @Override
  public void onDropped(Attempt attempt) {}

  @Override
  public @Nullable DecidedPlan findPlanById(PlanId id) {
    int index = log.findIndex(id);
    return index < 0 || index >= appliedCount ? null : readPlan(index);
  }

  @Override
  public DecidedPlan findPlanAtPosition(long position) {
    return readPlan(PlanLog.getIndex(position));
  }

  @Override
  public @Nullable Replacement findReplacement(PlanId target) {
    int index = (int) replacerByTarget.get(target.hashHigh());
    return index < 0
        ? null
        : new Replacement(PlanId.readFrom(log.openRecord(index)), PlanLog.getPosition(index));
  }

  /** Conflicts are not kept. The engine reads only whether a stored plan is admitted. */
  private DecidedPlan readPlan(int index) {
    return new DecidedPlan(
        EncodedPlan.readFrom(log.openRecord(index)),
        PlanLog.getPosition(index),
        admittedPlans.get(index) ? Verdict.ADMITTED : Verdict.QUARANTINED,
        NO_EVIDENCE);
  }

  private Engine createEngine() {
    ShardMap shardMap = ShardMap.createHashed(1, log.getAirspace());
    return Engines.createEngine(
        new EngineConfig(log.getAirspace(), shardMap, 0, STREAM_COUNT), this, this);
  }
}
