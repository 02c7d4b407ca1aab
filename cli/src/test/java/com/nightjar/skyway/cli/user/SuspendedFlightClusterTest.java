package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.grpc.PlanEncoder;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A suspended operator can bring a flight in the air to its end, and do nothing else. */
class SuspendedFlightClusterTest extends AbstractFlightClusterTest {
  @Test
  void landsFlightEarlyAndDeclaresOverstay() throws IOException {
    Plan survey = createSurvey(20, -60);
    clients.submitPlan(survey);
    String operator = suspendOperator(survey);

    assertThat(cluster.runAs(operator, "flights").output()).contains("survey");
    CommandResult release =
        cluster.runAs(
            operator, "amend", authority.computePlanId(survey).toString(), "--release-after=+5m");
    CommandResult declaration =
        cluster.runAs(operator, "declare", "--reference=survey", "--at=20,-100");
    CommandResult cancellation =
        cluster.runAs(operator, "cancel", "--reference=survey (contingency)");

    assertThat(List.of(release, declaration, cancellation))
        .allMatch(result -> result.exitCode() == 0);
  }

  @Test
  void addsAirspaceOnlyWithinExit() throws Exception {
    Plan survey = createSurvey(21, -60);
    Reservation area = survey.reservations().getFirst();
    long cell = area.cells().getCell(0);
    Plan flight =
        survey.withEffects(
            List.of(new Reservation(CellSet.of(cell), 1, area.window())), List.of(), List.of());
    PlanId id = clients.submitPlan(flight).id();
    PlanId laterId = clients.submitPlan(shortenFlight(createSurvey(21, 7200))).id();
    SkywayClient client = clients.getClient(suspendOperator(flight));
    Amendments amendments = client.prepareAmendments(id);
    long nowSeconds = client.readServiceTime().getEpochSecond();
    FreezeExit exit = new FreezeExit(cell, 0, nowSeconds * Window.NANOS_PER_SECOND);
    List<Reservation> shortRoute =
        List.of(new Reservation(area.cells(), 1, Window.ofSeconds(nowSeconds, nowSeconds + 300)));
    List<Reservation> longRoute =
        List.of(new Reservation(area.cells(), 1, Window.ofSeconds(nowSeconds, nowSeconds + 900)));

    assertThatThrownBy(
            () -> client.submitPlan(amendments.leaveFreeze("no freeze", exit, shortRoute)))
        .hasMessageContaining("is suspended");
    assertThat(
            cluster
                .runAs(
                    "authority",
                    "close-area",
                    "--at=21,-100",
                    "--radius-m=3000",
                    "--start=" + Instant.ofEpochSecond(nowSeconds),
                    "--end=+1h")
                .exitCode())
        .isZero();
    Reservation distant =
        new Reservation(
            CellSet.of(Cells.H3.latLngToCell(21.3, -100, 9)), 1, shortRoute.getFirst().window());
    assertThat(
            List.of(
                flight.withReference("new"),
                amendments.leaveFreeze("distant", exit, List.of(distant)),
                amendments.shiftFlight("delay", Duration.ofMinutes(5)),
                amendments.replaceReservations("diversion", shortRoute),
                amendments.leaveFreeze("long exit", exit, longRoute),
                Plan.ofCancellation(flight.operator(), "unstarted", List.of(laterId))))
        .allSatisfy(plan ->
            assertThatThrownBy(() -> client.submitPlan(plan)).hasMessageContaining("is suspended"));
    assertThatThrownBy(() -> client.confirmClearance(id)).hasMessageContaining("is suspended");
    try (GrpcTestClient grpc =
        new GrpcTestClient(cluster, 1, cluster.signToken(flight.operator()))) {
      grpc.stub.submitPlan(
          SkywayProto.SubmitRequest.newBuilder()
              .setPlan(PlanEncoder.encodePlan(amendments.leaveFreeze("exit", exit, shortRoute)))
              .build());
    }
    assertThat(authority.readPlan(id).current()).isNotNull();
  }

  @Test
  void exitIgnoresFreezesOfOtherLayersAndDisconnectedAreas() throws Exception {
    Plan survey = createSurvey(22, -60);
    Reservation area = survey.reservations().getFirst();
    long cell = Cells.H3.latLngToCell(22, -100, 9);
    CellSet distantCells = CellSet.of(Cells.H3.latLngToCell(22.3, -100, 9));
    Plan flight =
        survey.withEffects(
            List.of(new Reservation(CellSet.of(cell), 1, area.window())), List.of(), List.of());
    PlanId id = clients.submitPlan(flight).id();
    SkywayClient client = clients.getClient(suspendOperator(flight));
    long nowSeconds = client.readServiceTime().getEpochSecond();
    FreezeExit exit = new FreezeExit(cell, 0, nowSeconds * Window.NANOS_PER_SECOND);
    Window window = Window.ofSeconds(nowSeconds, nowSeconds + 300);
    Amendments amendments = client.prepareAmendments(id);
    Plan nearExit =
        amendments.leaveFreeze("near", exit, List.of(new Reservation(area.cells(), 0b10, window)));
    Plan distantExit =
        amendments.leaveFreeze(
            "distant", exit, List.of(new Reservation(distantCells, 0b10, window)));

    freezeLayers(survey, CellSet.of(cell), 0b1000, window);
    assertThatThrownBy(() -> client.submitPlan(nearExit)).hasMessageContaining("is suspended");

    freezeLayers(survey, CellSet.of(cell), 1, window);
    freezeLayers(survey, distantCells, 1, window);
    assertThatThrownBy(() -> client.submitPlan(distantExit)).hasMessageContaining("is suspended");
    PlanId exitId = client.submitPlan(nearExit).id();
    assertThat(authority.readPlan(id).current()).isEqualTo(exitId);
  }

  private void freezeLayers(Plan survey, CellSet cells, long layerMask, Window window) {
    Constraint freeze = new Constraint.Freeze(Constraint.Terms.of(window), cells, layerMask);
    clients.submitPlan(
        createObstacle(survey, false).withEffects(List.of(), List.of(freeze), List.of()));
  }

  private String suspendOperator(Plan flight) throws IOException {
    assertThat(cluster.runAs("authority", "operator", "suspend", flight.operator()).exitCode())
        .isZero();
    return flight.operator();
  }
}
