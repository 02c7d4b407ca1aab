package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.ClusterEditor;
import com.nightjar.skyway.server.security.Scope;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Changes the shards, regions or corridors of a running cluster. */
@Command(name = "layout", description = "Changes shards, regions or corridors without downtime.")
public final class LayoutCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "change",
      description = {
        "Splits, merges or rebalances shards, adds or removes regions, or adds or extends corridors.",
        "It needs --cluster with private/, which it updates, and the scope configuration. After an interruption, run it again."
      })
  void changeLayout(
      @Mixin ConnectionOptions connection,
      @Mixin ChangeRequest request,
      @Option(names = "--dry-run", description = "Print and check the change without making it.")
          boolean isDryRun)
      throws IOException, GeneralSecurityException, InterruptedException {
    ClusterDirectory directory = connection.openClusterDirectory();
    PrintWriter output = spec.commandLine().getOut();
    try (SkywayClient client = openClient(connection)) {
      LayoutCalls calls = new LayoutCalls(client, connection.findTokenSubject());
      ClusterLayouts recorded = directory.getLayouts();
      ClusterLayouts layouts = calls.readLayouts(directory);
      if (layouts.current().id().equals(recorded.findSuccessorId())
          && request.matchesSuccessor(recorded, directory.getPath())) {
        recordResult(directory, layouts, isDryRun, "The change is complete.");
        return;
      }
      if (layouts.successor() == null) {
        layouts = layouts.withSuccessor(request.planSuccessor(layouts.current(), client, output));
        if (layouts.successor() == null) {
          recordResult(directory, layouts, isDryRun, "The cluster already has this layout.");
          return;
        }
        LayoutReport.printChange(layouts, output);
        SpaceCheck.checkChange(layouts, calls.readProgress(layouts.current().topology().nodes()));
        if (!isDryRun) {
          request.createRecord(layouts.successor().id()).writeRecord(directory.getPath());
        }
      } else if (request.matchesSuccessor(layouts, directory.getPath())) {
        output.println("This change is already in progress.");
        LayoutReport.printChange(layouts, output);
      } else {
        throw RequestException.createInvalid(
            "another change is in progress; see 'skyway layout status', and repeat its command or run 'skyway layout abort'");
      }
      if (isDryRun) {
        output.println("Dry run: nothing was changed.");
        return;
      }
      if (!Objects.equals(layouts.findSuccessorId(), recorded.findSuccessorId())) {
        ClusterEditor.recordSuccessor(directory, layouts);
      }
      new ChangeDriver(calls, layouts, directory.getPath(), output).driveChange();
      recordResult(directory, layouts.completeChange(), false, "The change is complete.");
    }
  }

  @Command(
      name = "abort",
      description = "Abandons a change whose handover is not decided yet, and deletes its copies.")
  void abortChange(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    ClusterDirectory directory = connection.openClusterDirectory();
    try (SkywayClient client = openClient(connection)) {
      LayoutCalls calls = new LayoutCalls(client, connection.findTokenSubject());
      ClusterLayouts layouts = calls.readLayouts(directory);
      UUID successorId = layouts.findSuccessorId();
      if (successorId == null) {
        recordResult(directory, layouts, false, "No change is in progress.");
        return;
      }
      new ChangeDriver(calls, layouts, directory.getPath(), spec.commandLine().getOut())
          .driveAbort();
      recordResult(
          directory,
          layouts.abandonSuccessors(Set.of(successorId)),
          false,
          "The change is aborted.");
    }
  }

  @Command(name = "status", description = "Prints the layout, and each node's part in a change.")
  void printStatus(@Mixin ConnectionOptions connection) throws IOException {
    ClusterDirectory directory = connection.openClusterDirectory();
    try (SkywayClient client = connection.openClient()) {
      LayoutCalls calls = new LayoutCalls(client, connection.findTokenSubject());
      ClusterLayouts layouts = calls.readLayouts(directory);
      LayoutReport.printStatus(
          layouts, calls.readProgress(layouts.listNodes()), spec.commandLine().getOut());
    }
  }

  private static SkywayClient openClient(ConnectionOptions connection) throws IOException {
    connection.requireScope(Scope.CONFIGURATION, "a layout change");
    return connection.openClient();
  }

  private void recordResult(
      ClusterDirectory directory, ClusterLayouts layouts, boolean isDryRun, String result)
      throws IOException {
    if (!isDryRun && !layouts.createSummary().equals(directory.getLayouts().createSummary())) {
      directory.writeLayouts(layouts);
    }
    spec.commandLine().getOut().println(result);
  }
}
