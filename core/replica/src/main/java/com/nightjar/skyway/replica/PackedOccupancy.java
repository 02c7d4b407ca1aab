package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * The entries of one occupancy answer, in arrays of words. A million objects would lengthen every
 * pause of the garbage collector while the client reads them.
 */
public final class PackedOccupancy extends AbstractList<OccupancyEntry> {
  private static final int WORD_COUNT = 4;
  private static final int CHUNK_ENTRY_COUNT = 4096;

  private final List<LongArrayList> chunks = new ArrayList<>();
  private int size;

  /** Raises {@link RequestException} above {@link PlanValidator#MAX_QUERY_ENTRY_COUNT} entries. */
  @Override
  public boolean add(OccupancyEntry entry) {
    if (size == PlanValidator.MAX_QUERY_ENTRY_COUNT) {
      throw RequestException.createLimitExceeded(
          "the answer has more than the limit of %d entries", size);
    }
    if (size++ % CHUNK_ENTRY_COUNT == 0) {
      chunks.add(
          new LongArrayList(
              size == 1 ? WORD_COUNT : WORD_COUNT * CHUNK_ENTRY_COUNT, Long.MIN_VALUE));
    }
    LongArrayList words = chunks.getLast();
    words.addLong(entry.cell());
    words.addLong(entry.slot() * Airspace.MAX_LAYER_COUNT + entry.layer());
    words.addLong(entry.units());
    words.addLong(entry.capacity());
    return true;
  }

  @Override
  public OccupancyEntry get(int index) {
    LongArrayList words = chunks.get(index / CHUNK_ENTRY_COUNT);
    int offset = index % CHUNK_ENTRY_COUNT * WORD_COUNT;
    long slotAndLayer = words.getLong(offset + 1);
    return new OccupancyEntry(
        words.getLong(offset),
        Math.floorMod(slotAndLayer, Airspace.MAX_LAYER_COUNT),
        Math.floorDiv(slotAndLayer, Airspace.MAX_LAYER_COUNT),
        words.getLong(offset + 2),
        words.getLong(offset + 3));
  }

  @Override
  public int size() {
    return size;
  }
}
