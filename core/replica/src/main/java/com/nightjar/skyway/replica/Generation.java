package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.Positions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One layout of a cluster, with its own groups, logs and stores. It decides the plans of one range
 * of positions. See docs/protocol.md.
 *
 * @param id the cluster id
 * @param predecessorId the generation whose history this one continues, also after its deletion
 * @param gatewayNodes the indexes of the nodes whose processes also run the predecessor
 * @param archivedThrough the end of the archive from which every node's copy starts
 */
public record Generation(
    String id, @Nullable String predecessorId, List<Integer> gatewayNodes, long archivedThrough) {
  public Generation {
    gatewayNodes = List.copyOf(gatewayNodes);
  }

  /** Returns the generation of a new or restored cluster. */
  public static Generation createFirst(String id) {
    return new Generation(id, null, List.of(), Positions.ORIGIN);
  }

  public boolean hasPredecessor() {
    return predecessorId != null;
  }
}
