package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.user.Withdrawals.FlightState;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.security.Scope;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Closes an area in an emergency. */
@Command(
    name = "close-area",
    description = "Freezes an area, lists the flights in it, and on request withdraws them.")
public final class CloseAreaCommand implements Callable<Integer> {

  private static final int MAX_ROUND_COUNT = 20;

  private record Flight(
      PlanId id,
      @Nullable String operator,
      @Nullable String reference,
      FlightState state,
      @Nullable Aircraft aircraft) {}

  private record Freeze(PlanId id, @Nullable String operator, @Nullable String reference) {}

  private record Report(
      int cellCount,
      Instant start,
      Instant end,
      List<PlanId> freezes,
      List<Freeze> otherFreezes,
      List<Flight> flights) {}

  @Option(
      names = "--withdraw",
      description =
          "Also withdraw the flights in the area, except emergency flights and those that have started.")
  private boolean isWithdrawing;

  @Option(
      names = "--operator",
      paramLabel = "NAME",
      description = "Who files the closure. Default: the token's subject, or else 'authority'.")
  private @Nullable String operator;

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "The label of the closure. Default: 'closure' and a cell of the area.")
  private @Nullable String reference;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Why the area is closed. Every operator can read it.")
  private String reason = "";

  @Option(
      names = "--exempt",
      paramLabel = "OPERATOR",
      description =
          "An operator that may fly in the area. Its flights are neither listed nor withdrawn. Repeatable.")
  private List<String> exemptOperators = new ArrayList<>();

  @Option(
      names = "--bind-emergencies",
      description = "Keep other operators' emergencies out too, and deny their clearances.")
  private boolean bindsEmergencies;

  @Spec private CommandSpec spec;
  @Mixin private WindowOptions times;
  @Mixin private AreaOptions area;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (!times.hasEnd()) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "--end is required: the time when the area opens again");
    }
    connection.requireScope(Scope.CONSTRAINTS, "freezing an area");
    connection.requireScope(Scope.AUTHORITY, "listing the flights in an area");
    String owner =
        operator != null
            ? operator
            : Objects.requireNonNullElse(connection.findTokenSubject(), "authority");
    try (SkywayClient client = connection.openClient()) {
      times.synchronizeClock(client);
      Window window = times.createWindow();
      CellSet cells = area.coverArea(client.getAirspace(), times, output);
      Permits permits = new Permits(exemptOperators, bindsEmergencies);
      AreaClosure closure =
          new AreaClosure(
              client,
              owner,
              Objects.requireNonNullElse(
                  reference, "closure " + Cells.formatCell(cells.getCell(0))),
              cells,
              window,
              permits);
      PlanAnswer freeze = closure.freezeArea(reason);
      if (!closure.getPermits().equals(permits)) {
        output.printWarning(
            "the closure keeps its current permits: it exempts %s and %s emergencies; change them with skyway permit %s"
                .formatted(
                    closure.getPermits().exemptOperators(),
                    closure.getPermits().bindsEmergencies() ? "binds" : "does not bind",
                    freeze.id()));
      }
      Window frozen = Objects.requireNonNull(freeze.plan()).constraints().getFirst().window();
      try {
        Withdrawals withdrawals = closure.createWithdrawals();
        List<ListedPlan> plans = closure.listActivePlans();
        List<Flight> flights = processFlights(closure, withdrawals, plans);
        List<Freeze> otherFreezes =
            plans.stream()
                .filter(plan -> closure.freezesArea(plan) && !plan.id().equals(freeze.id()))
                .map(plan -> new Freeze(plan.id(), plan.operator(), plan.reference()))
                .toList();
        printReport(
            new Report(
                cells.size(),
                Instant.EPOCH.plusNanos(frozen.startNanos()),
                Instant.EPOCH.plusNanos(frozen.endNanos()),
                List.of(freeze.id()),
                otherFreezes,
                flights));
        withdrawals.requireComplete();
      } catch (RuntimeException error) {
        output.printWarning(
            "the area is frozen by " + freeze.id() + ", but its flights may remain");
        throw error;
      }
    }
    return CommandLine.ExitCode.OK;
  }

  /**
   * An amendment that wins the race with a withdrawal may stay in the area, so it is listed again.
   */
  private List<Flight> processFlights(
      AreaClosure closure, Withdrawals withdrawals, List<ListedPlan> firstListing) {
    Map<PlanId, Flight> flightById = new LinkedHashMap<>();

    List<ListedPlan> plans = firstListing;
    for (int round = 1; round <= MAX_ROUND_COUNT; round++) {
      List<ListedPlan> flights =
          plans.stream()
              .filter(plan ->
                  closure.reservesAreaWithoutPermit(plan) && !flightById.containsKey(plan.id()))
              .toList();
      List<ListedPlan> candidates =
          flights.stream().filter(flight -> isWithdrawing && !isEmergency(flight)).toList();
      Map<PlanId, FlightState> states =
          new HashMap<>(
              withdrawals.withdrawFlights(
                  candidates.stream().filter(flight -> !hasConstraints(flight)).toList()));
      states.putAll(
          withdrawals.readStates(
              candidates.stream().filter(CloseAreaCommand::hasConstraints).toList()));
      for (ListedPlan flight : flights) {
        FlightState state =
            states.getOrDefault(
                flight.id(), isEmergency(flight) ? FlightState.EMERGENCY : FlightState.ACTIVE);
        if (isWithdrawing && hasConstraints(flight)) {
          output.printWarning(
              "plan %s is not withdrawn, because that would lift its constraints"
                  .formatted(flight.id()));
        }
        flightById.put(
            flight.id(),
            new Flight(
                flight.id(),
                flight.operator(),
                flight.reference(),
                state,
                Objects.requireNonNull(flight.plan()).options().aircraft()));
      }
      if (!states.containsValue(FlightState.REPLACED)) {
        return List.copyOf(flightById.values());
      }
      plans = closure.listActivePlans();
    }
    throw new IllegalStateException(
        "flights were still being amended after %d rounds of withdrawals; run the command again"
            .formatted(MAX_ROUND_COUNT));
  }

  private static boolean isEmergency(ListedPlan flight) {
    return Objects.requireNonNull(flight.plan()).isEmergency();
  }

  private static boolean hasConstraints(ListedPlan flight) {
    return !Objects.requireNonNull(flight.plan()).constraints().isEmpty();
  }

  private void printReport(Report report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%d cell(s) are frozen from %s to %s"
            .formatted(report.cellCount(), report.start(), report.end()));
    lines.add(
        "to reopen them: skyway cancel "
            + report.freezes().stream().map(PlanId::toString).collect(Collectors.joining(" ")));
    for (Freeze freeze : report.otherFreezes()) {
      lines.add(
          "also frozen, until it ends or is cancelled, by %s  %s"
              .formatted(freeze.id(), PlanText.formatLabel(freeze.operator(), freeze.reference())));
    }
    lines.add("flights in the area: " + report.flights().size());
    for (Flight flight : report.flights()) {
      lines.add(flight.state().describeFlight(flight.id(), flight.operator(), flight.reference()));
      lines.addAll(PlanText.describeAircraft(flight.aircraft()));
    }
    if (!isWithdrawing
        && report.flights().stream().anyMatch(flight -> flight.state() == FlightState.ACTIVE)) {
      lines.add(
          "active flights keep their airspace; add --withdraw to withdraw them unless they have started");
    }
    if (report.flights().stream().anyMatch(flight -> flight.state() == FlightState.STARTED)) {
      lines.add("started flights may be airborne, so they keep their airspace to land or leave");
    }
    output.printResponse(report, lines);
  }
}
