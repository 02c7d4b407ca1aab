package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.Grant;
import com.nightjar.skyway.replica.status.NodeLoads;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a new plan be stamped once each of its shards has a credit for it. Plans wait through a
 * stall or a burst. Once one has waited too long, the excess for that shard is refused at once. See
 * journal/shard-credits.md.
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

  /** Urgent plans and amendments may exceed twice the window by this many credits. */
  private static final int MIN_RESERVE_COUNT = 16;

  /** A plan takes one more credit for each this many bytes. */
  private static final int BYTES_PER_CREDIT = 512;

  /** It stands for the grant of a node that has sent nothing yet. */
  private static final Grant FIRST_GRANT = new Grant(0, 16, 0, false, false, false);

  private enum Priority {
    /** It uses the reserve, precedes the other waiting plans, and is never refused with 429. */
    URGENT,
    /** It uses the reserve. */
    AMENDMENT,
    ORDINARY
  }

  private record WaitingPlan(PendingPlan plan, int[] shards, Priority priority) {}

  private static final class Account {
    final CreditWindow window = new CreditWindow();
    final ArrayDeque<WaitingPlan> urgentPlans = new ArrayDeque<>(0);
    final ArrayDeque<WaitingPlan> otherPlans = new ArrayDeque<>(0);
    long sheddingEndMicros = Long.MIN_VALUE;
    long stallMicros = Long.MIN_VALUE / 2;
    long peakMicros;

    /** The highest size of {@link #otherPlans} since it was empty. */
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
              + PACING_MICROS * countCredits(plan) / Math.max(countCredits(plan), window.getSize());
      return true;
    }

    boolean isShedding(long nowMicros) {
      return isCongested && nowMicros < sheddingEndMicros;
    }

    boolean hasCredit(Priority priority) {
      long size = window.getSize();
      return !isLimited
          || window.getOutstandingCount()
              < (priority == Priority.ORDINARY ? size : 2 * size + MIN_RESERVE_COUNT);
    }
  }

  private final ReplicaConfig config;
  private final NodeLoads loads;
  private final ShardDirectory directory;
  private final Counters counters;
  private final Account[] accountByShard;
  private final BitSet shardsWithWaitingPlans = new BitSet();

  /** The latest {@link Account#sheddingEndMicros}. */
  private long sheddingEndMicros = Long.MIN_VALUE;

  PartCredits(ReplicaConfig config, NodeLoads loads, ShardDirectory directory, Counters counters) {
    this.config = config;
    this.loads = loads;
    this.directory = directory;
    this.counters = counters;
    accountByShard = new Account[config.shardMap().shardCount()];
    Arrays.setAll(accountByShard, _ -> new Account());
  }

  /** Raises {@link RequestException} if the plan would wait for a shard that stays overloaded. */
  void requireShortWait(PartitionRequest.Submit submit, long nowMicros) {
    if (nowMicros >= sheddingEndMicros) {
      return;
    }
    for (int shard : config.shardMap().listShards(submit.zones())) {
      Account account = accountByShard[shard];
      if (account.isShedding(nowMicros)
          && account.otherPlans.size() > account.window.getSize() / 4) {
        Priority priority = getPriority(submit);
        if (priority == Priority.ORDINARY
            || (priority == Priority.AMENDMENT && !account.hasCredit(priority))) {
          throw recordRefusal(shard, nowMicros);
        }
      }
    }
  }

  /** Takes the credits of a new plan. Otherwise it returns false, and the plan waits. */
  boolean chargePlan(PendingPlan plan, long nowMicros) {
    if (accountByShard.length == 1) {
      return true;
    }
    int[] shards = config.shardMap().listShards(plan.submit.zones());
    if (findBlockingShard(shards, Priority.ORDINARY, -1, nowMicros) < 0) {
      takeCredits(plan, shards, nowMicros);
      return true;
    }
    return chargeOrQueuePlan(
        new WaitingPlan(plan, shards, getPriority(plan.submit)), -1, nowMicros);
  }

  /** Passes on the waiting plans that have got their credits, and those that are refused. */
  void pollPlans(
      long nowMicros,
      Consumer<PendingPlan> onCharged,
      BiConsumer<PendingPlan, RequestException> onRefused) {
    for (int shard = shardsWithWaitingPlans.nextSetBit(0);
        shard >= 0;
        shard = shardsWithWaitingPlans.nextSetBit(shard + 1)) {
      Account account = updateAccount(shard, nowMicros);
      pollQueue(shard, account.urgentPlans, nowMicros, onCharged, onRefused);
      pollQueue(shard, account.otherPlans, nowMicros, onCharged, onRefused);
      if (account.urgentPlans.isEmpty() && account.otherPlans.isEmpty()) {
        shardsWithWaitingPlans.clear(shard);
      } else {
        directory.requestGrant(shard);
      }
    }
  }

  private void pollQueue(
      int shard,
      ArrayDeque<WaitingPlan> queue,
      long nowMicros,
      Consumer<PendingPlan> onCharged,
      BiConsumer<PendingPlan, RequestException> onRefused) {
    Account account = accountByShard[shard];
    while (queue.peek() instanceof WaitingPlan waiting) {
      PendingPlan plan = waiting.plan();
      if (plan.isRemoved || plan.isAcknowledged()) {
        queue.remove();
      } else if (account.hasCredit(waiting.priority())
          && (waiting.priority() == Priority.URGENT || account.pacePlan(plan, nowMicros))) {
        if (chargeOrQueuePlan(queue.remove(), shard, nowMicros)) {
          onCharged.accept(plan);
        }
      } else if (findRefusal(shard, waiting, nowMicros) instanceof RequestException refusal) {
        onRefused.accept(queue.remove().plan(), refusal);
      } else {
        return;
      }
    }
  }

  private @Nullable RequestException findRefusal(int shard, WaitingPlan waiting, long nowMicros) {
    if (!directory.isShardAvailable(shard)) {
      return createUnavailableError(shard);
    }
    long waitMicros = nowMicros - waiting.plan().startMicros;
    if (waiting.priority() == Priority.URGENT) {
      return waitMicros > PendingSubmissions.MIN_ACKNOWLEDGEMENT_TIMEOUT_MICROS
          ? createRefusal(ErrorCode.UNAVAILABLE, shard)
          : null;
    }
    Account account = accountByShard[shard];
    boolean isOverloaded =
        nowMicros - account.stallMicros > MAX_OVERLOAD_WAIT_MICROS
            && (account.isShedding(nowMicros)
                || nowMicros - account.peakMicros < PEAK_TIMEOUT_MICROS);
    if (waitMicros <= (isOverloaded ? MAX_OVERLOAD_WAIT_MICROS : MAX_WAIT_MICROS)) {
      return null;
    }
    return account.stallMicros == nowMicros && !account.isCongested
        ? createUnavailableError(shard)
        : recordRefusal(shard, nowMicros);
  }

  /** The plan has already passed the queue of {@code passedShard}, unless that is -1. */
  private boolean chargeOrQueuePlan(WaitingPlan waiting, int passedShard, long nowMicros) {
    int shard = findBlockingShard(waiting.shards(), waiting.priority(), passedShard, nowMicros);
    if (shard < 0) {
      takeCredits(waiting.plan(), waiting.shards(), nowMicros);
      return true;
    }
    Account account = accountByShard[shard];
    ArrayDeque<WaitingPlan> queue =
        waiting.priority() == Priority.URGENT ? account.urgentPlans : account.otherPlans;
    if (passedShard < 0) {
      queue.addLast(waiting);
    } else {
      queue.addFirst(waiting);
    }
    if (!shardsWithWaitingPlans.get(shard) || account.otherPlans.size() > account.peakCount) {
      account.peakCount = account.otherPlans.size();
      account.peakMicros = nowMicros;
    }
    shardsWithWaitingPlans.set(shard);
    return false;
  }

  /** Returns a shard that has no credit, or that earlier plans wait for, or else -1. */
  private int findBlockingShard(int[] shards, Priority priority, int passedShard, long nowMicros) {
    boolean mayOvertake = passedShard >= 0 || priority != Priority.ORDINARY;
    for (int shard : shards) {
      if (shard != passedShard
          && (!updateAccount(shard, nowMicros).hasCredit(priority)
              || (!mayOvertake && shardsWithWaitingPlans.get(shard)))) {
        return shard;
      }
    }
    return -1;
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
    account.isLimited =
        grant != null
            && (shard != config.getShard()
                || grant.majorityDelayMicros() > MAX_OWN_DELAY_MICROS
                || hasWaitingPlans
                || account.isShedding(nowMicros));
    return account;
  }

  private void takeCredits(PendingPlan plan, int[] shards, long nowMicros) {
    for (int shard : shards) {
      accountByShard[shard].window.takeCredits(countCredits(plan), nowMicros);
    }
  }

  private static int countCredits(PendingPlan plan) {
    return 1 + plan.submit.plan().content().length / BYTES_PER_CREDIT;
  }

  private RequestException recordRefusal(int shard, long nowMicros) {
    sheddingEndMicros = nowMicros + SHEDDING_TIMEOUT_MICROS;
    accountByShard[shard].sheddingEndMicros = sheddingEndMicros;
    counters.incrementCounter(Counter.CROSSING_REFUSALS);
    return createRefusal(ErrorCode.OVERLOADED, shard);
  }

  private static RequestException createUnavailableError(int shard) {
    return new RequestException(
        ErrorCode.UNAVAILABLE, ShardDirectory.formatUnavailableMessage(shard));
  }

  static RequestException createRefusal(ErrorCode code, int shard) {
    return new RequestException(
        code, "the plan touches shard " + shard + ", which is overloaded; the plan is not saved");
  }

  private static Priority getPriority(PartitionRequest.Submit submit) {
    Plan plan = submit.plan().decodePlan();
    if (SubmissionGate.mayUseReserve(plan)) {
      return Priority.URGENT;
    }
    return plan.replaces().isEmpty() ? Priority.ORDINARY : Priority.AMENDMENT;
  }
}
