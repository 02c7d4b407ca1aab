package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Topology;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * The latest move of each node that has started at a new address. Only that start makes a move
 * known, so changing all addresses at once ends no process. Merging is commutative and idempotent.
 */
public record NodeMoves(Map<String, Move> movesByNode) {
  public static final NodeMoves NONE = new NodeMoves(Map.of());

  /**
   * A node's new addresses.
   *
   * @param count how often the node has moved. Its processes with a lower count are fenced
   * @param generation the latest layout that the node knew. The move also holds in the next one if
   *     the node stays, and any other has its own addresses
   */
  public record Move(int count, int generation, Topology.Node node) {}

  public NodeMoves {
    movesByNode = Collections.unmodifiableMap(new TreeMap<>(movesByNode));
  }

  public int getMoveCount(String nodeName) {
    Move move = movesByNode.get(nodeName);
    return move == null ? 0 : move.count();
  }

  public NodeMoves mergeMoves(NodeMoves other) {
    Map<String, Move> merged = new TreeMap<>(movesByNode);
    other.movesByNode.forEach((name, move) ->
        merged.merge(name, move, (own, offered) -> offered.count() > own.count() ? offered : own));
    return new NodeMoves(merged);
  }

  /**
   * Returns the addresses of {@code layout} after the moves that the cluster directory lacks.
   *
   * @param getDirectoryCount gives the move counts of the cluster directory
   */
  public Topology findAddresses(Layout layout, ToIntFunction<String> getDirectoryCount) {
    return new Topology(
        layout.topology().regions(),
        layout.topology().nodes().stream()
            .map(node ->
                movesByNode.get(node.name()) instanceof Move move
                        && move.generation()
                            >= layout.generation() - (isGateway(layout, node) ? 1 : 0)
                        && move.count() > getDirectoryCount.applyAsInt(node.name())
                    ? Layout.copyAddresses(move.node(), node)
                    : node)
            .toList());
  }

  private static boolean isGateway(Layout layout, Topology.Node node) {
    return layout.gatewayNodes().contains(layout.topology().findNodeIndex(node.name()));
  }
}
