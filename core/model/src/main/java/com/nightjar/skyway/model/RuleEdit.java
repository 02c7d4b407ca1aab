package com.nightjar.skyway.model;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Changes capacities and retires corridors, in the slots from its start on. What it does not name
 * stays as it is. It is excluded if active plans would break the new rules.
 *
 * @param defaultCells the cells that lose their own capacity, and follow the default again
 * @param retiredCorridors the corridors that no constraint may name any more
 * @param start null, or an earlier time, for the slot of the change's position
 */
public record RuleEdit(
    @Nullable Long defaultCapacity,
    List<AirspaceConfig.Capacity> capacities,
    CellSet defaultCells,
    List<String> retiredCorridors,
    List<String> reinstatedCorridors,
    @Nullable Instant start)
    implements ConfigurationEdit {
  public static final RuleEdit EMPTY =
      new RuleEdit(null, List.of(), CellSet.of(), List.of(), List.of(), null);

  static RuleEdit readFrom(BinaryReader reader) {
    return new RuleEdit(
        reader.readOptional(BinaryReader::readVarint),
        reader.readList(
            _ -> new AirspaceConfig.Capacity(CellSet.readFrom(reader), reader.readVarint())),
        CellSet.readFrom(reader),
        reader.readList(BinaryReader::readString),
        reader.readList(BinaryReader::readString),
        reader.readOptional(BinaryReader::readInstant));
  }

  public boolean changesCapacities() {
    return defaultCapacity != null || !capacities.isEmpty() || defaultCells.size() > 0;
  }

  public RuleEdit withStart(@Nullable Instant newStart) {
    return new RuleEdit(
        defaultCapacity, capacities, defaultCells, retiredCorridors, reinstatedCorridors, newStart);
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeOptional(defaultCapacity, (capacity, _) -> writer.writeVarint(capacity));
    writer.writeList(
        capacities,
        (entry, _) -> {
          entry.cells().writeTo(writer);
          writer.writeVarint(entry.capacity());
        });
    defaultCells.writeTo(writer);
    writer
        .writeList(retiredCorridors, (name, _) -> writer.writeString(name))
        .writeList(reinstatedCorridors, (name, _) -> writer.writeString(name))
        .writeOptional(start, (time, _) -> writer.writeInstant(time));
  }

  @Override
  public void validateEdit(Airspace airspace) {
    if (withStart(null).equals(EMPTY)) {
      throw RequestException.createInvalid(
          "the change of the airspace is empty, expected a capacity or a corridor");
    }
    if (defaultCapacity != null) {
      PlanValidator.requireRange("default_capacity", defaultCapacity, 0, Integer.MAX_VALUE);
    }
    if (start != null) {
      PlanValidator.requireRange(
          "start, in Unix seconds,", start.getEpochSecond(), 0, Window.OPEN_END_SECONDS - 1);
    }
    LongHashSet cells = new LongHashSet();
    validateCells("default_cells", defaultCells, cells, airspace);
    for (AirspaceConfig.Capacity entry : capacities) {
      PlanValidator.requireRange("capacities.capacity", entry.capacity(), 0, Integer.MAX_VALUE);
      validateCells("capacities.cells", entry.cells(), cells, airspace);
    }
    Set<Airspace.CorridorIndex> corridors = new HashSet<>();
    for (String name :
        Stream.concat(retiredCorridors.stream(), reinstatedCorridors.stream()).toList()) {
      if (!corridors.add(airspace.getCorridor(name))) {
        throw RequestException.createInvalid("the change names corridor \"%s\" twice", name);
      }
    }
  }

  private static void validateCells(
      String fieldName, CellSet cells, LongHashSet earlierCells, Airspace airspace) {
    for (long cell : cells.stream().toArray()) {
      PlanValidator.validateCell(fieldName, cell, airspace.getCellResolution());
      if (!earlierCells.add(cell)) {
        throw RequestException.createInvalid(
            "the change names cell %s twice", Cells.formatCell(cell));
      }
    }
  }
}
