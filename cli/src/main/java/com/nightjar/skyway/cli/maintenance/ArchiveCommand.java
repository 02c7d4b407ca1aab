package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Moves old plans from a running cluster to a file. */
@Command(
    name = "archive",
    description = {
      "Writes old plans to a file, verifies it, and then frees their disk space on every node.",
      "After a failure, run it again with the same directory."
    })
public final class ArchiveCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--older-than-days",
      required = true,
      paramLabel = "N",
      description =
          "Archives plans that were filed, and whose flights ended, at least this long ago.")
  private int ageDays;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Gets the new archive files.")
  private Path directory;

  @Option(names = "--dry-run", description = "Prints what would be archived, and changes nothing.")
  private boolean isDryRun;

  @Option(
      names = "--wait-minutes",
      defaultValue = "120",
      paramLabel = "N",
      description = "How long to wait for the nodes to free the space. Default: ${DEFAULT-VALUE}.")
  private int waitMinutes;

  /**
   * A node writes a file's stubs, of about 70 bytes each, before it frees any space, so they must
   * fit in its reserve of 1 GiB. Only tests set the option.
   */
  @Option(names = "--max-file-plans", defaultValue = "5000000", hidden = true)
  private long maxFilePlanCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    UsageException.requireRange("--older-than-days", ageDays, 1, 10_000);
    connection.requireScope(Scope.CONFIGURATION, "archiving");
    connection.requireReadingAll();
    ClientConfig config = connection.createConfig().withSessionFile(null);
    try (SkywayClient client = SkywayClient.connect(config)) {
      Archiver archiver = createArchiver(client, config);
      if (isDryRun) {
        archiver.reportDryRun();
        return 0;
      }
      DurableFiles.createDirectory(directory);
      try (FileChannel lockFile =
          FileChannel.open(
              directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        if (lockFile.tryLock() == null) {
          throw new IOException("another 'skyway archive' is using " + directory);
        }
        do {
          Archiver.Result result = archiver.archivePlans();
          waitUntilFreed(client, result.through());
          if (!result.mayEndEarly()) {
            break;
          }
          archiver = createArchiver(client, config);
        } while (archiver.hasOldPlans());
      }
    }
    return 0;
  }

  private Archiver createArchiver(SkywayClient client, ClientConfig config) throws IOException {
    return new Archiver(
        client,
        config,
        Objects.requireNonNullElse(connection.findTokenSubject(), "authority"),
        directory,
        Duration.ofDays(ageDays),
        maxFilePlanCount,
        spec.commandLine().getOut());
  }

  private void waitUntilFreed(SkywayClient client, long through)
      throws IOException, InterruptedException {
    List<Topology.Node> nodes = new ArrayList<>(client.getCluster().topology().nodes());
    Instant deadline = Instant.now().plus(Duration.ofMinutes(waitMinutes));
    while (through > Positions.ORIGIN && !nodes.isEmpty()) {
      Thread.sleep(POLL_INTERVAL);
      nodes.removeIf(node -> reportNode(client, node, through));
      if (!nodes.isEmpty() && Instant.now().isAfter(deadline)) {
        throw new IOException(
            "the plans are archived, but %s have not freed their space yet; see their logs"
                .formatted(nodes.stream().map(Topology.Node::name).toList()));
      }
    }
  }

  /** Returns false, and prints nothing, while the node is still freeing space. */
  private boolean reportNode(SkywayClient client, Topology.Node node, long through) {
    PrintWriter output = spec.commandLine().getOut();
    try {
      String freedThrough = client.readNodeStatus(node).path("freed_through").asText();
      if (Positions.parsePosition("freed_through", freedThrough) < through) {
        return false;
      }
      output.printf("%s has freed the space.%n", node.name());
    } catch (RequestException error) {
      output.printf(
          "%s does not answer, and will free the space when it runs: %s%n",
          node.name(), error.getMessage());
    }
    return true;
  }
}
