package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Injects faults, each of which ends by itself. Any number of nodes may crash, stall or be cut off;
 * the only limits are that a majority of each shard group always has intact disks, and that the
 * clocks of a majority are wrong by seconds or by hours. {@link LastingFaultRun} adds minutes.
 */
final class RandomFaults {
  static final long MAX_FAULT_MICROS = 12_000_000;

  private static final long MAX_CPU_COST_FACTOR = 5_000;
  private static final long HOUR_MICROS = 3_600_000_000L;

  private enum Fault {
    CRASH,
    CRASH_REGION,
    CRASH_SHARD_MAJORITY,
    CRASH_ALL,
    EMPTY_DISK,
    OLD_DISK,
    OLD_STORE,
    OLD_LOG,
    THREAD_COUNT_CHANGE,
    HANDOVER,
    PAUSE,
    STALL_THREAD,
    PARTITION,
    ONE_WAY_PARTITION,
    CUT_LINKS,
    LOSSY_NETWORK,
    CLOCK_JUMP,
    LARGE_CLOCK_ERROR,
    MAJORITY_CLOCK_ERROR,
    TIME_SKIP,
    WALL_TIME_SKIP,
    TIME_CONFIRMATION,
    FALSE_REFUSALS,
    SLOW_NODE
  }

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SplittableRandom random;

  /** Each seed enables a subset, because some schedules need the absence of other faults. */
  private final List<Fault> enabledFaults;

  private final Map<SimulatedNode, SimulatedDisk> oldDiskByNode = new HashMap<>();
  private final Map<SimulatedNode, SimulatedProcess> leavingProcessByNode = new HashMap<>();
  private final long maxGapMicros;
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private long stallEndMicros;
  private boolean isStopped;

  RandomFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
    random = cluster.getRandom();
    // Together, these two could make an error of minutes the median.
    Fault excludedFault =
        random.nextBoolean() ? Fault.LARGE_CLOCK_ERROR : Fault.MAJORITY_CLOCK_ERROR;
    enabledFaults =
        Arrays.stream(Fault.values())
            .filter(fault -> fault != excludedFault && random.nextBoolean())
            .toList();
    maxGapMicros = random.nextLong(200_000, 3_000_000);
  }

  /** Schedules faults until {@link #repairAllFaults}. */
  void scheduleFault() {
    if (enabledFaults.isEmpty()) {
      return;
    }
    loop.scheduleTask(
        random.nextLong(maxGapMicros),
        () -> {
          if (!isStopped) {
            injectFault(enabledFaults.get(random.nextInt(enabledFaults.size())));
            scheduleFault();
          }
        });
  }

  /** Ends every fault but the stalls, which end within {@link #MAX_FAULT_MICROS}. */
  void repairAllFaults() {
    isStopped = true;
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
    UnusedDiskOperator.scheduleChecks(cluster);
  }

  /** Injects no more faults, and lets the present ones last until {@link #repairAllFaults}. */
  void holdFaults() {
    isStopped = true;
  }

  /** Returns the process of each node that last got a SIGTERM. */
  Map<SimulatedNode, SimulatedProcess> getLeavingProcessByNode() {
    return leavingProcessByNode;
  }

  void waitForEndOfStalls() {
    loop.runFor(Math.max(0, stallEndMicros - loop.getNowMicros()));
  }

  private void injectFault(Fault fault) {
    SimulatedNode node = cluster.selectRandomNode();
    switch (fault) {
      case CRASH -> crashNode(node);
      case CRASH_REGION ->
          cluster.listAllNodes().stream()
              .filter(other -> getRegion(other) == getRegion(node))
              .forEach(this::crashNode);
      case CRASH_SHARD_MAJORITY -> crashMajority(node);
      case CRASH_ALL -> {
        if (random.nextInt(3) == 0) {
          cluster.listAllNodes().forEach(this::crashNode);
        }
      }
      case EMPTY_DISK -> replaceDisk(node, node.createEmptyDisk());
      case OLD_DISK, OLD_STORE, OLD_LOG -> rollBackDisk(node, fault);
      case THREAD_COUNT_CHANGE -> {
        node.setThreadCount(1 + random.nextInt(cluster.getConfig().partitionsPerShard()));
        crashNode(node);
      }
      case HANDOVER -> handOverStream(node);
      case PAUSE, STALL_THREAD -> stallThreads(node, fault == Fault.PAUSE);
      case SLOW_NODE -> slowWorkers(node);
      case PARTITION, ONE_WAY_PARTITION -> partitionNodes(fault == Fault.ONE_WAY_PARTITION);
      case CUT_LINKS -> cutLinks((_, _) -> random.nextInt(6) == 0);
      case LOSSY_NETWORK -> {
        cluster.getNetwork().setQuality(random.nextDouble(0.2), random.nextDouble(0.3));
        scheduleRepair(() -> cluster.getNetwork().setQuality(0, 0));
      }
      case CLOCK_JUMP -> {
        long boundMicros = random.nextBoolean() ? 50_000 : 3_000_000;
        node.setClockError(random.nextLong(-boundMicros, boundMicros));
        scheduleRepair(() -> node.setClockError(0));
      }
      case LARGE_CLOCK_ERROR -> {
        if (node.getMachine().getNodes().stream()
            .allMatch(member -> isMinorityWith(member, SimulatedNode::hasLargeClockError))) {
          long boundMicros = 512 * HOUR_MICROS >> random.nextInt(16);
          node.setLargeClockError(random.nextLong(-boundMicros, boundMicros));
          // Peers remember a clock for seconds, so the error lasts and the minority stays the same.
          pendingRepairs.add(() -> node.setLargeClockError(0));
        }
      }
      case MAJORITY_CLOCK_ERROR -> setGroupClocksAhead(node);
      case WALL_TIME_SKIP ->
          cluster.skipWallTime(random.nextLong(4 * HOUR_MICROS >> random.nextInt(16)));
      case TIME_CONFIRMATION ->
          node.submitStatement(new OperatorStatement.CurrentTime(cluster.getUnixMicros()));
      case FALSE_REFUSALS -> reportFalseRefusals();
      case TIME_SKIP -> cluster.skipTime(random.nextLong(4 * HOUR_MICROS >> random.nextInt(4)));
    }
  }

  private void setGroupClocksAhead(SimulatedNode node) {
    long errorMicros = HOUR_MICROS + random.nextLong(10_000 * HOUR_MICROS);
    List<SimulatedNode> nodes =
        cluster.listGroup(node).stream().filter(_ -> random.nextInt(4) != 0).toList();
    cluster.setClocksAhead(nodes, errorMicros);
    scheduleRepair(() -> nodes.forEach(other -> other.setLargeClockError(0)));
  }

  /** Lets the groups suspend running nodes that are cut off or paused for a second. */
  private void reportFalseRefusals() {
    for (SimulatedNode node : cluster.listAllNodes()) {
      cluster.listGroup(node).forEach(peer -> node.reportRefusedConnection(peer.getIndex()));
    }
  }

  private void crashNode(SimulatedNode node) {
    node.crashNode();
    scheduleRepair(node::startNode);
  }

  /** The outage lasts long enough for the other shards to defer attempts and release their logs. */
  private void crashMajority(SimulatedNode member) {
    Topology topology = member.getGeneration().getTopology();
    if (topology.getShardCount() == 1
        || !cluster.listAllNodes().stream().allMatch(SimulatedNode::isServing)) {
      return;
    }
    int regionCount = topology.regions().size();
    List<SimulatedNode> nodes =
        random
            .ints(0, regionCount)
            .distinct()
            .limit(regionCount / 2 + 1)
            .mapToObj(cluster.listGroup(member)::get)
            .toList();
    nodes.forEach(SimulatedNode::crashNode);
    scheduleRepair(
        () -> nodes.forEach(SimulatedNode::startNode),
        random.nextLong(MAX_FAULT_MICROS / 4, MAX_FAULT_MICROS));
  }

  private void rollBackDisk(SimulatedNode node, Fault fault) {
    SimulatedDisk oldDisk = oldDiskByNode.get(node);
    if (oldDisk != null) {
      SimulatedDisk logSource = fault == Fault.OLD_STORE ? node.getDisk() : oldDisk;
      SimulatedDisk storeSource = fault == Fault.OLD_LOG ? node.getDisk() : oldDisk;
      replaceDisk(node, logSource.copyWithStoreOf(storeSource, random));
    }
    for (SimulatedNode other : cluster.listAllNodes()) {
      if (!oldDiskByNode.containsKey(other) || random.nextInt(3) == 0) {
        oldDiskByNode.put(other, other.getDisk().copyDurableState(random));
      }
    }
  }

  private void replaceDisk(SimulatedNode node, SimulatedDisk disk) {
    if (isMinorityWith(node, SimulatedNode::hasDamagedDisk)) {
      node.replaceDisk(disk);
      scheduleRepair(node::startNode);
    }
  }

  /** Returns whether {@code node} and the faulty nodes of its shard group are a minority. */
  private boolean isMinorityWith(SimulatedNode node, Predicate<SimulatedNode> isFaulty) {
    List<SimulatedNode> group = cluster.listGroup(node);
    long faultyCount =
        group.stream()
            .filter(other -> other.getIndex() == node.getIndex() || isFaulty.test(other))
            .count();
    return faultyCount <= (group.size() - 1) / 2;
  }

  private void handOverStream(SimulatedNode node) {
    SimulatedProcess process = node.getProcess();
    if (process != null) {
      process.postToSequencer(new SequencerMessage.StartHandover());
      leavingProcessByNode.put(node, process);
      scheduleRepair(node::restartNode);
    }
  }

  private void stallThreads(SimulatedNode node, boolean isWholeProcess) {
    SimulatedProcess process = node.getProcess();
    if (process != null) {
      long durationMicros = drawDuration();
      stallEndMicros = Math.max(stallEndMicros, loop.getNowMicros() + durationMicros);
      List<SimulatedThread> threads =
          node.getMachine().getNodes().stream()
              .flatMap(member -> Objects.requireNonNull(member.getProcess()).listThreads().stream())
              .toList();
      (isWholeProcess ? threads : List.of(threads.get(random.nextInt(threads.size()))))
          .forEach(thread -> thread.stallFor(durationMicros));
    }
  }

  /** Like a stall, it ends by itself, because a node that is slower than its load cannot serve. */
  private void slowWorkers(SimulatedNode node) {
    SimulatedProcess process = node.getProcess();
    if (process != null) {
      process.setCpuCostFactor(random.nextLong(MAX_CPU_COST_FACTOR));
      long durationMicros = drawDuration();
      stallEndMicros = Math.max(stallEndMicros, loop.getNowMicros() + durationMicros);
      loop.scheduleTask(durationMicros, () -> process.setCpuCostFactor(0));
    }
  }

  /** Splits the regions, or sometimes the nodes, into two sides. */
  private void partitionNodes(boolean isOneWay) {
    boolean isByRegion = random.nextInt(4) != 0;
    long sides = random.nextLong();
    IntPredicate isOnFirstSide =
        node ->
            (sides >>> (isByRegion ? cluster.getMachines().get(node).getRegion() : node) & 1) == 1;
    cutLinks((sender, receiver) ->
        isOnFirstSide.test(sender) != isOnFirstSide.test(receiver)
            && (!isOneWay || isOnFirstSide.test(sender)));
  }

  private void cutLinks(BiFunction<Integer, Integer, Boolean> isCut) {
    List<int[]> links = new ArrayList<>();
    for (int sender = 0; sender < cluster.getMachines().size(); sender++) {
      for (int receiver = 0; receiver < cluster.getMachines().size(); receiver++) {
        if (isCut.apply(sender, receiver)) {
          links.add(new int[] {sender, receiver});
        }
      }
    }
    links.forEach(link -> cluster.getNetwork().changeCut(link[0], link[1], 1));
    scheduleRepair(
        () -> links.forEach(link -> cluster.getNetwork().changeCut(link[0], link[1], -1)));
  }

  private void scheduleRepair(Runnable repair) {
    scheduleRepair(repair, drawDuration());
  }

  private void scheduleRepair(Runnable repair, long delayMicros) {
    Runnable uniqueRepair = repair::run;
    pendingRepairs.add(uniqueRepair);
    loop.scheduleTask(
        delayMicros,
        () -> {
          if (!isStopped && pendingRepairs.remove(uniqueRepair)) {
            repair.run();
          }
        });
  }

  /** Draws from about 10 ms to {@link #MAX_FAULT_MICROS}, evenly on a logarithmic scale. */
  private long drawDuration() {
    return random.nextLong(MAX_FAULT_MICROS >> random.nextInt(9));
  }

  private int getRegion(SimulatedNode node) {
    return node.getMachine().getRegion();
  }
}
