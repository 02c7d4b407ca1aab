package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Repairs only a majority of each shard group, and requires verdicts from each of its nodes. */
final class ProgressChecker {
  /** For this long a group may recover by itself before an operator acts on a known issue. */
  private static final long OPERATOR_DELAY_MICROS = 5_000_000;

  /** Less than the silence of 1 s that a new suspension requires. */
  private static final long SUSPENSION_NOTICE_MICROS = 500_000;

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final ProbePlans probes;
  private final MajorityClockErrors clocks;

  private final Map<SimulatedNode, SimulatedProcess> leavingProcessByNode;
  private final RecoveryExemptions exemptions;
  private final Set<SimulatedMachine> repairedMachines = new LinkedHashSet<>();
  private final Map<String, Long> counters = new TreeMap<>();

  /** Must precede the faults, because it observes their reboots and suspensions. */
  ProgressChecker(
      Simulator simulator,
      ProbePlans probes,
      Map<SimulatedNode, SimulatedProcess> leavingProcessByNode) {
    this.simulator = simulator;
    this.probes = probes;
    clocks = new MajorityClockErrors(simulator.getCluster(), probes);

    this.leavingProcessByNode = leavingProcessByNode;
    cluster = simulator.getCluster();
    random = cluster.getRandom();
    exemptions = new RecoveryExemptions(cluster, leavingProcessByNode.keySet());
  }

  /** Message loss and clock errors continue, also within the majorities. */
  void requireMajorityProgress() {
    selectMajorities();
    failOtherMachines();
    repairAndRequireProgress();
  }

  /** Like {@link #requireMajorityProgress()}, but without its random choices. */
  void requireMajorityProgress(List<SimulatedNode> majority) {
    majority.forEach(node -> repairedMachines.add(node.getMachine()));
    repairAndRequireProgress();
  }

  private void repairAndRequireProgress() {
    repairMajorities();
    waitForRecovery();
    requireVerdicts();
    cluster.getNetwork().setFilter((_, _, _) -> false);
    cluster.getNetwork().setConnectedMachines(Set.of());
    cluster.listAllNodes().forEach(SimulatedNode::startNode);
  }

  /** Returns how often each known issue relaxed the check. */
  Map<String, Long> getCounters() {
    return counters;
  }

  /** Prefers intact disks, and in half of the runs the same regions for all shards. */
  private void selectMajorities() {
    boolean isByRegion = random.nextBoolean();
    long regionSeed = random.nextLong();
    for (List<SimulatedNode> group : cluster.listGroups()) {
      List<SimulatedNode> nodes = new ArrayList<>(group);
      Collections.shuffle(nodes, isByRegion ? new SplittableRandom(regionSeed) : random);
      nodes.sort(Comparator.comparing(SimulatedNode::hasDamagedDisk));
      int count = group.size() / 2 + 1;
      if (count + 1 < group.size() && random.nextInt(4) == 0) {
        count = random.nextInt(count + 1, group.size());
      }
      nodes.subList(0, count).forEach(node -> repairedMachines.add(node.getMachine()));
    }
  }

  /** Crashes each other machine, blocks its input, its output or both, or leaves it as it is. */
  private void failOtherMachines() {
    Set<Integer> blockedSenders = new LinkedHashSet<>();
    Set<Integer> blockedReceivers = new LinkedHashSet<>();
    for (SimulatedMachine machine : cluster.getMachines()) {
      if (repairedMachines.contains(machine)) {
        continue;
      }
      if (random.nextInt(4) == 0) {
        machine.crashMachine();
      }
      if (random.nextInt(3) == 0) {
        blockedSenders.add(machine.getIndex());
      }
      if (random.nextInt(3) == 0) {
        blockedReceivers.add(machine.getIndex());
      }
    }
    cluster
        .getNetwork()
        .setFilter((sender, receiver, _) ->
            blockedSenders.contains(sender) || blockedReceivers.contains(receiver));
  }

  private void repairMajorities() {
    cluster.getNetwork().setConnectedMachines(Set.copyOf(listRepairedIndexes()));
    // A process exits after its SIGTERM, also outside the majorities.
    for (SimulatedNode node : cluster.listAllNodes()) {
      if (node.getProcess() instanceof SimulatedProcess process
          && process.equals(leavingProcessByNode.get(node))) {
        node.crashNode();
      }
    }
    listRepairedNodes().forEach(SimulatedNode::startNode);
  }

  /** Calls {@link #resolveKnownIssues} at most once per group, before the first probe. */
  private void waitForRecovery() {
    long noticeDeadlineMicros = cluster.getLoop().getNowMicros() + SUSPENSION_NOTICE_MICROS;
    if (!waitUntilAllVote(OPERATOR_DELAY_MICROS)) {
      cluster.listGroups().forEach(this::resolveKnownIssues);
    } else if (listRepairedNodes().stream().anyMatch(exemptions::mayBeSuspended)
        && cluster.getLoop().getNowMicros() < noticeDeadlineMicros) {
      cluster.getLoop().runFor(noticeDeadlineMicros - cluster.getLoop().getNowMicros());
      resolveEarlierSuspensions();
    }
  }

  /**
   * A node that was suspended for its silence before the repair votes until a frame tells it so. A
   * group is exempt only if no other node of its majority has stopped voting.
   */
  private void resolveEarlierSuspensions() {
    List<SimulatedNode> notifiedNodes =
        listRepairedNodes().stream()
            .filter(node -> !node.isVoting() && exemptions.isSuspended(node))
            .toList();
    if (notifiedNodes.isEmpty()
        || waitUntilAllVote(OPERATOR_DELAY_MICROS - SUSPENSION_NOTICE_MICROS)) {
      return;
    }
    for (List<SimulatedNode> group : cluster.listGroups()) {
      if (selectRepairedNodes(group).stream()
          .allMatch(node -> node.isVoting() || notifiedNodes.contains(node))) {
        resolveKnownIssues(group);
      }
    }
  }

  private boolean waitUntilAllVote(long timeoutMicros) {
    return cluster
        .getLoop()
        .runUntil(
            () -> listRepairedNodes().stream().allMatch(SimulatedNode::isVoting), timeoutMicros);
  }

  /** Does what docs/known-issues.md tells an operator to do, if one of its issues applies. */
  private void resolveKnownIssues(List<SimulatedNode> group) {
    List<SimulatedNode> nodes = selectRepairedNodes(group);
    int faultLimit = (group.size() - 1) / 2;
    long voterCount = nodes.stream().filter(SimulatedNode::isVoting).count();
    boolean hasOnlyNewMachines = exemptions.areWaitingOnNewMachines(nodes, group.size());
    if (hasOnlyNewMachines && voterCount == faultLimit + 1) {
      counters.merge("attested_groups", 1L, Long::sum);
      counters.put("runs_attested_for_new_machine", 1L);
      nodes.forEach(node ->
          node.submitStatement(
              new OperatorStatement.OnlyProcess(node.getRecoveryStatus().incarnation())));
      return;
    }
    boolean hasDiskQuorum =
        nodes.size() > 2 * faultLimit
            && !(hasOnlyNewMachines && nodes.size() == group.size() / 2 + 1)
            && !UnusedDiskOperator.isAttestationRequired(nodes, faultLimit);
    if (hasDiskQuorum || voterCount > faultLimit) {
      return;
    }
    // The known issue majority-waits-for-attestation.
    List<SimulatedNode> intactNodes =
        nodes.stream().filter(node -> !node.hasDamagedDisk()).toList();
    List<SimulatedNode> missingNodes =
        group.stream().filter(node -> !nodes.contains(node)).toList();
    Optional<RecoveryExemptions.Reason> reason = exemptions.findReason(nodes, missingNodes);
    if (reason.isPresent()) {
      counters.merge("attested_groups", 1L, Long::sum);
      counters.put("runs_attested_for_" + reason.get().name().toLowerCase(Locale.ROOT), 1L);
      missingNodes.forEach(SimulatedNode::crashNode);
      if (voterCount == 0) {
        // An attested majority waits if one of its clocks is wrong.
        nodes.forEach(node ->
            node.submitStatement(new OperatorStatement.CurrentTime(cluster.getUnixMicros())));
      }
      for (SimulatedNode node : intactNodes) {
        node.submitStatement(
            new OperatorStatement.CurrentDisk(node.getRecoveryStatus().incarnation()));
      }
    }
  }

  /** Each probe touches every metro. */
  private void requireVerdicts() {
    CellSet cells =
        CellSet.of(
            IntStream.range(0, SmallAirspace.METRO_COUNT)
                .mapToLong(metro ->
                    cluster
                        .getAirspace()
                        .getCell(metro, random.nextInt(SmallAirspace.CELLS_PER_METRO)))
                .toArray());
    simulator.requireOnNodes(
        selectRepairedNodes(cluster.getNodes()),
        "a verdict with the machines " + listRepairedIndexes(),
        node -> {
          if (clocks.correctDistantShards(listRepairedNodes())) {
            counters.put("runs_with_distant_shards", 1L);
          }
          return probes.submitFlight(node, cells, 86_400);
        },
        answer -> answer.verdict() != null);
  }

  private List<SimulatedNode> listRepairedNodes() {
    return selectRepairedNodes(cluster.listAllNodes());
  }

  private List<SimulatedNode> selectRepairedNodes(List<SimulatedNode> nodes) {
    return nodes.stream().filter(node -> repairedMachines.contains(node.getMachine())).toList();
  }

  private List<Integer> listRepairedIndexes() {
    return repairedMachines.stream().map(SimulatedMachine::getIndex).sorted().toList();
  }
}
