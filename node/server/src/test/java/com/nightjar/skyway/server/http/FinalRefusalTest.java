package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.TimeAgreement;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A final refusal comes from current state and from the right time, or is 503. */
@Timeout(60)
final class FinalRefusalTest {
  private static final Plan FLIGHT = TestServer.createFlight("acme", "a", 1);

  @TempDir private Path directory;
  private TestServer server;
  private TestClient anonymous;
  private TestClient acme;
  private TestClient admin;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startSecure(directory);
    anonymous = TestClient.connect(server, HttpClient.Version.HTTP_2);
    acme = anonymous.withToken(server.signToken("acme", Scope.PLANS));
    admin = anonymous.withToken(server.signToken("admin", Scope.values()));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void answersChangeOfClosuresOnlyAtItsPosition() throws Exception {
    PlanId target = acme.submitPlan(FLIGHT).id();
    long leadSeconds =
        1
            + TimeUnit.MICROSECONDS.toSeconds(
                server.getReplica().getServiceMicros()
                    - Positions.getMicros(server.getReplica().getLastSession()));
    server.getReplica().advancePositions(leadSeconds + 1);
    long startNanos = System.nanoTime();

    admin.submitPlan(
        Plan.ofConstraints("admin", "withdrawal", List.of())
            .withEffects(List.of(), List.of(), List.of(target)));

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(900));
  }

  @Test
  void refusesSuspendedOperatorFinallyOnlyWithMajority() throws Exception {
    changeAccess(true, null);
    acme.sendPost("/v1/plans", FLIGHT).assertError(403, "suspended");

    server.getReplica().loseMajority();

    acme.sendPost("/v1/plans", FLIGHT).assertError(503, "suspended");
    acme.sendGet("/v1/status").assertError(503, "suspended");
  }

  @Test
  void refusesUnknownKeyFinallyOnlyWithMajority(@TempDir Path otherDirectory) throws Exception {
    SecurityFiles files = new SecurityFiles(otherDirectory);
    TokenKeys.generateKeys(files);
    TestClient client =
        anonymous.withToken(
            new TokenSigner(files.getTokenSigningKey())
                .signToken("acme", Set.of(Scope.PLANS), Instant.now().plusSeconds(600)));
    client.sendGet("/v1/state").assertError(401, "token");

    server.getReplica().loseMajority();

    client.sendGet("/v1/state").assertError(503, "token");
  }

  @Test
  void refusesUnknownCorridorAndVersionFinallyOnlyAtSession() throws Exception {
    Plan closure =
        TestServer.createFlight("admin", "works", 1)
            .withEffects(
                List.of(),
                List.of(
                    new Constraint.CorridorConstraint(TestServer.WINDOW, true, List.of("new"), 1)),
                List.of());
    admin.sendPost("/v1/plans", closure).assertError(400, "new");
    String session = Positions.formatPosition(server.getReplica().getSettledPosition() + 1);
    admin
        .withHeader("Skyway-Session", session)
        .sendPost("/v1/plans", closure)
        .assertError(503, "new");

    server.getReplica().loseMajority();

    admin.sendPost("/v1/plans", closure).assertError(503, "new");
    admin.sendGet("/v1/airspace?version=1").assertError(503, "version");
  }

  @Test
  void refusesWithoutMajorityWhatNoStateCanMakeValid() throws Exception {
    server.getReplica().loseMajority();

    anonymous.sendGet("/v1/state").assertError(401, "Authorization");
    anonymous.withToken("bnVsbA.e30.AAAA").sendGet("/v1/state").assertError(401, "token");
    acme.sendPost("/v1/plans", new byte[] {'{'}).assertError(400, "JSON");
    acme.sendPost("/v1/plans", TestServer.createFlight("acme", "", 1))
        .assertError(400, "reference");
    acme.sendPost("/v1/plans", TestServer.createFlight("bolt", "a", 1)).assertError(403, "subject");
  }

  @Test
  void judgesExpiryByConfirmedServiceTime() throws Exception {
    TestClient expiredByWallClock = createClient(Instant.now().minusSeconds(7200));
    server.getReplica().setTimeAgreement(TimeAgreement.CONFIRMED);
    server.getReplica().setServiceSeconds(Instant.now().getEpochSecond() - 7000);
    assertThat(expiredByWallClock.sendGet("/v1/state").getStatus()).isEqualTo(200);

    server.getReplica().setServiceSeconds(Instant.now().getEpochSecond() + 7000);
    acme.sendGet("/v1/state").assertError(401, "expired");

    server.getReplica().setTimeAgreement(TimeAgreement.DISPUTED);
    assertThat(acme.sendGet("/v1/state").getStatus()).isEqualTo(200);
    expiredByWallClock.sendGet("/v1/state").assertError(503, "clocks");
  }

  @Test
  void ignoresWallClockBehindServiceTimeThatIsDisputedAsEarly() throws Exception {
    server.getReplica().setTimeAgreement(TimeAgreement.DISPUTED_AS_EARLY);
    server.getReplica().setServiceSeconds(Instant.now().getEpochSecond() - 7000);
    assertThat(acme.sendGet("/v1/state").getStatus()).isEqualTo(200);

    server.getReplica().setServiceSeconds(Instant.now().getEpochSecond() + 7000);
    acme.sendGet("/v1/state").assertError(503, "clocks");
  }

  @Test
  void refusesNoWindowFinallyByDisputedServiceTime() throws Exception {
    server.getReplica().setFailure(RequestException.createInvalid("the window is too old"));
    acme.sendPost("/v1/plans", FLIGHT).assertError(400, "window");

    server.getReplica().setTimeAgreement(TimeAgreement.DISPUTED);

    acme.sendPost("/v1/plans", FLIGHT).assertError(503, "clocks");
  }

  @Test
  void revokesTokenOfFastClock() throws Exception {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    server.getReplica().setTimeAgreement(TimeAgreement.CONFIRMED);
    server.getReplica().setServiceSeconds(now.getEpochSecond());
    TestClient used = createClient(now.plusSeconds(3));
    TestClient unused = createClient(now.plusSeconds(300));
    assertThat(used.sendGet("/v1/state").getStatus()).isEqualTo(200);

    changeAccess(false, now.plusSeconds(1));

    for (long elapsedSeconds : new long[] {1, 400}) {
      server.getReplica().setServiceSeconds(now.getEpochSecond() + elapsedSeconds);
      used.sendGet("/v1/state").assertError(401, "revoked");
      unused.sendGet("/v1/state").assertError(401, "revoked");
    }
    assertThat(createClient(now.plusSeconds(402)).sendGet("/v1/state").getStatus()).isEqualTo(200);
  }

  @Test
  void refusesForeignOriginWithoutFetchSite() throws Exception {
    acme.withHeader("Origin", "https://other.example")
        .sendPost("/v1/plans", FLIGHT)
        .assertError(403, "Origin");
    acme.withHeader("Origin", "null").sendPost("/v1/plans", FLIGHT).assertError(403, "Origin");
    acme.withHeader("Origin", "https://" + TestServer.HOST + ":" + server.getNode().apiPort())
        .submitPlan(FLIGHT);
  }

  @Test
  void keepsRefusalDespiteUnrelatedChange() throws Exception {
    server
        .getReplica()
        .saveBeforeNextSubmission(
            new ConfigurationChange(
                    0, OperatorSettings.createDefault("bolt").withAccess(true, null))
                .toPlan("admin", "access"));

    acme.sendPost("/v1/plans", TestServer.createCancellation("acme", new PlanId(1, 2, 3)))
        .assertError(404, "target");
  }

  @Test
  void authorizesPlanAgainAfterConcurrentChangeOfAccess() throws Exception {
    Plan revocation =
        new ConfigurationChange(
                0, OperatorSettings.createDefault("acme").withAccess(false, Instant.EPOCH))
            .toPlan("admin", "access");
    server
        .getReplica()
        .interceptSubmissions(submission -> {
          if (submission.authorizedVersion() == 0) {
            server.getReplica().savePlan(revocation);
            throw new RequestException(ErrorCode.UNAVAILABLE, "the access has changed");
          }
        });

    assertThat(acme.submitPlan(FLIGHT).status()).isEqualTo(PlanStatus.ADMITTED);
  }

  @Test
  void awaitsTheChangeOfAccessThatTheHomeNodeHasAppliedFirst() throws Exception {
    Plan revocation =
        new ConfigurationChange(
                0, OperatorSettings.createDefault("acme").withAccess(false, Instant.EPOCH))
            .toPlan("admin", "access");
    server
        .getReplica()
        .interceptSubmissions(submission -> {
          if (submission.authorizedVersion() == 0) {
            CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
                .execute(() -> server.getReplica().savePlan(revocation));
            throw Submission.createOutdatedError(0);
          }
        });

    assertThat(acme.submitPlan(FLIGHT).status()).isEqualTo(PlanStatus.ADMITTED);
  }

  private TestClient createClient(Instant issueTime) throws Exception {
    return anonymous.withToken(
        new TokenSigner(server.getSecurityFiles().getTokenSigningKey())
            .signToken("acme", Set.of(Scope.PLANS), issueTime, issueTime.plusSeconds(3600)));
  }

  private void changeAccess(boolean isSuspended, Instant revocationTime) throws Exception {
    OperatorSettings settings =
        OperatorSettings.createDefault("acme").withAccess(isSuspended, revocationTime);
    admin.submitPlan(new ConfigurationChange(0, settings).toPlan("admin", "access"));
  }
}
