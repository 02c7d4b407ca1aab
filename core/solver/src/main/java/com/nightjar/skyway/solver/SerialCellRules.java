package com.nightjar.skyway.solver;

import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.CellDemand;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.GuardMeasurement;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleChange;
import com.nightjar.skyway.model.RuleViolations;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The capacity, noise and freeze rules of {@link SerialRule}. Each is a sum of {@link CellDemand}s.
 * Nothing is removed: a predicate selects the plans that count.
 */
final class SerialCellRules {
  private static final int BLOCK_SLOT_COUNT = 16;

  /** One plan's demand at a location. */
  private record Term(AdmittedPlan plan, CellDemand demand) {}

  private record OwnedConstraint(AdmittedPlan plan, Constraint.CellConstraint constraint) {}

  private interface ReserverVisitor {
    void visitReserver(AdmittedPlan plan, int layer);
  }

  private static final class CellRecords {
    /** By block of slots, in position order: plan index << 32 | layer << 16 | mask of slots. */
    final Long2ObjectHashMap<LongArrayList> reservations = new Long2ObjectHashMap<>();

    final List<OwnedConstraint> constraints = new ArrayList<>();
  }

  private final Supplier<AirspaceRules> getRules;
  private final List<AdmittedPlan> plans;
  private final Long2ObjectHashMap<CellRecords> recordsByCell = new Long2ObjectHashMap<>();

  SerialCellRules(Supplier<AirspaceRules> getRules, List<AdmittedPlan> plans) {
    this.getRules = getRules;
    this.plans = plans;
  }

  void addPlan(AdmittedPlan plan, Footprint footprint) {
    footprint.getLayerMasks().forEach((location, mask) -> addReservation(plan, location, mask));
    for (var interval : footprint.getCellConstraints()) {
      OwnedConstraint constraint = new OwnedConstraint(plan, interval.value());
      interval.value().cells().stream()
          .forEach(cell -> getOrCreateRecords(cell).constraints.add(constraint));
    }
  }

  /** Returns the first failure in {@link Conflict#REPORT_ORDER}, with its core. */
  @Nullable Conflict findConflict(Footprint footprint, Predicate<AdmittedPlan> isCounted) {
    TreeSet<Conflict> failures = new TreeSet<>(Conflict.REPORT_ORDER);
    Consumer<Conflict> checkLocation =
        location -> {
          if (isViolated(footprint, location, isCounted)) {
            failures.add(location);
          }
        };
    visitLocations(footprint, checkLocation);
    if (failures.isEmpty()) {
      return null;
    }
    Conflict first = failures.first();
    List<PlanId> core = findCore(footprint, first, isCounted);
    return new Conflict(first.rule(), first.slot(), first.cell(), first.layer(), 0, null, core);
  }

  /** Returns the first triple in which the counted plans exceed a capacity of {@code change}. */
  @Nullable Conflict findChangeConflict(RuleChange change, Predicate<AdmittedPlan> isCounted) {
    Map.Entry<Conflict, List<Term>> first = findOverloads(change, isCounted).firstEntry();
    if (first == null) {
      return null;
    }
    Conflict triple = first.getKey();
    List<Term> core =
        CellDemand.ofCapacity(change.getNewCapacity(getRules.get(), triple.cell(), triple.slot()))
            .findCore(first.getValue(), Term::demand);
    return Conflict.createCapacity(triple.slot(), triple.cell(), triple.layer(), listIds(core));
  }

  Stream<RuleViolations> streamViolations(RuleChange change, Predicate<AdmittedPlan> isCounted) {
    return findOverloads(change, isCounted).entrySet().stream()
        .map(entry -> new RuleViolations(listIds(entry.getValue()), entry.getKey().slot() + 1));
  }

  private static List<PlanId> listIds(List<Term> terms) {
    return terms.stream().map(term -> term.plan().id).toList();
  }

  private TreeMap<Conflict, List<Term>> findOverloads(
      RuleChange change, Predicate<AdmittedPlan> isCounted) {
    AirspaceRules rules = getRules.get();
    TreeMap<Conflict, List<Term>> termsByTriple = new TreeMap<>(Conflict.REPORT_ORDER);
    long[] cells =
        change.getEdit().defaultCapacity() == null
            ? change.getCells().stream().toArray()
            : recordsByCell.keySet().stream().mapToLong(Long::longValue).toArray();
    for (long cell : cells) {
      visitReservedSlots(
          cell,
          change.getStartSlot(),
          Long.MAX_VALUE,
          slot -> {
            CellDemand limit = CellDemand.ofCapacity(change.getNewCapacity(rules, cell, slot));
            for (int layer = 0; layer < rules.getAirspace().getConfig().layerCount(); layer++) {
              Conflict triple = Conflict.createCapacity(slot, cell, layer, List.of());
              List<Term> terms = listLoadsAndCaps(triple, isCounted);
              terms.removeIf(term -> term.demand().load() == 0);
              if (terms.stream()
                  .map(Term::demand)
                  .reduce(limit, CellDemand::addDemand)
                  .isViolated()) {
                termsByTriple.put(triple, terms);
              }
            }
          });
    }
    return termsByTriple;
  }

  /**
   * Returns, for the capacity and the noise rule, the first limited location with the least
   * headroom.
   */
  List<GuardMeasurement> listTightestFigures(
      Footprint footprint, Predicate<AdmittedPlan> isCounted) {

    Map<Rule, GuardMeasurement> figureByRule = new EnumMap<>(Rule.class);
    visitLocations(
        footprint,
        location -> {
          CellDemand own = footprint.getDemand(location);
          CellDemand total =
              own.addDemand(sumDemands(location, listTerms(footprint, location, isCounted)));
          long limit = own.load() > 0 ? total.limit() : own.limit();
          if (limit != Footprint.NO_LIMIT) {
            figureByRule.merge(
                location.rule(),
                new GuardMeasurement(location, total.load(), limit),
                BinaryOperator.minBy(GuardMeasurement.HEADROOM_ORDER));
          }
        });
    return List.copyOf(figureByRule.values());
  }

  boolean isViolated(Footprint footprint, Conflict location, Predicate<AdmittedPlan> isCounted) {
    CellDemand own = footprint.getDemand(location);
    return own.causesViolation(
        own.addDemand(sumDemands(location, listTerms(footprint, location, isCounted))));
  }

  /** Returns the demand of the counted plans under the capacity or noise rule. */
  CellDemand getDemand(Conflict location, Predicate<AdmittedPlan> isCounted) {
    return listLoadsAndCaps(location, isCounted).stream()
        .map(Term::demand)
        .reduce(CellDemand.NONE, CellDemand::addDemand);
  }

  /** Visits, in no fixed order, the slots of a range in which {@code cell} was ever reserved. */
  void visitReservedSlots(long cell, long startSlot, long endSlot, LongConsumer visitor) {
    CellRecords records = recordsByCell.get(cell);
    if (records == null) {
      return;
    }
    records.reservations.forEach((block, entries) -> {
      long slotMask = 0;
      for (int index = 0; index < entries.size(); index++) {
        slotMask |= entries.getLong(index);
      }
      for (int offset = 0; offset < BLOCK_SLOT_COUNT; offset++) {
        long slot = block * BLOCK_SLOT_COUNT + offset;
        if ((slotMask >>> offset & 1) != 0 && startSlot <= slot && slot < endSlot) {
          visitor.accept(slot);
        }
      }
    });
  }

  private void visitLocations(Footprint footprint, Consumer<Conflict> visitor) {
    footprint
        .getLayerMasks()
        .forEach((location, mask) -> visitReservedLocations(location, mask, visitor));
    footprint.getCellConstraints().forEach(cap -> visitCappedLocations(cap, visitor));
  }

  private static void visitReservedLocations(
      Footprint.CellSlot location, long layerMask, Consumer<Conflict> visitor) {
    for (long mask = layerMask; mask != 0; mask &= mask - 1) {
      int layer = Long.numberOfTrailingZeros(mask);
      visitor.accept(Conflict.createCapacity(location.slot(), location.cell(), layer, List.of()));
    }
    visitor.accept(Conflict.createNoise(location.slot(), location.cell(), List.of()));
    visitor.accept(Conflict.createFreeze(location.slot(), location.cell(), List.of()));
  }

  /** A cap can fail only where something is reserved, so empty slots are skipped. */
  private void visitCappedLocations(
      Footprint.Interval<Constraint.CellConstraint> interval, Consumer<Conflict> visitor) {
    if (interval.value() instanceof Constraint.Freeze) {
      return;
    }
    for (long cell : interval.value().cells().stream().toArray()) {
      visitReservedSlots(
          cell,
          interval.startSlot(),
          interval.endSlot(),
          slot -> {
            if (interval.value() instanceof Constraint.CapacityCap cap) {
              for (long mask = cap.layerMask(); mask != 0; mask &= mask - 1) {
                int layer = Long.numberOfTrailingZeros(mask);
                visitor.accept(Conflict.createCapacity(slot, cell, layer, List.of()));
              }
            } else {
              visitor.accept(Conflict.createNoise(slot, cell, List.of()));
            }
          });
    }
  }

  private List<PlanId> findCore(
      Footprint footprint, Conflict location, Predicate<AdmittedPlan> isCounted) {
    Map<AdmittedPlan, CellDemand> demandByPlan = new TreeMap<>(AdmittedPlan.POSITION_ORDER);
    for (Term term : listTerms(footprint, location, isCounted)) {
      demandByPlan.merge(term.plan(), term.demand(), CellDemand::addDemand);
    }
    CellDemand base = footprint.getDemand(location).addDemand(sumDemands(location, List.of()));
    return base.findCore(List.copyOf(demandByPlan.entrySet()), Map.Entry::getValue).stream()
        .map(entry -> entry.getKey().id)
        .toList();
  }

  private CellDemand sumDemands(Conflict location, List<Term> terms) {
    CellDemand sum = getRules.get().getDemand(location, AirspaceRules.LATEST);
    for (Term term : terms) {
      sum = sum.addDemand(term.demand());
    }
    return sum;
  }

  /** Admitted plans stay under a freeze, so that rule has no term for their reservations. */
  private List<Term> listTerms(
      Footprint footprint, Conflict location, Predicate<AdmittedPlan> isCounted) {
    if (location.rule() != Rule.FREEZE) {
      return listLoadsAndCaps(location, isCounted);
    }
    List<Term> terms = new ArrayList<>();
    for (OwnedConstraint entry : listConstraints(location, isCounted)) {
      if (footprint.isBoundBy(
          entry.constraint(), location, getHeldLayers(footprint.getPlan(), location))) {
        terms.add(new Term(entry.plan(), CellDemand.CLOSURE));
      }
    }
    return terms;
  }

  private long getHeldLayers(Plan plan, Conflict location) {
    long[] heldLayers = {0};
    visitReservers(
        location,
        (other, layer) -> {
          if (other.unitDemand.load() >= plan.units() && plan.replaces().contains(other.id)) {
            heldLayers[0] |= 1L << layer;
          }
        });
    return heldLayers[0];
  }

  /** The noise of a plan counts once for all its layers. */
  private List<Term> listLoadsAndCaps(Conflict location, Predicate<AdmittedPlan> isCounted) {
    boolean isNoise = location.rule() == Rule.NOISE;
    List<Term> terms = new ArrayList<>();
    visitReservers(
        location,
        (plan, layer) -> {
          if ((isNoise || layer == location.layer())
              && (terms.isEmpty() || terms.getLast().plan().index != plan.index)
              && isCounted.test(plan)) {
            terms.add(new Term(plan, isNoise ? plan.noiseDemand : plan.unitDemand));
          }
        });
    for (OwnedConstraint entry : listConstraints(location, isCounted)) {
      terms.add(new Term(entry.plan(), Footprint.getCapDemand(entry.constraint(), location)));
    }
    return terms;
  }

  /** Visits each reserved layer of the cell and slot, by the position of its plan. */
  private void visitReservers(Conflict location, ReserverVisitor visitor) {
    CellRecords records = recordsByCell.get(location.cell());
    LongArrayList entries =
        records == null ? null : records.reservations.get(getBlock(location.slot()));
    long slotBit = getSlotBit(location.slot());
    for (int index = 0; entries != null && index < entries.size(); index++) {
      long entry = entries.getLong(index);
      if ((entry & slotBit) != 0) {
        visitor.visitReserver(
            plans.get((int) (entry >>> Integer.SIZE)), (int) entry >>> BLOCK_SLOT_COUNT);
      }
    }
  }

  private List<OwnedConstraint> listConstraints(
      Conflict location, Predicate<AdmittedPlan> isCounted) {
    CellRecords records = recordsByCell.get(location.cell());
    if (records == null || records.constraints.isEmpty()) {
      return List.of();
    }
    return records.constraints.stream()
        .filter(entry ->
            entry.constraint().coversSlot(location.slot(), getRules.get().getAirspace())
                && isCounted.test(entry.plan()))
        .toList();
  }

  private void addReservation(AdmittedPlan plan, Footprint.CellSlot location, long layerMask) {
    LongArrayList entries =
        getOrCreateRecords(location.cell())
            .reservations
            .computeIfAbsent(getBlock(location.slot()), (long _) -> new LongArrayList());
    long slotBit = getSlotBit(location.slot());
    for (long mask = layerMask; mask != 0; mask &= mask - 1) {
      long layer = Long.numberOfTrailingZeros(mask);
      long key = (long) plan.index << Integer.SIZE | layer << BLOCK_SLOT_COUNT;
      int lastIndex = entries.size() - 1;
      if (lastIndex >= 0 && (entries.getLong(lastIndex) ^ key) >>> BLOCK_SLOT_COUNT == 0) {
        entries.setLong(lastIndex, entries.getLong(lastIndex) | slotBit);
      } else {
        entries.addLong(key | slotBit);
      }
    }
  }

  private CellRecords getOrCreateRecords(long cell) {
    return recordsByCell.computeIfAbsent(cell, (long _) -> new CellRecords());
  }

  private static long getBlock(long slot) {
    return Math.floorDiv(slot, BLOCK_SLOT_COUNT);
  }

  private static long getSlotBit(long slot) {
    return 1L << Math.floorMod(slot, BLOCK_SLOT_COUNT);
  }
}
