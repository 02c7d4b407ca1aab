package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.CellExpander;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.admin.NodeRecoveryService;
import com.nightjar.skyway.server.admin.PlanRateMeter;
import com.nightjar.skyway.server.admin.QuarantineService;
import com.nightjar.skyway.server.admin.StatusService;
import com.nightjar.skyway.server.admin.UsageService;
import com.nightjar.skyway.server.admission.AdmissionGate;
import com.nightjar.skyway.server.admission.RequestCost;
import com.nightjar.skyway.server.closure.ClosureService;
import com.nightjar.skyway.server.closure.ZoneSyncService;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.configuration.ConfigurationService;
import com.nightjar.skyway.server.configuration.SalvageGuard;
import com.nightjar.skyway.server.feed.FeedCursor;
import com.nightjar.skyway.server.feed.FeedService;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.filing.SubmissionMetrics;
import com.nightjar.skyway.server.filing.UnknownNoiseGuard;
import com.nightjar.skyway.server.flight.AmendService;
import com.nightjar.skyway.server.flight.FlightService;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.limits.OpenRequests;
import com.nightjar.skyway.server.read.AnalysisRunner;
import com.nightjar.skyway.server.read.AnalysisService;
import com.nightjar.skyway.server.read.ListingService;
import com.nightjar.skyway.server.read.ReadService;
import com.nightjar.skyway.server.read.ResponseBudget;
import com.nightjar.skyway.server.request.DeadlineService;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.RefusalGuard;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.WorkerPool;
import com.nightjar.skyway.server.scheduling.PeriodicTask;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.security.Authenticator;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The services of one node, and the threads that they use. */
public record ApiServices(
    ApiConfig config,
    ReplicaService replica,
    RefusalGuard refusals,
    DeadlineService deadlines,
    AdmissionGate admission,
    OpenRequests openRequests,
    SubmissionMetrics submissions,
    PlanService plans,
    ReadService reads,
    AnalysisService analysis,
    ConfigurationService configurations,
    ListingService listings,
    FeedService feed,
    FlightService flights,
    AmendService amendments,
    ClosureService closures,
    ZoneSyncService zones,
    QuarantineService quarantine,
    NodeRecoveryService recovery,
    StatusService statuses,
    UsageService usage,
    BufferBudget bufferBudget,
    ResponseBudget responseBudget,
    ReadScheduler scheduler,
    ScheduledExecutorService schedulerThread,
    ScheduledExecutorService urgentSchedulerThread,
    WorkerPool workers,
    WorkerPool analysisWorkers,
    WorkerPool securityWorkers,
    WorkerPool issuerWorkers)
    implements AutoCloseable {

  /** A request larger than this is parsed and validated on the workers. */
  public static final int MAX_INLINE_REQUEST_BYTES = RequestCost.MAX_INLINE_BYTES;

  private static final Duration QUOTA_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_PARSING_WAIT = Duration.ofSeconds(8);

  /** Ends the parsing of a request on an event loop, before the request has any effect. */
  private static final class DeferredExpansionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DeferredExpansionException() {
      super(null, null, false, false);
    }
  }

  public static ApiServices create(
      ApiConfig config, ReplicaService replica, MeterRegistry registry) {
    Supplier<Airspace> airspace = config.layouts()::getAirspace;
    ApiSecurity security = config.security();
    ScheduledExecutorService schedulerThread = createThread("api-reader");
    ScheduledExecutorService urgentSchedulerThread = createThread("api-urgent");
    PlanRateMeter meter = new PlanRateMeter(replica);
    PeriodicTask.startTask(
        schedulerThread, Duration.ofMillis(PlanRateMeter.INTERVAL_MILLIS), meter::takeSample);
    ReadScheduler scheduler =
        new ReadScheduler(schedulerThread, urgentSchedulerThread, System::nanoTime, meter::getRate);
    ReplicaCalls calls = new ReplicaCalls(replica, airspace.get(), scheduler);
    WorkerPool workers = new WorkerPool("skyway-api-worker");
    WorkerPool securityWorkers = new WorkerPool("skyway-api-security");
    WorkerPool issuerWorkers = new WorkerPool("skyway-api-issuer");
    WorkerPool analysisWorkers = new WorkerPool("skyway-api-analysis");
    AnalysisRunner analyses = new AnalysisRunner(scheduler, analysisWorkers);
    BufferBudget bufferBudget = new BufferBudget();
    AdmissionGate admission = new AdmissionGate(registry);
    PeriodicTask.startTask(
        schedulerThread,
        QUOTA_POLL_INTERVAL,
        () -> admission.applyConfiguration(replica.getConfiguration()));
    ConfigurationService configurations =
        new ConfigurationService(config.layouts(), security, replica, calls, workers);
    SalvageGuard salvage = new SalvageGuard(config, replica, calls, workers);
    UsageService usage = new UsageService(config.sampleFile());
    PlanService plans =
        new PlanService(
            salvage,
            new UnknownNoiseGuard(config.unknownNoiseThrough(), calls),
            airspace,
            calls,
            admission,
            configurations,
            config.layouts(),
            usage.getTraffic(),
            registry);
    ListingService listings =
        new ListingService(
            airspace, calls, position -> FeedCursor.formatListingCursor(position, config));
    SubmissionMetrics submissions = new SubmissionMetrics(registry);
    ReadService reads = new ReadService(salvage, airspace, config, calls, configurations, analyses);
    FlightService flights =
        new FlightService(
            salvage, airspace, configurations::getRules, calls, scheduler, plans, workers);
    return new ApiServices(
        config,
        replica,
        new RefusalGuard(
            replica,
            airspace,
            new Authenticator(
                security,
                replica::getConfiguration,
                configurations::isSuspended,
                () -> findConfirmedTime(replica),
                securityWorkers,
                issuerWorkers),
            schedulerThread),
        new DeadlineService(replica),
        admission,
        new OpenRequests(),
        submissions,
        plans,
        reads,
        new AnalysisService(airspace, calls, configurations, analyses),
        configurations,
        listings,
        new FeedService(airspace, calls, scheduler, workers, config::lineage),
        flights,
        new AmendService(airspace, replica, plans, flights, workers),
        new ClosureService(airspace, calls, plans, reads, workers),
        new ZoneSyncService(
            airspace,
            () -> config.layouts().getClusterVersion(),
            calls,
            plans,
            listings,
            reads,
            workers),
        new QuarantineService(airspace, calls, listings, plans),
        new NodeRecoveryService(replica, config.layouts()),
        new StatusService(config, replica, plans, submissions, workers),
        usage,
        bufferBudget,
        new ResponseBudget(bufferBudget),
        scheduler,
        schedulerThread,
        urgentSchedulerThread,
        workers,
        analysisWorkers,
        securityWorkers,
        issuerWorkers);
  }

  /**
   * Starts a request of up to {@link #MAX_INLINE_REQUEST_BYTES} on this event loop. If its parsing
   * reaches an H3 parent, {@code restartAsLarge} calls {@link #startLargeRequest} instead.
   */
  public static <T> CompletableFuture<T> startSmallRequest(
      Supplier<CompletableFuture<T>> operation, Supplier<CompletableFuture<T>> restartAsLarge) {
    try {
      return CellExpander.observeExpansions(
          _ -> {
            throw new DeferredExpansionException();
          },
          operation);
    } catch (DeferredExpansionException _) {
      return restartAsLarge.get();
    }
  }

  /**
   * Starts a request above {@link #MAX_INLINE_REQUEST_BYTES} on the workers. {@code byteCount} is
   * what admission has charged for. The cells under its H3 parents are reserved until it ends.
   */
  public <T> CompletableFuture<T> startLargeRequest(
      RequestContext context,
      boolean isSubmission,
      int byteCount,
      Supplier<CompletableFuture<T>> operation) {
    Queue<Runnable> releases = new ConcurrentLinkedQueue<>();
    LongConsumer chargeExpansion =
        cellCount -> {
          releases.add(
              bufferBudget.reserveExpansion(context.account(), cellCount, context.isUrgent()));
          admission.chargeExpansion(context.caller(), cellCount, isSubmission, context.isUrgent());
        };
    long queuedNanos = System.nanoTime();
    CompletableFuture<CompletableFuture<T>> parsing =
        CompletableFuture.allOf()
            .thenApplyAsync(
                _ -> {
                  context.requireClient();
                  requireShortWait(queuedNanos);
                  return CellExpander.observeExpansions(chargeExpansion, operation);
                },
                workers.getExecutor(context));
    CompletableFuture<T> result =
        parsing
            .whenComplete((_, _) -> admission.finishParsing(context.caller(), byteCount))
            .thenCompose(Function.identity());
    return result.whenComplete((_, _) -> releases.forEach(Runnable::run));
  }

  private static void requireShortWait(long queuedNanos) {
    if (System.nanoTime() - queuedNanos > MAX_PARSING_WAIT.toNanos()) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the request waited over %d s behind the operator's other large requests; nothing is saved"
              .formatted(MAX_PARSING_WAIT.toSeconds()));
    }
  }

  @Override
  public void close() {
    statuses.close();
    usage.close();
    deadlines.close();
    schedulerThread.shutdownNow();
    urgentSchedulerThread.shutdownNow();
    workers.close();
    analysisWorkers.close();
    securityWorkers.close();
    issuerWorkers.close();
  }

  private static ScheduledExecutorService createThread(String name) {
    return Executors.newSingleThreadScheduledExecutor(
        Thread.ofPlatform().name(name).daemon().factory());
  }

  private static @Nullable Instant findConfirmedTime(ReplicaService replica) {
    Instant serviceTime = Instant.EPOCH.plus(replica.getServiceMicros(), ChronoUnit.MICROS);
    return switch (replica.getTimeAgreement()) {
      case CONFIRMED -> serviceTime;
      case DISPUTED_AS_EARLY -> Instant.now().isBefore(serviceTime) ? serviceTime : null;
      case UNKNOWN, DISPUTED -> null;
    };
  }
}
