package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AnswerJson;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.cli.user.SubmitCommand.Report;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.PlanSplitter;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Submits the parts of a flight that exceeds one plan, so that all or none stay active. */
final class SplitFlight {

  private final SkywayClient client;

  /** Loses the leading parts that ended before they were filed. */
  private final List<Plan> parts;

  private final boolean isPreempting;

  SplitFlight(SkywayClient client, List<Plan> parts, boolean isPreempting) {
    this.client = client;
    List<PlanId> ids = parts.stream().map(client::computePlanId).toList();
    // The file may have only some of the flight's parts.
    boolean isLinked =
        parts.stream()
            .allMatch(part -> part.options().annotations().flightParts().containsAll(ids));
    this.parts =
        new ArrayList<>(isLinked ? parts : FlightParts.linkParts(parts, client.getAirspace()));
    this.isPreempting = isPreempting;
  }

  /** Returns {@code plans} in order, with the parts of each split flight in one list. */
  static List<List<Plan>> groupParts(List<Plan> plans, Airspace airspace) {
    List<List<Plan>> groups = new ArrayList<>();
    for (Plan plan : plans) {
      if (groups.isEmpty()
          || !FlightParts.continuesFlight(groups.getLast().getLast(), plan, airspace)) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(plan);
    }
    return groups;
  }

  /**
   * Returns a report for each part if all are admitted, and otherwise only that of the failure.
   *
   * @param isStopped set by a failure of the connection or the token, which a retry may overcome
   */
  List<Report> submitParts(
      Function<Plan, Report> checker, Function<Plan, Report> submitter, AtomicBoolean isStopped) {
    while (parts.size() > 1
        && hasEnded(parts.getFirst())
        && hasError(submitter.apply(parts.getFirst()), ErrorCode.INVALID_REQUEST)) {
      parts.removeFirst();
    }
    // A part that fails its dry run goes first, and those that preempt flights go last, so that
    // none holds or preempts airspace in vain.
    List<Plan> orderedParts = new ArrayList<>(parts);
    List<Plan> preemptingParts = new ArrayList<>();
    String startPosition = "";
    for (Plan part : parts) {
      Report check = checker.apply(part);
      startPosition = check.json().at("/applied_set/through").asText(startPosition);
      if (check.exitCode() != CommandLine.ExitCode.OK) {
        orderedParts.remove(part);
        orderedParts.addFirst(part);
        break;
      }
      if (check.json().has("replaces")) {
        orderedParts.remove(part);
        orderedParts.addLast(part);
        preemptingParts.add(part);
      }
    }
    List<Report> reports = new ArrayList<>();
    while (!orderedParts.isEmpty()) {
      // Another plan may have taken their airspace while the earlier parts were submitted.
      if (!reports.isEmpty()
          && preemptingParts.size() > 1
          && orderedParts.equals(preemptingParts)) {
        preemptingParts.stream()
            .filter(part -> checker.apply(part).exitCode() != CommandLine.ExitCode.OK)
            .findFirst()
            .ifPresent(failing -> Collections.swap(orderedParts, 0, orderedParts.indexOf(failing)));
      }
      Report report = submitter.apply(orderedParts.removeFirst());
      if (report.exitCode() == CommandLine.ExitCode.OK) {
        reports.add(report);
        continue;
      }
      // An overload may pass. But a quota that the earlier parts use up refuses every later run.
      boolean isTransient =
          hasError(report, ErrorCode.OVERLOADED)
              ? hasFiledPart(reports, startPosition)
              : isStopped.get();
      return List.of(
          isTransient || report.exitCode() == Output.EXIT_UNDECIDED
              ? appendLine(
                  report,
                  "the flight may be incomplete, with other parts active; submit it again",
                  Output.EXIT_UNDECIDED)
              : reportPreemptions(resolveFailure(report), reports));
    }
    return reports;
  }

  private static Report reportPreemptions(Report failure, List<Report> admittedParts) {
    List<String> ids =
        admittedParts.stream()
            .flatMap(report ->
                AnswerJson.MAPPER
                    .<JsonNode>valueToTree(report.json())
                    .path("replaces")
                    .valueStream())
            .map(JsonNode::asText)
            .toList();
    if (ids.isEmpty()) {
      return failure;
    }
    failure.json().putPOJO("withdrawn", ids);
    return appendLine(
        failure, "its other parts have withdrawn " + String.join(" ", ids), failure.exitCode());
  }

  private boolean hasEnded(Plan part) {
    return Objects.requireNonNull(part.findFlightWindow()).getEndSeconds()
        <= client.readServiceTime().getEpochSecond();
  }

  private static boolean hasFiledPart(List<Report> reports, String startPosition) {
    return reports.stream()
        .anyMatch(report -> report.json().path("position").asText().compareTo(startPosition) > 0);
  }

  private static boolean hasError(Report report, ErrorCode... codes) {
    return Stream.of(codes)
        .anyMatch(code -> code.getApiName().equals(report.json().at("/error/code").asText()));
  }

  /**
   * A failure concerns one attempt of one part. An earlier run may have booked the whole flight,
   * and its aircraft may be in the air, so the saved parts decide what is cancelled.
   */
  private Report resolveFailure(Report failure) {
    boolean hasVerdict = failure.exitCode() == Output.EXIT_NOT_ADMITTED;
    Report unchanged =
        appendLine(failure, "the flight's other parts are unchanged", failure.exitCode());
    if (!hasVerdict
        && !hasError(
            failure, ErrorCode.OVERLOADED, ErrorCode.INVALID_REQUEST, ErrorCode.LIMIT_EXCEEDED)) {
      return unchanged;
    }
    try {
      List<PlanAnswer> savedParts =
          parts.stream().flatMap(part -> Stream.ofNullable(findSavedPart(part))).toList();
      if (savedParts.stream().anyMatch(part -> part.status() == PlanStatus.PENDING)) {
        return reportActiveParts(failure, "one is pending");
      }
      List<PlanAnswer> admittedParts =
          savedParts.stream().filter(part -> part.status() == PlanStatus.ADMITTED).toList();
      // After a refusal, or an exclusion that a preemption overcomes, another run may complete the
      // flight. A part may also have an amendment, or belong to a flight that it does not name.
      boolean mayBeAirborne =
          !hasVerdict
              || (parts.getFirst().isEmergency() && !isPreempting)
              || failure.json().has("current")
              || admittedParts.stream().anyMatch(part -> getPartIds(part).isEmpty());
      return admittedParts.size() == parts.size()
          ? unchanged
          : cancelParts(failure, admittedParts, mayBeAirborne);
    } catch (RequestException error) {
      return reportActiveParts(failure, String.valueOf(error.getMessage()));
    }
  }

  /** An emergency may have been booked with targets, whether or not this run preempts. */
  private @Nullable PlanAnswer findSavedPart(Plan part) {
    return part.isEmergency()
        ? new Preemption(client, part, List.of()).findBooking()
        : new SavedFlights(client).findSavedPlan(part);
  }

  /** Cancels the active parts of an incomplete flight. */
  private Report cancelParts(
      Report failure, List<PlanAnswer> admittedParts, boolean mayBeAirborne) {
    Plan first = parts.getFirst();
    List<PlanId> activeIds =
        admittedParts.stream()
            .filter(part -> part.replacedBy() == null)
            .map(PlanAnswer::id)
            .toList();
    Set<PlanId> sharedIds = activeIds.isEmpty() ? Set.of() : findSharedParts(admittedParts);
    List<PlanId> targets = activeIds.stream().filter(id -> !sharedIds.contains(id)).toList();
    if (!targets.isEmpty()) {
      Plan cancellation =
          CancelCommand.createCancellation(
              first.operator(),
              PlanSplitter.appendSuffix(first.reference(), " (cancellation)"),
              targets);
      try {
        PlanStatus status =
            client
                .submitPlan(
                    mayBeAirborne
                        ? cancellation.withOptions(Withdrawals.UNLESS_STARTED)
                        : cancellation)
                .status();
        if (status != PlanStatus.ADMITTED) {
          return reportActiveParts(failure, "their cancellation is " + status.getApiName());
        }
      } catch (RequestException error) {
        if (error.getCode() != ErrorCode.INVALID_REQUEST) {
          throw error;
        }
        return appendLine(
            failure,
            "the flight is incomplete but has started; unless it is in the air, run: skyway cancel "
                + targets.stream().map(PlanId::toString).collect(Collectors.joining(" ")),
            failure.exitCode());
      }
    }
    failure.json().putPOJO("cancelled_parts", targets);
    return appendLine(
        failure,
        targets.size() == activeIds.size()
            ? "none of the flight's %d parts holds airspace".formatted(parts.size())
            : "only the %d part(s) that the flight shares with an earlier one hold airspace"
                .formatted(activeIds.size() - targets.size()),
        failure.exitCode());
  }

  /**
   * Returns the parts of the other flights with this reference. The same route with a later end
   * begins with the same plans.
   */
  private Set<PlanId> findSharedParts(List<PlanAnswer> admittedParts) {
    Set<PlanId> ownIds = admittedParts.stream().map(PlanAnswer::id).collect(Collectors.toSet());
    Plan first = parts.getFirst();
    Stream<PlanId> linkedElsewhere =
        admittedParts.stream()
            .filter(part ->
                !getPartIds(part).isEmpty()
                    && !getPartIds(part).equals(first.options().annotations().flightParts()))
            .map(PlanAnswer::id);
    List<ListedPlan> plans = client.findPlansWithContent(first.operator(), first.reference());
    Stream<PlanId> namedElsewhere =
        plans.stream()
            .filter(listed -> Boolean.TRUE.equals(listed.active()))
            .map(listed ->
                FlightParts.listPartIds(listed.id(), Objects.requireNonNull(listed.plan())))
            .filter(ids -> !ids.equals(first.options().annotations().flightParts()))
            .flatMap(List::stream);
    Stream<PlanId> continuedElsewhere =
        SavedFlights.groupParts(plans, client.getAirspace()).stream()
            .filter(group -> group.stream().anyMatch(part -> !ownIds.contains(part.id())))
            .flatMap(group -> group.stream().map(ListedPlan::id));
    return Stream.of(linkedElsewhere, namedElsewhere, continuedElsewhere)
        .flatMap(Function.identity())
        .collect(Collectors.toSet());
  }

  private static List<PlanId> getPartIds(PlanAnswer part) {
    return part.plan() instanceof Plan plan ? FlightParts.listPartIds(part.id(), plan) : List.of();
  }

  private static Report reportActiveParts(Report failure, String cause) {
    return appendLine(
        failure,
        "other parts of the flight may be active (%s); submit it again".formatted(cause),
        Output.EXIT_UNDECIDED);
  }

  private static Report appendLine(Report report, String line, int exitCode) {
    return new Report(
        report.json(),
        Stream.concat(report.lines().stream(), Stream.of("  " + line)).toList(),
        exitCode);
  }
}
