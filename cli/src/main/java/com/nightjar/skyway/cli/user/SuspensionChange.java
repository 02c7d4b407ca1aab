package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SuspensionJson;
import com.nightjar.skyway.client.ConfigurationPages;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Suspends or resumes an operator in the configuration, or provisionally while a shard is down. */
final class SuspensionChange {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  private final SkywayClient client;
  private final ChangeOptions change;
  private final String operator;

  SuspensionChange(SkywayClient client, ChangeOptions change, String operator) {
    this.client = client;
    this.change = change;
    this.operator = operator;
  }

  /** Returns the exit code. */
  int suspendOperator(ChangeOptions.EditFactory factory) throws IOException {
    ChangeOptions.Report report;
    try {
      report = change.submitChange(client, change.getOperator(), factory);
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.UNAVAILABLE || change.isDryRun()) {
        throw error;
      }
      change.printProgress(String.valueOf(error.getMessage()));
      return suspendProvisionally();
    }
    if (report.outcome() == ChangeOptions.Outcome.UNDECIDED) {
      return suspendProvisionally();
    }
    if (report.outcome() != ChangeOptions.Outcome.SUPERSEDED) {
      var _ = endProvisionalSuspension();
    }
    return change.printReport(report);
  }

  /** Returns the exit code. */
  int resumeOperator(ChangeOptions.EditFactory factory) throws IOException {
    if (!endProvisionalSuspension()) {
      return change.printReport(change.submitChange(client, change.getOperator(), factory));
    }
    if (findCurrentConfiguration() instanceof Configuration current
        && factory.createEdit(current) == null) {
      return change.printReport(
          new ChangeOptions.Report(ChangeOptions.Outcome.PROVISIONAL, 0, null, null),
          "applied: the provisional suspension has ended");
    }
    try {
      return change.printReport(change.submitChange(client, change.getOperator(), factory));
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.UNAVAILABLE) {
        throw error;
      }
      return change.printReport(
          new ChangeOptions.Report(ChangeOptions.Outcome.UNDECIDED, 0, null, null),
          "undecided: the provisional suspension has ended, but one in the configuration may apply; repeat the command once every shard serves");
    }
  }

  /**
   * Returns a node's configuration once it has passed the present time, which it cannot while an
   * earlier suspension is undecided. A latest read would need every shard.
   */
  private @Nullable Configuration findCurrentConfiguration() {
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, client.readServiceTime());
    CompletableFuture<@Nullable Configuration> result = new CompletableFuture<>();
    for (Topology.Node node : listNodes()) {
      Thread.startVirtualThread(() -> pollConfiguration(node, nowMicros, result));
    }
    return result.completeOnTimeout(null, POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private void pollConfiguration(
      Topology.Node node, long minMicros, CompletableFuture<@Nullable Configuration> result) {
    try {
      // Positions can lead the service time, so they must also be seen to advance.
      long firstThrough = Long.MAX_VALUE;
      while (!result.isDone()) {
        ConfigurationAnswer answer = readLocalConfiguration(client, node);
        long through = Positions.parsePosition("through", answer.appliedSet().through());
        firstThrough = Math.min(firstThrough, through);
        if (through > firstThrough && Positions.getMicros(through) >= minMicros) {
          result.complete(answer.toConfiguration());
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    } catch (RequestException _) {
      // Any other node suffices.
    }
  }

  /** Returns what {@code node} knows, without the cells of capacity changes. */
  static ConfigurationAnswer readLocalConfiguration(SkywayClient client, Topology.Node node) {
    return new ConfigurationPages(
            "/v1/configuration?consistency=local",
            target -> client.callNode(node, target, null, ConfigurationAnswer.class))
        .readWithoutCells();
  }

  private int suspendProvisionally() {
    int nodeCount = sendEntry(readEntry(), /* isSuspended= */ true);
    return change.printReport(
        new ChangeOptions.Report(ChangeOptions.Outcome.PROVISIONAL, 0, null, null),
        "applied provisionally on %d of %d nodes, from which the others learn it; repeat the command once every shard serves"
            .formatted(nodeCount, listNodes().size()));
  }

  /** Returns whether there was one. */
  private boolean endProvisionalSuspension() {
    if (change.isDryRun()) {
      return false;
    }
    ProvisionalSuspensions.Entry entry = readEntry();
    return entry.suspended() && sendEntry(entry, /* isSuspended= */ false) > 0;
  }

  private ProvisionalSuspensions.Entry readEntry() {
    return callNodes(null).stream()
        .reduce(ProvisionalSuspensions.NONE, ProvisionalSuspensions::mergeSuspensions)
        .getEntry(operator);
  }

  /** Returns how many nodes have stored the successor of {@code entry}. */
  private int sendEntry(ProvisionalSuspensions.Entry entry, boolean isSuspended) {
    return callNodes(
            ResponseJson.formatResponse(
                new ProvisionalSuspensions.Entry(operator, entry.version() + 1, isSuspended)))
        .size();
  }

  /** Returns the answers of the nodes that respond, of which there is at least one. */
  private List<ProvisionalSuspensions> callNodes(byte @Nullable [] body) {
    List<CompletableFuture<Optional<ProvisionalSuspensions>>> calls =
        listNodes().stream().map(node -> client.callAsync(() -> callNode(node, body))).toList();
    List<ProvisionalSuspensions> answers =
        calls.stream().flatMap(call -> call.join().stream()).toList();
    if (answers.isEmpty()) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "no node answers " + SuspensionJson.PATH);
    }
    return answers;
  }

  private Optional<ProvisionalSuspensions> callNode(Topology.Node node, byte @Nullable [] body) {
    try {
      return Optional.of(
          client.callNode(node, SuspensionJson.PATH, body, ProvisionalSuspensions.class));
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.UNAVAILABLE) {
        throw error;
      }
      return Optional.empty();
    }
  }

  private List<Topology.Node> listNodes() {
    return client.getCluster().topology().nodes();
  }
}
