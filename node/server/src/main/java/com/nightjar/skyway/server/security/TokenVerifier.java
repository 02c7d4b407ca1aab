package com.nightjar.skyway.server.security;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.JWTProcessor;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the signature and the claims of a JWT. It is thread-safe, and may block to fetch keys. */
public final class TokenVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenVerifier.class);
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Set.of(JWSAlgorithm.ES256, JWSAlgorithm.RS256);
  private static final Duration MAX_NOT_BEFORE_LEAD = Duration.ofSeconds(60);

  private final Map<String, JWTProcessor<SecurityContext>> processorByIssuer = new HashMap<>();
  private final Map<String, TrustedIssuer> urlIssuerByName = new HashMap<>();
  private final Map<String, Set<Scope>> scopesByIssuer = new HashMap<>();

  TokenVerifier(List<TrustedIssuer> issuers) {
    for (TrustedIssuer issuer : issuers) {
      scopesByIssuer.put(issuer.issuer(), issuer.scopes());
      if (!(issuer.keys() instanceof ImmutableJWKSet)) {
        urlIssuerByName.put(issuer.issuer(), issuer);
      }
      if (processorByIssuer.put(issuer.issuer(), createProcessor(issuer)) != null) {
        throw RequestException.createInvalid("token issuer \"%s\" is repeated", issuer.issuer());
      }
    }
  }

  /** Returns the issuer of {@code token} if a verification may wait for that issuer's keys. */
  @Nullable TrustedIssuer findUrlIssuer(String token) {
    try {
      return urlIssuerByName.isEmpty()
          ? null
          : urlIssuerByName.get(parseToken(token).getJWTClaimsSet().getIssuer());
    } catch (ParseException _) {
      return null;
    }
  }

  /** Returns the token's caller without regard to the time, or raises {@link RequestException}. */
  public Caller verifyToken(String token) {
    return verifyToken(token, Instant.MAX);
  }

  /** Also refuses a token that is not yet valid at {@code now}. Its expiry is not checked here. */
  Caller verifyToken(String token, Instant now) {
    try {
      SignedJWT jwt = parseToken(token);
      String issuer = jwt.getJWTClaimsSet().getIssuer();
      JWTProcessor<SecurityContext> processor = processorByIssuer.get(issuer);
      if (processor == null) {
        throw createUnauthenticated("its issuer \"%.128s\" is not trusted".formatted(issuer));
      }
      JWTClaimsSet claims = processor.process(jwt, null);
      if (claims.getSubject() == null || claims.getExpirationTime() == null) {
        throw createUnauthenticated("its claims sub and exp must have values");
      }
      if (claims.getNotBeforeTime() != null
          && claims.getNotBeforeTime().toInstant().minus(MAX_NOT_BEFORE_LEAD).isAfter(now)) {
        throw createUnauthenticated("its claim nbf is " + claims.getNotBeforeTime().toInstant());
      }
      Set<Scope> scopes = readScopes(claims);
      scopes.retainAll(Objects.requireNonNull(scopesByIssuer.get(issuer)));
      return new Caller(
          claims.getSubject(),
          scopes,
          claims.getExpirationTime().toInstant(),
          claims.getIssueTime() == null ? Instant.EPOCH : claims.getIssueTime().toInstant(),
          () -> {});
    } catch (RateLimitReachedException _) {
      // The key may be new, so this is not a 401. Anyone can cause it, so it is not logged.
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the token's key is unknown, and its issuer was asked for keys too recently");
    } catch (KeySourceException exception) {
      LOGGER.warn("Cannot fetch the keys of a token issuer: {}", exception.toString());
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "the keys of the token's issuer are not available");
    } catch (ParseException exception) {
      throw createUnauthenticated(String.valueOf(exception.getMessage())).toStateIndependent();
    } catch (BadJOSEException | JOSEException exception) {
      throw createUnauthenticated(String.valueOf(exception.getMessage()));
    }
  }

  /** Returns the generation of a verified token. An outside issuer's passes every generation. */
  static long readGeneration(String token) {
    try {
      JWTClaimsSet claims = parseToken(token).getJWTClaimsSet();
      return TokenSigner.CLUSTER_ISSUER.equals(claims.getIssuer())
          ? Objects.requireNonNullElse(claims.getLongClaim(TokenSigner.GENERATION_CLAIM), 0L)
          : Long.MAX_VALUE;
    } catch (ParseException exception) {
      throw createUnauthenticated(String.valueOf(exception.getMessage())).toStateIndependent();
    }
  }

  private static SignedJWT parseToken(String token) throws ParseException {
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      var _ = jwt.getJWTClaimsSet();
      return jwt;
    } catch (RuntimeException _) {
      // The library raises unchecked exceptions for some JSON values, such as a header of null.
      throw new ParseException("its header or its claims are malformed", 0);
    }
  }

  private static JWTProcessor<SecurityContext> createProcessor(TrustedIssuer issuer) {
    DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWSKeySelector(new NativeKeySelector(ALGORITHMS, issuer.keys()));
    processor.getJWSVerifierFactory().getJCAContext().setProvider(NativeKeySelector.PROVIDER);
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            issuer.audience(),
            new JWTClaimsSet.Builder().issuer(issuer.issuer()).build(),
            Set.of("sub", "exp")) {
          /** Disables the library's checks by the wall clock. */
          @Override
          protected @Nullable Date currentTime() {
            return null;
          }
        });
    return processor;
  }

  /** Issuers name the claim {@code scope} or {@code scp}, and give a string or an array. */
  public static Set<Scope> readScopes(JWTClaimsSet claims) {
    List<?> names =
        switch (claims.getClaims().getOrDefault("scope", claims.getClaim("scp"))) {
          case String text -> List.of(text.split(" "));
          case List<?> list -> list;
          case null, default -> List.of();
        };
    Set<Scope> scopes = EnumSet.allOf(Scope.class);
    scopes.removeIf(scope -> !names.contains(scope.getApiName()));
    return scopes;
  }

  private static RequestException createUnauthenticated(String reason) {
    return new RequestException(
        ErrorCode.UNAUTHENTICATED, "the token is not valid: %.200s".formatted(reason));
  }
}
