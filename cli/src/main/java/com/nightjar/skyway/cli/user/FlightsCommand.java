package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Lists the active flights of one operator, or those under a closure. */
@Command(
    name = "flights",
    description =
        "Lists your active flights that reserve airspace in a window, or the flights under a closure.")
public final class FlightsCommand implements Callable<Integer> {
  @Option(names = "--operator", paramLabel = "NAME", description = "Default: the token's subject.")
  private @Nullable String operator;

  @Option(
      names = "--under",
      paramLabel = "CLOSURE_ID",
      description =
          "List instead the flights without a permit that have yet to pass through this closure, with their contacts.")
  private @Nullable String closureId;

  @Spec private CommandSpec spec;
  @Mixin private WindowOptions times;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (closureId != null) {
      printCoveredFlights(UsageException.parseId(closureId));
      return CommandLine.ExitCode.OK;
    }
    String owner = operator != null ? operator : connection.findTokenSubject();
    if (owner == null) {
      throw new UsageException("expected --operator or a token");
    }
    try (SkywayClient client = connection.openClient()) {
      times.synchronizeClock(client);
      client
          .listActiveFlights(owner, times.createWindow())
          .forEach(flight -> output.printResponse(flight, PlanText.describeListed(flight)));
    }
    return CommandLine.ExitCode.OK;
  }

  private void printCoveredFlights(PlanId id) throws IOException {
    if (Stream.of("--operator", "--start", "--end")
        .anyMatch(spec.commandLine().getParseResult()::hasMatchedOption)) {
      throw new UsageException("--under is set, expected none of --operator, --start and --end");
    }
    try (SkywayClient client = connection.openClient()) {
      client
          .listCoveredFlights(id)
          .forEach(flight -> output.printResponse(flight, PlanText.describeListed(flight)));
    }
  }
}
