package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.server.maintenance.BackupChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the history of an area. */
@Command(
    name = "inquiry",
    description = "Lists the plans that ever reserved or constrained an area, at any date.")
public final class InquiryCommand implements Callable<Integer> {
  private static final int CONCURRENT_READ_COUNT = 32;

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
      times.synchronizeClock(client);
      List<ListedPlan> plans = listPlans(client);
      Map<PlanId, String> replacementTexts =
          output.isJson() ? Map.of() : describeReplacements(client, plans);
      for (ListedPlan plan : plans) {
        List<String> lines = PlanText.describeListed(plan);
        lines.add("  " + PlanText.describeTimes(plan.filedAt(), plan.decidedAt()));
        if (plan.replacedBy() != null) {
          lines.add(
              "  %s at %s".formatted(replacementTexts.get(plan.replacedBy()), plan.replacedAt()));
        }
        output.printResponse(plan, lines);
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private static Map<PlanId, String> describeReplacements(
      SkywayClient client, List<ListedPlan> plans) {
    return plans.stream()
        .map(ListedPlan::replacedBy)
        .filter(Objects::nonNull)
        .distinct()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_READ_COUNT, id -> Map.entry(id, describeReplacement(client, id))))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Says who amended or cancelled a plan, unless the replacement is private or archived. */
  private static String describeReplacement(SkywayClient client, PlanId id) {
    try {
      Plan plan =
          Objects.requireNonNull(client.readJson("/v1/plans/" + id, PlanAnswer.class).plan());
      return (plan.findEnclosingWindow() == null ? "cancelled by " : "superseded by ")
          + PlanText.formatLabel(plan.operator(), plan.reference());
    } catch (RequestException error) {
      return switch (error.getCode()) {
        case FORBIDDEN, ARCHIVED, NOT_FOUND -> "replaced";
        default -> throw error;
      };
    }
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
