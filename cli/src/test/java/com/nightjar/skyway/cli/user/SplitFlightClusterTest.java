package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AnswerJson;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The submission and the withdrawal of split or amended flights. */
class SplitFlightClusterTest extends AbstractSplitFlightTest {
  @Test
  void refusedRepetitionKeepsWholeFlight() throws IOException {
    List<Plan> parts = createParts(20, -60, 2, true);
    assertThat(runSubmit(parts).exitCode()).isZero();

    CommandResult refusal = cluster.runAs(parts.getFirst().operator(), "submit", writeParts(parts));

    assertThat(refusal.exitCode()).isOne();
    assertThat(clients.listActiveIds(parts.getFirst())).hasSize(2);
  }

  @Test
  void overloadedRepetitionKeepsWholeFlight() throws IOException {
    List<Plan> parts = createParts(21, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();

    assertThat(refusePart(parts, 1, ErrorCode.OVERLOADED).exitCode()).isNotZero();

    assertThat(clients.listActiveIds(parts.getFirst())).hasSize(2);
  }

  @Test
  void excludedExtensionKeepsPartsOfBookedFlight() throws IOException {
    List<Plan> extension = createParts(22, -60, 3, false);
    Plan second = extension.get(1);
    Plan shortSecond =
        second.withEffects(createObstacle(second, false).reservations(), List.of(), List.of());
    assertThat(runSubmit(List.of(extension.getFirst(), shortSecond)).exitCode()).isZero();
    List<PlanId> bookedIds = clients.listActiveIds(second);
    clients.submitPlan(createObstacle(extension.getLast(), false));

    assertThat(runSubmit(extension).exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);

    assertThat(clients.listActiveIds(second)).hasSize(2).isEqualTo(bookedIds);
  }

  @Test
  void excludedExtensionKeepsFlightThatIsItsPrefix() throws IOException {
    List<Plan> extension = createParts(32, -60, 3, false);
    assertThat(runSubmit(extension.subList(0, 2)).exitCode()).isZero();
    clients.submitPlan(createObstacle(extension.getLast(), false));

    assertThat(runSubmit(extension).exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);

    assertThat(clients.listActiveIds(extension.getFirst())).hasSize(2);
  }

  @Test
  void splitEmergencyReplacesMinimalSetOverAllParts() throws IOException {
    List<Plan> parts = createParts(35, 1800, 2, true);
    Reservation first = parts.getFirst().reservations().getFirst();
    Window second = parts.getLast().findFlightWindow();
    PlanId longId =
        fileInFirstCell(first, new Window(first.window().startNanos(), second.endNanos()), false);
    PlanId newerId = fileInFirstCell(first, first.window(), false);
    fileInFirstCell(first, second, true);

    assertThat(
            cluster
                .runWithToken(
                    clients.signToken(parts.getFirst().operator()),
                    "submit",
                    "--preempt",
                    writeParts(parts))
                .exitCode())
        .isZero();

    assertThat(authority.readPlan(longId).active()).isFalse();
    assertThat(authority.readPlan(newerId).active()).isTrue();
    assertThat(clients.listActiveIds(parts.getFirst())).hasSize(2);
  }

  @Test
  void layerAlternativeStaysWithinLimitOfTriples() {
    Reservation full = createParts(36, 1800, 1, false).getFirst().reservations().getFirst();
    Reservation climb =
        new Reservation(
            full.cells(),
            0b11,
            Window.ofSeconds(
                full.window().getStartSeconds(),
                full.window().getEndSeconds() + PART_SECONDS - 60));
    Reservation cruise =
        new Reservation(CellSet.of(Cells.H3.latLngToCell(36.5, -100, 9)), 0b1, full.window());
    Plan flight =
        new Plan(
            "authority",
            "climb",
            4,
            Noise.UNSTATED,
            false,
            List.of(climb, cruise),
            List.of(),
            List.of());
    clients.submitPlan(flight.withEffects(List.of(cruise), List.of(), List.of()));

    assertThat(authority.findAlternatives(flight, Duration.ZERO).layer()).isNull();
  }

  @Test
  void importedPartsAreLinkedWithoutSubmitCommand() throws IOException {
    String area =
        cluster.writeFile(
            "{\"type\":\"Polygon\",\"coordinates\":[[[-100,37],[-99.98,37],[-99.98,37.02],[-100,37.02],[-100,37]]]}");
    CommandResult result =
        CommandResult.runCommand(
            "import",
            area,
            "--operator=acme",
            "--polygons=reservation",
            "--altitude-m=50",
            "--units=2",
            "--start=now",
            "--end=+4h");
    PlanReader reader = new PlanReader(authority.getAirspace().getConfig());
    List<PlanId> ids =
        result.parseLines().stream()
            .map(json -> clients.submitPlan(reader.parsePlan(AnswerJson.formatAnswer(json))).id())
            .toList();

    assertThat(ids).as(result.errors()).hasSizeGreaterThan(1);
    assertWithdrawalRefused(ids.getLast());
  }

  @Test
  void filesFlightWhoseFirstPartHasEnded() throws IOException {
    List<Plan> parts = createParts(38, -1800, 2, false);

    assertThat(runSubmit(parts).exitCode()).isZero();

    assertThat(authority.readPlan(authority.computePlanId(parts.getLast())).active()).isTrue();
  }

  @Test
  void repetitionWithoutPreemptKeepsWholeEmergency() throws IOException {
    List<Plan> parts = createParts(39, -60, 2, true);
    clients.submitPlan(createObstacle(parts.getLast(), false));
    assertThat(
            cluster
                .runWithToken(
                    clients.signToken(parts.getFirst().operator()),
                    "submit",
                    "--preempt",
                    writeParts(parts))
                .exitCode())
        .isZero();

    runSubmit(parts);

    assertThat(clients.listActiveIds(parts.getFirst())).hasSize(2);
  }

  @Test
  void closureKeepsPartThatBecameEmergency() throws IOException {
    List<Plan> parts = createParts(40, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan emergency =
        createParts(40, 1800, 2, true)
            .getLast()
            .withEffects(
                parts.getLast().reservations(),
                List.of(),
                List.of(authority.computePlanId(parts.getLast())));
    PlanId emergencyId = clients.submitPlan(emergency).id();

    assertThat(
            cluster
                .runAs("authority", "close-area", "--withdraw", "--at=40,-100", "--end=+3h")
                .exitCode())
        .isZero();

    assertThat(clients.listActiveIds(emergency)).containsExactly(emergencyId);
  }

  @Test
  void extensionAndSomePartsAreNotBookedAgain() throws IOException {
    List<Plan> parts = createParts(43, 1800, 3, false);

    for (List<Plan> file : List.of(parts.subList(0, 2), parts, parts.subList(1, 3))) {
      assertThat(runSubmit(file).exitCode()).isZero();
    }

    assertThat(clients.listActiveIds(parts.getFirst())).hasSize(3);
  }

  @Test
  void incompleteFlightKeepsPartThatLaterFlightNames() throws IOException {
    List<Plan> parts = createParts(44, -60, 2, false);
    refusePart(parts, 1, ErrorCode.UNAVAILABLE);
    Plan otherEnd =
        parts
            .getLast()
            .withEffects(
                createObstacle(parts.getLast(), false).reservations(), List.of(), List.of());
    FlightParts.linkParts(List.of(parts.getFirst(), otherEnd), authority.getAirspace())
        .forEach(clients::submitPlan);
    cluster.runAs("authority", "close-area", "--at=44,-100", "--end=+3h");

    assertThat(runSubmit(parts).exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);

    assertThat(clients.listActiveIds(otherEnd)).hasSize(2);
  }

  @Test
  void extendedEmergencyWithTargetsIsClearedAndSurvivesRepetition() throws IOException {
    List<Plan> parts = createParts(46, -60, 3, true);
    assertThat(runSubmit(parts.subList(0, 2)).exitCode()).isZero();
    clients.submitPlan(createObstacle(parts.getLast(), false));
    String token = clients.signToken(parts.getFirst().operator());

    for (int run = 0; run < 2; run++) {
      assertThat(cluster.runWithToken(token, "submit", "--preempt", writeParts(parts)).exitCode())
          .isZero();
    }

    assertThat(clients.listActiveIds(parts.getFirst())).hasSize(3);
  }

  @Test
  void runWithoutProgressCancelsIncompleteFlight() throws IOException {
    List<Plan> parts = createParts(23, 1800, 2, false);

    assertThat(refusePart(parts, 1, ErrorCode.OVERLOADED).exitCode())
        .isEqualTo(Output.EXIT_UNDECIDED);
    assertThat(refusePart(parts, 1, ErrorCode.OVERLOADED).exitCode()).isOne();

    assertThat(clients.listActiveIds(parts.getFirst())).isEmpty();
  }

  @Test
  void cancelsIncompleteFlightWithWithdrawnPart() throws IOException {
    List<Plan> parts = createParts(24, 1800, 3, false);
    assertThat(refusePart(parts, 2, ErrorCode.UNAVAILABLE).exitCode())
        .isEqualTo(Output.EXIT_UNDECIDED);
    clients.cancelPlan(clients.listActiveIds(parts.getFirst()).getFirst());

    assertThat(runSubmit(parts).exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);

    assertThat(clients.listActiveIds(parts.getFirst())).isEmpty();
  }

  @Test
  void cancelsPartThatPreemptedInEarlierRun() throws IOException {
    List<Plan> parts = createParts(25, 1800, 2, true);
    clients.submitPlan(createObstacle(shortenPart(parts.getLast()), false));
    clients.submitPlan(createObstacle(parts.getFirst(), false));
    assertThat(refusePart(parts, 1, ErrorCode.UNAVAILABLE, "--preempt").exitCode())
        .isEqualTo(Output.EXIT_UNDECIDED);
    assertThat(clients.listActiveIds(parts.getFirst())).hasSize(1);
    clients.submitPlan(createObstacle(parts.getLast(), true));

    assertThat(
            cluster
                .runWithToken(
                    clients.signToken(parts.getFirst().operator()),
                    "submit",
                    "--preempt",
                    writeParts(parts))
                .output())
        .contains("none of the flight's 2 parts");

    assertThat(clients.listActiveIds(parts.getFirst())).isEmpty();
  }

  @Test
  void nodeSparesLaterPartAndItsAmendment() throws IOException {
    List<Plan> parts = createParts(28, -60, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan last = parts.getLast();
    PlanId id = authority.computePlanId(last);

    assertWithdrawalRefused(id);
    assertWithdrawalRefused(
        clients.submitPlan(last.withEffects(last.reservations(), List.of(), List.of(id))).id());
  }

  @Test
  void flightThatIsDelayedInTheAirStaysStarted() throws IOException {
    Plan flight = createParts(30, -60, 1, false).getFirst();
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
    Plan flight = createParts(31, 1800, 1, false).getFirst();
    delayFlight(clients.submitPlan(flight).id());

    assertThat(
            cluster
                .runAs("authority", "operator", "plans", flight.operator(), "--withdraw")
                .output())
        .startsWith("withdrawn");
  }

  @Test
  void splitEmergencyPreemptsOnlyAfterItsOtherPartsAreAdmitted() throws IOException {
    List<Plan> parts = createParts(60, 1800, 2, true);
    PlanId obstacleId = clients.submitPlan(createObstacle(parts.getFirst(), false)).id();

    CommandResult result =
        clients
            .createProxy(
                parts.getFirst().operator(),
                _ -> clients.submitPlan(createObstacle(parts.getLast(), true)))
            .runCommand("submit", "--preempt", writeParts(parts));

    assertThat(result.exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(authority.readPlan(obstacleId).active()).isTrue();
  }

  @Test
  void splitEmergencyIsCheckedAgainBeforeItsFirstPreemption() throws IOException {
    List<Plan> parts = createParts(64, 1800, 3, true);
    PlanId obstacleId = clients.submitPlan(createObstacle(parts.get(0), false)).id();
    clients.submitPlan(createObstacle(shortenPart(parts.get(1)), false));

    CommandResult result =
        clients
            .createProxy(
                parts.getFirst().operator(),
                _ -> clients.submitPlan(createObstacle(parts.get(1), true)))
            .runCommand("submit", "--preempt", writeParts(parts));

    assertThat(result.exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(authority.readPlan(obstacleId).active()).isTrue();
    assertThat(clients.listActiveIds(parts.getFirst())).isEmpty();
  }

  @Test
  void preemptionGivesNoVerdictWhileStartIsUnknown() throws IOException {
    Plan flight = shortenPart(createParts(65, 1800, 1, false).getFirst());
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawalSeparatesFullPlanFromLaterFlightWithItsReference(boolean hasStarted)
      throws IOException {
    int latitude = hasStarted ? 66 : 67;
    Plan full = createParts(latitude, hasStarted ? -60 : 1800, 1, false).getFirst();
    PlanId fullId = clients.submitPlan(full).id();
    PlanId laterId =
        clients.submitPlan(shortenPart(createParts(latitude, 7200, 1, false).getFirst())).id();

    cluster.runAs(
        "authority",
        "close-area",
        "--withdraw",
        "--at=" + latitude + ",-100",
        hasStarted ? "--end=+3h" : "--end=+1h");

    assertThat(clients.listActiveIds(full)).containsExactly(hasStarted ? fullId : laterId);
  }

  @Test
  void nodeSparesUnlinkedPartsOfStartedFlight() {
    List<PlanId> ids =
        createUnlinkedParts(54, -60).stream().map(part -> clients.submitPlan(part).id()).toList();

    ids.forEach(this::assertWithdrawalRefused);
    assertWithdrawalRefused(delayFlight(ids.getLast()));
  }

  @Test
  void nodeSparesLaterPartOfFlightThatTookOffEarly() throws IOException {
    List<Plan> parts = createParts(61, 600, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();

    clients.submitPlan(
        authority
            .prepareAmendments(authority.computePlanId(parts.getFirst()))
            .shiftFlight("early", Duration.ofMinutes(-11)));

    assertWithdrawalRefused(authority.computePlanId(parts.getLast()));
  }
}
