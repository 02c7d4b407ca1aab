package com.nightjar.skyway.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.server.admin.QuarantineService;
import com.nightjar.skyway.server.http.TestServer;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.read.ListingService;
import com.nightjar.skyway.server.read.PageRequest;
import com.nightjar.skyway.server.security.Caller;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ReplicaCallsTest {
  private static final EncodedPlan PLAN =
      PlanCodec.encodePlan(TestServer.createFlight("acme", "a", 1), TestServer.AIRSPACE);
  private static final Query.Occupancy LARGE_QUERY =
      new Query.Occupancy(
          CellSet.of(TestServer.CELL), Window.createOpenEnded(TestServer.WINDOW.startNanos()));

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final ReadScheduler scheduler = new ReadScheduler(thread, System::nanoTime, () -> 0);
  private final RequestContext context =
      new RequestContext(Caller.UNRESTRICTED, 0, thread, System.nanoTime());

  @AfterEach
  void stopThread() {
    thread.shutdownNow();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void failsIfListingOmitsActivePlan(long listedPosition) {
    ReplicaCalls calls =
        createCalls(_ ->
            createPage(
                new DecidedPlan(PLAN, listedPosition, Verdict.ADMITTED, Evidence.EMPTY), false));

    CompletableFuture<Boolean> scan =
        calls.scanActivePlans(
            context,
            new Query.ActivePlans(
                CellSet.of(TestServer.CELL), TestServer.WINDOW, AreaSelection.CONSTRAINTS),
            new ReadResult<>(9, List.of(1L, 2L)),
            0,
            _ -> true);

    assertThatThrownBy(scan::join).hasMessageContaining("has not decided the active plan");
  }

  @Test
  void listsPlansWhileLargeReadOfSameAccountWaits() {
    ReplicaCalls calls =
        createCalls(query ->
            query instanceof Query.Listing
                ? new ReadResult<>(9, new PlanPage(List.of(), 9))
                : null);

    CompletableFuture<?> waiting = calls.runQuery(context, LARGE_QUERY);

    for (int count = 0; count < 3; count++) {
      assertThat(calls.runQuery(context, new Query.Listing(0, 10)).join().through()).isEqualTo(9);
    }
    assertThat(waiting).isNotDone();
  }

  @Test
  void refusesStaleQuarantineQueueWhoseEntriesAreReviewed() {
    ReplicaCalls calls =
        createCalls(query ->
            createPage(
                new DecidedPlan(
                    PLAN,
                    1,
                    ((Query.Listing) query).filter() instanceof PlanFilter.ByInactiveTarget
                        ? Verdict.createExcluded(Conflict.createTargetInactive(PLAN.id()))
                        : Verdict.QUARANTINED,
                    Evidence.EMPTY),
                true));
    QuarantineService quarantine =
        new QuarantineService(
            () -> TestServer.AIRSPACE,
            calls,
            new ListingService(() -> TestServer.AIRSPACE, calls),
            null);

    assertThatThrownBy(quarantine.listQueue(context, new PageRequest(0, 10))::join)
        .hasMessageContaining("lost touch with a majority");
  }

  @Test
  void chargesPlansThatOpenRequestsHaveRead() {
    DecidedPlan target =
        new DecidedPlan(
            new EncodedPlan(PLAN.id(), new byte[1 << 20]), 1, Verdict.ADMITTED, Evidence.EMPTY);
    ReplicaCalls calls = createCalls(_ -> new ReadResult<>(9, new PlanState(target, null)));
    BufferBudget budget = new BufferBudget();

    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 129; count++) {
                calls
                    .readDecidedPlans(
                        new RequestContext(
                            Caller.UNRESTRICTED, 0, thread, 0, budget.createLease(), null),
                        List.of(PLAN.id()),
                        ReadBound.NONE)
                    .join();
              }
            })
        .hasMessageContaining("one operator may have half");
  }

  @Test
  void endsScanWhoseClientHasLeft() {
    BufferBudget.Lease lease = new BufferBudget().createLease();
    ReplicaCalls calls =
        createCalls(query -> {
          lease.close();
          return new ReadResult<>(9, new PlanPage(List.of(), ((Query.Listing) query).after() + 1));
        });

    CompletableFuture<Boolean> scan =
        calls.scanListing(
            new RequestContext(Caller.UNRESTRICTED, 0, thread, 0, lease, null),
            new Query.Listing(0, 10),
            ReadBound.NONE,
            _ -> true);

    assertThatThrownBy(scan::join).hasMessageContaining("the client has closed the request");
  }

  private static ReadResult<PlanPage> createPage(DecidedPlan plan, boolean isStale) {
    return new ReadResult<>(9, new PlanPage(List.of(new PlanRecord(plan, null)), 9), isStale, 0);
  }

  /** A query for which {@code answerQuery} returns null is never answered. */
  @SuppressWarnings("unchecked") // Each test answers with the type of its query.
  private ReplicaCalls createCalls(Function<Query<?>, ReadResult<?>> answerQuery) {
    Object replica =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicaService.class},
            (_, method, arguments) -> {
              if (method.getName().equals("runQuery")
                  && answerQuery.apply((Query<?>) arguments[0]) instanceof ReadResult<?> result) {
                ((ResponseHandler<Object>) arguments[2]).onResult(result);
              }
              return method.getName().equals("getConfiguration") ? Configuration.INITIAL : null;
            });
    return new ReplicaCalls((ReplicaService) replica, TestServer.AIRSPACE, scheduler);
  }
}
