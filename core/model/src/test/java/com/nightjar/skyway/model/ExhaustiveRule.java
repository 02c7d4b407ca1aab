package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createWindow;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The serial rule with no index, solver or invariant: it evaluates every rule at every location for
 * a whole set of plans, and tries every assignment of corridors.
 */
public final class ExhaustiveRule {
  private final Airspace airspace;
  private final List<Conflict> locations = new ArrayList<>();
  private final Map<PlanId, Plan> activePlans = new LinkedHashMap<>();

  public ExhaustiveRule(Airspace airspace, int cellCount, int slotCount) {
    this.airspace = airspace;
    long firstSlot = airspace.getStartSlot(createWindow(0, 1));
    for (long slot = firstSlot; slot < firstSlot + slotCount; slot++) {
      for (long cell : CELLS.subList(0, cellCount)) {
        locations.add(Conflict.createCapacity(slot, cell, 0, List.of()));
        locations.add(Conflict.createCapacity(slot, cell, 1, List.of()));
        locations.add(Conflict.createNoise(slot, cell, List.of()));
        locations.add(Conflict.createFreeze(slot, cell, List.of()));
      }
      locations.add(Conflict.createCorridor(slot, 0, List.of()));
      locations.add(Conflict.createCorridor(slot, 1, List.of()));
    }
    locations.sort(Conflict.REPORT_ORDER);
  }

  public Verdict applyPlan(PlanId id, Plan plan) {
    for (PlanId target : new TreeSet<>(plan.replaces())) {
      if (!activePlans.containsKey(target)) {
        return Verdict.createExcluded(Conflict.createTargetInactive(target));
      }
    }
    List<PlanId> others = new ArrayList<>(activePlans.keySet());
    others.removeAll(plan.replaces());
    for (Conflict location : locations) {
      if (isViolated(plan, others, location)) {
        return Verdict.createExcluded(createConflict(plan, others, location));
      }
    }
    for (Conflict location : locations) {
      if (location.rule() == Rule.CORRIDOR
          && listComponents(listPlans(plan, others), location).stream()
              .anyMatch(this::isOverLimit)) {
        return Verdict.QUARANTINED;
      }
    }
    plan.replaces().forEach(activePlans::remove);
    activePlans.put(id, plan);
    return Verdict.ADMITTED;
  }

  public Set<OccupancyEntry> readOccupancy() {
    List<Plan> plans = List.copyOf(activePlans.values());
    return locations.stream()
        .filter(location -> location.rule() == Rule.CAPACITY && getUnits(plans, location) > 0)
        .map(location ->
            new OccupancyEntry(
                location.cell(),
                location.layer(),
                location.slot(),
                getUnits(plans, location),
                getCapacity(plans, location)))
        .collect(Collectors.toSet());
  }

  private Conflict createConflict(Plan plan, List<PlanId> others, Conflict location) {
    List<PlanId> core = others;
    List<PlanId> previousCore;
    do {
      previousCore = core;
      for (PlanId member : previousCore) {
        List<PlanId> remainder = core.stream().filter(id -> !id.equals(member)).toList();
        core = isViolated(plan, remainder, location) ? remainder : core;
      }
    } while (core.size() < previousCore.size());
    return new Conflict(
        location.rule(),
        location.slot(),
        location.cell(),
        location.layer(),
        location.networkIndex(),
        null,
        core);
  }

  private boolean isViolated(Plan plan, List<PlanId> others, Conflict location) {
    List<Plan> plans = listPlans(plan, others);
    return switch (location.rule()) {
      case CAPACITY -> {
        List<Plan> ordinaryPlans = plans.stream().filter(other -> !passesClosures(other)).toList();
        yield getUnits(plans, location) > airspace.getCapacity(location.cell())
            || listCaps(plans, location)
                .anyMatch(limit -> getUnits(limit == 0 ? ordinaryPlans : plans, location) > limit);
      }
      case NOISE -> {
        long energy =
            plans.stream()
                .filter(other -> isReserved(other, location.cell(), -1, location.slot()))
                .mapToLong(ExhaustiveRule::getEnergy)
                .sum();
        yield listConstraints(plans, Constraint.NoiseCap.class, location)
            .anyMatch(cap -> energy > Noise.getEnergy(cap.limitDb()));
      }
      case FREEZE ->
          listConstraints(plans.subList(1, plans.size()), Constraint.Freeze.class, location)
              .anyMatch(freeze -> isBinding(freeze, plan, location));
      case CORRIDOR ->
          listComponents(plans, location).stream()
              .anyMatch(names -> !isOverLimit(names) && !isSatisfiable(plans, location, names));
      case TARGET_INACTIVE -> throw new IllegalArgumentException("the rule has no location");
    };
  }

  private long getUnits(List<Plan> plans, Conflict location) {
    return plans.stream()
        .filter(plan -> isReserved(plan, location.cell(), 1L << location.layer(), location.slot()))
        .mapToLong(Plan::units)
        .sum();
  }

  private static boolean passesClosures(Plan plan) {
    return plan.isEmergency() && plan.options().ruleVersion() == RuleVersion.V2;
  }

  private static long getEnergy(Plan plan) {
    long defaultEnergy = plan.options().ruleVersion() == RuleVersion.V1 ? 0 : 10_000_000;
    return passesClosures(plan)
        ? 0
        : plan.noiseDb() < 0 ? defaultEnergy : Noise.getEnergy(plan.noiseDb());
  }

  private boolean isBinding(Constraint.Freeze freeze, Plan plan, Conflict location) {
    Predicate<Plan> isInside =
        other -> isReserved(other, location.cell(), freeze.layerMask(), location.slot());
    boolean isHeld =
        plan.options().ruleVersion() == RuleVersion.V2
            && plan.replaces().stream()
                .map(activePlans::get)
                .anyMatch(isInside.and(target -> target.units() >= plan.units()));
    FreezeExit exit = plan.options().exit();
    boolean isLeaving =
        exit != null
            && freeze.cells().contains(exit.cell())
            && (freeze.layerMask() & 1L << exit.layer()) != 0
            && isInForce(freeze, exit.getWindow().getStartSeconds() / 60)
            && isInSlot(exit.getWindow(), location.slot());
    boolean isExempt =
        freeze.permits().exemptOperators().contains(plan.operator())
            || (plan.isEmergency() && !freeze.permits().bindsEmergencies());
    return isInside.test(plan) && !isHeld && !isLeaving && !isExempt;
  }

  /** Compares the local time of the first and last second of the slot with the periods. */
  private static boolean isInForce(Constraint constraint, long slot) {
    WeeklySchedule schedule = constraint.terms().schedule();
    return isInSlot(constraint.window(), slot)
        && (schedule == null
            || LongStream.of(60 * slot, 60 * slot + 59)
                .anyMatch(seconds -> isScheduled(schedule, seconds)));
  }

  public static boolean isScheduled(WeeklySchedule schedule, long unixSeconds) {
    ZonedDateTime time = Instant.ofEpochSecond(unixSeconds).atZone(ZoneId.of(schedule.timeZone()));
    int second = time.toLocalTime().toSecondOfDay();
    return schedule.periods().stream()
        .anyMatch(period ->
            period.day() == time.getDayOfWeek()
                && period.startSecond() <= second
                && second < period.endSecond());
  }

  private long getCapacity(List<Plan> plans, Conflict location) {
    return listCaps(plans, location).reduce(airspace.getCapacity(location.cell()), Math::min);
  }

  private LongStream listCaps(List<Plan> plans, Conflict location) {
    return listConstraints(plans, Constraint.CapacityCap.class, location)
        .filter(cap -> (cap.layerMask() & 1L << location.layer()) != 0)
        .mapToLong(Constraint.CapacityCap::limit);
  }

  private Set<Set<String>> listComponents(List<Plan> plans, Conflict location) {
    Set<Set<String>> components = new HashSet<>();
    listCorridors(location).forEach(corridor -> components.add(Set.of(corridor.name())));
    for (var choice :
        listConstraints(plans, Constraint.CorridorConstraint.class, location).toList()) {
      if (choice.isChoice()) {
        List<Set<String>> linked =
            components.stream()
                .filter(names -> !Collections.disjoint(names, choice.corridors()))
                .toList();
        linked.forEach(components::remove);
        components.add(linked.stream().flatMap(Set::stream).collect(Collectors.toSet()));
      }
    }
    return components;
  }

  private boolean isSatisfiable(List<Plan> plans, Conflict location, Set<String> component) {
    List<String> names = List.copyOf(component);
    var constraints =
        listConstraints(plans, Constraint.CorridorConstraint.class, location).toList();
    int reservedMask = 0;
    for (AirspaceConfig.Corridor corridor : listCorridors(location)) {
      for (long cell : corridor.cells().stream().toArray()) {
        if (component.contains(corridor.name())
            && plans.stream().anyMatch(plan -> isReserved(plan, cell, -1, location.slot()))) {
          reservedMask |= 1 << names.indexOf(corridor.name());
        }
      }
    }
    for (int openMask = 0; openMask < 1 << names.size(); openMask++) {
      boolean isSatisfied = (reservedMask & ~openMask) == 0;
      for (Constraint.CorridorConstraint constraint : constraints) {
        int count = 0;
        for (String name : constraint.corridors()) {
          int index = names.indexOf(name);
          // A corridor of another component is that component's concern.
          count += index < 0 || ((openMask >> index & 1) == 0) == constraint.isClosure() ? 1 : 0;
        }
        isSatisfied &= count >= constraint.atLeast();
      }
      if (isSatisfied) {
        return true;
      }
    }
    return false;
  }

  private List<AirspaceConfig.Corridor> listCorridors(Conflict location) {
    return airspace.getConfig().corridorNetworks().get(location.networkIndex()).corridors();
  }

  private boolean isOverLimit(Set<String> component) {
    return component.size() > airspace.getConfig().maxLinkedCorridors();
  }

  private <T extends Constraint> Stream<T> listConstraints(
      List<Plan> plans, Class<T> type, Conflict location) {
    return plans.stream()
        .flatMap(plan -> plan.constraints().stream())
        .filter(constraint -> isInForce(constraint, location.slot()))
        .filter(constraint ->
            !(constraint instanceof Constraint.CellConstraint cellConstraint)
                || cellConstraint.cells().contains(location.cell()))
        .filter(type::isInstance)
        .map(type::cast);
  }

  private List<Plan> listPlans(Plan plan, List<PlanId> others) {
    return Stream.concat(Stream.of(plan), others.stream().map(activePlans::get)).toList();
  }

  private static boolean isReserved(Plan plan, long cell, long layerMask, long slot) {
    return plan.reservations().stream()
        .anyMatch(reservation ->
            reservation.cells().contains(cell)
                && (reservation.layerMask() & layerMask) != 0
                && isInSlot(reservation.window(), slot));
  }

  private static boolean isInSlot(Window window, long slot) {
    long slotNanos = 60 * Window.NANOS_PER_SECOND;
    return window.startNanos() < (slot + 1) * slotNanos && slot * slotNanos < window.endNanos();
  }
}
