package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.ReadBound;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * One request to file a flight at the shortest delay that fits. Each delay is an ordinary plan, a
 * <em>candidate</em>. The request's <em>outcome</em> is the first saved candidate, in position
 * order, that is admitted or has the longest delay. Every node finds the same outcome, so the
 * request can be sent again. See journal/daily-calls.md.
 */
final class DelayedFiling {
  /** One step reads all saved candidates. */
  static final int MAX_DELAY_SLOT_COUNT = 120;

  /** It outlasts a client's timeout, so that a slow attempt still cancels its duplicate. */
  private static final long WAIT_MILLIS = 60_000;

  private final ReplicaCalls replica;
  private final PlanService plans;
  private final AlternativeFinder finder;
  private final RequestContext context;
  private final List<String> warnings;
  private final List<Alternative> candidates;
  private final List<PlanId> ids;

  /** {@code flight} has a valid plan with only reservations, which the caller may file. */
  DelayedFiling(
      Airspace airspace,
      ReplicaCalls replica,
      PlanService plans,
      AlternativeFinder finder,
      RequestContext context,
      FlightAnswer flight,
      long maxDelaySeconds) {
    this.replica = replica;
    this.plans = plans;
    this.finder = finder;
    this.context = context;
    warnings = new ArrayList<>(flight.warnings());
    int slotSeconds = airspace.getConfig().slotSeconds();
    candidates =
        LongStream.rangeClosed(0, maxDelaySeconds / slotSeconds)
            .mapToObj(slots -> AlternativeFinder.moveFlight(flight.plan(), slots * slotSeconds, 0))
            .toList();
    ids =
        candidates.stream()
            .map(candidate -> PlanCodec.encodePlan(candidate.plan(), airspace).id())
            .toList();
  }

  CompletableFuture<FlightAnswer> submitFlight() {
    return findOutcome(context)
        .thenCompose(outcome ->
            outcome.isPresent()
                ? reportEarlierOutcome(outcome.getAsInt())
                : submitFrom(context, 0));
  }

  /** Files the first candidate from {@code startIndex} that fits, or else the last. */
  private CompletableFuture<FlightAnswer> submitFrom(RequestContext current, int startIndex) {
    int lastIndex = candidates.size() - 1;
    return finder
        .findFirstAdmitted(current, getPlan(0), candidates.subList(startIndex, lastIndex).stream())
        .thenComposeAsync(
            found -> {
              int index = found == null ? lastIndex : candidates.indexOf(found);
              return submitPlan(current, getPlan(index))
                  .thenCompose(verdict ->
                      completeAttempt(index, verdict)
                          .exceptionally(DelayedFiling::throwUnknownOutcome));
            },
            context.executor());
  }

  private CompletableFuture<FlightAnswer> completeAttempt(int index, SubmitAnswer verdict) {
    if (verdict.status() == PlanStatus.PENDING) {
      return CompletableFuture.failedFuture(
          new RequestException(ErrorCode.OUTCOME_UNKNOWN, "plan " + verdict.id() + " is pending"));
    }
    RequestContext next =
        context.withSession(Positions.parsePosition("session", verdict.session()));
    return findOutcome(next)
        .thenCompose(outcome -> {
          // An admitted plan may be absent from the listing, if it was saved under an alias id.
          if (outcome.isEmpty()
              && verdict.status() != PlanStatus.ADMITTED
              && index < ids.size() - 1) {
            return submitFrom(next, index + 1);
          }
          if (outcome.orElse(index) == index) {
            return CompletableFuture.completedFuture(
                new FlightAnswer(verdict, getPlan(index), warnings));
          }
          return cancelDuplicate(next, verdict)
              .thenCompose(_ -> reportEarlierOutcome(outcome.getAsInt()));
        });
  }

  /** Returns the index of the outcome, if there is one at the session of {@code current}. */
  private CompletableFuture<OptionalInt> findOutcome(RequestContext current) {
    PlanFilter filter = new PlanFilter.ByIds(ids);
    List<PlanRecord> records = new ArrayList<>();
    return replica
        .awaitPosition(current, filter, Positions.ORIGIN, current.getBound())
        .thenCompose(start ->
            replica.scanKeys(
                current,
                ids,
                PlanFilter.ByIds::new,
                ReadBound.ofExact(start.through()),
                records::add))
        .thenApply(_ ->
            records.stream()
                .map(PlanRecord::decided)
                .filter(saved ->
                    saved.verdict().status() == Status.ADMITTED
                        || saved.getId().equals(ids.getLast()))
                .mapToInt(saved -> ids.indexOf(saved.getId()))
                .findFirst());
  }

  /** A failure is only reported, because a repeated request would not cancel the plan either. */
  private CompletableFuture<?> cancelDuplicate(RequestContext current, SubmitAnswer duplicate) {
    if (!Boolean.TRUE.equals(duplicate.active())) {
      return CompletableFuture.allOf();
    }
    Plan cancellation =
        new Plan(
            getPlan(0).operator(),
            "duplicate " + duplicate.id(),
            1,
            Noise.UNSTATED,
            false,
            List.of(),
            List.of(),
            List.of(duplicate.id()));
    return CompletableFuture.allOf()
        .thenCompose(_ -> submitPlan(current, cancellation))
        .handle((_, failure) ->
            failure != null
                && warnings.add(
                    "the duplicate %s may be active; cancel it".formatted(duplicate.id())));
  }

  private CompletableFuture<FlightAnswer> reportEarlierOutcome(int index) {
    warnings.add("an earlier request filed this plan; another flight needs another reference");
    return submitPlan(context, getPlan(index))
        .thenApply(verdict -> new FlightAnswer(verdict, getPlan(index), warnings));
  }

  private CompletableFuture<SubmitAnswer> submitPlan(RequestContext current, Plan plan) {
    CompletableFuture<SubmitAnswer> verdict =
        plans.submitPlan(current, plan, WAIT_MILLIS, Function.identity());
    replica.flushRequests();
    return verdict;
  }

  private Plan getPlan(int index) {
    return candidates.get(index).plan();
  }

  /** Once a candidate is saved, no failure may be reported as a refusal. */
  private static FlightAnswer throwUnknownOutcome(Throwable failure) {
    throw new RequestException(
        ErrorCode.OUTCOME_UNKNOWN,
        Failures.getRequestException(failure).getMessage() + "; send the same request again");
  }
}
