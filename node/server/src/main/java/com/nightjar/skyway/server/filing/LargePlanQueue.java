package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the cost of the large plans that a node has submitted and that have no verdict yet. The
 * deciding threads take plans in order, so that is the work which a small plan can find before it.
 * A rate cannot bound it, because a plan's cost is known only after its admission. The accounts
 * share the window by start-time fair queueing. It is thread-safe.
 */
final class LargePlanQueue {
  /** About 50 ms of one deciding thread. A plan of a higher cost has the window to itself. */
  static final double MAX_OPEN_COST = 4_000;

  private record Entry(
      double cost, long arrivalNanos, CompletableFuture<Boolean> turn, CompletableFuture<?> end) {}

  private static final class Account {
    final ArrayDeque<Entry> entries = new ArrayDeque<>();
    double startTag;
  }

  private final Duration openTimeout;
  private final Duration queueTimeout;
  private final Map<String, Account> accountByName = new LinkedHashMap<>();
  private double virtualTime;
  private double openCost;
  private int openCount;

  /** A plan leaves the window after {@code openTimeout}, even without a verdict. */
  LargePlanQueue(Duration openTimeout, Duration queueTimeout) {
    this.openTimeout = openTimeout;
    this.queueTimeout = queueTimeout;
  }

  /**
   * Completes, on any thread, when a plan of {@code cost} may be submitted, or fails with {@link
   * ErrorCode#OVERLOADED}. The plan leaves the window when {@code end} completes.
   */
  CompletableFuture<?> waitForTurn(String accountName, double cost, CompletableFuture<?> end) {
    Entry entry = new Entry(cost, System.nanoTime(), new CompletableFuture<>(), end);
    synchronized (this) {
      Account account = accountByName.computeIfAbsent(accountName, _ -> new Account());
      if (account.entries.peek() instanceof Entry first
          && entry.arrivalNanos() - first.arrivalNanos() > queueTimeout.toNanos() / 2) {
        return CompletableFuture.failedFuture(createOverloadedError());
      }
      account.startTag = Math.max(account.startTag, virtualTime);
      account.entries.add(entry);
    }
    startPlans();
    return entry
        .turn()
        .completeOnTimeout(false, queueTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .thenAccept(hasTurn -> {
          if (!hasTurn) {
            removeEntry(accountName, entry);
            throw createOverloadedError();
          }
        });
  }

  private static RequestException createOverloadedError() {
    return new RequestException(
        ErrorCode.OVERLOADED,
        "the operator's large plans, or its plans at a full cell, exceed its share of the node; the plan is not saved");
  }

  private synchronized void removeEntry(String accountName, Entry entry) {
    if (accountByName.get(accountName) instanceof Account account) {
      account.entries.remove(entry);
    }
  }

  private void startPlans() {
    for (Entry entry : pollEntries()) {
      CompletableFuture<?> end =
          entry.turn().complete(true) ? entry.end() : CompletableFuture.allOf();
      var _ =
          end.handle((_, _) -> true)
              .completeOnTimeout(false, openTimeout.toMillis(), TimeUnit.MILLISECONDS)
              .thenRun(() -> {
                releaseCost(entry.cost());
                startPlans();
              });
    }
  }

  private synchronized List<Entry> pollEntries() {
    List<Entry> startedEntries = new ArrayList<>();
    while (true) {
      List<Account> waiting =
          accountByName.values().stream().filter(account -> !account.entries.isEmpty()).toList();
      if (waiting.isEmpty()) {
        break;
      }
      Account next = Collections.min(waiting, Comparator.comparingDouble(a -> a.startTag));
      double cost = next.entries.getFirst().cost();
      if (openCount > 0 && openCost + cost > MAX_OPEN_COST) {
        break;
      }
      virtualTime = next.startTag;
      next.startTag += cost;
      openCost += cost;
      openCount++;
      startedEntries.add(next.entries.removeFirst());
    }
    accountByName
        .values()
        .removeIf(account ->
            account.entries.isEmpty() && (openCount == 0 || account.startTag <= virtualTime));
    return startedEntries;
  }

  private synchronized void releaseCost(double cost) {
    openCount--;
    openCost -= cost;
  }
}
