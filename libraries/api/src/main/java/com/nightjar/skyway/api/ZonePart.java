package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One plan that a source should have, with the closures that it continues.
 *
 * @param plan the freezes with their permits. A removed zone has none
 * @param equal the closures with the effect and the permits of {@code plan}
 * @param outdated the other closures in force
 * @param ended the closures that only hold the permits between two activations
 */
record ZonePart(
    Plan plan, List<StoredClosure> equal, List<StoredClosure> outdated, List<StoredClosure> ended) {
  static ZonePart ofRemoval(String operator, String reference, List<StoredClosure> closures) {
    return new ZonePart(
        Plan.ofConstraints(operator, reference, List.of()), List.of(), closures, List.of());
  }

  /**
   * Distributes a zone's {@code predecessors} over its parts. An unchanged part keeps its own
   * permits. The others get what all predecessors permit, or without any {@code initialPermits}.
   */
  static List<ZonePart> createParts(
      SourceZone zone,
      List<StoredClosure> predecessors,
      Permits initialPermits,
      FreezeComparison comparison) {
    List<List<StoredClosure>> closuresByPart =
        zone.parts.stream().<List<StoredClosure>>map(_ -> new ArrayList<>()).toList();
    List<StoredClosure> remaining = new ArrayList<>(predecessors);
    BiPredicate<StoredClosure, Integer> hasSameEffect =
        (closure, index) -> comparison.hasSameEffect(closure.plan, zone.parts.get(index));
    BiPredicate<StoredClosure, Integer> hasSameReference =
        (closure, index) -> closure.plan.reference().equals(zone.parts.get(index).reference());
    // With legacy references, a repeated feature is a second part with the same effect.
    assignClosures(remaining, closuresByPart, hasSameReference.and(hasSameEffect));
    assignClosures(remaining, closuresByPart, hasSameEffect);
    Permits zonePermits = intersectPermits(predecessors, predecessors, initialPermits);
    List<Permits> permitsByPart =
        closuresByPart.stream()
            .map(own -> intersectPermits(own, predecessors, zonePermits))
            .toList();
    List<Integer> unchangedCounts = closuresByPart.stream().map(List::size).toList();
    assignClosures(remaining, closuresByPart, hasSameReference);
    assignClosures(remaining, closuresByPart, (_, index) -> closuresByPart.get(index).isEmpty());
    List<ZonePart> parts = new ArrayList<>();
    for (int index = 0; index < zone.parts.size(); index++) {
      List<StoredClosure> own = closuresByPart.get(index);
      // A closure that is replaced with the part may have lost a permit.
      Permits permits =
          intersectPermits(own, predecessors, permitsByPart.get(index))
              .intersectPermits(permitsByPart.get(index));
      List<StoredClosure> equal =
          own.subList(0, unchangedCounts.get(index)).stream()
              .sorted(Comparator.comparing(closure -> closure.listed.position()))
              .filter(closure ->
                  closure.plan.constraints().stream()
                      .allMatch(freeze -> Closures.getPermits(freeze).equals(permits)))
              .toList();
      Plan plan = zone.parts.get(index);
      parts.add(
          new ZonePart(
              withFreezes(plan, plan.constraints(), permits),
              equal,
              own.stream()
                  .filter(closure -> !closure.hasEnded && !equal.contains(closure))
                  .toList(),
              own.stream().filter(closure -> closure.hasEnded).toList()));
    }
    remaining.stream()
        .filter(closure -> !closure.hasEnded)
        .forEach(closure ->
            parts.add(
                ofRemoval(closure.plan.operator(), closure.plan.reference(), List.of(closure))));
    return parts;
  }

  boolean isRemoved() {
    return plan.constraints().isEmpty();
  }

  /** Returns whether the plan exempts an operator, so that it must replace a closure that does. */
  boolean hasExemptions() {
    return !isRemoved() && !StoredClosure.getPermits(plan).exemptOperators().isEmpty();
  }

  boolean isNewWithExemptions() {
    return hasExemptions() && streamClosures().findAny().isEmpty();
  }

  Stream<StoredClosure> streamClosures() {
    return Stream.of(equal, outdated, ended).flatMap(List::stream);
  }

  ZoneSync.Change createChange(ZoneSync.Action action, Stream<PlanId> targets) {
    return new ZoneSync.Change(
        action, plan.withEffects(List.of(), plan.constraints(), targets.toList()));
  }

  /** Returns whether the plan has more than half of the cells of each of {@code closures}. */
  boolean keepsMostCells(List<StoredClosure> closures) {
    return closures.stream()
        .map(StoredClosure::listCells)
        .allMatch(
            cells -> 2 * cells.intersectCells(PlanParts.listCells(plan)).size() > cells.size());
  }

  /** Returns the change that closes the part, with the permits of its ended closures if any. */
  ZoneSync.Change createAddition() {
    return !ended.isEmpty() && outdated.isEmpty()
        ? createChange(ZoneSync.Action.ADD, streamIds(ended))
        : createAdditionWithoutExemptions();
  }

  /**
   * Returns the change that closes the part beside its outdated closures. It has their reference,
   * so that a later run or a change of permits finds all. Without a target it exempts nobody,
   * because a permit may have been revoked since the read.
   */
  ZoneSync.Change createAdditionWithoutExemptions() {
    Permits permits = new Permits(List.of(), StoredClosure.getPermits(plan).bindsEmergencies());
    return new ZoneSync.Change(
        ZoneSync.Action.ADD,
        withFreezes(plan, plan.constraints(), permits)
            .withReference((outdated.isEmpty() ? plan : outdated.getFirst().plan).reference()));
  }

  /** Returns the change that keeps the permits, and closes both the part and its closures. */
  ZoneSync.Change createUnion(FreezeComparison comparison) {
    List<Constraint> freezes =
        Stream.concat(outdated.stream().map(closure -> closure.plan), Stream.of(plan))
            .flatMap(member -> comparison.listRemainingFreezes(member).stream())
            .distinct()
            .toList();
    Plan union = withFreezes(plan, freezes, StoredClosure.getPermits(plan));
    return new ZoneSync.Change(
        ZoneSync.Action.REPLACE,
        union.withEffects(List.of(), union.constraints(), streamIds(outdated).toList()));
  }

  static Stream<PlanId> streamIds(List<StoredClosure> closures) {
    return closures.stream().map(closure -> closure.listed.id());
  }

  private static Plan withFreezes(Plan plan, List<Constraint> freezes, Permits permits) {
    return plan.withEffects(List.of(), Closures.editPermits(freezes, _ -> permits), List.of());
  }

  /** Moves each of {@code closures} to the first part that {@code fitsPart} accepts. */
  private static void assignClosures(
      List<StoredClosure> closures,
      List<List<StoredClosure>> closuresByPart,
      BiPredicate<StoredClosure, Integer> fitsPart) {
    for (StoredClosure closure : List.copyOf(closures)) {
      IntStream.range(0, closuresByPart.size())
          .filter(index -> fitsPart.test(closure, index))
          .findFirst()
          .ifPresent(index -> {
            closuresByPart.get(index).add(closure);
            closures.remove(closure);
          });
    }
  }

  /** Omits the closures that were added beside another of {@code predecessors}. */
  private static Permits intersectPermits(
      List<StoredClosure> closures, List<StoredClosure> predecessors, Permits defaultPermits) {
    return closures.stream()
        .filter(closure -> predecessors.stream().noneMatch(closure::wasAddedBeside))
        .map(closure -> closure.permits)
        .reduce(Permits::intersectPermits)
        .orElse(defaultPermits);
  }
}
