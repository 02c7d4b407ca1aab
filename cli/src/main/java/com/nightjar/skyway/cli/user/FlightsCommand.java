package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists one operator's active flights. */
@Command(
    name = "flights",
    description = "Lists your active flights that reserve airspace in a window.")
public final class FlightsCommand implements Callable<Integer> {
  @Option(names = "--operator", paramLabel = "NAME", description = "Default: the token's subject.")
  private @Nullable String operator;

  @Mixin private WindowOptions times;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    String owner = operator != null ? operator : connection.findTokenSubject();
    if (owner == null) {
      throw new UsageException("expected --operator or a token");
    }
    try (SkywayClient client = connection.openClient()) {
      times.synchronizeClock(client);
      client
          .listActiveFlights(owner, times.createWindow())
          .forEach(flight -> output.printAnswer(flight, PlanText.describeListed(flight)));
    }
    return CommandLine.ExitCode.OK;
  }
}
