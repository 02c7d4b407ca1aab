package com.nightjar.skyway.membership;

import java.util.List;

/** An output of {@link LayoutStateMachine}. Each must be durable before the next starts. */
public sealed interface LayoutAction {
  /** Writes {@code layouts} to the data directory. */
  record StoreLayouts(ClusterLayouts layouts) implements LayoutAction {}

  /** Runs exactly the replicas of {@code layouts}, and deletes the data of abandoned successors. */
  record RunReplicas(List<Layout> layouts) implements LayoutAction {}

  /** Deletes the data of every generation that the stored layouts lack. */
  record DeletePredecessors() implements LayoutAction {}

  /** Stops the node. Without {@code hasSeenSwitch}, it keeps its data. */
  record LeaveCluster(boolean hasSeenSwitch) implements LayoutAction {}

  /** Exchanges layouts and {@link StageReports} with {@code peerCount} random peers. */
  record PollPeers(int peerCount) implements LayoutAction {}

  /** Opens the API, or drains and closes it. */
  record SetApiOpen(boolean isOpen) implements LayoutAction {}
}
