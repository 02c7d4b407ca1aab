package com.nightjar.skyway.bench.load;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.HdrHistogram.Histogram;

/** Formats the statistics of a run for a terminal. */
public final class RunReport {
  private static final String ROW_FORMAT = "%-16s %9s %8s %8s %8s %8s";

  private RunReport() {}

  public static String formatReport(RunStatistics statistics) {
    Map<String, Long> kinds = new LinkedHashMap<>();
    for (String kind : statistics.listNames(RunStatistics.KIND_PREFIX)) {
      kinds.put(kind, statistics.getHistogram(RunStatistics.KIND_PREFIX + kind).getTotalCount());
    }
    long totalCount = kinds.values().stream().mapToLong(Long::longValue).sum();
    if (totalCount == 0) {
      return "No operation was due after the warm-up; lower --warm-up-seconds.\n";
    }
    StringJoiner lines = new StringJoiner("\n", "", "\n");
    lines.add(
        String.format(
            Locale.ROOT,
            "After the warm-up: %d operations in %.1f s, %.0f a second offered",
            totalCount,
            statistics.getMeasuredSeconds(),
            totalCount / statistics.getMeasuredSeconds()));
    lines.add("Mix:      " + formatShares(kinds));
    lines.add("Outcomes: " + formatShares(selectCounts(statistics, RunStatistics.OUTCOME_PREFIX)));
    lines.add("Verdicts: " + formatShares(selectCounts(statistics, RunStatistics.STATUS_PREFIX)));
    lines.add(
        "Retries:  %d; operations without an answer, warm-up included: %d"
            .formatted(
                statistics.getCount(RunStatistics.RETRY_COUNT),
                statistics.getCount(RunStatistics.FAILURE_COUNT)));
    lines.add("\nMilliseconds from the intended send time; an operation without an answer is inf.");
    lines.add(ROW_FORMAT.formatted("", "count", "p50", "p99", "p99.9", "max"));
    lines.add(formatRow("all plans", statistics.getHistogram(RunStatistics.VERDICT)));
    for (String kind : kinds.keySet()) {
      lines.add(formatRow(kind, statistics.getHistogram(RunStatistics.KIND_PREFIX + kind)));
    }
    lines.add(formatRow("steered plans", statistics.getHistogram(RunStatistics.STEERED)));
    lines.add(formatRow("send lateness", statistics.getHistogram(RunStatistics.SEND_LATENESS)));
    lines.add(
        "\n"
            + ROW_FORMAT.formatted("plans by region", "count", "p50", "p99", "p99.9", "max")
            + "    floor  admitted p99 - floor");
    for (String region : statistics.listNames(RunStatistics.REGION_PREFIX)) {
      lines.add(
          formatRow(region, statistics.getHistogram(RunStatistics.REGION_PREFIX + region))
              + formatFloor(statistics, region));
    }
    return lines.toString();
  }

  /** Formats milliseconds with one decimal, or as {@code inf}. */
  public static String formatMillis(double millis) {
    return Double.isInfinite(millis) ? "inf" : String.format(Locale.ROOT, "%.1f", millis);
  }

  public static String formatPercentile(Histogram histogram, double percentile) {
    return histogram.getTotalCount() == 0
        ? "-"
        : formatMillis(RunStatistics.getMillis(histogram, percentile));
  }

  private static String formatFloor(RunStatistics statistics, String region) {
    Integer floorMillis = statistics.getFloorMillisByRegion().get(region);
    Histogram admitted = statistics.getHistogram(RunStatistics.ADMITTED_PREFIX + region);
    return floorMillis == null || admitted.getTotalCount() == 0
        ? ""
        : " %8d %21s"
            .formatted(
                floorMillis, formatMillis(RunStatistics.getMillis(admitted, 99) - floorMillis));
  }

  private static String formatRow(String label, Histogram histogram) {
    return ROW_FORMAT.formatted(
        label,
        histogram.getTotalCount(),
        formatPercentile(histogram, 50),
        formatPercentile(histogram, 99),
        formatPercentile(histogram, 99.9),
        formatPercentile(histogram, 100));
  }

  private static Map<String, Long> selectCounts(RunStatistics statistics, String prefix) {
    Map<String, Long> selected = new LinkedHashMap<>();
    statistics
        .getCounts()
        .forEach((name, count) -> {
          if (name.startsWith(prefix)) {
            selected.put(name.substring(prefix.length()), count);
          }
        });
    return selected;
  }

  private static String formatShares(Map<String, Long> counts) {
    double total = counts.values().stream().mapToLong(Long::longValue).sum();
    StringJoiner shares = new StringJoiner(", ").setEmptyValue("none");
    counts.forEach((name, count) ->
        shares.add(String.format(Locale.ROOT, "%s %d (%.1f%%)", name, count, 100 * count / total)));
    return shares.toString();
  }
}
