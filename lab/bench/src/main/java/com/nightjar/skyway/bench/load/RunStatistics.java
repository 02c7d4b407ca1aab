package com.nightjar.skyway.bench.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.nightjar.skyway.api.ResponseJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * Named counters and latency histograms, which merge exactly across the parts of a run. Only {@link
 * #FAILURE_COUNT} and the intervals include the warm-up.
 */
public final class RunStatistics {
  /**
   * The latency recorded for an operation without an answer. No real latency reaches half of it.
   */
  public static final long INFINITE_MICROS = 7_200_000_000L;

  public static final String VERDICT = "verdict";
  public static final String FAILURE_COUNT = "failures_with_warm_up";
  static final String RETRY_COUNT = "retries";
  static final String STEERED = "steered";
  static final String SEND_LATENESS = "send_lateness";
  static final String KIND_PREFIX = "kind/";
  static final String REGION_PREFIX = "region/";
  static final String ADMITTED_PREFIX = "admitted/";
  static final String INTERVAL_PREFIX = "from_second/";
  static final String OUTCOME_PREFIX = "outcome/";
  static final String STATUS_PREFIX = "status/";

  private static final int FORMAT_VERSION = 1;

  /** The JSON summary. {@code latencyMs} is for readers; a merge uses {@code histograms}. */
  private record Summary(
      int version,
      double measuredSeconds,
      Map<String, Long> counts,
      Map<String, Integer> floorsMs,
      Map<String, Percentiles> latencyMs,
      Map<String, byte[]> histograms) {}

  /** Milliseconds. Jackson writes an infinite value as the string "Infinity". */
  public record Percentiles(long count, double p50, double p99, double p999, double max) {}

  private final Map<String, Integer> floorMillisByRegion;
  private final Map<String, Long> counts = new HashMap<>();
  private final Map<String, Histogram> histograms = new HashMap<>();
  private long measuredMicros;

  RunStatistics(Map<String, Integer> floorMillisByRegion) {
    this.floorMillisByRegion = floorMillisByRegion;
  }

  /** Reads and merges the summaries of the parts of one run. */
  public static RunStatistics mergeSummaries(List<Path> files) throws IOException {
    RunStatistics merged = new RunStatistics(new LinkedHashMap<>());
    for (Path file : files) {
      try {
        merged.addSummary(ResponseJson.parseResponse(Files.readAllBytes(file), Summary.class));
      } catch (JsonProcessingException | DataFormatException exception) {
        throw new IOException(
            "%s is not a run summary: %.200s".formatted(file, exception.getMessage()), exception);
      }
    }
    return merged;
  }

  public void writeSummary(Path file) throws IOException {
    Map<String, Percentiles> percentiles = new TreeMap<>();
    Map<String, byte[]> encodings = new TreeMap<>();
    histograms.forEach((name, histogram) -> {
      percentiles.put(name, getPercentiles(name));
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encodings.put(name, Arrays.copyOf(buffer.array(), length));
    });
    ResponseJson.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(
            file.toFile(),
            new Summary(
                FORMAT_VERSION,
                getMeasuredSeconds(),
                new TreeMap<>(counts),
                floorMillisByRegion,
                percentiles,
                encodings));
  }

  public Percentiles getPercentiles(String name) {
    Histogram histogram = getHistogram(name);
    return new Percentiles(
        histogram.getTotalCount(),
        getMillis(histogram, 50),
        getMillis(histogram, 99),
        getMillis(histogram, 99.9),
        getMillis(histogram, 100));
  }

  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  /** Returns the counters, such as {@code outcome/refused} and {@code status/admitted}. */
  public Map<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }

  public double getMeasuredSeconds() {
    return measuredMicros / 1e6;
  }

  public static double getMillis(Histogram histogram, double percentile) {
    long micros = histogram.getValueAtPercentile(percentile);
    return micros > INFINITE_MICROS / 2 ? Double.POSITIVE_INFINITY : micros / 1000.0;
  }

  Map<String, Integer> getFloorMillisByRegion() {
    return floorMillisByRegion;
  }

  Histogram getHistogram(String name) {
    Histogram histogram = histograms.get(name);
    return histogram == null ? new Histogram(3) : histogram;
  }

  /** Returns the sorted names of the histograms under {@code prefix}, without it. */
  List<String> listNames(String prefix) {
    return histograms.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .sorted()
        .toList();
  }

  void addCount(String name, long increment) {
    counts.merge(name, increment, Long::sum);
  }

  void recordLatency(String name, long micros) {
    histograms.computeIfAbsent(name, _ -> new Histogram(3)).recordValue(micros);
  }

  void extendMeasuredTime(long micros) {
    measuredMicros = Math.max(measuredMicros, micros);
  }

  private void addSummary(Summary summary) throws DataFormatException {
    if (summary.version() != FORMAT_VERSION) {
      throw new DataFormatException(
          "version is %d, expected %d".formatted(summary.version(), FORMAT_VERSION));
    }
    extendMeasuredTime(Math.round(summary.measuredSeconds() * 1e6));
    floorMillisByRegion.putAll(summary.floorsMs());
    summary.counts().forEach(this::addCount);
    for (Map.Entry<String, byte[]> entry : summary.histograms().entrySet()) {
      histograms
          .computeIfAbsent(entry.getKey(), _ -> new Histogram(3))
          .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), 0));
    }
  }
}
