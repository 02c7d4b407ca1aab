package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Confirms flights just before take-off. */
@Command(
    name = "clearance",
    description =
        "Confirms that flights may take off now, from 30 s before their start. Exits with 3 otherwise.")
public final class ClearanceCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "ID", description = "The ids of the flights.")
  private List<String> ids = new ArrayList<>();

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    boolean isCleared = true;
    try (SkywayClient client = connection.openClient()) {
      for (String id : ids) {
        ClearanceAnswer answer = client.confirmClearance(UsageException.parseId(id));
        output.printResponse(answer, describeClearance(answer));
        isCleared &= answer.cleared();
      }
    }
    return isCleared ? CommandLine.ExitCode.OK : Output.EXIT_NOT_ADMITTED;
  }

  private static List<String> describeClearance(ClearanceAnswer answer) {
    ClearanceAnswer.Denial denial = answer.denial();
    List<String> lines = new ArrayList<>();
    lines.add(
        denial == null
            ? "cleared  " + answer.id()
            : "DENIED   %s  %s".formatted(answer.id(), denial.name().toLowerCase(Locale.ROOT)));
    if (denial == ClearanceAnswer.Denial.TOO_EARLY) {
      lines.add("  ask again after " + answer.validFrom());
    } else if (denial == ClearanceAnswer.Denial.TAKE_OFF_PASSED) {
      lines.add("  if the aircraft is on the ground, delay the flight with 'skyway amend'");
    } else if (denial == ClearanceAnswer.Denial.UNMERGED_PART) {
      lines.add("  the administrator must first run 'skyway merge-parts'");
    }
    if (answer.current() != null) {
      lines.add("  the current plan is " + answer.current());
    }
    answer.closed().forEach(closure -> lines.add("  " + PlanText.describeClosure(closure)));
    return lines;
  }
}
