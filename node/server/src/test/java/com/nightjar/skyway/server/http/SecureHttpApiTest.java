package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.TestServer.createCancellation;
import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens, scopes and the isolation of operators, over TLS and HTTP/2. */
@Timeout(60)
class SecureHttpApiTest {
  private static RSAKey issuerKey;

  @TempDir private Path directory;
  private TestServer server;
  private TestClient anonymous;
  private TestClient acme;
  private TestClient bolt;
  private TestClient authority;

  @BeforeAll
  static void generateIssuerKey() throws Exception {
    issuerKey = new RSAKeyGenerator(2048).keyID("outside").generate();
  }

  @BeforeEach
  void startServer() throws Exception {
    Files.writeString(directory.resolve("outside.json"), new JWKSet(issuerKey).toString());
    Files.writeString(
        directory.resolve(ApiSecurity.ISSUERS_FILE_NAME),
        "[{\"issuer\": \"outside\", \"audience\": \"skyway-us\", \"jwks_file\": \"outside.json\"}]");
    server = TestServer.startSecure(directory);
    anonymous = TestClient.connect(server, HttpClient.Version.HTTP_2);
    acme = anonymous.withToken(server.signToken("acme", Scope.PLANS));
    bolt = anonymous.withToken(server.signToken("bolt", Scope.PLANS));
    authority = anonymous.withToken(server.signToken("faa", Scope.values()));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP_1_1", "HTTP_2"})
  void negotiatesVersionAndHandlesLargeBodies(HttpClient.Version version) throws Exception {
    TestClient client =
        TestClient.connect(server, version).withToken(server.signToken("acme", Scope.PLANS));
    server
        .getReplica()
        .setOccupancy(
            Collections.nCopies(10_000, new OccupancyEntry(TestServer.CELL, 0, 30_000_000, 1, 4)));

    client.sendPost("/v1/plans", new byte[(1 << 20) + 1]).assertError(413, "1 MiB");
    TestClient.Reply reply = client.sendPost("/v1/occupancy", TestClient.AREA);

    assertThat(reply.response().version()).isEqualTo(version);
    assertThat(reply.parseSuccess(OccupancyAnswer.class).entries()).hasSize(10_000);
  }

  @Test
  void requiresTokenForEveryRouteExceptHealth() throws Exception {
    for (Route route : Route.ALL) {
      TestClient.Reply reply = sendEmptyRequest(anonymous, route);

      boolean isPublic = route == Route.GET_HEALTH || route == Route.GET_LIVENESS;
      assertThat(reply.getStatus()).as(route.getTemplate()).isEqualTo(isPublic ? 200 : 401);
      assertThat(reply.getHeader("www-authenticate")).isEqualTo(isPublic ? null : "Bearer");
    }
  }

  @Test
  void refusesInvalidTokens(@TempDir Path otherDirectory) throws Exception {
    TokenSigner signer = new TokenSigner(server.getSecurityFiles().getTokenSigningKey());
    SecurityFiles otherCluster = new SecurityFiles(otherDirectory);
    TokenKeys.generateKeys(otherCluster);
    Set<Scope> scopes = Set.of(Scope.PLANS);
    String[] valid = server.signToken("acme", Scope.PLANS).split("\\.", -1);
    String[] elevated = server.signToken("acme", Scope.AUTHORITY).split("\\.", -1);
    JWTClaimsSet claims = SignedJWT.parse(String.join(".", valid)).getJWTClaimsSet();
    SignedJWT symmetric = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    symmetric.sign(new MACSigner(Files.readAllBytes(server.getSecurityFiles().getTokenKeySet())));

    for (String token :
        List.of(
            "nonsense",
            signer.signToken("acme", scopes, Instant.now().minusSeconds(1)),
            signer.signToken("acme", scopes, Instant.now().minusSeconds(3600)),
            new TokenSigner(otherCluster.getTokenSigningKey())
                .signToken("acme", scopes, Instant.now().plusSeconds(600)),
            String.join(".", valid[0], elevated[1], valid[2]),
            new PlainJWT(claims).serialize(),
            symmetric.serialize(),
            signOutsideToken(new JWTClaimsSet.Builder(claims)),
            signOutsideToken(createOutsideClaims().audience("skyway-eu")),
            signOutsideToken(createOutsideClaims().issuer("unknown")),
            signOutsideToken(createOutsideClaims().issuer(null)),
            signOutsideToken(createOutsideClaims().subject(null)),
            signOutsideToken(createOutsideClaims().expirationTime(null)),
            signOutsideToken(
                createOutsideClaims().notBeforeTime(Date.from(Instant.now().plusSeconds(300)))))) {
      anonymous
          .withToken(token)
          .sendPost("/v1/plans", createFlight("acme", "a", 1))
          .assertError(401, "the token");
      for (Route route : Route.ALL) {
        if (route != Route.GET_HEALTH && route != Route.GET_LIVENESS) {
          sendEmptyRequest(anonymous.withToken(token), route).assertError(401, "the token");
        }
      }
    }
    assertThat(server.getReplica().getSubmissionCount()).isZero();
  }

  @Test
  void acceptsTokenOfOutsideIssuer() throws Exception {
    TestClient client = anonymous.withToken(signOutsideToken(createOutsideClaims()));

    assertThat(client.submitPlan(createFlight("acme", "a", 1)).status())
        .isEqualTo(PlanStatus.ADMITTED);
  }

  @Test
  void expiryEndsFeedAndCachedToken() throws Exception {
    TokenSigner signer = new TokenSigner(server.getSecurityFiles().getTokenSigningKey());
    acme.sendGet("/v1/state");
    TestClient client =
        anonymous.withToken(
            signer.signToken("acme", Set.of(Scope.PLANS), Instant.now().plusSeconds(3)));

    try (TestClient.Feed feed = client.openFeed("")) {
      assertThat(feed.lines().lines()).anyMatch(line -> line.contains("the token expired"));
    }
    client.sendGet("/v1/state").assertError(401, "the token expired");
  }

  @Test
  void enforcesScopes() throws Exception {
    TestClient constrainer =
        anonymous.withToken(server.signToken("acme", Scope.PLANS, Scope.CONSTRAINTS));
    TestClient unscoped = anonymous.withToken(server.signToken("acme"));

    for (String target : List.of("/v1/plans", "/v1/plans/check")) {
      acme.sendPost(target, createFlight("bolt", "a", 1)).assertError(403, "subject \"acme\"");
      authority.sendPost(target, createFlight("bolt", "a", 1)).assertError(403, "subject \"faa\"");
      unscoped.sendPost(target, createFlight("acme", "a", 1)).assertError(403, "scope plans");
      unscoped
          .sendPost(target, createCancellation("acme", new PlanId(1, 2, 3)))
          .assertError(403, "scope plans");
      acme.sendPost(target, TestServer.createFullPlan("acme"))
          .assertError(403, "scope constraints");
      constrainer
          .sendPost(target, TestServer.createFullPlan("acme"))
          .assertError(403, "scope emergency");
    }
    for (String target : List.of("/v1/plans", "/v1/feed", "/v1/plans/" + new PlanId(1, 2, 3))) {
      unscoped.sendGet(target).assertError(403, "scope plans");
    }
    unscoped.sendPost("/v1/occupancy", TestClient.AREA).assertError(403, "scope plans");
    unscoped.sendPost("/v1/active-plans", TestClient.AREA).assertError(403, "scope plans");
    assertThat(server.getReplica().getSubmissionCount()).isZero();
    assertThat(authority.submitPlan(TestServer.createFullPlan("faa")).status())
        .isEqualTo(PlanStatus.ADMITTED);
  }

  @Test
  void hidesFlightsOfAnotherOperator() throws Exception {
    SubmitAnswer secret = acme.submitPlan(createFlight("acme", "secret", 4));
    SubmitAnswer own = bolt.submitPlan(createFlight("bolt", "own", 1));

    bolt.sendGet("/v1/plans/" + secret.id()).assertError(403, "another operator");
    bolt.sendGet("/v1/plans/" + secret.id() + "/explanation").assertError(403, "another operator");
    bolt.sendGet("/v1/plans?operator=acme&reference=secret").assertError(403, "another operator");
    bolt.sendPost("/v1/plans", createCancellation("bolt", secret.id()))
        .assertError(403, "another operator");
    bolt.sendPost("/v1/plans/check", createCancellation("bolt", secret.id()))
        .assertError(403, "another operator");
    assertThat(bolt.sendGet("/v1/plans?include=plan").parseSuccess(ListingAnswer.class).plans())
        .extracting(ListedPlan::id)
        .containsExactly(own.id());
    assertThat(
            bolt.sendPost("/v1/active-plans", TestClient.AREA)
                .parseSuccess(ListingAnswer.class)
                .plans())
        .isEmpty();
    assertThat(own.conflict().core()).containsExactly(PlanId.REDACTED);
    for (TestClient.Reply reply :
        List.of(
            bolt.sendGet("/v1/plans/" + own.id() + "/explanation"),
            bolt.sendGet("/v1/plans/" + own.id()),
            bolt.sendGet("/v1/plans"),
            bolt.sendGet("/v1/plans?operator=bolt&reference=own"),
            bolt.sendPost("/v1/plans", createFlight("bolt", "own", 1)),
            bolt.sendPost("/v1/plans/check", createFlight("bolt", "other", 1)))) {
      assertThat(reply.response().body())
          .contains("\"core\":[\"redacted\"]")
          .doesNotContain("acme", "secret", secret.id().toString());
    }
    try (TestClient.Feed feed = bolt.openFeed("?after=0000000000000000")) {
      assertThat(feed.readPlanEvent().plan().conflict().core()).containsExactly(PlanId.REDACTED);
    }
    assertThat(bolt.sendPost("/v1/active-plans?limit=1", TestClient.AREA).response().body())
        .doesNotContain(secret.position());
    assertThat(authority.sendGet("/v1/plans").parseSuccess(ListingAnswer.class).plans())
        .extracting(ListedPlan::reference)
        .containsExactly("secret", "own");
  }

  @Test
  void feedTellsEachOperatorOfItsOwnWithdrawnFlights() throws Exception {
    try (TestClient.Feed acmeFeed = acme.openFeed("");
        TestClient.Feed authorityFeed = authority.openFeed("")) {
      PlanId boltFlight = bolt.submitPlan(createFlight("bolt", "b", 1)).id();
      PlanId acmeFlight = acme.submitPlan(createFlight("acme", "a", 1)).id();
      SubmitAnswer withdrawal =
          authority.submitPlan(createCancellation("faa", boltFlight, acmeFlight));

      assertThat(acmeFeed.readPlanEvent().plan().id()).isEqualTo(acmeFlight);
      FeedEvent event = acmeFeed.readPlanEvent();
      assertThat(event.type()).isEqualTo(FeedEvent.Type.REPLACEMENT);
      assertThat(event.position()).isEqualTo(withdrawal.position());
      assertThat(event.plan().id()).isEqualTo(withdrawal.id());
      assertThat(event.replaced()).containsExactly(acmeFlight);
      assertThat(authorityFeed.readPlanEvent().plan().operator()).isEqualTo("bolt");
      assertThat(authorityFeed.readPlanEvent().plan().operator()).isEqualTo("acme");
      assertThat(authorityFeed.readPlanEvent().replaced())
          .containsExactlyInAnyOrder(boltFlight, acmeFlight);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[{\"issuer\": \"a\", \"jwks_file\": \"outside.json\"}] | required field audience",
        "[{\"issuer\": \"a\", \"audience\": \"b\"}] | exactly one of jwks_file and jwks_url",
        "[{\"issuer\": \"a\", \"audience\": \"b\", \"jwks_file\": \"absent.json\"}] | jwks_file is \"absent.json\"",
        "[{\"issuer\": \"a\", \"audience\": \"b\", \"jwks_url\": \"http://127.0.0.1/keys\"}] | expected an https:// URL",
        "[{\"issuer\": \"skyway\", \"audience\": \"b\", \"jwks_file\": \"outside.json\"}] | \"skyway\" is repeated",
      })
  void refusesInvalidIssuerFile(String content, String expectedText) throws IOException {
    Files.writeString(directory.resolve(ApiSecurity.ISSUERS_FILE_NAME), content);

    assertThatThrownBy(() -> ApiSecurity.load(server.getSecurityFiles(), "dallas-0"))
        .hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "authority"})
  void outsideTokenGetsPrivilegedScopeOnlyIfItsIssuerHasIt(String scope) throws Exception {
    String path = "/v1/plans/" + bolt.submitPlan(createFlight("bolt", "b", 1)).id();
    String token =
        signOutsideToken(createOutsideClaims().claim("scp", "openid plans write " + scope));
    anonymous.withToken(token).sendGet(path).assertError(403, "another operator");

    Path issuersFile = directory.resolve(ApiSecurity.ISSUERS_FILE_NAME);
    Files.writeString(
        issuersFile,
        Files.readString(issuersFile)
            .replace("}", ", \"privileged_scopes\": [\"" + scope + "\"]}"));
    assertThat(
            ApiSecurity.load(server.getSecurityFiles(), "dallas-0")
                .getVerifier(server.getReplica().getConfiguration())
                .verifyToken(token)
                .mayReadAll())
        .isTrue();
  }

  private static JWTClaimsSet.Builder createOutsideClaims() {
    return new JWTClaimsSet.Builder()
        .issuer("outside")
        .audience("skyway-us")
        .subject("acme")
        .claim("scp", List.of("openid", "plans"))
        .expirationTime(Date.from(Instant.now().plusSeconds(600)));
  }

  private static String signOutsideToken(JWTClaimsSet.Builder claims) throws Exception {
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), claims.build());
    token.sign(new RSASSASigner(issuerKey));
    return token.serialize();
  }

  private static TestClient.Reply sendEmptyRequest(TestClient client, Route route)
      throws Exception {
    String path = route.getTemplate().replace("{id}", new PlanId(1, 2, 3).toString());
    return client.sendRequest(
        client.createRequest(path).method(route.getMethod(), HttpRequest.BodyPublishers.noBody()));
  }
}
