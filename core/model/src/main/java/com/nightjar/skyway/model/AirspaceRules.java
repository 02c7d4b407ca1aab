package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.function.LongConsumer;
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

  /** The changes of a cell, from the highest down. Cells with the same changes share one list. */
  private static final class CellHistory {
    final RuleChange change;
    final long capacity;
    final @Nullable CellHistory previous;

    CellHistory(RuleChange change, long capacity, @Nullable CellHistory previous) {
      this.change = change;
      this.capacity = capacity;
      this.previous = previous;
    }
  }

  private final Airspace airspace;
  private final List<RuleChange> changes = new ArrayList<>();
  private final List<RuleChange> defaultChanges = new ArrayList<>();
  private final Long2ObjectHashMap<CellHistory> historyByCell;
  private final Map<String, List<RuleChange>> changesByCorridor = new TreeMap<>();
  private final long[] startSlots;

  /** Applies the rule changes among {@code versions}, which rise, to version 0's airspace. */
  public AirspaceRules(Airspace airspace, Collection<Configuration.Version> versions) {
    this(airspace, null, versions);
  }

  private AirspaceRules(
      Airspace airspace, @Nullable AirspaceRules base, Collection<Configuration.Version> versions) {
    this.airspace = airspace;
    historyByCell =
        base == null ? new Long2ObjectHashMap<>() : new Long2ObjectHashMap<>(base.historyByCell);
    if (base != null) {
      base.changes.forEach(this::indexChange);
    }
    for (Configuration.Version version : versions) {
      if (version.edit() instanceof RuleEdit edit) {
        RuleChange change = new RuleChange(edit, version.position(), airspace);
        indexChange(change);
        change.visitCapacities((cells, capacity) -> indexCells(change, cells, capacity));
      }
    }
    startSlots = changes.stream().mapToLong(RuleChange::getStartSlot).sorted().distinct().toArray();
  }

  /** Returns the rules of {@code versions}, which rise and include those of these rules. */
  public AirspaceRules withVersions(Collection<Configuration.Version> versions) {
    List<Configuration.Version> ruleVersions =
        versions.stream().filter(version -> version.edit() instanceof RuleEdit).toList();
    return changes.isEmpty() || ruleVersions.get(changes.size() - 1).position() == getLastPosition()
        ? new AirspaceRules(
            airspace, this, ruleVersions.subList(changes.size(), ruleVersions.size()))
        : new AirspaceRules(airspace, ruleVersions);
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
    long maxCapacity = 0;
    for (Reservation reservation : plan.reservations()) {
      // A capacity is constant between the start slots of changes.
      for (long slot = airspace.getStartSlot(reservation.window());
          slot < airspace.getEndSlot(reservation.window());
          slot = findNextStartSlot(slot)) {
        for (int index = 0; index < reservation.cells().size(); index++) {
          maxCapacity =
              Math.max(
                  maxCapacity, getCapacity(reservation.cells().getCell(index), slot, endPosition));
        }
      }
    }
    return maxCapacity;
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
    LongConsumer addCell =
        cell ->
            cellsByCapacity
                .computeIfAbsent(getOwnCapacity(cell, slot, endPosition), _ -> new LongArrayList())
                .addLong(cell);
    initial.capacities().forEach(entry -> entry.cells().stream().forEach(addCell));
    historyByCell.forEachLong((cell, _) -> addCell.accept(cell));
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
    CellHistory history = historyByCell.get(cell);
    while (history != null && !history.change.appliesTo(slot, endPosition)) {
      history = history.previous;
    }
    return history == null ? airspace.getOwnCapacity(cell) : history.capacity;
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

  private void indexCells(RuleChange change, CellSet cells, long capacity) {
    Map<@Nullable CellHistory, CellHistory> historyByPrevious = new HashMap<>();
    cells.stream()
        .forEach(cell ->
            historyByCell.put(
                cell,
                historyByPrevious.computeIfAbsent(
                    historyByCell.get(cell),
                    previous -> new CellHistory(change, capacity, previous))));
  }

  private void indexChange(RuleChange change) {
    RuleEdit edit = change.getEdit();
    changes.add(change);
    if (edit.defaultCapacity() != null) {
      defaultChanges.add(change);
    }
    Stream.concat(edit.retiredCorridors().stream(), edit.reinstatedCorridors().stream())
        .forEach(
            name -> changesByCorridor.computeIfAbsent(name, _ -> new ArrayList<>()).add(change));
  }
}
