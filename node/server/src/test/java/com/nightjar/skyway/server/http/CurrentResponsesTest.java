package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer that later plans can change comes from current state, or is 503. */
@Timeout(120)
final class CurrentResponsesTest {
  private static final Plan FLIGHT = TestServer.createFlight("acme", "a", 1);

  private TestServer server;
  private TestClient client;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startInsecure();
    client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void namesNoCurrentAmendmentWithoutMajority() throws Exception {
    PlanId id = client.submitPlan(FLIGHT).id();
    PlanId amendment = client.submitPlan(createAmendment(id)).id();
    server.getReplica().loseMajority();

    client.sendGet("/v1/plans/" + id).assertError(503, "majority");
    SubmitAnswer resend = client.submitPlan(FLIGHT);
    assertThat(resend.active()).isFalse();
    assertThat(resend.replacedBy()).isEqualTo(amendment);
    assertThat(resend.current()).isEqualTo(PlanId.REDACTED);
    assertThat(
            client
                .sendGet("/v1/plans/" + id + "?consistency=local")
                .parseSuccess(PlanAnswer.class)
                .current())
        .isEqualTo(amendment);
  }

  @Test
  void coversPendingPlanWithSessionOfItsRead() throws Exception {
    PlanId id =
        PlanCodec.encodePlan(TestServer.createFlight("acme", "b", 1), TestServer.AIRSPACE).id();
    long position = Positions.parsePosition("session", client.submitPlan(FLIGHT).session()) + 1000;
    server.getReplica().addPendingPlan(id, position);

    var response = client.sendGet("/v1/plans/" + id).response();
    assertThat(response.statusCode()).isEqualTo(202);
    assertThat(response.body()).contains("\"session\":\"" + Positions.formatPosition(position));
  }

  @Test
  void keepsLatestConsistencyForPlanThatIsNotStored() throws Exception {
    PlanId id = PlanCodec.encodePlan(FLIGHT, TestServer.AIRSPACE).id();
    List<ReadBound.Mode> modes = new CopyOnWriteArrayList<>();
    server
        .getReplica()
        .interceptQueries((query, bound) -> {
          if (query instanceof Query.PlanById) {
            modes.add(bound.mode());
          }
        });

    assertThat(client.sendGet("/v1/plans/" + id + "?consistency=latest").getStatus())
        .isEqualTo(404);

    assertThat(modes).containsOnly(ReadBound.Mode.LATEST);
  }

  @Test
  void readsCurrentAmendmentAtSession() throws Exception {
    PlanId id = client.submitPlan(FLIGHT).id();
    String session = client.submitPlan(createAmendment(id)).session();

    client
        .withHeader("Skyway-Session", session)
        .sendGet("/v1/plans/" + id)
        .parseSuccess(PlanAnswer.class);

    assertThat(server.getReplica().getLastSession())
        .isGreaterThanOrEqualTo(Positions.parsePosition("session", session));
  }

  @Test
  void findsCurrentAmendmentOfLongChain() throws Exception {
    PlanId id = client.submitPlan(FLIGHT).id();
    PlanId current = id;
    for (int count = 0; count < 1100; count++) {
      server.getReplica().savePlan(createAmendment(current));
      current = PlanCodec.encodePlan(createAmendment(current), TestServer.AIRSPACE).id();
    }

    assertThat(client.sendGet("/v1/plans/" + id).parseSuccess(PlanAnswer.class).current())
        .isEqualTo(current);
  }

  @ParameterizedTest
  @ValueSource(strings = {"order", "certificate"})
  void reportsNoUnknownPlanWithoutMajority(String analysis) throws Exception {
    server.getReplica().loseMajority();

    client
        .sendGet(
            "/v1/plans/%s/%s"
                .formatted(PlanCodec.encodePlan(FLIGHT, TestServer.AIRSPACE).id(), analysis))
        .assertError(503, "majority");
  }

  @Test
  void confirmsEndOfFlightWithMajority() throws Exception {
    Window past = TestServer.WINDOW.shiftWindow(-1800 * Window.NANOS_PER_SECOND);
    PlanId id =
        client
            .submitPlan(
                FLIGHT.withEffects(
                    List.of(new Reservation(CellSet.of(TestServer.CELL), 1, past)),
                    List.of(),
                    List.of()))
            .id();
    server.getReplica().loseMajority();

    client.sendGet("/v1/plans/" + id + "/clearance").assertError(503, "majority");
  }

  @Test
  void listsNoViolationsWithoutMajority() throws Exception {
    RuleEdit edit = new RuleEdit(1L, List.of(), CellSet.of(), List.of(), List.of(), null);
    server.getReplica().loseMajority();

    client
        .sendPost(
            "/v1/configuration/violations",
            new ConfigurationChange(0, edit).toPlan("authority", "capacity"))
        .assertError(503, "majority");
  }

  @Test
  void reportsNoLackOfAlternativesWithoutMajority() throws Exception {
    server.getReplica().loseMajority();

    client
        .sendPost("/v1/plans/alternatives", TestServer.createFlight("acme", "a", 5))
        .assertError(503, "majority");
  }

  private static Plan createAmendment(PlanId target) {
    return FLIGHT.withEffects(FLIGHT.reservations(), List.of(), List.of(target));
  }
}
