package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.OccupancyEntry;
import java.util.List;

/**
 * The answer to an occupancy query.
 *
 * @param mayBeClosed false only if no freeze or cap of 0 covers a part of the area
 */
public record AreaLoad(List<OccupancyEntry> entries, boolean mayBeClosed) {
  public static AreaLoad readFrom(BinaryReader reader) {
    List<OccupancyEntry> entries = new PackedOccupancy();
    for (int count = reader.readCount(); count > 0; count--) {
      entries.add(OccupancyEntry.readFrom(reader));
    }
    return new AreaLoad(entries, reader.readBoolean());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(entries, OccupancyEntry::writeTo).writeBoolean(mayBeClosed);
  }

  /** Merges the answers of two partitions in the order of their cells. */
  public AreaLoad mergeLoad(AreaLoad other) {
    List<OccupancyEntry> merged = new PackedOccupancy();
    int index = 0;
    for (OccupancyEntry entry : other.entries) {
      while (index < entries.size() && entries.get(index).cell() < entry.cell()) {
        merged.add(entries.get(index++));
      }
      merged.add(entry);
    }
    merged.addAll(entries.subList(index, entries.size()));
    return new AreaLoad(merged, mayBeClosed || other.mayBeClosed);
  }
}
