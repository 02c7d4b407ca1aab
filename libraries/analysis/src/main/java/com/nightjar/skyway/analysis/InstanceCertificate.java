package com.nightjar.skyway.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.GuardMeasurement;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.solver.SerialRule;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The guard that one plan passed on one replica. See {@link Evidence}.
 *
 * @param path whether the plan also commutes with the plans above {@code frontier}
 * @param concurrentCount the number of {@link RelatedPlans} above {@code frontier}
 * @param figures for each rule with a limit, where the guard's worst case leaves the least headroom
 */
public record InstanceCertificate(
    PlanId id,
    String position,
    Evidence.Path path,
    String frontier,
    long worstCaseUnits,
    long concurrentCount,
    List<Figure> figures) {
  /** A load and its limit, in units for capacity and in energy for noise. */
  public record Figure(
      Rule rule, String cell, @Nullable Integer layer, Instant slotStart, long load, long limit) {}

  /** Returns the certificate of a plan that passed the guard, given its {@link RelatedPlans}. */
  public static InstanceCertificate of(
      DecidedPlan plan, List<DecidedPlan> related, Airspace airspace) {
    return of(plan, related, new PlanSlicer(airspace, () -> {}));
  }

  public static InstanceCertificate of(
      DecidedPlan plan, List<DecidedPlan> related, PlanSlicer slicer) {
    Evidence evidence = plan.evidence();
    return new InstanceCertificate(
        plan.getId(),
        Positions.formatPosition(plan.position()),
        evidence.path(),
        Positions.formatPosition(evidence.frontier()),
        evidence.worstCaseUnits(),
        related.stream().filter(other -> other.position() > evidence.frontier()).count(),
        listTightestFigures(plan, related, slicer));
  }

  /**
   * Returns why this is not the valid certificate of {@code plan}, or null if it is.
   *
   * @param plan with the evidence that the issuing replica stored
   */
  public @Nullable String findDefect(
      DecidedPlan plan, List<DecidedPlan> related, Airspace airspace) {
    for (DecidedPlan member : Stream.concat(Stream.of(plan), related.stream()).toList()) {
      if (member.verdict().status() != Status.ADMITTED
          || !PlanCodec.matchesId(member.plan().decodePlan(), member.getId(), airspace)) {
        return "plan %s is not admitted, or its content has another id".formatted(member.getId());
      }
    }
    if (!plan.evidence().path().hasPassedGuard()) {
      return "plan %s did not pass the guard on this replica".formatted(plan.getId());
    }
    String defect =
        new CertificateChecker(
                replayPlans(related, index -> related.get(index).plan().decodePlan(), airspace))
            .findDefect(plan.plan().decodePlan(), plan.position(), plan.evidence());
    return defect != null ? defect : findDifference(of(plan, related, airspace));
  }

  private @Nullable String findDifference(InstanceCertificate expected) {
    JsonNode actualFields = ResponseJson.MAPPER.valueToTree(this);
    JsonNode expectedFields = ResponseJson.MAPPER.valueToTree(expected);
    return expectedFields
        .propertyStream()
        .filter(field -> !field.getValue().equals(actualFields.get(field.getKey())))
        .map(field ->
            "%s is %s, expected %s"
                .formatted(field.getKey(), actualFields.get(field.getKey()), field.getValue()))
        .findFirst()
        .orElse(null);
  }

  private static List<Figure> listTightestFigures(
      DecidedPlan plan, List<DecidedPlan> related, PlanSlicer slicer) {
    Plan guardedPart =
        CertificateChecker.selectGuardedPart(plan.plan().decodePlan(), plan.position());
    Map<Rule, GuardMeasurement> figureByRule = new EnumMap<>(Rule.class);
    slicer.visitCellSlices(
        Stream.concat(
                related.stream().map(other -> other.plan().decodePlan()), Stream.of(guardedPart))
            .toList(),
        parts ->
            replayPlans(related, parts::get, slicer.getAirspace())
                .listTightestFigures(parts.getLast(), plan.evidence().frontier())
                .forEach(figure ->
                    figureByRule.merge(
                        figure.location().rule(),
                        figure,
                        BinaryOperator.minBy(GuardMeasurement.HEADROOM_ORDER))));
    return figureByRule.values().stream()
        .map(figure -> createFigure(figure, slicer.getAirspace()))
        .toList();
  }

  private static SerialRule replayPlans(
      List<DecidedPlan> related, IntFunction<Plan> getContent, Airspace airspace) {
    SerialRule rule = new SerialRule(airspace);
    for (int index = 0; index < related.size(); index++) {
      rule.assumeAdmitted(
          related.get(index).getId(), getContent.apply(index), related.get(index).position());
    }
    return rule;
  }

  private static Figure createFigure(GuardMeasurement figure, Airspace airspace) {
    Conflict location = figure.location();
    return new Figure(
        location.rule(),
        Cells.formatCell(location.cell()),
        location.rule() == Rule.CAPACITY ? location.layer() : null,
        Instant.ofEpochSecond(airspace.getSlotStartSeconds(location.slot())),
        figure.load(),
        figure.limit());
  }
}
