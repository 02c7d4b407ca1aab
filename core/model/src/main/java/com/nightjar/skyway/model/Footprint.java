package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The effects of one plan, by slot. Overlapping reservations count once. */
public final class Footprint {
  /** The limit of a plan that does not constrain a resource. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** All layers of one cell in one slot. */
  public record CellSlot(long slot, long cell) {}

  /** One corridor network in one slot. */
  public record NetworkSlot(long slot, int networkIndex) implements Comparable<NetworkSlot> {
    @Override
    public int compareTo(NetworkSlot other) {
      int order = Long.compare(slot, other.slot);
      return order != 0 ? order : Integer.compare(networkIndex, other.networkIndex);
    }
  }

  /** A value that applies from {@code startSlot} to {@code endSlot}, exclusive. */
  public record Interval<T>(long startSlot, long endSlot, T value) {
    public boolean containsSlot(long slot) {
      return startSlot <= slot && slot < endSlot;
    }
  }

  private final Plan plan;
  private final Airspace airspace;
  private final Map<CellSlot, Long> layerMasks = new LinkedHashMap<>();
  private final Map<NetworkSlot, BitSet> reservedCorridors = new LinkedHashMap<>();
  private final List<Interval<Constraint.CellConstraint>> cellConstraints = new ArrayList<>();
  private final List<Interval<CorridorClause>> clauses = new ArrayList<>();

  public Footprint(Plan plan, Airspace airspace) {
    this(plan, airspace, _ -> true);
  }

  /** Creates a footprint whose {@link #getLayerMasks} has only the included locations. */
  public Footprint(Plan plan, Airspace airspace, Predicate<CellSlot> isIncluded) {
    this.plan = plan;
    this.airspace = airspace;
    ReservedTriples.visitTriples(
        plan.reservations(),
        airspace,
        triple -> {
          addTriple(triple, isIncluded);
          return true;
        });
    for (Constraint constraint : plan.constraints()) {
      long startSlot = airspace.getStartSlot(constraint.window());
      long endSlot = airspace.getEndSlot(constraint.window());
      switch (constraint) {
        case Constraint.CellConstraint cellConstraint ->
            cellConstraints.add(new Interval<>(startSlot, endSlot, cellConstraint));
        case Constraint.CorridorConstraint corridor ->
            clauses.add(new Interval<>(startSlot, endSlot, CorridorClause.of(corridor, airspace)));
      }
    }
  }

  /** Returns a footprint without {@link #getLayerMasks}, which the corridor rule does not need. */
  public static Footprint createWithoutCells(Plan plan, Airspace airspace) {
    return new Footprint(plan, airspace, _ -> false);
  }

  /** Returns what a cap adds to the capacity or noise rule in a cell and slot that it covers. */
  public static CellDemand getCapDemand(Constraint.CellConstraint constraint, Conflict location) {
    return switch (constraint) {
      case Constraint.CapacityCap cap
          when location.rule() == Rule.CAPACITY
              && (cap.layerMask() >>> location.layer() & 1) != 0 ->
          CellDemand.ofCap(cap.limit());
      case Constraint.NoiseCap cap when location.rule() == Rule.NOISE ->
          CellDemand.ofCap(Noise.getEnergy(cap.limitDb()));
      default -> CellDemand.NONE;
    };
  }

  public Plan getPlan() {
    return plan;
  }

  /** Returns the reserved layers of each reserved cell and slot. */
  public Map<CellSlot, Long> getLayerMasks() {
    return layerMasks;
  }

  public Map<NetworkSlot, BitSet> getReservedCorridors() {
    return reservedCorridors;
  }

  /** Returns the constraints on cells, each with the slots of its window whatever its schedule. */
  public List<Interval<Constraint.CellConstraint>> getCellConstraints() {
    return cellConstraints;
  }

  public List<Interval<CorridorClause>> getClauses() {
    return clauses;
  }

  /** Returns what the plan adds to the capacity rule in each triple that it reserves. */
  public CellDemand getUnitDemand() {
    return CellDemand.ofLoad(
        plan.units(), plan.options().ruleVersion().isExemptFromClosures(plan.isEmergency()));
  }

  /** Returns what the plan adds to the noise rule in each cell and slot that it reserves. */
  public CellDemand getNoiseDemand() {

    return CellDemand.ofLoad(Noise.getEnergy(plan.getCountedNoiseDb(airspace)), false);
  }

  /** Returns the layers that the plan reserves in the cell and slot of {@code location}. */
  public long getLayerMask(Conflict location) {
    return layerMasks.getOrDefault(new CellSlot(location.slot(), location.cell()), 0L);
  }

  /**
   * Returns the plan's load and caps at {@code location}. Its freezes are left out, because they
   * bind only some plans: see {@link #isBoundBy}.
   */
  public CellDemand getDemand(Conflict location) {
    long layerMask = getLayerMask(location);
    CellDemand demand =
        switch (location.rule()) {
          case CAPACITY ->
              (layerMask >>> location.layer() & 1) == 0 ? CellDemand.NONE : getUnitDemand();
          case NOISE -> layerMask == 0 ? CellDemand.NONE : getNoiseDemand();
          case FREEZE ->
              layerMask == 0
                  ? CellDemand.NONE
                  : CellDemand.ofLoad(1, /* isExemptFromClosures= */ false);
          case TARGET_INACTIVE, CORRIDOR -> CellDemand.NONE;
        };
    for (Constraint.CellConstraint constraint : listConstraints(location)) {
      demand = demand.addDemand(getCapDemand(constraint, location));
    }
    return demand;
  }

  /** Returns the plan's constraints that cover the cell and slot of {@code location}. */
  public List<Constraint.CellConstraint> listConstraints(Conflict location) {
    return cellConstraints.isEmpty()
        ? List.of()
        : cellConstraints.stream()
            .map(Interval::value)
            .filter(constraint ->
                constraint.cells().contains(location.cell())
                    && constraint.coversSlot(location.slot(), airspace))
            .toList();
  }

  /**
   * Returns whether another plan's {@code constraint}, which covers {@code location}, is a freeze
   * that excludes this plan there.
   *
   * @param heldLayers the layers that the targets with at least the plan's units reserve there
   */
  public boolean isBoundBy(Constraint constraint, Conflict location, long heldLayers) {
    FreezeExit exit = plan.options().exit();
    long exemptLayers = plan.options().ruleVersion().exemptsAmendments() ? heldLayers : 0;
    return constraint instanceof Constraint.Freeze freeze
        && freeze.permits().bindsFlight(plan.operator(), plan.isEmergency())
        && Constraint.Freeze.bindsLayers(freeze.layerMask(), getLayerMask(location), exemptLayers)
        && (exit == null
            || !exit.passesFreeze(freeze, location.slot(), plan.options().annotations(), airspace));
  }

  public CorridorDemand getCorridorDemand(NetworkSlot location) {
    List<CorridorClause> slotClauses = new ArrayList<>();
    for (Interval<CorridorClause> clause : clauses) {
      if (clause.containsSlot(location.slot())
          && clause.value().networkIndex() == location.networkIndex()) {
        slotClauses.add(clause.value());
      }
    }
    return new CorridorDemand(slotClauses, reservedCorridors.getOrDefault(location, new BitSet()));
  }

  private void addTriple(ReservedTriples.Triple triple, Predicate<CellSlot> isIncluded) {
    CellSlot location = new CellSlot(triple.slot(), triple.cell());
    if (isIncluded.test(location)) {
      layerMasks.merge(location, 1L << triple.layer(), (first, second) -> first | second);
    }
    for (Airspace.CorridorIndex corridor : airspace.listCorridors(triple.cell())) {
      reservedCorridors
          .computeIfAbsent(
              new NetworkSlot(triple.slot(), corridor.networkIndex()), _ -> new BitSet())
          .set(corridor.corridorIndex());
    }
  }
}
