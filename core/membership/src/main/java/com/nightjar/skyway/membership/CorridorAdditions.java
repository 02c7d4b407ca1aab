package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceConfig.Corridor;
import com.nightjar.skyway.model.AirspaceConfig.CorridorNetwork;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds cells, corridors and networks to an airspace so that the existing ones keep their indexes.
 */
public final class CorridorAdditions {
  private CorridorAdditions() {}

  /**
   * Returns the corridors of {@code networks} that are new or have further cells. It raises {@link
   * RequestException} for an existing corridor that loses a cell or changes its network.
   */
  public static List<CorridorNetwork> listNewCorridors(
      Airspace airspace, List<CorridorNetwork> networks) {
    Map<String, List<Corridor>> existing = groupCorridors(airspace);
    List<CorridorNetwork> additions = new ArrayList<>();
    for (CorridorNetwork network : networks) {
      List<Corridor> corridors = new ArrayList<>(network.corridors());
      corridors.removeAll(existing.getOrDefault(network.name(), List.of()));
      for (Corridor corridor : corridors) {
        if (airspace.hasCorridor(corridor.name())
            && existing.getOrDefault(network.name(), List.of()).stream()
                .noneMatch(old ->
                    old.name().equals(corridor.name())
                        && old.cells().stream().allMatch(corridor.cells()::contains))) {
          throw RequestException.createInvalid(
              "corridor \"%s\" exists with other cells or in another network; list all its cells to extend it, or add it under a new name",
              corridor.name());
        }
      }
      if (!corridors.isEmpty() || !existing.containsKey(network.name())) {
        additions.add(new CorridorNetwork(network.name(), corridors));
      }
    }
    return additions;
  }

  /** Returns {@code airspace} with {@code additions} at the ends of its lists. */
  public static Airspace addCorridors(Airspace airspace, List<CorridorNetwork> additions) {
    if (additions.isEmpty()) {
      return airspace;
    }
    Map<String, List<Corridor>> corridorsByNetwork = groupCorridors(airspace);
    Set<String> extendedNames = new HashSet<>();
    for (CorridorNetwork network : listNewCorridors(airspace, additions)) {
      List<Corridor> corridors =
          corridorsByNetwork.computeIfAbsent(network.name(), _ -> new ArrayList<>());
      for (Corridor corridor : network.corridors()) {
        if (airspace.hasCorridor(corridor.name()) && extendedNames.add(corridor.name())) {
          corridors.set(airspace.getCorridor(corridor.name()).corridorIndex(), corridor);
        } else {
          corridors.add(corridor);
        }
      }
    }
    AirspaceConfig config = airspace.getConfig();
    return new Airspace(
        new AirspaceConfig(
            config.cellResolution(),
            config.layerCount(),
            config.layerHeightMeters(),
            config.slotSeconds(),
            config.defaultCapacity(),
            config.defaultNoiseDb(),
            config.maxLinkedCorridors(),
            config.capacities(),
            corridorsByNetwork.entrySet().stream()
                .map(entry -> new CorridorNetwork(entry.getKey(), List.copyOf(entry.getValue())))
                .toList(),
            config.earlierNoiseDefaults()));
  }

  private static Map<String, List<Corridor>> groupCorridors(Airspace airspace) {
    Map<String, List<Corridor>> corridorsByNetwork = new LinkedHashMap<>();
    for (CorridorNetwork network : airspace.getConfig().corridorNetworks()) {
      corridorsByNetwork.put(network.name(), new ArrayList<>(network.corridors()));
    }
    return corridorsByNetwork;
  }
}
