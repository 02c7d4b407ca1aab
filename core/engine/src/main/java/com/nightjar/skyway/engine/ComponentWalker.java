package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.corridor.Clause;
import com.nightjar.skyway.engine.corridor.CorridorSet;
import com.nightjar.skyway.engine.index.ClauseIndex;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Rule;
import java.util.List;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lower clauses on the components that a plan touches, for all slots of a block at once.
 * It follows choice clauses from the plan's corridors, so it reads nothing else of the network. It
 * reuses its buffers.
 */
final class ComponentWalker {
  private static final int LOOKUP_COST = 2;
  private static final int INITIAL_TERM_CAPACITY = 32;

  private final ClauseIndex clauses;
  private final RuleCertificates certificates;

  private final CorridorSet corridors = new CorridorSet();

  /** By index in {@link #corridors}, the slots in which it is in a component of the plan. */
  private final long[] reachedSlots = new long[Airspace.MAX_NETWORK_CORRIDOR_COUNT];

  /** By the same index, those of the reached slots whose clauses are still to be read. */
  private final long[] pendingSlots = new long[Airspace.MAX_NETWORK_CORRIDOR_COUNT];

  /** The indexes of the walk, each once for every time that it gained pending slots. */
  private final IntArrayList queue = new IntArrayList();

  /** The corridors that the walk reached in the block's last slot. */
  private final IntArrayList lastCorridors = new IntArrayList();

  ComponentWalker(ClauseIndex clauses, RuleCertificates certificates) {
    this.clauses = clauses;
    this.certificates = certificates;
  }

  /**
   * Appends the lower plans' terms to the plan's own. Returns a slot from the block's end to {@code
   * limitSlot} before which no lower clause starts or ends on the components of its last slot.
   */
  long addLowerTerms(
      Evaluation evaluation,
      int networkIndex,
      SlotBlock block,
      List<CorridorTerm> terms,
      long limitSlot) {
    long ownSlots = 0;
    for (int index = 0; index < terms.size(); index++) {
      ownSlots |= terms.get(index).slotMask;
    }
    clauses.selectSlots(networkIndex, block.getFirstSlot(ownSlots), block.getLimitSlot(ownSlots));
    for (int index = 0; index < terms.size(); index++) {
      reachCorridors(terms.get(index).clause, terms.get(index).slotMask);
    }
    long changeSlot = limitSlot;
    Int2ObjectHashMap<CorridorTerm> termByAddress =
        new Int2ObjectHashMap<>(INITIAL_TERM_CAPACITY, Hashing.DEFAULT_LOAD_FACTOR);
    for (int head = 0; head < queue.size(); head++) {
      int corridorIndex = queue.getInt(head);
      long slotMask = pendingSlots[corridorIndex];
      pendingSlots[corridorIndex] = 0;
      IntArrayList addresses =
          clauses.listAddresses(
              corridors.getCorridor(corridorIndex),
              block.getFirstSlot(slotMask),
              block.getLimitSlot(slotMask));
      evaluation.addCost(LOOKUP_COST + addresses.size());
      for (int index = 0; index < addresses.size(); index++) {
        int address = addresses.getInt(index);
        long endSlot = clauses.getEndSlot(address);
        long sharedSlots = slotMask & block.getSlotMask(clauses.getStartSlot(address), endSlot);
        CorridorTerm term = termByAddress.get(address);
        if (term == null && sharedSlots != 0) {
          term = readTerm(address, evaluation.view);
          if (term != null) {
            termByAddress.put(address, term);
            terms.add(term);
          }
        }
        if (term != null) {
          extendTerm(term, sharedSlots);
          changeSlot = endSlot < block.getEndSlot() ? changeSlot : Math.min(changeSlot, endSlot);
        }
      }
    }
    return finishWalk(networkIndex, block, changeSlot);
  }

  /** Clears the buffers, and lowers {@code limitSlot} to the next start of a clause. */
  private long finishWalk(int networkIndex, SlotBlock block, long limitSlot) {
    lastCorridors.clear();
    for (int index = 0; index < corridors.getSize(); index++) {
      if (block.getLimitSlot(reachedSlots[index]) == block.getEndSlot()) {
        lastCorridors.addInt(corridors.getCorridor(index));
      }
      reachedSlots[index] = 0;
    }
    corridors.removeAll();
    queue.clear();
    return lastCorridors.isEmpty() || limitSlot == block.getEndSlot()
        ? limitSlot
        : clauses.findNextStart(networkIndex, lastCorridors, block.getEndSlot(), limitSlot);
  }

  /** Returns null if the clause's plan is absent from {@code view}. */
  private @Nullable CorridorTerm readTerm(int address, PlanView view) {
    int handle = clauses.getHandle(address);
    return switch (certificates.getPresence(Rule.CORRIDOR, view, handle)) {
      case CERTAIN -> new CorridorTerm(clauses.readClause(address), handle, null);
      case POSSIBLE -> new CorridorTerm(clauses.readClause(address), handle, view.getBlocker());
      case ABSENT -> null;
    };
  }

  private void extendTerm(CorridorTerm term, long slotMask) {
    if ((slotMask & ~term.slotMask) != 0 && term.clause.isChoice()) {
      reachCorridors(term.clause, slotMask);
    }
    term.slotMask |= slotMask;
  }

  private void reachCorridors(Clause clause, long slotMask) {
    clauses.prefetchCorridors(clause.corridors());
    for (int corridor : clause.corridors()) {
      int index = corridors.addCorridor(corridor);
      long newSlots = slotMask & ~reachedSlots[index];
      if (newSlots != 0 && pendingSlots[index] == 0) {
        queue.addInt(index);
      }
      reachedSlots[index] |= newSlots;
      pendingSlots[index] |= newSlots;
    }
  }
}
