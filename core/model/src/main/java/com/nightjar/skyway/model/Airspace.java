package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** A validated airspace with indexes for lookups. It is immutable and thread-safe. */
public final class Airspace {
  public static final int MAX_LAYER_COUNT = Long.SIZE;
  public static final int MAX_NETWORK_CORRIDOR_COUNT = 1024;

  /** The largest component whose exhaustive search is short whatever its constraints. */
  public static final int MAX_LINKED_CORRIDOR_COUNT = 24;

  /** A corridor's network, and its index in that network. */
  public record CorridorIndex(int networkIndex, int corridorIndex) {}

  private static final long NO_CAPACITY = RuleChange.NO_CAPACITY;
  private static final long NO_NETWORK = -1;
  private static final int FILTER_WORD_COUNT = 1 << 15;

  private final AirspaceConfig config;
  private final Long2LongHashMap capacityByCell = new Long2LongHashMap(NO_CAPACITY);
  private final Long2ObjectHashMap<List<CorridorIndex>> corridorsByCell =
      new Long2ObjectHashMap<>();

  private final Long2LongHashMap networkByCell = new Long2LongHashMap(NO_NETWORK);

  /**
   * Has a bit set for each corridor cell, at its path modulo the size, so that the cells of a route
   * share a few cache lines. Another cell can have the same bit.
   */
  private final long[] corridorFilter = new long[FILTER_WORD_COUNT];

  private final Map<String, CorridorIndex> corridorByName = new HashMap<>();

  /** Only the constructor changes it. */
  private int corridorCellCount;

  /** Validates {@code config}, and raises {@link RequestException} for an invalid field. */
  public Airspace(AirspaceConfig config) {
    this.config = config;
    PlanValidator.requireRange("cell_resolution", config.cellResolution(), 0, Cells.MAX_RESOLUTION);
    PlanValidator.requireRange("layer_count", config.layerCount(), 1, MAX_LAYER_COUNT);
    PlanValidator.requireRange("slot_seconds", config.slotSeconds(), 1, Integer.MAX_VALUE);
    PlanValidator.requireRange("default_capacity", config.defaultCapacity(), 0, Integer.MAX_VALUE);
    PlanValidator.requireRange(
        "max_linked_corridors", config.maxLinkedCorridors(), 1, Integer.MAX_VALUE);
    PlanValidator.requireRange("default_noise_db", config.defaultNoiseDb(), 0, Noise.MAX_DECIBELS);
    for (AirspaceConfig.NoiseDefault earlier : config.earlierNoiseDefaults()) {
      PlanValidator.requireRange(
          "earlier_noise_defaults.noise_db", earlier.noiseDb(), 0, Noise.MAX_DECIBELS);
      long _ = earlier.parseThrough();
    }
    if (!(config.layerHeightMeters() > 0)) {
      throw RequestException.createInvalid(
          "layer_height_m is %s, expected a positive number", config.layerHeightMeters());
    }
    config.capacities().forEach(this::indexCapacity);
    Set<String> networkNames = new HashSet<>();
    for (int index = 0; index < config.corridorNetworks().size(); index++) {
      AirspaceConfig.CorridorNetwork network = config.corridorNetworks().get(index);
      if (!networkNames.add(network.name())) {
        throw RequestException.createInvalid("network name \"%s\" is repeated", network.name());
      }
      indexNetwork(index, network);
    }
  }

  /** Raises {@link RequestException} for a setting that only an existing cluster may keep. */
  public void validateNewSettings() {
    PlanValidator.requireRange(
        "max_linked_corridors", config.maxLinkedCorridors(), 1, MAX_LINKED_CORRIDOR_COUNT);
  }

  public AirspaceConfig getConfig() {
    return config;
  }

  public int getCellResolution() {
    return config.cellResolution();
  }

  public long getAllLayersMask() {
    return -1L >>> (Long.SIZE - config.layerCount());
  }

  /** Returns the first slot that {@code window} overlaps. */
  public long getStartSlot(Window window) {
    return getStartSlot(window.getStartSeconds());
  }

  public long getStartSlot(long startSeconds) {
    return Math.floorDiv(startSeconds, config.slotSeconds());
  }

  /** Returns the slot after the last that {@code window} overlaps. */
  public long getEndSlot(Window window) {
    return getEndSlot(window.getEndSeconds());
  }

  public long getEndSlot(long endSeconds) {
    return Math.ceilDiv(endSeconds, config.slotSeconds());
  }

  public boolean overlapsSlot(Window window, long slot) {
    return getStartSlot(window) <= slot && slot < getEndSlot(window);
  }

  /** Returns the whole slots that {@code window} overlaps. */
  public Window alignWindow(Window window) {
    return new Window(
        getSlotStartNanos(getStartSlot(window)), getSlotStartNanos(getEndSlot(window)));
  }

  public long getSlotStartNanos(long slot) {
    return getSlotStartSeconds(slot) * Window.NANOS_PER_SECOND;
  }

  public long getSlotStartSeconds(long slot) {
    return slot * config.slotSeconds();
  }

  /** Returns the capacity of each layer of {@code cell}, before caps and {@link AirspaceRules}. */
  public long getCapacity(long cell) {
    long capacity = capacityByCell.get(cell);
    return capacity == NO_CAPACITY ? config.defaultCapacity() : capacity;
  }

  /** Returns the capacity of the cell's own entry, or {@link RuleChange#NO_CAPACITY}. */
  long getOwnCapacity(long cell) {
    return capacityByCell.get(cell);
  }

  /** Returns the corridors that contain {@code cell}. All are of one network. */
  public List<CorridorIndex> listCorridors(long cell) {
    List<CorridorIndex> corridors = mayBeInCorridor(cell) ? corridorsByCell.get(cell) : null;
    return corridors == null ? List.of() : corridors;
  }

  /** Adds the zone of each network that has one of {@code cells} in a corridor. */
  void addNetworkZones(CellSet cells, ZoneSetBuilder zones) {
    for (int index = 0; index < cells.size(); index++) {
      long cell = cells.getCell(index);
      long networkIndex = mayBeInCorridor(cell) ? networkByCell.get(cell) : NO_NETWORK;
      if (networkIndex != NO_NETWORK) {
        zones.addZone(Zones.getNetworkZone((int) networkIndex));
      }
    }
  }

  public boolean hasCorridor(String name) {
    return corridorByName.containsKey(name);
  }

  /** Returns the corridor named {@code name}, or raises {@link RequestException}. */
  public CorridorIndex getCorridor(String name) {
    CorridorIndex corridor = corridorByName.get(name);
    if (corridor == null) {
      throw RequestException.createInvalid(
          "corridors has \"%.128s\", which is not a corridor of the airspace", name);
    }
    return corridor;
  }

  public String getCorridorName(int networkIndex, int corridorIndex) {
    return config.corridorNetworks().get(networkIndex).corridors().get(corridorIndex).name();
  }

  /** Returns a number that every layout change with new corridors or corridor cells raises. */
  public int getCorridorRevision() {
    return corridorByName.size() + corridorCellCount;
  }

  public String getNetworkName(int networkIndex) {
    return config.corridorNetworks().get(networkIndex).name();
  }

  private void indexCapacity(AirspaceConfig.Capacity entry) {
    PlanValidator.requireRange("capacities.capacity", entry.capacity(), 0, Integer.MAX_VALUE);
    for (int index = 0; index < entry.cells().size(); index++) {
      long cell = entry.cells().getCell(index);
      PlanValidator.validateCell("capacities.cells", cell, config.cellResolution());
      if (capacityByCell.put(cell, entry.capacity()) != NO_CAPACITY) {
        throw RequestException.createInvalid(
            "cell %s has more than one capacities entry", Cells.formatCell(cell));
      }
    }
  }

  private void indexNetwork(int networkIndex, AirspaceConfig.CorridorNetwork network) {
    PlanValidator.requireRange(
        "the corridor count of network " + network.name(),
        network.corridors().size(),
        0,
        MAX_NETWORK_CORRIDOR_COUNT);
    for (int index = 0; index < network.corridors().size(); index++) {
      AirspaceConfig.Corridor corridor = network.corridors().get(index);
      CorridorIndex corridorIndex = new CorridorIndex(networkIndex, index);
      if (corridorByName.put(corridor.name(), corridorIndex) != null) {
        throw RequestException.createInvalid("corridor name \"%s\" is repeated", corridor.name());
      }
      corridor.cells().stream().forEach(cell -> indexCorridorCell(cell, corridorIndex));
    }
  }

  private void indexCorridorCell(long cell, CorridorIndex corridor) {
    PlanValidator.validateCell("corridors.cells", cell, config.cellResolution());
    List<CorridorIndex> corridors =
        corridorsByCell.computeIfAbsent(cell, (long _) -> new ArrayList<>(1));
    if (!corridors.isEmpty() && corridors.getFirst().networkIndex() != corridor.networkIndex()) {
      throw RequestException.createInvalid(
          "cell %s lies in networks \"%s\" and \"%s\", expected one network",
          Cells.formatCell(cell),
          getNetworkName(corridors.getFirst().networkIndex()),
          getNetworkName(corridor.networkIndex()));
    }
    corridors.add(corridor);
    corridorCellCount++;
    long path = Cells.getPath(cell, config.cellResolution());
    corridorFilter[getFilterIndex(path)] |= 1L << path;
    networkByCell.put(cell, corridor.networkIndex());
  }

  private boolean mayBeInCorridor(long cell) {
    long path = Cells.getPath(cell, config.cellResolution());
    return (corridorFilter[getFilterIndex(path)] >>> path & 1) != 0;
  }

  private static int getFilterIndex(long path) {
    return (int) (path / Long.SIZE) & (FILTER_WORD_COUNT - 1);
  }
}
