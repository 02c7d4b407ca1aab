package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.OccupancyEntry;
import java.time.Instant;
import java.util.List;

/** The answer to an occupancy read. */
public record OccupancyAnswer(List<Entry> entries, List<ClosedArea> closed, AppliedSet appliedSet) {
  /** Creates the answer for an area without a closure. */
  public OccupancyAnswer(List<Entry> entries, AppliedSet appliedSet) {
    this(entries, List.of(), appliedSet);
  }

  /** The load of one (cell, layer, slot), with its capacity after caps. */
  public record Entry(String cell, int layer, Instant slotStart, long units, long capacity) {
    public static Entry of(OccupancyEntry entry, Airspace airspace) {
      return new Entry(
          Cells.formatCell(entry.cell()),
          entry.layer(),
          Instant.ofEpochSecond(airspace.getSlotStartSeconds(entry.slot())),
          entry.units(),
          entry.capacity());
    }
  }
}
