package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.analysis.explanation.Explanation;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the explanations of verdicts. */
@Command(name = "explain", description = "Explains why plans got their verdicts.")
public final class ExplainCommand implements Callable<Integer> {
  @Mixin private PlanSelector selector;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    int exitCode = CommandLine.ExitCode.OK;
    try (SkywayClient client = connection.openClient()) {
      for (PlanAnswer plan : selector.readPlans(client, connection)) {
        String heading = "Plan " + plan.id();
        if (plan.status() == PlanStatus.PENDING) {
          output.printResponse(plan, List.of(heading, "Pending: it has no verdict yet."));
          exitCode = Output.EXIT_UNDECIDED;
        } else {
          JsonNode json =
              client.readJson("/v1/plans/" + plan.id() + "/explanation", JsonNode.class);
          String text = ResponseJson.MAPPER.treeToValue(json, Explanation.class).formatText();
          output.printResponse(json, Stream.concat(Stream.of(heading), text.lines()).toList());
        }
      }
    }
    return exitCode;
  }
}
