package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Removes the lag of the position clocks. */
@Command(
    name = "confirm-time",
    description = {
      "Lets positions catch up with the clocks after a long downtime.",
      "Slots that ended before that time are then evicted for good. Needs scope authority."
    })
public final class ConfirmTimeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "TIME",
      description =
          "The current time in RFC 3339, within 5 minutes, from a source other than the nodes' clocks.")
  private String timeText;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Instant time = Instant.EPOCH.plusNanos(Rfc3339.parseTime("TIME", timeText));
    try (SkywayClient client = connection.openClient()) {
      RecoveryCalls calls = new RecoveryCalls(client, spec.commandLine().getErr());
      List<NodeRecovery> voters =
          calls.readGroups().stream()
              .flatMap(group -> group.listNodes(RecoveryAnswer::voting).stream())
              .toList();
      if (voters.isEmpty()) {
        throw new RequestException(ErrorCode.UNAVAILABLE, "no node has finished its recovery");
      }
      List<NodeRecovery> recipients =
          calls.sendStatements(voters, _ -> new RecoveryStatement.CurrentTime(time));
      if (recipients.size() < voters.size()
          || !calls.waitUntil(voters, state -> state.clockLagSeconds() == 0)) {
        return CommandLine.ExitCode.SOFTWARE;
      }
      spec.commandLine().getOut().println("positions have no lag on " + voters.size() + " nodes");
      return CommandLine.ExitCode.OK;
    }
  }
}
