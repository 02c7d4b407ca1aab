package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.analysis.order.DotWriter;
import com.nightjar.skyway.analysis.order.PartialOrder;
import com.nightjar.skyway.analysis.order.PartialOrderBuilder;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Exports the partial-order plan of a range of positions. */
@Command(
    name = "order",
    description = "Exports the partial-order plan of a range. Needs scope read or authority.")
public final class OrderCommand implements Callable<Integer> {
  private static final int MAX_PLAN_COUNT = 100_000;
  private static final int PAGE_SIZE = 1000;

  private enum Format {
    JSON,
    DOT
  }

  @Spec private CommandSpec command;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description = "The range starts above this position. Default: the beginning.")
  private String after = Positions.formatPosition(Positions.ORIGIN);

  @Option(
      names = "--through",
      paramLabel = "POSITION",
      description = "The range ends at this position. Default: the last decided plan.")
  private @Nullable String through;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The most plans in the range, up to 100000. Default: ${DEFAULT-VALUE}.")
  private int limit = 1000;

  @Option(names = "--format", paramLabel = "json|dot", description = "Default: json.")
  private Format format = Format.JSON;

  @Override
  public Integer call() throws IOException {
    UsageException.requireRange("--limit", limit, 1, MAX_PLAN_COUNT);
    long afterPosition = Positions.parsePosition("--after", after);
    long throughPosition =
        through == null ? Long.MAX_VALUE : Positions.parsePosition("--through", through);
    if (throughPosition < afterPosition) {
      throw new UsageException(
          "--through is %s, expected a position at or above --after %s",
          Positions.formatPosition(throughPosition), after);
    }
    // Without the scope the listing omits other operators' plans, and the order would be wrong.
    connection.requireReadingAll();
    PartialOrder order;
    try (SkywayClient client = connection.openClient()) {
      List<DecidedPlan> range = new ArrayList<>();
      readPlans(
          client, client::listHistory, afterPosition, throughPosition, limit + 1L, range::add);
      if (range.size() > limit) {
        range.removeLast();
        Output.printWarning(
            command,
            "stopped at --limit %d; continue with --after %s"
                .formatted(limit, Positions.formatPosition(range.getLast().position())));
      }
      PartialOrderBuilder builder = new PartialOrderBuilder(client.readAirspace(0), range);
      if (!range.isEmpty()) {
        readEarlierPlans(client, afterPosition, range, builder::addEarlierPlan);
      }
      order = builder.buildOrder();
    }
    String text = format == Format.DOT ? DotWriter.formatOrder(order) : Output.formatJson(order);
    command.commandLine().getOut().println(text.stripTrailing());
    return CommandLine.ExitCode.OK;
  }

  /** Reads the plans below {@code range}, and fails if an archived one could add an edge in it. */
  private static void readEarlierPlans(
      SkywayClient client,
      long afterPosition,
      List<DecidedPlan> range,
      Consumer<DecidedPlan> consumer) {
    Airspace airspace = client.getAirspace();
    Set<PlanId> unreadTargets = new HashSet<>();
    long firstSlot = Long.MAX_VALUE;
    for (DecidedPlan plan : range) {
      if (plan.verdict().conflict() instanceof Conflict conflict && conflict.target() != null) {
        unreadTargets.add(conflict.target());
      }
      if (plan.plan().decodePlan().findEnclosingWindow() instanceof Window window) {
        firstSlot = Math.min(firstSlot, airspace.getStartSlot(window));
      }
    }
    Consumer<DecidedPlan> markRead = plan -> unreadTargets.remove(plan.getId());
    range.forEach(markRead);
    readPlans(
        client,
        client::listRetainedHistory,
        Positions.ORIGIN,
        afterPosition,
        Long.MAX_VALUE,
        consumer.andThen(markRead));
    // The archive is read last, because plans can be removed during the listing.
    ArchivedRange archived =
        client.readConfigurationWithoutCells().toConfiguration().getArchive().range();
    if (!archived.isEmpty()
        && (firstSlot < airspace.getEndSlot(archived.cutoffSeconds())
            || !unreadTargets.isEmpty())) {
      throw archived.createError("the order of this range can depend on archived plans");
    }
  }

  private static void readPlans(
      SkywayClient client,
      BiFunction<String, Integer, ListingAnswer> readPage,
      long afterPosition,
      long throughPosition,
      long maxCount,
      Consumer<DecidedPlan> consumer) {
    long count = 0;
    String nextAfter =
        Positions.formatPosition(client.getCluster().findListingStart(afterPosition));
    while (nextAfter != null) {
      ListingAnswer page = readPage.apply(nextAfter, PAGE_SIZE);
      for (ListedPlan listed : page.plans()) {
        long position = Positions.parsePosition("position", listed.position());
        if (position <= afterPosition) {
          continue;
        }
        if (position > throughPosition || count++ == maxCount) {
          return;
        }
        consumer.accept(listed.toDecidedPlan(client.getAirspace()));
      }
      nextAfter = page.nextAfter();
    }
  }
}
