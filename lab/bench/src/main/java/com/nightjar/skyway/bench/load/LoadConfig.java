package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.PlanValidator;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a run.
 *
 * @param startTime the time of {@code at_ms} 0, which all parts share, or null for as soon as ready
 * @param attemptTimeout the time after which a silent node is abandoned for the next region
 * @param operationTimeout the time after the first attempt at which an operation is not retried
 * @param maxConnectionCount the bound on connections to all nodes together
 * @param baseOffset added to the times of all plans and reads, so that a run finds unused airspace
 */
public record LoadConfig(
    @Nullable Instant startTime,
    Duration warmUp,
    Duration attemptTimeout,
    Duration operationTimeout,
    int threadCount,
    int maxConnectionCount,
    Sending sending,
    Duration baseOffset,
    @Nullable Path historyFile) {
  public static final int DEFAULT_ATTEMPT_TIMEOUT_MILLIS = 5000;
  public static final int DEFAULT_OPERATION_TIMEOUT_MILLIS = 30_000;
  public static final int DEFAULT_MAX_CONNECTION_COUNT = 16_000;

  /** The node of a request's first attempt. */
  public enum Routing {
    /** That of its shard, or one that this node's {@code Skyway-Steer} header names. */
    STEERED,
    /** That of its shard. */
    HOME,
    /** A random node of the region, as behind a load balancer. */
    RANDOM
  }

  /** How a client leaves a node that has failed. */
  public enum Failover {
    /** Each request waits for its timeout, and the node is tried again a second after the last. */
    TIMEOUTS,
    /**
     * As in the Java client, all requests leave a node that answers no health probe. They spread
     * over the nearest regions, and return only after a healthy probe.
     */
    PROBES
  }

  /**
   * How requests share connections and packets.
   *
   * @param batchIntervalMicros operations that are due within this interval are sent together. The
   *     delay counts as latency
   * @param rampSeconds the operations of this many first seconds take twice as long, at a rate that
   *     rises from zero
   */
  public record Sending(
      boolean usesHttp2,
      int batchIntervalMicros,
      int rampSeconds,
      Routing routing,
      Failover failover) {
    public static final int DEFAULT_BATCH_INTERVAL_MICROS = 200;
    public static final int MAX_BATCH_INTERVAL_MICROS = 10_000;
    public static final Sending DEFAULT = new Sending(false, DEFAULT_BATCH_INTERVAL_MICROS, 0);

    /** Creates the settings of clients that route as the Java client does. */
    public Sending(boolean usesHttp2, int batchIntervalMicros, int rampSeconds) {
      this(usesHttp2, batchIntervalMicros, rampSeconds, Routing.STEERED, Failover.TIMEOUTS);
    }

    /** Checks the range. */
    public Sending {
      PlanValidator.requireRange(
          "batch-interval-us", batchIntervalMicros, 1, MAX_BATCH_INTERVAL_MICROS);
    }

    /**
     * Returns the send time, after the start, of an operation at {@code atMicros} of a workload.
     */
    long getDueMicros(long atMicros) {
      long rampMicros = rampSeconds * 1_000_000L;
      return atMicros < rampMicros
          ? Math.round(2 * Math.sqrt((double) atMicros * rampMicros))
          : atMicros + rampMicros;
    }
  }

  /** Checks the ranges. */
  public LoadConfig {
    PlanValidator.requireRange("warm-up-seconds", warmUp.toSeconds(), 0, Integer.MAX_VALUE);
    PlanValidator.requireRange("ramp-seconds", sending.rampSeconds(), 0, warmUp.toSeconds());
    PlanValidator.requireRange("attempt-timeout-ms", attemptTimeout.toMillis(), 10, 60_000);
    PlanValidator.requireRange("timeout-ms", operationTimeout.toMillis(), 0, 600_000);
    PlanValidator.requireRange(
        "offset-hours", baseOffset.toHours(), 0, PlanValidator.MAX_FUTURE_SECONDS / 3600);
    PlanValidator.requireRange("threads", threadCount, 1, 256);
    PlanValidator.requireRange("max-connections", maxConnectionCount, threadCount, 1_000_000);
  }

  /** Returns the settings of a run without faults, in which a retry would only add to overload. */
  public static LoadConfig createWithoutRetries(
      Instant startTime, Duration warmUp, @Nullable Path historyFile, boolean usesHttp2) {
    return new LoadConfig(
        startTime,
        warmUp,
        Duration.ofMillis(DEFAULT_OPERATION_TIMEOUT_MILLIS),
        Duration.ZERO,
        getDefaultThreadCount(),
        DEFAULT_MAX_CONNECTION_COUNT,
        new Sending(usesHttp2, Sending.DEFAULT_BATCH_INTERVAL_MICROS, 0),
        Duration.ZERO,
        historyFile);
  }

  public static int getDefaultThreadCount() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
  }
}
