package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.membership.Stage;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.ClusterEditor;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Takes a cluster through a layout change. Each round derives the next step from the nodes'
 * reports, so the command can start again at any stage.
 */
final class ChangeDriver {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  /** The history that a paced copy gains during the lead time of an announcement. */
  private static final Duration FINAL_COPY_SPAN = Duration.ofSeconds(12);

  /** What the change waits for. A new {@code stage} is printed at once, a new detail not. */
  private record Wait(String stage, String detail) {}

  private final LayoutCalls calls;
  private final ClusterDirectory directory;
  private final FounderSelector founders;
  private final NodeAvailability availability;
  private final PrintWriter output;

  /** Each round gives them the directory's addresses, since a node may move meanwhile. */
  private ClusterLayouts layouts;

  private Layout successor;

  /** The reports of the nodes that have answered in this round. */
  private Map<String, LayoutProgress> progressByNode = Map.of();

  ChangeDriver(
      LayoutCalls calls, ClusterLayouts layouts, ClusterDirectory directory, PrintWriter output) {
    this.calls = calls;
    this.directory = directory;
    this.layouts = layouts;
    this.successor = Objects.requireNonNull(layouts.successor());
    this.founders = new FounderSelector(directory.getPath(), successor.id());
    this.availability = new NodeAvailability(layouts);
    this.output = output;
  }

  /** Returns once every available node has deleted the predecessor. */
  void driveChange() throws IOException, InterruptedException {
    repeatStep(this::advanceChange);
    LayoutReport.printNames(
        "nodes that are down or cut off, and copy the plans once they run and reach their peers",
        successor.topology().nodes().stream()
            .map(Topology.Node::name)
            .filter(name -> !availability.isAvailable(name))
            .toList(),
        output);
  }

  /** Returns once every available node has deleted the layouts {@code successorIds}. */
  void driveAbort(Set<UUID> successorIds) throws IOException, InterruptedException {
    for (UUID id : successorIds) {
      if (!calls.decideChange(layouts.current(), id, /* isAbandonment= */ true)) {
        throw RequestException.createInvalid(
            "the handover is decided, so the change cannot be aborted; repeat its command");
      }
    }
    repeatStep(() ->
        waitForNodes(
            "deleting the copies",
            listAvailable(progress -> hasSuccessor(progress, successorIds))));
  }

  private void repeatStep(Supplier<Optional<Wait>> step) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long reportNanos = startNanos;
    Wait reported = new Wait("", "");
    while (true) {
      layouts = layouts.withAddresses(directory.readLatestTopology());
      successor = Objects.requireNonNull(layouts.successor());
      progressByNode = calls.readProgress(layouts.listNodes());
      availability.recordRound(progressByNode, System.nanoTime());
      Wait wait = step.get().orElse(null);
      if (wait == null) {
        return;
      }
      long nowNanos = System.nanoTime();
      if (!wait.stage().equals(reported.stage())
          || (!wait.equals(reported) && nowNanos - reportNanos > REPORT_INTERVAL.toNanos())) {
        output.printf(
            "%6.1f s  %s: %s%n", (nowNanos - startNanos) / 1e9, wait.stage(), wait.detail());
        reported = wait;
        reportNanos = nowNanos;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private Optional<Wait> advanceChange() {
    if (hasResponse(progress -> progress.layouts().abandonedIds().contains(successor.id()))) {
      throw createAbortedError();
    }
    if (hasResponse(
        progress ->
            isComplete(progress) || (isPrepared(progress) && progress.handoverAdmitted()))) {
      return waitForDeletion();
    }
    return abortIfShortOfSpace()
        .or(this::waitForNewNodes)
        .or(this::prepareNodes)
        .or(this::waitUntilHandoverIsPossible)
        .or(this::drainLeavingNodes)
        .or(this::submitHandover);
  }

  /** A copy that has used up a node's space would make its shard refuse plans until an abort. */
  private Optional<Wait> abortIfShortOfSpace() {
    String shortage = SpaceCheck.findShortage(progressByNode.values()).orElse(null);
    try {
      if (shortage == null
          || !calls.decideChange(layouts.current(), successor.id(), /* isAbandonment= */ true)) {
        return Optional.empty();
      }
    } catch (RequestException error) {
      return waitAfterError("aborting, because " + shortage, error);
    }
    throw RequestException.createLimitExceeded("%s, so the change is aborted", shortage);
  }

  /** Once the groups have started, a new node may fail. */
  private Optional<Wait> waitForNewNodes() {
    if (hasResponse(progress -> testReplica(progress, replica -> replica.recovery().hasRun()))) {
      return Optional.empty();
    }
    List<String> names =
        LayoutReport.listOtherNodes(successor, layouts.current()).stream()
            .filter(name -> !progressByNode.containsKey(name))
            .toList();
    return names.stream().anyMatch(availability::isJoinRequired)
        ? waitForNodes("copy the cluster directory to these new nodes, and start them", names)
        : Optional.empty();
  }

  private Optional<Wait> prepareNodes() {
    List<String> names = listRequired(progress -> !isPrepared(progress) || isLoading(progress));
    // A node with an older generation or an aborted successor first learns of that from its peers.
    calls.sendSteps(
        findNodes(
            listAnswering(progress ->
                !isPrepared(progress)
                    && progress.layouts().generation() == layouts.current().generation()
                    && !hasSuccessor(progress, layouts.abandonedIds()))),
        _ ->
            LayoutStep.createPreparation(
                LayoutChange.compareLayouts(layouts.current(), successor)));
    return waitForNodes("preparing", names);
  }

  /** Attests each group that has provably never run. See docs/protocol.md, "First start". */
  private Optional<Wait> startGroups() {
    List<Topology.Node> recipients = new ArrayList<>();
    List<String> missingNames = new ArrayList<>();
    for (int shard = 0; shard < successor.topology().getShardCount(); shard++) {
      List<String> names = listMemberNames(shard);
      List<Topology.Node> members = listRunningMembers(shard);
      if (members.size() <= names.size() / 2
          || hasResponse(progress ->
              names.contains(progress.node())
                  && testReplica(progress, replica -> replica.recovery().hasRun()))) {
        continue;
      }
      Map<String, String> incarnationsByNode =
          members.stream()
              .collect(
                  Collectors.toMap(Topology.Node::name, node -> getRecovery(node).incarnation()));
      Set<String> founderNames = selectFounders(names, incarnationsByNode);
      members.stream().filter(node -> founderNames.contains(node.name())).forEach(recipients::add);
      if (founderNames.isEmpty()) {
        names.stream()
            .filter(name -> !incarnationsByNode.containsKey(name))
            .forEach(missingNames::add);
      }
    }
    if (recipients.isEmpty()) {
      return waitForNodes("a new group may have run with these nodes; start them", missingNames);
    }
    try {
      // This read follows that of the incarnations, so none of them has forgotten a plan.
      if (calls.isHandoverDecided(layouts)) {
        return Optional.of(new Wait("switching", "the handover is decided"));
      }
    } catch (RequestException error) {
      return waitAfterError("reading the configuration", error);
    }
    // A new node has no earlier data that could prove this, if it stopped before its first vote.
    Set<String> markedNames =
        calls.sendStatements(
            recipients,
            node -> LayoutStep.createUnused(successor.id(), getRecovery(node).incarnation()));
    List<String> unmarkedNames =
        recipients.stream()
            .map(Topology.Node::name)
            .filter(name -> !markedNames.contains(name) && !layouts.current().hasNode(name))
            .toList();
    if (!unmarkedNames.isEmpty()) {
      return waitForNodes("preparing", unmarkedNames);
    }
    calls.sendStatements(
        recipients,
        node -> LayoutStep.createStart(successor.id(), getRecovery(node).incarnation()));
    return waitForNodes(
        "starting the new groups", recipients.stream().map(Topology.Node::name).toList());
  }

  /** The selection edits the record of the change, which a second command may share. */
  private Set<String> selectFounders(List<String> names, Map<String, String> incarnationsByNode) {
    try (ClusterEditor _ = ClusterEditor.lockDirectory(directory, output)) {
      return founders.selectFounders(names, incarnationsByNode);
    } catch (IOException error) {
      throw new UncheckedIOException("cannot lock " + directory.getPath(), error);
    }
  }

  /**
   * The announcement's lead time passes during the end of the copy. An earlier announcement would
   * make acknowledgements wait for late watermarks throughout the copy.
   */
  private Optional<Wait> waitUntilHandoverIsPossible() {
    Optional<Wait> wait = startGroups().or(this::waitForCopies).or(this::waitForLayoutFiles);
    if (wait.isPresent() && !isCopyNearlyComplete()) {
      return wait;
    }
    Optional<Wait> announcement = announceHandover();
    return wait.or(() -> announcement);
  }

  private boolean isCopyNearlyComplete() {
    long minMillis = Positions.getMicros(findDecidedPosition()) / 1000 - FINAL_COPY_SPAN.toMillis();
    Predicate<LayoutProgress> isNearlyReady =
        progress ->
            !progress.needsLayoutFile()
                && testReplica(
                    progress, replica -> replica.copiedThrough().toEpochMilli() >= minMillis);
    return successor.hasMajorities(Set.copyOf(listAnswering(isNearlyReady)))
        && listRequired(isNearlyReady.negate()).stream().noneMatch(successor::hasNode);
  }

  private long findDecidedPosition() {
    return progressByNode.values().stream()
        .mapToLong(LayoutProgress::decidedPosition)
        .max()
        .orElse(0);
  }

  private Optional<Wait> waitForLayoutFiles() {
    return waitForNodes(
        "copy layout.json into the read-only cluster directories of these nodes",
        listAnswering(LayoutProgress::needsLayoutFile));
  }

  private Optional<Wait> waitForCopies() {
    Set<String> readyNames =
        Set.copyOf(
            listAnswering(
                progress -> testReplica(progress, replica -> replica.stage() != Stage.COPYING)));
    List<String> otherNames =
        successor.topology().nodes().stream()
            .map(Topology.Node::name)
            .filter(name -> !readyNames.contains(name))
            .toList();
    Optional<String> copyingName =
        otherNames.stream().filter(listRequired(_ -> true)::contains).findFirst();
    if (copyingName.isEmpty()) {
      return waitForNodes(
          "a new shard needs more of these nodes for a majority",
          successor.hasMajorities(readyNames) ? List.of() : otherNames);
    }
    return copyingName.map(name ->
        new Wait(
            "copying",
            "%d of %d nodes are ready; %s %s"
                .formatted(
                    readyNames.size(),
                    successor.topology().nodes().size(),
                    name,
                    LayoutReport.describeProgress(layouts, progressByNode.get(name)))));
  }

  private Optional<Wait> announceHandover() {
    try {
      return calls.announceHandover(layouts, findDecidedPosition())
          ? Optional.empty()
          : Optional.of(new Wait("announcing", "the handover follows within 6 s"));
    } catch (RequestException error) {
      return waitAfterError("announcing", error);
    }
  }

  private Optional<Wait> drainLeavingNodes() {
    // Without a gateway, only the leaving nodes can take requests, the handover among them.
    if (listAvailable(progress -> successor.hasNode(progress.node())).stream()
        .noneMatch(layouts.current()::hasNode)) {
      return Optional.empty();
    }
    List<String> names =
        progressByNode.keySet().stream().filter(name -> !successor.hasNode(name)).toList();
    calls.sendSteps(findNodes(names), _ -> LayoutStep.createDrain(successor.id()));
    return waitForNodes(
        "moving the clients away from", names.stream().filter(availability::isAvailable).toList());
  }

  private Optional<Wait> submitHandover() {
    try {
      if (!calls.decideChange(layouts.current(), successor.id(), /* isAbandonment= */ false)) {
        throw createAbortedError();
      }
      return Optional.of(new Wait("switching", "the handover is decided"));
    } catch (RequestException error) {
      return waitAfterError("repeating the handover", error);
    }
  }

  private static Optional<Wait> waitAfterError(String stage, RequestException error) {
    if (!LayoutCalls.isTransient(error)) {
      throw error;
    }
    return Optional.of(new Wait(stage, String.valueOf(error.getMessage())));
  }

  private Optional<Wait> waitForDeletion() {
    List<String> names = listAvailable(progress -> !isComplete(progress));
    return waitForNodes("syncing the new stores, and deleting the old ones", names)
        .or(this::confirmHandover);
  }

  /** The nodes that the client knows may all have left or failed, so it asks those that answer. */
  private Optional<Wait> confirmHandover() {
    Optional<Wait> wait = Optional.empty();
    for (Topology.Node node : findNodes(listAnswering(this::isComplete))) {
      try {
        if (calls.isSuccessorAbandoned(layouts, node)) {
          throw createAbortedError();
        }
        return Optional.empty();
      } catch (RequestException error) {
        wait = waitAfterError("reading the configuration", error);
      }
    }
    return wait;
  }

  private List<String> listMemberNames(int shard) {
    return successor.topology().nodes().stream()
        .filter(node -> node.shard() == shard)
        .map(Topology.Node::name)
        .toList();
  }

  /** Returns whether a member of the successor has no replica with an incarnation yet. */
  private boolean isLoading(LayoutProgress progress) {
    return successor.hasNode(progress.node())
        && !testReplica(
            progress,
            replica -> HexFormat.fromHexDigitsToLong(replica.recovery().incarnation()) != 0);
  }

  private List<Topology.Node> listRunningMembers(int shard) {
    List<String> names = listAnswering(progress -> !isLoading(progress));
    return successor.topology().nodes().stream()
        .filter(node -> node.shard() == shard && names.contains(node.name()))
        .toList();
  }

  private RecoveryAnswer getRecovery(Topology.Node node) {
    LayoutProgress progress = Objects.requireNonNull(progressByNode.get(node.name()));
    return Objects.requireNonNull(progress.successor()).recovery();
  }

  private boolean isPrepared(LayoutProgress progress) {
    return successor.id().equals(progress.layouts().successorId());
  }

  private static boolean hasSuccessor(LayoutProgress progress, Set<UUID> successorIds) {
    return progress.layouts().successorId() instanceof UUID id && successorIds.contains(id);
  }

  private boolean isComplete(LayoutProgress progress) {
    return progress.layouts().generation() >= successor.generation();
  }

  private boolean testReplica(
      LayoutProgress progress, Predicate<LayoutProgress.Replica> condition) {
    return isPrepared(progress)
        && progress.successor() != null
        && condition.test(progress.successor());
  }

  private boolean hasResponse(Predicate<LayoutProgress> condition) {
    return progressByNode.values().stream().anyMatch(condition);
  }

  private List<String> listAnswering(Predicate<LayoutProgress> condition) {
    return progressByNode.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> listAvailable(Predicate<LayoutProgress> condition) {
    return listAnswering(condition).stream().filter(availability::isAvailable).toList();
  }

  /** Returns the answering nodes with {@code condition} that the handover waits for. */
  private List<String> listRequired(Predicate<LayoutProgress> condition) {
    return listAnswering(condition).stream()
        .filter(name -> availability.isAvailable(name) || availability.isJoinRequired(name))
        .toList();
  }

  private List<Topology.Node> findNodes(List<String> names) {
    return layouts.listNodes().stream().filter(node -> names.contains(node.name())).toList();
  }

  private static Optional<Wait> waitForNodes(String stage, List<String> names) {
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(new Wait(stage, String.join(", ", names)));
  }

  private static RequestException createAbortedError() {
    return RequestException.createInvalid(
        "the change was aborted, or another layout change or an archive came first");
  }
}
