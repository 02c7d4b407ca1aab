package com.nightjar.skyway.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.server.http.TestServer;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class AmendmentChainTest {
  private static final DecidedPlan FLIGHT = decidePlan(TestServer.createFlight("acme", "a", 1), 1);
  private static final DecidedPlan FIRST_AMENDMENT =
      decidePlan(TestServer.createFlight("acme", "a", 2), 2);
  private static final DecidedPlan SECOND_AMENDMENT =
      decidePlan(TestServer.createFlight("acme", "a", 3), 7);
  private static final RequestContext CONTEXT =
      new RequestContext(Caller.UNRESTRICTED, 0, Runnable::run, 0);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose("shutdownNow")
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  @Test
  @SuppressWarnings("unchecked") // Every query reads one plan.
  void endsAtCancellationWhoseShardHasStoppedBelowReadPosition() {
    DecidedPlan flight = decidePlan(TestServer.createFlight("acme", "a", 1), 1);
    DecidedPlan cancellation = decidePlan(TestServer.createCancellation("acme", flight.getId()), 2);
    Object replica =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicaService.class},
            (_, method, arguments) -> {
              if (method.getName().equals("runQuery")) {
                var handler = (ResponseHandler<ReadResult<PlanState>>) arguments[2];
                if (arguments[0].equals(new Query.PlanById(flight.getId()))) {
                  handler.onResult(
                      new ReadResult<>(9, new PlanState(flight, cancellation.getId())));
                } else if (((ReadBound) arguments[1]).position() <= 3) {
                  handler.onResult(new ReadResult<>(3, new PlanState(cancellation, null), true, 0));
                } else {
                  handler.onError(new RequestException(ErrorCode.UNAVAILABLE, "no majority"));
                }
              }
              return null;
            });

    assertThat(
            AmendmentChain.findCurrent(
                new ReplicaCalls((ReplicaService) replica, TestServer.AIRSPACE, null),
                new RequestContext(Caller.UNRESTRICTED, 9, Runnable::run, 0),
                flight.getId(),
                9))
        .isCompletedWithValue(null);
  }

  @Test
  @SuppressWarnings("unchecked") // Every query reads one plan.
  void addsAmendmentAboveReadPositionToAppliedSet() {
    DecidedPlan flight = decidePlan(TestServer.createFlight("acme", "a", 1), 1);
    DecidedPlan amendment = decidePlan(TestServer.createFlight("acme", "a", 2), 7);
    Object replica =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicaService.class},
            (_, method, arguments) -> {
              if (method.getName().equals("runQuery")) {
                PlanState state =
                    arguments[0].equals(new Query.PlanById(flight.getId()))
                        ? new PlanState(flight, amendment.getId())
                        : new PlanState(amendment, null);
                ((ResponseHandler<ReadResult<PlanState>>) arguments[2])
                    .onResult(new ReadResult<>(9, state));
              }
              return null;
            });

    assertThat(
            AmendmentChain.followChain(
                new ReplicaCalls((ReplicaService) replica, TestServer.AIRSPACE, null),
                new RequestContext(Caller.UNRESTRICTED, 0, Runnable::run, 0),
                flight.getId(),
                5))
        .isCompletedWithValue(
            new AmendmentChain.Result(
                amendment.getId(),
                new AppliedSet(Positions.formatPosition(5), List.of(amendment.getId()))));
  }

  @Test
  @SuppressWarnings("unchecked") // Every query reads one plan.
  void lowersAppliedSetOfLocalReadToPositionOfLaggingAmendment() {
    DecidedPlan flight = decidePlan(TestServer.createFlight("acme", "a", 1), 1);
    DecidedPlan amendment = decidePlan(TestServer.createFlight("acme", "a", 2), 2);
    DecidedPlan exclusion = decidePlan(TestServer.createCancellation("acme", flight.getId()), 8);
    Object replica =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicaService.class},
            (_, method, arguments) -> {
              if (method.getName().equals("runQuery")) {
                ((ResponseHandler<ReadResult<PlanState>>) arguments[2])
                    .onResult(
                        arguments[0].equals(new Query.PlanById(flight.getId()))
                            ? new ReadResult<>(9, new PlanState(flight, amendment.getId()))
                            : new ReadResult<>(4, new PlanState(amendment, null)));
              }
              return null;
            });

    AmendmentChain.Result result =
        AmendmentChain.followChain(
                new ReplicaCalls((ReplicaService) replica, TestServer.AIRSPACE, null),
                new RequestContext(Caller.UNRESTRICTED, 0, Runnable::run, 0)
                    .withConsistency(Consistency.LOCAL),
                flight.getId(),
                9)
            .join();

    assertThat(result).isEqualTo(new AmendmentChain.Result(amendment.getId(), AppliedSet.of(4)));
    assertThat(result.includePlan(flight)).isEqualTo(AppliedSet.of(4));
    assertThat(result.includePlan(exclusion))
        .isEqualTo(new AppliedSet(Positions.formatPosition(4), List.of(exclusion.getId())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @SuppressWarnings("unchecked") // Every query reads one plan.
  void distinguishesCancellationFromAmendmentWhoseHomeIsDown(boolean isCancellation) {
    DecidedPlan flight = decidePlan(TestServer.createFlight("acme", "a", 1), 1);
    DecidedPlan replacement =
        decidePlan(
            isCancellation
                ? TestServer.createCancellation("acme", flight.getId())
                : TestServer.createFlight("acme", "a", 2),
            2);
    Object replica =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicaService.class},
            (_, method, arguments) -> {
              if (method.getName().equals("runQuery")) {
                var handler = (ResponseHandler<ReadResult<PlanState>>) arguments[2];
                if (arguments[0].equals(new Query.PlanById(flight.getId()))) {
                  handler.onResult(new ReadResult<>(9, new PlanState(flight, replacement.getId())));
                } else if (((ReadBound) arguments[1]).mode() == ReadBound.Mode.UNORDERED) {
                  handler.onResult(new ReadResult<>(9, new PlanState(replacement, null)));
                } else {
                  handler.onError(new RequestException(ErrorCode.UNAVAILABLE, "no node answers"));
                }
              }
              return null;
            });

    assertThat(
            AmendmentChain.findCurrent(
                new ReplicaCalls((ReplicaService) replica, TestServer.AIRSPACE, null),
                new RequestContext(Caller.UNRESTRICTED, 9, Runnable::run, 0),
                flight.getId(),
                9))
        .isCompletedWithValue(isCancellation ? null : PlanId.REDACTED);
  }

  @ParameterizedTest
  @EnumSource(Consistency.class)
  void namesAmendmentWhoseReplacementIsAboveItsHomePartition(Consistency consistency) {
    ReplicaCalls replica = createLaggingReplica(/* isStale= */ false, /* catchesUp= */ false);
    RequestContext context = CONTEXT.withConsistency(consistency);

    assertThat(AmendmentChain.followChain(replica, context, FLIGHT.getId(), 4))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(new AmendmentChain.Result(FIRST_AMENDMENT.getId(), AppliedSet.of(4)));
    assertThat(AmendmentChain.findCurrent(replica, context, FLIGHT.getId(), 1))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(FIRST_AMENDMENT.getId());
  }

  @Test
  void namesAmendmentOnlyForLocalReadIfHomePartitionOfReplacementIsStale() {
    ReplicaCalls replica = createLaggingReplica(/* isStale= */ true, /* catchesUp= */ false);

    assertThat(AmendmentChain.followChain(replica, CONTEXT, FLIGHT.getId(), 4))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(RequestException.class);
    assertThat(AmendmentChain.findCurrent(replica, CONTEXT, FLIGHT.getId(), 1))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(PlanId.REDACTED);
    assertThat(
            AmendmentChain.followChain(
                replica, CONTEXT.withConsistency(Consistency.LOCAL), FLIGHT.getId(), 4))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(new AmendmentChain.Result(FIRST_AMENDMENT.getId(), AppliedSet.of(4)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForReplacementOfResubmittedPlan(boolean catchesUp) {
    assertThat(
            AmendmentChain.findCurrent(
                createLaggingReplica(/* isStale= */ false, catchesUp),
                CONTEXT,
                FIRST_AMENDMENT.getId(),
                FIRST_AMENDMENT.position()))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(catchesUp ? SECOND_AMENDMENT.getId() : PlanId.REDACTED);
  }

  @Test
  @SuppressWarnings("unchecked") // Each result has the type argument of its query.
  void namesArchivedAmendmentWhoseReplacementIsAboveItsHomePartition() {
    Map<PlanId, PlanRecord> stubById =
        Map.of(
            FLIGHT.getId(),
                PlanStubs.createStub(new PlanRecord(FLIGHT, Replacement.of(FIRST_AMENDMENT))),
            FIRST_AMENDMENT.getId(),
                PlanStubs.createStub(
                    new PlanRecord(FIRST_AMENDMENT, Replacement.of(SECOND_AMENDMENT))));
    RetentionEdit edit =
        RetentionEdit.of(
            ArchivedRange.NONE, new ArchivedRange(2, 1, List.of()), StateSummary.EMPTY);
    Configuration configuration =
        new Configuration(
            List.of(
                new Configuration.Version(
                    1, 3, Instant.EPOCH, PlanId.REDACTED, "faa", Archive.CHANGE_REFERENCE, edit)));
    Object replica =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicaService.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("runQuery")) {
                return method.getName().equals("getConfiguration") ? configuration : null;
              }
              Object value =
                  arguments[0] instanceof Query.Listing listing
                          && listing.filter() instanceof PlanFilter.WithStubs(List<PlanId> ids)
                      ? new PlanPage(Stream.ofNullable(stubById.get(ids.getFirst())).toList(), 4)
                      : new PlanState(null, null);
              ((ResponseHandler<ReadResult<Object>>) arguments[2])
                  .onResult(new ReadResult<>(4, value));
              return null;
            });
    var calls =
        new ReplicaCalls(
            (ReplicaService) replica,
            TestServer.AIRSPACE,
            new ReadScheduler(thread, System::nanoTime, () -> 0));

    assertThat(AmendmentChain.followChain(calls, CONTEXT, FLIGHT.getId(), 4))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(new AmendmentChain.Result(FIRST_AMENDMENT.getId(), AppliedSet.of(4)));
  }

  /** The home partition of {@link #SECOND_AMENDMENT} is at position 4, and the others are at 9. */
  @SuppressWarnings("unchecked") // Every query reads one plan.
  private ReplicaCalls createLaggingReplica(boolean isStale, boolean catchesUp) {
    Object replica =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicaService.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("runQuery")) {
                return method.getName().equals("getConfiguration") ? Configuration.INITIAL : null;
              }
              var handler = (ResponseHandler<ReadResult<PlanState>>) arguments[2];
              PlanId id = ((Query.PlanById) arguments[0]).id();
              if (id.equals(FLIGHT.getId())) {
                handler.onResult(
                    new ReadResult<>(9, new PlanState(FLIGHT, FIRST_AMENDMENT.getId())));
              } else if (id.equals(FIRST_AMENDMENT.getId())) {
                handler.onResult(
                    new ReadResult<>(9, new PlanState(FIRST_AMENDMENT, SECOND_AMENDMENT.getId())));
              } else if (((ReadBound) arguments[1]).position() <= 4) {
                handler.onResult(new ReadResult<>(4, new PlanState(null, null), isStale, 0));
              } else if (catchesUp) {
                handler.onResult(new ReadResult<>(9, new PlanState(SECOND_AMENDMENT, null)));
              } else {
                handler.onError(new RequestException(ErrorCode.UNAVAILABLE, "no majority"));
              }
              return null;
            });
    return new ReplicaCalls(
        (ReplicaService) replica,
        TestServer.AIRSPACE,
        new ReadScheduler(thread, System::nanoTime, () -> 0));
  }

  private static DecidedPlan decidePlan(Plan plan, long position) {
    return new DecidedPlan(
        PlanCodec.encodePlan(plan, TestServer.AIRSPACE),
        position,
        Verdict.ADMITTED,
        Evidence.EMPTY);
  }
}
