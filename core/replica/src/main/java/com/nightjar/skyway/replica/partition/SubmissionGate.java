package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.DeferralForecast;
import com.nightjar.skyway.engine.EngineReader;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.MemoryLevels;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Refuses the new plans that a partition must not propose. */
final class SubmissionGate {
  /** It bounds the plans without a commit. {@link UnappliedBacklog} bounds the others. */
  private static final int MAX_WAITING_COUNT = 50_000;

  private static final int MAX_RESERVE_WAITING_COUNT = 10_000;

  private static final long MAX_LINK_WAIT_MICROS = 1_500_000;

  private static final long MAX_ELECTION_WAIT_MICROS = 600_000;

  /** Leaves time for the commit before the timeout of the acknowledgement. */
  private static final long MAX_STAGING_MICROS =
      PendingSubmissions.MIN_ACKNOWLEDGEMENT_TIMEOUT_MICROS - 1_000_000;

  private static final long MAX_STAMP_LEAD_MICROS = 1_000_000;

  private final ShardMap shardMap;
  private final EngineReader engine;
  private final QuotaCheck quotas;
  private final PartCredits credits;
  private final PartShares shares;
  private final PartitionHealth health;
  private final StatusRegistry registry;

  private final Counters counters;
  private int waitingCount;

  SubmissionGate(
      ShardMap shardMap,
      EngineReader engine,
      QuotaCheck quotas,
      PartCredits credits,
      PartShares shares,
      PartitionHealth health,
      StatusRegistry registry,
      Counters counters) {

    this.shardMap = shardMap;
    this.engine = engine;
    this.quotas = quotas;
    this.credits = credits;
    this.shares = shares;
    this.health = health;
    this.registry = registry;

    this.counters = counters;
  }

  /** Counts the plan as waiting until {@link #releasePlan}, or raises {@link RequestException}. */
  PendingPlan admitPlan(PartitionRequest.Submit submit, long appliedPosition, long nowMicros) {
    health.requireServing();
    PendingPlan plan = new PendingPlan(submit, nowMicros, health.getServiceMicros());
    if (submit.isQuotaProbe()) {
      // A pending plan already counts toward its quota.
      if (!engine.hasUndecidedAttempt(submit.plan().id())) {
        quotas.requireQuota(submit.plan(), nowMicros);
        if (!registry.getDeferralLevels().levels().isEmpty()) {
          requireDeferralSpace(plan, !plan.getPriority().mayUseReserve());
        }
      }
      waitingCount++;
      return plan;
    }
    if (engine.hasUndecidedAlias(submit.plan())) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the plan may be pending under an earlier id; this attempt is not saved");
    }
    boolean isExpired = health.isExpired(submit.expiryMicros());
    if (isExpired && health.getServiceMicros() <= submit.expiryMicros()) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the position clock leads the time, and has passed the plan's filing deadline; this attempt is not saved");
    }
    // An expired plan is invalid only if no attempt of it can still be decided.
    if (isExpired
        && health.coversAllAttempts(appliedPosition, submit.expiryMicros())
        && !engine.hasUndecidedAttempt(submit.plan().id())) {
      throw RequestException.createInvalid("the filing deadline of the plan has passed");
    }
    if (health.getBacklog().isFull()) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "too many plans wait to be applied behind an undecided one; the plan is not saved");
    }
    if (!health.isHealthy()) {
      throw health.createUnavailableError();
    }
    if (isExpired) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the plan's filing deadline has passed, but an earlier attempt may still be decided; this attempt is not saved");
    }
    if (submit.until() != Positions.ORIGIN && submit.until() < health.getClockPosition()) {
      throw Submission.createExpiredError();
    }
    requireSpace(
        plan, registry.getMemoryLevels(), "memory for live plans", Counter.MEMORY_REFUSALS);
    requireSpace(plan, registry.getDiskLevels(), "disk space", Counter.DISK_REFUSALS);
    if (isOverloaded(plan)) {
      throw createOverloadedError();
    }
    if (registry.isVersionActive(ClusterVersion.V6)) {
      credits.requireShortWait(plan, nowMicros);
    } else {
      shares.chargePlan(plan, registry.getGroupDelayMicros(), nowMicros);
    }
    // A plan that waits in one partition fills all of them. From cluster version 6 on, QuotaProbe
    // has asked the others.
    MemoryLevels.NodeLevel shared = findRefusingLevel(plan, registry.getDeferralLevels());
    boolean isSharedLimitReached =
        shared != null && shardMap.listPartitions(submit.zones()).length > 1;
    if (isSharedLimitReached
        && (Objects.requireNonNull(shared).level() == MemoryLevel.EXHAUSTED
            || !registry.isVersionActive(ClusterVersion.V6))) {
      throw createSharedDeferralError();
    }
    requireDeferralSpace(plan, isSharedLimitReached);
    quotas.chargePlan(plan);
    waitingCount++;
    return plan;
  }

  /**
   * Returns whether {@code plan}, which the sequencer has refused, may wait for congested links or
   * for the end of an election.
   */
  boolean mayAwaitLinks(PendingPlan plan) {
    long maxMicros = registry.hasLimitedLinks() ? MAX_LINK_WAIT_MICROS : MAX_ELECTION_WAIT_MICROS;
    return health.isHealthy()
        && health.getMonotonicMicros() - plan.startMicros
            < (isStaged(plan) ? MAX_STAGING_MICROS : maxMicros);
  }

  /** A repetition has no effect. */
  void releasePlan(PendingPlan plan) {
    if (!plan.isReleased) {
      plan.isReleased = true;
      waitingCount--;
    }
  }

  PartCredits getCredits() {
    return credits;
  }

  static RequestException createOverloadedError() {
    return new RequestException(
        ErrorCode.OVERLOADED, "the shard of this area is overloaded; the plan is not saved");
  }

  /**
   * A position lies ahead of the clock, so the sequencer refuses a plan just before its deadline.
   */
  boolean isNearDeadline(long until) {
    return Positions.getMicros(until) < health.getClockMicros() + MAX_STAMP_LEAD_MICROS;
  }

  RequestException createSequencerRefusal(PendingPlan plan) {
    if (health.isHealthy() && isNearDeadline(plan.submit.until())) {
      return Submission.createExpiredError();
    }
    if (health.isHealthy()
        && isStaged(plan)
        && health.getMonotonicMicros() - plan.startMicros >= MAX_STAGING_MICROS) {
      return new RequestException(
          ErrorCode.OVERLOADED,
          "the links to other regions did not carry the plan's %d bytes in %d ms; the plan is not saved"
              .formatted(plan.submit.plan().content().length, MAX_STAGING_MICROS / 1_000));
    }
    return health.isHealthy()
            && health.isExpired(plan.submit.expiryMicros() - MAX_STAMP_LEAD_MICROS)
        ? new RequestException(
            ErrorCode.UNAVAILABLE,
            "the plan got no position before its filing deadline; this attempt is not saved")
        : health.createUnavailableError();
  }

  private boolean isStaged(PendingPlan plan) {
    return EntryPayload.needsStaging(plan.submit.plan())
        && registry.isVersionActive(ClusterVersion.V6);
  }

  /** With several shards, {@link PartCredits} limits a backlog, and spares the small operators. */
  private boolean isOverloaded(PendingPlan plan) {
    return waitingCount >= MAX_WAITING_COUNT + MAX_RESERVE_WAITING_COUNT
        || ((waitingCount >= MAX_WAITING_COUNT
                || (shardMap.shardCount() == 1 && !health.isCurrent()))
            && !plan.getPriority().mayUseReserve());
  }

  /** Refuses a plan that would probably be deferred, once too many are. */
  private void requireDeferralSpace(PendingPlan plan, boolean isSharedLimitReached) {
    DeferralForecast refused = health.getBacklog().findRefusedForecast(plan);
    if ((refused != null || isSharedLimitReached)
        && engine
                .forecastDeferral(plan.submit.plan())
                .compareTo(Objects.requireNonNullElse(refused, DeferralForecast.WAITING))
            >= 0) {
      throw isSharedLimitReached
          ? createSharedDeferralError()
          : new RequestException(
              ErrorCode.OVERLOADED,
              "the plan may depend on an undecided one or needs a long evaluation, and too many such plans wait; the plan is not saved");
    }
  }

  private static RequestException createSharedDeferralError() {
    return new RequestException(
        ErrorCode.OVERLOADED,
        "the plan touches several partitions, and too many such plans wait for an undecided one; the plan is not saved");
  }

  private void requireSpace(
      PendingPlan plan, MemoryLevels space, String resourceName, Counter refusalCounter) {
    MemoryLevels.NodeLevel refusing = findRefusingLevel(plan, space);
    if (refusing == null) {
      return;
    }
    counters.incrementCounter(refusalCounter);
    throw new RequestException(
        ErrorCode.OVERLOADED,
        "node "
            + refusing.node().name()
            + " reports that its shard's "
            + resourceName
            + " is full; the plan is not saved");
  }

  private MemoryLevels.@Nullable NodeLevel findRefusingLevel(PendingPlan plan, MemoryLevels space) {
    PartitionRequest.Submit submit = plan.submit;
    MemoryLevels.NodeLevel highest =
        space.levels().isEmpty()
            ? null
            : space.findHighestLevel(shardMap.listShards(submit.zones()));
    return highest == null
            || freesSpace(submit.plan())
            || (highest.level() == MemoryLevel.FULL && plan.getPriority().mayUseReserve())
        ? null
        : highest;
  }

  /** An archive frees its plans, and the end of a layout change frees one generation. */
  private static boolean freesSpace(EncodedPlan plan) {
    return plan.id().isChange()
        && PlanCodec.decodeOptions(plan.content()).change() instanceof ConfigurationChange change
        && (change.edit() instanceof LayoutEdit || change.edit() instanceof RetentionEdit);
  }
}
