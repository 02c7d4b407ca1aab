package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Submits plans and prints their verdicts in the order of the input. */
@Command(
    name = "submit",
    description = "Submits plans and waits for their verdicts.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:all admitted",
      "1:refused or failed, or the import left a zone open",
      "3:excluded, quarantined or already replaced",
      "4:pending or unknown; submit the same file again"
    })
public final class SubmitCommand implements Callable<Integer> {
  /** The exit codes, from the best outcome to the one that most needs attention. */
  private static final List<Integer> EXIT_CODE_ORDER =
      List.of(
          CommandLine.ExitCode.OK,
          Output.EXIT_NOT_ADMITTED,
          CommandLine.ExitCode.SOFTWARE,
          Output.EXIT_UNDECIDED);

  /** What is printed for one plan. */
  private record Report(ObjectNode json, List<String> lines, int exitCode) {}

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      defaultValue = "-",
      description =
          "A plan, an array of plans or JSON Lines, as from 'skyway import'. Default: standard input.")
  private Path file;

  @Option(
      names = "--dry-run",
      description = "Show the verdict that each plan would get now, and save nothing.")
  private boolean isDryRun;

  @Option(
      names = "--preempt",
      description = "Replace the flights in the way of an emergency plan (scope authority).")
  private boolean isPreempting;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      defaultValue = "1",
      description =
          "Plans in flight at once. Above the default of 1, a later plan may win a conflict.")
  private int concurrency;

  @Option(
      names = "--max-delay-s",
      paramLabel = "SECONDS",
      description = "File each flight at the shortest delay that fits, up to this one.")
  private @Nullable Long maxDelaySeconds;

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    UsageException.requireRange("--concurrency", concurrency, 1, 256);
    try (InputStream input = InputFiles.openFile(file);
        SkywayClient client = connection.openClient()) {
      LongAccumulator importErrorCount = new LongAccumulator(Math::max, 0);
      List<Plan> plans =
          PlanFileReader.readPlans(input, client.getAirspace(), importErrorCount::accumulate);
      for (Plan plan : plans) {
        if (isPreempting && !plan.isEmergency()) {
          throw RequestException.createInvalid(
              "--preempt needs \"emergency\": true, which plan \"%s\" lacks", plan.reference());
        }
      }
      if (maxDelaySeconds != null && (isDryRun || isPreempting)) {
        throw new UsageException("--max-delay-s excludes --dry-run and --preempt");
      }
      int exitCode = processPlans(client, plans);
      if (importErrorCount.get() == 0) {
        return exitCode;
      }
      output.printWarning(
          "the import of these plans reported %d zone(s) or volume(s) as NOT CLOSED"
              .formatted(importErrorCount.get()));
      return exitCode == Output.EXIT_UNDECIDED ? exitCode : CommandLine.ExitCode.SOFTWARE;
    }
  }

  /** Stops at a failure of the connection or the token, which every later plan would repeat. */
  private int processPlans(SkywayClient client, List<Plan> plans) {
    Deque<Plan> unsentPlans = new ArrayDeque<>(plans);
    Deque<CompletableFuture<Report>> reports = new ArrayDeque<>();
    AtomicBoolean isStopped = new AtomicBoolean();

    int worstRank = 0;
    boolean hasExclusion = false;
    do {
      if (maxDelaySeconds == null) {
        while (!unsentPlans.isEmpty() && reports.size() < concurrency && !isStopped.get()) {
          Plan plan = unsentPlans.remove();
          reports.add(
              client.callAsync(
                  () -> reportOutcome(plan, () -> processPlan(client, plan), isStopped)));
        }
      } else if (reports.isEmpty()) {
        List<Plan> batch = unsentPlans.stream().limit(concurrency).toList();
        for (var flight : client.submitFlights(batch, Duration.ofSeconds(maxDelaySeconds))) {
          reports.add(
              CompletableFuture.completedFuture(
                  reportOutcome(unsentPlans.remove(), () -> createDelayReport(flight), isStopped)));
        }
      }
      Report report = reports.remove().join();
      output.printResponse(report.json(), report.lines());
      hasExclusion |= report.json().has("conflict") && !isDryRun;
      worstRank = Math.max(worstRank, EXIT_CODE_ORDER.indexOf(report.exitCode()));
    } while (!reports.isEmpty() || (!unsentPlans.isEmpty() && !isStopped.get()));
    if (hasExclusion) {
      output.printWarning(
          "the same plan always gets the same verdict; to try an excluded one again, change its reference");
    }
    if (!unsentPlans.isEmpty()) {
      output.printWarning(
          "the last %d of %d plans were not sent; submitting the same file again is safe"
              .formatted(unsentPlans.size(), plans.size()));
    }
    return EXIT_CODE_ORDER.get(worstRank);
  }

  private Report processPlan(SkywayClient client, Plan plan) {
    if (isDryRun) {
      Plan checked = isPreempting ? new Preemption(client, plan).choosePlan() : plan;
      CheckAnswer answer = client.checkPlan(checked);
      return createReport(checked, answer, answer.id(), answer.status(), answer.conflict());
    }
    Preemption.Result result =
        isPreempting
            ? new Preemption(client, plan).submitFlight()
            : new Preemption.Result(plan, client.submitPlan(plan));
    SubmitAnswer answer = result.answer();
    return createReport(result.plan(), answer, answer.id(), answer.status(), answer.conflict());
  }

  private static Report reportOutcome(
      Plan plan, Supplier<Report> outcome, AtomicBoolean isStopped) {
    try {
      return outcome.get();
    } catch (InactivePlanException error) {
      return new Report(
          createJson(plan, error.getAnswerJson()),
          PlanText.describeInactive(
              error.getId(),
              PlanText.formatLabel(plan.operator(), plan.reference()),
              error.getReplacedBy(),
              error.findCurrent()),
          Output.EXIT_NOT_ADMITTED);
    } catch (RequestException error) {
      if (error.getCode() == ErrorCode.UNAUTHENTICATED
          || error.getCode().getHttpStatus() >= ErrorCode.OVERLOADED.getHttpStatus()) {
        isStopped.set(true);
      }
      boolean isUnknown = error.getCode() == ErrorCode.OUTCOME_UNKNOWN;
      String line =
          "%-11s %s: %s"
              .formatted(
                  isUnknown ? "unknown" : "refused",
                  PlanText.formatLabel(plan.operator(), plan.reference()),
                  error.getMessage());
      return new Report(
          createJson(plan, ErrorAnswer.of(error)),
          List.of(line),
          isUnknown ? Output.EXIT_UNDECIDED : CommandLine.ExitCode.SOFTWARE);
    }
  }

  private Report createDelayReport(CompletableFuture<FlightAnswer> outcome) {
    if (outcome.isCompletedExceptionally()
        && outcome.exceptionNow() instanceof RuntimeException error) {
      throw error;
    }
    FlightAnswer flight = outcome.join();
    SubmitAnswer answer = Objects.requireNonNull(flight.verdict());
    Report report =
        createReport(flight.plan(), answer, answer.id(), answer.status(), answer.conflict());
    report.json().put("delay_seconds", flight.delaySeconds());
    if (flight.delaySeconds() > 0) {
      report.lines().add(1, "  DELAYED by %d s".formatted(flight.delaySeconds()));
    }
    flight.warnings().forEach(output::printWarning);
    return report;
  }

  private Report createReport(
      Plan plan, Object answer, PlanId id, PlanStatus status, @Nullable ConflictAnswer conflict) {
    String label = PlanText.formatLabel(plan.operator(), plan.reference());
    List<String> lines =
        PlanText.describeVerdict(
            id, isDryRun ? label + "  (dry run: nothing was saved)" : label, status, conflict);
    ObjectNode json = createJson(plan, answer);
    if (status == PlanStatus.ADMITTED && !plan.replaces().isEmpty()) {
      json.putPOJO("replaces", plan.replaces());
      plan.replaces().forEach(target -> lines.add("  replaces " + target));
    }

    if (answer instanceof SubmitAnswer verdict) {
      lines.addAll(PlanText.describeCrossedClosures(plan, verdict));
    }
    return new Report(json, lines, Output.getExitCode(status));
  }

  private static ObjectNode createJson(Plan plan, Object answer) {
    return ResponseJson.MAPPER
        .<ObjectNode>valueToTree(answer)
        .put("operator", plan.operator())
        .put("reference", plan.reference());
  }
}
