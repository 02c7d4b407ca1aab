package com.nightjar.skyway.bench.verify;

import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Reads the whole listing as ranges of positions, from many nodes at once. */
final class ListingReader {
  private static final int PAGE_SIZE = 2000;
  private static final int THREAD_COUNT = 24;

  /** More ranges than threads, because plans are not spread evenly in time. */
  private static final int RANGE_COUNT = 8 * THREAD_COUNT;

  private static final long PROGRESS_INTERVAL_COUNT = 500_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final TargetCluster cluster;
  private final long through;
  private final Consumer<String> progress;
  private final AtomicLong planCount = new AtomicLong();

  /** The listing has at least every plan at or below {@code through}. */
  ListingReader(TargetCluster cluster, long through, Consumer<String> progress) {
    this.cluster = cluster;
    this.through = through;
    this.progress = progress;
  }

  /** Returns the plans in (origin, lastPosition]. The latter is at least {@code through}. */
  List<DecidedPlan> readPlans(long origin, long lastPosition) {
    long after;
    try (SkywayClient client = connectClient(0)) {
      ListingAnswer firstPage =
          client.listHistory(
              Positions.formatPosition(client.getCluster().findListingStart(origin)), 1);
      if (firstPage.plans().isEmpty()) {
        return List.of();
      }
      after =
          Math.max(
              origin,
              Positions.parsePosition("position", firstPage.plans().getFirst().position()) - 1);
    }
    long width = Math.max(1, (through - after) / RANGE_COUNT);
    List<CompletableFuture<List<DecidedPlan>>> ranges = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (int index = 0; index < RANGE_COUNT; index++) {
        int rangeIndex = index;
        long start = after + index * width;
        long end = index == RANGE_COUNT - 1 ? lastPosition : Math.min(lastPosition, start + width);
        ranges.add(CompletableFuture.supplyAsync(() -> readRange(rangeIndex, start, end), threads));
      }
      return ranges.stream().flatMap(range -> range.join().stream()).toList();
    }
  }

  /** Returns the plans above {@code after} and at or below {@code end}. */
  private List<DecidedPlan> readRange(int rangeIndex, long after, long end) {
    List<DecidedPlan> plans = new ArrayList<>();
    try (SkywayClient client = connectClient(rangeIndex)) {
      long start = client.getCluster().findListingStart(after);
      String cursor = Positions.formatPosition(start);
      // A first page of one plan keeps an empty range cheap.
      for (int limit = 1; cursor != null; limit = PAGE_SIZE) {
        ListingAnswer page = client.listHistory(cursor, limit);
        for (var listed : page.plans()) {
          long position = Positions.parsePosition("position", listed.position());
          if (position > end) {
            return plans;
          }
          // A plan at or below the cursor is the node's error, which the checks must see.
          if (position > after || position <= start) {
            plans.add(listed.toDecidedPlan(cluster.airspace()));
            long count = planCount.incrementAndGet();
            if (count % PROGRESS_INTERVAL_COUNT == 0) {
              progress.accept("listed %d plans".formatted(count));
            }
          }
        }
        cursor = page.nextAfter();
      }
    }
    return plans;
  }

  /** Prefers another node for each range, and fails over to its shard in the other regions. */
  private SkywayClient connectClient(int rangeIndex) {
    Topology topology = cluster.topology();
    int regionCount = topology.regions().size();
    int shard = rangeIndex % topology.getShardCount();
    ClientConfig config =
        cluster.createClientConfig(rangeIndex % regionCount, shard, ClusterReader.OPERATOR);
    SkywayClient client =
        SkywayClient.connect(
            config.withDiscovery(false).withTimeouts(TIMEOUT, TIMEOUT.dividedBy(3)));
    client.getSession().advanceToken(Positions.formatPosition(through));
    return client;
  }
}
