package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.ClauseIndex;
import com.nightjar.skyway.engine.index.EntryCursor;
import com.nightjar.skyway.engine.index.LayerSlots;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RuleChange;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.RuleViolations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists the plans that a rule change conflicts with, in slices of bounded work. An undecided plan
 * counts as active.
 */
public final class ViolationScan {
  private final ResourceIndex resources;
  private final ChangeLog changes;

  private final OverloadFinder finder;
  private final Supplier<PlanView> createView;
  private final PrimitiveIterator.OfLong periods;
  private final Iterator<String> retiredCorridors;
  private final List<OverloadFinder.Bucket> buckets = new ArrayList<>();
  private final List<OverloadFinder.Overload> overloads = new ArrayList<>();
  private final Set<PlanId> ids = new HashSet<>();

  /** By address. A clause keeps its address while it is present in a readable view. */
  private final IntHashSet reportedClauses = new IntHashSet();

  private long period;
  private long endSlot;
  private long remainingCost;

  ViolationScan(
      ResourceIndex resources, ChangeLog changes, RuleEdit edit, Supplier<PlanView> createView) {
    this.resources = resources;
    this.changes = changes;
    this.createView = createView;
    RuleChange change = new RuleChange(edit, createView.get().getEndPosition(), resources.airspace);
    finder = new OverloadFinder(resources, changes, change);
    retiredCorridors = edit.retiredCorridors().iterator();
    long[] rising = resources.reservations.listPeriods(change.getStartSlot(), Long.MAX_VALUE);
    periods =
        IntStream.rangeClosed(1, rising.length)
            .mapToLong(count -> rising[rising.length - count])
            .iterator();
  }

  /** Returns the result, or null if it needs another slice or follows an undecided change. */
  public @Nullable RuleViolations runSlice() {
    PlanView view = createView.get();
    TrackedAttempt lowerChange = changes.findFirstPendingAttempt();
    if (lowerChange != null && lowerChange.position < view.getEndPosition()) {
      return null;
    }
    for (remainingCost = Evaluation.SLICE_COST;
        remainingCost > 0;
        remainingCost -= Evaluation.SCAN_COST) {
      if (!overloads.isEmpty()) {
        checkOverload(overloads.removeLast(), view);
      } else if (!buckets.isEmpty()) {
        finder.addOverloads(buckets.removeLast(), overloads);
      } else if (periods.hasNext() && !isFull()) {
        // The latest period is first, so that the end is known once the list is full.
        period = periods.nextLong();
        buckets.addAll(finder.listBuckets(period));
      } else if (retiredCorridors.hasNext()) {
        finder.visitRetiredClauses(
            resources.airspace.getCorridor(retiredCorridors.next()),
            address -> checkClause(address, view));
      } else {
        return new RuleViolations(ids.stream().sorted().toList(), endSlot);
      }
    }
    return null;
  }

  private void checkOverload(OverloadFinder.Overload overload, PlanView view) {
    for (long rest = overload.lanes(); rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      long slot = Tiles.getStartSlot(period) + LayerSlots.getSlotOffset(lane);
      if (!isFull() || slot >= endSlot) {
        long layerMask = 1L << LayerSlots.getLayer(overload.band(), lane);
        checkTriple(
            resources.createArea(
                overload.tile(),
                overload.band(),
                period,
                overload.bit(),
                layerMask,
                slot,
                slot + 1),
            view);
      }
    }
  }

  private void checkTriple(Area triple, PlanView view) {
    IntHashSet handles = new IntHashSet();
    long units = 0;
    for (EntryCursor entry = resources.reservations.openCursor(triple); entry.advanceEntry(); ) {
      if (view.getPresence(entry.getHandle()) != PlanView.Presence.ABSENT
          && handles.add(entry.getHandle())) {
        units += entry.getUnits();
      }
    }
    remainingCost -= Evaluation.SCAN_COST + handles.size();
    if (units
        > finder.getLoweredCapacity(
            triple.getTile(), triple.getUnionMask(), triple.getStartSlot())) {
      handles.forEachInt(handle -> addViolation(view, handle, triple.getEndSlot()));
    }
  }

  private void checkClause(int address, PlanView view) {
    ClauseIndex clauses = resources.tileTable.getClauses();
    int handle = clauses.getHandle(address);
    remainingCost--;
    if (view.getPresence(handle) != PlanView.Presence.ABSENT && reportedClauses.add(address)) {
      addViolation(view, handle, clauses.getEndSlot(address));
    }
  }

  private void addViolation(PlanView view, int handle, long violationEndSlot) {
    endSlot = Math.max(endSlot, violationEndSlot);
    if (!isFull()) {
      ids.add(view.getId(handle));
    }
  }

  private boolean isFull() {
    return ids.size() > RuleViolations.MAX_LISTED_COUNT;
  }
}
