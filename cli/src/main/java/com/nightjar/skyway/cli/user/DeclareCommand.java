package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.References;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Declares that an airborne flight has overstayed or strayed. */
@Command(
    name = "declare",
    description =
        "Reports an overstay or a stray, and keeps new plans out of its area for up to 15 minutes.")
public final class DeclareCommand implements Callable<Integer> {
  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "What other operators read. Default: ${DEFAULT-VALUE}.")
  private String reason = "A drone may be here without a reservation";

  @Mixin private PlanSelector selector;
  @Mixin private WindowOptions times;
  @Mixin private AreaOptions area;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    times.setDefaultDuration(Contingencies.MAX_DURATION);
    try (SkywayClient client = connection.openClient()) {
      times.synchronizeClock(client);
      Constraint.Terms terms = new Constraint.Terms(times.createWindow(), null, reason);
      // A flight that the authority withdrew is named by its id.
      PlanAnswer answer =
          selector.isByReference()
              ? selector.readActiveFlight(client, connection)
              : selector.readOnePlan(client, connection);
      Plan flight = Objects.requireNonNull(answer.plan());
      Constraint.Freeze freeze =
          new Constraint.Freeze(
              terms,
              area.coverArea(client.getAirspace(), times, output),
              Constraint.Freeze.ALL_LAYERS);
      Plan declaration =
          Contingencies.createDeclaration(
              flight.operator(),
              References.appendSuffix(flight.reference(), " (contingency)"),
              answer.id(),
              freeze);
      return printDeclaration(AreaClosure.submitFreeze(client, declaration));
    }
  }

  private int printDeclaration(PlanAnswer answer) {
    Plan plan = Objects.requireNonNull(answer.plan());
    String label = PlanText.formatLabel(plan.operator(), plan.reference());
    if (answer.replacedBy() instanceof PlanId replacement) {
      output.printResponse(
          answer, PlanText.describeInactive(answer.id(), label, replacement, answer.current()));
      return Output.EXIT_NOT_ADMITTED;
    }
    List<String> lines =
        PlanText.describeVerdict(answer.id(), label, answer.status(), answer.conflict());
    lines.addAll(PlanText.describeContent(plan));
    output.printResponse(answer, lines);
    return Output.getExitCode(answer.status());
  }
}
