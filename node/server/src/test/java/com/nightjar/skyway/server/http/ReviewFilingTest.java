package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.Review;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Submission;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusals, failures and other plans between the steps of a review. */
@Timeout(60)
class ReviewFilingTest {
  private static final Plan REVISION = createFlight("city", "revision", 1);
  private static final Plan OTHER_REVISION = createClosure("other revision", List.of("c0"));

  private TestServer server;
  private TestClient client;
  private SerialReplica replica;
  private PlanId entryId;

  @BeforeEach
  void quarantinePlan() throws Exception {
    List<String> names = IntStream.range(0, 3).mapToObj(index -> "c" + index).toList();
    List<AirspaceConfig.Corridor> corridors =
        names.stream().map(name -> new AirspaceConfig.Corridor(name, CellSet.of())).toList();
    server =
        TestServer.startInsecure(
            new Airspace(
                new AirspaceConfig(
                    9,
                    4,
                    30,
                    60,
                    4,
                    2,
                    List.of(),
                    List.of(new AirspaceConfig.CorridorNetwork("net", corridors)))));
    client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
    replica = server.getReplica();
    SubmitAnswer entry = client.submitPlan(createClosure("entry", names));
    assertThat(entry.status()).isEqualTo(PlanStatus.QUARANTINED);
    entryId = entry.id();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void onlyCancellationOfTheEntryAloneDismissesIt() throws Exception {
    PlanId flightId = client.submitPlan(createFlight("city", "flight", 1)).id();
    client.submitPlan(REVISION.withEffects(REVISION.reservations(), List.of(), List.of(entryId)));
    client.submitPlan(TestServer.createCancellation("city", entryId, flightId));
    assertEntryIsOpen();

    client.submitPlan(TestServer.createCancellation("city", entryId));

    assertThat(listQueue()).isEmpty();
  }

  @Test
  void refusedRevisionSavesNothing() throws Exception {
    replica.interceptSubmissions(submission -> {
      if (submission.flightWindow() != null) {
        throw new RequestException(ErrorCode.OVERLOADED, "quota");
      }
    });

    assertThat(sendRevision(REVISION).getStatus()).isEqualTo(429);

    assertThat(listReferences()).containsExactly("entry");
    assertRevisedAs(OTHER_REVISION);
  }

  @Test
  void revisionThatIsExcludedAfterItsCheckKeepsTheEntry() throws Exception {
    replica.saveBeforeNextSubmission(createFlight("bolt", "rival", 4));

    assertThat(sendRevision(REVISION).getStatus()).isEqualTo(400);

    assertEntryIsOpen();
    assertThat(sendRevision(REVISION).getStatus()).isEqualTo(400);
    assertRevisedAs(OTHER_REVISION);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60})
  void sameRequestCompletesInterruptedReview(long delaySeconds) throws Exception {
    interruptRevision(ErrorCode.UNAVAILABLE);
    replica.advancePositions(delaySeconds);

    assertEntryIsOpen();
    assertRevisedAs(REVISION);
  }

  @Test
  void lateAttemptOfInterruptedReviewDoesNotBookBesideItsSuccessor() throws Exception {
    Submission attempt = interruptRevision(ErrorCode.OUTCOME_UNKNOWN);
    replica.advancePositions(60);
    assertRevisedAs(OTHER_REVISION);

    replica.saveSubmission(attempt);

    assertThat(listReferences())
        .contains(OTHER_REVISION.reference())
        .doesNotContain(REVISION.reference());
  }

  @Test
  void recordWithinAnotherReviewsLeaseIsVoid() throws Exception {
    Submission attempt = interruptRevision(ErrorCode.OUTCOME_UNKNOWN);
    client.submitPlan(TestServer.createCancellation("city", entryId));

    replica.saveSubmission(attempt);

    assertThat(sendRevision(OTHER_REVISION).getStatus()).isEqualTo(400);
    assertRevisedAs(REVISION);
  }

  @Test
  void revisionWithNoiseAboveDefaultIsAnotherReview() throws Exception {
    assertRevisedAs(createRevision(Noise.UNSTATED));

    assertThat(sendRevision(createRevision(80)).getStatus()).isEqualTo(400);

    assertRevisedAs(createRevision(70));
    assertThat(listReferences()).containsOnlyOnce("revision");
  }

  /** Fails the submission that follows the review's record, and returns it. */
  private Submission interruptRevision(ErrorCode code) throws Exception {
    AtomicBoolean hasRecord = new AtomicBoolean();
    AtomicReference<Submission> attempt = new AtomicReference<>();
    replica.interceptSubmissions(submission -> {
      if (hasRecord.getAndSet(!submission.replaces().isEmpty())) {
        attempt.set(submission);
        throw new RequestException(code, "interrupted");
      }
    });
    assertThat(sendRevision(REVISION).getStatus()).isEqualTo(504);
    replica.interceptSubmissions(_ -> {});
    return attempt.get();
  }

  private void assertRevisedAs(Plan revision) throws Exception {
    ReviewAnswer answer = sendRevision(revision).parseSuccess(ReviewAnswer.class);
    assertThat(answer.revision().active()).isTrue();
    assertThat(answer.review().revision()).isEqualTo(answer.revision().id());
    assertThat(readReview()).isEqualTo(answer.review());
    assertThat(listQueue()).isEmpty();
    assertThat(sendRevision(revision).parseSuccess(ReviewAnswer.class).review())
        .isEqualTo(answer.review());
  }

  private void assertEntryIsOpen() throws Exception {
    assertThat(listQueue()).extracting(ListedPlan::id).containsExactly(entryId);
    assertThat(readReview()).isNull();
  }

  private Review readReview() throws Exception {
    return client.sendGet("/v1/plans/" + entryId).parseSuccess(PlanAnswer.class).review();
  }

  private List<ListedPlan> listQueue() throws Exception {
    return client.sendGet("/v1/quarantine").parseSuccess(ListingAnswer.class).plans();
  }

  private List<String> listReferences() throws Exception {
    return client.sendGet("/v1/plans").parseSuccess(ListingAnswer.class).plans().stream()
        .map(ListedPlan::reference)
        .toList();
  }

  private TestClient.Reply sendRevision(Plan revision) throws Exception {
    return client.sendPost(
        "/v1/plans/" + entryId + "/review",
        ResponseJson.formatResponse(Map.of("action", "revise", "plan", revision)));
  }

  private static Plan createRevision(int noiseDb) {
    return new Plan(
        "city", "revision", 1, noiseDb, false, REVISION.reservations(), List.of(), List.of());
  }

  private static Plan createClosure(String reference, List<String> corridors) {
    return createFlight("city", reference, 1)
        .withEffects(
            List.of(),
            List.of(new Constraint.CorridorConstraint(TestServer.WINDOW, true, corridors, 1)),
            List.of());
  }
}
