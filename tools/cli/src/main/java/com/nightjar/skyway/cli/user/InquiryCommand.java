package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.server.maintenance.BackupChain;
import java.io.IOException;
import java.nio.file.Path;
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

  @Option(
      names = "--archive",
      paramLabel = "PATH",
      description = "Also reads this file or directory of 'skyway archive'. May be repeated.")
  private List<Path> archivePaths = List.of();

  @Mixin private WindowOptions times;
  @Mixin private AreaOptions area;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = connection.openClient()) {
      for (ListedPlan plan : listPlans(client)) {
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

  private List<ListedPlan> listPlans(SkywayClient client) throws IOException {
    CellSet cells = area.coverArea(client.getAirspace(), times, output);
    if (archivePaths.isEmpty()) {
      return client.listAreaHistory(cells, times.createWindow(), isHeldOnly);
    }
    connection.requireReadingAll();
    return ArchiveInquiry.listAreaHistory(
        client,
        new BackupChain(archivePaths),
        new PlanFilter.InArea(cells, times.createWindow()),
        isHeldOnly);
  }
}
