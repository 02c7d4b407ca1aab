package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.analysis.PlanSlicer;
import com.nightjar.skyway.analysis.RelatedPlans;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One plan's part of the partial order. Any order of the admitted plans that respects their parts
 * admits all of them. It is a function of the lower plans, so every replica gives the same one.
 *
 * @param after the admitted plans that precede the plan, in position order
 * @param hyperedge present unless the plan is admitted
 */
public record PlanOrder(
    PlanId id, String position, List<Predecessor> after, @Nullable ConflictAnswer hyperedge) {

  /** A plan that is applied first. */
  public record Predecessor(PlanId id, PartialOrder.Reason reason) {}

  /**
   * Derives the part of {@code plan} from its {@link RelatedPlans}. An edge to the plan arises at
   * one location of the plan's, so the slices' edges add up.
   */
  public static PlanOrder of(DecidedPlan plan, List<DecidedPlan> related, PlanSlicer slicer) {
    Airspace airspace = slicer.getAirspace();
    List<DecidedPlan> plans = Stream.concat(related.stream(), Stream.of(plan)).toList();
    List<Plan> contents = plans.stream().map(member -> member.plan().decodePlan()).toList();
    EdgeSet edges = new EdgeSet(Positions.ORIGIN, plan.position());
    Consumer<IntFunction<Footprint>> addEdges =
        createFootprint ->
            new PartialOrderBuilder(
                    IntStream.range(0, plans.size())
                        .mapToObj(
                            index -> new Vertex(plans.get(index), createFootprint.apply(index)))
                        .toList(),
                    airspace)
                .buildOrder(edges);
    slicer.visitSharedCellSlices(
        contents, parts -> addEdges.accept(index -> new Footprint(parts.get(index), airspace)));
    slicer.visitCorridorSlices(
        contents,
        parts ->
            addEdges.accept(index -> Footprint.createWithoutCells(parts.get(index), airspace)));
    Verdict verdict = plan.verdict();
    return new PlanOrder(
        plan.getId(),
        Positions.formatPosition(plan.position()),
        edges.listEdges().stream()
            .map(edge -> new Predecessor(edge.from(), edge.reason()))
            .toList(),
        ConflictAnswer.of(
            verdict.status() == Status.QUARANTINED
                ? Verdict.createExcluded(QuarantineCore.findCore(plan, related, airspace))
                : verdict,
            airspace));
  }

  /** Returns the part with {@link PlanId#REDACTED} for each other plan that is not visible. */
  public PlanOrder redactIds(Predicate<PlanId> isVisible) {
    UnaryOperator<PlanId> redactId = other -> isVisible.test(other) ? other : PlanId.REDACTED;
    return new PlanOrder(
        id,
        position,
        after.stream()
            .map(entry -> new Predecessor(redactId.apply(entry.id()), entry.reason()))
            .toList(),
        hyperedge == null
            ? null
            : new ConflictAnswer(
                hyperedge.rule(),
                hyperedge.cell(),
                hyperedge.layer(),
                hyperedge.network(),
                hyperedge.slotStart(),
                hyperedge.target(),
                hyperedge.core().stream().map(redactId).toList()));
  }
}
