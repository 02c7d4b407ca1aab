package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.MessageBatcher;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Runs other coordinators' requests on one worker's partitions, and sends the outcomes back. */
public final class CallServer {
  private record CallKey(int node, int worker, long callId) {}

  private final NodeEnvironment environment;
  private final Outbox outbox;
  private final PartitionService ownPartitions;

  private final StatusRegistry registry;

  /** The other nodes' calls without an answer. A caller repeats each of them every second. */
  private final Map<CallKey, Integer> copyCountByCall = new HashMap<>();

  public CallServer(
      NodeEnvironment environment,
      StatusRegistry registry,
      Outbox outbox,
      PartitionService ownPartitions) {
    this.registry = registry;
    this.environment = environment;
    this.outbox = outbox;
    this.ownPartitions = ownPartitions;
  }

  /** Serves another worker of this node. */
  public <T> void serveCall(WorkerMessage.Call<T> call) {
    ownPartitions.callPartition(
        call.partition(),
        call.request(),
        ResponseHandlers.createHandler(
            result ->
                environment.postToWorker(
                    call.callerWorker(), new WorkerMessage.CallSucceeded<>(call.handler(), result)),
            error ->
                environment.postToWorker(
                    call.callerWorker(), new WorkerMessage.CallFailed(call.handler(), error))));
  }

  /** Serves a node of another shard. */
  public void serveRequest(int senderNode, PeerMessage.Request message) {
    startRequest(senderNode, message, message.request());
  }

  private <T> void startRequest(
      int node, PeerMessage.Request message, PartitionRequest<T> request) {
    CallKey key = new CallKey(node, message.callerWorker(), message.callId());
    if (copyCountByCall.merge(key, 1, Integer::sum) > 1) {
      return;
    }
    ownPartitions.callPartition(
        message.partition(),
        request,
        ResponseHandlers.createHandler(
            result -> {
              copyCountByCall.remove(key);
              sendResult(node, message, request, result);
            },
            error -> {
              int copyCount = Objects.requireNonNullElse(copyCountByCall.remove(key), 1);
              // A plan is known to be unsaved only once each of its copies is refused.
              boolean refusesEachCopy =
                  request instanceof PartitionRequest.Write
                      && error.getCode() != ErrorCode.OUTCOME_UNKNOWN
                      && registry.isVersionActive(ClusterVersion.V6);
              for (int index = 0; index < (refusesEachCopy ? copyCount : 1); index++) {
                sendError(node, message, error);
              }
            }));
  }

  private <T> void sendResult(
      int node, PeerMessage.Request message, PartitionRequest<T> request, T result) {
    BinaryWriter body = new BinaryWriter(128).writeBoolean(true);
    request.writeResult(result, body);
    if (body.getByteCount() <= MessageBatcher.MAX_MESSAGE_BYTES) {
      sendResponse(node, message, body);
    } else {
      sendError(
          node,
          message,
          RequestException.createLimitExceeded(
              "the response of partition %d has %d bytes, more than the limit of %d; ask for fewer plans",
              message.partition(), body.getByteCount(), MessageBatcher.MAX_MESSAGE_BYTES));
    }
  }

  private void sendError(int node, PeerMessage.Request message, RequestException error) {
    sendResponse(
        node,
        message,
        new BinaryWriter(128)
            .writeBoolean(false)
            .writeVarint(RemoteCalls.ERROR_CODES.indexOf(error.getCode()))
            .writeString(error.getMessage()));
  }

  private void sendResponse(int node, PeerMessage.Request message, BinaryWriter body) {
    outbox.sendToNode(
        node,
        new PeerMessage.Response(message.callerWorker(), message.callId(), body.toByteArray()));
  }
}
