package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.NodeMoves;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.transport.PeerAddress;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores the {@link NodeMoves} that a node has heard of, and ends it permanently once its own
 * successor has started. Thread-safe. See journal/online-addresses.md.
 */
final class MoveRegistry {
  private final NodeSettings settings;
  private final FailureLatch failure;
  private final GossipedValue<NodeMoves> moves;
  private final boolean isOwnMoveNew;

  MoveRegistry(NodeSettings settings, ClusterLayouts layouts, FailureLatch failure)
      throws IOException {
    this.settings = settings;
    this.failure = failure;
    moves =
        new GossipedValue<>(
            settings.dataDirectory().resolve("moves.json"),
            NodeMoves.class,
            NodeMoves.NONE,
            NodeMoves::mergeMoves);
    requireUnmoved();
    isOwnMoveNew = getOwnCount() > getMoves().getMoveCount(settings.nodeName());
    for (Layout layout : layouts.listNodeLayouts(settings.nodeName()).reversed()) {
      if (isOwnMoveNew) {
        Topology.Node node = layout.findNode(settings.nodeName()).orElseThrow();
        receiveMoves(
            new NodeMoves(
                Map.of(node.name(), new NodeMoves.Move(getOwnCount(), layout.generation(), node))));
      }
    }
  }

  NodeMoves getMoves() {
    return moves.getValue();
  }

  /** See {@link GossipedValue#wasDamaged}. */
  boolean wasDamaged() {
    return moves.wasDamaged();
  }

  /** Returns whether this is the first start of the data directory at the node's new addresses. */
  boolean isOwnMoveNew() {
    return isOwnMoveNew;
  }

  /**
   * Returns where {@code nodeName} may still run, if the cluster directory is ahead of its move.
   */
  @Nullable PeerAddress findEarlierAddress(String nodeName) {
    return settings.cluster().getMoves().get(nodeName) instanceof ClusterDirectory.RecordedMove move
            && move.count() > getMoves().getMoveCount(nodeName)
        ? new PeerAddress(nodeName, move.earlierHost(), move.earlierPeerPort(), 0)
        : null;
  }

  private int getOwnCount() {
    return settings.cluster().getMoveCount(settings.nodeName());
  }

  /** Returns {@code layouts} with the addresses of the moved nodes. */
  ClusterLayouts applyMoves(ClusterLayouts layouts) {
    return layouts.withAddresses(
        getMoves().findAddresses(layouts.current(), settings.cluster()::getMoveCount));
  }

  /** Takes the moves that an authenticated member reports. They are durable on return. */
  void receiveMoves(NodeMoves reported) {
    var _ = moves.mergeValue(reported);
    try {
      requireUnmoved();

    } catch (IOException error) {
      failure.reportFailure("this process is fenced", error);
    }
  }

  void requireUnmoved() throws IOException {
    if (getMoves().movesByNode().get(settings.nodeName()) instanceof NodeMoves.Move move
        && move.count() > getOwnCount()) {
      throw new IOException(
          "node %s has moved to %s:%d, and has started there; to move it again, use the latest cluster directory and 'skyway reconfigure addresses'"
              .formatted(settings.nodeName(), move.node().host(), move.node().peerPort()));
    }
  }
}
