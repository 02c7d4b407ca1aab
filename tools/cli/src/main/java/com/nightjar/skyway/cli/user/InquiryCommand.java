package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the history of an area. */
@Command(
    name = "inquiry",
    description = "Lists the plans that ever reserved or constrained an area, at any date.")
public final class InquiryCommand implements Callable<Integer> {
  @Option(names = "--held", description = "Only the plans that held the area when its time came.")
  private boolean isHeldOnly;

  @Mixin private WindowOptions times;
  @Mixin private AreaOptions area;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = connection.openClient()) {
      for (ListedPlan plan :
          client.listAreaHistory(
              area.coverArea(client.getAirspace(), times, output),
              times.createWindow(),
              isHeldOnly)) {
        List<String> lines = PlanText.describeListed(plan);
        lines.add(
            "  "
                + PlanText.describeTimes(plan.filedAt(), plan.decidedAt())
                + (plan.replacedAt() == null ? "" : ", replaced at " + plan.replacedAt()));
        output.printAnswer(plan, lines);
      }
    }
    return CommandLine.ExitCode.OK;
  }
}
