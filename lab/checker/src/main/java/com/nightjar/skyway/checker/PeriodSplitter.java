package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Splits plans and reads into slices by booked time, which are replayed in parallel. */
final class PeriodSplitter {
  /** The first and last slot that concern a plan or a read. */
  private record SlotRange(long first, long last) {
    static final SlotRange NONE = new SlotRange(Long.MAX_VALUE, Long.MIN_VALUE);

    static SlotRange of(Window window, Airspace airspace) {
      return new SlotRange(airspace.getStartSlot(window), airspace.getEndSlot(window) - 1);
    }

    /** Returns a bit for each range of {@code bounds} that this one overlaps. */
    long computeMask(long[] bounds) {
      long mask = 0;
      for (int index = 0; index + 1 < bounds.length; index++) {
        mask |= first < bounds[index + 1] && last >= bounds[index] ? 1L << index : 0;
      }
      return mask;
    }
  }

  static final int MAX_SLICE_COUNT = Long.SIZE;

  private PeriodSplitter() {}

  static List<Slice> splitPeriods(
      Airspace airspace,
      IntPredicate isOwnZone,
      List<DecidedPlan> plans,
      List<HistoryEntry.Read> reads,
      int sliceCount) {
    PlanFamilies families = new PlanFamilies();
    RangeSplitter splitter = new RangeSplitter();
    List<SlotRange> ranges =
        plans.parallelStream()
            .map(listed -> {
              Plan plan = listed.plan().decodePlan();
              families.addPlan(listed.getId(), plan.replaces());
              return findSlots(plan, listed.verdict().conflict(), airspace);
            })
            .toList();
    ranges.stream()
        .filter(range -> !range.equals(SlotRange.NONE))
        .forEach(range -> splitter.addPlan(range.first()));
    long[] bounds = splitter.computeBounds(sliceCount);

    Long2LongHashMap maskByFamily = new Long2LongHashMap(0);
    for (int index = 0; index < plans.size(); index++) {
      long mask = ranges.get(index).computeMask(bounds);
      if (mask != 0) {
        long family = families.findFamily(plans.get(index).getId());
        maskByFamily.put(family, maskByFamily.get(family) | mask);
      }
    }
    List<Slice> slices =
        IntStream.range(0, sliceCount)
            .mapToObj(index ->
                new Slice(
                    isOwnZone,
                    bounds[index],
                    bounds[index + 1],
                    new ArrayList<>(),
                    new ArrayList<>()))
            .toList();
    for (DecidedPlan plan : plans) {
      selectSlices(slices, maskByFamily.get(families.findFamily(plan.getId())))
          .forEach(slice -> slice.plans().add(plan));
    }
    for (HistoryEntry.Read read : reads) {
      selectSlices(slices, SlotRange.of(read.window(), airspace).computeMask(bounds))
          .forEach(slice -> slice.reads().add(read));
    }
    return slices;
  }

  /** What concerns no slot belongs to the first slice. */
  private static List<Slice> selectSlices(List<Slice> slices, long mask) {
    return IntStream.range(0, slices.size())
        .filter(index -> mask == 0 ? index == 0 : (mask >>> index & 1) != 0)
        .mapToObj(slices::get)
        .toList();
  }

  private static SlotRange findSlots(Plan plan, @Nullable Conflict conflict, Airspace airspace) {
    if (conflict != null && conflict.rule() != Rule.TARGET_INACTIVE) {
      return new SlotRange(conflict.slot(), conflict.slot());
    }
    return plan.findEnclosingWindow() instanceof Window window
        ? SlotRange.of(window, airspace)
        : SlotRange.NONE;
  }
}
