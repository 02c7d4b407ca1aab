package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Carries each {@link PartitionRequest} to a node of its shard, and to another if that one fails.
 */
final class RemoteCalls {
  private static final int MAX_CALL_COUNT = 100_000;
  private static final long TIMER_INTERVAL_MICROS = 25_000;

  /** A request or its response may be lost although the node is healthy. */
  private static final long RESEND_INTERVAL_MICROS = 1_000_000;

  /** After one copy's refusal, another may still wait in a backlog, and then for its credits. */
  private static final long REFUSAL_TIMEOUT_MICROS = 3_000_000;

  private static final long MIN_WRITE_TIMEOUT_MICROS = 900_000;
  private static final long TIMEOUT_MICROS = 6_000_000;
  static final List<ErrorCode> ERROR_CODES = List.of(ErrorCode.values());

  private static final class Call<T> {
    final int partition;
    final int shard;
    final PartitionRequest<T> request;
    final ResponseHandler<T> handler;
    final long startMicros;
    long deadlineMicros;

    /** Whether the latest copy's node has refused it, so that no further copy is sent. */
    boolean isRefused;

    int node;
    long sendMicros;

    /** The node of each copy, less those of the copies that are known never to save a plan. */
    final List<Integer> openCopyNodes = new ArrayList<>(1);

    /** The nodes that refused the plan because they lack a shard that this node reaches. */
    final Set<Integer> disconnectedNodes = new HashSet<>();

    Call(
        int partition,
        int shard,
        PartitionRequest<T> request,
        ResponseHandler<T> handler,
        long startMicros,
        long deadlineMicros) {
      this.partition = partition;
      this.shard = shard;
      this.request = request;
      this.handler = handler;
      this.startMicros = startMicros;
      this.deadlineMicros = deadlineMicros;
    }

    /** An expired write is sent only to find a stored verdict. */
    boolean canSavePlan() {
      return request instanceof PartitionRequest.Write write
          && write.until() != Submission.EXPIRED_POSITION;
    }

    boolean mayBeSaved() {
      return canSavePlan() && !openCopyNodes.isEmpty();
    }
  }

  private final ReplicaConfig config;
  private final int worker;
  private final StatusRegistry registry;
  private final ShardDirectory directory;
  private final Outbox outbox;
  private final Map<Long, Call<?>> callsById = new LinkedHashMap<>();

  /** The writes that wait for a first answer of their node, and so have no open copy. */
  private final Set<Long> heldCallIds = new LinkedHashSet<>();

  private final IntervalTimer timer = new IntervalTimer(TIMER_INTERVAL_MICROS);

  /** It starts at random, so that a response to an earlier process matches no call. */
  private long nextCallId;

  RemoteCalls(
      ReplicaConfig config,
      int worker,
      StatusRegistry registry,
      ShardDirectory directory,
      Outbox outbox) {
    this.config = config;
    this.worker = worker;
    this.registry = registry;
    this.directory = directory;
    this.outbox = outbox;
    nextCallId = new SplittableRandom(config.startNonce()).nextLong();
  }

  <T> void callPartition(int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
    callNode(
        directory.chooseCurrentNode(config.shardMap().getPartitionShard(partition)),
        partition,
        request,
        handler);
  }

  /** Like {@link #callPartition}, but the first copy goes to {@code node}. */
  <T> void callNode(
      int node, int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
    int shard = config.shardMap().getPartitionShard(partition);
    if (!directory.isResponsive(node)) {
      handler.onError(
          new RequestException(
              ErrorCode.UNAVAILABLE, "no node of shard %d is reachable".formatted(shard)));
    } else if (callsById.size() >= MAX_CALL_COUNT) {
      handler.onError(
          new RequestException(ErrorCode.OVERLOADED, "too many requests wait for other shards"));
    } else {
      long nowMicros = registry.getMonotonicMicros();
      long waitMicros =
          request instanceof PartitionRequest.Write write ? write.waitMillis() * 1000 : 0;
      Call<T> call =
          new Call<>(
              partition,
              shard,
              request,
              handler,
              nowMicros,
              nowMicros + waitMicros + TIMEOUT_MICROS);
      callsById.put(++nextCallId, call);
      sendCall(nextCallId, call, node, nowMicros);
    }
  }

  void receiveResponse(int senderNode, PeerMessage.Response response) {
    long callId = response.callId();
    BinaryReader body = new BinaryReader(response.body());
    Call<?> call = callsById.get(callId);
    if (call == null) {
      return;
    }
    if (body.readBoolean()) {
      completeCall(callId, call, body);
    } else {
      handleError(senderNode, callId, call, body.readElement(ERROR_CODES), body.readString());
    }
  }

  void runTimers(long nowMicros) {
    if (!heldCallIds.isEmpty()) {
      sendHeldCalls(nowMicros);
    }
    if (callsById.isEmpty() || !timer.pollExpiry(nowMicros)) {
      return;
    }
    List<Call<?>> expiredCalls = new ArrayList<>();
    for (Iterator<Map.Entry<Long, Call<?>>> iterator = callsById.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<Long, Call<?>> entry = iterator.next();
      Call<?> call = entry.getValue();
      boolean isResendDue = nowMicros - call.sendMicros > RESEND_INTERVAL_MICROS;
      int node =
          isResendDue || !directory.isConfirmed(call.node)
              ? directory.chooseNode(call.shard, call.disconnectedNodes)
              : call.node;
      // A handoff returns to this node, whose own long step is no failure.
      boolean isResponsive = node == config.nodeIndex() || directory.isResponsive(node);
      if (nowMicros > call.deadlineMicros
          || (call.isRefused && !call.openCopyNodes.stream().allMatch(directory::mayAnswer))
          || (!isResponsive && !mayAwaitSilentShard(call, nowMicros))) {
        expiredCalls.add(call);
        iterator.remove();
      } else if (isResponsive && !call.isRefused && (isResendDue || node != call.node)) {
        sendCall(entry.getKey(), call, node, nowMicros);
      }
    }
    for (Call<?> call : expiredCalls) {
      call.handler.onError(
          call.isRefused
              ? createUnconfirmedError(call)
              : new RequestException(
                  call.mayBeSaved() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
                  "no node of shard %d answered".formatted(call.shard)));
    }
  }

  int getWaitingCount() {
    return callsById.size();
  }

  /** A read can be repeated elsewhere, but a plan's outcome would be unknown after a mere stall. */
  private boolean mayAwaitSilentShard(Call<?> call, long nowMicros) {
    return call.canSavePlan()
        && (nowMicros - call.startMicros < MIN_WRITE_TIMEOUT_MICROS
            || directory.isShardAvailable(call.shard))
        && !registry.hasLostMajority();
  }

  private void sendHeldCalls(long nowMicros) {
    for (long callId : List.copyOf(heldCallIds)) {
      if (callsById.get(callId) instanceof Call<?> call) {
        sendCall(callId, call, call.node, nowMicros);
      } else {
        heldCallIds.remove(callId);
      }
    }
  }

  /**
   * A copy for a node that is only presumed to run would turn a refusal into an unknown outcome.
   */
  private void sendCall(long callId, Call<?> call, int node, long nowMicros) {
    call.node = node;
    call.sendMicros = nowMicros;
    if (call.canSavePlan()
        && call.openCopyNodes.isEmpty()
        && node != config.nodeIndex()
        && !directory.hasNodeAnswered(node)) {
      heldCallIds.add(callId);
      return;
    }
    if (!heldCallIds.isEmpty()) {
      heldCallIds.remove(callId);
    }
    call.openCopyNodes.add(node);
    outbox.sendToNode(node, new PeerMessage.Request(call.partition, worker, callId, call.request));
  }

  private <T> void completeCall(long callId, Call<T> call, BinaryReader body) {
    T result = call.request.readResult(body);
    callsById.remove(callId);
    call.handler.onResult(result);
  }

  /** Returns whether {@code message} refuses a plan for lack of a shard that this node reaches. */
  private boolean isRefusalForReachableShard(Call<?> call, String message) {
    return call.request instanceof PartitionRequest.Submit submit
        && Arrays.stream(config.shardMap().listShards(submit.zones()))
            .filter(shard -> message.equals(ShardDirectory.formatUnavailableMessage(shard)))
            .anyMatch(shard ->
                shard == config.getShard()
                    ? registry.isHealthy()
                    : directory.isConfirmed(directory.chooseNode(shard)));
  }

  /**
   * Fails the call, unless the sender is unhealthy or disconnected from another shard of the plan,
   * and another node can take the call.
   */
  private void handleError(
      int senderNode, long callId, Call<?> call, ErrorCode code, String message) {
    if (code != ErrorCode.OUTCOME_UNKNOWN) {
      call.openCopyNodes.remove(Integer.valueOf(senderNode));
    }
    boolean isSenderDisconnected =
        code == ErrorCode.UNAVAILABLE && isRefusalForReachableShard(call, message);
    if (isSenderDisconnected) {
      call.disconnectedNodes.add(senderNode);
    }
    if (!call.isRefused
        && (code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN)
        && (isSenderDisconnected || !directory.isUsable(senderNode))) {
      int node = directory.chooseNode(call.shard, call.disconnectedNodes);
      if (directory.isUsable(node) && !call.disconnectedNodes.contains(node)) {
        if (node != call.node) {
          sendCall(callId, call, node, registry.getMonotonicMicros());
        }
        return;
      }
    }
    // One copy's refusal says nothing of the others, so the call waits for their answers.
    boolean mayBeSaved = call.mayBeSaved();
    if (mayBeSaved
        && code != ErrorCode.OUTCOME_UNKNOWN
        && registry.isVersionActive(ClusterVersion.V6)) {
      if (senderNode == call.node && !call.isRefused) {
        call.isRefused = true;
        call.deadlineMicros =
            Math.min(call.deadlineMicros, registry.getMonotonicMicros() + REFUSAL_TIMEOUT_MICROS);
      }
      return;
    }
    callsById.remove(callId);
    call.handler.onError(
        mayBeSaved ? createUnconfirmedError(call) : new RequestException(code, message));
  }

  private static RequestException createUnconfirmedError(Call<?> call) {
    return new RequestException(
        ErrorCode.OUTCOME_UNKNOWN,
        "no node of shard %d confirmed the plan; send the same plan again, to any node"
            .formatted(call.shard));
  }
}
