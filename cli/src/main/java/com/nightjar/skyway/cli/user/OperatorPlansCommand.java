package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.user.Withdrawals.FlightState;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.security.Scope;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists and withdraws the plans of one operator. */
@Command(
    name = "plans",
    description = "Lists its active plans that have not ended, and on request withdraws them.")
final class OperatorPlansCommand implements Callable<Integer> {
  private record Entry(PlanId id, String reference, FlightState state) {}

  @Parameters(paramLabel = "OPERATOR", description = "The subject of its tokens.")
  private String operator = "";

  @Option(
      names = "--withdraw",
      description =
          "Withdraw them, except emergency flights, started flights and declared contingencies.")
  private boolean isWithdrawing;

  @Option(
      names = "--dry-run",
      description = "Only list them. Those shown as active would be withdrawn.")
  private boolean isDryRun;

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  private final Map<PlanId, FlightState> stateById = new HashMap<>();

  /**
   * An index finds the flights at once. The scan of the operator's history then finds its
   * constraints, and the amendments that won the race with a withdrawal.
   */
  @Override
  public Integer call() throws IOException {
    if (isWithdrawing) {
      connection.requireScope(Scope.AUTHORITY, "withdrawing an operator's plans");
    }
    try (SkywayClient client = connection.openClient()) {
      if (isWithdrawing
          && client.readConfigurationWithoutCells().operators().stream()
              .noneMatch(
                  settings -> settings.operator().equals(operator) && settings.suspended())) {
        output.printWarning("the operator is not suspended, so it can file new plans");
      }
      Withdrawals withdrawals =
          new Withdrawals(
              client,
              Objects.requireNonNullElse(connection.findTokenSubject(), "authority"),
              operator);
      Instant now = client.readServiceTime();
      long nowSeconds = now.getEpochSecond();
      processPlans(
          client.listActiveFlights(
              operator,
              Window.ofSeconds(nowSeconds, nowSeconds + PlanValidator.MAX_FUTURE_SECONDS)),
          withdrawals,
          now);
      String after = null;
      for (boolean hasMore = true; hasMore; ) {
        ListingAnswer page = client.listUnreplacedPlans(operator, after);
        hasMore = processPlans(page.plans(), withdrawals, now) || page.nextAfter() != null;
        after = Objects.requireNonNullElse(page.nextAfter(), page.appliedSet().through());
      }
      withdrawals.requireComplete();
    }
    output.printWarning(
        "%d plan(s), %d withdrawn"
            .formatted(
                stateById.size(),
                Collections.frequency(stateById.values(), FlightState.WITHDRAWN)));
    return CommandLine.ExitCode.OK;
  }

  /** Returns whether another plan replaced one of them first. */
  private boolean processPlans(List<ListedPlan> candidates, Withdrawals withdrawals, Instant now) {
    long nowNanos = ChronoUnit.NANOS.between(Instant.EPOCH, now);
    boolean isAnyReplaced = false;
    for (List<ListedPlan> batch :
        candidates.stream()
            .filter(listed -> !stateById.containsKey(listed.id()))
            .filter(listed ->
                getPlan(listed).findEnclosingWindow() instanceof Window window
                    && window.endNanos() > nowNanos)
            .gather(Gatherers.windowFixed(PlanValidator.MAX_REPLACES_COUNT))
            .toList()) {
      batch.forEach(listed -> stateById.put(listed.id(), getState(getPlan(listed))));
      List<ListedPlan> ordinaryPlans =
          batch.stream()
              .filter(listed -> stateById.get(listed.id()) == FlightState.ACTIVE)
              .toList();
      stateById.putAll(
          isWithdrawing && !isDryRun
              ? withdrawals.withdrawFlights(ordinaryPlans)
              : withdrawals.readStates(ordinaryPlans));
      for (ListedPlan listed : batch) {
        FlightState state = Objects.requireNonNull(stateById.get(listed.id()));
        isAnyReplaced |= state == FlightState.REPLACED;
        output.printResponse(
            new Entry(listed.id(), listed.reference(), state),
            List.of(state.describeFlight(listed.id(), operator, listed.reference())));
      }
    }
    return isAnyReplaced;
  }

  private static Plan getPlan(ListedPlan listed) {
    return Objects.requireNonNull(listed.plan());
  }

  private static FlightState getState(Plan plan) {
    if (plan.isEmergency()) {
      return FlightState.EMERGENCY;
    }
    return plan.isContingency() ? FlightState.STARTED : FlightState.ACTIVE;
  }
}
