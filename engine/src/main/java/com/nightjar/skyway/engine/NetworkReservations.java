package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.EntryCursor;
import com.nightjar.skyway.engine.index.SlicedCounters;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.Tiles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Reads the reserved corridors and the clauses of one network from the index. */
final class NetworkReservations {
  /** Receives the reserved corridors from {@code 64 * wordIndex} in one slot. */
  interface MaskVisitor {
    void visitMask(long slot, int wordIndex, long mask);
  }

  /**
   * The lower plans that reserve some corridors in one slot.
   *
   * @param lastHandles for each corridor, the highest plan that is certainly active
   * @param blocker an attempt on which a higher reserver depends, if there is one
   * @param entries the handle, word index and mask of each reserver's entry
   */
  record Reservers(
      BitSet possibleCorridors,
      BitSet certainCorridors,
      List<Integer> lastHandles,
      @Nullable TrackedAttempt blocker,
      LongArrayList entries) {

    /** Returns the searched corridors that the plan of {@code handle} reserves. */
    BitSet getCorridors(int handle) {
      BitSet corridors = new BitSet();
      for (int index = 0; index < entries.size(); index += ENTRY_SIZE) {
        if (entries.getLong(index) == handle) {
          addCorridors(corridors, (int) entries.getLong(index + 1), entries.getLong(index + 2));
        }
      }
      return corridors;
    }
  }

  private static final int ENTRY_SIZE = 3;

  private final EngineState state;
  private final int networkIndex;

  NetworkReservations(EngineState state, int networkIndex) {
    this.state = state;
    this.networkIndex = networkIndex;
  }

  static void addCorridors(BitSet corridors, int wordIndex, long mask) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      corridors.set(wordIndex * Long.SIZE + Long.numberOfTrailingZeros(rest));
    }
  }

  /** Returns the indexed constraints of the network that overlap the slots. */
  List<TileConstraint> listConstraints(long startSlot, long endSlot) {
    int corridorCount =
        state.airspace.getConfig().corridorNetworks().get(networkIndex).corridors().size();
    List<TileConstraint> constraints = new ArrayList<>();
    for (int wordIndex = 0; wordIndex * Long.SIZE < corridorCount; wordIndex++) {
      state
          .tileTable
          .getTile(Tiles.getCorridorTile(networkIndex, wordIndex))
          .collectConstraints(startSlot, endSlot, -1L, constraints);
    }
    return constraints;
  }

  /** Returns those of {@code corridors} that any indexed plan reserves in any of the slots. */
  BitSet findReserved(BitSet corridors, long startSlot, long endSlot) {
    BitSet reserved = new BitSet();
    visitReserved(
        corridors,
        startSlot,
        endSlot,
        (_, wordIndex, mask) -> addCorridors(reserved, wordIndex, mask));
    return reserved;
  }

  /** Visits each slot in which an indexed plan reserves one of {@code corridors}. */
  void visitReserved(BitSet corridors, long startSlot, long endSlot, MaskVisitor visitor) {
    long[] words = corridors.toLongArray();
    for (long period : state.reservations.listPeriods(startSlot, endSlot)) {
      for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
        Area area = new Area(Tiles.getCorridorTile(networkIndex, wordIndex), 0, period);
        area.addResources(Tiles.getSlotMask(period, startSlot, endSlot), words[wordIndex]);
        SlicedCounters counters = state.reservations.readCounters(area);
        for (int slots = area.getSlotMask(); slots != 0; slots &= slots - 1) {
          int slotOffset = Integer.numberOfTrailingZeros(slots);
          long mask = counters.findAbove(slotOffset, words[wordIndex], 0);
          if (mask != 0) {
            visitor.visitMask(Tiles.getStartSlot(period) + slotOffset, wordIndex, mask);
          }
        }
      }
    }
  }

  /** Searches downward from the view, until each corridor has a reserver that is certain. */
  Reservers findLastReservers(
      BitSet corridors, long slot, IntFunction<PlanView.Presence> getPresence, PlanView view) {
    LongArrayList entries = listEntries(corridors, slot);
    long[] remainingMasks = corridors.toLongArray();
    BitSet possible = new BitSet();
    BitSet certain = new BitSet();
    List<Integer> lastHandles = new ArrayList<>();
    TrackedAttempt blocker = null;
    for (int index = entries.size() - ENTRY_SIZE; index >= 0; index -= ENTRY_SIZE) {
      int handle = (int) entries.getLong(index);
      int wordIndex = (int) entries.getLong(index + 1);
      long mask = entries.getLong(index + 2) & remainingMasks[wordIndex];
      PlanView.Presence presence = mask == 0 ? PlanView.Presence.ABSENT : getPresence.apply(handle);
      if (presence != PlanView.Presence.ABSENT) {
        addCorridors(possible, wordIndex, mask);
      }
      if (presence == PlanView.Presence.CERTAIN) {
        addCorridors(certain, wordIndex, mask);
        remainingMasks[wordIndex] &= ~mask;
        lastHandles.add(handle);
      } else if (presence == PlanView.Presence.POSSIBLE && blocker == null) {
        blocker = view.getBlocker();
      }
    }
    return new Reservers(possible, certain, lastHandles, blocker, entries);
  }

  private LongArrayList listEntries(BitSet corridors, long slot) {
    LongArrayList entries = new LongArrayList();
    long[] words = corridors.toLongArray();
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      long tile = Tiles.getCorridorTile(networkIndex, wordIndex);
      EntryCursor entry = state.reservations.openCursor(tile, 0, Tiles.getPeriod(slot));
      while (words[wordIndex] != 0 && entry.advanceEntry()) {
        long mask = entry.getMask(Tiles.getSlotOffset(slot)) & words[wordIndex];
        if (mask != 0) {
          entries.addLong(entry.getHandle());
          entries.addLong(wordIndex);
          entries.addLong(mask);
        }
      }
    }
    return entries;
  }
}
