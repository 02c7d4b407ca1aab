package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replication.ForcedRecovery;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Separates the disks of two forced recoveries of release 0.3.0 that started the same epoch. Frames
 * do not show the difference, so such a disk's first start waits until a majority of its group has
 * answered without a conflict. Any two disks that pass then continue the same recovery.
 */
final class ForcedRecoveryGuard {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * What a disk continues. It outlives the log's record.
   *
   * @param isConfirmed whether the disk has passed the check, and so may have taken part
   */
  record State(UUID layoutId, long epoch, long timeMicros, boolean isConfirmed) {
    static final State NONE = new State(new UUID(0, 0), 0, 0, true);

    boolean conflictsWith(State other) {
      return layoutId.equals(other.layoutId)
          && epoch == other.epoch
          && timeMicros != other.timeMicros;
    }
  }

  private final GossipedValue<State> state;

  ForcedRecoveryGuard(Path dataDirectory) throws IOException {
    state =
        new GossipedValue<>(
            dataDirectory.resolve("forced-recovery.json"),
            State.class,
            State.NONE,
            (_, later) -> later);
  }

  /** Any thread may call it. */
  State getState() {
    return state.getValue();
  }

  /** Records what the log of {@code layoutId} has, before any peer can ask for the state. */
  void recordRecovery(UUID layoutId, ForcedRecovery recovery) {
    if (!getState().layoutId().equals(layoutId)) {
      var _ = state.mergeValue(new State(layoutId, recovery.epoch(), recovery.timeMicros(), false));
    }
  }

  /**
   * Returns once the replica of {@code layout} may start.
   *
   * @param readStates returns the states of those of the given nodes that answer
   */
  void waitForConfirmation(
      Layout layout, String nodeName, Function<List<Topology.Node>, List<State>> readStates)
      throws IOException {
    if (getState().isConfirmed() || !getState().layoutId().equals(layout.id())) {
      return;
    }
    LoggerFactory.getLogger(ForcedRecoveryGuard.class)
        .info("waiting for a majority, to compare the forced recoveries of release 0.3.0");
    Topology topology = layout.topology();
    int shard = topology.getShard(topology.findNodeIndex(nodeName));
    List<Topology.Node> peers =
        topology.nodes().stream()
            .filter(node -> node.shard() == shard && !node.name().equals(nodeName))
            .toList();
    try {
      while (!confirmState(readStates.apply(peers), peers.size() + 1)) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while comparing the forced recoveries");
    }
  }

  /** The later recovery wins, as in release 0.3.0, unless the earlier one is already confirmed. */
  boolean confirmState(List<State> peerStates, int memberCount) throws IOException {
    State own = getState();
    List<State> conflicts = peerStates.stream().filter(own::conflictsWith).toList();
    if (conflicts.stream().anyMatch(peer -> peer.isConfirmed || peer.timeMicros > own.timeMicros)) {
      throw new IOException(
          "release 0.3.0 forced another recovery of the group without this disk, which may hold"
              + " the last copy of acknowledged plans: keep its data directory, and start the node"
              + " with a new one");
    }
    if (!conflicts.isEmpty() || peerStates.size() < memberCount / 2) {
      return false;
    }
    return state.mergeValue(new State(own.layoutId, own.epoch, own.timeMicros, true)).isConfirmed;
  }
}
