package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The capacities and retired corridors of every slot at every position. A lookup counts the changes
 * below its {@code endPosition}; of those that have started by its slot, the highest one decides.
 * It is immutable and thread-safe.
 */
public final class AirspaceRules {
  /** The {@code endPosition} that counts every change, and the slot by which all have started. */
  public static final long LATEST = Long.MAX_VALUE;

  private final Airspace airspace;
  private final List<RuleChange> changes = new ArrayList<>();
  private final List<RuleChange> defaultChanges = new ArrayList<>();
  private final Long2ObjectHashMap<List<RuleChange>> changesByCell = new Long2ObjectHashMap<>();
  private final Map<String, List<RuleChange>> changesByCorridor = new TreeMap<>();
  private final long[] startSlots;

  /** Applies the rule changes among {@code versions}, which rise, to version 0's airspace. */
  public AirspaceRules(Airspace airspace, Collection<Configuration.Version> versions) {
    this.airspace = airspace;
    for (Configuration.Version version : versions) {
      if (version.edit() instanceof RuleEdit edit) {
        indexChange(new RuleChange(edit, version.position(), airspace));
      }
    }
    startSlots = changes.stream().mapToLong(RuleChange::getStartSlot).sorted().distinct().toArray();
  }

  /** Returns the airspace of version 0. */
  public Airspace getAirspace() {
    return airspace;
  }

  /** Returns the capacity of each layer of {@code cell}, before caps. */
  public long getCapacity(long cell, long slot, long endPosition) {
    long capacity = getOwnCapacity(cell, slot, endPosition);
    return capacity == RuleChange.NO_CAPACITY ? getDefaultCapacity(slot, endPosition) : capacity;
  }

  /**
   * Reduces, with {@code select}, the capacities that a cell and slot may have if any of the {@code
   * undecided} changes are admitted too.
   */
  public long getCapacityBound(
      long cell,
      long slot,
      long endPosition,
      List<RuleChange> undecided,
      LongBinaryOperator select) {
    long bound = getCapacity(cell, slot, endPosition);
    if (undecided.isEmpty()) {
      return bound;
    }
    long defaultBound = getDefaultCapacity(slot, endPosition);
    boolean mayFollowDefault = getOwnCapacity(cell, slot, endPosition) == RuleChange.NO_CAPACITY;
    for (int index = 0; index < undecided.size(); index++) {
      RuleChange change = undecided.get(index);
      if (change.appliesTo(slot, endPosition)) {
        long capacity = change.getOwnCapacity(cell);
        Long defaultCapacity = change.getEdit().defaultCapacity();
        mayFollowDefault |= capacity == RuleChange.NO_CAPACITY;
        bound = capacity < 0 ? bound : select.applyAsLong(bound, capacity);
        defaultBound =
            defaultCapacity == null
                ? defaultBound
                : select.applyAsLong(defaultBound, defaultCapacity);
      }
    }
    return mayFollowDefault ? select.applyAsLong(bound, defaultBound) : bound;
  }

  /** Returns the lowest capacity that a cell and slot has at any position. */
  public long getLowestCapacity(long cell, long slot) {
    return changes.stream()
        .mapToLong(change -> getCapacity(cell, slot, change.getPosition()))
        .reduce(getCapacity(cell, slot, LATEST), Math::min);
  }

  /** Returns the limit that the airspace itself sets at {@code location}. */
  public CellDemand getDemand(Conflict location, long endPosition) {
    return location.rule() == Rule.CAPACITY
        ? CellDemand.ofCapacity(getCapacity(location.cell(), location.slot(), endPosition))
        : CellDemand.NONE;
  }

  /** Returns the highest capacity of a cell and slot that {@code plan} reserves, or 0. */
  public long getMaxCapacity(Plan plan, long endPosition) {
    return new Footprint(plan, airspace)
        .getLayerMasks().keySet().stream()
            .mapToLong(location -> getCapacity(location.cell(), location.slot(), endPosition))
            .max()
            .orElse(0);
  }

  public boolean isRetired(String corridor, long slot, long endPosition) {
    RuleChange change = findChange(changesByCorridor.get(corridor), slot, endPosition);
    return change != null && change.getEdit().retiredCorridors().contains(corridor);
  }

  /** Returns the sorted names of the corridors that are retired in {@code slot}. */
  public List<String> listRetiredCorridors(long slot, long endPosition) {
    return changesByCorridor.keySet().stream()
        .filter(corridor -> isRetired(corridor, slot, endPosition))
        .toList();
  }

  /**
   * Returns the first slot from {@code startSlot} in which a corridor is retired, or {@link
   * #LATEST}.
   */
  public long findRetiredSlot(String corridor, long startSlot, long endPosition) {
    long slot = changesByCorridor.containsKey(corridor) ? startSlot : LATEST;
    while (slot != LATEST && !isRetired(corridor, slot, endPosition)) {
      slot = findNextStartSlot(slot);
    }
    return slot;
  }

  /** Returns the first slot after {@code slot} in which a change starts, or {@link #LATEST}. */
  public long findNextStartSlot(long slot) {
    int index = Math.abs(Arrays.binarySearch(startSlots, slot) + 1);
    return index == startSlots.length ? LATEST : startSlots[index];
  }

  /** Returns the slot by which every change has started. */
  public long getLastStartSlot() {
    return changes.isEmpty() ? Long.MIN_VALUE : startSlots[startSlots.length - 1];
  }

  /** Returns the position of the highest change, or a value below all positions. */
  public long getLastPosition() {
    return changes.isEmpty() ? Long.MIN_VALUE : changes.getLast().getPosition();
  }

  /** Returns the airspace file with the capacities of {@code slot}. */
  public AirspaceConfig createConfig(long slot, long endPosition) {
    AirspaceConfig initial = airspace.getConfig();
    if (findChange(changes, slot, endPosition) == null) {
      return initial;
    }
    Map<Long, LongArrayList> cellsByCapacity = new TreeMap<>();
    Stream.concat(
            initial.capacities().stream().map(AirspaceConfig.Capacity::cells),
            changes.stream().map(RuleChange::getCells))
        .flatMapToLong(CellSet::stream)
        .forEach(cell ->
            cellsByCapacity
                .computeIfAbsent(getOwnCapacity(cell, slot, endPosition), _ -> new LongArrayList())
                .addLong(cell));
    cellsByCapacity.remove(RuleChange.NO_CAPACITY);
    return initial.withCapacities(
        getDefaultCapacity(slot, endPosition), createCapacities(cellsByCapacity));
  }

  static List<AirspaceConfig.Capacity> createCapacities(Map<Long, LongArrayList> cellsByCapacity) {
    return cellsByCapacity.entrySet().stream()
        .map(entry ->
            new AirspaceConfig.Capacity(CellSet.of(entry.getValue().toLongArray()), entry.getKey()))
        .toList();
  }

  long getOwnCapacity(long cell, long slot, long endPosition) {
    RuleChange change = findChange(changesByCell.get(cell), slot, endPosition);
    return change == null ? airspace.getOwnCapacity(cell) : change.getOwnCapacity(cell);
  }

  long getDefaultCapacity(long slot, long endPosition) {
    RuleChange change = findChange(defaultChanges, slot, endPosition);
    return change == null
        ? airspace.getConfig().defaultCapacity()
        : Objects.requireNonNull(change.getEdit().defaultCapacity());
  }

  private static @Nullable RuleChange findChange(
      @Nullable List<RuleChange> candidates, long slot, long endPosition) {
    if (candidates == null) {
      return null;
    }
    for (int index = candidates.size() - 1; index >= 0; index--) {
      RuleChange change = candidates.get(index);
      if (change.appliesTo(slot, endPosition)) {
        return change;
      }
    }
    return null;
  }

  private void indexChange(RuleChange change) {
    RuleEdit edit = change.getEdit();
    changes.add(change);
    if (edit.defaultCapacity() != null) {
      defaultChanges.add(change);
    }
    change.getCells().stream()
        .forEach(cell ->
            changesByCell.computeIfAbsent(cell, (long _) -> new ArrayList<>(1)).add(change));
    Stream.concat(edit.retiredCorridors().stream(), edit.reinstatedCorridors().stream())
        .forEach(
            name -> changesByCorridor.computeIfAbsent(name, _ -> new ArrayList<>()).add(change));
  }
}
