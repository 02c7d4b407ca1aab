package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceConfig.Corridor;
import com.nightjar.skyway.model.AirspaceConfig.CorridorNetwork;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Adds corridors and networks to an airspace so that the existing ones keep their indexes. */
public final class CorridorAdditions {
  private CorridorAdditions() {}

  /**
   * Returns the part of {@code networks} that {@code airspace} lacks. It raises {@link
   * RequestException} for an existing corridor with other cells or in another network.
   */
  public static List<CorridorNetwork> listNewCorridors(
      Airspace airspace, List<CorridorNetwork> networks) {
    Map<String, List<Corridor>> existing = groupCorridors(airspace);
    Set<String> existingNames =
        existing.values().stream()
            .flatMap(List::stream)
            .map(Corridor::name)
            .collect(Collectors.toSet());
    List<CorridorNetwork> additions = new ArrayList<>();
    for (CorridorNetwork network : networks) {
      List<Corridor> corridors = new ArrayList<>(network.corridors());
      corridors.removeAll(existing.getOrDefault(network.name(), List.of()));
      for (Corridor corridor : corridors) {
        if (existingNames.contains(corridor.name())) {
          throw RequestException.createInvalid(
              "corridor \"%s\" exists with other cells or in another network; add it under a new name, and retire the old one",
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
    for (CorridorNetwork network : additions) {
      corridorsByNetwork
          .computeIfAbsent(network.name(), _ -> new ArrayList<>())
          .addAll(network.corridors());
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
