package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.DryRun;
import com.nightjar.skyway.engine.EngineReader;
import com.nightjar.skyway.engine.ViolationScan;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.AreaLoad;
import com.nightjar.skyway.replica.PackedOccupancy;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.storage.PendingRepairException;
import com.nightjar.skyway.storage.RepairQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates queries on the engine, at once or in slices that each take about a millisecond at most.
 */
final class ReadSlicer {
  /** The cells of one tile of the engine's index. */
  private static final int TILE_CELL_COUNT = 49;

  private static final int SLICE_SLOT_COUNT = 64;

  /**
   * {@code runSlice} takes each index in turn, and returns false if that slice must wait and be
   * repeated.
   */
  record Slices<T>(long count, LongPredicate runSlice, Supplier<T> getValue) {}

  /** Ends a query whose size did not show that it needs slices. */
  static final class LongSearchException extends RequestException {
    private static final long serialVersionUID = 1;

    LongSearchException() {
      super(ErrorCode.OVERLOADED, "too many dry runs wait for a long search of a corridor formula");
    }
  }

  private final Airspace airspace;
  private final EngineReader engine;

  ReadSlicer(Airspace airspace, EngineReader engine) {
    this.airspace = airspace;
    this.engine = engine;
  }

  /** Returns null while an undecided plan concerns the query. */
  @SuppressWarnings("unchecked") // Each case yields the type argument of its query.
  <T> @Nullable T evaluateQuery(Query<T> query, long position) {
    return (T)
        switch (query) {
          case Query.PlanById plan ->
              RepairQueue.<@Nullable PlanState>readWithoutWaiting(
                  () -> engine.readPlan(plan.id(), position));
          case Query.Occupancy area -> {
            List<OccupancyEntry> entries =
                engine.readOccupancy(area.cells(), area.window(), position);
            yield entries == null
                ? null
                : new AreaLoad(entries, engine.mayBeClosed(area.cells(), area.window()));
          }
          case Query.ActivePlans area ->
              engine.listActivePositions(area.cells(), area.window(), position, area.selection());
          case Query.DryRun dryRun -> {
            Verdict saved = findSavedVerdict(dryRun.plan(), position);
            yield saved != null || isPending(dryRun.plan(), position)
                ? saved
                : checkSmallPlan(dryRun.plan(), position);
          }
          default -> throw new IllegalArgumentException(query + " is for the read worker");
        };
  }

  /** Raises {@link PendingRepairException} while the block of the saved plan is being repaired. */
  @Nullable DecidedPlan findDecidedPlan(EncodedPlan plan) {
    return RepairQueue.<@Nullable DecidedPlan>readWithoutWaiting(
        () -> engine.findDecidedPlan(plan));
  }

  private @Nullable Verdict checkSmallPlan(EncodedPlan plan, long position) {
    DryRun dryRun = engine.startDryRun(plan, position);
    Verdict vote = dryRun.checkUntilLongSearch();
    if (dryRun.isSearching()) {
      throw new LongSearchException();
    }
    return vote;
  }

  /**
   * Each slice checks the query's age, because the engine may have evicted its slots since the
   * last.
   */
  <T> Slices<T> sliceQuery(Query<T> query, long position) {
    Window window = query.findWindow();
    Slices<T> slices = createSlices(query, position);
    return new Slices<>(
        slices.count(),
        index -> {
          long appendMicros = Positions.getMicros(engine.getAppendPosition());
          if (window == null) {
            requireRecentPosition(position, appendMicros);
          } else {
            PlanValidator.validateWindowStart(window, appendMicros);
          }
          return slices.runSlice().test(index);
        },
        slices.getValue());
  }

  /**
   * A query without a window, such as a rule change's, reads the slots from {@code position} on.
   */
  private static void requireRecentPosition(long position, long appendMicros) {
    if (appendMicros - Positions.getMicros(position)
        > TimeUnit.SECONDS.toMicros(PlanValidator.MAX_PAST_SECONDS)) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the read's position %s is over 1 hour old, so its slots may be evicted"
              .formatted(Positions.formatPosition(position)));
    }
  }

  @SuppressWarnings("unchecked") // Each case yields the type argument of its query.
  private <T> Slices<T> createSlices(Query<T> query, long position) {
    return (Slices<T>)
        switch (query) {
          case Query.Occupancy area -> sliceOccupancy(area, position);
          case Query.ActivePlans area -> sliceActivePlans(area, position);
          case Query.DryRun dryRun -> sliceDryRun(dryRun.plan(), position);
          case Query.Violations change -> sliceViolations(change, position);
          default -> throw new IllegalArgumentException(query + " is never large");
        };
  }

  private Slices<AreaLoad> sliceOccupancy(Query.Occupancy area, long position) {
    List<OccupancyEntry> entries = new PackedOccupancy();
    boolean[] mayBeClosed = {false};
    return sliceArea(
        area.cells(),
        area.window(),
        (cells, window) -> {
          AreaLoad load = evaluateQuery(new Query.Occupancy(cells, window), position);
          if (load != null) {
            entries.addAll(load.entries());
            mayBeClosed[0] |= load.mayBeClosed();
          }
          return load != null;
        },
        () -> new AreaLoad(entries, mayBeClosed[0]));
  }

  private Slices<List<Long>> sliceActivePlans(Query.ActivePlans area, long position) {
    LongHashSet positions = new LongHashSet();
    return sliceArea(
        area.cells(),
        area.window(),
        (cells, window) -> {
          List<Long> part = engine.listActivePositions(cells, window, position, area.selection());
          if (part != null) {
            positions.addAll(part);
          }
          return part != null;
        },
        () -> {
          long[] sorted = positions.stream().mapToLong(Long::longValue).sorted().toArray();
          return new LongArrayList(sorted, sorted.length, Long.MIN_VALUE);
        });
  }

  /**
   * Slices by groups of cells and by time. A group's last slice takes the slots after the engine's
   * last reservation.
   */
  private <T> Slices<T> sliceArea(
      CellSet cells, Window window, BiPredicate<CellSet, Window> readSlice, Supplier<T> getValue) {
    long startSlot = airspace.getStartSlot(window);
    long endSlot = airspace.getEndSlot(window);
    long slotCount = Math.max(1, engine.findReservedEndSlot(startSlot, endSlot) - startSlot);
    int cellCount = (int) Math.max(TILE_CELL_COUNT, Query.MAX_SLICE_SIZE / slotCount);
    long windowCount = Math.ceilDiv(slotCount, SLICE_SLOT_COUNT);
    return new Slices<>(
        Math.ceilDiv(cells.size(), cellCount) * windowCount,
        index -> {
          long firstSlot = startSlot + index % windowCount * SLICE_SLOT_COUNT;
          long nextSlot = (index + 1) % windowCount == 0 ? endSlot : firstSlot + SLICE_SLOT_COUNT;
          return readSlice.test(
              selectCells(cells, index / windowCount, cellCount),
              Window.ofSeconds(
                  airspace.getSlotStartSeconds(firstSlot), airspace.getSlotStartSeconds(nextSlot)));
        },
        getValue);
  }

  /** A pending plan would conflict with itself, so the first slice waits for its verdict. */
  private Slices<Verdict> sliceDryRun(EncodedPlan encoded, long position) {
    if (findSavedVerdict(encoded, position) instanceof Verdict verdict) {
      return new Slices<>(0, _ -> true, () -> verdict);
    }
    AtomicReference<@Nullable Verdict> saved = new AtomicReference<>();
    Slices<Verdict> check = sliceRuleCheck(encoded, position);
    return new Slices<>(
        check.count() + 1,
        index -> {
          if (index > 0) {
            return saved.get() != null || check.runSlice().test(index - 1);
          }
          saved.set(findSavedVerdict(encoded, position));
          return saved.get() != null || !isPending(encoded, position);
        },
        () -> Objects.requireNonNullElseGet(saved.get(), check.getValue()));
  }

  /** Returns whether {@code plan} has an undecided attempt at or below {@code position}. */
  private boolean isPending(EncodedPlan plan, long position) {
    return (engine.hasUndecidedAttempt(plan.id()) || engine.hasUndecidedAlias(plan))
        && PlanIdentity.listIds(plan, airspace).stream()
            .anyMatch(
                id -> engine.hasUndecidedAttempt(id) && engine.readPlan(id, position) == null);
  }

  /**
   * Judges the plan's cells in groups, as partitions do. The corridor rule spans cells and is the
   * last that is reported, so a final slice judges it alone, and is repeated until it has a vote.
   */
  private Slices<Verdict> sliceRuleCheck(EncodedPlan encoded, long position) {
    Plan plan = encoded.decodePlan();
    CellSet cells = PlanParts.listCells(plan);
    int groupCount = Math.ceilDiv(cells.size(), TILE_CELL_COUNT);
    Plan corridorPart = PlanParts.selectCorridorPart(plan, airspace);
    DryRun corridorRun =
        PlanParts.isEmpty(corridorPart)
            ? null
            : engine.startDryRun(PlanCodec.encodeSavedPlan(corridorPart, airspace), position);
    Verdict[] verdict = {Verdict.ADMITTED};
    return new Slices<>(
        groupCount + 1L,
        index -> {
          Verdict vote;
          if (index < groupCount) {
            vote =
                checkCells(
                    clipPlan(plan, verdict[0]),
                    selectCells(cells, index, TILE_CELL_COUNT),
                    position);
          } else {
            vote =
                corridorRun == null || verdict[0].conflict() != null
                    ? Verdict.ADMITTED
                    : corridorRun.runSlice();
          }
          if (vote != null) {
            verdict[0] = verdict[0].combineVotes(vote);
          }
          return vote != null;
        },
        () -> verdict[0]);
  }

  private Slices<RuleViolations> sliceViolations(Query.Violations query, long position) {
    ViolationScan scan =
        engine.startDryRun(query.plan(), position).startViolationScan(query.getEdit());
    List<RuleViolations> results = new ArrayList<>(1);
    return new Slices<>(
        1,
        _ -> scan.runSlice() instanceof RuleViolations result && results.add(result),
        results::getFirst);
  }

  /** Omits the slots in which no failure would be reported before that of {@code verdict}. */
  private Plan clipPlan(Plan plan, Verdict verdict) {
    if (!(verdict.conflict() instanceof Conflict conflict) || conflict.rule() != Rule.CAPACITY) {
      return plan;
    }
    Window window = new Window(Long.MIN_VALUE, airspace.getSlotStartNanos(conflict.slot() + 1));
    return plan.withEffects(
        Amendments.clipReservations(plan.reservations(), window),
        plan.constraints(),
        plan.replaces());
  }

  /** Returns the vote of all but the corridor rule, or null if it depends on an undecided plan. */
  private @Nullable Verdict checkCells(Plan plan, CellSet cells, long position) {
    Plan part = PlanParts.selectCellPart(plan, cells);
    return PlanParts.isEmpty(part)
        ? Verdict.ADMITTED
        : engine.startDryRun(PlanCodec.encodeSavedPlan(part, airspace), position).checkCellRules();
  }

  private @Nullable Verdict findSavedVerdict(EncodedPlan plan, long position) {
    DecidedPlan saved = findDecidedPlan(plan);
    return saved != null && saved.position() <= position ? saved.verdict() : null;
  }

  private static CellSet selectCells(CellSet cells, long groupIndex, int groupSize) {
    int start = (int) groupIndex * groupSize;
    long[] group = new long[Math.min(groupSize, cells.size() - start)];
    Arrays.setAll(group, index -> cells.getCell(start + index));
    return CellSet.of(group);
  }
}
