package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;

/** The fields of {@code airspace.json}. {@link Airspace} validates and indexes them. */
public record AirspaceConfig(
    int cellResolution,
    int layerCount,
    double layerHeightMeters,
    int slotSeconds,
    long defaultCapacity,
    int defaultNoiseDb,
    int maxLinkedCorridors,
    List<Capacity> capacities,
    List<CorridorNetwork> corridorNetworks,
    List<NoiseDefault> earlierNoiseDefaults) {

  public static final int DEFAULT_NOISE_DB = 70;
  public static final AirspaceConfig DEFAULT =
      new AirspaceConfig(9, 4, 30, 60, 4, 24, List.of(), List.of());

  /** Creates a configuration whose default noise level has never changed. */
  public AirspaceConfig(
      int cellResolution,
      int layerCount,
      double layerHeightMeters,
      int slotSeconds,
      long defaultCapacity,
      int defaultNoiseDb,
      int maxLinkedCorridors,
      List<Capacity> capacities,
      List<CorridorNetwork> corridorNetworks) {
    this(
        cellResolution,
        layerCount,
        layerHeightMeters,
        slotSeconds,
        defaultCapacity,
        defaultNoiseDb,
        maxLinkedCorridors,
        capacities,
        corridorNetworks,
        List.of());
  }

  /** Creates a configuration with {@link #DEFAULT_NOISE_DB}. */
  public AirspaceConfig(
      int cellResolution,
      int layerCount,
      double layerHeightMeters,
      int slotSeconds,
      long defaultCapacity,
      int maxLinkedCorridors,
      List<Capacity> capacities,
      List<CorridorNetwork> corridorNetworks) {
    this(
        cellResolution,
        layerCount,
        layerHeightMeters,
        slotSeconds,
        defaultCapacity,
        DEFAULT_NOISE_DB,
        maxLinkedCorridors,
        capacities,
        corridorNetworks);
  }

  public AirspaceConfig withCapacities(long newDefaultCapacity, List<Capacity> newCapacities) {
    return new AirspaceConfig(
        cellResolution,
        layerCount,
        layerHeightMeters,
        slotSeconds,
        newDefaultCapacity,
        defaultNoiseDb,
        maxLinkedCorridors,
        newCapacities,
        corridorNetworks,
        earlierNoiseDefaults);
  }

  public AirspaceConfig withEarlierNoiseDefaults(List<NoiseDefault> defaults) {
    return new AirspaceConfig(
        cellResolution,
        layerCount,
        layerHeightMeters,
        slotSeconds,
        defaultCapacity,
        defaultNoiseDb,
        maxLinkedCorridors,
        capacities,
        corridorNetworks,
        defaults);
  }

  /**
   * Returns this configuration for the plans after {@code through}, which ends those of {@code
   * previous}.
   */
  public AirspaceConfig inheritNoiseDefaults(AirspaceConfig previous, long through) {
    List<NoiseDefault> defaults = new ArrayList<>(previous.earlierNoiseDefaults);
    // 0.2.0 did not record its changes, so the administrator states them.
    for (NoiseDefault stated : earlierNoiseDefaults) {
      if (!defaults.contains(stated) && stated.parseThrough() <= through) {
        defaults.add(stated);
      } else if (!defaults.contains(stated)) {
        throw RequestException.createInvalid(
            "earlier_noise_defaults.through is %s, expected at most the history's end %s",
            stated.through(), Positions.formatPosition(through));
      }
    }
    if (previous.defaultNoiseDb != defaultNoiseDb) {
      defaults.add(new NoiseDefault(previous.defaultNoiseDb, Positions.formatPosition(through)));
    }
    return withEarlierNoiseDefaults(List.copyOf(defaults));
  }

  /** A default noise level that ended at the position {@code through}. See {@link PlanIdentity}. */
  public record NoiseDefault(Integer noiseDb, String through) {
    long parseThrough() {
      return Positions.parsePosition("earlier_noise_defaults.through", through);
    }
  }

  /** The capacity of each layer of each of {@code cells}. */
  public record Capacity(CellSet cells, long capacity) {}

  /** Corridors that constraints may name together. */
  public record CorridorNetwork(String name, List<Corridor> corridors) {}

  /** Cells that may be reserved only while the corridor can be open. */
  public record Corridor(String name, CellSet cells) {}
}
