package com.nightjar.skyway.server.feed;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.limits.SharedQuota;
import com.nightjar.skyway.server.read.CoveredFlightSearch;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.MappedList;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.Workers;
import com.nightjar.skyway.server.security.Caller;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The resumable feed. A subscriber that is behind reads its own plans through the index, and one
 * that keeps up shares the {@link FeedTail}. It is thread-safe.
 */
public final class FeedService {
  private static final int TAIL_PAGE_SIZE = 4096;
  private static final int MAX_SUBSCRIBER_COUNT = 2000;
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Live events have accounts of their own, so that an operator's other reads do not delay them.
   */
  private static final String LIVE_PURPOSE = "feed";

  /** A slow poll is checked at this interval, so that progress events and the end are in time. */
  private static final long POLL_CHECK_MILLIS = 200;

  /** A subscriber without events has its access and the partitions' lag checked this often. */
  private static final long MAX_SKIP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Exceeds the time for which a node's own outage, once over, can explain a stale page. */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final ReadBound UNORDERED =
      new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED);

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final ReadScheduler scheduler;
  private final Workers workerPool;
  private final Supplier<Lineage> lineageSource;
  private final Disclosure disclosure;
  private final FeedTail tail;
  private final PartitionLag lag;
  private final SharedQuota subscribers =
      SharedQuota.createWithExtraReserve("feed subscribers", MAX_SUBSCRIBER_COUNT);

  /** An account reads one replay page at a time. This is the read that a new one follows. */
  private final Map<String, CompletableFuture<?>> lastReplayByAccount = new ConcurrentHashMap<>();

  private volatile boolean isStopping;

  public FeedService(
      Supplier<Airspace> airspace,
      ReplicaCalls replica,
      ReadScheduler scheduler,
      Workers workerPool,
      Supplier<Lineage> lineageSource) {
    this.lineageSource = lineageSource;
    this.airspace = airspace;
    this.replica = replica;
    this.scheduler = scheduler;
    this.workerPool = workerPool;
    disclosure = new Disclosure(airspace, replica);
    RequestContext context =
        new RequestContext(
            Caller.UNRESTRICTED,
            Positions.ORIGIN,
            workerPool.getExecutor(ReadScheduler.NODE_ACCOUNT),
            Consistency.LOCAL,
            ReadScheduler.NODE_ACCOUNT);
    lag =
        new PartitionLag(() ->
            replica
                .awaitPosition(context, PlanFilter.ALL, Positions.ORIGIN, UNORDERED)
                .thenApply(ReadResult::through));
    tail =
        new FeedTail(
            () ->
                replica
                    .awaitPosition(context, PlanFilter.ALL, Positions.ORIGIN, ReadBound.NONE)
                    .thenApply(result -> new FeedPage(result.through(), result, ReadBound.NONE)),
            after -> readPage(context, new Query.Listing(after, TAIL_PAGE_SIZE), ReadBound.NONE));
  }

  /**
   * Subscribes to the events above {@code after}, or above the current position if it is absent or
   * empty.
   */
  public CompletableFuture<Subscription> openSubscription(
      RequestContext context, @Nullable String after) {
    context.caller().authorizeReading();
    long start = FeedCursor.parseStart(after);

    ArchivedRange archived = replica.getArchivedRange();
    if (after != null && !after.isEmpty() && start < archived.getCutoffPosition()) {
      throw archived.createError(
          "after is %s, expected at least %s"
              .formatted(after, Positions.formatPosition(archived.getCutoffPosition())));
    }
    // Only all partitions together know a position below every undecided plan.
    boolean needsAllPartitions =
        after == null || after.isEmpty() || !context.getBound().equals(ReadBound.NONE);
    return replica
        .awaitPosition(context, PlanFilter.ALL, start, context.getBound())
        .exceptionallyCompose(failure ->
            !needsAllPartitions && mayBeOtherShard(failure)
                ? replica.awaitPosition(context, PlanFilter.ALL, start, UNORDERED)
                : CompletableFuture.failedFuture(failure))
        .thenApply(result -> {
          context.requireCurrent(result.isStale() && !replica.hasMajority());
          return new Subscription(
              context,
              after == null || after.isEmpty() ? result.through() : start,
              subscribers.reserveAmount(context.account(), 1));
        });
  }

  /** Ends every subscription with an error, so that its client moves to another node. */
  public void endSubscriptions() {
    isStopping = true;
  }

  private boolean mayBeOtherShard(Throwable failure) {
    return Failures.getRequestException(failure).getCode() == ErrorCode.UNAVAILABLE
        && replica.hasStableMajority();
  }

  private CompletableFuture<FeedPage> readPage(
      RequestContext context, Query.Listing listing, ReadBound bound) {
    return replica
        .runQuery(context, listing, bound)
        .thenCompose(result -> {
          boolean isEarly = bound.equals(UNORDERED);
          return new FeedPage(
                  listing.after(), result, isEarly ? bound : ReadBound.ofSession(result.through()))
              .resolveEffects(
                  context,
                  replica,
                  new CoveredFlightSearch(
                      airspace.get(), replica, context, result.through(), isEarly));
        });
  }

  /** One subscriber's position. It has at most one read in progress, which gives backpressure. */
  public final class Subscription implements AutoCloseable {
    private final RequestContext context;
    private final RequestContext liveContext;
    private final Executor workers;
    private final Caller caller;
    private final PlanFilter filter;
    private final Runnable releaseQuota;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final EarlyNotices earlyNotices;
    private final Lineage lineage = lineageSource.get();

    /**
     * The poll in progress, which owns {@link #position} and {@link #events}. It may wait long
     * enough to be tenured, and as its value the events would then survive every young collection.
     */
    private @Nullable CompletableFuture<?> poll;

    private long position;

    /** It has the position before the poll in progress. */
    private FeedEvent progressEvent;

    /** When a poll last was able to find new withdrawals. */
    private long lastCurrentNanos = System.nanoTime();

    private boolean hasUnexplainedFailure;

    private volatile boolean isLive = true;
    private boolean hasStarted;
    private long progressNanos;
    private List<FeedEvent> events = List.of();

    private Subscription(RequestContext context, long position, Runnable releaseQuota) {
      this.context = context;
      this.position = position;
      this.releaseQuota = releaseQuota;
      caller = context.caller();
      progressEvent = createProgressEvent();
      earlyNotices = new EarlyNotices(caller, after -> readOwnPage(after, UNORDERED));
      workers = workerPool.getExecutor(context.getSubaccount(LIVE_PURPOSE));
      liveContext =
          new RequestContext(
              caller,
              context.session(),
              workers,
              context.consistency(),
              context.getSubaccount(LIVE_PURPOSE));
      filter =
          caller.mayReadAll()
              ? PlanFilter.ALL
              : new PlanFilter.Notices(Objects.requireNonNull(caller.operator()));
    }

    /**
     * Returns the next events as {@code encoder} converts them, on any thread. The first is a
     * progress event.
     */
    public <T> CompletableFuture<T> readEvents(
        Function<List<FeedEvent>, T> encoder, ToLongFunction<T> getByteCount) {
      CompletableFuture<?> wait =
          hasStarted ? Futures.repeatStep(this::awaitPoll) : CompletableFuture.allOf();
      hasStarted = true;
      return wait.thenCompose(_ ->
          scheduler.encodeOutput(
              isLive || !hasEvents() ? liveContext : context,
              () -> encoder.apply(takeEvents()),
              getByteCount));
    }

    @Override
    public void close() {
      if (isClosed.compareAndSet(false, true)) {
        releaseQuota.run();
      }
    }

    private FeedEvent createProgressEvent() {
      return new FeedEvent(
          FeedEvent.Type.PROGRESS,
          Positions.formatPosition(position),
          null,
          null,
          null,
          null,
          FeedCursor.formatCursor(position, lineage));
    }

    private boolean hasEvents() {
      return poll == null && !events.isEmpty();
    }

    private List<FeedEvent> takeEvents() {
      progressNanos = System.nanoTime();
      if (!hasEvents()) {
        return List.of(progressEvent);
      }
      List<FeedEvent> result = events;
      events = List.of();
      return result;
    }

    /** Waits briefly for a poll, and returns whether there is nothing to send yet. */
    private CompletableFuture<Boolean> awaitPoll() {
      if (isStopping) {
        throw new RequestException(
            ErrorCode.UNAVAILABLE, "the node stops serving; resume the feed on another node");
      }
      if (poll == null) {
        poll = pollEvents().thenAccept(selected -> events = selected);
      }
      return poll.thenApply(_ -> true)
          .completeOnTimeout(false, POLL_CHECK_MILLIS, TimeUnit.MILLISECONDS)
          .thenApply(isComplete -> {
            if (isComplete) {
              poll = null;
              progressEvent = createProgressEvent();
            }
            return !hasEvents()
                && !isClosed.get()
                && System.nanoTime() - progressNanos < PROGRESS_INTERVAL_NANOS;
          });
    }

    private CompletableFuture<List<FeedEvent>> pollEvents() {
      return readSharedPage(System.nanoTime() + MAX_SKIP_NANOS)
          .thenCompose(shared -> {
            isLive = shared.getStart() <= position;
            return isLive ? CompletableFuture.completedFuture(shared) : queueReplay();
          })
          .handleAsync(
              (page, failure) -> {
                if (isClosed.get()) {
                  return CompletableFuture.completedFuture(List.<FeedEvent>of());
                }
                caller.accessCheck().run();
                return failure == null ? selectEvents(page) : tolerateOutage(failure);
              },
              workers)
          .thenCompose(Function.identity());
    }

    /** Passes the pages without a notice on the thread that read them, until the deadline. */
    private CompletableFuture<FeedPage> readSharedPage(long deadlineNanos) {
      return tail.readPage(position)
          .thenCompose(page -> {
            if (page.getStart() > position
                || page.isStale()
                || !page.listNotices(caller, position).isEmpty()
                || System.nanoTime() - deadlineNanos >= 0) {
              return CompletableFuture.completedFuture(page);
            }
            position = Math.max(position, page.getEnd());
            return readSharedPage(deadlineNanos);
          });
    }

    /** A progress event detects a client that leaves meanwhile, whose page is then never read. */
    private CompletableFuture<FeedPage> queueReplay() {
      CompletableFuture<Boolean> end = new CompletableFuture<>();
      CompletableFuture<?> previous = lastReplayByAccount.put(context.account(), end);
      return (previous == null ? CompletableFuture.allOf() : previous)
          .thenComposeAsync(
              _ ->
                  isClosed.get()
                      ? CompletableFuture.<FeedPage>failedFuture(new CancellationException())
                      : readOwnPage(position, ReadBound.NONE),
              workers)
          .whenComplete((_, _) -> {
            lastReplayByAccount.remove(context.account(), end);
            end.complete(true);
          });
    }

    private CompletableFuture<FeedPage> readOwnPage(long after, ReadBound bound) {
      return readPage(
          context,
          new Query.Listing(filter, after, Long.MAX_VALUE, ReplicaCalls.STEP_PLAN_COUNT),
          bound);
    }

    private CompletableFuture<List<FeedEvent>> selectEvents(FeedPage page) {
      hasUnexplainedFailure = false;
      context.requireCurrent(page.isStale() && !replica.hasMajority());
      if (page.isStale() && page.getEnd() <= position) {
        if (replica.hasStableMajority()) {
          return readEarlyEvents(List.of());
        }
        context.requireCurrent(System.nanoTime() - lastCurrentNanos > MAX_STALL_NANOS);
        return CompletableFuture.completedFuture(List.of());
      }
      lastCurrentNanos = System.nanoTime();
      List<FeedPage.Notice> notices =
          page.listNotices(caller, position).stream()
              .filter(notice ->
                  caller.mayRead(notice.record().decided())
                      || !earlyNotices.wasSent(notice)
                      || earlyNotices.needsRepetition(notice))
              .toList();
      position = Math.max(position, page.getEnd());
      earlyNotices.removeThrough(position);
      return !page.hasMore() && lag.isLagging(position) && earlyNotices.isPollDue()
          ? readEarlyEvents(notices)
          : createEvents(notices);
    }

    /** Goes on without an ordered page while a partition does not answer, or has just returned. */
    private CompletableFuture<List<FeedEvent>> tolerateOutage(Throwable failure) {
      return hasUnexplainedFailure || !mayBeOtherShard(failure)
          ? CompletableFuture.failedFuture(failure)
          : readEarlyEvents(List.of())
              .whenComplete((_, _) -> hasUnexplainedFailure = !earlyNotices.lacksPartition());
    }

    private CompletableFuture<List<FeedEvent>> readEarlyEvents(
        List<FeedPage.Notice> orderedNotices) {
      lastCurrentNanos = System.nanoTime();
      return earlyNotices
          .readNotices(position)
          .thenComposeAsync(
              notices ->
                  createEvents(Stream.concat(orderedNotices.stream(), notices.stream()).toList()),
              workers);
    }

    private CompletableFuture<List<FeedEvent>> createEvents(List<FeedPage.Notice> notices) {
      long resumePosition = position;
      return disclosure
          .redactRecords(
              isLive ? liveContext : context,
              notices.stream().map(FeedPage.Notice::record).toList())
          .thenApply(records ->
              new MappedList<>(
                  IntStream.range(0, notices.size()).boxed().toList(),
                  index -> {
                    FeedPage.Notice notice = notices.get(index);
                    long eventPosition = Math.min(resumePosition, notice.record().getPosition());
                    return new FeedEvent(
                        getType(notice, resumePosition),
                        Positions.formatPosition(eventPosition),
                        ListedPlan.of(
                            records.get(index),
                            airspace.get(),
                            !notice.covered().isEmpty()
                                || notice.record().decided().plan().decodePlan().isContingency()),
                        List.copyOf(notice.replaced()),
                        List.copyOf(notice.covered()),
                        notice.reopened().isEmpty() ? null : List.copyOf(notice.reopened()),
                        FeedCursor.formatCursor(eventPosition, lineage));
                  }));
    }

    /** A verdict is never sent early. */
    private FeedEvent.Type getType(FeedPage.Notice notice, long resumePosition) {
      if (notice.record().getPosition() <= resumePosition
          && caller.mayRead(notice.record().decided())) {
        return FeedEvent.Type.VERDICT;
      }
      if (!notice.replaced().isEmpty()) {
        return FeedEvent.Type.REPLACEMENT;
      }
      return notice.covered().isEmpty() ? FeedEvent.Type.REOPENED : FeedEvent.Type.CLOSURE;
    }
  }
}
