package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.CellExpander;
import com.nightjar.skyway.model.Airspace;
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
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.security.Authenticator;
import com.nightjar.skyway.server.security.Caller;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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
    WorkerPool workers,
    WorkerPool analysisWorkers,
    WorkerPool securityWorkers,
    WorkerPool issuerWorkers)
    implements AutoCloseable {

  /** A request larger than this is parsed and validated on the workers. */
  public static final int MAX_INLINE_REQUEST_BYTES = RequestCost.MAX_INLINE_BYTES;

  private static final long QUOTA_POLL_INTERVAL_MILLIS = 100;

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
    ScheduledExecutorService schedulerThread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("api-reader").daemon().factory());
    PlanRateMeter meter = new PlanRateMeter(replica);
    var _ =
        schedulerThread.scheduleWithFixedDelay(
            meter::takeSample, 0, PlanRateMeter.INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    ReadScheduler scheduler = new ReadScheduler(schedulerThread, System::nanoTime, meter::getRate);
    ReplicaCalls calls = new ReplicaCalls(replica, airspace.get(), scheduler);
    WorkerPool workers = new WorkerPool("skyway-api-worker");
    WorkerPool securityWorkers = new WorkerPool("skyway-api-security");
    WorkerPool issuerWorkers = new WorkerPool("skyway-api-issuer");
    WorkerPool analysisWorkers = new WorkerPool("skyway-api-analysis");
    AnalysisRunner analyses = new AnalysisRunner(scheduler, analysisWorkers);
    BufferBudget bufferBudget = new BufferBudget();
    AdmissionGate admission = new AdmissionGate(registry);
    var _ =
        schedulerThread.scheduleWithFixedDelay(
            () -> admission.applyConfiguration(replica.getConfiguration()),
            0,
            QUOTA_POLL_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    ConfigurationService configurations =
        new ConfigurationService(config.layouts(), security, replica, calls, workers);
    SalvageGuard salvage = new SalvageGuard(config, replica, calls);
    UsageService usage = new UsageService(config.sampleFile());
    PlanService plans =
        new PlanService(
            salvage,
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
        workers,
        analysisWorkers,
        securityWorkers,
        issuerWorkers);
  }

  /**
   * Starts a request of up to {@link #MAX_INLINE_REQUEST_BYTES} on this event loop. If its parsing
   * reaches an H3 parent, the result of {@code detachOperation} starts it again on the workers.
   */
  public <T> CompletableFuture<T> startSmallRequest(
      Caller caller,
      boolean isSubmission,
      Supplier<CompletableFuture<T>> operation,
      Supplier<Supplier<CompletableFuture<T>>> detachOperation) {
    try {
      return CellExpander.observeExpansions(
          _ -> {
            throw new DeferredExpansionException();
          },
          operation);
    } catch (DeferredExpansionException _) {
      return startLargeRequest(caller, isSubmission, 0, detachOperation.get());
    }
  }

  /**
   * Starts a request above {@link #MAX_INLINE_REQUEST_BYTES} on the workers. {@code byteCount} is
   * what admission has charged for. The cells under its H3 parents are reserved until it ends.
   */
  public <T> CompletableFuture<T> startLargeRequest(
      Caller caller,
      boolean isSubmission,
      int byteCount,
      Supplier<CompletableFuture<T>> operation) {
    Queue<Runnable> releases = new ConcurrentLinkedQueue<>();
    LongConsumer chargeExpansion =
        cellCount -> {
          releases.add(bufferBudget.reserveExpansion(RequestContext.getAccount(caller), cellCount));
          admission.chargeExpansion(caller, cellCount, isSubmission);
        };
    CompletableFuture<T> result =
        workers.startOperation(() -> {
          try {
            return CellExpander.observeExpansions(chargeExpansion, operation);
          } finally {
            admission.finishParsing(caller, byteCount);
          }
        });
    var _ = result.whenComplete((_, _) -> releases.forEach(Runnable::run));
    return result;
  }

  @Override
  public void close() {
    statuses.close();
    usage.close();
    deadlines.close();
    schedulerThread.shutdownNow();
    workers.close();
    analysisWorkers.close();
    securityWorkers.close();
    issuerWorkers.close();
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
