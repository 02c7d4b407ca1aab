package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the load of an area, or its active plans. */
@Command(name = "occupancy", description = "Shows the reserved units and the capacity in an area.")
public final class OccupancyCommand implements Callable<Integer> {
  private record ActivePlans(List<ListedPlan> plans) {}

  @Option(names = "--plans", description = "List the active flights and constraints instead.")
  private boolean isListingPlans;

  @Mixin private WindowOptions times;
  @Mixin private AreaOptions area;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = connection.openClient()) {
      times.synchronizeClock(client);
      Window window = times.createWindow();
      CellSet cells = area.coverArea(client.getAirspace(), times, output);
      String scope = "%d cell(s) %s".formatted(cells.size(), times.formatWindow());
      if (isListingPlans) {
        List<ListedPlan> plans = client.listActivePlans(cells, window);
        output.printResponse(
            new ActivePlans(plans),
            plans.isEmpty() ? List.of("no active plan in " + scope) : describePlans(plans));
      } else {
        OccupancyAnswer answer = client.readOccupancy(cells, window);
        List<String> lines =
            new ArrayList<>(
                answer.entries().isEmpty()
                    ? List.of("nothing is reserved in " + scope)
                    : describeEntries(answer, client.getAirspace()));
        answer.closed().forEach(closure -> lines.add(PlanText.describeClosure(closure)));
        output.printResponse(answer, lines);
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private static List<String> describePlans(List<ListedPlan> plans) {
    return plans.stream().map(PlanText::describeListed).flatMap(List::stream).toList();
  }

  private static List<String> describeEntries(OccupancyAnswer answer, Airspace airspace) {
    double heightMeters = airspace.getConfig().layerHeightMeters();
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SLOT START", "CELL", "CENTRE", "LAYER", "UNITS", "CAPACITY"));
    answer.entries().stream()
        .sorted(Comparator.comparing(OccupancyAnswer.Entry::slotStart))
        .forEach(entry ->
            rows.add(
                List.of(
                    entry.slotStart().toString(),
                    entry.cell(),
                    PlanText.formatCellCenter(entry.cell()),
                    "%d (%.0f-%.0f m)"
                        .formatted(
                            entry.layer(),
                            entry.layer() * heightMeters,
                            (entry.layer() + 1) * heightMeters),
                    Long.toString(entry.units()),
                    Long.toString(entry.capacity()))));
    return Output.formatTable(rows);
  }
}
