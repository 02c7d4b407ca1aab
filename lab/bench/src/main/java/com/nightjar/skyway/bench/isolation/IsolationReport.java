package com.nightjar.skyway.bench.isolation;

import com.nightjar.skyway.bench.load.OperationListener;
import com.nightjar.skyway.bench.load.RunReport;
import com.nightjar.skyway.bench.load.RunStatistics;
import com.nightjar.skyway.checker.Outcome;
import com.nightjar.skyway.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Collects the other operators' outcomes by phase, and compares each loop with the quiet phases.
 */
public final class IsolationReport implements OperationListener {
  private static final int MAX_SAME_NODE_PERCENT = 10;
  private static final int MAX_ELSEWHERE_PERCENT = 5;
  private static final String ROW_FORMAT = "%-16s %16s %16s %8s %8s %7s  %-6s  %s";

  private static final class Phase {
    private final Histogram sameNode = new Histogram(3);
    private final Histogram elsewhere = new Histogram(3);
    private final Histogram recovery = new Histogram(3);
    private long refusedCount;
    private long failedCount;
  }

  private final PhaseSchedule schedule;
  private final String regionName;
  private final List<Phase> phases;
  private final List<HeavyLoadClient.Responses> heavyLoadClientResponses = new ArrayList<>();

  IsolationReport(PhaseSchedule schedule, String regionName) {
    this.schedule = schedule;
    this.regionName = regionName;
    phases = Stream.generate(Phase::new).limit(schedule.getPhaseCount()).toList();
  }

  @Override
  public void onFinished(Operation operation, Outcome outcome, long latencyMicros) {
    int second = (int) (operation.atMicros() / 1_000_000);
    if (second < schedule.warmUpSeconds()) {
      return;
    }
    Phase phase = phases.get(schedule.getPhaseIndex(second));
    if (outcome == Outcome.REFUSED) {
      phase.refusedCount++;
    } else if (outcome != Outcome.ANSWERED) {
      phase.failedCount++;
    }
    if (operation instanceof Operation.Submit) {
      Histogram regional = operation.region().equals(regionName) ? phase.sameNode : phase.elsewhere;
      (schedule.isRecovery(second) ? phase.recovery : regional).recordValue(latencyMicros);
    }
  }

  /** Returns whether every operation was answered, and no loop raised a p99 above its limit. */
  public boolean isTargetMet() {
    return streamQuietPhases().allMatch(IsolationReport::isFullyAnswered)
        && IntStream.range(0, schedule.loops().size())
            .mapToObj(this::getLoopPhase)
            .allMatch(this::isIsolated);
  }

  public String formatReport() {
    StringJoiner lines = new StringJoiner("\n", "", "\n");
    lines.add("The other operators' verdict p99 in ms, against the median of the quiet phases.");
    lines.add(
        "Target: at most +%d%% in %s, +%d%% elsewhere, and every operation answered.\n"
            .formatted(MAX_SAME_NODE_PERCENT, regionName, MAX_ELSEWHERE_PERCENT));
    lines.add(
        ROW_FORMAT.formatted(
            "",
            regionName,
            "elsewhere",
            "next %d s".formatted(PhaseSchedule.RECOVERY_SECONDS),
            "refused",
            "failed",
            "target",
            "the heavy-load client's responses"));
    lines.add(
        ROW_FORMAT
            .formatted(
                "quiet (range)",
                formatQuietMillis(phase -> phase.sameNode),
                formatQuietMillis(phase -> phase.elsewhere),
                "",
                streamQuietPhases().mapToLong(phase -> phase.refusedCount).sum(),
                streamQuietPhases().mapToLong(phase -> phase.failedCount).sum(),
                "",
                "")
            .stripTrailing());
    for (int index = 0; index < heavyLoadClientResponses.size(); index++) {
      Phase loopPhase = getLoopPhase(index);
      HeavyLoadClient.Responses responses = heavyLoadClientResponses.get(index);
      lines.add(
          ROW_FORMAT.formatted(
              schedule.loops().get(index),
              formatChange(loopPhase, phase -> phase.sameNode),
              formatChange(loopPhase, phase -> phase.elsewhere),
              RunReport.formatMillis(getP99Millis(loopPhase.recovery)),
              loopPhase.refusedCount,
              loopPhase.failedCount,
              isIsolated(loopPhase) ? "met" : "MISSED",
              "%s, %d MB".formatted(responses.counts(), responses.byteCount() / 1_000_000)));
    }
    return lines.toString();
  }

  /** Adds the result of the next loop of the schedule. */
  void addHeavyLoadClientResponses(HeavyLoadClient.Responses responses) {
    heavyLoadClientResponses.add(responses);
  }

  private boolean isIsolated(Phase loopPhase) {
    return isFullyAnswered(loopPhase)
        && computeChangePercent(loopPhase, phase -> phase.sameNode) <= MAX_SAME_NODE_PERCENT
        && computeChangePercent(loopPhase, phase -> phase.elsewhere) <= MAX_ELSEWHERE_PERCENT;
  }

  private String formatChange(Phase loopPhase, Function<Phase, Histogram> selectLatencies) {
    double millis = getP99Millis(selectLatencies.apply(loopPhase));
    double percent = computeChangePercent(loopPhase, selectLatencies);
    return RunReport.formatMillis(millis)
        + (Double.isFinite(percent) ? String.format(Locale.ROOT, " (%+.1f%%)", percent) : "");
  }

  private String formatQuietMillis(Function<Phase, Histogram> selectLatencies) {
    double[] millis = sortQuietMillis(selectLatencies);
    return String.format(
        Locale.ROOT, "%.1f (%.0f-%.0f)", getMedian(millis), millis[0], millis[millis.length - 1]);
  }

  /** Returns NaN, which meets no limit, if the quiet phases were overloaded themselves. */
  private double computeChangePercent(Phase loopPhase, Function<Phase, Histogram> selectLatencies) {
    double quietMillis = getMedian(sortQuietMillis(selectLatencies));
    return Double.isInfinite(quietMillis)
        ? Double.NaN
        : 100 * (getP99Millis(selectLatencies.apply(loopPhase)) / quietMillis - 1);
  }

  private double[] sortQuietMillis(Function<Phase, Histogram> selectLatencies) {
    return streamQuietPhases()
        .map(selectLatencies)
        .mapToDouble(IsolationReport::getP99Millis)
        .sorted()
        .toArray();
  }

  private Stream<Phase> streamQuietPhases() {
    return IntStream.rangeClosed(0, schedule.loops().size())
        .mapToObj(index -> phases.get(2 * index));
  }

  private Phase getLoopPhase(int loopIndex) {
    return phases.get(2 * loopIndex + 1);
  }

  private static boolean isFullyAnswered(Phase phase) {
    return phase.refusedCount + phase.failedCount == 0;
  }

  /** Returns the lower median, so that a loop's lasting effect does not raise the reference. */
  private static double getMedian(double[] sortedValues) {
    return sortedValues[(sortedValues.length - 1) / 2];
  }

  private static double getP99Millis(Histogram latencies) {
    return RunStatistics.getMillis(latencies, 99);
  }
}
