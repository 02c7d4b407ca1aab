package com.nightjar.skyway.model;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/** Derives the {@link RuleEdit} that leads to the capacities of an airspace file. */
public final class CapacityDifference {
  private CapacityDifference() {}

  /**
   * Returns {@code edit} with each capacity of {@code target} that {@code rules} lack in a slot
   * from {@code startSlot} on. Raises {@link RequestException} if anything else differs.
   */
  public static RuleEdit addDifference(
      RuleEdit edit, AirspaceRules rules, long startSlot, Airspace target) {
    AirspaceConfig config = target.getConfig();
    AirspaceConfig initial = rules.getAirspace().getConfig();
    if (!config
        .withCapacities(initial.defaultCapacity(), initial.capacities())
        .withEarlierNoiseDefaults(initial.earlierNoiseDefaults())
        .equals(initial)) {
      throw RequestException.createInvalid(
          "the airspace file differs from the cluster's in more than default_capacity and capacities");
    }
    boolean changesDefault = false;
    Map<Long, LongArrayList> cellsByCapacity = new TreeMap<>();
    for (long slot = startSlot;
        slot != AirspaceRules.LATEST;
        slot = rules.findNextStartSlot(slot)) {
      AirspaceConfig present = rules.createConfig(slot, AirspaceRules.LATEST);
      changesDefault |= present.defaultCapacity() != config.defaultCapacity();
      for (long cell :
          Stream.concat(present.capacities().stream(), config.capacities().stream())
              .flatMapToLong(entry -> entry.cells().stream())
              .toArray()) {
        if (target.getOwnCapacity(cell) != rules.getOwnCapacity(cell, slot, AirspaceRules.LATEST)) {
          cellsByCapacity
              .computeIfAbsent(target.getOwnCapacity(cell), _ -> new LongArrayList())
              .addLong(cell);
        }
      }
    }
    LongArrayList defaultCells = cellsByCapacity.remove(RuleChange.NO_CAPACITY);
    return new RuleEdit(
        changesDefault ? config.defaultCapacity() : null,
        AirspaceRules.createCapacities(cellsByCapacity),
        defaultCells == null ? CellSet.of() : CellSet.of(defaultCells.toLongArray()),
        edit.retiredCorridors(),
        edit.reinstatedCorridors(),
        edit.start());
  }
}
