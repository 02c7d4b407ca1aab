package com.nightjar.skyway.bench.baseline;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.jspecify.annotations.Nullable;

/** Collects a region's plans, and pipelines one batch in each interval to the leader. */
final class BatchSender implements Closeable {
  private static final int MAX_UNDECIDED_COUNT = 100_000;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private record Request(Batch.Item item, CompletableFuture<Batch.Decision> decision) {}

  private final RaftClient client;
  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
  private final Semaphore permits = new Semaphore(MAX_UNDECIDED_COUNT);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("batcher").factory());

  BatchSender(RaftClient client, Duration interval) {
    this.client = client;
    var _ =
        timer.scheduleAtFixedRate(this::sendBatches, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  CompletableFuture<Batch.Decision> submitPlan(Batch.Item item) {
    if (!permits.tryAcquire()) {
      throw new RequestException(
          ErrorCode.OVERLOADED, MAX_UNDECIDED_COUNT + " plans are undecided");
    }
    Request request = new Request(item, new CompletableFuture<>());
    requests.add(request);
    return request.decision();
  }

  @Override
  public void close() throws IOException {
    timer.shutdownNow();
    client.close();
  }

  private void sendBatches() {
    int byteCount;
    do {
      byteCount = 0;
      List<Request> batch = new ArrayList<>();
      while (byteCount < MAX_BATCH_BYTES && !requests.isEmpty()) {
        batch.add(requests.remove());
        byteCount += batch.getLast().item().plan().content().length;
      }
      if (!batch.isEmpty()) {
        Message message =
            new Batch(System.currentTimeMillis() * 1000, batch.stream().map(Request::item).toList())
                .encodeBatch();
        var _ =
            client
                .async()
                .send(message)
                .whenComplete((reply, failure) -> completeBatch(batch, reply, failure));
      }
    } while (byteCount >= MAX_BATCH_BYTES);
  }

  private void completeBatch(
      List<Request> batch, @Nullable RaftClientReply reply, @Nullable Throwable failure) {
    permits.release(batch.size());
    if (reply == null || !reply.isSuccess()) {
      RequestException exception =
          new RequestException(
              ErrorCode.OUTCOME_UNKNOWN,
              "Ratis failed: " + (reply == null ? failure : reply.getException()));
      batch.forEach(request -> request.decision().completeExceptionally(exception));
      return;
    }
    List<Batch.Decision> decisions = Batch.decodeReply(reply.getMessage());
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).decision().complete(decisions.get(index));
    }
  }
}
