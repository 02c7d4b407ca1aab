package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.util.List;
import java.util.UUID;

/**
 * What distinguishes the layout {@code id} from its predecessor.
 *
 * @param addedCorridors the new or extended corridors, under the name of an existing or a new
 *     network
 * @param archivedThrough see {@link Layout#archivedThrough}
 * @param preparationPosition the successor's last of {@link Layout#preparationPositions}
 */
public record LayoutChange(
    UUID id,
    UUID predecessorId,
    Topology topology,
    ShardMap shardMap,
    List<AirspaceConfig.CorridorNetwork> addedCorridors,
    Long archivedThrough,
    Long preparationPosition) {

  /** Returns the change that leads from {@code predecessor} to {@code successor}. */
  public static LayoutChange compareLayouts(Layout predecessor, Layout successor) {
    return new LayoutChange(
        successor.id(),
        predecessor.id(),
        successor.topology(),
        successor.shardMap(),
        CorridorAdditions.listNewCorridors(
            predecessor.airspace(), successor.airspace().getConfig().corridorNetworks()),
        successor.archivedThrough(),
        successor.getPreparationPosition(predecessor.generation()));
  }
}
