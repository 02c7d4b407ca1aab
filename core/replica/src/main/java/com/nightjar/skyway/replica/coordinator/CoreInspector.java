package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds {@link Acknowledgement#otherOperatorFlights} to an exclusion, by reading its core. */
final class CoreInspector {
  /** The exclusions at a full hub repeat one large core, so the owners of its members are kept. */
  private static final int MAX_UNCACHED_CORE_SIZE = 32;

  private static final int MAX_CACHED_MEMBER_COUNT = 1 << 16;

  /** A short {@code wait_ms} must not turn a verdict that is known into an acknowledgement. */
  private static final long MIN_WAIT_MICROS = 1_000_000;

  /** Bounds the work for a client that has left. */
  private static final long MAX_WAIT_MICROS = 10_000_000;

  private final ShardMap shardMap;
  private final PartitionService calls;
  private final WorkerResources resources;
  private final LongSupplier clock;
  private final SequencedMap<PlanId, Member> memberById = new LinkedHashMap<>();

  /** For the first id of each batch that is being read, the inspections that need it too. */
  private final Map<PlanId, List<Inspection>> followersByFirstId = new HashMap<>();

  /** {@code clock} gives the monotonic time in microseconds. */
  CoreInspector(
      ShardMap shardMap, PartitionService calls, WorkerResources resources, LongSupplier clock) {
    this.shardMap = shardMap;
    this.calls = calls;
    this.resources = resources;
    this.clock = clock;
  }

  /**
   * Completes the {@code answer} for a plan of {@code operator}, or omits its verdict if that takes
   * over about {@code waitMicros}.
   */
  void inspectCore(
      Acknowledgement answer,
      String operator,
      long waitMicros,
      ResponseHandler<Acknowledgement> handler) {
    Conflict conflict = answer.verdict() == null ? null : answer.verdict().conflict();
    if (conflict == null || conflict.core().isEmpty()) {
      handler.onResult(answer);
      return;
    }
    long deadlineMicros =
        clock.getAsLong() + Math.clamp(waitMicros, MIN_WAIT_MICROS, MAX_WAIT_MICROS);
    new Inspection(answer, conflict.core(), operator, deadlineMicros, handler).readNextBatch();
  }

  /** Reads the members whose owners are not cached, a bounded number at a time. */
  private final class Inspection {
    private final Acknowledgement answer;
    private final List<PlanId> core;
    private final String operator;
    private final long deadlineMicros;
    private final ResponseHandler<Acknowledgement> handler;
    private final List<PlanId> otherOperatorFlights = new ArrayList<>();
    private int nextIndex;

    Inspection(
        Acknowledgement answer,
        List<PlanId> core,
        String operator,
        long deadlineMicros,
        ResponseHandler<Acknowledgement> handler) {
      this.answer = answer;
      this.core = core;
      this.operator = operator;
      this.deadlineMicros = deadlineMicros;
      this.handler = handler;
    }

    void readNextBatch() {
      List<PlanId> batch = new ArrayList<>();
      while (nextIndex < core.size() && batch.size() < BatchedLookup.BATCH_SIZE) {
        if (isCached()
            && batch.isEmpty()
            && followersByFirstId.get(core.get(nextIndex)) instanceof List<Inspection> followers
            && clock.getAsLong() <= deadlineMicros) {
          followers.add(this);
          return;
        }
        PlanId id = core.get(nextIndex++);
        if (isCached() && memberById.get(id) instanceof Member member) {
          addMember(member);
        } else {
          batch.add(id);
        }
      }
      if (batch.isEmpty()) {
        handler.onResult(answer.withOtherOperatorFlights(otherOperatorFlights));
      } else if (clock.getAsLong() > deadlineMicros) {
        omitVerdict();
      } else {
        if (isCached()) {
          followersByFirstId.putIfAbsent(batch.getFirst(), new ArrayList<>());
        }
        ResponseHandler<Member> batchHandler =
            ResponseHandlers.createJoiningHandler(
                batch.size(),
                members -> {
                  resumeFollowers(batch.getFirst());
                  addBatch(members);
                },
                _ -> {
                  resumeFollowers(batch.getFirst());
                  omitVerdict();
                });
        batch.forEach(id -> readMember(id, ReadBound.NONE, answer.position(), batchHandler));
      }
    }

    private void resumeFollowers(PlanId firstId) {
      if (isCached() && followersByFirstId.remove(firstId) instanceof List<Inspection> followers) {
        followers.forEach(follower -> resources.tasks().addTask(follower::readNextBatch));
      }
    }

    private void addBatch(List<Member> members) {
      for (Member member : members) {
        addMember(member);
        if (isCached()) {
          memberById.put(member.id(), member);
          if (memberById.size() > MAX_CACHED_MEMBER_COUNT) {
            memberById.pollFirstEntry();
          }
        }
      }
      if (nextIndex == core.size()) {
        readNextBatch();
      } else {
        resources.tasks().addTask(this::readNextBatch);
      }
    }

    private void addMember(Member member) {
      if (member.isPrivate() && !operator.equals(member.operator())) {
        otherOperatorFlights.add(member.id());
      }
    }

    private boolean isCached() {
      return core.size() > MAX_UNCACHED_CORE_SIZE;
    }

    /** The plan is saved, so a failed read must not be reported as a refusal. */
    private void omitVerdict() {
      handler.onResult(new Acknowledgement(answer.id(), answer.session(), Positions.ORIGIN, null));
    }
  }

  /** {@code operator} is null for a plan that was archived without a stub. */
  private record Member(PlanId id, @Nullable String operator, boolean isPrivate) {
    static Member of(PlanId id, DecidedPlan decided) {
      Plan plan = decided.plan().decodePlan();
      return new Member(id, plan.operator(), plan.isPrivate());
    }
  }

  /**
   * Waits for {@code excludedPosition} only if the member's home partition has not decided it yet.
   */
  private void readMember(
      PlanId id, ReadBound bound, long excludedPosition, ResponseHandler<Member> memberHandler) {
    ResponseHandler<ReadResult<PlanState>> stateHandler =
        ResponseHandlers.createHandler(
            result -> {
              DecidedPlan member = result.value().decided();
              if (member != null) {
                resources
                    .guard()
                    .runComputation(
                        () -> Member.of(id, member), memberHandler::onResult, memberHandler);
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

  private void readArchivedMember(PlanId id, ResponseHandler<Member> memberHandler) {
    Query.Listing listing =
        new Query.Listing(
            new PlanFilter.WithStubs(List.of(id)), Positions.ORIGIN, Long.MAX_VALUE, 1);
    calls.callPartition(
        shardMap.getHomePartition(id),
        new PartitionRequest.Read<>(listing, ReadBound.NONE),
        ResponseHandlers.createHandler(
            result ->
                memberHandler.onResult(
                    result.value().records().stream()
                        .map(record -> Member.of(id, record.decided()))
                        .findFirst()
                        .orElseGet(() -> new Member(id, null, /* isPrivate= */ true))),
            memberHandler::onError));
  }
}
