package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.HandoverAnnouncement;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.model.TokenKeySet;
import com.nightjar.skyway.model.VersionEdit;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.limits.SharedQuota;
import com.nightjar.skyway.server.security.Authenticator;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.security.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets a final refusal (400, 401, 403 or 404) pass only once this node has caught up with the
 * request's session and with the moment of the refusal. Otherwise the answer is 503, after which a
 * client asks another node. It is thread-safe.
 */
public final class RefusalGuard {
  private static final Set<ErrorCode> FINAL_CODES =
      Set.of(
          ErrorCode.INVALID_REQUEST,
          ErrorCode.UNAUTHENTICATED,
          ErrorCode.FORBIDDEN,
          ErrorCode.NOT_FOUND);

  /** Occurs in every refusal that depends on the active cluster version. */
  private static final Pattern VERSION_NAME = Pattern.compile("(cluster|cover)[ _]version");

  private static final long POLL_INTERVAL_MILLIS = 5;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_WAITER_COUNT = 16_384;

  private record Waiter(long position, long startNanos, CompletableFuture<Boolean> isReached) {}

  private final ReplicaService replica;
  private final Supplier<Airspace> airspace;
  private final Authenticator authenticator;
  private final ScheduledExecutorService pollingThread;
  private final SharedQuota quota = new SharedQuota("unconfirmed refusals", MAX_WAITER_COUNT);

  /** It is confined to {@link #pollingThread}. */
  private List<Waiter> waiters = new ArrayList<>();

  public RefusalGuard(
      ReplicaService replica,
      Supplier<Airspace> airspace,
      Authenticator authenticator,
      ScheduledExecutorService pollingThread) {
    this.replica = replica;
    this.airspace = airspace;
    this.authenticator = authenticator;
    this.pollingThread = pollingThread;
  }

  /** Returns the caller of {@code header}. Only the current configuration refuses a token. */
  public CompletableFuture<Caller> authenticateCaller(
      @Nullable String header, long session, boolean permitsSuspended) {
    long version = replica.getConfiguration().getVersion();
    CompletableFuture<Caller> caller = authenticator.authenticateCaller(header, permitsSuspended);
    if (caller.state() == Future.State.SUCCESS) {
      return caller;
    }
    return caller.exceptionallyCompose(failure ->
        confirmRefusal(
            failure,
            BufferBudget.TOKENLESS_ACCOUNT,
            session,
            refusal ->
                replica.getConfiguration().getVersion() == version
                    ? CompletableFuture.failedFuture(refusal)
                    : authenticator.authenticateCaller(header, permitsSuspended)));
  }

  /** Checks {@code header} against the local configuration, and permits a suspended operator. */
  public CompletableFuture<Caller> verifyToken(@Nullable String header) {
    return authenticator.authenticateCaller(header, /* permitsSuspended= */ true);
  }

  /**
   * Runs {@code operation}, and confirms its refusal. Every failure is in the future, and has the
   * code {@link ErrorCode#OUTCOME_UNKNOWN} if the request may have saved a plan.
   */
  public <T> CompletableFuture<T> runOperation(
      RequestContext context, Supplier<CompletableFuture<T>> operation) {
    long version = replica.getConfiguration().getVersion();
    int corridorRevision = airspace.get().getCorridorRevision();
    CompletableFuture<T> result;
    try {
      result = operation.get();
    } catch (RequestException refusal) {
      result = CompletableFuture.failedFuture(refusal);
    }
    return result.exceptionallyCompose(failure ->
        confirmRefusal(
            context.write() instanceof WriteAttempt write && write.finishWithFailure()
                ? Failures.getWriteFailure(failure, /* mayHaveSavedPlan= */ true)
                : failure,
            context.account(),
            context.session(),
            refusal ->
                CompletableFuture.failedFuture(
                    replica.getConfiguration().listVersions().stream()
                                .skip(version)
                                .noneMatch(
                                    later -> mayReverse(later.edit(), refusal, context.caller()))
                            && airspace.get().getCorridorRevision() == corridorRevision
                        ? refusal
                        : createUnconfirmedError("the configuration has changed", refusal))));
  }

  /** Rules decide verdicts only, and an archive only adds refusals. */
  private static boolean mayReverse(
      ConfigurationEdit edit, RequestException refusal, Caller caller) {
    boolean concernsAccess =
        refusal.getCode() == ErrorCode.UNAUTHENTICATED || refusal.getCode() == ErrorCode.FORBIDDEN;
    return switch (edit) {
      case OperatorSettings settings ->
          concernsAccess
              && (caller.operator() == null || settings.operator().equals(caller.operator()));
      case TokenKeySet _, TokenIssuers _ -> refusal.getCode() == ErrorCode.UNAUTHENTICATED;
      case LayoutEdit _, HandoverAnnouncement _ ->
          !concernsAccess && caller.scopes().contains(Scope.CONFIGURATION);
      case VersionEdit _ -> VERSION_NAME.matcher(refusal.getMessage()).find();
      case RuleEdit _, RetentionEdit _, DamagedZones _ -> false;
    };
  }

  private <T> CompletableFuture<T> confirmRefusal(
      Throwable failure,
      String account,
      long session,
      Function<RequestException, CompletableFuture<T>> onCurrent) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    // The absence of a plan states its applied set, and follows the request's consistency.
    if (!(cause instanceof RequestException refusal)
        || !FINAL_CODES.contains(refusal.getCode())
        || refusal.isStateIndependent()
        || refusal instanceof UnknownPlanException) {
      return CompletableFuture.failedFuture(failure);
    }
    return awaitPosition(account, Math.max(session, replica.getClockPosition()))
        .thenCompose(isReached -> {
          if (!isReached) {
            throw createUnconfirmedError("the node has no majority or is catching up", refusal);
          }
          if (replica.getTimeAgreement().isDisputed()
              && (refusal.getCode() == ErrorCode.INVALID_REQUEST
                  || refusal.getCode() == ErrorCode.UNAUTHENTICATED)) {
            throw createUnconfirmedError("the nodes' clocks disagree", refusal);
          }
          return onCurrent.apply(refusal);
        });
  }

  private CompletableFuture<Boolean> awaitPosition(String account, long position) {
    boolean isReached = replica.getSettledPosition() >= position;
    if (isReached || !canAdvance()) {
      return CompletableFuture.completedFuture(isReached);
    }
    Runnable release = quota.reserveAmount(account, 1);
    Waiter waiter = new Waiter(position, System.nanoTime(), new CompletableFuture<>());
    pollingThread.execute(() -> addWaiter(waiter));
    return waiter.isReached().whenComplete((_, _) -> release.run());
  }

  private void addWaiter(Waiter waiter) {
    if (waiters.isEmpty()) {
      var _ =
          pollingThread.schedule(this::pollWaiters, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
    waiters.add(waiter);
  }

  private void pollWaiters() {
    long settledPosition = replica.getSettledPosition();
    boolean canAdvance = canAdvance();
    long nowNanos = System.nanoTime();
    List<Waiter> polledWaiters = waiters;
    waiters = new ArrayList<>();
    for (Waiter waiter : polledWaiters) {
      boolean isReached = settledPosition >= waiter.position();
      if (isReached || !canAdvance || nowNanos - waiter.startNanos() > TIMEOUT_NANOS) {
        waiter.isReached().complete(isReached);
      } else {
        addWaiter(waiter);
      }
    }
  }

  private boolean canAdvance() {
    NodeStatus status = replica.getStatus();
    return status.isServing() && status.replication().hasMajority();
  }

  private static RequestException createUnconfirmedError(String reason, RequestException refusal) {
    return new RequestException(
        ErrorCode.UNAVAILABLE,
        "%s, so this refusal is not final: %s".formatted(reason, refusal.getMessage()));
  }
}
