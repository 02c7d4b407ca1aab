package com.nightjar.skyway.bench.overload;

import com.nightjar.skyway.bench.load.OperationListener;
import com.nightjar.skyway.bench.load.RunReport;
import com.nightjar.skyway.checker.Outcome;
import com.nightjar.skyway.workload.Operation;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The plans that were due during a {@link Disturbance}, in the regions that did not fail. */
final class OverloadReport implements OperationListener {
  private static final long SLOW_MICROS = 300_000;

  private final Disturbance disturbance;
  private final List<String> failedRegions;
  private final Histogram verdicts = new Histogram(3);
  private final Histogram refusals = new Histogram(3);
  private long decidedCount;
  private long lastAbnormalMicros;

  OverloadReport(Disturbance disturbance, List<String> failedRegions) {
    this.disturbance = disturbance;
    this.failedRegions = failedRegions;
  }

  @Override
  public void onFinished(Operation operation, Outcome outcome, long latencyMicros) {
    // The amendments of refused flights are skipped until the run ends.
    if (!isMeasured(operation) || outcome == Outcome.SKIPPED) {
      return;
    }
    if (outcome == Outcome.ANSWERED
        && disturbance.containsTime(operation.atMicros() + latencyMicros)) {
      decidedCount++;
    }
    if (outcome != Outcome.REFUSED && disturbance.containsTime(operation.atMicros())) {
      verdicts.recordValue(latencyMicros);
    }
    if (latencyMicros > SLOW_MICROS) {
      lastAbnormalMicros = Math.max(lastAbnormalMicros, operation.atMicros());
    }
  }

  @Override
  public void onRefused(Operation operation, long latencyMicros) {
    if (isMeasured(operation) && disturbance.containsTime(operation.atMicros())) {
      refusals.recordValue(latencyMicros);
    }
  }

  String formatReport(String probeName, Histogram probeLatencies) {
    return String.join(
        "\n",
        "Plans decided a second: " + decidedCount / disturbance.durationSeconds(),
        formatLatencies("Accepted plans", verdicts),
        formatLatencies("Refused plans", refusals),
        formatLatencies(probeName, probeLatencies),
        "The last plan that was refused or took over %d ms was due %d ms after the disturbance's end"
            .formatted(
                SLOW_MICROS / 1_000,
                lastAbnormalMicros / 1_000
                    - 1_000L * (disturbance.startSeconds() + disturbance.durationSeconds())));
  }

  private boolean isMeasured(Operation operation) {
    return operation instanceof Operation.Submit && !failedRegions.contains(operation.region());
  }

  private static String formatLatencies(String name, Histogram latencies) {
    return "%s: %d, p50 %s, p90 %s, p99 %s ms"
        .formatted(
            name,
            latencies.getTotalCount(),
            RunReport.formatPercentile(latencies, 50),
            RunReport.formatPercentile(latencies, 90),
            RunReport.formatPercentile(latencies, 99));
  }
}
