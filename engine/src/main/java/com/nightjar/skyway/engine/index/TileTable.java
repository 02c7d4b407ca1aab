package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.AirspaceConfig;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** The tiles that have their own capacities, corridor cells or constraints. */
public final class TileTable {
  private final long defaultCapacity;
  private final Tile defaultTile;
  private final Long2ObjectHashMap<Tile> tileByKey = new Long2ObjectHashMap<>();
  private final Int2ObjectHashMap<List<TileConstraint>> constraintsByHandle =
      new Int2ObjectHashMap<>();

  public TileTable(AirspaceConfig config, Tiles tiles) {
    defaultCapacity = config.defaultCapacity();
    defaultTile = new Tile(defaultCapacity);
    for (AirspaceConfig.Capacity entry : config.capacities()) {
      tiles
          .groupCells(entry.cells())
          .forEachLong((tile, mask) -> getOrCreateTile(tile).setCapacity(mask, entry.capacity()));
    }
    for (int network = 0; network < config.corridorNetworks().size(); network++) {
      List<AirspaceConfig.Corridor> corridors = config.corridorNetworks().get(network).corridors();
      for (int index = 0; index < corridors.size(); index++) {
        long corridorTile = Tiles.getCorridorTile(network, index);
        long corridorBit = Tiles.getCorridorBit(index);
        tiles
            .groupCells(corridors.get(index).cells())
            .forEachLong((tile, mask) ->
                getOrCreateTile(tile)
                    .addCorridor(new Tile.CorridorCells(mask, corridorTile, corridorBit)));
      }
    }
  }

  public Tile getTile(long tile) {
    Tile entry = tileByKey.get(tile);
    return entry == null ? defaultTile : entry;
  }

  /** Returns a new list of the constraints on {@code mask} in the slots [startSlot, endSlot). */
  public List<TileConstraint> listConstraints(long tile, long mask, long startSlot, long endSlot) {
    List<TileConstraint> constraints = new ArrayList<>();
    getTile(tile).collectConstraints(startSlot, endSlot, mask, constraints);
    return constraints;
  }

  public void addConstraint(TileConstraint constraint) {
    getOrCreateTile(constraint.tile()).addConstraint(constraint);
    constraintsByHandle
        .computeIfAbsent(constraint.handle(), (int _) -> new ArrayList<>(1))
        .add(constraint);
  }

  /** Removes the constraints of a plan, if it has any. */
  public void removeConstraints(int handle) {
    List<TileConstraint> constraints = constraintsByHandle.remove(handle);
    if (constraints == null) {
      return;
    }
    for (TileConstraint constraint : constraints) {
      Tile tile = getTile(constraint.tile());
      tile.removeConstraint(constraint);
      if (tile.isDefault()) {
        tileByKey.remove(constraint.tile());
      }
    }
  }

  private Tile getOrCreateTile(long tile) {
    return tileByKey.computeIfAbsent(tile, (long _) -> new Tile(defaultCapacity));
  }
}
