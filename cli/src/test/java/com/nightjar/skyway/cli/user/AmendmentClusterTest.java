package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.ClearanceAnswer.Denial;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.grpc.PlanEncoder;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change of a flight is atomic, happens once, and leaves no gap in what the flight holds. */
class AmendmentClusterTest extends AbstractFlightClusterTest {
  @Test
  void resentRequestShiftsOnceAndLoserLearnsCurrentVersion() throws IOException {
    Plan flight = createRoute(40, 1800, 5);
    SkywayClient client = clients.getClient(flight.operator());
    SubmitAnswer first = client.submitPlan(flight);
    Instant now = Instant.ofEpochSecond(client.readServiceTime().getEpochSecond());

    JsonNode shifted =
        postAmendment(client, first.id(), "{'as_of': '%s', 'shift_seconds': 90}".formatted(now));
    SubmitAnswer resent = client.amendPlan(first.id(), AmendRequest.ofShift(now, 90));
    SubmitAnswer loser = client.amendPlan(first.id(), AmendRequest.ofShift(now.plusMillis(1), 90));

    assertThat(shifted.path("id").asText()).isEqualTo(resent.id().toString());
    assertThat(loser.conflict().rule()).isEqualTo(Rule.TARGET_INACTIVE);
    assertThat(loser.current()).isEqualTo(resent.id());
    assertThat(List.of(first, resent, loser))
        .extracting(SubmitAnswer::originalId)
        .containsOnly(first.id());
    assertThat(client.findPlans(flight.operator(), "route"))
        .hasSize(3)
        .extracting(ListedPlan::originalId)
        .containsOnly(first.id());
    Plan saved = client.readPlan(resent.id()).plan();
    assertThat(saved.findFlightWindow())
        .isEqualTo(flight.findFlightWindow().shiftWindow(90 * Window.NANOS_PER_SECOND));
    assertThat(client.checkPlan(saved.withReference("unsaved")).originalId()).isEqualTo(first.id());
    try (GrpcTestClient grpc =
        new GrpcTestClient(cluster, 1, cluster.signToken(flight.operator()))) {
      SkywayProto.AmendRequest.Builder request =
          SkywayProto.AmendRequest.newBuilder().setId(first.id().toString()).setShiftSeconds(90);
      request.getAsOfBuilder().setSeconds(now.getEpochSecond());
      assertThat(
              List.of(
                  grpc.stub.amendPlan(request.build()),
                  grpc.stub.submitPlan(
                      SkywayProto.SubmitRequest.newBuilder()
                          .setPlan(PlanEncoder.encodePlan(saved))
                          .build())))
          .allMatch(verdict -> verdict.getId().equals(resent.id().toString()))
          .allMatch(verdict -> verdict.getOriginalId().equals(first.id().toString()));
    }
  }

  @Test
  void refusesFutureTimeAmbiguousChangeAndOtherOperatorsFlight() throws IOException {
    Plan flight = createRoute(41, -120, 9);
    SkywayClient client = clients.getClient(flight.operator());
    PlanId id = client.submitPlan(flight).id();
    Instant now = client.readServiceTime();

    assertThatThrownBy(() -> client.amendPlan(id, AmendRequest.ofShift(now.plusSeconds(60), 1)))
        .hasMessageContaining("as_of is");
    assertThatThrownBy(() ->
            postAmendment(
                client,
                id,
                "{'as_of': '%1$s', 'shift_seconds': 1, 'release_after': '%1$s'}".formatted(now)))
        .hasMessageContaining("exactly one of");
    try (SkywayClient other = SkywayClient.connect(cluster.createConfig("other", 1))) {
      assertThatThrownBy(() -> other.amendPlan(id, AmendRequest.ofShift(now, -3600)))
          .hasMessageContaining("another operator")
          .hasMessageNotContaining(flight.operator());
    }
    assertThat(
            client
                .amendPlan(id, AmendRequest.ofShift(client.readServiceTime().plusMillis(2500), 1))
                .active())
        .isTrue();
  }

  @Test
  void flightAtLimitOfTriplesShiftsByAnyDuration() {
    assertShiftsAtLimit(
        CellSet.of(createDisk(42, 60).stream().limit(10_000).toArray()), 100, "triples");
  }

  /** It has 625 tiles in 16 periods. */
  @Test
  void flightAtLimitOfIndexEntriesShiftsByAnyDuration() {
    assertShiftsAtLimit(
        CellSet.of(
            IntStream.range(0, 625)
                .mapToLong(index -> Cells.H3.latLngToCell(47, -110 + 0.05 * index, 9))
                .toArray()),
        256,
        "10001 index entries");
  }

  private void assertShiftsAtLimit(CellSet cells, long slotCount, String expectedLimit) {
    Plan survey = createSurvey(42, -600);
    SkywayClient client = clients.getClient(survey.operator());
    long startSeconds = survey.findFlightWindow().getStartSeconds();
    Window window = Window.ofSeconds(startSeconds, startSeconds + slotCount * 60);
    Reservation area = new Reservation(cells, 1, window);
    Reservation excess =
        new Reservation(
            CellSet.of(cells.getCell(0)), 0b10, Window.ofSeconds(startSeconds, startSeconds + 1));
    PlanId id = client.submitPlan(survey.withEffects(List.of(area), List.of(), List.of())).id();

    for (long shiftSeconds : List.of(-90L, 1L, 90L, 2400L, -90L, 90L)) {
      id = client.amendPlan(id, AmendRequest.ofShift(client.readServiceTime(), shiftSeconds)).id();
      window = window.shiftWindow(shiftSeconds * Window.NANOS_PER_SECOND);
      assertThat(client.readPlan(id).active()).isTrue();
      assertThat(Amendment.listRoute(client.readPlan(id).plan()))
          .containsExactly(new Reservation(cells, 1, window));
    }
    PlanId lastId = id;
    assertThatThrownBy(() ->
            client.amendPlan(
                lastId, AmendRequest.ofDiversion(client.readServiceTime(), List.of(area, excess))))
        .hasMessageContaining(expectedLimit)
        .isInstanceOfSatisfying(
            RequestException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  @Test
  void diversionByCoordinatesStartsAboveFreezeOfGroundLayer() throws IOException {
    Plan survey = createSurvey(46, -300);
    SkywayClient client = clients.getClient(survey.operator());
    Reservation hover = new Reservation(createDisk(46, 2), 0b1110, survey.findFlightWindow());
    PlanId id = client.submitPlan(survey.withEffects(List.of(hover), List.of(), List.of())).id();
    client.submitPlan(
        survey
            .withReference("freeze")
            .withEffects(
                List.of(),
                List.of(
                    new Constraint.Freeze(Constraint.Terms.of(hover.window()), hover.cells(), 1)),
                List.of()));
    String line = "{'type': 'LineString', 'coordinates': [[-100, 46], [-100, 46.03]]}";
    String body =
        "{'as_of': '%1$s', 'start': '%1$s', 'altitude_m': 70, 'speed_mps': 15, 'coordinates': %2$s, 'starts_in_air': %3$s}";
    Instant now = client.readServiceTime();

    assertThat(
            postAmendment(client, id, body.formatted(now, line, false))
                .at("/conflict/rule")
                .asText())
        .isEqualTo("freeze");
    assertThat(postAmendment(client, id, body.formatted(now, line, true)).path("status").asText())
        .isEqualTo("admitted");

    CommandResult imported =
        CommandResult.runCommand(
            "import",
            cluster.writeFile(line.replace('\'', '"')),
            "--operator=" + survey.operator(),
            "--start=" + now,
            "--altitude-m=70",
            "--speed-mps=12",
            "--starts-in-air");
    CommandResult result =
        cluster.runAs(
            survey.operator(),
            "amend",
            "--reference=survey",
            "--starts-in-air",
            "--route=" + cluster.writeFile(imported.output()));
    assertThat(result.exitCode()).as("%s, %s", imported, result).isZero();
  }

  /** The time margin puts the first reservation of a route at second 2 into the slot before. */
  @ParameterizedTest
  @CsvSource({"54, 2, 1", "55, 40, 1", "56, 58, 2"})
  void diversionByCoordinatesKeepsPresentRouteUntilItsStart(
      int latitude, int secondInSlot, int expectedSlotCount) throws IOException {
    Plan flight = createRoute(latitude, -120, 12);
    SkywayClient client = clients.getClient(flight.operator());
    PlanId id = client.submitPlan(flight).id();
    long slotSeconds = flight.reservations().get(5).window().getStartSeconds();
    String body =
        """
        {'as_of': '%s', 'start': '%s', 'altitude_m': 100, 'speed_mps': 15, 'starts_in_air': true,
         'coordinates': {'type': 'LineString', 'coordinates': [[-99.95, %d], [-99.95, %<d.03]]}}
        """
            .formatted(
                client.readServiceTime(),
                Instant.ofEpochSecond(slotSeconds + secondInSlot),
                latitude);

    assertThat(postAmendment(client, id, body).path("status").asText()).isEqualTo("admitted");

    assertThat(client.readPlan(client.readPlan(id).current()).plan().reservations())
        .containsAll(flight.reservations().subList(4, 5 + expectedSlotCount))
        .doesNotContainAnyElementsOf(flight.reservations().subList(7, 12));
    assertThatThrownBy(() ->
            postAmendment(client, id, body.replace("'start':", "'time_margin_s': 31, 'start':")))
        .hasMessageContaining("time_margin_s is 31");
  }

  @Test
  void changeDecidedBeforeValidFromCannotFollowClearance() throws Exception {
    Plan flight = createRoute(57, 1800, 5);
    SkywayClient client = clients.getClient(flight.operator());
    PlanId firstId = client.submitPlan(flight).id();
    Instant asOf = client.readServiceTime().minusSeconds(60);
    AmendRequest advance =
        AmendRequest.ofShift(
            asOf, asOf.getEpochSecond() + 80 - flight.findFlightWindow().getStartSeconds());
    PlanId id = client.amendPlan(firstId, advance).id();
    assertThat(client.confirmClearance(id).cleared()).isTrue();

    for (AmendRequest request :
        List.of(
            AmendRequest.ofShift(asOf, 900),
            AmendRequest.ofDiversion(asOf, flight.reservations()))) {
      assertThatThrownBy(() -> client.amendPlan(id, request))
          .hasMessageContaining("may have been cleared");
    }

    assertThat(client.amendPlan(firstId, advance).active()).isTrue();
    Plan edited =
        client.readPlan(id).plan().withEffects(flight.reservations(), List.of(), List.of(id));
    assertThat(client.checkPlan(edited).active()).isTrue();
    assertThat(client.amendPlan(id, AmendRequest.ofRelease(asOf, asOf.plusSeconds(200))).active())
        .isTrue();
  }

  @Test
  void flightOnTheGroundIsNotShiftedOrDivertedPastItsTakeOff() {
    Plan flight = createRoute(59, 600, 20);
    SkywayClient client = clients.getClient(flight.operator());
    PlanId id = client.submitPlan(flight).id();
    Instant now = client.readServiceTime();

    for (Instant asOf : List.of(now, now.minusSeconds(600))) {
      for (AmendRequest request :
          List.of(
              AmendRequest.ofShift(asOf, -900),
              AmendRequest.ofDiversion(asOf, createRoute(59, -300, 20).reservations()))) {
        assertThatThrownBy(() -> client.amendPlan(id, request))
            .hasMessageContaining("which has passed");
      }
    }
    Plan prepared = client.prepareAmendments(id).shiftFlight("route", Duration.ofSeconds(-900));
    assertThatThrownBy(() -> client.checkPlan(prepared)).hasMessageContaining("which has passed");
    assertThatThrownBy(() -> client.submitPlan(prepared)).hasMessageContaining("which has passed");
    assertThat(client.readPlan(id).active()).isTrue();
  }

  @Test
  void lateFlightIsNotClearedByOmittingItsFrozenTakeOff() {
    Plan flight = createRoute(61, -300, 20);
    SkywayClient client = clients.getClient(flight.operator());
    PlanId id = client.submitPlan(flight).id();
    submitFreeze(flight, flight.reservations().getFirst().cells());

    SubmitAnswer delayed = client.amendPlan(id, AmendRequest.ofShift(client.readServiceTime(), 60));

    assertThat(delayed.active()).isTrue();
    assertThat(client.confirmClearance(delayed.id()).denial()).isEqualTo(Denial.TAKE_OFF_PASSED);
    AmendRequest newTakeOff = AmendRequest.ofShift(client.readServiceTime(), 600);
    assertThat(client.amendPlan(delayed.id(), newTakeOff).conflict().rule()).isEqualTo(Rule.FREEZE);
  }

  @Test
  void lateFlightIsClearedOnlyOnceItReservesItsTakeOffAgain() {
    Plan flight = createRoute(62, -300, 20);
    SkywayClient client = clients.getClient(flight.operator());
    PlanId id = client.submitPlan(flight).id();
    assertThat(client.confirmClearance(id).denial()).isEqualTo(Denial.TAKE_OFF_PASSED);

    Instant now = client.readServiceTime();
    long lateSeconds = now.getEpochSecond() - flight.findFlightWindow().getStartSeconds();
    PlanId delayedId = client.amendPlan(id, AmendRequest.ofShift(now, lateSeconds + 20)).id();
    assertThat(client.confirmClearance(delayedId).cleared()).isTrue();

    PlanId laterId =
        client.amendPlan(delayedId, AmendRequest.ofShift(client.readServiceTime(), 600)).id();
    assertThat(client.confirmClearance(laterId).denial()).isEqualTo(Denial.TOO_EARLY);
    assertThat(client.readPlan(laterId).plan().reservations()).hasSize(20);
  }

  @Test
  void exitWithDelayBeyondTimeFlownClearsNoTakeOffUnderFreeze() {
    Plan survey = createSurvey(63, -60);
    SkywayClient client = clients.getClient(survey.operator());
    PlanId id = client.submitPlan(survey).id();
    Reservation area = survey.reservations().getFirst();
    submitFreeze(survey, area.cells());
    Instant now = client.readServiceTime();
    FreezeExit exit =
        new FreezeExit(
            area.cells().getCell(0),
            Long.numberOfTrailingZeros(area.layerMask()),
            now.getEpochSecond() * Window.NANOS_PER_SECOND);
    long lateSeconds = now.getEpochSecond() - area.window().getStartSeconds();
    PlanId shortenedId =
        client.amendPlan(id, AmendRequest.ofRelease(now, now.plusSeconds(120))).id();

    SubmitAnswer delayed =
        client.amendPlan(
            shortenedId,
            new AmendRequest(now, new AmendRequest.Shift(lateSeconds + 20), exit, null));

    assertThat(delayed.active()).isTrue();
    assertThat(client.confirmClearance(delayed.id()).denial()).isEqualTo(Denial.CLOSED);
  }

  /** Freezes {@code cells} from now on, for longer than any delay of {@code flight}. */
  private void submitFreeze(Plan flight, CellSet cells) {
    long nowSeconds = authority.readServiceTime().getEpochSecond();
    Constraint freeze =
        new Constraint.Freeze(Window.ofSeconds(nowSeconds, nowSeconds + 7200), cells);
    Plan closure =
        flight.withReference("freeze").withEffects(List.of(), List.of(freeze), List.of());
    assertThat(clients.submitPlan(closure).active()).isTrue();
  }

  @Test
  void editedPlanCannotCopyAmendmentToBeDelayedInTheAir() {
    Plan flight = createRoute(60, 600, 20);
    SkywayClient client = clients.getClient(flight.operator());
    PlanId firstId = client.submitPlan(flight).id();
    PlanId id = client.amendPlan(firstId, AmendRequest.ofShift(client.readServiceTime(), 60)).id();
    Plan edited =
        client
            .readPlan(id)
            .plan()
            .withEffects(createRoute(60, -120, 20).reservations(), List.of(), List.of(id));

    assertThatThrownBy(() -> client.submitPlan(edited)).hasMessageContaining("omit amendment");
    PlanId editedId =
        client.submitPlan(edited.withOptions(edited.options().withAmendment(null))).id();
    assertThatThrownBy(
            () -> client.amendPlan(editedId, AmendRequest.ofShift(client.readServiceTime(), 900)))
        .hasMessageContaining("divert it instead");
  }

  @Test
  void preemptionWithoutScopeAuthorityNamesThatScope() throws IOException {
    Plan flight = createRoute(58, 1800, 1);
    clients.submitPlan(flight);
    Plan emergency =
        new Plan("medic", "medevac", 1, 60, true, flight.reservations(), List.of(), List.of());

    CommandResult result =
        cluster.runWithToken(
            new TokenSigner(cluster.cluster.getSecurityFiles().getTokenSigningKey())
                .signToken("medic", Set.of(Scope.EMERGENCY), Instant.now().plusSeconds(3600)),
            "submit",
            "--preempt",
            cluster.writePlans(emergency));

    assertThat(result.output()).contains("needs scope authority");
  }

  @Test
  void excludedEmergencyWithdrawsNobody() throws IOException {
    List<Plan> flights = List.of(createRoute(43, 1800, 1), createRoute(44, 1800, 1));
    List<PlanId> ids = flights.stream().map(flight -> clients.submitPlan(flight).id()).toList();
    Plan emergency =
        createObstacle(createSurvey(43, 1800), true)
            .withReference("search")
            .withEffects(
                Stream.of(43, 44)
                    .map(latitude -> createSurvey(latitude, 1740).reservations().getFirst())
                    .toList(),
                List.of(),
                List.of());
    Plan obstacle = createObstacle(createSurvey(44, 1200), true);

    CommandResult result =
        clients
            .createProxy(
                "authority",
                plan -> {
                  if (plan.replaces().containsAll(ids)) {
                    clients.submitPlan(obstacle);
                  }
                })
            .runCommand("submit", "--preempt", cluster.writePlans(emergency));

    assertThat(result.exitCode()).as("%s", result).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(authority.readPlan(authority.computePlanId(obstacle)).active()).isTrue();
    assertThat(ids).allMatch(id -> authority.readPlan(id).active());
  }

  @Test
  void refusesNewPartAndIgnoresStatedStart() {
    Plan flight = createRoute(45, 1800, 1);
    PlanId id = authority.computePlanId(flight);
    Plan linked = flight.withAnnotations(PlanAnnotations.NONE.withFlightParts(List.of(id)));

    assertThatThrownBy(() -> clients.submitPlan(linked))
        .hasMessageContaining("flight_parts is set");
    clients.submitPlan(
        flight.withAnnotations(
            PlanAnnotations.NONE.withFlightStart(0L).withExtendedParts(List.of(id))));

    assertThat(authority.readPlan(id).plan()).isEqualTo(flight);
    assertThat(clients.submitPlan(linked).active()).isTrue();
  }

  @Test
  void twoShiftsOfAirborneFlightEqualTheirSum() throws IOException {
    Plan flight = createRoute(20, -600, 20);
    PlanId id = clients.submitPlan(flight).id();
    Plan expected = authority.prepareAmendments(id).shiftFlight("route", Duration.ofSeconds(480));

    for (int count = 0; count < 2; count++) {
      assertThat(
              cluster
                  .runAs(flight.operator(), "amend", "--reference=route", "--shift-s=240")
                  .exitCode())
          .isZero();
    }

    Window remainder =
        authority
            .getAirspace()
            .alignWindow(
                Window.ofSeconds(
                    authority.readServiceTime().getEpochSecond() + 10,
                    expected.findFlightWindow().getEndSeconds()));
    assertThat(authority.readPlan(authority.readPlan(id).current()).plan().reservations())
        .containsAll(Amendments.clipReservations(expected.reservations(), remainder));
  }

  @Test
  void shiftMovesConstraintsOfFlight() throws IOException {
    Plan route = createRoute(53, 1800, 1);
    Reservation leg = route.reservations().getFirst();
    Plan flight =
        route.withEffects(
            route.reservations(),
            List.of(new Constraint.Freeze(leg.window(), leg.cells())),
            List.of());
    PlanId id = clients.submitPlan(flight).id();

    assertThat(
            cluster
                .runWithToken(
                    clients.signToken(flight.operator()), "amend", id.toString(), "--shift-s=600")
                .exitCode())
        .isZero();

    assertThat(authority.readPlan(readCurrentId(flight)).plan().constraints())
        .extracting(Constraint::window)
        .containsExactly(leg.window().shiftWindow(600 * Window.NANOS_PER_SECOND));
  }

  @Test
  void alternativesOfAirborneFlightKeepItsPresentCells() {
    Plan flight = createRoute(26, -600, 20);
    Reservation hover =
        new Reservation(flight.reservations().getFirst().cells(), 0b100, flight.findFlightWindow());
    PlanId id = clients.submitPlan(flight.withEffects(List.of(hover), List.of(), List.of())).id();
    long nowSeconds = authority.readServiceTime().getEpochSecond();
    Reservation next =
        new Reservation(
            flight.reservations().getLast().cells(),
            0b100,
            Window.ofSeconds(nowSeconds, nowSeconds + 300));
    clients.submitPlan(flight.withEffects(List.of(next), List.of(), List.of()));

    AlternativesAnswer answer =
        clients
            .getClient(flight.operator())
            .findAlternatives(
                flight.withEffects(List.of(next), List.of(), List.of(id)), Duration.ofMinutes(10));

    assertThat(List.of(answer.delay(), answer.layer()))
        .allSatisfy(alternative ->
            assertThat(alternative.plan().reservations())
                .anyMatch(reservation ->
                    reservation.cells().equals(hover.cells())
                        && reservation.layerMask() == hover.layerMask()
                        && reservation.window().getEndSeconds()
                            >= nowSeconds + alternative.delaySeconds()));
  }

  @Test
  void layerAlternativeOfLowFlightKeepsItsTakeOff() {
    Plan flight = createRoute(27, 600, 3);
    SkywayClient client = clients.getClient(flight.operator());
    clients.submitPlan(
        flight.withEffects(flight.reservations().subList(1, 2), List.of(), List.of()));
    assertThat(client.findAlternatives(flight, Duration.ZERO).layer().layerOffset()).isOne();

    clients.submitPlan(
        flight.withEffects(flight.reservations().subList(0, 1), List.of(), List.of()));

    assertThat(client.findAlternatives(flight, Duration.ZERO).layer()).isNull();
  }

  @Test
  void flightThatIsDelayedInTheAirStaysStarted() throws IOException {
    Plan flight = createSurvey(30, -60);
    PlanId id = delayFlight(delayFlight(clients.submitPlan(flight).id()));

    assertWithdrawalRefused(id);
    runAllWithdrawals(authority.readPlan(id).plan());

    assertThat(clients.listActiveIds(flight)).containsExactly(id);
    assertThat(
            cluster.runAs(flight.operator(), "declare", id.toString(), "--at=30,-100").exitCode())
        .isZero();
  }

  @Test
  void flightThatIsDelayedOnTheGroundIsWithdrawn() throws IOException {
    Plan flight = createSurvey(31, 1800);
    delayFlight(clients.submitPlan(flight).id());

    assertThat(
            cluster
                .runAs("authority", "operator", "plans", flight.operator(), "--withdraw")
                .output())
        .startsWith("withdrawn");
  }

  @Test
  void preemptionGivesNoVerdictWhileStartIsUnknown() throws IOException {
    Plan flight = shortenFlight(createSurvey(65, 1800));
    PlanId originalId = clients.submitPlan(flight).id();
    PlanId id = delayFlight(originalId);
    String file = cluster.writePlans(createObstacle(authority.readPlan(id).plan(), true));
    SubmissionProxy proxy =
        new SubmissionProxy(
            authority,
            cluster.cluster.getTopology().nodes().getFirst(),
            _ -> {},
            (target, answer) -> {
              if (target.contains(originalId.toString())) {
                throw SubmissionProxy.createFailure(ErrorCode.UNAVAILABLE);
              }
              return answer;
            });

    CommandResult result = proxy.runCommand("submit", "--preempt", file);

    assertThat(result.exitCode()).as("%s", result).isOne();
    assertThat(result.output()).contains("whether flight " + id + " has started");
    assertThat(cluster.runAs("authority", "submit", "--preempt", file).exitCode()).isZero();
  }

  /** {@code body} has single quotes for double ones. */
  private JsonNode postAmendment(SkywayClient client, PlanId id, String body) {
    return client.callNode(
        cluster.cluster.getTopology().nodes().getFirst(),
        "/v1/plans/" + id + "/amend",
        body.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
        JsonNode.class);
  }
}
