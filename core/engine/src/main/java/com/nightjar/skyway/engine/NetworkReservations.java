package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.corridor.Clause;
import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.EntryCursor;
import com.nightjar.skyway.engine.index.LoadCounters;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Reads the reserved corridors of a network from the index. It reuses its buffers. */
final class NetworkReservations {
  /**
   * The lower plans that reserve some corridors in one slot.
   *
   * @param lastHandles for each corridor, the highest plan that is possibly active
   * @param blocker an attempt on which one of those depends, if there is one
   * @param entries rising words, each with a handle above a corridor that the plan reserves
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record Reservers(
      BitSet possibleCorridors,
      BitSet certainCorridors,
      List<Integer> lastHandles,
      @Nullable TrackedAttempt blocker,
      long[] entries) {

    /** Returns a new list with the reservations of one plan in the searched corridors. */
    List<Clause> listClauses(int handle) {
      List<Clause> clauses = new ArrayList<>(2);
      int firstIndex = Arrays.binarySearch(entries, createEntry(handle, 0));
      for (int index = firstIndex < 0 ? ~firstIndex : firstIndex;
          index < entries.length && getHandle(entries[index]) == handle;
          index++) {
        clauses.add(Clause.getReservation((int) entries[index]));
      }
      return clauses;
    }
  }

  private final ResourceIndex resources;
  private final RuleCertificates certificates;
  private final BitSet closureCorridors = new BitSet();

  /** For each of {@link #closureCorridors}, the slots in which a closure names it. */
  private final long[] closureSlots = new long[Airspace.MAX_NETWORK_CORRIDOR_COUNT];

  NetworkReservations(ResourceIndex resources, RuleCertificates certificates) {
    this.resources = resources;
    this.certificates = certificates;
  }

  /** Appends the index's reservations where {@code terms} has a closure. No others can matter. */
  void addCountedTerms(
      Evaluation evaluation, int networkIndex, SlotBlock block, List<CorridorTerm> terms) {
    closureCorridors.clear();
    for (CorridorTerm term : terms) {
      if (term.clause.isClosure()) {
        resources.reservations.prefetchCorridors(
            networkIndex, term.clause.corridors(), block.getFirstSlot(term.slotMask));
        for (int corridor : term.clause.corridors()) {
          long earlierSlots = closureCorridors.get(corridor) ? closureSlots[corridor] : 0;
          closureSlots[corridor] = earlierSlots | term.slotMask;
          closureCorridors.set(corridor);
        }
      }
    }
    Tiles.visitCorridorTiles(
        networkIndex,
        closureCorridors,
        (tile, mask) -> addTileTerms(evaluation, tile, mask, block, terms));
  }

  /** Searches downward from the plan, until each corridor has a reserver that is certain. */
  Reservers findLastReservers(
      Evaluation evaluation, int networkIndex, BitSet corridors, long slot) {
    long[] entries = listEntries(networkIndex, corridors, slot);
    evaluation.addCost((long) Evaluation.SCAN_COST * corridors.cardinality() + entries.length);
    BitSet possible = new BitSet();
    BitSet certain = new BitSet();
    List<Integer> lastHandles = new ArrayList<>();
    TrackedAttempt blocker = null;
    for (int index = entries.length - 1; index >= 0; index--) {
      int handle = getHandle(entries[index]);
      int corridor = (int) entries[index];
      PlanView.Presence presence =
          certain.get(corridor)
              ? PlanView.Presence.ABSENT
              : certificates.getPresence(Rule.CORRIDOR, evaluation.view, handle);
      if (presence != PlanView.Presence.ABSENT && !possible.get(corridor)) {
        possible.set(corridor);
        lastHandles.add(handle);
      }
      if (presence == PlanView.Presence.CERTAIN) {
        certain.set(corridor);
      } else if (presence == PlanView.Presence.POSSIBLE && blocker == null) {
        blocker = evaluation.view.getBlocker();
      }
    }
    Arrays.sort(entries);
    return new Reservers(possible, certain, lastHandles, blocker, entries);
  }

  private void addTileTerms(
      Evaluation evaluation, long tile, long mask, SlotBlock block, List<CorridorTerm> terms) {
    long remainingSlots = 0;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      remainingSlots |= closureSlots[Tiles.getCorridor(tile, rest)];
    }
    while (remainingSlots != 0) {
      long startSlot = block.getFirstSlot(remainingSlots);
      long period = Tiles.getPeriod(startSlot);
      long periodSlots = remainingSlots & ~block.getSlotsFrom(Tiles.getStartSlot(period + 1));
      remainingSlots &= ~periodSlots;
      // A corridor has only the first layer, whose lanes are the slot offsets.
      long laneShift = Tiles.getStartSlot(period) - block.startSlot();
      if (!resources.reservations.mayHaveEntry(tile, period, periodSlots >>> laneShift)) {
        continue;
      }
      evaluation.addCost(Evaluation.SCAN_COST);
      LoadCounters counters =
          resources.reservations.readCounters(
              resources.createArea(
                  tile, 0, period, mask, 1, startSlot, block.getLimitSlot(periodSlots)));
      for (long rest = mask; rest != 0; rest &= rest - 1) {
        int corridor = Tiles.getCorridor(tile, rest);
        long usedSlots = counters.findLanesAbove(rest, 0) << laneShift;
        long slotMask = usedSlots & periodSlots & closureSlots[corridor];
        if (slotMask != 0) {
          terms.add(
              new CorridorTerm(
                  CorridorTerm.Source.COUNTERS, Clause.getReservation(corridor), slotMask));
        }
      }
    }
  }

  /** Returns entries as in {@link Reservers}, but those of each corridor in position order. */
  private long[] listEntries(int networkIndex, BitSet corridors, long slot) {
    LongArrayList entries = new LongArrayList();
    Tiles.visitCorridorTiles(
        networkIndex,
        corridors,
        (tile, mask) -> {
          Area area = resources.createArea(tile, 0, Tiles.getPeriod(slot), mask, 1, slot, slot + 1);
          EntryCursor entry = resources.reservations.openCursor(area);
          while (entry.advanceEntry()) {
            for (long rest = entry.getMask(); rest != 0; rest &= rest - 1) {
              entries.addLong(createEntry(entry.getHandle(), Tiles.getCorridor(tile, rest)));
            }
          }
        });
    return entries.toLongArray();
  }

  private static long createEntry(int handle, int corridor) {
    return (long) handle << Integer.SIZE | corridor;
  }

  private static int getHandle(long entry) {
    return (int) (entry >> Integer.SIZE);
  }
}
