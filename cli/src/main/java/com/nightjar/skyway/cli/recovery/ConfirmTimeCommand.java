package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Removes the lag of the position clocks, and settles the time of a recovering majority. */
@Command(
    name = "confirm-time",
    description = {
      "Lets positions catch up with the clocks after a long downtime, and tells a waiting majority which of its clocks is right.",
      "Slots that ended before that time are then evicted for good. Needs scope recovery."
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
      List<NodeRecovery> nodes = new ArrayList<>();
      for (GroupRecovery group : calls.readGroups()) {
        // The other nodes of a group take their time from its voters.
        List<NodeRecovery> voters = group.listNodes(RecoveryAnswer::voting);
        nodes.addAll(voters.isEmpty() ? group.answers() : voters);
      }
      if (nodes.isEmpty()) {
        throw new RequestException(ErrorCode.UNAVAILABLE, "no node answers");
      }
      List<NodeRecovery> recipients =
          calls.sendStatements(nodes, _ -> new RecoveryStatement.CurrentTime(time));
      if (recipients.size() < nodes.size()
          || !calls.waitUntil(nodes, state -> state.clockLagSeconds() == 0)) {
        return CommandLine.ExitCode.SOFTWARE;
      }
      long voterCount = nodes.stream().filter(node -> node.state().voting()).count();
      PrintWriter output = spec.commandLine().getOut();
      if (voterCount > 0) {
        output.println("positions have no lag on " + voterCount + " nodes");
      }
      if (voterCount < nodes.size()) {
        output.printf(
            "%d waiting nodes will use the clock that is nearest to that time%n",
            nodes.size() - voterCount);
      }
      return CommandLine.ExitCode.OK;
    }
  }
}
