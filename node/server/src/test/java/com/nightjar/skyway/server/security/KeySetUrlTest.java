package com.nightjar.skyway.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.source.CachingJWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSetBasedJWKSource;
import com.nimbusds.jose.jwk.source.JWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSetSourceWrapper;
import com.nimbusds.jose.jwk.source.OutageTolerantJWKSetSource;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An outside issuer whose keys come from an HTTPS server on loopback. */
class KeySetUrlTest {
  private final AtomicReference<ECKey> publishedKey = new AtomicReference<>();
  private HttpsServer issuer;
  private SecurityFiles files;
  private TokenVerifier verifier;

  @BeforeEach
  void startIssuer(@TempDir Path directory) throws Exception {
    files = new SecurityFiles(directory);
    CertificateAuthority.create(files, UUID.randomUUID())
        .issueNodeCertificate("issuer", "127.0.0.1");
    SSLContext context =
        ((JdkSslContext)
                SslContextBuilder.forServer(
                        files.getNodeCertificate("issuer").toFile(),
                        files.getNodeKey("issuer").toFile())
                    .sslProvider(SslProvider.JDK)
                    .build())
            .context();
    issuer = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    issuer.setHttpsConfigurator(new HttpsConfigurator(context));
    issuer.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            byte[] body =
                new JWKSet(publishedKey.get()).toString().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    issuer.start();
    Path path =
        Files.writeString(
            directory.resolve(ApiSecurity.ISSUERS_FILE_NAME),
            "[{\"issuer\": \"login\", \"audience\": \"skyway\", \"ca_file\": \"ca.crt\", \"jwks_url\": \"https://127.0.0.1:%d/keys\"}]"
                .formatted(issuer.getAddress().getPort()));
    verifier =
        new TokenVerifier(TrustedIssuer.readFile(path).stream().map(TrustedIssuer::of).toList());
  }

  @AfterEach
  void stopIssuer() {
    issuer.stop(0);
  }

  @Test
  void followsKeyRotationAndRefusesUnknownKeys() throws Exception {
    for (String keyId : List.of("first", "second")) {
      publishedKey.set(generateKey(keyId));

      Caller caller = verifier.verifyToken(signToken(publishedKey.get()));

      assertThat(caller.operator()).isEqualTo("acme");
      assertThat(caller.scopes()).containsExactly(Scope.PLANS);
    }
    assertThat(getFailureCode(signToken(generateKey("second"))))
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    // Which of the two depends on whether the rate limit allows another fetch.
    assertThat(getFailureCode(signToken(generateKey("third"))))
        .isIn(ErrorCode.UNAUTHENTICATED, ErrorCode.UNAVAILABLE);
  }

  @Test
  void reportsUnavailableWhileIssuerHasNeverAnswered() throws Exception {
    issuer.removeContext("/keys");
    String token = signToken(generateKey("first"));

    for (int attempt = 0; attempt < 4; attempt++) {
      assertThat(getFailureCode(token)).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void keepsCachedIssuerKeysWhenOwnKeyRotates() throws Exception {
    TokenKeys.generateKeys(files);
    ApiSecurity security = ApiSecurity.load(files, "issuer");
    publishedKey.set(generateKey("first"));
    String token = signToken(publishedKey.get());
    var _ = security.getVerifier(Configuration.INITIAL).verifyToken(token);

    issuer.removeContext("/keys");
    TokenKeys.rotateKeys(files);
    security.reloadIfChanged();

    assertThat(security.getVerifier(Configuration.INITIAL).verifyToken(token).operator())
        .isEqualTo("acme");
  }

  @Test
  void endsGrantOfWithdrawnKey() throws Exception {
    TokenKeys.generateKeys(files);
    ApiSecurity security = ApiSecurity.load(files, "issuer");
    verifier = security.getVerifier(Configuration.INITIAL);
    publishedKey.set(generateKey("first"));
    String token = signToken(publishedKey.get());
    TokenGrant grant =
        new TokenGrant(
            token,
            verifier.verifyToken(token),
            verifier,
            security,
            () -> Configuration.INITIAL,
            Runnable::run);

    publishedKey.set(generateKey("second"));
    var _ = verifier.verifyToken(signToken(publishedKey.get()));

    long laterNanos = System.nanoTime() + Authenticator.MAX_CACHE_AGE.toNanos();
    assertThat(catchThrowableOfType(RequestException.class, () -> grant.requireAccess(laterNanos)))
        .isNotNull();
  }

  @Test
  void endsGrantAtOnceOnlyIfItsIssuerChanges() throws Exception {
    TokenKeys.generateKeys(files);
    ApiSecurity security = ApiSecurity.load(files, "issuer");
    verifier = security.getVerifier(Configuration.INITIAL);
    publishedKey.set(generateKey("first"));
    String token = signToken(publishedKey.get());
    // The executor drops its tasks, like one that has not reached them yet.
    TokenGrant grant =
        new TokenGrant(
            token,
            verifier.verifyToken(token),
            verifier,
            security,
            () -> Configuration.INITIAL,
            _ -> {});

    TokenKeys.rotateKeys(files);
    security.reloadIfChanged();
    grant.requireAccess(System.nanoTime());

    Path path = files.clusterDirectory().resolve(ApiSecurity.ISSUERS_FILE_NAME);
    Files.writeString(path, Files.readString(path).replace("skyway", "other-audience"));
    security.reloadIfChanged();

    assertThat(
            catchThrowableOfType(
                RequestException.class, () -> grant.requireAccess(System.nanoTime())))
        .extracting(RequestException::getCode)
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void cachesKeysForAtMostFiftyMinutesInTotal() throws Exception {
    Path path = files.clusterDirectory().resolve(ApiSecurity.ISSUERS_FILE_NAME);
    var keys =
        (JWKSetBasedJWKSource<?>) TrustedIssuer.of(TrustedIssuer.readFile(path).getFirst()).keys();
    Duration totalAge = Authenticator.MAX_CACHE_AGE;
    for (JWKSetSource<?> source = keys.getJWKSetSource();
        source instanceof JWKSetSourceWrapper<?> wrapper;
        source = wrapper.getSource()) {
      totalAge =
          totalAge.plusMillis(
              switch (source) {
                case CachingJWKSetSource<?> cache -> cache.getTimeToLive();
                case OutageTolerantJWKSetSource<?> cache -> cache.getTimeToLive();
                default -> 0;
              });
    }
    assertThat(totalAge).isEqualTo(Duration.ofMinutes(50));
  }

  private ErrorCode getFailureCode(String token) {
    return catchThrowableOfType(RequestException.class, () -> verifier.verifyToken(token))
        .getCode();
  }

  private static ECKey generateKey(String keyId) throws Exception {
    return new ECKeyGenerator(Curve.P_256).keyID(keyId).generate();
  }

  private static String signToken(ECKey key) throws Exception {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer("login")
            .audience("skyway")
            .subject("acme")
            .claim("scope", "openid plans")
            .expirationTime(Date.from(Instant.now().plusSeconds(600)))
            .build();
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(), claims);
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }
}
