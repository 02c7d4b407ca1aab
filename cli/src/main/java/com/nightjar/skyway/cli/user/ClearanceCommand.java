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
    description = "Confirms that flights are active and under no closure. Exits with 3 otherwise.")
public final class ClearanceCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "ID",
      description = "The ids of the flights, or of all parts of a split one.")
  private List<String> ids = new ArrayList<>();

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    boolean isCleared = true;
    try (SkywayClient client = connection.openClient()) {
      for (String id : ids) {
        ClearanceAnswer answer = client.confirmClearance(UsageException.parseId(id));
        output.printAnswer(answer, describeClearance(answer));
        isCleared &= answer.cleared();
      }
    }
    return isCleared ? CommandLine.ExitCode.OK : Output.EXIT_NOT_ADMITTED;
  }

  private static List<String> describeClearance(ClearanceAnswer answer) {
    if (answer.denial() == null) {
      return List.of("cleared  " + answer.id());
    }
    List<String> lines =
        new ArrayList<>(
            List.of(
                "DENIED   %s  %s"
                    .formatted(answer.id(), answer.denial().name().toLowerCase(Locale.ROOT))));
    if (answer.current() != null) {
      lines.add("  the current plan is " + answer.current());
    }
    answer.closed().forEach(closure -> lines.add("  " + PlanText.describeClosure(closure)));
    return lines;
  }
}
