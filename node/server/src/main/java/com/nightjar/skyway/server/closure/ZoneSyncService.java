package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.importer.ZoneImporter;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RequestTime;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.read.ListRequest;
import com.nightjar.skyway.server.read.ListingService;
import com.nightjar.skyway.server.read.PageRequest;
import com.nightjar.skyway.server.read.ReadService;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.Workers;
import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ZoneSync} in the node, on a virtual thread. It runs one at a time, which bounds the
 * CPU time and memory of imports. A run ends at its request's deadline.
 */
public final class ZoneSyncService {
  private static final Pattern OPTION_NAME =
      Pattern.compile(
          "--(max-cancellations|ground-elevation-m|ground-variation-m|ignore-attributes)\\b");

  // These limits bound a run's memory. The command has neither.
  private static final int MAX_FILE_BYTES = 4 << 20;
  private static final int MAX_CLOSED_CELL_COUNT = 2_000_000;

  private static final long QUEUE_TIMEOUT_SECONDS = 8;

  private final Supplier<Airspace> airspace;
  private final Supplier<ClusterVersion> clusterVersion;
  private final ReplicaCalls replica;
  private final PlanService plans;
  private final ListingService listings;
  private final ReadService reads;
  private final Workers workers;
  private final Semaphore runPermit = new Semaphore(1, /* fair= */ true);
  private final Set<String> syncingAccounts = ConcurrentHashMap.newKeySet();

  public ZoneSyncService(
      Supplier<Airspace> airspace,
      Supplier<ClusterVersion> clusterVersion,
      ReplicaCalls replica,
      PlanService plans,
      ListingService listings,
      ReadService reads,
      Workers workers) {
    this.airspace = airspace;
    this.clusterVersion = clusterVersion;
    this.replica = replica;
    this.plans = plans;
    this.listings = listings;
    this.reads = reads;
    this.workers = workers;
  }

  public CompletableFuture<ZoneSyncAnswer> syncZones(
      RequestContext context, ZoneSyncRequest request) {
    context.caller().authorizeConstraints(request.operator());
    RequestTime requestTime = RequestTimes.createRequestTime(replica, context, request.asOfNanos());
    if (!syncingAccounts.add(context.account())) {
      throw createBusyError();
    }
    return CompletableFuture.supplyAsync(
            () -> syncInTurn(context, request, requestTime), Thread::startVirtualThread)
        .handle((answer, failure) -> {
          syncingAccounts.remove(context.account());
          if (failure == null) {
            return answer;
          }
          RequestException error = Failures.getRequestException(failure);
          throw new RequestException(
              error.getCode(), renameOptions(String.valueOf(error.getMessage())));
        });
  }

  /** Each operator may have one request in the queue, so none can keep the others out. */
  private ZoneSyncAnswer syncInTurn(
      RequestContext context, ZoneSyncRequest request, RequestTime requestTime) {
    try {
      if (!runPermit.tryAcquire(QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw createBusyError();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw createBusyError();
    }
    try {
      context.requireOpen();
      return new Run(context).syncZones(request, requestTime);
    } finally {
      runPermit.release();
    }
  }

  private static RequestException createBusyError() {
    return new RequestException(
        ErrorCode.OVERLOADED, "the node is running another sync of zones, and runs one at a time");
  }

  private static String renameOptions(String message) {
    return OPTION_NAME.matcher(message).replaceAll(match -> match.group(1).replace('-', '_'));
  }

  private final class Run implements ZoneSync.Service {
    private final RequestContext context;
    private final AtomicLong session;
    private long closedCellCount;

    Run(RequestContext context) {
      this.context = context;
      session = new AtomicLong(context.session());
    }

    ZoneSyncAnswer syncZones(ZoneSyncRequest request, RequestTime requestTime) {
      ImportOptions options =
          ImportOptions.createForZones(
              request.groundElevationMeters(),
              request.groundVariationMeters(),
              request.ignoredAttributes());
      ZoneImporter importer = new ZoneImporter(getAirspace(), options, readServiceTime());
      importer.readFile("zones", () -> new ByteArrayInputStream(request.file()), MAX_FILE_BYTES);
      List<PublishedZone> zones =
          importer.createZones(
              request.operator(), /* allowsNoZones= */ request.maxCancellationCount() != null);
      ZoneSync sync = new ZoneSync(this, request.operator(), request.source(), zones, requestTime);
      ZoneSync.Defect defect =
          sync.findDefect(importer.listErrorLabels(), request.maxCancellationCount());
      List<ZoneSyncAnswer.Entry> changes = new ArrayList<>();
      BiConsumer<ZoneSync.Change, SubmitAnswer> onSaved =
          (change, answer) -> changes.add(ZoneSyncAnswer.Entry.of(change, answer));
      if (request.isDryRun()) {
        sync.listChanges().forEach(change -> changes.add(ZoneSyncAnswer.Entry.of(change, null)));
      } else if (defect == null) {
        sync.applyChanges(onSaved);
      } else {
        sync.closeZones(defect, onSaved);
      }
      return new ZoneSyncAnswer(
          sync.getZoneCount(),
          changes,
          Stream.concat(
                  importer.listWarnings().stream().map(ZoneSyncService::renameOptions),
                  sync.listWarnings(defect).stream())
              .toList(),
          defect == null ? null : renameOptions(defect.message()),
          // A resend finds no changes, but its session must cover those of the first attempt.
          request.isDryRun() ? null : Positions.formatPosition(session.get()));
    }

    @Override
    public Airspace getAirspace() {
      return airspace.get();
    }

    @Override
    public Instant readServiceTime() {
      return Instant.EPOCH.plusNanos(replica.getTimeNanos());
    }

    @Override
    public ClusterVersion readClusterVersion() {
      return clusterVersion.get();
    }

    @Override
    public ListingAnswer listUnreplacedPlans(
        String operator, String referencePrefix, @Nullable String after) {
      ListingAnswer page =
          awaitResult(
              listings.listPlans(
                  createContext(Consistency.LATEST),
                  PageRequest.parsePage(after, PageRequest.DEFAULT_LIMIT).omitArchived(true),
                  new ListRequest(operator, null, true, null, null, null)
                      .withReferencePrefix(referencePrefix),
                  /* includesPlan= */ true));
      advanceSession(page.appliedSet().through());
      closedCellCount = after == null ? 0 : closedCellCount;
      for (ListedPlan listed : page.plans()) {
        for (Constraint.CellConstraint closure :
            Closures.listClosures(Objects.requireNonNull(listed.plan()))) {
          closedCellCount +=
              closure.window().endNanos() > replica.getTimeNanos() ? closure.cells().size() : 0;
        }
        PlanValidator.requireLimit(
            "cells in the closures of its source", closedCellCount, MAX_CLOSED_CELL_COUNT);
      }
      return page;
    }

    @Override
    public ListingAnswer listAdmittedPlans(
        String operator, String referencePrefix, @Nullable String after) {
      ListingAnswer page =
          awaitResult(
              listings.listPlans(
                  createContext(Consistency.DEFAULT),
                  PageRequest.parsePage(after, PageRequest.DEFAULT_LIMIT).omitArchived(true),
                  new ListRequest(operator, Status.ADMITTED, false, null, null, null)
                      .withReferencePrefix(referencePrefix),
                  /* includesPlan= */ false));
      advanceSession(page.appliedSet().through());
      return page;
    }

    @Override
    public PlanAnswer readPlan(PlanId id) {
      return awaitResult(reads.getPlan(createContext(Consistency.DEFAULT), id));
    }

    @Override
    public @Nullable SubmitAnswer submitUnlessReplaced(Plan plan) {
      SubmitAnswer answer =
          awaitResult(
              plans.submitPlan(
                  createContext(Consistency.DEFAULT),
                  plan,
                  PlanService.DEFAULT_WAIT_MILLIS,
                  Function.identity()));
      advanceSession(answer.session());
      return answer.replacedBy() == null || plan.constraints().isEmpty() ? answer : null;
    }

    private RequestContext createContext(Consistency consistency) {
      return context
          .createStep(context.caller(), session.get(), workers.getExecutor(context))
          .withConsistency(consistency);
    }

    private void advanceSession(String position) {
      session.accumulateAndGet(Positions.parsePosition("session", position), Math::max);
    }

    private <T> T awaitResult(CompletableFuture<T> call) {
      replica.flushRequests();
      try {
        return call.join();
      } catch (CompletionException failure) {
        throw Failures.getRequestException(failure);
      }
    }
  }
}
