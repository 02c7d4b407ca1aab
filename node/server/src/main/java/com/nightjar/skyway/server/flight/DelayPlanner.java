package com.nightjar.skyway.server.flight;

import static java.util.function.Predicate.not;

import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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

    CompletableFuture<Long> fileOrders(long session) {
      synchronized (DelayPlanner.this) {
        hasStarted = true;
      }
      return new Pass(orders, window, session).fileOrders();
    }
  }

  /**
   * One choice of delays for the remaining orders of a round. A flight that gets none is filed as
   * excluded only by a pass that has chosen nothing, so that only saved flights displace it.
   */
  private final class Pass {
    private final List<Order> orders;
    private final Window window;
    private final long session;
    private final LoadTable table;

    /** Copies of one request share their entry. */
    private final Map<Plan, Integer> indexByFlight = new HashMap<>();

    /** The flights whose shortest delay depends on the verdicts of the chosen ones. */
    private final Set<Plan> deferredFlights = new HashSet<>();

    Pass(List<Order> orders, Window window, long session) {
      this.orders = orders;
      this.window = window;
      this.session = session;
      table = finder.createLoadTable(window);
    }

    /**
     * Each flight files its next candidate before the chosen one. So the flights whose next
     * candidate fits are chosen and filed first, and then exclude the next candidates of the rest.
     */
    CompletableFuture<Long> fileOrders() {
      return chooseDelays(/* isNextCandidate= */ true)
          .thenCompose(_ -> chooseDelays(/* isNextCandidate= */ false))
          .thenCompose(_ -> releaseOrders(orders.stream().filter(this::hasNextCandidate).toList()))
          .thenCompose(_ -> releaseOrders(orders.stream().filter(this::isSettled).toList()))
          .thenCompose(ownSession -> {
            List<Order> remaining = orders.stream().filter(not(this::isSettled)).toList();
            long newSession = Math.max(session, ownSession);
            return remaining.isEmpty()
                ? CompletableFuture.completedFuture(newSession)
                : new Pass(remaining, window, newSession).fileOrders();
          });
    }

    private boolean isSettled(Order order) {
      return indexByFlight.isEmpty()
          || order.indexes().isEmpty()
          || order.choice().isDone()
          || findChoice(order).isPresent();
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

    private CompletableFuture<Boolean> chooseDelays(boolean isNextCandidate) {
      return Futures.visitAll(
          orders.iterator(),
          order ->
              CompletableFuture.allOf()
                  .thenCompose(_ ->
                      chooseDelay(
                          order,
                          order.indexes().stream()
                              .filter(index -> (index == order.nextIndex()) == isNextCandidate)
                              .toList()))
                  .exceptionally(order.choice()::completeExceptionally)
                  .thenApply(_ -> true));
    }

    private CompletableFuture<Boolean> chooseDelay(Order order, List<Integer> indexes) {
      DelayCandidates candidates = order.candidates();
      if (order.choice().isDone()
          || findChoice(order).isPresent()
          || deferredFlights.contains(candidates.getFlight())) {
        return CompletableFuture.completedFuture(true);
      }
      order.context().requireWrite().requireUnexpired();
      RequestContext context =
          order
              .context()
              .withConsistency(Consistency.DEFAULT)
              .withSession(Math.max(session, order.context().session()));
      return finder
          .findFirstAdmitted(
              context,
              candidates.getFlight(),
              indexes.stream().map(candidates::createCandidate),
              context.getBound(),
              table,
              (_, _) -> {})
          .thenCompose(found ->
              found == null
                  ? CompletableFuture.completedFuture(true)
                  : new JointCheck(finder, context, table, found.plan())
                      .checkFlight()
                      .thenCompose(result -> handleCheck(order, indexes, found, result)));
    }

    private CompletableFuture<Boolean> handleCheck(
        Order order, List<Integer> indexes, Alternative found, JointCheck.Result result) {
      int index = order.candidates().getIndex(found);
      switch (result) {
        case FITS -> {
          indexByFlight.put(order.candidates().getFlight(), index);
          if (orders.size() > 1) {
            table.addChosenFlight(found.plan());
          }
        }
        case UNDETERMINED -> deferredFlights.add(order.candidates().getFlight());
        case CONFLICTS -> {
          return chooseDelay(order, indexes.subList(indexes.indexOf(index) + 1, indexes.size()));
        }
      }
      return CompletableFuture.completedFuture(true);
    }
  }
}
