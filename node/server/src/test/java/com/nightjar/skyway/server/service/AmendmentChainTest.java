package com.nightjar.skyway.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.server.http.TestServer;
import com.nightjar.skyway.server.security.Caller;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AmendmentChainTest {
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
                      new ReadResult<>(9, new PlanState(flight, false, cancellation.getId())));
                } else if (((ReadBound) arguments[1]).position() <= 3) {
                  handler.onResult(
                      new ReadResult<>(3, new PlanState(cancellation, false, null), true, 0));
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
                        ? new PlanState(flight, false, amendment.getId())
                        : new PlanState(amendment, false, null);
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
                            ? new ReadResult<>(9, new PlanState(flight, false, amendment.getId()))
                            : new ReadResult<>(4, new PlanState(amendment, false, null)));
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
                  handler.onResult(
                      new ReadResult<>(9, new PlanState(flight, false, replacement.getId())));
                } else if (((ReadBound) arguments[1]).mode() == ReadBound.Mode.UNORDERED) {
                  handler.onResult(new ReadResult<>(9, new PlanState(replacement, false, null)));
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

  private static DecidedPlan decidePlan(Plan plan, long position) {
    return new DecidedPlan(
        PlanCodec.encodePlan(plan, TestServer.AIRSPACE),
        position,
        Verdict.ADMITTED,
        Evidence.EMPTY);
  }
}
