package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.Grant;
import com.nightjar.skyway.replica.status.NodeLoads;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets a new plan be stamped once each of its shards has a credit for it. Plans wait through a
 * stall or a burst. Once one has waited too long, the excess for that shard is refused at once, to
 * the operators beyond their share. See journal/shard-credits.md.
 */
final class PartCredits {
  /** The longest wait in a queue that shrinks, as after a burst or a stall. */
  private static final long MAX_WAIT_MICROS = 900_000;

  /** The longest wait in a queue that grows although its shard answers. */
  private static final long MAX_OVERLOAD_WAIT_MICROS = 400_000;

  /** A queue grows if it has reached a new peak within this time. */
  private static final long PEAK_TIMEOUT_MICROS = 50_000;

  /** A shard whose latest grant is older than this has stalled. */
  private static final long GRANT_TIMEOUT_MICROS = 150_000;

  private static final long MAX_BURST_GRANT_AGE_MICROS = 30_000;

  /** The queue of a congested shard stays short for this long after a refusal. */
  private static final long SHEDDING_TIMEOUT_MICROS = 2_000_000;

  /** A congested shard gets a window of waiting plans over this time, and not as one long step. */
  private static final long PACING_MICROS = 80_000;

  /** Below this delay, admission control alone limits the plans of the partition's own shard. */
  private static final long MAX_OWN_DELAY_MICROS = 200_000;

  /** A plan that may use the reserve can exceed twice the window by this many credits. */
  private static final int MIN_RESERVE_COUNT = 16;

  /** The longest wait of a plan that may use the reserve, or whose operator is within its share. */
  private static final long MAX_GUARANTEED_WAIT_MICROS = 4_000_000;

  private static final long EXPIRY_INTERVAL_MICROS = 2_000;

  /** It stands for the grant of a node that has sent nothing yet. */
  private static final Grant FIRST_GRANT = new Grant(0, 16, 0, 0, false, false, false);

  private static final class Account {
    final CreditWindow window = new CreditWindow();
    final CreditQueue queue = new CreditQueue();

    /** Until then, the queue gets the arrival of each plan. */
    long contentionEndMicros = Long.MIN_VALUE;

    long sheddingEndMicros = Long.MIN_VALUE;
    long stallMicros = Long.MIN_VALUE / 2;
    long peakMicros;

    /** The highest number of ordinary plans in {@link #queue} since it was empty. */
    int peakCount;

    boolean isLimited;
    boolean isCongested;

    /** While {@link #isCongested}, the next waiting plan may leave at this time. */
    long nextReleaseMicros = Long.MIN_VALUE;

    /** Returns false if the plan must wait, although it has its credits. */
    boolean pacePlan(PendingPlan plan, long nowMicros) {
      if (isLimited && isCongested && nowMicros < nextReleaseMicros) {
        return false;
      }
      nextReleaseMicros =
          Math.clamp(nextReleaseMicros, nowMicros - PACING_MICROS / 8, nowMicros)
              + PACING_MICROS
                  * plan.getCreditCount()
                  / Math.max(plan.getCreditCount(), window.getSize());
      return true;
    }

    /** While other plans wait for the reserve, it is for any plan that has had its turn. */
    boolean hasReserveCredit(PendingPlan plan, boolean hasWaited) {
      return hasCredit(/* mayUseReserve= */ true)
          && (queue.hasReservePlan() ? hasWaited : plan.getPriority().mayUseReserve());
    }

    boolean isShedding(long nowMicros) {
      return isCongested && nowMicros < sheddingEndMicros;
    }

    boolean hasCredit(boolean mayUseReserve) {
      long size = window.getSize();
      return !isLimited
          || window.getOutstandingCount() < (mayUseReserve ? 2 * size + MIN_RESERVE_COUNT : size);
    }
  }

  private final ReplicaConfig config;
  private final NodeLoads loads;
  private final ShardDirectory directory;
  private final Counters counters;
  private final Account[] accountByShard;
  private final BitSet shardsWithWaitingPlans = new BitSet();

  private final IntervalTimer expiryTimer = new IntervalTimer(EXPIRY_INTERVAL_MICROS);

  /** The latest {@link Account#contentionEndMicros}. */
  private long contentionEndMicros = Long.MIN_VALUE;

  PartCredits(ReplicaConfig config, NodeLoads loads, ShardDirectory directory, Counters counters) {
    this.config = config;
    this.loads = loads;
    this.directory = directory;
    this.counters = counters;
    accountByShard = new Account[config.shardMap().shardCount()];
    Arrays.setAll(accountByShard, _ -> new Account());
  }

  /** Raises {@link RequestException} if the plan would wait for a shard that stays overloaded. */
  void requireShortWait(PendingPlan plan, long nowMicros) {
    if (nowMicros >= contentionEndMicros) {
      return;
    }
    int refusingShard = -1;
    for (int shard : config.shardMap().listShards(plan.submit.zones())) {
      Account account = accountByShard[shard];
      if (nowMicros < account.contentionEndMicros) {
        account.queue.recordArrival(plan, nowMicros);
        long size = account.window.getSize();
        if (account.isShedding(nowMicros)
            && (account.queue.isFlowFull(plan, size / 4) || account.queue.getOrdinaryCount() > size)
            && !isGuaranteed(account, plan, nowMicros)) {
          refusingShard = shard;
        }
      }
    }
    if (refusingShard >= 0) {
      throw recordRefusal(refusingShard, nowMicros);
    }
  }

  /** Takes the credits of a new plan. Otherwise it returns false, and the plan waits. */
  boolean chargePlan(PendingPlan plan, long nowMicros) {
    return accountByShard.length == 1
        || chargeOrQueuePlan(
            plan, config.shardMap().listShards(plan.submit.zones()), -1, nowMicros);
  }

  /** Passes on the waiting plans that have got their credits, and those that are refused. */
  void pollPlans(
      long nowMicros,
      Consumer<PendingPlan> onCharged,
      BiConsumer<PendingPlan, RequestException> onRefused) {
    if (shardsWithWaitingPlans.isEmpty()) {
      return;
    }
    boolean isExpiryDue = expiryTimer.pollExpiry(nowMicros);
    for (int shard = shardsWithWaitingPlans.nextSetBit(0);
        shard >= 0;
        shard = shardsWithWaitingPlans.nextSetBit(shard + 1)) {
      Account account = updateAccount(shard, nowMicros);
      releasePlans(shard, nowMicros, onCharged);
      if (isExpiryDue) {
        refuseExpiredPlans(shard, nowMicros, onRefused);
      }
      if (account.queue.isEmpty()) {
        shardsWithWaitingPlans.clear(shard);
      } else {
        recordContention(account, nowMicros);
        directory.requestGrant(shard);
      }
    }
  }

  private void releasePlans(int shard, long nowMicros, Consumer<PendingPlan> onCharged) {
    Account account = accountByShard[shard];
    while (account.queue.peekPlan() instanceof CreditQueue.WaitingPlan waiting) {
      PendingPlan plan = waiting.plan();
      // While the reserve is in full use, ordinary plans get their turns in it, or they would
      // starve.
      if (isWaiting(plan)
          && !(account.queue.hasReservePlan()
              ? account.hasCredit(/* mayUseReserve= */ true)
              : account.hasCredit(/* mayUseReserve= */ false)
                  && account.pacePlan(plan, nowMicros))) {
        return;
      }
      account.queue.removeDuePlan();
      if (isWaiting(plan) && chargeOrQueuePlan(plan, waiting.shards(), shard, nowMicros)) {
        onCharged.accept(plan);
      }
    }
  }

  private void refuseExpiredPlans(
      int shard, long nowMicros, BiConsumer<PendingPlan, RequestException> onRefused) {
    Account account = accountByShard[shard];
    boolean isAvailable = directory.isShardAvailable(shard);
    boolean isOverloaded =
        nowMicros - account.stallMicros > MAX_OVERLOAD_WAIT_MICROS
            && (account.isShedding(nowMicros)
                || nowMicros - account.peakMicros < PEAK_TIMEOUT_MICROS);
    long maxWaitMicros = isOverloaded ? MAX_OVERLOAD_WAIT_MICROS : MAX_WAIT_MICROS;
    Predicate<PendingPlan> isExpired =
        plan -> {
          long waitMicros = nowMicros - plan.startMicros;
          return !isAvailable
              || waitMicros > MAX_GUARANTEED_WAIT_MICROS
              || (waitMicros > maxWaitMicros && !isGuaranteed(account, plan, nowMicros));
        };
    boolean isSilent = !isAvailable || (account.stallMicros == nowMicros && !account.isCongested);
    for (CreditQueue.WaitingPlan waiting : account.queue.removeExpiredPlans(isExpired)) {
      if (isWaiting(waiting.plan())) {
        onRefused.accept(
            waiting.plan(),
            isSilent ? createUnavailableError(shard) : recordRefusal(shard, nowMicros));
      }
    }
  }

  private static boolean isWaiting(PendingPlan plan) {
    return !plan.isRemoved && !plan.isAcknowledged();
  }

  private static boolean isGuaranteed(Account account, PendingPlan plan, long nowMicros) {
    return plan.getPriority().mayUseReserve() || account.queue.isWithinShare(plan, nowMicros);
  }

  /** The plan has already passed the queue of {@code passedShard}, unless that is -1. */
  private boolean chargeOrQueuePlan(
      PendingPlan plan, int[] shards, int passedShard, long nowMicros) {
    int shard = findBlockingShard(plan, shards, passedShard, nowMicros);
    if (shard < 0) {
      for (int chargedShard : shards) {
        accountByShard[chargedShard].window.takeCredits(plan.getCreditCount(), nowMicros);
      }
      return true;
    }
    Account account = accountByShard[shard];
    account.queue.addPlan(new CreditQueue.WaitingPlan(plan, shards), passedShard >= 0);
    if (!shardsWithWaitingPlans.get(shard)
        || account.queue.getOrdinaryCount() > account.peakCount) {
      account.peakCount = account.queue.getOrdinaryCount();
      account.peakMicros = nowMicros;
    }
    shardsWithWaitingPlans.set(shard);
    recordContention(account, nowMicros);
    return false;
  }

  /** Returns a shard that has no credit, or that earlier plans wait for, or else -1. */
  private int findBlockingShard(PendingPlan plan, int[] shards, int passedShard, long nowMicros) {
    for (int shard : shards) {
      if (shard == passedShard) {
        continue;
      }
      Account account = updateAccount(shard, nowMicros);
      boolean hasOrdinaryCredit =
          account.hasCredit(/* mayUseReserve= */ false)
              && (passedShard >= 0 || !shardsWithWaitingPlans.get(shard));
      if (!hasOrdinaryCredit && !account.hasReserveCredit(plan, passedShard >= 0)) {
        return shard;
      }
    }
    return -1;
  }

  private void recordContention(Account account, long nowMicros) {
    contentionEndMicros = nowMicros + SHEDDING_TIMEOUT_MICROS;
    account.contentionEndMicros = contentionEndMicros;
  }

  private Account updateAccount(int shard, long nowMicros) {
    Account account = accountByShard[shard];
    Grant grant;
    long arrivalMicros = nowMicros;
    if (shard == config.getShard()) {
      grant = loads.findOwnGrant(nowMicros);
    } else if (loads.findReport(directory.chooseNode(shard))
        instanceof NodeLoads.Received received) {
      grant = received.report().grant();
      arrivalMicros = received.atMicros();
    } else {
      grant = FIRST_GRANT;
      arrivalMicros = Long.MIN_VALUE / 2;
    }
    boolean hasWaitingPlans = shardsWithWaitingPlans.get(shard);
    if (hasWaitingPlans && nowMicros - arrivalMicros > GRANT_TIMEOUT_MICROS) {
      account.stallMicros = nowMicros;
    }
    // A node that has yet to activate cluster version 6 sends no grant.
    Grant applied = grant == null ? FIRST_GRANT : grant;
    account.isCongested = applied.isCongested();
    boolean isBurst =
        hasWaitingPlans
            && !applied.isLoaded()
            && nowMicros - arrivalMicros < MAX_BURST_GRANT_AGE_MICROS;
    account.window.applyGrant(
        applied,
        arrivalMicros,
        account.isCongested
            ? CreditWindow.Mode.CONGESTED
            : isBurst ? CreditWindow.Mode.BURST : CreditWindow.Mode.NORMAL,
        nowMicros);
    if (nowMicros < account.contentionEndMicros) {
      account.queue.updateShares(
          Math.max(applied.creditsPerSecond(), account.window.getReturnRate()), nowMicros);
    }
    account.isLimited =
        grant != null
            && (shard != config.getShard()
                || grant.majorityDelayMicros() > MAX_OWN_DELAY_MICROS
                || hasWaitingPlans
                || account.isShedding(nowMicros));
    return account;
  }

  private RequestException recordRefusal(int shard, long nowMicros) {
    accountByShard[shard].sheddingEndMicros = nowMicros + SHEDDING_TIMEOUT_MICROS;
    recordContention(accountByShard[shard], nowMicros);
    counters.incrementCounter(Counter.CROSSING_REFUSALS);
    return createRefusal(shard);
  }

  private static RequestException createUnavailableError(int shard) {
    return new RequestException(
        ErrorCode.UNAVAILABLE, ShardDirectory.formatUnavailableMessage(shard));
  }

  static RequestException createRefusal(int shard) {
    return new RequestException(
        ErrorCode.OVERLOADED,
        "the plan touches shard " + shard + ", which is overloaded; the plan is not saved");
  }
}
