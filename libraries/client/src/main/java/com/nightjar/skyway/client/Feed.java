package com.nightjar.skyway.client;

import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts and replacements after a position, each once. They are in position order, except
 * that a withdrawal or closure arrives early while a lower plan stays undecided. After a failure it
 * resumes on another node. One thread reads it; any thread may close it.
 */
public final class Feed implements AutoCloseable {
  private static final String EVENT_PREFIX = "event:";
  private static final String DATA_PREFIX = "data:";
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

  /** A node that cannot serve a feed ends it sooner than this. */
  private static final Duration MIN_STABLE_DURATION = Duration.ofSeconds(30);

  private record EventKey(FeedEvent.Type type, String planPosition) {}

  private record Connection(URI endpoint, InputStream body, BufferedReader lines, long openNanos) {
    /** Closes the body and not the reader, whose lock a blocked read holds. */
    void closeBody() {
      try {
        body.close();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }

  private final RequestSender sender;
  private final LayoutCache layout;
  private final Session session;
  private final @Nullable String consistency;

  /** A node sends a progress event each second, so silence means a failure. */
  private final Duration idleTimeout;

  /** The ids that the early events above {@link #position} have named. */
  private final Map<EventKey, Set<PlanId>> earlyIdsByEvent = new HashMap<>();

  /** The nodes that have ended the feed since it last advanced or had a stable connection. */
  private final Set<URI> failedEndpoints = new HashSet<>();

  private long failoverDeadlineNanos;

  /** The id of the last event. It starts with a position, and so sorts below every higher one. */
  private @Nullable String position;

  private @Nullable FeedEvent firstEvent;
  private boolean isSessionChecked;
  private String endReason = "";
  private volatile Connection connection;
  private volatile boolean isClosed;

  Feed(
      RequestSender sender,
      LayoutCache layout,
      Session session,
      Duration idleTimeout,
      @Nullable String consistency,
      @Nullable String after) {
    this.session = session;
    this.consistency = consistency;
    this.idleTimeout = idleTimeout;
    this.sender = sender;
    this.layout = layout;
    position = after;
    connection = openConnection();
  }

  /** Reads the position of a feed that starts now, so that a failure cannot move its start. */
  void awaitPosition() throws InterruptedException {
    checkSession();
    if (position == null) {
      firstEvent = takeEvent();
    }
  }

  /**
   * Blocks until the next event, which may be a progress event. Its {@link FeedEvent#getId id}
   * resumes the feed.
   *
   * @return null once the feed is closed
   * @throws RequestException if no node sends an event within the timeout, or every node keeps
   *     ending the feed for that long
   */
  public @Nullable FeedEvent takeEvent() throws InterruptedException {
    long deadlineNanos = createDeadlineNanos();
    while (!isClosed) {
      FeedEvent event = firstEvent;
      firstEvent = null;
      if (event != null) {
        return event;
      }
      checkSession();
      event = readEvent();
      if (event == null) {
        reopenConnection(deadlineNanos);
        continue;
      }
      deadlineNanos = createDeadlineNanos();
      // Keeps the addresses current for the next failover.
      var _ = layout.getView();
      if (acceptEvent(event)) {
        return event;
      }
    }
    return null;
  }

  @Override
  public void close() {
    isClosed = true;
    connection.closeBody();
  }

  /** Allows the whole timeout for other nodes after one node's silence. */
  private long createDeadlineNanos() {
    return sender.createDeadlineNanos() + idleTimeout.toNanos();
  }

  /** Returns whether the event is new. An early one has a lower position than its plan. */
  private boolean acceptEvent(FeedEvent event) {
    ListedPlan plan = event.plan();
    boolean advances = isAbovePosition(event.position());
    boolean isNew =
        plan == null ? advances : isAbovePosition(plan.position()) && recordIds(event, plan);
    if (isNew && plan != null) {
      // An event that preceded the verdict of one of its flights is repeated after it.
      earlyIdsByEvent.values().forEach(ids -> ids.remove(plan.id()));
    }
    if (advances || Objects.requireNonNull(position).startsWith(event.position())) {
      position = event.getId();
    }
    if (advances) {
      failedEndpoints.clear();
      // An early event does not advance the session, with which reads would wait for the feed.
      for (EventKey key : List.copyOf(earlyIdsByEvent.keySet())) {
        if (!isAbovePosition(key.planPosition())) {
          session.observePosition(key.planPosition(), layout);
          earlyIdsByEvent.remove(key);
        }
      }
    }
    return isNew;
  }

  private boolean isAbovePosition(String other) {
    return position == null || other.compareTo(position) > 0;
  }

  /** Returns false if an earlier connection has sent all that {@code event} says. */
  private boolean recordIds(FeedEvent event, ListedPlan plan) {
    Set<PlanId> ids = new HashSet<>(Objects.requireNonNullElse(event.replaced(), List.of()));
    ids.addAll(Objects.requireNonNullElse(event.covered(), List.of()));
    ids.addAll(Objects.requireNonNullElse(event.reopened(), List.of()));
    Set<PlanId> known =
        earlyIdsByEvent.putIfAbsent(new EventKey(event.type(), plan.position()), ids);
    return known == null || known.addAll(ids);
  }

  /**
   * Returns whether the timeout has passed since the first failure, and this node has failed
   * before. Failed nodes are tried in turn, so every other node has then been tried.
   */
  private boolean recordFailure() {
    if (System.nanoTime() - connection.openNanos() > MIN_STABLE_DURATION.toNanos()) {
      failedEndpoints.clear();
    }
    if (failedEndpoints.isEmpty()) {
      failoverDeadlineNanos = sender.createDeadlineNanos();
    }
    return !failedEndpoints.add(connection.endpoint())
        && System.nanoTime() - failoverDeadlineNanos > 0;
  }

  private void reopenConnection(long deadlineNanos) throws InterruptedException {
    connection.closeBody();
    RequestSender.sleepWithJitter(RECONNECT_DELAY);
    if (!isClosed) {
      sender.reportFailure(connection.endpoint());
      if (recordFailure() || System.nanoTime() - deadlineNanos > 0) {
        throw new RequestException(
            ErrorCode.UNAVAILABLE,
            "no node has sent an event within the timeout; the feed of %s ended with %s"
                .formatted(connection.endpoint(), endReason));
      }
      connection = openConnection();
    }
    if (isClosed) {
      connection.closeBody();
    }
  }

  /**
   * A feed with the session would wait for every shard. So another request checks that no restore
   * has lost the session, before an event advances it.
   */
  private void checkSession() {
    if (!isSessionChecked) {
      long deadlineNanos = sender.createDeadlineNanos();
      Runnable checkRequestToken =
          () ->
              sender.checkSession(
                  Destination.of(listEndpoints()), session::getRequestToken, deadlineNanos);
      session.promoteAdoptedToken(checkRequestToken);
      if (!session.getRequestToken().isEmpty()) {
        checkRequestToken.run();
      }
      isSessionChecked = true;
    }
  }

  private List<URI> listEndpoints() {
    return layout.getView().router().listAllEndpoints();
  }

  private Connection openConnection() {
    isSessionChecked = false;
    HttpResponse<InputStream> response =
        sender.openStream(
            Destination.of(listEndpoints()),
            new ApiRequest(
                ApiRequest.createTarget("/v1/feed", "after", position, "consistency", consistency),
                null));
    return new Connection(
        RequestSender.getEndpoint(response),
        response.body(),
        new BufferedReader(
            new InputStreamReader(
                new IdleTimeoutInputStream(response.body(), idleTimeout), StandardCharsets.UTF_8)),
        System.nanoTime());
  }

  /**
   * Returns null when the stream ends, fails, reports an error or stays silent. A lasting error
   * fails the next request too. A partial event is dropped.
   */
  private @Nullable FeedEvent readEvent() {
    BufferedReader lines = connection.lines();
    StringBuilder data = new StringBuilder();
    endReason = "no error event";
    try {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith(EVENT_PREFIX)
            && line.substring(EVENT_PREFIX.length()).strip().equals("error")) {
          endReason =
              "the error "
                  + Objects.toString(lines.readLine(), "").replaceFirst(DATA_PREFIX + " ?", "");
          return null;
        } else if (line.startsWith(DATA_PREFIX)) {
          data.append(line, DATA_PREFIX.length(), line.length());
        } else if (line.isEmpty() && !data.isEmpty()) {
          return RequestSender.parseResponse(
              data.toString().getBytes(StandardCharsets.UTF_8), FeedEvent.class);
        }
      }
      return null;
    } catch (IOException error) {
      return null;
    }
  }
}
