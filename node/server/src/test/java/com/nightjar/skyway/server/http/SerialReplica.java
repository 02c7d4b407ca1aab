package com.nightjar.skyway.server.http;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.AreaLoad;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.MemoryStatus;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.TimeAgreement;
import com.nightjar.skyway.replica.history.FilterRules;
import com.nightjar.skyway.replication.OperatorStatement;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.solver.SerialRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** An in-memory replica that applies the serial rule, and answers on its own thread. */
public final class SerialReplica implements ReplicaService, AutoCloseable {
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Airspace airspace;
  private final SerialRule rule;
  private final TreeMap<Long, DecidedPlan> planByPosition = new TreeMap<>();
  private final Map<PlanId, DecidedPlan> planById = new HashMap<>();
  private final Map<PlanId, PlanId> replacementByTarget = new HashMap<>();
  private final AtomicInteger submissionCount = new AtomicInteger();
  private final AtomicReference<Runnable> concurrentAction = new AtomicReference<>();
  private final AtomicInteger delayedSubmissionNumber = new AtomicInteger();
  private volatile Submission delayedSubmission;
  private volatile Consumer<Submission> interceptor = _ -> {};
  private volatile BiConsumer<Query<?>, ReadBound> queryInterceptor = (_, _) -> {};
  private StateSummary summary = StateSummary.EMPTY;
  private long through = 100;
  private volatile Configuration configuration = Configuration.INITIAL;
  private volatile RequestException failure;
  private volatile List<OccupancyEntry> occupancy;
  private volatile long lastSession;
  private volatile long serviceSeconds = TestServer.WINDOW.getStartSeconds() - 600;
  private volatile long positionLagMicros;
  private volatile boolean isStale;
  private volatile TimeAgreement timeAgreement = TimeAgreement.UNKNOWN;
  private volatile boolean hasStableMajority = true;

  /** The position of a stale shard, or null without one. */
  private Long stalledPosition;

  private final Map<PlanId, Long> pendingPositionById = new HashMap<>();

  SerialReplica(Airspace airspace) {
    this.airspace = airspace;
    rule = new SerialRule(airspace);
  }

  /** Makes every request fail with {@code failure}. */
  public void setFailure(RequestException failure) {
    this.failure = failure;
  }

  /** Makes every occupancy read return {@code entries}. */
  public void setOccupancy(List<OccupancyEntry> entries) {
    occupancy = entries;
  }

  /** Makes the replica answer as one that has long lacked a majority. */
  public void loseMajority() {
    isStale = true;
  }

  /** Makes ordered listings stale and end at the current position, as another shard can. */
  public void stallListings(boolean hasStableMajority) {
    this.hasStableMajority = hasStableMajority;
    thread.execute(() -> stalledPosition = through);
  }

  void addPendingPlan(PlanId id, long position) {
    thread.execute(() -> pendingPositionById.put(id, position));
  }

  public void resumeListings() {
    thread.execute(() -> stalledPosition = null);
  }

  @Override
  public GenerationStatus getGenerationStatus() {
    return GenerationStatus.FIRST;
  }

  @Override
  public boolean hasStableMajority() {
    return hasStableMajority && !isStale;
  }

  public void setServiceSeconds(long unixSeconds) {
    serviceSeconds = unixSeconds;
  }

  public long getLastSession() {
    return lastSession;
  }

  public int getSubmissionCount() {
    return submissionCount.get();
  }

  /** Saves a plan without the API. */
  public void savePlan(Plan plan) {
    savePlan(plan, TestServer.AIRSPACE);
  }

  /** Saves a plan under the id that it has in {@code filingAirspace}. */
  void savePlan(Plan plan, Airspace filingAirspace) {
    Submission submission =
        Submission.create(
            plan, PlanCodec.encodePlan(plan, filingAirspace), filingAirspace, 0, 1, true);
    thread.execute(() -> applySubmission(submission));
  }

  /** Answers the submission with this number, counted from 1, with 504 and keeps its attempt. */
  void delaySubmission(int submissionNumber) {
    delayedSubmissionNumber.set(submissionNumber);
  }

  void applyDelayedSubmission() {
    thread.execute(() -> applySubmission(delayedSubmission));
  }

  void saveBeforeNextSubmission(Plan plan) {
    runBeforeNextSubmission(() -> savePlan(plan));
  }

  void runBeforeNextSubmission(Runnable action) {
    concurrentAction.set(action);
  }

  /**
   * Runs {@code newInterceptor} before each submission. Its {@link RequestException} is the answer.
   */
  void interceptSubmissions(Consumer<Submission> newInterceptor) {
    interceptor = newInterceptor;
  }

  /** Like {@link #interceptSubmissions}, for queries. */
  public void interceptQueries(BiConsumer<Query<?>, ReadBound> newInterceptor) {
    queryInterceptor = newInterceptor;
  }

  void saveSubmission(Submission submission) {
    runRequest(
        submission.session(),
        ResponseHandlers.createHandler(_ -> {}, _ -> {}),
        () -> applySubmission(submission));
  }

  public void advancePositions(long seconds) {
    thread.execute(
        () -> through += Positions.createPosition(TimeUnit.SECONDS.toMicros(seconds), 0));
  }

  /** Delays every answer until the returned future is completed. */
  public CompletableFuture<Void> pauseResponses() {
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    thread.execute(resumption::join);
    return resumption;
  }

  @Override
  public void submitPlan(Submission submission, ResponseHandler<Acknowledgement> handler) {
    try {
      interceptor.accept(submission);
    } catch (RequestException error) {
      thread.execute(() -> handler.onError(error));
      return;
    }
    if (submissionCount.incrementAndGet() == delayedSubmissionNumber.get()) {
      delayedSubmission = submission;
      thread.execute(
          () -> handler.onError(new RequestException(ErrorCode.OUTCOME_UNKNOWN, "delayed")));
      return;
    }
    if (concurrentAction.getAndSet(null) instanceof Runnable action) {
      action.run();
    }
    runRequest(submission.session(), handler, () -> applySubmission(submission));
  }

  @Override
  @SuppressWarnings("unchecked") // Each case yields the type argument of its query.
  public <T> void runQuery(
      Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    try {
      queryInterceptor.accept(query, bound);
    } catch (RequestException error) {
      thread.execute(() -> handler.onError(error));
      return;
    }
    runRequest(
        bound.position(),
        handler,
        () -> {
          if (isStale && bound.mode() == ReadBound.Mode.LATEST) {
            throw new RequestException(ErrorCode.UNAVAILABLE, "no majority");
          }
          if (stalledPosition != null
              && query instanceof Query.Listing
              && bound.mode() != ReadBound.Mode.UNORDERED) {
            List<PlanRecord> records =
                ((PlanPage) evaluateQuery(query))
                    .records().stream()
                        .filter(record -> record.getPosition() <= stalledPosition)
                        .toList();
            return new ReadResult<>(
                stalledPosition,
                (T) new PlanPage(records, stalledPosition),
                /* isStale= */ true,
                0);
          }
          Object value =
              query instanceof Query.ActivePlans area && bound.mode() == ReadBound.Mode.EXACT
                  ? listActivePositions(area, bound.position())
                  : evaluateQuery(query);
          return new ReadResult<>(through, (T) value, isStale, 0);
        });
  }

  @Override
  public Configuration getConfiguration() {
    return configuration;
  }

  @Override
  public long getConfigurationThrough() {
    return Positions.createPosition(getServiceMicros(), 0);
  }

  @Override
  public long getClockPosition() {
    return getConfigurationThrough() + (isStale ? 1 : 0);
  }

  /** Positions here are counters, and no attempt outlives its deadline by more than the lag. */
  @Override
  public boolean coversAllAttempts(long position, long expiryMicros) {
    return getServiceMicros() - positionLagMicros > expiryMicros;
  }

  void setPositionLagSeconds(long seconds) {
    positionLagMicros = TimeUnit.SECONDS.toMicros(seconds);
  }

  @Override
  public TimeAgreement getTimeAgreement() {
    return timeAgreement;
  }

  public void setTimeAgreement(TimeAgreement agreement) {
    timeAgreement = agreement;
  }

  @Override
  public long getServiceMicros() {
    return TimeUnit.SECONDS.toMicros(serviceSeconds);
  }

  @Override
  public void followSuccessor(long positionMicros) {
    throw new UnsupportedOperationException("followSuccessor");
  }

  @Override
  public void submitStatement(OperatorStatement statement) {
    throw new UnsupportedOperationException("submitStatement");
  }

  @Override
  public NodeStatus getStatus() {
    RequestException failure = this.failure;
    boolean isServing = failure == null || failure.getCode() != ErrorCode.UNAVAILABLE;
    NodeStatus status =
        new NodeStatus(
            isServing,
            isServing ? "" : failure.getMessage(),
            0,
            0,
            new ReplicationStatus(true, !isStale, 1, "", List.of()),
            new EngineStatistics(0, 0, 0, 0, 0, 0, 0, 0, List.of(), List.of()),
            new MemoryStatus(1 << 30, MemoryLevel.NORMAL, "test", MemoryLevel.NORMAL),
            Map.of("refused_plans", 0L));
    return failure != null && isServing ? status.withHealthProblem(failure.getMessage()) : status;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private <T> void runRequest(long session, ResponseHandler<T> handler, Supplier<T> operation) {
    lastSession = session;
    thread.execute(() -> {
      try {
        if (failure != null) {
          throw failure;
        }
        handler.onResult(operation.get());
      } catch (RequestException exception) {
        handler.onError(exception);
      }
    });
  }

  private Acknowledgement applySubmission(Submission submission) {
    EncodedPlan plan = submission.encodedPlan();
    List<PlanId> targets = submission.replaces();
    for (PlanId target : targets) {
      if (!planById.containsKey(target)) {
        throw new RequestException(ErrorCode.NOT_FOUND, "unknown target");
      }
      submission.rights().authorizeTarget(planById.get(target).plan());
    }
    DecidedPlan decided = planById.get(plan.id());
    if (decided == null) {
      long position = through + 1;
      if (submission.until() == Positions.ORIGIN) {
        return new Acknowledgement(plan.id(), Positions.ORIGIN, Positions.ORIGIN, null);
      }
      if (position > submission.until()) {
        throw new RequestException(ErrorCode.UNAVAILABLE, "the plan is not saved");
      }
      decided =
          new DecidedPlan(
              plan,
              position,
              rule.applyPlan(plan, position),
              new Evidence(Evidence.Path.RESIDUE, through, 0));
      planById.put(plan.id(), decided);
      planByPosition.put(position, decided);
      summary = summary.addPlan(decided, targets);
      if (decided.verdict().status() == Status.ADMITTED) {
        targets.forEach(target -> replacementByTarget.put(target, plan.id()));
      }
      through += 2;
      configuration = rule.getConfiguration();
    }
    return new Acknowledgement(
        plan.id(),
        decided.position(),
        decided.position(),
        submission.waitMillis() == 0 ? null : decided.verdict(),
        OriginalIds.getOriginalId(decided.plan()),
        replacementByTarget.get(plan.id()),
        Stream.ofNullable(decided.verdict().conflict())
            .flatMap(conflict -> conflict.core().stream())
            .map(planById::get)
            .filter(other ->
                !getHeader(other).operator().equals(submission.operator())
                    && !other.plan().decodePlan().reservations().isEmpty())
            .map(DecidedPlan::getId)
            .toList());
  }

  private Object evaluateQuery(Query<?> query) {
    return switch (query) {
      case Query.PlanById plan ->
          new PlanState(
              planById.get(plan.id()),
              pendingPositionById.getOrDefault(plan.id(), Positions.ORIGIN),
              replacementByTarget.get(plan.id()));
      case Query.StoredPlan plan -> evaluateQuery(new Query.PlanById(plan.id()));
      case Query.Occupancy area ->
          new AreaLoad(
              occupancy != null ? occupancy : rule.readOccupancy(area.cells(), area.window()),
              true);
      case Query.Listing page -> {
        List<PlanRecord> records =
            streamRecords(page.filter(), page.after())
                .filter(record -> record.getPosition() <= page.until())
                .limit(page.limit())
                .toList();
        yield new PlanPage(
            records,
            records.isEmpty() || records.size() < page.limit()
                ? through
                : records.getLast().getPosition());
      }
      case Query.ActivePlans area -> listActivePositions(area, through);
      case Query.AppendPosition _, Query.AcknowledgedPosition _ -> through;
      case Query.State _ -> summary;
      case Query.Violations change -> rule.listViolations(change.getEdit(), through + 1);
      case Query.DryRun dryRun -> rule.checkPlan(dryRun.plan().decodePlan());
    };
  }

  private List<Long> listActivePositions(Query.ActivePlans area, long position) {
    return streamRecords(new PlanFilter.InArea(area.cells(), area.window()), 0)
        .filter(record -> record.isActiveAt(position))
        .filter(record ->
            area.selection().includesReservations()
                || !record.decided().plan().decodePlan().constraints().isEmpty())
        .map(PlanRecord::getPosition)
        .toList();
  }

  private Stream<PlanRecord> streamRecords(PlanFilter filter, long after) {
    return planByPosition.tailMap(after, false).values().stream()
        .filter(plan -> FilterRules.matchesPlan(filter, plan, airspace))
        .map(plan -> {
          DecidedPlan replacement = planById.get(replacementByTarget.get(plan.getId()));
          return new PlanRecord(
              plan,
              replacement == null
                  ? null
                  : new Replacement(replacement.getId(), replacement.position()));
        });
  }

  private static PlanCodec.Header getHeader(DecidedPlan plan) {
    return PlanCodec.decodeHeader(plan.plan().content());
  }
}
