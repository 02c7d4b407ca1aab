package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.PlanRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Plans in position order. No plan of the query at or below {@code completeThrough} is missing. */
public record PlanPage(List<PlanRecord> records, long completeThrough) {
  public static PlanPage readFrom(BinaryReader reader) {
    return new PlanPage(reader.readList(PlanRecord::readFrom), reader.readLong());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(records, PlanRecord::writeTo).writeLong(completeThrough);
  }

  /** Merges the pages of several partitions, of which only some may know a plan's replacement. */
  public static PlanPage mergePages(List<PlanPage> pages, int limit) {
    long completeThrough = pages.stream().mapToLong(PlanPage::completeThrough).min().orElseThrow();
    List<PlanRecord> copies = new ArrayList<>();
    pages.forEach(page -> copies.addAll(page.records));
    copies.sort(Comparator.comparingLong(PlanRecord::getPosition));
    List<PlanRecord> records = new ArrayList<>(copies.size());
    for (PlanRecord copy : copies) {
      if (copy.getPosition() > completeThrough) {
        break;
      } else if (records.isEmpty() || records.getLast().getPosition() != copy.getPosition()) {
        records.add(copy);
      } else if (records.getLast().replacement() == null) {
        records.set(records.size() - 1, copy);
      }
    }
    return records.size() <= limit
        ? new PlanPage(List.copyOf(records), completeThrough)
        : new PlanPage(records.subList(0, limit), records.get(limit - 1).getPosition());
  }
}
