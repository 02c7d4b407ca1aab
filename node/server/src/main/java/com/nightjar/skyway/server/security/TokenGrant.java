package com.nightjar.skyway.server.security;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks that what a verified token grants has not been withdrawn since. It is thread-safe. */
final class TokenGrant {
  private final String token;
  private final String operator;
  private final Instant issueTime;
  private final long generation;
  private final ApiSecurity security;
  private final Supplier<Configuration> getConfiguration;
  private final Executor verificationExecutor;
  private volatile TokenVerifier verifier;
  private volatile long verificationNanos = System.nanoTime();
  private volatile @Nullable RequestException rejection;

  TokenGrant(
      String token,
      Caller caller,
      TokenVerifier verifier,
      ApiSecurity security,
      Supplier<Configuration> getConfiguration,
      Executor verificationExecutor) {
    this.token = token;
    operator = Objects.requireNonNull(caller.operator());
    issueTime = caller.issueTime();
    generation = TokenVerifier.readGeneration(token);
    this.verifier = verifier;
    this.security = security;
    this.getConfiguration = getConfiguration;
    this.verificationExecutor = verificationExecutor;
  }

  /** Raises {@link RequestException} once the token or its key is not accepted. */
  void requireAccess(long nowNanos) {
    Configuration configuration = getConfiguration.get();
    OperatorSettings settings = configuration.findOperatorSettings(operator);
    if (settings != null) {
      Instant revocationTime = settings.tokensRevokedBefore();
      if (revocationTime != null && issueTime.isBefore(revocationTime)) {
        throw new RequestException(
            ErrorCode.UNAUTHENTICATED,
            "the token is revoked, expected one whose claim iat is %s or later, and not ahead of the cluster's time"
                .formatted(revocationTime));
      }
      if (settings.tokenGeneration() instanceof Long expected && generation < expected) {
        throw new RequestException(
            ErrorCode.UNAUTHENTICATED,
            "the token is revoked: its generation is %d, expected %d"
                .formatted(generation, expected));
      }
    }
    TokenVerifier latestVerifier = security.getVerifier(configuration);
    if (!latestVerifier.equals(verifier)) {
      adoptVerifier(latestVerifier);
    }
    if (nowNanos - verificationNanos >= Authenticator.MAX_CACHE_AGE.toNanos()) {
      verificationExecutor.execute(() -> verifyAgain(latestVerifier));
      verificationNanos = nowNanos;
    }
    RequestException error = rejection;
    if (error != null) {
      throw error;
    }
  }

  /** The calling thread must not wait for keys, so a change of their issuer ends the grant. */
  private void adoptVerifier(TokenVerifier latestVerifier) {
    TrustedIssuer urlIssuer = latestVerifier.findUrlIssuer(token);
    if (urlIssuer == null) {
      verifyAgain(latestVerifier);
    } else if (!urlIssuer.equals(verifier.findUrlIssuer(token))) {
      rejection =
          new RequestException(
              ErrorCode.UNAVAILABLE,
              "the settings of the token's issuer changed during the request; send it again");
    }
    verifier = latestVerifier;
  }

  private void verifyAgain(TokenVerifier latestVerifier) {
    try {
      var _ = latestVerifier.verifyToken(token);
    } catch (RequestException error) {
      rejection = error;
    }
  }
}
