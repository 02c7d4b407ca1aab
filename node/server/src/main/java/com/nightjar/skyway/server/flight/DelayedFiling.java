package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.DelayedFlights;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One request to file a flight at the shortest delay that fits. Each delay is an ordinary plan, a
 * <em>candidate</em>.
 *
 * <p>An attempt outlives its request, so no lookup can rule out another copy's booking. Instead all
 * copies file the same sequence of candidates, each only once its predecessor can never be
 * admitted. The sequence continues with the candidate that the saved predecessor names in {@link
 * PlanAnnotations#retryShiftSeconds}, or else with the shortest delay that it has not had. The
 * {@link DelayPlanner} only chooses that annotation.
 *
 * <p>The sequence depends only on saved plans, so requests with different limits share it. A limit
 * only bounds the delays that its request chooses, and where the request stops extending it.
 */
final class DelayedFiling {
  /** Each delay costs a lookup. */
  static final int MAX_DELAY_SLOT_COUNT = DelayedFlights.MAX_DELAY_SLOT_COUNT;

  /** The wait for the verdicts of all candidates together. */
  private static final long WAIT_MILLIS = 60_000;

  private final ReplicaCalls replica;
  private final PlanService plans;
  private final DelayPlanner planner;
  private final Plan flight;
  private final FlightAnswer requested;
  private final DelayCandidates candidates;

  /** The candidates of the sequence so far: those with a verdict, and those that have expired. */
  private final BitSet visitedIndexes = new BitSet();

  private RequestContext context;
  private Set<Integer> savedIndexes = Set.of();

  /** The candidate that the last verdict's plan names. */
  private @Nullable Integer successorIndex;

  private @Nullable FlightAnswer lastResponse;

  /** See {@link DelayPlanner.Order#filing}. */
  private CompletableFuture<Long> filing = new CompletableFuture<>();

  /** {@code flight} has a valid plan with only reservations, which the caller may file. */
  DelayedFiling(
      Airspace airspace,
      ReplicaCalls replica,
      PlanService plans,
      DelayPlanner planner,
      RequestContext context,
      FlightAnswer flight,
      long maxDelaySeconds) {
    this.replica = replica;
    this.plans = plans;
    this.planner = planner;
    this.context = context;
    this.flight = flight.plan();
    requested = flight;
    candidates = new DelayCandidates(airspace, replica, flight.plan(), maxDelaySeconds);
  }

  CompletableFuture<FlightAnswer> submitFlight() {
    return candidates
        .findDecidedCandidates(context)
        .thenCompose(lookup -> {
          context = context.withSession(Math.max(context.session(), lookup.through()));
          savedIndexes = Set.copyOf(lookup.planByIndex().keySet());
          successorIndex = findAdmittedIndex(lookup);
          return Futures.visitAll(
              listForeignSuccessors(lookup).iterator(), this::submitForeignSuccessor);
        })
        .thenCompose(_ ->
            lastResponse == null
                ? Futures.repeatStep(this::submitNextCandidate)
                : CompletableFuture.completedFuture(false))
        .whenComplete((_, _) -> filing.complete(context.session()))
        .thenApply(_ -> Objects.requireNonNull(lastResponse));
  }

  private static @Nullable Integer findAdmittedIndex(DelayCandidates.Lookup lookup) {
    return lookup.planByIndex().entrySet().stream()
        .filter(entry -> entry.getValue().verdict().status() == Status.ADMITTED)
        .min(Comparator.comparingLong(entry -> entry.getValue().position()))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /**
   * Before this sequence has begun, a saved candidate belongs to a request for the same flight with
   * a later start. Returns the unsaved candidates that such plans name, which may still be booked.
   */
  private List<Integer> listForeignSuccessors(DelayCandidates.Lookup lookup) {
    if (successorIndex != null || savedIndexes.contains(0)) {
      return List.of();
    }
    return lookup.planByIndex().entrySet().stream()
        .map(entry -> findNamedIndex(entry.getKey(), decodeAnnotations(entry.getValue())))
        .filter(index -> index != null && !savedIndexes.contains(index))
        .distinct()
        .sorted()
        .toList();
  }

  /** Yields false if that books the flight. Otherwise it leaves no trace in this sequence. */
  private CompletableFuture<Boolean> submitForeignSuccessor(int index) {
    successorIndex = index;
    return Futures.repeatStep(() ->
            successorIndex == null
                ? CompletableFuture.completedFuture(false)
                : submitNextCandidate())
        .thenApply(_ -> {
          visitedIndexes.clear();
          if (lastResponse != null
              && Objects.requireNonNull(lastResponse.verdict()).status() != PlanStatus.ADMITTED) {
            lastResponse = null;
          }
          return lastResponse == null;
        });
  }

  /** Yields whether the sequence continues. */
  private CompletableFuture<Boolean> submitNextCandidate() {
    if (successorIndex instanceof Integer index) {
      successorIndex = null;
      return submitCandidate(index, index);
    }
    int index = visitedIndexes.nextClearBit(0);
    if (savedIndexes.contains(index)) {
      return submitCandidate(index, index);
    }
    return index > candidates.getLastFileableIndex()
            || visitedIndexes.get(candidates.getLastIndex())
        ? CompletableFuture.completedFuture(false)
        : findFittingIndex(index).thenCompose(fittingIndex -> submitCandidate(index, fittingIndex));
  }

  /** Yields the first remaining candidate that fits, or else the last that can be filed. */
  private CompletableFuture<Integer> findFittingIndex(int nextIndex) {
    int lastIndex = candidates.getLastFileableIndex();
    int firstIndex = findFirstUnexpiredIndex();
    filing.complete(context.session());
    filing = new CompletableFuture<>();
    // The submission of a sole candidate reports why it cannot be filed.
    List<Integer> indexes =
        IntStream.rangeClosed(firstIndex, lastIndex)
            .filter(index -> firstIndex < lastIndex && !visitedIndexes.get(index))
            .boxed()
            .toList();
    CompletableFuture<Optional<Integer>> choice = new CompletableFuture<>();
    planner.addOrder(
        new DelayPlanner.Order(context, candidates, nextIndex, indexes, choice, filing));
    return choice
        .thenApply(index -> index.orElse(lastIndex))
        // A candidate that expires during the search fails its dry run.
        .exceptionallyCompose(failure ->
            findFirstUnexpiredIndex() > firstIndex
                ? findFittingIndex(nextIndex)
                : CompletableFuture.failedFuture(failure));
  }

  private int findFirstUnexpiredIndex() {
    long overdueMicros =
        TimeUnit.NANOSECONDS.toMicros(replica.getTimeNanos())
            - FilingDeadline.of(flight).unixMicros();
    return Math.clamp(
        Math.ceilDiv(overdueMicros, TimeUnit.SECONDS.toMicros(candidates.getDelaySeconds(1))),
        0,
        candidates.getLastIndex());
  }

  /**
   * Files a candidate that names {@code fittingIndex}, and yields whether the sequence continues.
   */
  private CompletableFuture<Boolean> submitCandidate(int index, int fittingIndex) {
    visitedIndexes.set(index);
    Plan plan = candidates.createCandidate(index).plan();
    // The horizon moves, so the last candidate within it names itself to end the sequence for good.
    boolean isAtHorizon =
        index == candidates.getLastFileableIndex() && index < candidates.getLastIndex();
    Plan annotated =
        fittingIndex == index && !isAtHorizon
            ? plan
            : plan.withAnnotations(
                plan.options()
                    .annotations()
                    .withRetryShift(candidates.getDelaySeconds(fittingIndex - index)));
    CompletableFuture<SubmitAnswer> submission =
        CompletableFuture.allOf().thenComposeAsync(_ -> submitPlan(annotated), context.executor());
    return submission
        .handle((verdict, failure) ->
            failure == null
                ? handleVerdict(index, plan, verdict)
                : skipExpiredCandidate(index, plan, failure))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<SubmitAnswer> submitPlan(Plan plan) {
    CompletableFuture<SubmitAnswer> verdict =
        plans.submitPlan(context, plan, WAIT_MILLIS, Function.identity());
    replica.flushRequests();
    return verdict;
  }

  private CompletableFuture<Boolean> handleVerdict(int index, Plan plan, SubmitAnswer verdict) {
    if (verdict.status() == PlanStatus.PENDING) {
      throw new RequestException(
          ErrorCode.OUTCOME_UNKNOWN,
          "plan " + verdict.id() + " is pending; send the same request again");
    }
    boolean isAdmitted = verdict.status() == PlanStatus.ADMITTED;
    int lastIndex = candidates.getLastIndex();
    if (isAdmitted || index == lastIndex || !visitedIndexes.get(lastIndex)) {
      lastResponse = createResponse(index, plan, verdict);
    }
    long position = Positions.parsePosition("position", Objects.requireNonNull(verdict.position()));
    context = context.withSession(Math.max(context.session(), position));
    if (isAdmitted) {
      return CompletableFuture.completedFuture(false);
    }
    return RemovedPlans.readPlansOrStubs(
            replica, context, List.of(verdict.id()), ReadBound.ofSession(position))
        .thenApply(planById -> {
          DecidedPlan saved = planById.get(verdict.id());
          if (saved == null) {
            throw replica.getArchivedRange().createError("plan " + verdict.id() + " is archived");
          }
          return followAnnotation(index, decodeAnnotations(saved));
        });
  }

  private FlightAnswer createResponse(int index, Plan plan, SubmitAnswer verdict) {
    List<String> warnings = new ArrayList<>(requested.warnings());
    if (savedIndexes.contains(index) || index > candidates.getLastIndex()) {
      warnings.add("an earlier request filed this plan; another flight needs another reference");
    }
    long delaySeconds = candidates.getDelaySeconds(index);
    return new FlightAnswer(
        verdict,
        plan,
        warnings,
        delaySeconds,
        Objects.requireNonNull(requested.takeOff()).plusSeconds(delaySeconds));
  }

  /**
   * Returns whether the sequence continues. A request with another limit may have saved the plan.
   */
  private boolean followAnnotation(int index, PlanAnnotations annotations) {
    Long shiftSeconds = annotations.retryShiftSeconds();
    if (shiftSeconds == null) {
      return true;
    }
    Integer namedIndex = findNamedIndex(index, annotations);
    successorIndex = namedIndex == null || visitedIndexes.get(namedIndex) ? null : namedIndex;
    return shiftSeconds != 0;
  }

  private @Nullable Integer findNamedIndex(int index, PlanAnnotations annotations) {
    return annotations.retryShiftSeconds() instanceof Long shiftSeconds
        ? candidates.findIndex(candidates.getDelaySeconds(index) + shiftSeconds)
        : null;
  }

  /**
   * Only an expiry rules out every attempt of {@code plan}. The booking horizon does not, because
   * the clocks differ between nodes and can step back.
   */
  private CompletableFuture<Boolean> skipExpiredCandidate(int index, Plan plan, Throwable failure) {
    RequestException error = Failures.getRequestException(failure);
    if (error.getCode() != ErrorCode.INVALID_REQUEST || index == 0) {
      throw error;
    }
    // The home partition judges the deadline by its own clock, so only its error shows an expiry.
    if (!FilingDeadline.of(plan).reason().get().equals(error.getMessage())) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "this node refuses the delay of %d s, which another node may accept: %s"
              .formatted(candidates.getDelaySeconds(index), error.getMessage()));
    }
    if (index == candidates.getLastIndex()) {
      throw error;
    }
    return CompletableFuture.completedFuture(true);
  }

  private static PlanAnnotations decodeAnnotations(DecidedPlan saved) {
    return PlanCodec.decodeOptions(saved.plan().content()).annotations();
  }
}
