package com.nightjar.skyway.bench.isolation;

import com.nightjar.skyway.bench.load.TargetCluster;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;

/** The operator that sends heavy requests to one node, over HTTP/1.1. It obeys Retry-After. */
final class HeavyLoadClient {
  /** More threads would take CPU from the nodes, which share this machine. */
  private static final int THREAD_COUNT = 2;

  private static final int SETUP_CONNECTION_COUNT = 200;
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(2);

  /**
   * What the heavy-load client received.
   *
   * @param counts the requests by HTTP status, {@code error}, or {@code unfinished} at the loop's
   *     end
   * @param byteCount the bytes of all response bodies, including unfinished ones
   */
  record Responses(Map<String, Long> counts, long byteCount) {}

  private final TargetCluster cluster;
  private final HeavyRequests requests;
  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final LongAdder byteCount = new LongAdder();

  HeavyLoadClient(TargetCluster cluster, HeavyRequests requests) {
    this.cluster = cluster;
    this.requests = requests;
  }

  /** Saves the plans that the heavy reads return. */
  void saveSetupPlans() throws IOException, InterruptedException {
    List<HttpRequest> setup = requests.createSetupRequests();
    Responses responses =
        sendRequests(setup::get, setup.size(), SETUP_CONNECTION_COUNT, SETUP_TIMEOUT);
    if (responses.counts().getOrDefault("200", 0L) != setup.size()) {
      throw new IOException(
          "the setup plans got %s, expected 200 for all %d"
              .formatted(responses.counts(), setup.size()));
    }
  }

  Responses runLoop(HeavyLoop loop, Duration duration) throws IOException, InterruptedException {
    return sendRequests(
        index -> requests.createRequest(loop, index),
        Integer.MAX_VALUE,
        loop.getConnectionCount(),
        duration);
  }

  private Responses sendRequests(
      IntFunction<HttpRequest> createRequest,
      int requestCount,
      int connectionCount,
      Duration timeout)
      throws IOException, InterruptedException {
    counts.clear();
    AtomicInteger nextIndex = new AtomicInteger();
    try (ExecutorService clientThreads = Executors.newFixedThreadPool(THREAD_COUNT);
        HttpClient client = cluster.createHttpClientBuilder().executor(clientThreads).build();
        ExecutorService connections = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Boolean> task =
          () -> {
            for (int index = nextIndex.getAndIncrement();
                index < requestCount;
                index = nextIndex.getAndIncrement()) {
              sendUntilAccepted(client, createRequest.apply(index));
            }
            return true;
          };
      try {
        for (Future<Boolean> result :
            connections.invokeAll(
                Collections.nCopies(connectionCount, task),
                timeout.toMillis(),
                TimeUnit.MILLISECONDS)) {
          if (result.state() == Future.State.FAILED) {
            throw new IOException(
                "the heavy-load client failed: " + result.exceptionNow(), result.exceptionNow());
          }
        }
      } finally {
        client.shutdownNow();
      }
    }
    return new Responses(new TreeMap<>(counts), byteCount.sumThenReset());
  }

  private void sendUntilAccepted(HttpClient client, HttpRequest request)
      throws InterruptedException {
    long delaySeconds;
    do {
      String outcome = "unfinished";
      try {
        // Unlike send, sendAsync keeps the TLS handshake on the client's threads.
        HttpResponse<InputStream> response =
            client.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream()).get();
        readBody(response);
        outcome = Integer.toString(response.statusCode());
        delaySeconds = response.headers().firstValueAsLong("Retry-After").orElse(0);
      } catch (IOException | ExecutionException _) {
        outcome = Thread.currentThread().isInterrupted() ? outcome : "error";
        delaySeconds = 1;
      } finally {
        counts.merge(outcome, 1L, Long::sum);
      }
      Thread.sleep(Duration.ofSeconds(delaySeconds));
    } while (delaySeconds > 0);
  }

  /** Reads to the end, or in a feed to the last of the setup's small flights. */
  private void readBody(HttpResponse<InputStream> response) throws IOException {
    try (InputStream body = response.body()) {
      if (response
          .headers()
          .firstValue("Content-Type")
          .orElse("")
          .startsWith("text/event-stream")) {
        readVerdictEvents(new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8)));
        return;
      }
      byte[] buffer = new byte[1 << 14];
      for (int length = body.read(buffer); length >= 0; length = body.read(buffer)) {
        byteCount.add(length);
      }
    }
  }

  private void readVerdictEvents(BufferedReader feed) throws IOException {
    int verdictCount = 0;
    while (verdictCount < HeavyRequests.CELL_COUNT) {
      String line = feed.readLine();
      if (line == null) {
        throw new EOFException("the feed ended after %d verdicts".formatted(verdictCount));
      }
      byteCount.add(line.length() + 1L);
      verdictCount += line.equals("event: verdict") ? 1 : 0;
    }
  }
}
