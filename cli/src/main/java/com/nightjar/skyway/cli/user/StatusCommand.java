package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Plan;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the verdicts of saved plans. */
@Command(name = "status", description = "Shows plans and their verdicts, by id or by reference.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin private PlanSelector selector;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = connection.openClient()) {
      selector
          .readPlans(client, connection)
          .forEach(answer -> output.printResponse(answer, describeResponse(answer)));
    }
    return CommandLine.ExitCode.OK;
  }

  private static List<String> describeResponse(PlanAnswer answer) {
    Plan plan = answer.plan();
    String label = plan == null ? "" : PlanText.formatLabel(plan.operator(), plan.reference());
    List<String> lines =
        answer.replacedBy() == null
            ? PlanText.describeVerdict(answer.id(), label, answer.status(), answer.conflict())
            : PlanText.describeInactive(answer.id(), label, answer.replacedBy(), answer.current());
    if (plan != null) {
      lines.addAll(PlanText.describeContent(plan));
      lines.add(
          "  position "
              + answer.position()
              + ", "
              + PlanText.describeTimes(answer.filedAt(), answer.decidedAt()));
    }
    if (answer.review() != null) {
      lines.add("  " + QuarantineCommand.describeReview(answer.review()));
    } else if (answer.status() == PlanStatus.QUARANTINED) {
      lines.add("  awaits a review");
    }
    return lines;
  }
}
