package com.nightjar.skyway.cli.layout;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.client.ConfigurationPages;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.HandoverAnnouncement;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of a layout change. Those for single nodes run in parallel, with one attempt. */
final class LayoutCalls {
  /** Exceeds the lead of the positions in a log over the decided position. */
  private static final Duration LOG_LEAD = Duration.ofMillis(1200);

  private final SkywayClient client;
  private final String operator;

  /** {@code operator} is the subject of the token, if there is one. */
  LayoutCalls(SkywayClient client, @Nullable String operator) {
    this.operator = Objects.requireNonNullElse(operator, "administrator");
    this.client = client;
  }

  static boolean isTransient(RequestException error) {
    return switch (error.getCode()) {
      case UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN -> true;
      default -> false;
    };
  }

  /** Returns what {@code directory} and the answering nodes together know. */
  ClusterLayouts readLayouts(ClusterDirectory directory) {
    ClusterLayouts layouts = client.readJson(LayoutStep.PATH, ClusterLayouts.class);
    if (!layouts.clusterId().equals(directory.getClusterId())) {
      throw RequestException.createInvalid(
          "the nodes belong to cluster %s, but %s to cluster %s",
          layouts.clusterId(), directory.getPath(), directory.getClusterId());
    }
    List<Topology.Node> nodes = layouts.listNodes();
    Map<String, LayoutProgress> progressByNode = readProgress(nodes);
    for (Topology.Node node : nodes) {
      LayoutProgress progress = progressByNode.get(node.name());
      if (progress != null && layouts.createSummary().isBehind(progress.layouts())) {
        layouts =
            layouts.mergeLayouts(
                client.callNode(node, LayoutStep.PATH, null, ClusterLayouts.class));
      }
    }
    return directory.applyAddresses(layouts.mergeLayouts(directory.getLayouts()));
  }

  /**
   * Returns the successors of {@code directory} and the nodes, which rival commands make differ.
   */
  Set<UUID> readSuccessorIds(ClusterLayouts layouts, ClusterDirectory directory) {
    return Stream.concat(
            Stream.of(layouts.createSummary(), directory.getLayouts().createSummary()),
            readProgress(layouts.listNodes()).values().stream().map(LayoutProgress::layouts))
        .filter(summary ->
            summary.clusterId().equals(layouts.clusterId())
                && summary.generation() == layouts.current().generation())
        .flatMap(summary -> Stream.ofNullable(summary.successorId()))
        .collect(Collectors.toSet());
  }

  /** Returns the reports of those {@code nodes} that answer, by name. */
  Map<String, LayoutProgress> readProgress(List<Topology.Node> nodes) {
    Map<String, LayoutProgress> progressByNode =
        callNodes(
            nodes,
            node ->
                client.callNode(node, LayoutStep.PATH + "/progress", null, LayoutProgress.class),
            LayoutCalls::isTransient);
    progressByNode.entrySet().removeIf(entry -> !entry.getKey().equals(entry.getValue().node()));
    return progressByNode;
  }

  /** Returns a position that all shards have decided, beyond the logs of the stopped nodes. */
  long readPreparationPosition(Topology topology) throws InterruptedException {
    Thread.sleep(LOG_LEAD);
    long[] positionsByShard = new long[topology.getShardCount()];
    readProgress(topology.nodes())
        .forEach((name, progress) -> {
          int shard = topology.getShard(topology.findNodeIndex(name));
          positionsByShard[shard] = Math.max(positionsByShard[shard], progress.decidedPosition());
        });
    return LongStream.of(positionsByShard).min().orElseThrow();
  }

  /** Returns whether a latest read shows a handover of the current generation. */
  boolean isHandoverDecided(ClusterLayouts layouts) {
    Configuration configuration = client.readConfigurationWithoutCells().toConfiguration();
    return LayoutEdit.findHandover(configuration, layouts.current().id().toString()) != null;
  }

  /** Returns whether {@code node}, which has completed a change, completed a different one. */
  boolean isSuccessorAbandoned(ClusterLayouts layouts, Topology.Node node) {
    return LayoutEdit.isAbandoned(
        new ConfigurationPages(
                "/v1/configuration?consistency=latest",
                target -> client.callNode(node, target, null, ConfigurationAnswer.class))
            .readWithoutCells()
            .toConfiguration(),
        layouts.current().id().toString(),
        String.valueOf(layouts.findSuccessorId()));
  }

  void sendSteps(List<Topology.Node> nodes, Function<Topology.Node, LayoutStep> createStep) {
    callNodes(nodes, node -> sendStep(node, createStep.apply(node)), LayoutCalls::isTransient);
  }

  /**
   * Returns the names of the nodes that accept. Others may have restarted, or their group started.
   */
  Set<String> sendStatements(
      List<Topology.Node> nodes, Function<Topology.Node, LayoutStep> createStep) {
    return callNodes(
            nodes,
            node -> sendStep(node, createStep.apply(node)),
            error -> isTransient(error) || error.getCode() == ErrorCode.INVALID_REQUEST)
        .keySet();
  }

  /**
   * Makes {@code current} hand over to the layout {@code id} or abandon it. It returns false if the
   * opposite was decided first.
   */
  boolean decideChange(Layout current, UUID id, boolean isAbandonment) {
    String predecessorId = current.id().toString();
    String successorId = id.toString();
    while (true) {
      Configuration configuration = client.readConfigurationWithoutCells().toConfiguration();
      if (LayoutEdit.isAbandoned(configuration, predecessorId, successorId)) {
        return isAbandonment;
      }
      if (LayoutEdit.findHandover(configuration, predecessorId) != null) {
        return !isAbandonment;
      }
      LayoutEdit edit = new LayoutEdit(predecessorId, successorId, isAbandonment);
      if (submitEdit(configuration, edit)) {
        return true;
      }
    }
  }

  /** Announces the handover unless that is done, and returns whether it may be submitted now. */
  boolean announceHandover(ClusterLayouts layouts, long decidedPosition) {
    HandoverAnnouncement announcement =
        new HandoverAnnouncement(
            layouts.current().id().toString(), String.valueOf(layouts.findSuccessorId()));
    Configuration configuration = client.readConfigurationWithoutCells().toConfiguration();
    if (LayoutEdit.findHandover(configuration, announcement.predecessorId()) != null
        || LayoutEdit.isAbandoned(
            configuration, announcement.predecessorId(), announcement.successorId())) {
      return true;
    }
    if (!announcement.isOpen(configuration)) {
      submitEdit(configuration, announcement);
    }
    return announcement.allowsHandover(configuration, decidedPosition);
  }

  /** Returns whether {@code edit} is admitted. */
  private boolean submitEdit(Configuration base, ConfigurationEdit edit) {
    Plan plan = new ConfigurationChange(base.getVersion(), edit).toPlan(operator, "layout");
    return client.submitPlan(plan).status() == PlanStatus.ADMITTED;
  }

  private JsonNode sendStep(Topology.Node node, LayoutStep step) {
    return client.callNode(
        node, LayoutStep.PATH, ResponseJson.formatResponse(step), JsonNode.class);
  }

  /** Returns the answers by node name. */
  static <T> Map<String, T> callNodes(
      List<Topology.Node> nodes,
      Function<Topology.Node, T> call,
      Predicate<RequestException> isIgnored) {
    Map<String, T> answers = new ConcurrentSkipListMap<>();
    CompletableFuture.allOf(
            nodes.stream()
                .map(node ->
                    CompletableFuture.runAsync(
                        () -> {
                          try {
                            answers.put(node.name(), call.apply(node));
                          } catch (RequestException error) {
                            if (!isIgnored.test(error)) {
                              throw new RequestException(
                                  error.getCode(), node.name() + ": " + error.getMessage());
                            }
                          }
                        },
                        Thread::startVirtualThread))
                .toArray(CompletableFuture[]::new))
        .join();
    return answers;
  }
}
