package com.nightjar.skyway.server.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts requests within {@link Rates}. Those that must wait start in the order of start-time fair
 * queueing by operator, so only operators above the fair share wait for long.
 */
final class FairQueue<T> {
  /** Every caller of an insecure cluster. Only the node's rate applies to it. */
  static final String ANONYMOUS_OPERATOR = "";

  /** In an overload, a request that has waited this long no longer precedes newer ones. */
  static final long TARGET_WAIT_MICROS = 50_000;

  /** The headers and stream state of a request that waits. */
  private static final int REQUEST_OVERHEAD_BYTES = 1_000;

  private static final int IDLE_INTERVAL_COUNT = 400;
  private static final double NODE_BURST_SECONDS = 0.01;
  private static final double OPERATOR_BURST_SECONDS = 0.05;
  private static final double QUOTA_BURST_SECONDS = 1;

  /**
   * The {@linkplain RequestCost#getExcess excess cost} that one operator may start in a second. A
   * plan is not preempted, so large ones delay others long before the threads are saturated, and
   * this rate does not grow with idle time. See journal/isolation-benchmark.md.
   */
  private static final double EXCESS_RATE = 2_000;

  private static final double EXCESS_BURST_SECONDS = 0.25;

  /** The longest time for which one plan delays later requests on a node without congestion. */
  private static final double MAX_DEBT_SECONDS = 0.25;

  /**
   * The cost that started in an interval, whether each rate delayed a request, and whether one
   * joined a queue.
   */
  record Usage(
      double totalCost,
      double maxOperatorCost,
      boolean isNodeLimited,
      boolean isOperatorLimited,
      boolean hasQueuedArrival) {}

  private record Entry<T>(T request, double cost, int byteCount, long arrivalMicros) {}

  private final class Account {
    final Deque<Entry<T>> entries = new ArrayDeque<>(0);
    final TokenBucket bucket = new TokenBucket(OPERATOR_BURST_SECONDS);
    final TokenBucket excessBucket = new TokenBucket(EXCESS_BURST_SECONDS);
    final TokenBucket quotaBucket = new TokenBucket(QUOTA_BURST_SECONDS);
    final boolean isAnonymous;
    @Nullable Long quotaRate;
    long queuedBytes;
    double finishTag;

    /** The key in {@link #backloggedAccounts}, which a later charge must not change. */
    double startTag;

    long intervalIndex;
    double intervalCost;

    Account(String operator) {
      isAnonymous = operator.equals(ANONYMOUS_OPERATOR);
      quotaRate = quotaRateByOperator.get(operator);
    }

    boolean hasTokens(long nowMicros) {
      return isAnonymous || bucket.hasTokens(rates.operatorRate(), nowMicros);
    }

    /** Checks the rates that do not follow the load. */
    boolean hasFixedRateTokens(long nowMicros) {
      return isAnonymous
          || (excessBucket.hasTokens(EXCESS_RATE, nowMicros)
              && (quotaRate == null || quotaBucket.hasTokens(quotaRate, nowMicros)));
    }

    void chargeCost(double cost) {
      bucket.removeTokens(cost);
      bucket.limitDebt(rates.operatorRate() * MAX_DEBT_SECONDS);
      if (quotaRate != null) {
        quotaBucket.removeTokens(cost);
        // A quota below 4 requests a second still charges a usual plan in full.
        quotaBucket.limitDebt(Math.max(1, quotaRate * MAX_DEBT_SECONDS));
      }
      finishTag = Math.max(finishTag, virtualTime) + cost;
    }
  }

  private final Map<String, Account> accountByOperator = new HashMap<>();
  private final Queue<Account> backloggedAccounts =
      new PriorityQueue<>(Comparator.comparingDouble(account -> account.startTag));
  private final TokenBucket nodeBucket = new TokenBucket(NODE_BURST_SECONDS);
  private final long maxQueuedBytes;
  private Rates rates;
  private Map<String, Long> quotaRateByOperator = Map.of();
  private double virtualTime;
  private long queuedBytes;
  private boolean isNodeBacklogged;
  private long intervalIndex;
  private double intervalCost;
  private double maxOperatorCost;
  private boolean wasNodeLimited;
  private boolean wasOperatorLimited;
  private boolean hasQueuedArrival;

  FairQueue(Rates rates, long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
    this.rates = rates;
  }

  void setRates(Rates newRates) {
    rates = newRates;
  }

  void setQuotaRates(Map<String, Long> rateByOperator) {
    if (!rateByOperator.equals(quotaRateByOperator)) {
      quotaRateByOperator = rateByOperator;
      accountByOperator.forEach(
          (operator, account) -> account.quotaRate = rateByOperator.get(operator));
    }
  }

  boolean isEmpty() {
    return backloggedAccounts.isEmpty();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Charges {@code cost} and returns true, unless the request must wait. */
  boolean tryStartRequest(String operator, double cost, int bodyBytes, long nowMicros) {
    Account account = getAccount(operator);
    if (isNodeBacklogged
        || !account.entries.isEmpty()
        || !account.hasTokens(nowMicros)
        || !account.hasFixedRateTokens(nowMicros)
        || !nodeBucket.hasTokens(rates.nodeRate(), nowMicros)) {
      return false;
    }
    account.finishTag = virtualTime;
    chargeAccount(account, cost);
    account.excessBucket.removeTokens(RequestCost.estimateUnparsedExcess(bodyBytes));
    return true;
  }

  /** Returns false if the operator already holds as many bytes as remain free. */
  boolean offerRequest(String operator, T request, double cost, int bodyBytes, long nowMicros) {
    hasQueuedArrival = true;
    int byteCount = bodyBytes + REQUEST_OVERHEAD_BYTES;
    Account account = getAccount(operator);
    if (account.queuedBytes + byteCount > maxQueuedBytes - queuedBytes) {
      return false;
    }
    if (account.entries.isEmpty()) {
      scheduleAccount(account);
    }
    account.entries.add(new Entry<>(request, cost, byteCount, nowMicros));
    account.queuedBytes += byteCount;
    queuedBytes += byteCount;
    return true;
  }

  /**
   * Adds to the cost of a request that has started. The authority's large plans are urgent, so only
   * the node is charged for their excess.
   */
  void chargeOperator(String operator, double cost, boolean isAuthority) {
    Account account = getAccount(operator);
    double excess = RequestCost.getExcess(cost);
    chargeNode(account, cost);
    if (isAuthority) {
      account.chargeCost(cost - excess);
    } else {
      account.chargeCost(cost);
      account.excessBucket.removeTokens(Math.min(excess, EXCESS_RATE * MAX_DEBT_SECONDS));
    }
  }

  /**
   * Cancels the node's debt once it is older than the feedback of the queueing delay. Call it only
   * while that delay is below its target, which shows that the cost was overestimated.
   */
  void cancelNodeDebt(long nowMicros) {
    nodeBucket.cancelDebt(nowMicros - (long) (MAX_DEBT_SECONDS * 1e6));
  }

  /** Refunds the excess that was assumed when a request with {@code bodyBytes} started. */
  void finishParsing(String operator, int bodyBytes) {
    getAccount(operator).excessBucket.removeTokens(-RequestCost.estimateUnparsedExcess(bodyBytes));
  }

  /** Removes the requests that the rates allow now. */
  void pollRequests(long nowMicros, Consumer<T> starter) {
    List<Account> limitedAccounts = new ArrayList<>();
    while (!isEmpty() && nodeBucket.hasTokens(rates.nodeRate(), nowMicros)) {
      Account account = backloggedAccounts.remove();
      boolean hasFixedRateTokens = account.hasFixedRateTokens(nowMicros);
      if (!hasFixedRateTokens || !account.hasTokens(nowMicros)) {
        // A higher operator rate would not help an account that a fixed rate limits.
        wasOperatorLimited |= hasFixedRateTokens;
        limitedAccounts.add(account);
        continue;
      }
      if (account.finishTag <= account.startTag) {
        virtualTime = Math.max(virtualTime, account.startTag);
        Entry<T> entry =
            isNodeBacklogged && hasEntryBefore(account, nowMicros - TARGET_WAIT_MICROS)
                ? account.entries.removeLast()
                : account.entries.removeFirst();
        releaseBytes(account, entry);
        chargeAccount(account, entry.cost());
        account.excessBucket.removeTokens(
            RequestCost.estimateUnparsedExcess(entry.byteCount() - REQUEST_OVERHEAD_BYTES));
        starter.accept(entry.request());
      }
      if (!account.entries.isEmpty()) {
        scheduleAccount(account);
      }
    }
    isNodeBacklogged = !isEmpty();
    wasNodeLimited |= isNodeBacklogged;
    limitedAccounts.forEach(this::scheduleAccount);
  }

  /** Removes each request that arrived before {@code cutoffMicros}, and passes its arrival time. */
  void expireRequests(long cutoffMicros, ObjLongConsumer<T> refuser) {
    backloggedAccounts.removeIf(account -> {
      while (hasEntryBefore(account, cutoffMicros)) {
        Entry<T> entry = account.entries.removeFirst();
        releaseBytes(account, entry);
        refuser.accept(entry.request(), entry.arrivalMicros());
      }
      return account.entries.isEmpty();
    });
  }

  /** Returns the usage since the previous call. */
  Usage finishInterval() {
    Usage usage =
        new Usage(
            intervalCost, maxOperatorCost, wasNodeLimited, wasOperatorLimited, hasQueuedArrival);
    hasQueuedArrival = false;
    intervalIndex++;
    intervalCost = 0;
    maxOperatorCost = 0;
    wasNodeLimited = false;
    wasOperatorLimited = false;
    return usage;
  }

  /** Deletes the accounts without requests, without a debt and without a recent charge. */
  void removeIdleAccounts(long nowMicros) {
    if (intervalIndex % IDLE_INTERVAL_COUNT != 0) {
      return;
    }
    accountByOperator
        .values()
        .removeIf(account ->
            account.intervalIndex < intervalIndex - IDLE_INTERVAL_COUNT
                && account.entries.isEmpty()
                && account.hasTokens(nowMicros));
  }

  private Account getAccount(String operator) {
    return accountByOperator.computeIfAbsent(operator, Account::new);
  }

  private boolean hasEntryBefore(Account account, long cutoffMicros) {
    Entry<T> oldest = account.entries.peekFirst();
    return oldest != null && oldest.arrivalMicros() < cutoffMicros;
  }

  private void scheduleAccount(Account account) {
    account.startTag = Math.max(account.finishTag, virtualTime);
    backloggedAccounts.add(account);
  }

  private void releaseBytes(Account account, Entry<T> entry) {
    account.queuedBytes -= entry.byteCount();
    queuedBytes -= entry.byteCount();
  }

  private void chargeAccount(Account account, double cost) {
    account.chargeCost(cost);
    chargeNode(account, cost);
  }

  private void chargeNode(Account account, double cost) {
    nodeBucket.removeTokens(cost);
    account.intervalCost =
        cost + (account.intervalIndex == intervalIndex ? account.intervalCost : 0);
    account.intervalIndex = intervalIndex;
    intervalCost += cost;
    maxOperatorCost = Math.max(maxOperatorCost, account.intervalCost);
  }
}
