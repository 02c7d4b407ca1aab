package com.nightjar.skyway.analysis;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Window;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the airspace of one plan into slices in which the footprints of its {@link RelatedPlans}
 * have a bounded size. A plan of 100 bytes can have a footprint of a megabyte.
 */
public final class PlanSlicer {
  /** The entries of a slice's footprints, which take about 50 MB with their index. */
  private static final long MAX_ENTRY_COUNT = 200_000;

  /** An entry takes as much memory as this many references. */
  private static final long REFERENCES_PER_ENTRY = 32;

  private final Airspace airspace;
  private final long maxEntryCount;
  private final Runnable checkCancellation;

  /**
   * {@code checkCancellation} runs before each slice, and may raise an exception to end the work.
   */
  public PlanSlicer(Airspace airspace, Runnable checkCancellation) {
    this(airspace, MAX_ENTRY_COUNT, checkCancellation);
  }

  PlanSlicer(Airspace airspace, long maxEntryCount, Runnable checkCancellation) {
    this.airspace = airspace;
    this.maxEntryCount = maxEntryCount;
    this.checkCancellation = checkCancellation;
  }

  public Airspace getAirspace() {
    return airspace;
  }

  /**
   * Visits what the cell rules judge of {@code plans} in the cells and window of the last. Each
   * slice has every plan, in the same order. There is at least one.
   */
  public void visitCellSlices(List<Plan> plans, Consumer<List<Plan>> visitor) {
    visitSlices(
        plans, PlanParts.listCells(plans.getLast()), getAlignedWindow(plans.getLast()), visitor);
  }

  /** Does the same, but only in the cells that another of {@code plans} has too. */
  public void visitSharedCellSlices(List<Plan> plans, Consumer<List<Plan>> visitor) {
    CellSet ownCells = PlanParts.listCells(plans.getLast());
    long[] sharedCells =
        plans.subList(0, plans.size() - 1).stream()
            .flatMapToLong(other -> PlanParts.listCells(other).intersectCells(ownCells).stream())
            .toArray();
    visitSlices(plans, CellSet.of(sharedCells), getAlignedWindow(plans.getLast()), visitor);
  }

  /** Does the same for the corridor rule, unless it judges nothing of the last plan. */
  public void visitCorridorSlices(List<Plan> plans, Consumer<List<Plan>> visitor) {
    Plan own = PlanParts.selectCorridorPart(plans.getLast(), airspace);
    if (own.findEnclosingWindow() != null) {
      visitSlices(
          plans.stream().map(plan -> PlanParts.selectCorridorPart(plan, airspace)).toList(),
          null,
          getAlignedWindow(own),
          visitor);
    }
  }

  private Window getAlignedWindow(Plan plan) {
    return airspace.alignWindow(
        Objects.requireNonNullElse(plan.findEnclosingWindow(), new Window(0, 0)));
  }

  /** Halves {@code cells}, unless they are null for all cells, and then {@code window}. */
  private void visitSlices(
      List<Plan> plans, @Nullable CellSet cells, Window window, Consumer<List<Plan>> visitor) {
    checkCancellation.run();
    // Whether a freeze binds a flight with an exit also depends on the exit's cell and time.
    CellSet constrainedCells =
        cells == null
            ? null
            : CellSet.of(
                LongStream.concat(
                        cells.stream(),
                        plans.stream()
                            .map(plan -> plan.options().exit())
                            .filter(Objects::nonNull)
                            .flatMap(exit -> exit.listPositions().stream())
                            .mapToLong(FreezeExit.Position::cell))
                    .toArray());
    List<Plan> parts =
        plans.stream()
            .map(plan ->
                plan.withEffects(
                    Amendments.clipReservations(
                        (cells == null ? plan : PlanParts.selectCellPart(plan, cells))
                            .reservations(),
                        window),
                    constrainedCells == null
                        ? clipConstraints(plan, window)
                        : PlanParts.selectCellPart(plan, constrainedCells).constraints(),
                    plan.replaces()))
            .toList();
    long slotCount = countSlots(window);
    boolean isTooLarge = estimateEntries(parts, slotCount) > maxEntryCount;
    if (isTooLarge && cells != null && cells.size() > 1) {
      visitSlices(
          parts, CellSet.of(cells.stream().limit(cells.size() / 2).toArray()), window, visitor);
      visitSlices(
          parts, CellSet.of(cells.stream().skip(cells.size() / 2).toArray()), window, visitor);
    } else if (isTooLarge && slotCount > 1) {
      long middleNanos = airspace.getSlotStartNanos(airspace.getStartSlot(window) + slotCount / 2);
      visitSlices(parts, cells, new Window(window.startNanos(), middleNanos), visitor);
      visitSlices(parts, cells, new Window(middleNanos, window.endNanos()), visitor);
    } else {
      visitor.accept(parts);
    }
  }

  private static List<Constraint> clipConstraints(Plan plan, Window window) {
    return plan.constraints().stream()
        .filter(constraint -> constraint.window().overlapsWindow(window))
        .map(constraint ->
            constraint.withWindow(
                new Window(
                    Math.max(constraint.window().startNanos(), window.startNanos()),
                    Math.min(constraint.window().endNanos(), window.endNanos()))))
        .toList();
  }

  /** Each clause is referenced from each slot in which a clause starts or ends. */
  private long estimateEntries(List<Plan> plans, long slotCount) {
    long clauseCount =
        plans.stream()
            .flatMap(plan -> plan.constraints().stream())
            .filter(Constraint.CorridorConstraint.class::isInstance)
            .count();
    return plans.stream().mapToLong(this::estimateCellSlots).sum()
        + clauseCount * Math.min(slotCount, 2 * clauseCount) / REFERENCES_PER_ENTRY;
  }

  private long estimateCellSlots(Plan plan) {
    return Math.min(
        PlanSize.MAX_TRIPLE_COUNT,
        plan.reservations().stream()
            .mapToLong(reservation -> reservation.cells().size() * countSlots(reservation.window()))
            .sum());
  }

  private long countSlots(Window window) {
    return airspace.getEndSlot(window) - airspace.getStartSlot(window);
  }
}
