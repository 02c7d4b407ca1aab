package com.nightjar.skyway.simulator;

import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replication.MachineMarker;
import com.nightjar.skyway.replication.OperatorStatement;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.RestartRecord;
import org.jspecify.annotations.Nullable;

/** One member of a generation: its disk, and its process while one runs. */
final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final SimulatedGeneration generation;
  private final SimulatedMachine machine;
  private final int index;
  private SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private RestartRecord restartRecord = RestartRecord.NONE;
  private MachineMarker machineMarker = MachineMarker.createInMemory();
  private int threadCount;
  private long slowSyncMicros;

  private boolean hasDamagedDisk;
  private boolean hasLostData;
  private boolean hasRefusedConnection;
  private long indexLimitBytes = 1L << 30;

  SimulatedNode(
      SimulatedCluster cluster,
      SimulatedGeneration generation,
      SimulatedMachine machine,
      int index) {
    this.generation = generation;
    this.machine = machine;
    this.cluster = cluster;
    this.index = index;
    threadCount = generation.getAirspace().getShardMap().listShardPartitions(0).length;
    disk = createEmptyDisk();
    // A disk fault replaces a log and its stores, but not the machine's file disk-history.
    if (!machine.getNodes().isEmpty()) {
      disk.markFirstLog();
    }
  }

  int getIndex() {
    return index;
  }

  SimulatedGeneration getGeneration() {
    return generation;
  }

  SimulatedMachine getMachine() {
    return machine;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  SimulatedDisk createEmptyDisk() {
    return new SimulatedDisk(generation.createReplicaConfig(index, threadCount, indexLimitBytes));
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }

  long getWallClockMicros() {
    return cluster.getUnixMicros() + machine.getClockErrorMicros();
  }

  void setClockError(long errorMicros) {
    machine.setClockError(errorMicros);
  }

  /** Sets an error of minutes or days, which adds to that of {@link #setClockError}. */
  void setLargeClockError(long errorMicros) {
    machine.setLargeClockError(errorMicros);
  }

  boolean hasLargeClockError() {
    return machine.hasLargeClockError();
  }

  long getSlowSyncMicros() {
    return slowSyncMicros;
  }

  /** Makes each sync of the log take {@code micros}, or the usual time if that is 0. */
  void setSlowSync(long micros) {
    slowSyncMicros = micros;
  }

  /** Sets the most deciding threads of the next start. */
  void setThreadCount(int count) {
    threadCount = count;
  }

  /** Sets the memory limit of the next start. */
  void setIndexLimit(long limitBytes) {
    indexLimitBytes = limitBytes;
  }

  boolean isServing() {
    return process != null && process.getRegistry().isServing();
  }

  boolean isVoting() {
    return process != null && process.getReplicationStatus().isVoting();
  }

  RecoveryStatus getRecoveryStatus() {
    return process == null ? RecoveryStatus.UNKNOWN : process.getReplicationStatus().recovery();
  }

  void submitStatement(OperatorStatement statement) {
    if (process != null) {
      process.getService().submitStatement(statement);
    }
  }

  void reportRefusedConnection(int peerNode) {
    if (process != null) {
      process.postToSequencer(new SequencerMessage.ConnectionRefused(peerNode));
      generation.getNodes().get(peerNode).hasRefusedConnection = true;
    }
  }

  /** Returns whether this node, or a firewall before it, has ever refused a peer's connection. */
  boolean hasRefusedConnection() {
    return hasRefusedConnection;
  }

  MachineMarker getMachineMarker() {
    return machineMarker;
  }

  void eraseMachineMarker() {
    machineMarker = MachineMarker.createInMemory();
  }

  RestartRecord getRestartRecord() {
    return restartRecord;
  }

  void setRestartRecord(RestartRecord record) {
    restartRecord = record;
  }

  boolean hasLostData() {
    return hasLostData;
  }

  /** Sets whether later starts find data that was set aside as corrupt. */
  void setLostData(boolean isLost) {
    hasLostData = isLost;
  }

  /** Returns whether the node has lost durable data that it has not recovered yet. */
  boolean hasDamagedDisk() {
    hasDamagedDisk &= !isVoting();
    return hasDamagedDisk;
  }

  void startNode() {
    machine.startMachine();
  }

  /** Starts this node alone. Only its machine calls it. */
  ReplicaService startReplica() {
    process =
        new SimulatedProcess(
            this, cluster, generation.createReplicaConfig(index, threadCount, indexLimitBytes));
    process.startProcess();
    return process.getService();
  }

  void restartNode() {
    crashNode();
    startNode();
  }

  void crashNode() {
    machine.crashMachine();
  }

  /** Crashes this node alone. Only its machine calls it. */
  void stopReplica() {
    if (process != null) {
      hasDamagedDisk = hasDamagedDisk();
      process.stopProcess();
      process = null;
      disk.dropUnsyncedWrites(cluster.getRandom());
    }
  }

  /** Crashes the node and gives it an old or empty disk. */
  void replaceDisk(SimulatedDisk newDisk) {
    crashNode();
    disk = newDisk;
    hasDamagedDisk = true;
  }
}
