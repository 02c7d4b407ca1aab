package com.nightjar.skyway.lab;

import com.nightjar.skyway.checker.Findings;
import com.nightjar.skyway.checker.PartVerifier;
import com.nightjar.skyway.checker.RecordFile;
import com.nightjar.skyway.checker.RecordSource;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.workload.Part;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

  /** Checks the selected part of {@code plans}, prints the findings and returns the exit code. */
  int verifyPart(ClusterDirectory cluster, RecordSource<DecidedPlan> plans) {
    return reportFindings(
        PartVerifier.verifyPart(
            cluster.getAirspace(),
            RecordSource.ofFiles(RecordFile.HISTORY, historyFiles),
            plans,
            cluster.getOrigin().listSalvagedIntervals(),
            getPart(),
            getClockSkew()));
  }

  /** Prints {@code findings} and returns the exit code. */
  int reportFindings(Findings findings) {
    spec.commandLine().getOut().printf("%s", findings.formatReport());
    return findings.getViolations().isEmpty() ? 0 : 1;
  }
}
