package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Cancels plans, all or none. Repeating the command sends the same cancellation. */
@Command(
    name = "cancel",
    description = "Cancels plans, by id or by reference, and frees their airspace.")
public final class CancelCommand implements Callable<Integer> {
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  @Mixin private PlanSelector selector;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = connection.openClient()) {
      List<PlanAnswer> targets = selector.readPlansOrParts(client, connection);
      if (selector.isByReference()) {
        // A reference also names the excluded attempts and the earlier versions of a flight.
        List<PlanAnswer> active =
            targets.stream()
                .filter(
                    target -> target.status() == PlanStatus.ADMITTED && target.replacedBy() == null)
                .toList();
        targets = active.isEmpty() ? findEarlierTargets(client, targets) : active;
      }
      List<PlanId> ids =
          targets.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      MAX_CONCURRENT_READ_COUNT, target -> resolveTarget(client, target)))
              .flatMap(List::stream)
              .distinct()
              .toList();
      return ChangeSubmitter.submitChange(
          client, buildCancellation(targets).withEffects(List.of(), List.of(), ids), output);
    }
  }

  /** The id of a closure also names its later versions. */
  private static List<PlanId> resolveTarget(SkywayClient client, PlanAnswer target) {
    return target.plan() instanceof Plan plan
            && (Closures.findOnlyFreeze(plan) != null || Closures.hasOnlyFreezes(plan))
        ? client.readClosure(target.id()).plans()
        : List.of(target.id());
  }

  private Plan buildCancellation(List<PlanAnswer> targets) {
    Plan first = targets.getFirst().plan();
    if (first == null) {
      throw RequestException.createInvalid(
          "plan %s is still pending; cancel it once it is decided", targets.getFirst().id());
    }
    return Plan.ofCancellation(
        Objects.requireNonNullElse(connection.findTokenSubject(), first.operator()),
        References.appendCancellationSuffix(first.reference()),
        targets.stream().map(PlanAnswer::id).toList());
  }

  /**
   * Returns the targets of an earlier run, which repeat its cancellation, or else the last plan. A
   * plan that was quarantined after that run takes precedence.
   */
  private List<PlanAnswer> findEarlierTargets(SkywayClient client, List<PlanAnswer> plans) {
    Map<PlanId, List<PlanAnswer>> targetsByReplacement = new LinkedHashMap<>();
    for (PlanAnswer plan : plans) {
      if (plan.replacedBy() instanceof PlanId replacement) {
        targetsByReplacement.computeIfAbsent(replacement, _ -> new ArrayList<>()).add(plan);
      }
    }
    // An amendment with another reference may still hold airspace.
    if (plans.stream().allMatch(plan -> plan.current() == null)) {
      for (List<PlanAnswer> targets : List.copyOf(targetsByReplacement.values()).reversed()) {
        if (targets.size() <= PlanValidator.MAX_REPLACES_COUNT
            && client
                .computePlanId(buildCancellation(targets))
                .equals(targets.getFirst().replacedBy())) {
          return findLaterEntry(
                  client, plans, Objects.requireNonNull(targets.getFirst().replacedBy()))
              .map(List::of)
              .orElse(targets);
        }
      }
    }
    return List.of(plans.getLast());
  }

  /**
   * Returns the last quarantined of {@code plans}, if it was filed after {@code cancellationId}.
   */
  private static Optional<PlanAnswer> findLaterEntry(
      SkywayClient client, List<PlanAnswer> plans, PlanId cancellationId) {
    return plans.reversed().stream()
        .filter(plan -> plan.status() == PlanStatus.QUARANTINED)
        .findFirst()
        .filter(entry -> parsePosition(entry) > parsePosition(client.readPlan(cancellationId)));
  }

  private static long parsePosition(PlanAnswer decided) {
    return Positions.parsePosition("position", Objects.requireNonNull(decided.position()));
  }
}
