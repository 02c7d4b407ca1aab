package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.ViolationsAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and steps of every command that changes the configuration. It is a picocli mixin. */
public final class ChangeOptions {
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final long ADOPTION_TIMEOUT_MILLIS = 3000;
  private static final long POLL_INTERVAL_MILLIS = 50;

  /**
   * Derives an edit from the present configuration, whose changes of capacities lack their cells.
   */
  public interface EditFactory {
    /** Returns null if the configuration is already as requested. */
    @Nullable ConfigurationEdit createEdit(Configuration configuration) throws IOException;
  }

  /**
   * The outcome of a change.
   *
   * @param version the version after it, or the one that a dry run would create
   * @param id null if nothing was saved
   * @param violations the plans that a refused rule change conflicts with
   */
  public record Report(
      Outcome outcome, long version, @Nullable PlanId id, @Nullable ViolationsAnswer violations) {}

  /** What became of a change. */
  public enum Outcome {
    APPLIED,
    UNCHANGED,
    WOULD_APPLY,
    REFUSED,
    /** The nodes have stored it outside the configuration, whose version may be unknown. */
    PROVISIONAL,
    /** Another change has taken the base version. */
    SUPERSEDED,
    /** The change may still be applied. */
    UNDECIDED
  }

  @Option(names = "--dry-run", description = "Report what would happen, and change nothing.")
  private boolean isDryRun;

  @Option(
      names = "--base-version",
      paramLabel = "N",
      description = "Change only this version of the configuration. Default: the latest.")
  private @Nullable Long baseVersion;

  @Option(names = "--reason", paramLabel = "TEXT", description = "A note for the history.")
  private @Nullable String reason;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  public ConnectionOptions getConnection() {
    return connection;
  }

  public boolean isDryRun() {
    return isDryRun;
  }

  Output getOutput() {
    return output;
  }

  /** Connects, makes the change, prints its outcome and returns the exit code. */
  public int runChange(EditFactory factory) throws IOException {
    try (SkywayClient client = connection.openClient()) {
      return printReport(submitChange(client, getOperator(), factory));
    }
  }

  /** Returns who files the change. */
  public String getOperator() {
    return Objects.requireNonNullElse(connection.findTokenSubject(), "authority");
  }

  /** Makes the change. If another one takes its base version first, it derives the edit again. */
  public Report submitChange(SkywayClient client, String operator, EditFactory factory)
      throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      Configuration configuration = client.readConfigurationWithoutCells().toConfiguration();
      long version = configuration.getVersion();
      ConfigurationEdit edit = factory.createEdit(configuration);
      if (edit == null) {
        return new Report(Outcome.UNCHANGED, version, null, null);
      }
      if (attemptCount > MAX_ATTEMPT_COUNT || (baseVersion != null && baseVersion != version)) {
        return new Report(Outcome.SUPERSEDED, version, null, null);
      }
      // An equal reference would repeat the verdict of an earlier, refused change.
      String reference =
          References.appendSuffix(
              Objects.requireNonNullElse(reason, command.commandLine().getCommandName()),
              " (" + Instant.now().truncatedTo(ChronoUnit.MILLIS) + ")");
      Report report =
          sendChange(
              client, new ConfigurationChange(version, edit).toPlan(operator, reference), version);
      if (report.outcome() == Outcome.APPLIED) {
        // A command's next change continues from this one.
        baseVersion = baseVersion == null ? null : report.version();
        awaitNodes(client, report.version());
      }
      if (report.outcome() != Outcome.SUPERSEDED) {
        return report;
      }
    }
  }

  /** Prints the outcome, and returns the exit code. */
  public int printReport(Report report) {
    long version = report.version();
    return printReport(
        report,
        switch (report.outcome()) {
          case APPLIED -> "applied: the configuration is now version " + version;
          case UNCHANGED -> "unchanged: version " + version + " already has this setting";
          case PROVISIONAL -> "applied provisionally";
          case WOULD_APPLY -> "dry run: the change would create version " + version;
          case REFUSED -> "refused: active plans would break the new rules";
          case SUPERSEDED -> "refused: the configuration has changed to version " + version;
          case UNDECIDED ->
              "undecided: the change may still apply; it is safe to run the command again";
        });
  }

  /** Prints the outcome with {@code summary} as its first line, and returns the exit code. */
  int printReport(Report report, String summary) {
    List<String> lines = new ArrayList<>(List.of(summary));
    ViolationsAnswer violations = report.violations();
    if (violations != null && !violations.ids().isEmpty()) {
      violations.ids().forEach(id -> lines.add("  conflicts with " + id));
      if (!violations.complete()) {
        lines.add("  and with more plans");
      }
      lines.add(
          violations.earliestStart() == null
              ? "withdraw them; a later start does not help, because one has no end"
              : "withdraw them, or start after them with --after-conflicts or --start "
                  + violations.earliestStart());
    }
    output.printResponse(report, lines);
    return switch (report.outcome()) {
      case APPLIED, PROVISIONAL, UNCHANGED, WOULD_APPLY -> CommandLine.ExitCode.OK;
      case REFUSED, SUPERSEDED -> Output.EXIT_NOT_ADMITTED;
      case UNDECIDED -> Output.EXIT_UNDECIDED;
    };
  }

  /** Reports the nodes that do not have {@code version} soon. They adopt it when they catch up. */
  private void awaitNodes(SkywayClient client, long version) {
    Map<String, CompletableFuture<Boolean>> adoptionByNode = new TreeMap<>();
    for (Topology.Node node : client.getCluster().topology().nodes()) {
      CompletableFuture<Boolean> adoption =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, ADOPTION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      Thread.startVirtualThread(() -> pollVersion(client, node, version, adoption));
      adoptionByNode.put(node.name(), adoption);
    }
    adoptionByNode.values().removeIf(CompletableFuture::join);
    printProgress(
        adoptionByNode.isEmpty()
            ? "all nodes have configuration version " + version
            : "these nodes have not confirmed configuration version %d yet: %s"
                .formatted(version, adoptionByNode.keySet()));
  }

  private static void pollVersion(
      SkywayClient client, Topology.Node node, long version, CompletableFuture<Boolean> adoption) {
    try {
      while (!adoption.isDone()
          && client.readNodeStatus(node).path("configuration_version").asLong() < version) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
      adoption.complete(true);
    } catch (RequestException | InterruptedException _) {
      adoption.complete(false);
    }
  }

  void printProgress(String message) {
    Output.printWarning(command.commandLine().getCommandSpec(), message);
  }

  private Report sendChange(SkywayClient client, Plan plan, long version) {
    if (isDryRun) {
      ConflictAnswer conflict = client.checkPlan(plan).conflict();
      return conflict == null
          ? new Report(Outcome.WOULD_APPLY, version + 1, null, null)
          : createRefusal(client, plan, version, conflict);
    }
    PlanId id = client.computePlanId(plan);
    printProgress(
        "changing configuration version %d, which needs a vote from every partition"
            .formatted(version));
    SubmitAnswer answer;
    try {
      answer = client.submitPlan(plan);
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        throw error;
      }
      printProgress(error.getMessage());
      return new Report(Outcome.UNDECIDED, version, id, null);
    }
    if (answer.conflict() != null) {
      return createRefusal(client, plan, version, answer.conflict());
    }
    return answer.status() == PlanStatus.ADMITTED
        ? new Report(Outcome.APPLIED, version + 1, id, null)
        : new Report(Outcome.UNDECIDED, version, id, null);
  }

  private static Report createRefusal(
      SkywayClient client, Plan plan, long version, ConflictAnswer conflict) {
    return conflict.rule() == Rule.TARGET_INACTIVE
        ? new Report(Outcome.SUPERSEDED, version, null, null)
        : new Report(Outcome.REFUSED, version, null, client.listViolations(plan));
  }
}
