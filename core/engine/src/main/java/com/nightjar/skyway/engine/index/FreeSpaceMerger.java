package com.nightjar.skyway.engine.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** One pass that joins the adjacent free ranges of a {@link WordArena}, in bounded steps. */
final class FreeSpaceMerger {
  /** Receives a maximal free range. */
  interface RangeVisitor {
    void visitRange(int address, int size);
  }

  private record Ranges(int size, IntArrayList addresses) {}

  private final ArrayDeque<Ranges> unmarkedRanges = new ArrayDeque<>();

  /** By chunk index, the offsets of the free words. */
  private final List<BitSet> freeOffsets = new ArrayList<>();

  /** The last chunk's ranges below this offset have been visited. */
  private int nextOffset;

  /** Takes over {@code addresses}. It precedes {@link #continueMerge}. */
  void addRanges(int size, IntArrayList addresses) {
    if (!addresses.isEmpty()) {
      unmarkedRanges.add(new Ranges(size, addresses));
    }
  }

  /** Handles about {@code stepCount} short ranges, and returns whether the pass has finished. */
  boolean continueMerge(int stepCount, RangeVisitor visitor) {
    for (int step = 0; step < stepCount && !isFinished(); ) {
      int size = unmarkedRanges.isEmpty() ? visitNextRange(visitor) : markNextRange();
      step += 1 + size / WordArena.MAX_RUN_SIZE;
    }
    return isFinished();
  }

  private boolean isFinished() {
    return unmarkedRanges.isEmpty() && freeOffsets.isEmpty();
  }

  private int markNextRange() {
    Ranges ranges = unmarkedRanges.getFirst();
    int address = ranges.addresses().popInt();
    if (ranges.addresses().isEmpty()) {
      unmarkedRanges.removeFirst();
    }
    int chunkIndex = address >>> WordArena.OFFSET_BITS;
    while (freeOffsets.size() <= chunkIndex) {
      freeOffsets.add(new BitSet(0));
    }
    int offset = WordArena.getOffset(address);
    freeOffsets.get(chunkIndex).set(offset, offset + ranges.size());
    return ranges.size();
  }

  private int visitNextRange(RangeVisitor visitor) {
    int offset = freeOffsets.getLast().nextSetBit(nextOffset);
    if (offset < 0) {
      freeOffsets.removeLast();
      nextOffset = 0;
      return 0;
    }
    nextOffset = freeOffsets.getLast().nextClearBit(offset);
    visitor.visitRange(
        (freeOffsets.size() - 1) << WordArena.OFFSET_BITS | offset, nextOffset - offset);
    return nextOffset - offset;
  }
}
