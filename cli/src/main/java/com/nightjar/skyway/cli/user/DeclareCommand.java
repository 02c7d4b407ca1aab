package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.PlanSplitter;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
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
              PlanSplitter.appendSuffix(flight.reference(), " (contingency)"),
              answer.id(),
              freeze);
      UndecidedFreezeFile undecidedFile =
          new UndecidedFreezeFile(
              connection.getSessionFile(),
              List.of(answer.id(), reason, freeze.cells(), times.formatOptions()),
              output);
      undecidedFile.addWindow(freeze.window());
      int exitCode;
      try {
        exitCode = ChangeSubmitter.submitChange(client, declaration, output);
      } catch (RequestException error) {
        undecidedFile.removeWindow(freeze.window());
        throw error;
      }
      if (exitCode == CommandLine.ExitCode.OK) {
        cancelEarlierDeclarations(
            client, client.computePlanId(declaration), answer.id(), freeze, undecidedFile);
      } else if (exitCode != Output.EXIT_UNDECIDED) {
        undecidedFile.removeWindow(freeze.window());
      }
      return exitCode;
    }
  }

  /** The declaration is saved, so no failure is a refusal. */
  private void cancelEarlierDeclarations(
      SkywayClient client,
      PlanId id,
      PlanId flightId,
      Constraint.Freeze freeze,
      UndecidedFreezeFile undecidedFile) {
    try {
      List<ListedPlan> plans =
          client.listActivePlans(freeze.cells(), freeze.window(), AreaSelection.CELLS);
      List<PlanId> cancelledIds =
          new RepeatedFreezes(client, times)
              .cancelEarlierFreezes(plans, List.of(id), undecidedFile);
      for (ListedPlan listed : plans) {
        if (!listed.id().equals(id)
            && !cancelledIds.contains(listed.id())
            && listed.plan() instanceof Plan plan
            && flightId.equals(plan.options().contingencyFor())) {
          output.printWarning(
              "declaration %s of this flight also stays active until it ends or is cancelled"
                  .formatted(listed.id()));
        }
      }
    } catch (RequestException error) {
      throw new RequestException(
          ErrorCode.OUTCOME_UNKNOWN,
          "declaration %s is active, and that of an earlier run may be too: %s"
              .formatted(id, String.valueOf(error.getMessage())));
    }
  }
}
