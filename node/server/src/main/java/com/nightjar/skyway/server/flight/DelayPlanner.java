package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FlightBatchAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/**
 * Chooses the delays of an operator's concurrent flights together, so that they do not all file the
 * same slot. Flights that may share airspace form a <em>round</em>, which starts once the previous
 * one has its verdicts. A choice is only advice to {@link DelayedFiling}, so no timing here can
 * book a flight twice. It is thread-safe. See journal/hub-scheduling.md.
 */
final class DelayPlanner {
  /** The longest wait for other flights' verdicts, which a failed shard can withhold. */
  private static final long VERDICT_TIMEOUT_MILLIS = 2000;

  /** By this time after a round, local reads reflect its plans without a session. */
  private static final long RETENTION_MILLIS = 1000;

  /**
   * A flight that needs a delay.
   *
   * @param nextIndex the candidate that must be filed next, whether or not it fits
   * @param indexes the rising candidates to choose from
   * @param choice completes when the flight is to be filed: with one of {@code indexes}, or empty
   * @param filing the caller completes it with its session, once it has filed the choice or failed
   */
  record Order(
      RequestContext context,
      DelayCandidates candidates,
      int nextIndex,
      List<Integer> indexes,
      CompletableFuture<Optional<Integer>> choice,
      CompletableFuture<Long> filing) {}

  private final AlternativeFinder finder;
  private final Map<String, List<Round>> roundsByAccount = new HashMap<>();

  DelayPlanner(AlternativeFinder finder) {
    this.finder = finder;
  }

  void addOrder(Order order) {
    CellSet cells = PlanParts.listCells(order.candidates().getFlight());
    Window window = order.candidates().getWindow();
    List<Round> predecessors;
    Round round;
    synchronized (this) {
      List<Round> rounds =
          roundsByAccount.computeIfAbsent(order.context().account(), _ -> new ArrayList<>());
      predecessors = rounds.stream().filter(other -> other.overlapsArea(cells, window)).toList();
      for (Round other : predecessors) {
        if (!other.hasStarted && other.orders.size() < FlightBatchAnswer.MAX_FLIGHT_COUNT) {
          other.addOrder(order, cells, window);
          return;
        }
      }
      round = new Round(window);
      round.addOrder(order, cells, window);
      rounds.add(round);
    }
    CompletableFuture<Long> session = CompletableFuture.completedFuture(Positions.ORIGIN);
    for (Round predecessor : predecessors) {
      session = session.thenCombine(predecessor.end, Math::max);
    }
    var _ =
        session
            .thenCompose(round::fileOrders)
            .exceptionally(_ -> Positions.ORIGIN)
            .thenApply(round.end::complete)
            .thenRunAsync(
                () -> removeRound(order.context().account(), round),
                CompletableFuture.delayedExecutor(RETENTION_MILLIS, TimeUnit.MILLISECONDS));
  }

  private synchronized void removeRound(String account, Round round) {
    Objects.requireNonNull(roundsByAccount.get(account)).remove(round);
    roundsByAccount.remove(account, List.of());
  }

  /** Yields the highest session of those {@code orders} that are filed within the timeout. */
  private static CompletableFuture<Long> awaitFilings(List<Order> orders) {
    return CompletableFuture.allOf(
            orders.stream().map(Order::filing).toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true)
        .completeOnTimeout(false, VERDICT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .thenApply(_ ->
            orders.stream()
                .map(order -> order.filing().getNow(Positions.ORIGIN))
                .reduce(Positions.ORIGIN, Math::max));
  }

  /** The planner's lock guards its fields until it has started. */
  private final class Round {
    private final List<Order> orders = new ArrayList<>();
    private final LongHashSet cells = new LongHashSet();

    /** Yields a session that covers the round's plans. */
    private final CompletableFuture<Long> end = new CompletableFuture<>();

    /** Copies of one request share their entry. */
    private final Map<Plan, Integer> indexByFlight = new HashMap<>();

    private Window window;
    private boolean hasStarted;

    Round(Window window) {
      this.window = window;
    }

    boolean overlapsArea(CellSet otherCells, Window otherWindow) {
      return window.overlapsWindow(otherWindow) && otherCells.stream().anyMatch(cells::contains);
    }

    void addOrder(Order order, CellSet orderCells, Window orderWindow) {
      orders.add(order);
      orderCells.stream().forEach(cells::add);
      window =
          new Window(
              Math.min(window.startNanos(), orderWindow.startNanos()),
              Math.max(window.endNanos(), orderWindow.endNanos()));
    }

    /**
     * Each flight files its next candidate before the chosen one. So the flights whose next
     * candidate fits are chosen and filed first, and then exclude the next candidates of the rest.
     */
    CompletableFuture<Long> fileOrders(long session) {
      synchronized (DelayPlanner.this) {
        hasStarted = true;
      }
      LoadTable table = finder.createLoadTable(window);
      return chooseDelays(table, session, /* isNextCandidate= */ true)
          .thenCompose(_ -> chooseDelays(table, session, /* isNextCandidate= */ false))
          .thenCompose(_ -> releaseOrders(orders.stream().filter(this::hasNextCandidate).toList()))
          .thenCompose(_ -> releaseOrders(orders))
          .thenApply(ownSession -> Math.max(session, ownSession));
    }

    private boolean hasNextCandidate(Order order) {
      return findChoice(order).equals(Optional.of(order.nextIndex()));
    }

    private Optional<Integer> findChoice(Order order) {
      return Optional.ofNullable(indexByFlight.get(order.candidates().getFlight()))
          .filter(order.indexes()::contains);
    }

    private CompletableFuture<Long> releaseOrders(List<Order> selected) {
      selected.forEach(order -> order.choice().complete(findChoice(order)));
      return awaitFilings(selected);
    }

    private CompletableFuture<Boolean> chooseDelays(
        LoadTable table, long session, boolean isNextCandidate) {
      return Futures.visitAll(
          orders.iterator(),
          order ->
              CompletableFuture.allOf()
                  .thenCompose(_ -> chooseDelay(order, table, session, isNextCandidate))
                  .exceptionally(order.choice()::completeExceptionally)
                  .thenApply(_ -> true));
    }

    private CompletableFuture<Boolean> chooseDelay(
        Order order, LoadTable table, long session, boolean isNextCandidate) {
      if (order.choice().isDone() || findChoice(order).isPresent()) {
        return CompletableFuture.completedFuture(true);
      }
      order.context().requireWrite().requireUnexpired();
      DelayCandidates candidates = order.candidates();
      RequestContext context =
          order
              .context()
              .withConsistency(Consistency.DEFAULT)
              .withSession(Math.max(session, order.context().session()));
      return finder
          .findFirstAdmitted(
              context,
              candidates.getFlight(),
              order.indexes().stream()
                  .filter(index -> (index == order.nextIndex()) == isNextCandidate)
                  .map(candidates::createCandidate),
              context.getBound(),
              table,
              (_, _) -> {})
          .thenApply(found -> {
            if (found != null) {
              indexByFlight.put(candidates.getFlight(), candidates.getIndex(found));
              if (orders.size() > 1) {
                table.addChosenFlight(found.plan());
              }
            }
            return true;
          });
    }
  }
}
