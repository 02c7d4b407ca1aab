package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.OccupancyEntry;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** A replica's entries as those of an answer. {@link ResponseWriter} needs no conversion. */
public final class OccupancyEntries extends AbstractList<OccupancyAnswer.Entry>
    implements RandomAccess {
  final List<OccupancyEntry> source;
  final Airspace airspace;

  public OccupancyEntries(List<OccupancyEntry> source, Airspace airspace) {
    this.source = source;
    this.airspace = airspace;
  }

  @Override
  public OccupancyAnswer.Entry get(int index) {
    return OccupancyAnswer.Entry.of(source.get(index), airspace);
  }

  @Override
  public int size() {
    return source.size();
  }
}
