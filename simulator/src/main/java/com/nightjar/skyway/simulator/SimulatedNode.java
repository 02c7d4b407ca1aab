package com.nightjar.skyway.simulator;

import org.jspecify.annotations.Nullable;

/** One machine: its disk, its clock, and its process while one runs. */
final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final int index;
  private SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private long clockErrorMicros;
  private boolean hasDamagedDisk;

  SimulatedNode(SimulatedCluster cluster, int index) {
    this.cluster = cluster;
    this.index = index;
    disk = createEmptyDisk();
  }

  int getIndex() {
    return index;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  SimulatedDisk createEmptyDisk() {
    return new SimulatedDisk(cluster.createReplicaConfig(index));
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }

  long getWallClockMicros() {
    return SimulatedCluster.START_UNIX_MICROS + cluster.getLoop().getNowMicros() + clockErrorMicros;
  }

  void setClockError(long errorMicros) {
    clockErrorMicros = errorMicros;
  }

  boolean isServing() {
    return process != null && process.getStatus().isServing();
  }

  /** Returns whether the node has lost durable data that it has not recovered yet. */
  boolean hasDamagedDisk() {
    hasDamagedDisk &= process == null || !process.getStatus().replication().isVoting();
    return hasDamagedDisk;
  }

  void startNode() {
    if (process == null) {
      process = new SimulatedProcess(this, cluster, cluster.createReplicaConfig(index));
      process.startProcess();
    }
  }

  void crashNode() {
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
