package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Carries each {@link ShardRequest} to a node of its shard, and to another if that one fails. */
final class ShardCalls {
  private static final int MAX_CALL_COUNT = 100_000;
  private static final long TIMER_INTERVAL_MICROS = 25_000;

  /** A request or its response may be lost although the node is healthy. */
  private static final long RESEND_INTERVAL_MICROS = 1_000_000;

  private static final long TIMEOUT_MICROS = 6_000_000;
  private static final List<ErrorCode> ERROR_CODES = List.of(ErrorCode.values());

  private static final class Call<T> {
    final int shard;
    final ShardRequest<T> request;
    final ResponseHandler<T> handler;
    final long deadlineMicros;
    int node;
    long sendMicros;
    int sendCount;

    Call(int shard, ShardRequest<T> request, ResponseHandler<T> handler, long deadlineMicros) {
      this.shard = shard;
      this.request = request;
      this.handler = handler;
      this.deadlineMicros = deadlineMicros;
    }
  }

  private final ReplicaConfig config;
  private final NodeCondition condition;
  private final ShardDirectory directory;
  private final MessageBatcher batcher;
  private final ShardRequest.ShardService localService;
  private final Map<Long, Call<?>> callsById = new LinkedHashMap<>();
  private final IntervalTimer timer = new IntervalTimer(TIMER_INTERVAL_MICROS);

  /** It starts at random, so that a response to an earlier process matches no call. */
  private long nextCallId;

  ShardCalls(ExecutorContext context, ShardRequest.ShardService localService) {
    config = context.config();
    condition = context.condition();
    directory = context.directory();
    batcher = context.batcher();
    this.localService = localService;
    nextCallId = new SplittableRandom(config.startNonce()).nextLong();
  }

  <T> void callShard(int shard, ShardRequest<T> request, ResponseHandler<T> handler) {
    if (shard == config.getShard()) {
      request.startOn(localService, handler);
    } else if (callsById.size() >= MAX_CALL_COUNT) {
      handler.onError(
          new RequestException(ErrorCode.OVERLOADED, "too many requests wait for other shards"));
    } else {
      long nowMicros = condition.getMonotonicMicros();
      long waitMicros =
          request instanceof ShardRequest.FilePlan file ? file.waitMillis() * 1000 : 0;
      Call<T> call = new Call<>(shard, request, handler, nowMicros + waitMicros + TIMEOUT_MICROS);
      callsById.put(++nextCallId, call);
      sendCall(nextCallId, call, directory.chooseNode(shard), nowMicros);
    }
  }

  void receiveRequest(int senderNode, BinaryReader reader) {
    long callId = reader.readLong();
    serveRequest(senderNode, callId, ShardRequest.readFrom(reader));
  }

  void receiveResponse(BinaryReader reader) {
    Call<?> call = callsById.remove(reader.readLong());
    BinaryReader body = new BinaryReader(reader.readBytes());
    if (call != null) {
      completeCall(call, body);
    }
  }

  void runTimers(long nowMicros) {
    if (callsById.isEmpty() || !timer.pollExpiry(nowMicros)) {
      return;
    }
    List<Call<?>> expiredCalls = new ArrayList<>();
    for (Iterator<Map.Entry<Long, Call<?>>> iterator = callsById.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<Long, Call<?>> entry = iterator.next();
      Call<?> call = entry.getValue();
      boolean isResendDue = nowMicros - call.sendMicros > RESEND_INTERVAL_MICROS;
      if (nowMicros > call.deadlineMicros) {
        expiredCalls.add(call);
        iterator.remove();
      } else if (isResendDue || !directory.isUsable(call.node)) {
        int node = directory.chooseNode(call.shard);
        if (isResendDue || node != call.node) {
          sendCall(entry.getKey(), call, node, nowMicros);
        }
      }
    }
    for (Call<?> call : expiredCalls) {
      boolean isWrite = call.request instanceof ShardRequest.FilePlan;
      call.handler.onError(
          new RequestException(
              isWrite ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
              "no node of shard %d answered".formatted(call.shard)));
    }
  }

  int getWaitingCount() {
    return callsById.size();
  }

  private void sendCall(long callId, Call<?> call, int node, long nowMicros) {
    call.node = node;
    call.sendMicros = nowMicros;
    call.sendCount++;
    call.request.writeTo(batcher.startMessage(node, ExecutorMessageType.REQUEST).writeLong(callId));
  }

  private <T> void completeCall(Call<T> call, BinaryReader body) {
    if (body.readBoolean()) {
      call.handler.onResult(call.request.readResult(body));
      return;
    }
    ErrorCode code = body.readElement(ERROR_CODES);
    // One copy's refusal says nothing of the others.
    boolean mayBeSaved = call.sendCount > 1 && call.request instanceof ShardRequest.FilePlan;
    call.handler.onError(
        new RequestException(mayBeSaved ? ErrorCode.OUTCOME_UNKNOWN : code, body.readString()));
  }

  private <T> void serveRequest(int senderNode, long callId, ShardRequest<T> request) {
    request.startOn(
        localService,
        ResponseHandlers.createHandler(
            result ->
                sendResponse(
                    senderNode,
                    callId,
                    body -> request.writeResult(result, body.writeBoolean(true))),
            error ->
                sendResponse(
                    senderNode,
                    callId,
                    body ->
                        body.writeBoolean(false)
                            .writeVarint(ERROR_CODES.indexOf(error.getCode()))
                            .writeString(error.getMessage()))));
  }

  private void sendResponse(int node, long callId, Consumer<BinaryWriter> writeBody) {
    BinaryWriter body = new BinaryWriter(128);
    writeBody.accept(body);
    batcher
        .startMessage(node, ExecutorMessageType.RESPONSE)
        .writeLong(callId)
        .writeBytes(body.toByteArray());
  }
}
