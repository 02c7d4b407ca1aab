package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import java.util.List;
import java.util.function.Supplier;

/** Submits one plan that a command has built, and prints its outcome. */
final class ChangeSubmitter {
  private ChangeSubmitter() {}

  /** Returns the command's exit code. */
  static int submitChange(SkywayClient client, Plan plan, Output output) {
    return submitChange(client, plan, () -> client.submitPlan(plan), output);
  }

  /** {@code submission} files {@code plan}. */
  static int submitChange(
      SkywayClient client, Plan plan, Supplier<SubmitAnswer> submission, Output output) {
    String label = PlanText.formatLabel(plan.operator(), plan.reference());
    try {
      SubmitAnswer answer = submission.get();
      List<String> lines =
          PlanText.describeVerdict(answer.id(), label, answer.status(), answer.conflict());
      if (answer.status() == PlanStatus.ADMITTED) {
        lines.addAll(
            plan.findEnclosingWindow() == null
                ? plan.replaces().stream().map(target -> "  cancelled " + target).toList()
                : PlanText.describeContent(plan));
      } else if (answer.current() != null) {
        lines.add("  " + PlanText.describeCurrent(answer.current()));
      }
      output.printResponse(answer, lines);
      return Output.getExitCode(answer.status());
    } catch (InactivePlanException error) {
      output.printResponse(
          error.getAnswerJson(),
          PlanText.describeInactive(
              error.getId(), label, error.getReplacedBy(), error.findCurrent()));
      return Output.EXIT_NOT_ADMITTED;
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        throw error;
      }
      output.printWarning("plan %s: %s".formatted(client.computePlanId(plan), error.getMessage()));
      return Output.EXIT_UNDECIDED;
    }
  }
}
