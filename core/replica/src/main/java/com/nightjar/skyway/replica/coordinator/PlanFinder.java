package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.Arrays;
import java.util.List;

/** Reads the decided plans that a submission names, from their home partitions. */
final class PlanFinder {

  private static final long TIMEOUT_MICROS = 5_000_000;

  private final StatusRegistry registry;
  private final QueryRouter queries;
  private final TaskQueue tasks;
  private final ReplicaConfig config;
  private final PartitionService calls;

  PlanFinder(
      ReplicaConfig config,
      StatusRegistry registry,
      PartitionService calls,
      WorkerResources resources) {
    this.registry = registry;
    queries = new QueryRouter(config, registry, calls, resources);
    tasks = resources.tasks();
    this.config = config;
    this.calls = calls;
  }

  /**
   * Passes on a decided plan, whose replacement may be missing. {@code fieldName} is for the error
   * message.
   */
  void findPlan(String fieldName, PlanId id, long session, ResponseHandler<PlanState> handler) {
    new Lookup(fieldName, id, session, handler).readPlan(Positions.ORIGIN);
  }

  /**
   * Passes on a decided plan, with any replacement at or below {@code session}. Every partition of
   * the plan's own zones knows that, so {@code firstPartition} is asked before the plan's home,
   * which may be down.
   */
  void findPlanAtSession(
      String fieldName,
      PlanId id,
      long session,
      int firstPartition,
      ResponseHandler<PlanState> handler) {
    calls.callPartition(
        firstPartition,
        new PartitionRequest.Read<>(new Query.PlanById(id), ReadBound.ofSession(session)),
        ResponseHandlers.createHandler(
            result -> {
              if (result.value().decided() instanceof DecidedPlan plan
                  && touchesPartition(plan, firstPartition)) {
                handler.onResult(result.value());
              } else {
                new Lookup(fieldName, id, session, handler).readPlan(session);
              }
            },
            handler::onError));
  }

  private boolean touchesPartition(DecidedPlan plan, int partition) {
    return Arrays.stream(
            Zones.listPlanZones(
                plan.getId(), plan.plan().decodePlan(), List.of(), config.airspace()))
        .anyMatch(zone -> config.shardMap().getPartition(zone) == partition);
  }

  /** Reads one plan: first without waiting, then at the session, then until it is decided. */
  private final class Lookup implements ResponseHandler<ReadResult<PlanState>> {
    private final String fieldName;
    private final PlanId id;
    private final long session;
    private boolean hasAskedMajority;
    private final long deadlineMicros = registry.getMonotonicMicros() + TIMEOUT_MICROS;
    private final ResponseHandler<PlanState> handler;

    Lookup(String fieldName, PlanId id, long session, ResponseHandler<PlanState> handler) {
      this.fieldName = fieldName;
      this.id = id;
      this.session = session;
      this.handler = handler;
    }

    void readPlan(long position) {
      queries.runQuery(new Query.PlanById(id), ReadBound.ofSession(position), this);
    }

    @Override
    public void onResult(ReadResult<PlanState> result) {
      if (result.value().decided() != null) {
        handler.onResult(result.value());
      } else if (result.through() < session) {
        readPlan(session);
      } else if (!result.value().isPending() && !hasAskedMajority) {
        // The target may be saved elsewhere, and then so may the plan. A client does not retry a
        // 404.
        hasAskedMajority = true;
        queries.runQuery(
            new Query.PlanById(id), new ReadBound(result.through(), ReadBound.Mode.LATEST), this);
      } else if (!result.value().isPending()) {
        rejectUnknownPlan();
      } else if (registry.getMonotonicMicros() < deadlineMicros) {
        // Behind a deferred attempt a read does not wait, so only a timer can pace the polls.
        tasks.addDelayedTask(() -> readPlan(session));
      } else {
        rejectPlan(ErrorCode.UNAVAILABLE, "which has no verdict yet");
      }
    }

    @Override
    public void onError(RequestException error) {
      handler.onError(error);
    }

    private void rejectUnknownPlan() {
      ArchivedRange archived = registry.getConfiguration().getArchive().range();
      if (archived.isEmpty()) {
        rejectPlan(ErrorCode.NOT_FOUND, "which is not a saved plan");
      } else {
        handler.onError(
            archived.createError(
                "%s has %s, which is archived or was never saved".formatted(fieldName, id)));
      }
    }

    private void rejectPlan(ErrorCode code, String reason) {
      handler.onError(new RequestException(code, "%s has %s, %s".formatted(fieldName, id, reason)));
    }
  }
}
