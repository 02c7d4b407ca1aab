package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.replica.Submission;
import java.net.http.HttpClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class SilentAmendmentTest {
  @Test
  void onlyAmendmentsOfSilentFlightFitFullNoiseCap() throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      TestClient client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
      Plan flight =
          createFlight("a", Noise.UNSTATED, List.of())
              .withOptions(new Plan.Options(RuleVersion.V1, null, null, false));
      EncodedPlan encoded = PlanCodec.encodeSavedPlan(flight, TestServer.AIRSPACE);
      server
          .getReplica()
          .saveSubmission(Submission.create(flight, encoded, TestServer.AIRSPACE, 0, 1, true));
      Constraint cap =
          new Constraint.NoiseCap(
              new Constraint.Terms(TestServer.WINDOW, null, ""), CellSet.of(TestServer.CELL), 60);
      client.submitPlan(
          createFlight("cap", 60, List.of())
              .withEffects(flight.reservations(), List.of(cap), List.of()));

      SubmitAnswer first = client.submitPlan(createFlight("b", 0, List.of(encoded.id())));
      SubmitAnswer second = client.submitPlan(createFlight("c", 0, List.of(first.id())));
      SubmitAnswer stated =
          client.submitPlan(
              createFlight("d", 0, List.of())
                  .withAnnotations(PlanAnnotations.NONE.withSilence(true)));

      assertThat(List.of(first, second, stated))
          .extracting(SubmitAnswer::status)
          .containsExactly(PlanStatus.ADMITTED, PlanStatus.ADMITTED, PlanStatus.EXCLUDED);
      assertThat(
              client
                  .sendGet("/v1/plans/" + second.id())
                  .parseSuccess(PlanAnswer.class)
                  .plan()
                  .getCountedNoiseDb(TestServer.AIRSPACE))
          .isEqualTo(Noise.SILENT);
    }
  }

  private static Plan createFlight(String reference, int noiseDb, List<PlanId> targets) {
    return new Plan(
        "acme",
        reference,
        1,
        noiseDb,
        false,
        TestServer.createFlight("acme", reference, 1).reservations(),
        List.of(),
        targets);
  }
}
