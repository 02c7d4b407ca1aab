package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.Review;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists the quarantine queue, or reviews one entry. */
@Command(
    name = "quarantine",
    description = "Lists the plans that await review, or dismisses or revises one.")
public final class QuarantineCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "ID", description = "The entry to review.")
  private @Nullable String id;

  @Option(names = "--dismiss", description = "Close the entry without a new plan.")
  private boolean isDismissing;

  @Option(
      names = "--revise",
      paramLabel = "FILE",
      description = "Close the entry, and file this one plan in its operator's name.")
  private @Nullable Path revisionFile;

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if ((isDismissing ? 1 : 0) + (revisionFile == null ? 0 : 1) != (id == null ? 0 : 1)) {
      throw new UsageException("expected no arguments, or an id with either --dismiss or --revise");
    }
    try (SkywayClient client = connection.openClient()) {
      if (id == null) {
        client
            .listQuarantineQueue()
            .forEach(entry -> output.printResponse(entry, PlanText.describeListed(entry)));
      } else {
        ReviewAnswer answer =
            client.reviewPlan(
                UsageException.parseId(id),
                revisionFile == null
                    ? null
                    : PlanFileReader.readOnePlan(revisionFile, client.getAirspace()));
        List<String> lines = new ArrayList<>(List.of(describeReview(answer.review())));
        if (answer.revision() instanceof SubmitAnswer revision
            && revision.replacedBy() instanceof PlanId replacement) {
          lines.addAll(
              PlanText.describeInactive(
                  revision.id(), "revision", replacement, revision.current()));
          output.printResponse(answer, lines);
          return Output.EXIT_NOT_ADMITTED;
        }
        output.printResponse(answer, lines);
        return answer.revision() == null
            ? CommandLine.ExitCode.OK
            : Output.getExitCode(answer.revision().status());
      }
    }
    return CommandLine.ExitCode.OK;
  }

  static String describeReview(Review review) {
    return "%s by %s at %s"
        .formatted(
            review.revision() == null ? "dismissed" : "revised as " + review.revision(),
            review.reviewer(),
            review.reviewedAt());
  }
}
