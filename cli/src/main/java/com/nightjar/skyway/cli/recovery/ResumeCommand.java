package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Makes one kind of statement to the nodes of every waiting shard group. */
abstract class ResumeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--dry-run", description = "Print the statement without making it.")
  private boolean isDryRun;

  /** Returns why the statement cannot resume a group of which a majority has answered. */
  abstract Optional<String> findRefusal(GroupRecovery group);

  abstract List<NodeRecovery> listRecipients(GroupRecovery group);

  abstract String describeStatement(GroupRecovery group);

  abstract RecoveryStatement createStatement(RecoveryAnswer state);

  List<GroupRecovery> readGroups(RecoveryCalls calls) {
    return calls.readGroups();
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    PrintWriter errors = spec.commandLine().getErr();
    try (SkywayClient client = connection.openClient()) {
      RecoveryCalls calls = new RecoveryCalls(client, errors);
      boolean isSuccess = true;
      List<NodeRecovery> recipients = new ArrayList<>();
      for (GroupRecovery group : readGroups(calls)) {
        Optional<String> refusal =
            group.hasMajority()
                ? findRefusal(group)
                : Optional.of(
                    "no majority answers; start more of "
                        + GroupRecovery.joinNames(group.missingNodes()));
        String prefix = group.name() + ": ";
        if (group.hasMajority() && !group.isWaiting()) {
          output.println(prefix + "needs no statement");
        } else if (refusal.isPresent()) {
          errors.println(prefix + "refused: " + refusal.orElseThrow());
          isSuccess = false;
        } else {
          output.println(prefix + "you state that " + describeStatement(group));
          recipients.addAll(listRecipients(group));
        }
      }
      if (!isDryRun && !recipients.isEmpty()) {
        // A node may refuse because its group has just resumed without it, and then votes too.
        boolean hasResumed =
            !calls.sendStatements(recipients, this::createStatement).isEmpty()
                && calls.waitUntil(recipients, RecoveryAnswer::voting);
        if (hasResumed) {
          output.println("voting now: " + NodeRecovery.joinNames(recipients));
        }
        isSuccess &= hasResumed;
      }
      return isSuccess ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }
  }
}
