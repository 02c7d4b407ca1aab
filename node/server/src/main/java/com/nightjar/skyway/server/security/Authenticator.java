package com.nightjar.skyway.server.security;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Maps an {@code Authorization} header to a caller. A signature check costs as much as dozens of
 * requests, so it runs off the event loop and its result is cached. It is thread-safe.
 */
public final class Authenticator {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_CACHED_TOKEN_COUNT = 20_000;

  /** A token is verified again after this time, so that an issuer can withdraw a key. */
  static final Duration MAX_CACHE_AGE = Duration.ofMinutes(10);

  private static final CompletableFuture<Caller> UNRESTRICTED =
      CompletableFuture.completedFuture(Caller.UNRESTRICTED);

  /** {@code suspended} is what remains of {@code regular} during a suspension. */
  private record VerifiedCaller(Caller regular, Caller suspended) {}

  private record Verification(
      TokenVerifier verifier, CompletableFuture<VerifiedCaller> caller, long startNanos) {}

  private final @Nullable ApiSecurity security;
  private final Supplier<Configuration> getConfiguration;
  private final Supplier<@Nullable Instant> findServiceTime;
  private final Predicate<String> isSuspended;
  private final Executor verificationExecutor;
  private final Executor issuerExecutor;
  private final IssueTimes issueTimes = new IssueTimes();
  private final Map<String, Verification> verificationByHeader = new ConcurrentHashMap<>();

  /**
   * Without {@code security}, every caller is {@link Caller#UNRESTRICTED}. {@code issuerExecutor}
   * verifies the tokens that may wait for keys, so a silent issuer delays no handshake and no token
   * with local keys.
   */
  public Authenticator(
      @Nullable ApiSecurity security,
      Supplier<Configuration> getConfiguration,
      Predicate<String> isSuspended,
      Supplier<@Nullable Instant> findServiceTime,
      Executor verificationExecutor,
      Executor issuerExecutor) {
    this.issuerExecutor = issuerExecutor;
    this.findServiceTime = findServiceTime;
    this.getConfiguration = getConfiguration;
    this.security = security;
    this.isSuspended = isSuspended;
    this.verificationExecutor = verificationExecutor;
  }

  /**
   * Returns the caller, or a future that fails with {@link RequestException}. {@code
   * permitsSuspended} is for the calls that a flight in the air needs.
   */
  public CompletableFuture<Caller> authenticateCaller(
      @Nullable String header, boolean permitsSuspended) {
    if (security == null) {
      return UNRESTRICTED;
    }
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return CompletableFuture.failedFuture(
          new RequestException(
                  ErrorCode.UNAUTHENTICATED, "expected the header \"Authorization: Bearer JWT\"")
              .toStateIndependent());
    }

    TokenVerifier verifier = security.getVerifier(getConfiguration.get());
    Verification verification = verificationByHeader.get(header);
    if (verification == null
        || !verification.verifier().equals(verifier)
        || System.nanoTime() - verification.startNanos() > MAX_CACHE_AGE.toNanos()) {
      verification = startVerification(verifier, header);
    }
    return verification
        .caller()
        .thenApply(verified -> {
          Caller caller =
              permitsSuspended
                      && isSuspended.test(Objects.requireNonNull(verified.regular().operator()))
                      && verified.regular().mayManageFlights()
                  ? verified.suspended()
                  : verified.regular();
          caller.accessCheck().run();
          return caller;
        });
  }

  /** Concurrent requests with one token share the verification. A failure is not cached. */
  private Verification startVerification(TokenVerifier tokenVerifier, String header) {
    if (verificationByHeader.size() >= MAX_CACHED_TOKEN_COUNT) {
      verificationByHeader.clear();
    }
    Verification verification =
        new Verification(tokenVerifier, new CompletableFuture<>(), System.nanoTime());
    verificationByHeader.put(header, verification);
    Consumer<RuntimeException> failVerification =
        exception -> {
          verificationByHeader.remove(header, verification);
          verification.caller().completeExceptionally(exception);
        };
    try {
      String token = header.substring(BEARER_PREFIX.length()).strip();
      Executor executor =
          tokenVerifier.findUrlIssuer(token) == null ? verificationExecutor : issuerExecutor;
      executor.execute(() -> {
        try {

          Caller caller =
              issueTimes.limitIssueTime(
                  token, tokenVerifier.verifyToken(token, getTime()), findServiceTime.get());
          TokenGrant grant =
              new TokenGrant(
                  token,
                  caller,
                  tokenVerifier,
                  Objects.requireNonNull(security),
                  getConfiguration,
                  executor);
          Runnable tokenCheck =
              () -> {
                caller.requireUnexpired(getTime());
                grant.requireAccess(System.nanoTime());
              };
          String operator = Objects.requireNonNull(caller.operator());
          Caller regular =
              caller.withAccessCheck(() -> {
                tokenCheck.run();
                if (isSuspended.test(operator)) {
                  throw OperatorSettings.createSuspendedError(operator);
                }
              });
          Set<Scope> flightScopes = EnumSet.of(Scope.PLANS, Scope.EMERGENCY, Scope.CONSTRAINTS);
          flightScopes.retainAll(caller.scopes());
          Caller suspended =
              new Caller(
                  caller.operator(), flightScopes, caller.expiry(), caller.issueTime(), tokenCheck);
          verification.caller().complete(new VerifiedCaller(regular, suspended));
        } catch (RuntimeException exception) {
          failVerification.accept(exception);
        }
      });
    } catch (RuntimeException exception) {
      failVerification.accept(exception);
    }
    return verification;
  }

  /**
   * An unconfirmed service time must not lock out the administrator, so the wall clock replaces it.
   */
  private Instant getTime() {
    return Objects.requireNonNullElseGet(findServiceTime.get(), Instant::now);
  }
}
