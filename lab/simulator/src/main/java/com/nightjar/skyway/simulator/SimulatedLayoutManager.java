package com.nightjar.skyway.simulator;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.HandoverCheck;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutAction;
import com.nightjar.skyway.membership.LayoutStateMachine;
import com.nightjar.skyway.membership.Observation;
import com.nightjar.skyway.membership.Stage;
import com.nightjar.skyway.membership.StageReports;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.GenerationRouter;
import com.nightjar.skyway.replica.MessageCategory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one machine's {@link LayoutStateMachine} during one layout change. */
final class SimulatedLayoutManager {
  private static final long TICK_MICROS = LayoutStateMachine.TICK_INTERVAL.toNanos() / 1000;

  /** What a crash discards. Each start of the machine has another {@code router}. */
  private record Memory(
      GenerationRouter router, LayoutStateMachine stateMachine, StageReports reports) {}

  private final SimulatedCluster cluster;
  private final SimulatedMachine machine;
  private final List<SimulatedLayoutManager> allManagers;
  private final Consumer<ClusterLayouts> storeListener;
  private ClusterLayouts storedLayouts;
  private @Nullable Memory memory;
  private boolean isStopped;

  SimulatedLayoutManager(
      SimulatedCluster cluster,
      SimulatedMachine machine,
      ClusterLayouts layouts,
      List<SimulatedLayoutManager> allManagers,
      Consumer<ClusterLayouts> storeListener) {
    this.cluster = cluster;
    this.machine = machine;
    this.allManagers = allManagers;
    this.storeListener = storeListener;
    storedLayouts = layouts;
    cluster.getLoop().scheduleTask(cluster.getRandom().nextLong(TICK_MICROS), this::runTick);
  }

  SimulatedMachine getMachine() {
    return machine;
  }

  /** Returns whether the machine runs, and has not learned the outcome of the change. */
  boolean isPending() {
    return machine.getRouter() != null && storedLayouts.successor() != null;
  }

  void stopManager() {
    isStopped = true;
  }

  /** Returns whether the node's API would file {@code handover}. */
  boolean acceptsHandover(long baseVersion, LayoutEdit handover) {
    if (!(findMemory() instanceof Memory running)) {
      return false;
    }
    try {
      HandoverCheck.checkHandover(
          baseVersion, handover, storedLayouts, running.reports(), createObservation(running));
      return true;
    } catch (RequestException _) {
      return false;
    }
  }

  private @Nullable Memory findMemory() {
    GenerationRouter router = machine.getRouter();
    if (router == null || isStopped) {
      memory = null;
    } else if (memory == null || !memory.router().equals(router)) {
      StageReports reports = new StageReports();
      memory =
          new Memory(
              router,
              new LayoutStateMachine(machine.getName(), storedLayouts, reports, getNowNanos()),
              reports);
    }
    return memory;
  }

  private void runTick() {
    if (findMemory() instanceof Memory running) {
      runActions(
          running
              .stateMachine()
              .handleTick(createObservation(running), /* isPollRequested= */ false));
    }
    if (!isStopped) {
      cluster.getLoop().scheduleTask(TICK_MICROS, this::runTick);
    }
  }

  private void runActions(List<LayoutAction> actions) {
    for (LayoutAction action : actions) {
      switch (action) {
        case LayoutAction.StoreLayouts(ClusterLayouts layouts) -> {
          storedLayouts = layouts;
          storeListener.accept(layouts);
        }
        case LayoutAction.RunReplicas(List<Layout> layouts) -> retainReplicas(layouts);
        case LayoutAction.LeaveCluster _ -> retainReplicas(List.of());
        case LayoutAction.PollPeers(int peerCount) -> pollPeers(peerCount);
        // A removed replica's disk is never read again, and clients also call leaving nodes.
        case LayoutAction.DeletePredecessors _, LayoutAction.SetApiOpen _ -> {}
      }
    }
  }

  void retainReplicas(List<Layout> layouts) {
    for (SimulatedNode node : List.copyOf(machine.getNodes())) {
      if (layouts.stream()
          .noneMatch(layout -> layout.id().toString().equals(node.getGeneration().getId()))) {
        machine.removeNode(node);
      }
    }
  }

  private void pollPeers(int peerCount) {
    List<SimulatedLayoutManager> peers = new ArrayList<>(allManagers);
    peers.remove(this);
    long requestNanos = getNowNanos();
    for (int index = 0; index < peerCount && !peers.isEmpty(); index++) {
      SimulatedLayoutManager peer = peers.remove(cluster.getRandom().nextInt(peers.size()));
      sendMessage(
          peer,
          peerMemory -> {
            ClusterLayouts layouts = peer.storedLayouts;
            Map<String, StageReports.AgedStage> reports =
                peerMemory.reports().listReports(layouts.findSuccessorId(), getNowNanos());
            peer.sendMessage(
                this,
                running -> {
                  if (layouts.findSuccessorId() instanceof UUID successorId) {
                    running.reports().mergeReports(successorId, reports, requestNanos);
                  }
                  runActions(
                      running.stateMachine().receiveLayouts(layouts, createObservation(running)));
                });
          });
    }
  }

  private void sendMessage(SimulatedLayoutManager receiver, Consumer<Memory> onDelivery) {
    cluster
        .getNetwork()
        .sendMessage(
            machine,
            receiver.machine,
            MessageCategory.SNAPSHOT,
            ByteBuffer.allocate(0),
            _ -> {
              if (receiver.findMemory() instanceof Memory running) {
                onDelivery.accept(running);
              }
            });
  }

  private Observation createObservation(Memory running) {
    Map<UUID, Stage> stagesByLayout = new HashMap<>();
    for (SimulatedNode node : machine.getNodes()) {
      stagesByLayout.put(
          UUID.fromString(node.getGeneration().getId()),
          Objects.requireNonNull(node.getProcess()).getRegistry().getGenerationStatus().getStage());
    }
    return running.router().createObservation(getNowNanos(), stagesByLayout);
  }

  private long getNowNanos() {
    return cluster.getElapsedMicros() * 1000;
  }
}
