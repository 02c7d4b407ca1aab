package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import java.util.function.Consumer;

/**
 * Requests pages from any node of the predecessor, also one that leaves, while neither a gateway
 * nor a peer advances the copy.
 */
final class RemotePageReader {
  private static final long STALL_TIMEOUT_MICROS = 1_000_000;

  /** Each request opens a connection. */
  private static final long MIN_REQUEST_INTERVAL_MICROS = 100_000;

  private final NodeEnvironment environment;
  private final int readWorker;
  private final Consumer<PeerMessage.HistoryResponse> onResponse;
  private int sourceIndex;
  private long copiedPosition = Positions.ORIGIN;

  /** The end of the last page that this reader has received. */
  private long receivedPosition = Positions.ORIGIN;

  private long requestMicros;
  private long nextRequestMicros;

  /** {@code onResponse} runs on {@code readWorker}. */
  RemotePageReader(
      NodeEnvironment environment,
      int readWorker,
      int firstSourceIndex,
      Consumer<PeerMessage.HistoryResponse> onResponse) {
    this.environment = environment;
    this.readWorker = readWorker;
    this.onResponse = onResponse;
    sourceIndex = firstSourceIndex;
    nextRequestMicros = environment.getMonotonicMicros() + STALL_TIMEOUT_MICROS;
  }

  /** Called while the copy waits for the plans above {@code position}. */
  void runTimers(long nowMicros, long position) {
    if (position > copiedPosition) {
      copiedPosition = position;
      nextRequestMicros =
          position == receivedPosition
              ? requestMicros + MIN_REQUEST_INTERVAL_MICROS
              : nowMicros + STALL_TIMEOUT_MICROS;
    }
    if (nowMicros < nextRequestMicros) {
      return;
    }
    requestMicros = nowMicros;
    nextRequestMicros = nowMicros + STALL_TIMEOUT_MICROS;
    int source = sourceIndex++;
    environment
        .getRemotePredecessor()
        .requestPage(
            source,
            position,
            response ->
                environment.postToWorker(
                    readWorker,
                    new WorkerMessage.CallSucceeded<>(
                        ResponseHandlers.createHandler(
                            result -> receiveResponse(source, result), _ -> {}),
                        response)));
  }

  private void receiveResponse(int source, PeerMessage.HistoryResponse response) {
    if (response.page() instanceof PlanPage page && page.completeThrough() > copiedPosition) {
      receivedPosition = page.completeThrough();
      sourceIndex = source;
      onResponse.accept(response);
    }
  }
}
