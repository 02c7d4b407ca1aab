package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Positions;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the feed. */
@Command(
    name = "watch",
    description = "Follows verdicts and replacements, and resumes on another node after a failure.")
public final class WatchCommand implements Callable<Integer> {
  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description =
          "Start after this position or cursor, or at the first plan with 'start'. Default: now.")
  private @Nullable String after;

  @Option(names = "--count", paramLabel = "N", description = "Exit after this many events.")
  private long maxEventCount = Long.MAX_VALUE;

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String position = "start".equals(after) ? Positions.formatPosition(Positions.ORIGIN) : after;
    try (SkywayClient client = connection.openClient();
        Feed feed = client.openFeed(position)) {
      long eventCount = 0;
      while (eventCount < maxEventCount) {
        FeedEvent event = Objects.requireNonNull(feed.takeEvent());
        if (event.plan() != null) {
          output.printResponse(event, describeEvent(event, event.plan()));
          eventCount++;
        }
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private static List<String> describeEvent(FeedEvent event, ListedPlan plan) {
    List<String> lines = PlanText.describeListed(plan);
    lines.set(0, event.position() + "  " + lines.getFirst());
    if (event.replaced() != null) {
      event
          .replaced()
          .forEach(target ->
              lines.add(
                  (event.type() == FeedEvent.Type.REPLACEMENT
                          ? "  WITHDRAWN by the authority: "
                          : "  replaces ")
                      + target));
    }
    if (event.covered() != null) {
      event.covered().forEach(flight -> lines.add("  CLOSES airspace of your flight " + flight));
    }
    if (event.reopened() != null) {
      event.reopened().forEach(closure -> lines.add("  REOPENS the closure " + closure));
    }
    return lines;
  }
}
