package com.nightjar.skyway.simulator;

import com.nightjar.skyway.replica.GenerationRouter;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replication.RestartRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A clock, and one node of each generation that the machine belongs to. They crash together. */
final class SimulatedMachine {
  private final int index;
  private final int region;
  private final BooleanSupplier hasRebooted;

  /** The oldest generation's node is first. */
  private final List<SimulatedNode> nodes = new ArrayList<>();

  private @Nullable GenerationRouter router;
  private boolean isReplacedAtReboot;
  private int rebootCount;
  private long monotonicOffsetMicros = -1;
  private long clockErrorMicros;
  private long largeClockErrorMicros;

  SimulatedMachine(int index, int region, BooleanSupplier hasRebooted) {
    this.hasRebooted = hasRebooted;
    this.index = index;
    this.region = region;
  }

  /** Returns the machine's address in the {@link SimulatedNetwork}. */
  int getIndex() {
    return index;
  }

  String getName() {
    return "machine-" + index;
  }

  /** Returns a number that, unlike a topology's region index, no layout change alters. */
  int getRegion() {
    return region;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  /** Returns what the API would call, or null while the machine is down. */
  @Nullable GenerationRouter getRouter() {
    return router;
  }

  /** Makes each later reboot a start on a new machine with the same disk, as of a new pod. */
  void enableReplacement() {
    isReplacedAtReboot = true;
  }

  int getRebootCount() {
    return rebootCount;
  }

  /** Returns the offset of this boot's monotonic clock, which the first call after a boot sets. */
  long initializeMonotonicOffset(long offsetMicros) {
    if (monotonicOffsetMicros < 0) {
      monotonicOffsetMicros = offsetMicros;
    }
    return monotonicOffsetMicros;
  }

  long getClockErrorMicros() {
    return clockErrorMicros + largeClockErrorMicros;
  }

  void setClockError(long errorMicros) {
    clockErrorMicros = errorMicros;
  }

  void setLargeClockError(long errorMicros) {
    largeClockErrorMicros = errorMicros;
  }

  void correctClock() {
    clockErrorMicros = 0;
    largeClockErrorMicros = 0;
  }

  boolean hasLargeClockError() {
    return largeClockErrorMicros != 0;
  }

  /** Adds the node of a new generation, and starts it if the machine runs. */
  void addNode(SimulatedNode node) {
    nodes.add(node);
    if (router != null) {
      router.addSuccessor(node.startReplica());
    }
  }

  /** Stops {@code node} for good. */
  void removeNode(SimulatedNode node) {
    node.stopReplica();
    if (nodes.size() == 1) {
      router = null;
    } else if (router != null && node.equals(nodes.getFirst())) {
      router.removePredecessor();
    } else if (router != null) {
      router.removeSuccessor();
    }
    nodes.remove(node);
  }

  void startMachine() {
    if (router == null && !nodes.isEmpty()) {
      if (hasRebooted.getAsBoolean()) {
        rebootCount++;
        monotonicOffsetMicros = -1;
        nodes.forEach(node -> node.setRestartRecord(RestartRecord.NONE));
        if (isReplacedAtReboot) {
          nodes.forEach(SimulatedNode::eraseMachineMarker);
        }
      }
      router = new GenerationRouter(nodes.getFirst().startReplica());
      if (nodes.size() > 1) {
        router.addSuccessor(nodes.getLast().startReplica());
      }
    }
  }

  void crashMachine() {
    nodes.forEach(SimulatedNode::stopReplica);
    router = null;
  }

  /** Returns the running replica of the generation before that of {@code node}. */
  @Nullable ReplicaService findPredecessor(SimulatedNode node) {
    SimulatedProcess process = nodes.indexOf(node) == 1 ? nodes.getFirst().getProcess() : null;
    return process == null ? null : process.getService();
  }
}
