package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.ClusterEditor;
import com.nightjar.skyway.server.security.Scope;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.GeneralSecurityException;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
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
    try (SkywayClient client = openClient(connection)) {
      LayoutCalls calls = new LayoutCalls(client, connection.findTokenSubject());
      if (isDryRun) {
        var _ = beginChange(request, client, calls, directory, null);
        return;
      }
      ClusterLayouts layouts;
      try (ClusterEditor editor = lockDirectory(directory)) {
        layouts = beginChange(request, client, calls, editor.readDirectory(), editor);
      }
      if (layouts != null) {
        new ChangeDriver(calls, layouts, directory, spec.commandLine().getOut()).driveChange();
        recordResult(directory, layouts.completeChange(), "The change is complete.");
      }
    }
  }

  /**
   * Plans and records a successor, unless the requested change has begun.
   *
   * @param editor null in a dry run
   * @return the layouts of the change to drive, or null if nothing is left to do
   */
  private @Nullable ClusterLayouts beginChange(
      ChangeRequest request,
      SkywayClient client,
      LayoutCalls calls,
      ClusterDirectory directory,
      @Nullable ClusterEditor editor)
      throws IOException, GeneralSecurityException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    ClusterLayouts recorded = directory.getLayouts();
    ClusterLayouts layouts = calls.readLayouts(directory);
    boolean isComplete =
        layouts.current().id().equals(recorded.findSuccessorId())
            && request.matchesSuccessor(recorded, directory.getPath());
    boolean isNew = !isComplete && layouts.successor() == null;
    if (isNew) {
      layouts = layouts.withSuccessor(request.planSuccessor(layouts.current(), client, output));
    }
    Layout successor = layouts.successor();
    if (isComplete || successor == null) {
      if (editor != null) {
        editor.mergeLayouts(layouts);
      }
      output.println(
          isComplete ? "The change is complete." : "The cluster already has this layout.");
      return null;
    }
    if (isNew) {
      LayoutReport.printChange(layouts, output);
      SpaceCheck.checkChange(layouts, calls.readProgress(layouts.current().topology().nodes()));
    } else if (request.matchesSuccessor(layouts, directory.getPath())) {
      output.println("This change is already in progress.");
      LayoutReport.printChange(layouts, output);
    } else {
      throw RequestException.createInvalid(
          "another change is in progress; see 'skyway layout status', and repeat its command or run 'skyway layout abort'");
    }
    if (editor == null) {
      output.println("Dry run: nothing was changed.");
      return null;
    }
    if (isNew) {
      request.createRecord(successor.id()).writeRecord(directory.getPath());
    }
    if (!successor.id().equals(recorded.findSuccessorId())) {
      editor.recordSuccessor(layouts);
    }
    return layouts;
  }

  @Command(
      name = "abort",
      description = "Abandons a change whose handover is not decided yet, and deletes its copies.")
  void abortChange(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    ClusterDirectory directory = connection.openClusterDirectory();
    try (SkywayClient client = openClient(connection)) {
      LayoutCalls calls = new LayoutCalls(client, connection.findTokenSubject());
      ClusterLayouts layouts = calls.readLayouts(directory);
      if (layouts.successor() == null) {
        recordResult(directory, layouts, "No change is in progress.");
        return;
      }
      Set<UUID> successorIds = calls.readSuccessorIds(layouts, directory);
      new ChangeDriver(calls, layouts, directory, spec.commandLine().getOut())
          .driveAbort(successorIds);
      recordResult(directory, layouts.abandonSuccessors(successorIds), "The change is aborted.");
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

  private ClusterEditor lockDirectory(ClusterDirectory directory) throws IOException {
    return ClusterEditor.lockDirectory(directory, spec.commandLine().getErr());
  }

  private void recordResult(ClusterDirectory directory, ClusterLayouts layouts, String result)
      throws IOException {
    try (ClusterEditor editor = lockDirectory(directory)) {
      editor.mergeLayouts(layouts);
    }
    spec.commandLine().getOut().println(result);
  }
}
