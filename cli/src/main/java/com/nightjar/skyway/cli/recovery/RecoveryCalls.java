package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryAnswer.LayoutRecovery;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Calls {@code /v1/recovery} on many nodes at once. */
final class RecoveryCalls {
  private static final Duration EFFECT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final SkywayClient client;
  private final PrintWriter errors;

  RecoveryCalls(SkywayClient client, PrintWriter errors) {
    this.client = client;
    this.errors = errors;
  }

  List<GroupRecovery> readGroups() {
    Topology topology = client.getCluster().topology();
    return createGroups(topology, readNodes(topology.nodes()), "");
  }

  /** Returns the groups of both layouts of a change, except those of a successor that never ran. */
  List<GroupRecovery> readGroupsOfAllLayouts() {
    Topology topology = client.getCluster().topology();
    List<NodeRecovery> answers = new ArrayList<>(readNodes(topology.nodes()));
    Set<String> calledNames =
        topology.nodes().stream()
            .map(Topology.Node::name)
            .collect(Collectors.toCollection(HashSet::new));
    answers.addAll(
        readNodes(
            findLatestLayouts(answers).stream()
                .flatMap(layout -> layout.topology().nodes().stream())
                .filter(node -> calledNames.add(node.name()))
                .toList()));
    List<LayoutRecovery> layouts = findLatestLayouts(answers);
    if (layouts.isEmpty()) {
      return createGroups(topology, answers, "");
    }
    List<GroupRecovery> groups = new ArrayList<>();
    for (LayoutRecovery layout : layouts) {
      boolean isSuccessor = !groups.isEmpty();
      createGroups(
              layout.topology(),
              answers.stream()
                  .flatMap(answer -> answer.selectLayout(layout.id()).stream())
                  .toList(),
              layouts.size() == 1 ? "" : " of generation " + layout.generation())
          .stream()
          .filter(group -> !isSuccessor || !group.listNodes(RecoveryAnswer::hasRun).isEmpty())
          .forEach(groups::add);
    }
    return groups;
  }

  private static List<LayoutRecovery> findLatestLayouts(List<NodeRecovery> answers) {
    return answers.stream()
        .map(NodeRecovery::listLayouts)
        .filter(layouts -> !layouts.isEmpty())
        .max(
            Comparator.<List<LayoutRecovery>>comparingInt(
                    layouts -> layouts.getFirst().generation())
                .thenComparingInt(List::size))
        .orElse(List.of());
  }

  private static List<GroupRecovery> createGroups(
      Topology topology, List<NodeRecovery> answers, String nameSuffix) {
    List<GroupRecovery> groups = new ArrayList<>();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      groups.add(
          new GroupRecovery("shard " + shard + nameSuffix, new ArrayList<>(), new ArrayList<>()));
    }
    // A node's shard can differ between layouts.
    for (Topology.Node node : topology.nodes()) {
      GroupRecovery group = groups.get(node.shard());
      answers.stream()
          .filter(answer -> answer.node().name().equals(node.name()))
          .findFirst()
          .ifPresentOrElse(group.answers()::add, () -> group.missingNodes().add(node));
    }
    return groups;
  }

  /** Returns the nodes that took their statement, and prints why the others did not. */
  List<NodeRecovery> sendStatements(
      List<NodeRecovery> nodes, Function<RecoveryAnswer, RecoveryStatement> createStatement) {
    return callNodes(
        nodes,
        answer -> {
          try {
            client.submitStatement(answer.node(), createStatement.apply(answer.state()));
            return Optional.of(answer);
          } catch (RequestException error) {
            errors.println(answer.node().name() + ": " + error.getMessage());
            return Optional.empty();
          }
        });
  }

  /** Returns whether all {@code nodes} reach {@code condition}, and prints those that do not. */
  boolean waitUntil(List<NodeRecovery> nodes, Predicate<RecoveryAnswer> condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + EFFECT_TIMEOUT.toNanos();
    List<NodeRecovery> pending = new ArrayList<>(nodes);
    while (!pending.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
      for (NodeRecovery answer : readNodes(listDistinctNodes(pending))) {
        // A predecessor that has resumed is soon deleted.
        pending.removeIf(recipient ->
            recipient.node().equals(answer.node())
                && answer.selectLayout(recipient.layoutId()).stream()
                    .map(NodeRecovery::state)
                    .allMatch(condition));
      }
    }
    for (Topology.Node node : listDistinctNodes(pending)) {
      errors.printf(
          "%s: no effect after %s s; 'skyway cluster status' shows what it waits for%n",
          node.name(), EFFECT_TIMEOUT.toSeconds());
    }
    return pending.isEmpty();
  }

  private static List<Topology.Node> listDistinctNodes(List<NodeRecovery> answers) {
    return answers.stream().map(NodeRecovery::node).distinct().toList();
  }

  /** Leaves out the nodes that cannot be reached. */
  private List<NodeRecovery> readNodes(List<Topology.Node> nodes) {
    return callNodes(
        nodes,
        node -> {
          try {
            return Optional.of(new NodeRecovery(node, null, client.readRecovery(node)));
          } catch (RequestException error) {
            if (error.getCode() != ErrorCode.UNAVAILABLE) {
              throw error;
            }
            return Optional.empty();
          }
        });
  }

  private <T> List<NodeRecovery> callNodes(
      List<T> nodes, Function<T, Optional<NodeRecovery>> call) {
    List<CompletableFuture<Optional<NodeRecovery>>> futures =
        nodes.stream().map(node -> client.callAsync(() -> call.apply(node))).toList();
    return futures.stream().flatMap(future -> future.join().stream()).toList();
  }
}
