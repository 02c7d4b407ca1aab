package com.nightjar.skyway.lab;

import com.nightjar.skyway.checker.Findings;
import com.nightjar.skyway.checker.HistoryEntry;
import com.nightjar.skyway.checker.Listing;
import com.nightjar.skyway.checker.PartVerifier;
import com.nightjar.skyway.checker.RecordFile;
import com.nightjar.skyway.checker.RecordSource;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.workload.Part;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The options that {@code verify} and {@code bench verify-store} share. */
final class VerificationOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Parameters(
      paramLabel = "HISTORY",
      description = "Every --history file of the run. Without any, only the plans are checked.")
  private List<Path> historyFiles = List.of();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      defaultValue = "0/1",
      description = "Checks share I, counted from 0, of N. Default: ${DEFAULT-VALUE}.")
  private String partText;

  @Option(
      names = "--clock-skew-ms",
      defaultValue = "0",
      description =
          "The largest difference between the clocks of the histories' machines. Default: ${DEFAULT-VALUE}.")
  private int clockSkewMillis;

  List<Path> getHistoryFiles() {
    return historyFiles;
  }

  Part getPart() {
    return Part.parsePart(partText);
  }

  Duration getClockSkew() {
    PlanValidator.requireRange("--clock-skew-ms", clockSkewMillis, 0, Integer.MAX_VALUE);
    return Duration.ofMillis(clockSkewMillis);
  }

  /** Checks the selected part of {@code listing}, prints the findings and returns the exit code. */
  int verifyPart(ClusterDirectory cluster, Listing listing) {
    return reportFindings(
        PartVerifier.verifyPart(
            cluster.getAirspace(),
            requireCoverage(
                RecordSource.ofFiles(RecordFile.HISTORY, historyFiles),
                HistoryEntry::getLastPosition,
                listing.through()),
            requireCoverage(listing.plans(), DecidedPlan::position, listing.through()),
            cluster.getOrigin().listSalvagedIntervals(),
            getPart(),
            getClockSkew()));
  }

  /** Prints {@code findings} and returns the exit code. */
  int reportFindings(Findings findings) {
    spec.commandLine().getOut().printf("%s", findings.formatReport());
    return findings.getViolations().isEmpty() ? 0 : 1;
  }

  /**
   * Returns {@code source}, whose visit raises {@link ParameterException} if a record is above
   * {@code through}.
   */
  private <T> RecordSource<T> requireCoverage(
      RecordSource<T> source, ToLongFunction<T> getPosition, long through) {
    return visitor -> {
      LongAccumulator lastPosition = new LongAccumulator(Math::max, Positions.ORIGIN);
      source.visitRecords(record -> {
        lastPosition.accumulate(getPosition.applyAsLong(record));
        visitor.accept(record);
      });
      if (lastPosition.get() > through) {
        throw new ParameterException(
            spec.commandLine(),
            "the listing is complete only through position %s, but the run reaches %s; export it again once the nodes have caught up"
                .formatted(
                    Positions.formatPosition(through),
                    Positions.formatPosition(lastPosition.get())));
      }
    };
  }
}
