package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Airspace;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * The clauses of one network that overlap an aligned range of slots, as a chained hash table from a
 * corridor to their addresses. With as many chains as a network can have corridors, none is shared.
 */
final class ClauseBucket {
  private static final int NO_NODE = 0;
  private static final int MIN_NODE_COUNT = 8;

  // The fields of a node. The offsets are those of the clause's first and last slot in the bucket.
  private static final int NEXT_NODE = 0;
  private static final int ADDRESS = 1;
  private static final int OFFSETS = 2;

  /** The corridor, with the sign bit if the clause starts in the previous bucket. */
  private static final int CORRIDOR = 3;

  private static final int PREVIOUS_NODE = 4;

  /** The node of the clause's previous corridor. A removal then searches only one chain. */
  private static final int SIBLING_NODE = 5;

  private static final int NODE_SIZE = 6;

  private final long firstSlot;
  private final long limitSlot;

  /** Offsets omit this many low bits, so that they fit in 16. */
  private final int offsetShift;

  private int[] firstNodes = new int[MIN_NODE_COUNT];
  private int[] nodes = new int[MIN_NODE_COUNT * NODE_SIZE];
  private int unusedNode = NODE_SIZE;
  private int freeNode = NO_NODE;
  private int nodeCount;

  /** Creates the bucket of the 2^{@code slotBits} slots from {@code firstSlot}. */
  ClauseBucket(long firstSlot, int slotBits) {
    this.firstSlot = firstSlot;
    limitSlot = firstSlot + (1L << slotBits);
    offsetShift = Math.max(0, slotBits - Character.SIZE);
  }

  boolean isEmpty() {
    return nodeCount == 0;
  }

  void addClause(int[] corridors, long startSlot, long endSlot, int address) {
    int offsets = getOffset(startSlot) << Character.SIZE | getOffset(endSlot - 1);
    int siblingNode = NO_NODE;
    for (int corridor : corridors) {
      int node = allocateNode();
      nodes[node + SIBLING_NODE] = siblingNode;
      siblingNode = node;
      nodes[node + ADDRESS] = address;
      nodes[node + OFFSETS] = offsets;
      nodes[node + CORRIDOR] = corridor | (startSlot < firstSlot ? Integer.MIN_VALUE : 0);
      linkNode(node);
    }
  }

  void removeClause(int[] corridors, int address) {
    int node = firstNodes[getChain(corridors[corridors.length - 1])];
    while (nodes[node + ADDRESS] != address
        || (nodes[node + CORRIDOR] & Integer.MAX_VALUE) != corridors[corridors.length - 1]) {
      node = nodes[node + NEXT_NODE];
    }
    for (; node != NO_NODE; node = nodes[node + SIBLING_NODE]) {
      int previousNode = nodes[node + PREVIOUS_NODE];
      int nextNode = nodes[node + NEXT_NODE];
      if (previousNode == NO_NODE) {
        firstNodes[getChain(nodes[node + CORRIDOR])] = nextNode;
      } else {
        nodes[previousNode + NEXT_NODE] = nextNode;
      }
      nodes[nextNode + PREVIOUS_NODE] = previousNode;
      nodes[node + NEXT_NODE] = freeNode;
      freeNode = node;
      nodeCount--;
    }
  }

  /**
   * Adds the addresses of the clauses on {@code corridor} in the slots [startSlot, endSlot), except
   * those that the previous bucket also has there. A long bucket may add some that are only near.
   */
  void collectAddresses(int corridor, long startSlot, long endSlot, IntArrayList output) {
    if (endSlot <= firstSlot || startSlot >= limitSlot) {
      return;
    }
    int corridorMask = startSlot < firstSlot ? -1 : Integer.MAX_VALUE;
    for (int node = firstNodes[getChain(corridor)];
        node != NO_NODE;
        node = nodes[node + NEXT_NODE]) {
      int offsets = nodes[node + OFFSETS];
      if ((nodes[node + CORRIDOR] & corridorMask) == corridor
          && offsets >>> Character.SIZE <= getOffset(endSlot - 1)
          && (char) offsets >= getOffset(startSlot)) {
        output.addInt(nodes[node + ADDRESS]);
      }
    }
  }

  /** Returns the address in the first node of a corridor's chain, or 0, without a branch. */
  int peekAddress(int corridor) {
    return nodes[firstNodes[getChain(corridor)] + ADDRESS];
  }

  private int getOffset(long slot) {
    return (int) (Math.max(0, Math.min(slot, limitSlot - 1) - firstSlot) >>> offsetShift);
  }

  private int getChain(int corridor) {
    return corridor & (firstNodes.length - 1);
  }

  private void linkNode(int node) {
    int chain = getChain(nodes[node + CORRIDOR]);
    nodes[node + NEXT_NODE] = firstNodes[chain];
    nodes[node + PREVIOUS_NODE] = NO_NODE;
    nodes[firstNodes[chain] + PREVIOUS_NODE] = node;
    firstNodes[chain] = node;
  }

  private int allocateNode() {
    nodeCount++;
    int node = freeNode;
    if (node != NO_NODE) {
      freeNode = nodes[node + NEXT_NODE];
      return node;
    }
    if (unusedNode == nodes.length) {
      growTable();
    }
    unusedNode += NODE_SIZE;
    return unusedNode - NODE_SIZE;
  }

  /** No node is free. */
  private void growTable() {
    nodes = Arrays.copyOf(nodes, 2 * nodes.length);
    if (firstNodes.length < Airspace.MAX_NETWORK_CORRIDOR_COUNT) {
      firstNodes = new int[2 * firstNodes.length];
      for (int node = NODE_SIZE; node < unusedNode; node += NODE_SIZE) {
        linkNode(node);
      }
    }
  }
}
