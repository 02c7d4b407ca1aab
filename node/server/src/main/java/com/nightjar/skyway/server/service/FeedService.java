package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.security.Caller;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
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
  private static final String LIVE_ACCOUNT_PREFIX = "\0feed ";

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final ReadScheduler scheduler;
  private final Executor workers;
  private final Disclosure disclosure;
  private final ClosureFinder closures;
  private final FeedTail tail;
  private final SharedQuota subscribers = new SharedQuota("feed subscribers", MAX_SUBSCRIBER_COUNT);

  /** An account reads one replay page at a time. This is the read that a new one follows. */
  private final Map<String, CompletableFuture<?>> lastReplayByAccount = new ConcurrentHashMap<>();

  FeedService(
      Supplier<Airspace> airspace,
      ReplicaCalls replica,
      ReadScheduler scheduler,
      Executor workers) {
    this.airspace = airspace;
    this.replica = replica;
    this.scheduler = scheduler;
    this.workers = workers;
    disclosure = new Disclosure(airspace, replica);
    closures = new ClosureFinder(airspace, replica);
    RequestContext context =
        new RequestContext(
            Caller.UNRESTRICTED,
            Positions.ORIGIN,
            workers,
            Consistency.LOCAL,
            ReadScheduler.NODE_ACCOUNT);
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
    long start = RequestContext.parseSession("after", after);
    ArchivedRange archived = replica.getArchivedRange();
    if (after != null && !after.isEmpty() && start < archived.getCutoffPosition()) {
      throw archived.createError(
          "after is %s, expected at least %s"
              .formatted(after, Positions.formatPosition(archived.getCutoffPosition())));
    }
    return replica
        .awaitPosition(context, PlanFilter.ALL, start, context.getBound())
        .thenApply(result -> {
          context.requireCurrent(result.isStale() && !replica.hasMajority());
          return new Subscription(
              context,
              after == null || after.isEmpty() ? result.through() : start,
              subscribers.reserveAmount(context.account(), 1));
        });
  }

  private CompletableFuture<FeedPage> readPage(
      RequestContext context, Query.Listing listing, ReadBound bound) {
    return replica
        .runQuery(context, listing, bound)
        .thenCompose(result ->
            new FeedPage(listing.after(), result, new ReadBound(result.through(), bound.mode()))
                .resolveEffects(context, replica, closures));
  }

  /** One subscriber's position. It has at most one read in progress, which gives backpressure. */
  public final class Subscription implements AutoCloseable {
    private final RequestContext context;
    private final RequestContext liveContext;
    private final Caller caller;
    private final PlanFilter filter;
    private final Runnable releaseQuota;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final AtomicReference<@Nullable FeedPage> replayPage = new AtomicReference<>();

    /**
     * The read of {@link #replayPage}. It may wait long enough to be tenured, and as its value the
     * page would then survive every young collection.
     */
    private @Nullable CompletableFuture<?> replay;

    private long position;

    /** The position through which events were sent ahead of their order. */
    private long unorderedPosition;

    private boolean isLive = true;
    private boolean hasStarted;
    private long progressNanos;
    private List<FeedEvent> events = List.of();

    private Subscription(RequestContext context, long position, Runnable releaseQuota) {
      this.context = context;
      this.position = position;
      this.releaseQuota = releaseQuota;
      caller = context.caller();
      liveContext =
          new RequestContext(
              caller,
              context.session(),
              workers,
              context.consistency(),
              LIVE_ACCOUNT_PREFIX + context.account());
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
      CompletableFuture<?> poll =
          hasStarted ? Futures.repeatStep(this::pollEvents) : CompletableFuture.allOf();
      hasStarted = true;
      return poll.thenCompose(_ ->
          scheduler.encodeOutput(
              isLive || events.isEmpty() ? liveContext : context,
              () -> encoder.apply(takeEvents()),
              getByteCount));
    }

    @Override
    public void close() {
      if (isClosed.compareAndSet(false, true)) {
        releaseQuota.run();
      }
    }

    private List<FeedEvent> takeEvents() {
      List<FeedEvent> result =
          events.isEmpty()
              ? List.of(
                  new FeedEvent(
                      FeedEvent.Type.PROGRESS,
                      Positions.formatPosition(position),
                      null,
                      null,
                      null))
              : events;
      events = List.of();
      progressNanos = System.nanoTime();
      return result;
    }

    /** Reads one page into {@link #events}, and returns whether there is nothing to send yet. */
    private CompletableFuture<Boolean> pollEvents() {
      return tail.readPage(position)
          .thenComposeAsync(
              shared -> {
                isLive = replay == null && shared.getStart() <= position;
                return isLive ? selectEvents(shared) : pollReplay();
              },
              workers)
          .thenApply(selected -> {
            events = selected;
            return events.isEmpty()
                && !isClosed.get()
                && System.nanoTime() - progressNanos < PROGRESS_INTERVAL_NANOS;
          });
    }

    /**
     * Yields no events if the next page takes longer than the progress interval. Writing the
     * progress event then detects a client that has left, whose page is never read.
     */
    private CompletableFuture<List<FeedEvent>> pollReplay() {
      if (replay == null) {
        replay = queueReplay();
      }
      return replay
          .thenApply(_ -> true)
          .completeOnTimeout(false, PROGRESS_INTERVAL_NANOS, TimeUnit.NANOSECONDS)
          .thenComposeAsync(
              isRead -> {
                if (!isRead) {
                  return CompletableFuture.completedFuture(List.of());
                }
                replay = null;
                FeedPage page = replayPage.getAndSet(null);
                return page == null
                    ? CompletableFuture.completedFuture(List.of())
                    : selectEvents(page);
              },
              workers);
    }

    private CompletableFuture<?> queueReplay() {
      long after = position;
      CompletableFuture<Boolean> end = new CompletableFuture<>();
      CompletableFuture<?> previous = lastReplayByAccount.put(context.account(), end);
      return (previous == null ? CompletableFuture.allOf() : previous)
          .thenComposeAsync(
              _ ->
                  isClosed.get()
                      ? CompletableFuture.allOf()
                      : readOwnPage(after, ReadBound.NONE).thenAccept(replayPage::set),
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
      caller.accessCheck().run();
      context.requireCurrent(page.isStale() && !replica.hasMajority());
      if (page.isStale() && page.getEnd() <= position && replica.hasStableMajority()) {
        return readUnorderedEvents();
      }
      Collection<FeedPage.Notice> notices = page.listNotices(caller, position);
      position = Math.max(position, page.getEnd());
      return createEvents(notices.stream());
    }

    /**
     * While another shard has no majority, withdrawals and closures are sent at once, and again in
     * their order.
     */
    private CompletableFuture<List<FeedEvent>> readUnorderedEvents() {
      long after = Math.max(position, unorderedPosition);
      return readOwnPage(after, new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED))
          .thenCompose(page -> {
            unorderedPosition = page.getEnd();
            return createEvents(
                page.listNotices(caller, after).stream()
                    .filter(notice -> getType(notice) != FeedEvent.Type.VERDICT));
          });
    }

    private CompletableFuture<List<FeedEvent>> createEvents(Stream<FeedPage.Notice> candidates) {
      List<FeedPage.Notice> notices =
          candidates
              .filter(notice ->
                  caller.mayReadAll() || caller.mayManageFlights() || concernsConstraints(notice))
              .toList();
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
                    return new FeedEvent(
                        getType(notice),
                        Positions.formatPosition(
                            Math.min(resumePosition, notice.record().getPosition())),
                        ListedPlan.of(
                            records.get(index),
                            airspace.get(),
                            !notice.covered().isEmpty()
                                || notice.record().decided().plan().decodePlan().isContingency()),
                        List.copyOf(notice.replaced()),
                        List.copyOf(notice.covered()));
                  }));
    }

    /** A token with only scope constraints gets no event for its operator's flights. */
    private boolean concernsConstraints(FeedPage.Notice notice) {
      DecidedPlan plan = notice.record().decided();
      return caller.mayRead(plan) || (!caller.isOwner(plan) && !notice.replaced().isEmpty());
    }

    private FeedEvent.Type getType(FeedPage.Notice notice) {
      if (caller.mayRead(notice.record().decided())) {
        return FeedEvent.Type.VERDICT;
      }
      return notice.replaced().isEmpty() ? FeedEvent.Type.CLOSURE : FeedEvent.Type.REPLACEMENT;
    }
  }
}
