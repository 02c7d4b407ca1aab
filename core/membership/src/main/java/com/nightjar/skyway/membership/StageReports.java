package com.nightjar.skyway.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The stages of a successor's replicas, as a node has heard them. Each node passes on all that it
 * has heard, so a report spreads in a few rounds. Thread-safe.
 */
public final class StageReports {
  /** A node's disk can be erased after its report, so reports expire. */
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  /** A report as nodes exchange it. Its age needs no common clock. */
  public record AgedStage(Stage stage, long ageNanos) {}

  private record Report(UUID successorId, Stage stage, long timeNanos) {}

  private final Map<String, Report> reportsByNode = new ConcurrentHashMap<>();

  /**
   * Adds {@code reports}, whose ages were measured at or after the monotonic time {@code
   * requestNanos}.
   */
  public void mergeReports(UUID successorId, Map<String, AgedStage> reports, long requestNanos) {
    reports.forEach((name, report) ->
        reportsByNode.merge(
            name,
            new Report(successorId, report.stage(), requestNanos - report.ageNanos()),
            (known, received) -> received.timeNanos() - known.timeNanos() > 0 ? received : known));
  }

  /** Returns the unexpired reports on {@code successorId}, by node name. */
  public Map<String, AgedStage> listReports(@Nullable UUID successorId, long nowNanos) {
    Map<String, AgedStage> reports = new HashMap<>();
    reportsByNode.forEach((name, report) -> {
      long ageNanos = nowNanos - report.timeNanos();
      if (report.successorId().equals(successorId) && ageNanos < MAX_AGE.toNanos()) {
        reports.put(name, new AgedStage(report.stage(), ageNanos));
      }
    });
    return reports;
  }

  /** Returns the nodes whose replica of {@code successor} has recently reached {@code stage}. */
  Set<String> listNodes(Layout successor, Stage stage, long nowNanos) {
    Map<String, AgedStage> reports = listReports(successor.id(), nowNanos);
    reports.values().removeIf(report -> report.stage().compareTo(stage) < 0);
    return reports.keySet();
  }
}
