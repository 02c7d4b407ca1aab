package com.nightjar.skyway.server.read;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.StubPageAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.history.FilterRules;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.MappedList;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads that return plans in position order. A page below its limit has every plan up to its {@code
 * through}, unless it includes the plans' content and has {@code next_after}.
 */
public final class ListingService {
  /**
   * A page of the history with content ends here, so that its JSON, up to 18 times as large,
   * arrives within a client's timeout.
   */
  private static final long MAX_HISTORY_BYTES = 2 << 20;

  /** A page that holds this many bytes of plans and cores ends, or fails. */
  private static final long MAX_RETAINED_BYTES = 32 << 20;

  private static final long CORE_MEMBER_BYTES = 3L * Long.BYTES;

  /** While a plan is sent, its JSON text and the buffers for it take this many times its size. */
  private static final long BUFFER_FACTOR = 32;

  private static final long DAY_SECONDS = 86_400;

  /** Each day is one lookup in the index, for an operator or for each zone of an area. */
  private static final int MAX_LOOKUP_COUNT = 1000;

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final Disclosure disclosure;
  private final LongFunction<String> cursorFormatter;

  /** Creates the service of a cluster that no salvage has preceded. */
  public ListingService(Supplier<Airspace> airspace, ReplicaCalls replica) {
    this(airspace, replica, Positions::formatPosition);
  }

  public ListingService(
      Supplier<Airspace> airspace, ReplicaCalls replica, LongFunction<String> cursorFormatter) {
    this.cursorFormatter = cursorFormatter;
    this.airspace = airspace;
    this.replica = replica;
    disclosure = new Disclosure(airspace, replica);
  }

  /** Returns the {@code next_after} of a page that ends at {@code position}. */
  public String formatCursor(long position) {
    return cursorFormatter.apply(position);
  }

  /** Lists the plans that the caller may read and that meet the criteria. */
  public CompletableFuture<ListingAnswer> listPlans(
      RequestContext context, PageRequest page, ListRequest request, boolean includesPlan) {
    return listPlans(context, page, request, includesPlan, /* requiresCurrent= */ false);
  }

  /**
   * {@code requiresCurrent} is for a caller that reports a changing state even of inactive plans.
   */
  public CompletableFuture<ListingAnswer> listPlans(
      RequestContext context,
      PageRequest page,
      ListRequest request,
      boolean includesPlan,
      boolean requiresCurrent) {
    Caller caller = context.caller();
    String operator =
        request.operator() != null || caller.mayReadAll() ? request.operator() : caller.operator();
    caller.authorizeReading();
    if (operator != null) {
      caller.authorizeListing(operator);
    }
    Window window = request.flightWindow();
    if (window != null) {
      if (operator == null || window.startNanos() >= window.endNanos()) {
        throw RequestException.createInvalid(
            "a listing by date needs operator, and a start before its end");
      }
      PlanValidator.requireLimit("days from start to end", countDays(window), MAX_LOOKUP_COUNT);
    }
    Query.Listing listing =
        new Query.Listing(
            new PlanFilter.ByFields(operator, request.status(), window, findFilingWindow(request)),
            page.after(),
            Long.MAX_VALUE,
            request.requiresActive()
                    || !request.referencePrefix().isEmpty()
                    || !(caller.mayReadAll() || caller.mayManageFlights())
                ? ReplicaCalls.STEP_PLAN_COUNT
                : Math.min(page.limit(), ReplicaCalls.STEP_PLAN_COUNT),
            page.omitsArchived());
    return readPage(
        listing,
        new Page(
            context,
            page.limit(),
            includesPlan,
            includesPlan ? MAX_HISTORY_BYTES : MAX_RETAINED_BYTES,
            record ->
                request.matchesReference(record.decided())
                    && caller.mayRead(record.decided())
                    && (request.includesChanges() || !record.decided().getId().isChange())
                    && (record.isActive() || !request.requiresActive())),
        requiresCurrent);
  }

  public CompletableFuture<ListingAnswer> findPlans(
      RequestContext context,
      String operator,
      String reference,
      PageRequest page,
      boolean includesPlan) {
    context.caller().authorizeListing(operator);
    return readPage(
        createListing(new PlanFilter.ByLabel(operator, reference), page.omitArchived(true)),
        new Page(
            context,
            page.limit(),
            includesPlan,
            MAX_RETAINED_BYTES,
            record ->
                context.caller().mayRead(record.decided()) && !record.decided().getId().isChange()),
        /* requiresCurrent= */ true);
  }

  /**
   * Lists the stubs of the next plans above {@code after}, whether or not this replica has removed
   * them.
   */
  public CompletableFuture<StubPageAnswer> listStubs(RequestContext context, long after) {
    if (!context.caller().mayReadAll()) {
      throw new RequestException(
          ErrorCode.FORBIDDEN, "the stubs of archived plans need scope authority or read");
    }
    Query.Listing listing =
        new Query.Listing(
            PlanFilter.WithStubs.ALL_PLANS,
            after,
            Long.MAX_VALUE,
            PageRequest.MAX_LIMIT,
            /* omitsArchived= */ true);
    return replica
        .runQuery(context, listing)
        .thenApply(result -> {
          List<PlanRecord> stubs =
              result.value().records().stream().map(PlanStubs::createStub).toList();
          StubPageAnswer answer = StubPageAnswer.of(stubs, result.value().completeThrough());
          context.reserveResponse(answer.stubs().length());
          return answer;
        });
  }

  /** Lists the active plans that reserve or constrain {@code area}, apart from rivals' flights. */
  public CompletableFuture<ListingAnswer> listActivePlans(
      RequestContext context, AreaRequest area, PageRequest request, AreaSelection selection) {
    Page page = createAreaPage(context, area, request, _ -> true);
    Query.ActivePlans query = new Query.ActivePlans(area.cells(), area.window(), selection);
    return replica
        .runQuery(context, query)
        .thenCompose(result -> {
          context.requireCurrent(result.isStale());
          return replica
              .scanActivePlans(context, query, result, request.after(), page::addRecord)
              .thenCompose(isComplete -> page.createResponse(result.through(), isComplete, null));
        });
  }

  /**
   * Lists the admitted plans that reserved or constrained {@code area} at any date.
   *
   * @param requiresHeld whether to omit those that were replaced before their time there
   */
  public CompletableFuture<ListingAnswer> listAreaHistory(
      RequestContext context, AreaRequest area, PageRequest request, boolean requiresHeld) {
    PlanFilter.InArea filter = new PlanFilter.InArea(area.cells(), area.window());
    Page page =
        createAreaPage(
            context,
            area,
            request,
            record -> !requiresHeld || FilterRules.wasHeld(filter, record, airspace.get()));
    PlanValidator.requireLimit("days", countDays(area.window()), MAX_LOOKUP_COUNT);
    return readPage(createListing(filter, request), page, /* requiresCurrent= */ false);
  }

  /** A rival's flight that also has constraints is listed only where those are. */
  private Page createAreaPage(
      RequestContext context,
      AreaRequest area,
      PageRequest request,
      Predicate<PlanRecord> isSelected) {
    context.caller().authorizeReading();
    PlanValidator.validateArea(area.cells(), area.window(), airspace.get());
    PlanFilter.InArea filter = new PlanFilter.InArea(area.cells(), area.window());
    return new Page(
        context,
        request.limit(),
        /* includesPlan= */ true,
        MAX_RETAINED_BYTES,
        isSelected.and(record ->
            context.caller().mayRead(record.decided())
                || filter.isConstrainedBy(record.decided().plan().decodePlan(), airspace.get())));
  }

  private CompletableFuture<ListingAnswer> readPage(
      Query.Listing listing, Page page, boolean requiresCurrent) {
    RequestContext context = page.context;
    return replica
        .awaitPosition(context, listing.filter(), listing.after(), context.getBound())
        .thenCompose(start ->
            replica
                .scanListing(context, listing, ReadBound.ofExact(start.through()), page::addRecord)
                .thenCompose(isComplete -> {
                  context.requireCurrent(
                      start.isStale()
                          && (requiresCurrent
                              || page.records.isEmpty()
                              || page.records.stream().anyMatch(PlanRecord::isActive)));
                  return page.createResponse(
                      start.through(), isComplete, findArchivedThrough(listing));
                }));
  }

  private @Nullable String findArchivedThrough(Query.Listing listing) {
    long through = replica.getArchivedRange().through();
    return listing.omitsArchived() && listing.after() < through
        ? Positions.formatPosition(through)
        : null;
  }

  private static Query.Listing createListing(PlanFilter filter, PageRequest page) {
    return new Query.Listing(
        filter, page.after(), Long.MAX_VALUE, ReplicaCalls.STEP_PLAN_COUNT, page.omitsArchived());
  }

  private static long countDays(Window window) {
    return Math.ceilDiv(window.getEndSeconds() - window.getStartSeconds(), DAY_SECONDS);
  }

  private static @Nullable Window findFilingWindow(ListRequest request) {
    return request.filedFromNanos() == null && request.filedToNanos() == null
        ? null
        : new Window(
            Objects.requireNonNullElse(request.filedFromNanos(), 0L),
            Objects.requireNonNullElse(request.filedToNanos(), Long.MAX_VALUE));
  }

  /** Collects one page. Its {@code next_after} is always the position of a plan that it shows. */
  private final class Page {
    private final RequestContext context;
    private final int limit;
    private final boolean includesPlan;
    private final long maxBytes;
    private final Predicate<PlanRecord> isSelected;
    private final List<PlanRecord> records = new ArrayList<>();
    private long retainedBytes;
    private long maxRecordBytes;

    Page(
        RequestContext context,
        int limit,
        boolean includesPlan,
        long maxBytes,
        Predicate<PlanRecord> isSelected) {
      this.maxBytes = maxBytes;
      this.context = context;
      this.limit = limit;
      this.includesPlan = includesPlan;
      this.isSelected = isSelected;
    }

    /** Returns whether the page has capacity for more. */
    boolean addRecord(PlanRecord record) {
      if (!isSelected.test(record)) {
        return true;
      }
      PlanRecord retained = includesPlan ? record : dropContent(record);
      Conflict conflict = record.decided().verdict().conflict();
      records.add(retained);
      long recordBytes =
          retained.decided().plan().content().length
              + (conflict == null ? 0 : CORE_MEMBER_BYTES * conflict.core().size());
      retainedBytes += recordBytes;
      maxRecordBytes = Math.max(maxRecordBytes, recordBytes);
      if (retainedBytes >= MAX_RETAINED_BYTES && !includesPlan) {
        throw RequestException.createLimitExceeded(
            "limit is %d, but the conflict cores of %d plans exceed a page of %d bytes",
            limit, records.size(), MAX_RETAINED_BYTES);
      }
      return records.size() < limit && retainedBytes < maxBytes;
    }

    CompletableFuture<ListingAnswer> createResponse(
        long through, boolean isComplete, @Nullable String archivedThrough) {
      context.reserveResponse(retainedBytes + BUFFER_FACTOR * maxRecordBytes);
      String nextAfter = isComplete ? null : formatCursor(records.getLast().getPosition());
      return disclosure
          .redactRecords(context, records)
          .thenApply(redacted ->
              new ListingAnswer(
                  new MappedList<>(
                      redacted, record -> ListedPlan.of(record, airspace.get(), includesPlan)),
                  nextAfter,
                  archivedThrough,
                  AppliedSet.of(through)));
    }

    /** Replaces large content by that of a plan with the same labels and no airspace. */
    private PlanRecord dropContent(PlanRecord record) {
      DecidedPlan decided = record.decided();
      if (decided.plan().content().length <= Query.MAX_SLICE_SIZE) {
        return record;
      }
      Plan labels =
          decided.plan().decodePlan().withEffects(List.of(), List.of(), List.of(decided.getId()));
      EncodedPlan encoded =
          new EncodedPlan(
              decided.getId(),
              PlanCodec.encodePlan(labels, airspace.get()).content(),
              decided.plan().clockOffsetMicros());
      return new PlanRecord(
          new DecidedPlan(encoded, decided.position(), decided.verdict(), decided.evidence()),
          record.replacement());
    }
  }
}
