package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;

/** An RS256 identity provider. The issuer "url" has its keys on loopback, and "file" in a file. */
final class OutsideIssuer implements AutoCloseable {
  static final String AUDIENCE = "skyway-test";

  final String issuersJson;
  private final RSAKey key = generateKey();
  private final RSAKey unpublishedKey = generateKey();
  private final HttpsServer server;

  OutsideIssuer(Path directory) throws Exception {
    SecurityFiles files = new SecurityFiles(directory);
    CertificateAuthority.create(files, UUID.randomUUID()).issueNodeCertificate("a", "127.0.0.1");
    SslContext context =
        SslContextBuilder.forServer(
                files.getNodeCertificate("a").toFile(), files.getNodeKey("a").toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    String keySet = new JWKSet(key).toString();
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) context).context()));
    server.createContext("/keys", HttpHandlers.of(200, new Headers(), keySet));
    server.start();
    issuersJson =
        """
        [{"issuer": "url", "audience": "%1$s", "jwks_url": "https://127.0.0.1:%2$d/keys", "ca_file": "%3$s"},
         {"issuer": "file", "audience": "%1$s", "jwks_file": "%4$s",
          "privileged_scopes": ["authority", "configuration"]}]
        """
            .formatted(
                AUDIENCE,
                server.getAddress().getPort(),
                files.getCaCertificate(),
                Files.writeString(directory.resolve("keys.json"), keySet));
  }

  /** Returns valid claims with scope plans. */
  static JWTClaimsSet.Builder createClaims(String issuer, String operator) {
    return new JWTClaimsSet.Builder()
        .issuer(issuer)
        .audience(AUDIENCE)
        .subject(operator)
        .claim("scope", "openid plans")
        .expirationTime(Date.from(Instant.now().plusSeconds(3600)));
  }

  String signToken(JWTClaimsSet.Builder claims) throws JOSEException {
    return signToken(claims, key);
  }

  /** Signs with another key that has the published key's id. */
  String forgeToken(JWTClaimsSet.Builder claims) throws JOSEException {
    return signToken(claims, unpublishedKey);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static String signToken(JWTClaimsSet.Builder claims, RSAKey key) throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256)
                .type(new JOSEObjectType("application/at+jwt"))
                .keyID(key.getKeyID())
                .build(),
            claims.build());
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }

  private static RSAKey generateKey() throws JOSEException {
    return new RSAKeyGenerator(2048).keyID("first").generate();
  }
}
