package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.storage.DeferredAttempt;
import com.nightjar.skyway.storage.PlanStore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the attempts that stay undecided for long in the store. The plans above them are then
 * stored, and the log is released, while another shard has no majority. See
 * journal/deferred-attempts.md.
 */
final class DeferredAttempts {
  /**
   * An attempt is deferred one or two of these intervals after every partition of the node has
   * indexed it. Until then it waits only for CPU time, of which a deferral takes more.
   */
  private static final long INTERVAL_MICROS = 500_000;

  /** It replaces that interval for the attempts that an urgent read waits for. */
  private static final long URGENT_INTERVAL_MICROS = 25_000;

  /** Replaced plans stay this long for the reads below a deferred attempt. */
  private static final long RELEASE_DELAY = Positions.createPosition(300_000_000, 0);

  private static final int[] NO_PART_NODES = {};

  private final Engine engine;
  private final PlanStore store;
  private final VoteTally tally;
  private final UnappliedBacklog backlog;
  private final Counters counters;
  private final IntervalTimer timer = new IntervalTimer(INTERVAL_MICROS);
  private final IntervalTimer urgentTimer = new IntervalTimer(URGENT_INTERVAL_MICROS);
  private long previousIndexedPosition = Positions.ORIGIN;
  private long previousAwaitedPosition = Positions.ORIGIN;

  DeferredAttempts(
      Engine engine,
      PlanStore store,
      VoteTally tally,
      UnappliedBacklog backlog,
      Counters counters) {
    this.engine = engine;
    this.store = store;
    this.tally = tally;
    this.backlog = backlog;
    this.counters = counters;
  }

  /** Adds the stored attempts to an engine that has not loaded its plans yet. */
  void loadAttempts(AttemptFeeder feeder) {
    engine.allowReleaseThrough(store.getDurableAppendPosition() - RELEASE_DELAY);
    for (DeferredAttempt stored : store.getDeferredAttempts().listAttemptsAbove(Positions.ORIGIN)) {
      trackAttempt(feeder.addDeferredAttempt(stored));
    }
  }

  void runTimers(long nowMicros, long nodeIndexedPosition, long awaitedPosition) {
    if (awaitedPosition > engine.getAppendPosition() && urgentTimer.pollExpiry(nowMicros)) {
      engine.allowDeferralThrough(previousAwaitedPosition);
      previousAwaitedPosition = Math.min(awaitedPosition, nodeIndexedPosition);
    }
    if (timer.pollExpiry(nowMicros)) {
      engine.allowDeferralThrough(previousIndexedPosition);
      engine.allowReleaseThrough(engine.getAppendPosition() - RELEASE_DELAY);
      previousIndexedPosition = nodeIndexedPosition;
    }
  }

  void storeAttempt(Attempt attempt) {
    SharedAttempt shared = tally.findAttempt(attempt);
    BinaryWriter payload = new BinaryWriter(2 * attempt.getPlan().content().length);
    new EntryPayload(
            attempt.getPlan(),
            attempt.getZones(),
            shared == null ? NO_PART_NODES : shared.partNodes)
        .writeTo(payload);
    store
        .getDeferredAttempts()
        .addAttempt(
            new DeferredAttempt(
                attempt.getPosition(), attempt.getPlan().id(), payload.toByteArray()));
    counters.incrementCounter(Counter.DEFERRED_ATTEMPTS);
    trackAttempt(attempt);
  }

  /** Replaces a deferred attempt by its {@code plan}, or by nothing if it is dropped. */
  void finishAttempt(Attempt attempt, @Nullable DecidedPlan plan) {
    if (plan != null) {
      store.insertLatePlan(plan);
    }
    store.getDeferredAttempts().removeAttempt(attempt.getPosition(), attempt.getPlan().id());
    tally.removeDeferredAttempt(attempt);
    backlog.removeDeferredEntry(attempt);
  }

  private void trackAttempt(Attempt attempt) {
    tally.deferAttempt(attempt);
    backlog.addDeferredEntry(attempt);
  }
}
