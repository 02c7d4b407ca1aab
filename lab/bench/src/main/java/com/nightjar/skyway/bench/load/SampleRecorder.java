package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.checker.HistoryEntry;
import com.nightjar.skyway.checker.Outcome;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.workload.Operation;
import com.nightjar.skyway.workload.Workload;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Classifies finished operations into the statistics and the progress line. */
final class SampleRecorder {
  private static final long INTERVAL_SECONDS = 5;

  private final RunContext context;
  private final OperationListener listener;
  private final long warmUpMicros;
  private final RunStatistics statistics;
  private final Histogram recentLatencies = new Histogram(3);
  private long recentCount;
  private long recentFailureCount;
  private @Nullable String recentFailure;

  SampleRecorder(RunContext context, OperationListener listener) {
    this.listener = listener;
    this.context = context;
    warmUpMicros = context.getConfig().warmUp().toMillis() * 1000;
    statistics =
        new RunStatistics(LatencyFloors.computeFloors(context.getCluster().topology().regions()));
  }

  RunStatistics getStatistics() {
    return statistics;
  }

  void recordSample(Sample sample) {
    HistoryEntry entry = sample.entry();
    Operation operation = sample.operation();
    boolean isPlan = operation instanceof Operation.Submit;
    long latencyMicros = RunStatistics.INFINITE_MICROS;
    recentCount++;
    if (entry != null && sample.getOutcome() == Outcome.ANSWERED) {
      latencyMicros = Math.max(0, entry.exchange().endMicros() - sample.readyMicros());
    } else {
      recentFailureCount++;
      statistics.addCount(RunStatistics.FAILURE_COUNT, 1);
    }
    listener.onFinished(operation, sample.getOutcome(), latencyMicros);
    if (entry != null && sample.getOutcome() == Outcome.REFUSED) {
      listener.onRefused(
          operation, Math.max(0, entry.exchange().endMicros() - sample.readyMicros()));
    }
    recentFailure = sample.failure() == null ? recentFailure : sample.failure();
    if (isPlan) {
      if (latencyMicros != RunStatistics.INFINITE_MICROS) {
        recentLatencies.recordValue(latencyMicros);
      }
      long startSeconds = operation.atMicros() / 1_000_000 / INTERVAL_SECONDS * INTERVAL_SECONDS;
      statistics.recordLatency(RunStatistics.INTERVAL_PREFIX + startSeconds, latencyMicros);
    }
    if (operation.atMicros() >= warmUpMicros) {
      recordMeasuredSample(sample, latencyMicros);
    }
  }

  /** Describes the operations that finished since the last call. */
  String takeProgressLine(long elapsedSeconds) {
    String line =
        String.format(
            Locale.ROOT,
            "%4d s: %7d finished, %6d failed, %6d outstanding; answered plans p50 %s, p99 %s ms%s",
            elapsedSeconds,
            recentCount,
            recentFailureCount,
            context.getOutstandingCount(),
            RunReport.formatPercentile(recentLatencies, 50),
            RunReport.formatPercentile(recentLatencies, 99),
            recentFailure == null
                ? ""
                : "; last error: " + recentFailure.replaceAll("\\p{Cntrl}", " "));
    recentLatencies.reset();
    recentCount = 0;
    recentFailureCount = 0;
    recentFailure = null;
    return line;
  }

  private void recordMeasuredSample(Sample sample, long latencyMicros) {
    Operation operation = sample.operation();
    statistics.extendMeasuredTime(operation.atMicros() - warmUpMicros);
    statistics.addCount(RunStatistics.OUTCOME_PREFIX + sample.getOutcome().getLabel(), 1);
    statistics.addCount(RunStatistics.RETRY_COUNT, sample.retryCount());
    statistics.recordLatency(RunStatistics.KIND_PREFIX + getKind(operation), latencyMicros);
    if (sample.entry() != null) {
      long latenessMicros = sample.entry().exchange().sendMicros() - sample.readyMicros();
      statistics.recordLatency(RunStatistics.SEND_LATENESS, Math.max(0, latenessMicros));
    }
    if (operation instanceof Operation.Submit) {
      statistics.recordLatency(RunStatistics.VERDICT, latencyMicros);
      if (sample.isSteered()) {
        statistics.recordLatency(RunStatistics.STEERED, latencyMicros);
      }
      statistics.recordLatency(RunStatistics.REGION_PREFIX + operation.region(), latencyMicros);
    }
    if (sample.entry() instanceof HistoryEntry.Submission submission
        && submission.verdict() != null) {
      Status status = submission.verdict().status();
      statistics.addCount(RunStatistics.STATUS_PREFIX + status.getApiName(), 1);
      if (status == Status.ADMITTED) {
        statistics.recordLatency(RunStatistics.ADMITTED_PREFIX + operation.region(), latencyMicros);
      }
    }
  }

  private static String getKind(Operation operation) {
    if (!(operation instanceof Operation.Submit submit)) {
      return "read";
    }
    if (submit.plan().operator().equals(Workload.BURST_OPERATOR)) {
      return "burst";
    }
    if (!submit.plan().constraints().isEmpty()) {
      return "constraint";
    }
    if (submit.targetReferences().isEmpty()) {
      return "flight";
    }
    return submit.plan().reservations().isEmpty() ? "cancellation" : "amendment";
  }
}
