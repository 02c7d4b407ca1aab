package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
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

/** Adds {@link Acknowledgement#otherOperatorFlights} to an exclusion, by reading its core. */
final class CoreInspector {
  private final ShardMap shardMap;
  private final PartitionService calls;
  private final WorkerResources resources;

  CoreInspector(ShardMap shardMap, PartitionService calls, WorkerResources resources) {
    this.shardMap = shardMap;
    this.calls = calls;
    this.resources = resources;
  }

  /** Completes the {@code answer} for a plan of {@code operator}. */
  void inspectCore(
      Acknowledgement answer, String operator, ResponseHandler<Acknowledgement> handler) {
    Conflict conflict = answer.verdict() == null ? null : answer.verdict().conflict();
    if (conflict == null || conflict.core().isEmpty()) {
      handler.onResult(answer);
      return;
    }
    ResponseHandler<List<Optional<PlanId>>> coreHandler =
        ResponseHandlers.createHandler(
            members ->
                handler.onResult(
                    answer.withOtherOperatorFlights(
                        members.stream().flatMap(Optional::stream).toList())),
            // The plan is saved, so a failed read must not be reported as a refusal.
            _ ->
                handler.onResult(
                    new Acknowledgement(answer.id(), answer.session(), Positions.ORIGIN, null)));
    new BatchedLookup<PlanId, Optional<PlanId>>(
            resources.tasks(),
            conflict.core(),
            (id, memberHandler) ->
                readMember(id, operator, ReadBound.NONE, answer.position(), memberHandler),
            coreHandler)
        .startNextBatch();
  }

  /**
   * Yields {@code id} if that may be another operator's flight. Waits for {@code excludedPosition}
   * only if the member's home partition has not decided it yet.
   */
  private void readMember(
      PlanId id,
      String operator,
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
                        () -> Optional.of(id).filter(_ -> isOtherOperatorFlight(member, operator)),
                        memberHandler::onResult,
                        memberHandler);
              } else if (result.through() < excludedPosition) {
                readMember(
                    id,
                    operator,
                    ReadBound.ofSession(excludedPosition),
                    excludedPosition,
                    memberHandler);
              } else {
                readArchivedMember(id, operator, memberHandler);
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

  private void readArchivedMember(
      PlanId id, String operator, ResponseHandler<Optional<PlanId>> memberHandler) {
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
                                .allMatch(member -> isOtherOperatorFlight(member, operator)))),
            memberHandler::onError));
  }

  private static boolean isOtherOperatorFlight(DecidedPlan member, String operator) {
    Plan plan = member.plan().decodePlan();
    return plan.isPrivate() && !plan.operator().equals(operator);
  }
}
