package com.nightjar.skyway.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.http.SerialReplica;
import com.nightjar.skyway.server.http.TestServer;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.security.Scope;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's feed on a replica whose reads stall, fail or lack plans. */
@Timeout(120)
class FeedOutageTest {
  private static final RequestException UNAVAILABLE =
      new RequestException(ErrorCode.UNAVAILABLE, "no node of shard 1 is reachable");
  private static final int MAX_PROGRESS_COUNT = 30;

  /** Returns whether it has taken the read from the replica. */
  private interface Fault {
    boolean interceptRead(Query<?> query, ReadBound bound, ResponseHandler<ReadResult<?>> handler);
  }

  @AutoClose private final TestServer server = TestServer.startInsecure();
  private final SerialReplica replica = server.getReplica();

  @AutoClose("shutdownNow")
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  private final ReadScheduler scheduler = new ReadScheduler(thread, System::nanoTime, () -> 0);
  private final FeedService service =
      new FeedService(
          () -> TestServer.AIRSPACE,
          new ReplicaCalls(createProxy(), TestServer.AIRSPACE, scheduler),
          scheduler,
          _ -> thread,
          () -> new Lineage(new UUID(0, 0), List.of()));
  private volatile Fault fault = (_, _, _) -> false;
  private final PlanId flight =
      savePlan("acme", "\"reservations\": [{\"layers\": [1], " + formatArea() + "}]");

  FeedOutageTest() throws IOException {}

  @Test
  void sendsEarlyWithdrawalOnlyOnce() {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    replica.stallListings(/* hasStableMajority= */ true);
    withdrawFlight();
    assertThat(readPlanEvent(feed).replaced()).containsExactly(flight);

    replica.resumeListings();
    PlanId later = savePlan("acme", "\"replaces\": [\"" + flight + "\"]");

    assertThat(readPlanEvent(feed).plan().id()).isEqualTo(later);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsEarlyWithdrawalWithItsKeyOnNewConnection(boolean hasOutageEnded) {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    replica.stallListings(/* hasStableMajority= */ true);
    withdrawFlight();
    FeedEvent early = readPlanEvent(feed);
    assertThat(early.getId()).isEqualTo(early.position()).isLessThan(early.plan().position());
    assertThat(readEvent(feed).getId()).isEqualTo(early.getId());
    feed.close();
    if (hasOutageEnded) {
      replica.resumeListings();
    }

    // 0.3.0 appended the fingerprints of early events to an id.
    String after =
        early.getId() + (hasOutageEnded ? "." + early.plan().position() + ".N5v5Dojw" : "");
    FeedEvent repeated = readPlanEvent(openFeed(Scope.PLANS, after));
    assertThat(repeated.plan().position()).isEqualTo(early.plan().position());
    assertThat(repeated.replaced()).containsExactly(flight).isEqualTo(early.replaced());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsEarlyWithdrawalAfterVerdictOfItsFlight(boolean reconnects) {
    FeedService.Subscription first = openFeed(Scope.PLANS);
    replica.stallListings(/* hasStableMajority= */ true);
    PlanId later = savePlan("acme", "\"reservations\": [{\"layers\": [2], " + formatArea() + "}]");
    savePlan("faa", "\"replaces\": [\"" + later + "\"]");
    FeedEvent early = readPlanEvent(first);
    assertThat(early.replaced()).containsExactly(later);
    FeedService.Subscription feed = reconnects ? openFeed(Scope.PLANS, early.getId()) : first;

    replica.resumeListings();

    assertThat(
            Stream.generate(() -> feed.readEvents(List::copyOf, _ -> 0).join())
                .limit(MAX_PROGRESS_COUNT)
                .flatMap(List::stream)
                .map(FeedEvent::type)
                .filter(type -> type != FeedEvent.Type.PROGRESS)
                .limit(2))
        .containsExactly(FeedEvent.Type.VERDICT, FeedEvent.Type.REPLACEMENT);
  }

  @Test
  void sendsWithdrawalAbovePartitionWhoseClocksAreBehind() {
    long skew = Positions.createPosition(120_000_000, 0);
    fault =
        (query, bound, handler) -> {
          if (!(query instanceof Query.Listing listing)
              || bound.mode() == ReadBound.Mode.UNORDERED) {
            return false;
          }
          replica.runQuery(
              listing,
              bound,
              ResponseHandlers.createHandler(
                  result ->
                      handler.onResult(
                          new ReadResult<>(
                              result.through() - skew,
                              new PlanPage(List.of(), result.through() - skew))),
                  handler::onError));
          return true;
        };
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    withdrawFlight();

    assertThat(readPlanEvent(feed).replaced()).containsExactly(flight);
  }

  @Test
  void sendsAuthorityWithdrawalEarlyAndItsVerdictInOrder() {
    FeedService.Subscription feed = openFeed(Scope.AUTHORITY);
    replica.stallListings(/* hasStableMajority= */ true);
    withdrawFlight();
    assertThat(readPlanEvent(feed).type()).isEqualTo(FeedEvent.Type.REPLACEMENT);

    replica.resumeListings();

    assertThat(readPlanEvent(feed).type()).isEqualTo(FeedEvent.Type.VERDICT);
  }

  @Test
  void sendsWithdrawalWhileNoNodeOfAnotherShardAnswers() {
    fault =
        (query, bound, handler) -> {
          if (!(query instanceof Query.Listing listing)) {
            return false;
          }
          replica.runQuery(
              listing,
              bound,
              ResponseHandlers.createHandler(
                  result -> {
                    if (bound.mode() == ReadBound.Mode.UNORDERED) {
                      handler.onResult(
                          new ReadResult<>(
                              result.through(), result.value(), /* isStale= */ true, 0));
                    } else {
                      handler.onError(UNAVAILABLE);
                    }
                  },
                  handler::onError));
          return true;
        };
    assertThatThrownBy(() -> openFeed(Scope.PLANS)).hasCause(UNAVAILABLE);
    FeedService.Subscription feed =
        openFeed(Scope.PLANS, Positions.formatPosition(Positions.ORIGIN));
    withdrawFlight();

    assertThat(readPlanEvent(feed).replaced()).containsExactly(flight);
  }

  @Test
  void sendsWithdrawalOfFlightWhoseHomePartitionDoesNotAnswer() {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    fault =
        (query, bound, handler) -> {
          boolean needsHome =
              query instanceof Query.PlanById && bound.mode() != ReadBound.Mode.UNORDERED;
          if (needsHome) {
            handler.onError(UNAVAILABLE);
          }
          return needsHome;
        };
    withdrawFlight();

    assertThat(readPlanEvent(feed).replaced()).containsExactly(flight);
  }

  @Test
  void endsInsteadOfRedactingOwnAmendmentThatNoPartitionReturns() {
    PlanId amendment =
        savePlan(
            "acme",
            "\"reservations\": [{\"layers\": [2], %s}], \"replaces\": [\"%s\"]"
                .formatted(formatArea(), flight));
    String origin = Positions.formatPosition(Positions.ORIGIN);
    fault =
        (query, _, handler) -> {
          boolean isAmendment = query.equals(new Query.PlanById(amendment));
          if (isAmendment) {
            handler.onError(UNAVAILABLE);
          }
          return isAmendment;
        };
    assertThatThrownBy(() -> readPlanEvent(openFeed(Scope.PLANS, origin))).hasCause(UNAVAILABLE);

    fault = (_, _, _) -> false;
    assertThat(readPlanEvent(openFeed(Scope.PLANS, origin)).plan().replacedBy())
        .isEqualTo(amendment);
  }

  @Test
  void endsWhileNodeStaysBehindItsMajority() {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    replica.stallListings(/* hasStableMajority= */ false);

    assertThatThrownBy(() -> readPlanEvent(feed)).hasMessageContaining("another region");
  }

  @Test
  void endsWithFailureThatNoOutageExplains() {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    fault =
        (_, bound, handler) -> {
          if (bound.mode() != ReadBound.Mode.UNORDERED) {
            handler.onError(UNAVAILABLE);
          }
          return bound.mode() != ReadBound.Mode.UNORDERED;
        };

    assertThatThrownBy(() -> readPlanEvent(feed)).hasCause(UNAVAILABLE);
  }

  @Test
  void sendsWithdrawalThatIsDecidedBelowStoredPlans() {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    replica.stallListings(/* hasStableMajority= */ true);
    withdrawFlight();
    AtomicInteger hiddenCount = new AtomicInteger();
    long end = Long.MAX_VALUE / 2;
    fault =
        (_, bound, handler) -> {
          boolean isHidden =
              bound.mode() == ReadBound.Mode.UNORDERED && hiddenCount.getAndIncrement() < 2;
          if (isHidden) {
            handler.onResult(new ReadResult<>(end, new PlanPage(List.of(), end)));
          }
          return isHidden;
        };

    assertThat(readPlanEvent(feed).replaced()).containsExactly(flight);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsClosureWhileEngineFailsOrWaits(boolean isFailing) {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    fault =
        (query, _, handler) -> {
          if (isFailing && query instanceof Query.ActivePlans) {
            handler.onError(UNAVAILABLE);
          }
          return query instanceof Query.ActivePlans;
        };
    savePlan("faa", "\"constraints\": [{\"type\": \"freeze\", " + formatArea() + "}]");

    assertThat(readPlanEvent(feed).covered()).containsExactly(flight);
  }

  @Test
  void sendsClosureWithFlightThatAnotherReplicaHasDeferred() {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    fault =
        (query, bound, handler) -> {
          if (query instanceof Query.ActivePlans) {
            handler.onError(UNAVAILABLE);
            return true;
          }
          // An ordered listing waits for the deferred flight, and an unordered one passes it.
          boolean omitsFlight =
              query instanceof Query.Listing listing
                  && listing.filter() instanceof PlanFilter.InArea
                  && bound.mode() == ReadBound.Mode.UNORDERED;
          if (omitsFlight) {
            handler.onResult(
                new ReadResult<>(bound.position(), new PlanPage(List.of(), bound.position())));
          }
          return omitsFlight;
        };
    savePlan("faa", "\"constraints\": [{\"type\": \"freeze\", " + formatArea() + "}]");
    savePlan("acme", "\"reservations\": [{\"layers\": [2], " + formatArea() + "}]");

    assertThat(readPlanEvent(feed).covered()).containsExactly(flight);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysClosureAndReopeningOfFlightThatWasReplacedSince(boolean isEngineFailing) {
    fault =
        (query, _, handler) -> {
          boolean isRefused = isEngineFailing && query instanceof Query.ActivePlans;
          if (isRefused) {
            handler.onError(UNAVAILABLE);
          }
          return isRefused;
        };
    PlanId closure = saveFreeze("faa");
    savePlan("faa", "\"replaces\": [\"" + closure + "\"]");
    savePlan(
        "acme",
        "\"reservations\": [{\"layers\": [2], %s}], \"replaces\": [\"%s\"]"
            .formatted(formatArea(), flight));

    List<FeedEvent> events = replayEvents(Scope.PLANS, 4);

    assertThat(events.get(1).covered()).containsExactly(flight);
    assertThat(events.get(2).reopened()).containsExactly(closure);
  }

  @Test
  void replayScansAZoneOnceForAllClosuresAndOnceForAllReopenings() {
    AtomicInteger scanCount = new AtomicInteger();
    fault =
        (query, _, _) -> {
          if (query instanceof Query.Listing listing
              && listing.filter() instanceof PlanFilter.InArea
              && listing.limit() > 0) {
            scanCount.incrementAndGet();
          }
          return false;
        };
    List<PlanId> closures =
        IntStream.range(0, 50).mapToObj(index -> saveFreeze("city" + index)).toList();
    closures.forEach(id -> savePlan("faa", "\"replaces\": [\"" + id + "\"]"));
    withdrawFlight();
    saveFreeze("faa");
    replica.advancePositions(10);
    PlanId later = savePlan("acme", "\"reservations\": [{\"layers\": [2], " + formatArea() + "}]");

    List<FeedEvent> events = replayEvents(Scope.PLANS, 103);

    assertThat(events.subList(1, 51)).allMatch(event -> event.covered().equals(List.of(flight)));
    assertThat(events.subList(51, 101).stream().flatMap(event -> event.reopened().stream()))
        .isEqualTo(closures);
    assertThat(events.getLast().plan().id()).isEqualTo(later);
    assertThat(scanCount).hasValue(2);
  }

  /** The covered flights exceed the limit of one page. */
  @Test
  void replaysEveryFlightUnderManyLargeClosures() {
    for (int index = 1; index < 800; index++) {
      savePlan(
          "acme",
          "\"reservations\": [{\"layers\": [2], %s}]".formatted(formatArea(index, index + 1)));
    }
    String freeze = "\"constraints\": [{\"type\": \"freeze\", " + formatArea(0, 800) + "}]";
    List<PlanId> closures =
        IntStream.range(0, 400).mapToObj(index -> savePlan("city" + index, freeze)).toList();
    replica.advancePositions(10);
    withdrawFlight();

    List<FeedEvent> events = replayEvents(Scope.PLANS, 1201).subList(800, 1200);

    assertThat(events).extracting(event -> event.plan().id()).isEqualTo(closures);
    assertThat(events).allMatch(event -> event.covered().size() == 800);
  }

  @Test
  void sendsClosureThatHasEndedByTheNodesClock() {
    saveFreeze("faa");
    replica.setServiceSeconds(TestServer.WINDOW.getEndSeconds() + 400);
    withdrawFlight();

    assertThat(replayEvents(Scope.PLANS, 2).getLast().covered()).containsExactly(flight);
  }

  @Test
  void sendsClosureThatHasEndedByItsPosition() {
    replica.advancePositions(3000);
    saveFreeze("faa");
    withdrawFlight();

    assertThat(replayEvents(Scope.PLANS, 2).getLast().covered()).containsExactly(flight);
  }

  @Test
  void namesNoFlightToScopeConstraints() {
    PlanId other = savePlan("acme", "\"reservations\": [{\"layers\": [2], " + formatArea() + "}]");
    PlanId first = saveFreeze("acme");
    savePlan("acme", "\"replaces\": [\"" + first + "\"]");
    PlanId second =
        savePlan(
            "acme",
            "\"constraints\": [{\"type\": \"freeze\", \"layers\": [1], " + formatArea() + "}]");
    saveFreeze("faa");
    withdrawFlight();
    savePlan("faa", "\"replaces\": [\"%s\", \"%s\"]".formatted(second, other));

    List<FeedEvent> events = replayEvents(Scope.CONSTRAINTS, 4);

    assertThat(events)
        .extracting(FeedEvent::replaced)
        .containsExactly(List.of(), List.of(first), List.of(), List.of(second));
    assertThat(events).allMatch(event -> event.covered().isEmpty() && event.reopened() == null);
  }

  @Test
  void sendsProgressDuringSlowReadAndErrorAtStop() {
    FeedService.Subscription feed = openFeed(Scope.PLANS);
    fault = (_, _, _) -> true;
    assertThat(readEvent(feed).type()).isEqualTo(FeedEvent.Type.PROGRESS);

    service.endSubscriptions();

    assertThatThrownBy(() -> readEvent(feed)).hasMessageContaining("another node");
  }

  @SuppressWarnings("unchecked") // It is the type of the parameter of runQuery.
  private ReplicaService createProxy() {
    return (ReplicaService)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicaService.class},
            (_, method, arguments) ->
                method.getName().equals("runQuery")
                        && fault.interceptRead(
                            (Query<?>) arguments[0],
                            (ReadBound) arguments[1],
                            (ResponseHandler<ReadResult<?>>) arguments[2])
                    ? null
                    : method.invoke(replica, arguments));
  }

  private FeedService.Subscription openFeed(Scope scope) {
    return openFeed(scope, "");
  }

  private FeedService.Subscription openFeed(Scope scope, String after) {
    Caller caller = new Caller("acme", Set.of(scope), Instant.MAX);
    FeedService.Subscription feed =
        service
            .openSubscription(
                new RequestContext(caller, Positions.ORIGIN, thread, System.nanoTime()), after)
            .join();
    assertThat(readEvent(feed).type()).isEqualTo(FeedEvent.Type.PROGRESS);
    return feed;
  }

  private static FeedEvent readEvent(FeedService.Subscription feed) {
    return feed.readEvents(List::getFirst, _ -> 0).orTimeout(30, TimeUnit.SECONDS).join();
  }

  private static FeedEvent readPlanEvent(FeedService.Subscription feed) {
    return Stream.generate(() -> readEvent(feed))
        .limit(MAX_PROGRESS_COUNT)
        .filter(event -> event.plan() != null)
        .findFirst()
        .orElseThrow();
  }

  private List<FeedEvent> replayEvents(Scope scope, int eventCount) {
    try (FeedService.Subscription feed =
        openFeed(scope, Positions.formatPosition(Positions.ORIGIN))) {
      List<FeedEvent> events =
          Stream.generate(() -> feed.readEvents(List::copyOf, _ -> 0).join())
              .limit(MAX_PROGRESS_COUNT)
              .flatMap(List::stream)
              .filter(event -> event.plan() != null)
              .limit(eventCount)
              .toList();
      assertThat(events).hasSize(eventCount);
      return events;
    }
  }

  private PlanId saveFreeze(String operator) {
    return savePlan(operator, "\"constraints\": [{\"type\": \"freeze\", " + formatArea() + "}]");
  }

  private void withdrawFlight() {
    savePlan("faa", "\"replaces\": [\"" + flight + "\"]");
  }

  private PlanId savePlan(String operator, String effects) {
    String json = "{\"operator\": \"%s\", \"reference\": \"a\", %s}".formatted(operator, effects);
    Plan plan =
        new PlanReader(TestServer.AIRSPACE.getConfig())
            .parsePlan(json.getBytes(StandardCharsets.UTF_8));
    CompletableFuture<Acknowledgement> answer = new CompletableFuture<>();
    replica.submitPlan(
        Submission.create(
            plan,
            PlanCodec.encodePlan(plan, TestServer.AIRSPACE),
            TestServer.AIRSPACE,
            Positions.ORIGIN,
            1,
            true),
        ResponseHandlers.createHandler(answer::complete, answer::completeExceptionally));
    return answer.join().id();
  }

  private static String formatArea() {
    Window window = TestServer.WINDOW;
    return formatArea(0, (window.getEndSeconds() - window.getStartSeconds()) / 60);
  }

  /** The minutes count from the start of {@link TestServer#WINDOW}. */
  private static String formatArea(long startMinutes, long endMinutes) {
    return "\"cells\": [\"%s\"], \"start\": \"%s\", \"end\": \"%s\""
        .formatted(
            Cells.formatCell(TestServer.CELL),
            Instant.ofEpochSecond(TestServer.WINDOW.getStartSeconds() + 60 * startMinutes),
            Instant.ofEpochSecond(TestServer.WINDOW.getStartSeconds() + 60 * endMinutes));
  }
}
