package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A validated read whose answer has type {@code T}. The replica checks the age of its window. */
public sealed interface Query<T> {
  /** The (cell, slot) pairs of an area, or the bytes of a plan, that the engine handles at once. */
  int MAX_SLICE_SIZE = 1024;

  /** The slots of a flight whose dry run the engine handles at once. */
  int MAX_DRY_RUN_SLOT_COUNT = 32;

  /** Returns the time that the query concerns, or null if it needs no live slot. */
  default @Nullable Window findWindow() {
    return switch (this) {
      case Occupancy area -> area.window();
      case ActivePlans area -> area.window();
      // What an amendment's targets hold may be of any age.
      case DryRun dryRun
          when PlanCodec.decodePreamble(dryRun.plan().content()).replaces().isEmpty() ->
          dryRun.plan().decodePlan().findEnclosingWindow();
      default -> null;
    };
  }

  /** Returns the zones whose partitions answer the query, or null for all. */
  default int @Nullable [] findZones(Airspace airspace) {
    return switch (this) {
      case PlanById plan -> new int[] {plan.id().getHomeZone()};
      case StoredPlan plan -> new int[] {plan.id().getHomeZone()};
      case Occupancy area -> Zones.listCellZones(area.cells());
      case ActivePlans area -> PlanParts.listAreaZones(area.cells(), airspace);
      case Listing listing -> listing.filter().findZones(airspace);
      case DryRun dryRun when !dryRun.zones().isEmpty() ->
          dryRun.zones().stream().mapToInt(Integer::intValue).toArray();
      default -> null;
    };
  }

  /** Returns whether the reader thread answers the query from a store, without the engine. */
  default boolean readsHistory() {
    return this instanceof Listing
        || this instanceof StoredPlan
        || this instanceof State
        || this instanceof AppendPosition;
  }

  /** Returns whether the engine answers the query in slices. */
  default boolean isLarge(Airspace airspace) {
    return switch (this) {
      case Occupancy area -> countCellSlots(area.cells(), area.window(), airspace) > MAX_SLICE_SIZE;
      case ActivePlans area when !area.selection().includesReservations() ->
          area.cells().size() > MAX_SLICE_SIZE;
      case ActivePlans area ->
          countCellSlots(area.cells(), area.window(), airspace) > MAX_SLICE_SIZE;
      case Violations _ -> true;
      case DryRun dryRun ->
          dryRun.plan().id().isChange()
              || dryRun.plan().content().length > MAX_SLICE_SIZE
              || needsSlices(dryRun.plan().decodePlan(), airspace);
      default -> false;
    };
  }

  /** Each slot of a flight can have its own corridor formula. */
  private static boolean needsSlices(Plan plan, Airspace airspace) {
    Window window = plan.findFlightWindow();
    return !plan.constraints().isEmpty()
        || (window != null
            && airspace.getEndSlot(window) - airspace.getStartSlot(window)
                > MAX_DRY_RUN_SLOT_COUNT);
  }

  private static long countCellSlots(CellSet cells, Window window, Airspace airspace) {
    return cells.size() * (airspace.getEndSlot(window) - airspace.getStartSlot(window));
  }

  /** One plan. */
  record PlanById(PlanId id) implements Query<PlanState> {}

  /** One plan, from the store. The state is empty if only {@link PlanById} can answer. */
  record StoredPlan(PlanId id) implements Query<PlanState> {}

  /** The triples with load in an area. */
  record Occupancy(CellSet cells, Window window) implements Query<AreaLoad> {}

  /** The rising positions of the selected active plans of an area. */
  record ActivePlans(CellSet cells, Window window, AreaSelection selection)
      implements Query<List<Long>> {}

  /**
   * Up to {@code limit} plans in (after, until]. The work is bounded, so the page may end earlier.
   * With a limit of 0 the query only waits for its position.
   *
   * @param omitsArchived whether it leaves out archived plans, instead of failing
   */
  record Listing(PlanFilter filter, long after, long until, int limit, boolean omitsArchived)
      implements Query<PlanPage> {
    public Listing(PlanFilter filter, long after, long until, int limit) {
      this(filter, after, until, limit, /* omitsArchived= */ false);
    }

    public Listing(long after, int limit) {
      this(PlanFilter.ALL, after, Long.MAX_VALUE, limit);
    }

    public Listing selectPage(long newAfter, int newLimit) {
      return new Listing(filter, newAfter, until, newLimit, omitsArchived);
    }
  }

  /** The counts and digest of the whole regional replica. */
  record State() implements Query<StateSummary> {}

  /**
   * The verdict that a plan would get now. Nothing is saved.
   *
   * @param zones {@link Zones#listPlanZones}, or empty to ask every partition
   */
  record DryRun(EncodedPlan plan, List<Integer> zones) implements Query<Verdict> {

    public DryRun(EncodedPlan plan) {
      this(plan, List.of());
    }
  }

  /** The active plans that would break the rules of {@code plan}, which has a {@link RuleEdit}. */
  record Violations(EncodedPlan plan) implements Query<RuleViolations> {
    public RuleEdit getEdit() {
      return (RuleEdit)
          Objects.requireNonNull(PlanCodec.decodeOptions(plan.content()).change()).edit();
    }
  }

  /** The position through which one partition has stored every plan, apart from deferred ones. */
  record AppendPosition() implements Query<Long> {}

  /** A position that covers every plan that one partition's shard has acknowledged so far. */
  record AcknowledgedPosition() implements Query<Long> {}
}
