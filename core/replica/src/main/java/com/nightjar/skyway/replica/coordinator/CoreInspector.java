package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.PartitionRequest;
import java.util.List;
import java.util.Optional;

/**
 * Adds {@link Acknowledgement#otherOperatorFlights} to an exclusion. The members are usually in the
 * plan's own partition, so this takes no further step of the worker.
 */
final class CoreInspector implements ResponseHandler<Acknowledgement> {
  private final ShardMap shardMap;
  private final PartitionService calls;
  private final WorkerResources resources;
  private final String operator;
  private final ResponseHandler<Acknowledgement> handler;

  CoreInspector(
      ShardMap shardMap,
      PartitionService calls,
      WorkerResources resources,
      String operator,
      ResponseHandler<Acknowledgement> handler) {
    this.shardMap = shardMap;
    this.calls = calls;
    this.resources = resources;
    this.operator = operator;
    this.handler = handler;
  }

  @Override
  public void onResult(Acknowledgement answer) {
    Conflict conflict = answer.verdict() == null ? null : answer.verdict().conflict();
    if (conflict == null || conflict.core().isEmpty()) {
      handler.onResult(answer);
      return;
    }
    ResponseHandler<List<Optional<PlanId>>> coreHandler =
        ResponseHandlers.createHandler(
            members ->
                handler.onResult(
                    new Acknowledgement(
                        answer.id(),
                        answer.session(),
                        answer.position(),
                        answer.verdict(),
                        answer.originalId(),
                        null,
                        members.stream().flatMap(Optional::stream).toList())),
            // The plan is saved, so a failed read must not be reported as a refusal.
            _ ->
                handler.onResult(
                    new Acknowledgement(answer.id(), answer.session(), Positions.ORIGIN, null)));
    new BatchedLookup<PlanId, Optional<PlanId>>(
            resources.tasks(),
            conflict.core(),
            (id, memberHandler) -> readMember(id, ReadBound.NONE, answer.position(), memberHandler),
            coreHandler)
        .startNextBatch();
  }

  @Override
  public void onError(RequestException error) {
    handler.onError(error);
  }

  /**
   * Yields {@code id} if that may be a rival's flight. Waits for {@code excludedPosition} only if
   * the member's home partition has not decided it yet.
   */
  private void readMember(
      PlanId id,
      ReadBound bound,
      long excludedPosition,
      ResponseHandler<Optional<PlanId>> memberHandler) {
    ResponseHandler<ReadResult<PlanState>> stateHandler =
        ResponseHandlers.createHandler(
            result -> {
              DecidedPlan member = result.value().decided();
              if (member != null) {
                resources
                    .guard()
                    .runComputation(
                        () -> Optional.of(id).filter(_ -> isRivalFlight(member)),
                        memberHandler::onResult,
                        memberHandler);
              } else if (result.through() < excludedPosition) {
                readMember(
                    id, ReadBound.ofSession(excludedPosition), excludedPosition, memberHandler);
              } else {
                readArchivedMember(id, memberHandler);
              }
            },
            memberHandler::onError);
    if (bound.equals(ReadBound.NONE)) {
      new PlanCopyFinder(shardMap, calls).findPlan(id, stateHandler);
    } else {
      calls.callPartition(
          shardMap.getHomePartition(id),
          new PartitionRequest.Read<>(new Query.PlanById(id), bound),
          stateHandler);
    }
  }

  private void readArchivedMember(PlanId id, ResponseHandler<Optional<PlanId>> memberHandler) {
    Query.Listing listing =
        new Query.Listing(
            new PlanFilter.WithStubs(List.of(id)), Positions.ORIGIN, Long.MAX_VALUE, 1);
    calls.callPartition(
        shardMap.getHomePartition(id),
        new PartitionRequest.Read<>(listing, ReadBound.NONE),
        ResponseHandlers.createHandler(
            result ->
                memberHandler.onResult(
                    Optional.of(id)
                        .filter(_ ->
                            result.value().records().stream()
                                .map(PlanRecord::decided)
                                .allMatch(this::isRivalFlight))),
            memberHandler::onError));
  }

  private boolean isRivalFlight(DecidedPlan member) {
    Plan plan = member.plan().decodePlan();
    return !plan.operator().equals(operator)
        && (!plan.reservations().isEmpty() || plan.isContingency());
  }
}
