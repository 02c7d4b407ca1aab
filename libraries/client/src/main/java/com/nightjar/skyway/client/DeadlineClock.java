package com.nightjar.skyway.client;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Derives the deadlines of writes from the service time that nodes state in their answers, so this
 * machine's wall clock has no influence. It is thread-safe.
 */
final class DeadlineClock {

  /** A dispatcher may assume after a minute that a plan which it cannot find was not filed. */
  private static final long MAX_TIMEOUT_MILLIS = 45_000;

  /**
   * Wrong clocks can separate the shards' times, so an endpoint's own recent sample comes first.
   */
  private static final long MAX_OWN_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Pattern TIME_PATTERN = Pattern.compile("\\d{1,18}");

  private record Sample(long serviceMillis, long receivedNanos) {}

  private final LongSupplier clock;
  private final Map<URI, Sample> sampleByEndpoint = new ConcurrentHashMap<>();
  private volatile @Nullable Sample lastSample;

  DeadlineClock(LongSupplier clock) {
    this.clock = clock;
  }

  /** Records the header {@code Skyway-Time} of an answer that has just arrived. */
  void recordTime(URI endpoint, String header) {
    if (TIME_PATTERN.matcher(header).matches()) {
      Sample sample = new Sample(Long.parseLong(header), clock.getAsLong());
      sampleByEndpoint.put(endpoint, sample);
      lastSample = sample;
    }
  }

  /** Returns the service time {@code timeout} from now, or nothing if no node has stated a time. */
  OptionalLong findDeadlineMillis(URI endpoint, Duration timeout) {
    long nowNanos = clock.getAsLong();
    Sample sample =
        sampleByEndpoint.get(endpoint) instanceof Sample own
                && nowNanos - own.receivedNanos() < MAX_OWN_SAMPLE_AGE_NANOS
            ? own
            : lastSample;
    return sample == null
        ? OptionalLong.empty()
        : OptionalLong.of(
            sample.serviceMillis()
                + TimeUnit.NANOSECONDS.toMillis(nowNanos - sample.receivedNanos())
                + Math.min(timeout.toMillis(), MAX_TIMEOUT_MILLIS));
  }
}
