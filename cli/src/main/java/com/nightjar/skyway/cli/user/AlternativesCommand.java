package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Finds the nearest changes of an excluded flight that would be admitted. */
@Command(
    name = "alternatives",
    description =
        "Finds the shortest delay and the nearest layer at which a flight fits. Saves nothing.")
public final class AlternativesCommand implements Callable<Integer> {
  private enum Kind {
    DELAY,
    LAYER
  }

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      defaultValue = "-",
      description = "One plan. Default: standard input.")
  private Path file;

  @Option(
      names = "--max-delay-s",
      paramLabel = "SECONDS",
      description = "The longest delay. Default: ${DEFAULT-VALUE}.")
  private int maxDelaySeconds = 3600;

  @Option(
      names = "--print",
      paramLabel = "delay|layer",
      description = "Print that alternative as a plan for 'skyway submit'.")
  private @Nullable Kind printedKind;

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    AlternativesAnswer answer;
    try (SkywayClient client = connection.openClient()) {
      answer =
          client.findAlternatives(
              PlanFileReader.readOnePlan(file, client.getAirspace()),
              Duration.ofSeconds(maxDelaySeconds));
    }
    String delay =
        answer.delay() == null
            ? "no delay of up to %d s fits".formatted(maxDelaySeconds)
            : "it fits %d s later".formatted(answer.delay().delaySeconds());
    String layer =
        answer.layer() == null
            ? "no other layer fits"
            : "it fits with its layers moved by %+d".formatted(answer.layer().layerOffset());
    if (printedKind == null) {
      output.printResponse(answer, List.of(delay, layer));
      return answer.delay() == null && answer.layer() == null
          ? Output.EXIT_NOT_ADMITTED
          : CommandLine.ExitCode.OK;
    }
    AlternativesAnswer.Alternative chosen =
        printedKind == Kind.DELAY ? answer.delay() : answer.layer();
    output.printWarning(printedKind == Kind.DELAY ? delay : layer);
    if (chosen == null) {
      return Output.EXIT_NOT_ADMITTED;
    }
    output.printResponse(chosen.plan(), List.of(Output.formatJson(chosen.plan())));
    return CommandLine.ExitCode.OK;
  }
}
