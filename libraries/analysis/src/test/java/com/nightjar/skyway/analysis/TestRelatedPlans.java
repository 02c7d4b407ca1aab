package com.nightjar.skyway.analysis;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;

import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.TestHistory;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads {@link RelatedPlans} from a history in memory. */
public record TestRelatedPlans(List<DecidedPlan> plans) implements RelatedPlans.Source {
  public static List<DecidedPlan> collectPlans(TestHistory history, DecidedPlan plan) {
    return RelatedPlans.collectPlans(plan, AIRSPACE, new TestRelatedPlans(history.listPlans()))
        .join();
  }

  @Override
  public CompletableFuture<List<PlanRecord>> listAreaPlans(
      CellSet cells, List<String> corridors, Window window) {
    return selectPlans(decided -> {
      Plan plan = decided.plan().decodePlan();
      return Amendments.clipReservations(plan.reservations(), window).stream()
              .anyMatch(reservation -> reservation.cells().stream().anyMatch(cells::contains))
          || plan.constraints().stream()
              .filter(constraint -> constraint.window().overlapsWindow(window))
              .anyMatch(constraint ->
                  switch (constraint) {
                    case Constraint.CellConstraint area ->
                        area.cells().stream().anyMatch(cells::contains);
                    case Constraint.CorridorConstraint clause ->
                        !Collections.disjoint(clause.corridors(), corridors);
                  });
    });
  }

  @Override
  public CompletableFuture<List<PlanRecord>> readPlans(List<PlanId> ids) {
    return selectPlans(plan -> ids.contains(plan.getId()));
  }

  private CompletableFuture<List<PlanRecord>> selectPlans(Predicate<DecidedPlan> isSelected) {
    Map<PlanId, Replacement> replacementByTarget = new HashMap<>();
    plans.stream()
        .filter(plan -> plan.verdict().status() == Status.ADMITTED)
        .forEach(plan ->
            PlanCodec.decodePreamble(plan.plan().content())
                .replaces()
                .forEach(target ->
                    replacementByTarget.put(
                        target, new Replacement(plan.getId(), plan.position()))));
    return CompletableFuture.completedFuture(
        plans.stream()
            .filter(isSelected)
            .map(plan -> new PlanRecord(plan, replacementByTarget.get(plan.getId())))
            .toList());
  }
}
