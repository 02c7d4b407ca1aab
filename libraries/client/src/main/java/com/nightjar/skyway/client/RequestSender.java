package com.nightjar.skyway.client;

import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request until a node answers it or the timeout ends. It is thread-safe.
 *
 * <p>Resending is always safe: a plan's id derives from its content, so every attempt is one plan.
 */
final class RequestSender {
  // For at least this long after a failure or a 503, an address is tried after all others.
  private static final Duration FAILURE_SUSPICION = Duration.ofSeconds(10);
  private static final Duration REFUSAL_SUSPICION = Duration.ofSeconds(2);
  private static final Duration MAX_SILENCE = Duration.ofSeconds(1);

  /** A large transfer on a slow link delays the probes too, so later attempts get their timeout. */
  private static final int MAX_ABANDONED_COUNT = 2;

  private static final int MIN_RETRY_BURST = 32;
  private static final Duration ROUND_DELAY = Duration.ofMillis(250);

  /** A gateway gives these instead of forwarding. Its other errors say nothing about the plan. */
  private static final Set<Integer> GATEWAY_REFUSAL_STATUSES = Set.of(401, 403, 413, 429);

  /** One shard's outage must delay no retry of a request that does not need it. */
  private record BudgetKey(int shard, Set<Integer> otherShards) {}

  private final ClientConfig config;
  private final HttpTransport transport;
  private final LongSupplier budgetClock;
  private final Map<BudgetKey, RetryBudget> retryBudgets = new ConcurrentHashMap<>();
  private final Map<Integer, FallbackLimiter> fallbackLimitersByShard = new ConcurrentHashMap<>();
  private final EndpointSelector selector;
  private volatile boolean hasReachedCluster;

  private volatile Consumer<String> lostTokenHandler = _ -> {};

  /** {@code budgetClock} is the time in nanoseconds by which the retry budgets refill. */
  RequestSender(ClientConfig config, HttpTransport transport, LongSupplier budgetClock) {
    this.budgetClock = budgetClock;
    this.config = config;
    this.transport = transport;
    selector = new EndpointSelector(transport::probeHealth, System::nanoTime);
  }

  /** Returns a 2xx response, or raises {@link RequestException}. */
  HttpResponse<byte[]> sendRequest(Destination destination, ApiRequest request) {
    return sendRequest(destination, request, createDeadlineNanos());
  }

  HttpResponse<byte[]> sendRequest(
      Destination destination, ApiRequest request, long deadlineNanos) {
    return new Exchange<>(
            destination,
            request,
            HttpResponse.BodyHandlers.ofByteArray(),
            body -> body,
            deadlineNanos)
        .sendUntilAnswered();
  }

  /** Returns the {@link System#nanoTime} at which a call that starts now times out. */
  long createDeadlineNanos() {
    return System.nanoTime() + config.timeout().toNanos();
  }

  /** Returns a 2xx response whose body the caller reads and closes. */
  HttpResponse<InputStream> openStream(Destination destination, ApiRequest request) {
    HttpResponse.BodyHandler<InputStream> handler =
        info ->
            isSuccess(info.statusCode())
                ? HttpResponse.BodySubscribers.ofInputStream()
                : HttpResponse.BodySubscribers.mapping(
                    HttpResponse.BodySubscribers.ofByteArray(), ByteArrayInputStream::new);
    return new Exchange<>(
            destination,
            request,
            handler,
            body -> ((ByteArrayInputStream) body).readAllBytes(),
            createDeadlineNanos())
        .sendUntilAnswered();
  }

  /** Fails if a restore has lost {@code sessionToken}. It waits for no shard. */
  void checkSession(Destination destination, Supplier<String> sessionToken, long deadlineNanos) {
    var _ =
        sendRequest(
            destination, new ApiRequest("/v1/cluster", null, sessionToken, null), deadlineNanos);
  }

  void reportFailure(URI endpoint) {
    selector.recordFailure(endpoint, FAILURE_SUSPICION);
  }

  static URI getEndpoint(HttpResponse<?> response) {
    return URI.create(response.uri().getScheme() + "://" + response.uri().getRawAuthority());
  }

  static void sleepWithJitter(Duration delay) throws InterruptedException {
    Thread.sleep(addJitter(delay));
  }

  /** Returns 1 to 1.5 times {@code delay}, so that clients do not retry in step. */
  private static Duration addJitter(Duration delay) {
    return Duration.ofNanos(
        (long) (delay.toNanos() * ThreadLocalRandom.current().nextDouble(1, 1.5)));
  }

  static <T> T parseResponse(byte[] body, Class<T> type) {
    try {
      return ResponseJson.parseResponse(body, type);
    } catch (IOException error) {
      throw new RequestException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the answer is not a %s; check the endpoint (%.200s)"
              .formatted(type.getSimpleName(), error.getMessage()));
    }
  }

  static RequestException createInterruption() {
    Thread.currentThread().interrupt();
    return new RequestException(ErrorCode.UNAVAILABLE, "the request was interrupted");
  }

  static RequestException parseError(int statusCode, byte[] body, boolean isWrite) {
    try {
      ErrorAnswer answer = ResponseJson.parseResponse(body, ErrorAnswer.class);
      if (answer != null && answer.error() != null && isApiName(answer.error().code())) {
        return answer.toException(statusCode);
      }
    } catch (IOException _) {
      // A gateway or another service answered; the status is all that is known.
    }
    String message = "HTTP status " + statusCode + " without a Skyway error body";
    return GATEWAY_REFUSAL_STATUSES.contains(statusCode)
        ? new ErrorAnswer(new ErrorAnswer.Detail("", message)).toException(statusCode)
        : new RequestException(
            isWrite ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, message);
  }

  private static boolean isApiName(@Nullable String name) {
    return Stream.of(ErrorCode.values()).anyMatch(code -> code.getApiName().equals(name));
  }

  static String describeFailure(URI endpoint, IOException error) {
    if (error instanceof UnsentRequestException && error.getCause() instanceof IOException cause) {
      return describeFailure(endpoint, cause);
    }
    return endpoint
        + ": "
        + switch (error) {
          case ConnectException _ -> "cannot connect";
          case SSLException _ ->
              "TLS failed, check the scheme and the CA certificate (" + error.getMessage() + ")";
          case HttpTimeoutException _, NodeFailureException _ -> error.getMessage();
          default ->
              Objects.requireNonNullElse(error.getMessage(), error.toString())
                  + (endpoint.getScheme().equals("http")
                      ? " (a secure cluster needs https://)"
                      : "");
        };
  }

  private static boolean isSuccess(int statusCode) {
    return statusCode / 100 == 2;
  }

  private RetryBudget createRetryBudget() {
    // Every request in flight can leave a failed node at once.
    return new RetryBudget(Math.max(MIN_RETRY_BURST, config.maxInFlightCount()), budgetClock);
  }

  /** The attempts of one request. */
  private final class Exchange<T> {
    private final Destination destination;
    private final RetryBudget retryBudget;
    private final FallbackLimiter fallbackLimiter;
    private final ApiRequest request;
    private final HttpResponse.BodyHandler<T> handler;
    private final Function<T, byte[]> errorBodyReader;
    private final long deadlineNanos;
    private RequestException lastFailure =
        new RequestException(ErrorCode.UNAVAILABLE, "the timeout ended before the first attempt");
    private Duration retryDelay = ROUND_DELAY;
    private final WriteState write;
    private int abandonedCount;

    /** Whether the last attempt reached a node, and its retry has not been charged yet. */
    private boolean hasReachedNode;

    Exchange(
        Destination destination,
        ApiRequest request,
        HttpResponse.BodyHandler<T> handler,
        Function<T, byte[]> errorBodyReader,
        long deadlineNanos) {
      this.destination = destination;
      retryBudget =
          retryBudgets.computeIfAbsent(
              new BudgetKey(destination.shard(), destination.otherShards()),
              _ -> createRetryBudget());
      fallbackLimiter =
          fallbackLimitersByShard.computeIfAbsent(
              destination.shard(), _ -> new FallbackLimiter(System::nanoTime));
      this.deadlineNanos = deadlineNanos;
      this.request = request;
      write = Objects.requireNonNullElseGet(request.write(), () -> new WriteState(false));
      this.handler = handler;
      this.errorBodyReader = errorBodyReader;
    }

    HttpResponse<T> sendUntilAnswered() {
      List<URI> endpoints = destination.listAllEndpoints();
      try {
        while (true) {
          retryDelay = ROUND_DELAY;
          if (sendRound(endpoints) instanceof HttpResponse<T> response) {
            return response;
          }
          if (!hasReachedCluster
              || (request.isSingleRound() && lastFailure.getCode() == ErrorCode.UNAVAILABLE)) {
            throw endpoints.size() == 1
                ? lastFailure
                : new RequestException(
                    lastFailure.getCode(),
                    "none of the %d endpoints answers; the last was %s"
                        .formatted(endpoints.size(), lastFailure.getMessage()));
          }
          awaitRetry(retryDelay);
        }
      } catch (InterruptedException error) {
        Thread.currentThread().interrupt();
        throw new RequestException(
            request.isWrite() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
            "the request was interrupted");
      } catch (RuntimeException error) {
        throw write.resolveFailure(error);
      }
    }

    /** Tries each of {@code endpoints} once, and returns null if none has succeeded. */
    private @Nullable HttpResponse<T> sendRound(List<URI> endpoints) throws InterruptedException {
      List<URI> untried = new ArrayList<>(endpoints);
      boolean mayUseFallbacks = request.isSingleRound();
      while (!untried.isEmpty()) {
        awaitRetryBudget();
        requireRemainingTime(Duration.ZERO);
        URI endpoint = selector.startAttempt(endpoints.getFirst(), untried);
        untried.remove(endpoint);
        try {
          if (isFallback(endpoint) && !mayUseFallbacks) {
            mayUseFallbacks = fallbackLimiter.tryAcquireFallback();
            if (!mayUseFallbacks) {
              untried.removeIf(this::isFallback);
              continue;
            }
          }
          if (sendAttempt(endpoint, untried) instanceof HttpResponse<T> response) {
            return response;
          }
        } finally {
          selector.finishAttempt(endpoint);
        }
        if (lastFailure.getCode() == ErrorCode.OVERLOADED) {
          // Every replica applies every plan, so another region would not reduce the load.
          break;
        }
      }
      return null;
    }

    private boolean isFallback(URI endpoint) {
      return !destination.endpoints().contains(endpoint);
    }

    /** Returns null after a failure that another attempt may not have. */
    private @Nullable HttpResponse<T> sendAttempt(URI endpoint, List<URI> alternatives)
        throws InterruptedException {
      long startNanos = System.nanoTime();
      String sessionToken = request.sessionToken().get();
      HttpResponse<T> response;
      try {
        response =
            transport.sendRequest(
                endpoint,
                request.withSessionToken(sessionToken),
                handler,
                Duration.ofNanos(deadlineNanos - startNanos),
                sinceNanos ->
                    abandonedCount < MAX_ABANDONED_COUNT
                        && selector.probeForResponse(alternatives, sinceNanos));
      } catch (IOException error) {
        abandonedCount += error instanceof NodeFailureException ? 1 : 0;
        boolean isUnsent =
            error instanceof UnsentRequestException
                || error instanceof ConnectException
                || error instanceof HttpConnectTimeoutException
                || error instanceof SSLHandshakeException;
        if (request.isWrite() && !isUnsent) {
          write.recordUnknownOutcome();
        }
        hasReachedNode = !isUnsent;
        lastFailure = new RequestException(ErrorCode.UNAVAILABLE, describeFailure(endpoint, error));
        // The end of the call's timeout is no failure of a node that answers other requests.
        if (deadlineNanos - System.nanoTime() > 0
            || !transport.hasAnsweredWithin(endpoint, MAX_SILENCE)) {
          reportFailure(endpoint);
        }
        return null;
      }
      // Another service at a wrong endpoint answers with a client error.
      hasReachedCluster |= response.statusCode() / 100 != 4 || response.statusCode() == 429;
      hasReachedNode = true;
      if (isSuccess(response.statusCode())) {
        selector.recordResponse(endpoint, System.nanoTime() - startNanos);
        retryBudget.recordResponse();
        fallbackLimiter.recordResponse(isFallback(endpoint));
        return response;
      }
      RequestException failure =
          parseError(
              response.statusCode(), errorBodyReader.apply(response.body()), request.isWrite());
      switch (failure.getCode()) {
        case OVERLOADED -> {}
        case UNAVAILABLE -> {
          // A node that has passed on another shard's failure still serves its own shard.
          if (!destination.otherShards().isEmpty()) {
            selector.recordFailureIfUnhealthy(endpoint, REFUSAL_SUSPICION);
          } else if (!isFallback(endpoint) || fallbackLimiter.isServedByFallback()) {
            selector.recordFailure(endpoint, REFUSAL_SUSPICION);
          }
        }
        case OUTCOME_UNKNOWN -> reportFailure(endpoint);
        case HISTORY_LOST -> {
          // After an unknown outcome the caller gets that instead, so its next call reports the
          // loss.
          if (!write.isPossiblySaved() && failure.getMessage().startsWith("Skyway-Session")) {
            lostTokenHandler.accept(sessionToken);
          }
          throw failure;
        }
        default -> {
          fallbackLimiter.recordResponse(isFallback(endpoint));
          throw failure;
        }
      }
      if (request.isWrite() && failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        write.recordUnknownOutcome();
      }
      lastFailure =
          new RequestException(
              failure.getCode() == ErrorCode.OVERLOADED
                  ? ErrorCode.OVERLOADED
                  : ErrorCode.UNAVAILABLE,
              endpoint + ": " + failure.getMessage());
      response
          .headers()
          .firstValue("Retry-After")
          .filter(seconds -> seconds.matches("[1-9]\\d{0,5}"))
          .ifPresent(seconds -> retryDelay = Duration.ofSeconds(Long.parseLong(seconds)));
      return null;
    }

    private void awaitRetryBudget() throws InterruptedException {
      while (hasReachedNode && !retryBudget.tryAcquireRetry()) {
        awaitRetry(ROUND_DELAY);
      }
      hasReachedNode = false;
    }

    private void awaitRetry(Duration delay) throws InterruptedException {
      requireRemainingTime(delay);
      TimeUnit.NANOSECONDS.sleep(
          Math.min(addJitter(delay).toNanos(), deadlineNanos - System.nanoTime()));
    }

    private void requireRemainingTime(Duration duration) {
      if (deadlineNanos - System.nanoTime() <= duration.toNanos()) {
        throw lastFailure;
      }
    }
  }

  /** Sets what receives a session token that the cluster reports as lost in a restore. */
  void setLostTokenHandler(Consumer<String> handler) {
    lostTokenHandler = handler;
  }
}
