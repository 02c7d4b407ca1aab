package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.AnswerJson;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flights of several plans: split or amended. Each test has its own latitude and operator. */
@Timeout(180)
class SplitFlightClusterTest {
  /** A part reserves 4 layers of this many cells for 25 slots, which is the limit of triples. */
  private static final int CELL_COUNT = 100;

  private static final int PART_SECONDS = 25 * 60;

  private static SecureCluster cluster;
  private static OperatorClients clients;
  private static SkywayClient authority;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 1);
    clients = new OperatorClients(cluster);
    authority = clients.getClient("authority");
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    clients.close();
    cluster.nodes.stopAllNodes();
  }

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
  void clearanceCoversLaterParts() throws IOException {
    List<Plan> parts = createParts(33, 1800, 2, false);
    PlanId firstId = authority.computePlanId(parts.getFirst());
    assertThat(refusePart(parts, 1, ErrorCode.UNAVAILABLE).exitCode())
        .isEqualTo(Output.EXIT_UNDECIDED);
    assertThat(authority.confirmClearance(firstId).denial())
        .isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);
    assertThat(runSubmit(parts).exitCode()).isZero();
    PlanId lastId = delayFlight(authority.computePlanId(parts.getLast()));
    assertThat(authority.confirmClearance(firstId).cleared()).isTrue();

    assertThat(
            cluster
                .runAs("authority", "close-area", "--at=33,-100", "--start=+70m", "--end=+3h")
                .exitCode())
        .isZero();
    assertThat(authority.confirmClearance(firstId).closed()).isNotEmpty();

    clients.cancelPlan(lastId);
    assertThat(authority.confirmClearance(delayFlight(firstId)).denial())
        .isEqualTo(ClearanceAnswer.Denial.REPLACED);
  }

  @Test
  void flightThatItsOperatorShortenedIsCleared() throws IOException {
    List<Plan> parts = createParts(34, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    List<PlanId> ids = clients.listActiveIds(parts.getFirst());

    assertThat(
            cluster
                .runAs(parts.getFirst().operator(), "cancel", ids.getLast().toString())
                .exitCode())
        .isZero();

    assertThat(authority.confirmClearance(ids.getFirst()).cleared()).isTrue();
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
    assertThat(clients.listActiveIds(parts.getFirst()))
        .hasSize(2)
        .allMatch(id -> authority.confirmClearance(id).cleared());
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

    assertThat(authority.confirmClearance(authority.computePlanId(parts.getLast())).cleared())
        .isTrue();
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
  void withdrawalsSpareFlightThatTookOffEarlyUnderAnotherReference() throws IOException {
    List<Plan> parts = createParts(41, 600, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    clients.submitPlan(
        authority
            .prepareAmendments(authority.computePlanId(parts.getFirst()))
            .shiftFlight("early", Duration.ofMinutes(-11)));

    runAllWithdrawals(parts.getLast());
  }

  @Test
  void withdrawalsSpareBothContinuationsOfUnlinkedFlight() throws IOException {
    List<Plan> parts = createParts(42, -60, 2, false);
    Plan last = parts.getLast();
    long startSeconds = last.findFlightWindow().getStartSeconds();
    Plan shortLast =
        last.withEffects(
            Amendments.clipReservations(
                last.reservations(), Window.ofSeconds(startSeconds, startSeconds + 60)),
            List.of(),
            List.of());
    List.of(parts.getFirst(), shortLast, last).forEach(clients::submitPlan);

    runAllWithdrawals(last);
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
  void clearanceFindsPartsOfEditedPlan() {
    List<Plan> parts =
        FlightParts.linkParts(createParts(45, 1800, 2, false), authority.getAirspace());
    PlanId earlier = clients.submitPlan(createParts(45, 600, 1, false).getFirst()).id();
    Plan first = parts.getFirst();

    PlanId id =
        clients
            .submitPlan(first.withEffects(first.reservations(), List.of(), List.of(earlier)))
            .id();
    assertThat(authority.confirmClearance(id).denial())
        .isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);

    clients.submitPlan(parts.getLast());

    assertThat(authority.confirmClearance(id).cleared()).isTrue();
  }

  @Test
  void partIsNotClearedWithoutFirstPartThatHasNotEnded() {
    Plan last =
        FlightParts.linkParts(createParts(57, -60, 2, false), authority.getAirspace()).getLast();
    clients.submitPlan(last);

    assertThat(findDenial(last)).isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);
  }

  @Test
  void clearanceCoversPartsOfExtension() throws IOException {
    List<Plan> parts = createParts(47, 1800, 3, false);
    assertThat(runSubmit(parts.subList(0, 2)).exitCode()).isZero();
    assertThat(runSubmit(parts).exitCode()).isZero();
    assertThat(findDenial(parts.getFirst())).isNull();

    freezeLastSlot(parts.getLast());

    assertThat(findDenial(parts.getFirst())).isEqualTo(ClearanceAnswer.Denial.CLOSED);
  }

  @Test
  void clearanceCoversPartsOfReroute() throws IOException {
    List<Plan> oldParts = createParts(48, 1800, 2, false);
    assertThat(runSubmit(oldParts).exitCode()).isZero();
    List<Plan> parts =
        new ArrayList<>(
            FlightParts.linkParts(createParts(48, 2400, 3, false), authority.getAirspace()));
    for (int index = 0; index < oldParts.size(); index++) {
      Plan part = parts.get(index);
      parts.set(
          index,
          part.withEffects(
              part.reservations(),
              List.of(),
              List.of(authority.computePlanId(oldParts.get(index)))));
    }
    assertThat(runSubmit(parts).exitCode()).isZero();
    assertThat(parts).allMatch(part -> findDenial(part) == null);

    freezeLastSlot(parts.get(1));

    assertThat(parts).allMatch(part -> findDenial(part) == ClearanceAnswer.Denial.CLOSED);
  }

  @Test
  void clearanceCoversUnlinkedPartsAndNoOtherFlightWithTheirReference() {
    List<Plan> parts = createUnlinkedParts(49, 1800);
    List<Plan> laterFlight = createUnlinkedParts(49, 86_400);
    Stream.concat(parts.stream(), laterFlight.stream()).forEach(clients::submitPlan);
    assertThat(parts).allMatch(part -> findDenial(part) == null);

    freezeLastSlot(parts.get(1));

    assertThat(parts).allMatch(part -> findDenial(part) == ClearanceAnswer.Denial.CLOSED);
    assertThat(laterFlight).allMatch(part -> findDenial(part) == null);
    clients.cancelPlan(authority.computePlanId(laterFlight.getLast()));
    assertThat(findDenial(laterFlight.getFirst())).isEqualTo(ClearanceAnswer.Denial.REPLACED);
  }

  @Test
  void unlinkedFlightWithExcludedPartIsNotCleared() {
    List<Plan> parts = createUnlinkedParts(50, 1800);
    clients.submitPlan(createObstacle(parts.getLast(), false));
    parts.forEach(clients.getClient(parts.getFirst().operator())::submitPlan);

    assertThat(findDenial(parts.getFirst())).isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharedPartIsClearedOnceAnotherRouteIsWhole(boolean isWithdrawn) throws IOException {
    List<Plan> parts = createParts(isWithdrawn ? 51 : 52, 1800, 2, false);
    if (isWithdrawn) {
      runSubmit(parts);
      clients.cancelPlan(authority.computePlanId(parts.getLast()));
    } else {
      refusePart(parts, 1, ErrorCode.UNAVAILABLE);
    }
    assertThat(findDenial(parts.getFirst())).isNotNull();

    assertThat(runSubmit(List.of(parts.getFirst(), shortenPart(parts.getLast()))).exitCode())
        .isZero();

    assertThat(findDenial(parts.getFirst())).isNull();
  }

  @Test
  void clearanceOfAmendmentWithoutLinksCoversOtherParts() throws IOException {
    List<Plan> parts = createParts(53, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan first = parts.getFirst();
    Plan amendment =
        first.withEffects(
            shortenPart(first).reservations(), List.of(), List.of(authority.computePlanId(first)));
    clients.submitPlan(amendment);

    freezeLastSlot(parts.getLast());

    assertThat(findDenial(amendment)).isEqualTo(ClearanceAnswer.Denial.CLOSED);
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

    assertThat(clients.listActiveIds(parts.getFirst()))
        .hasSize(3)
        .allMatch(id -> authority.confirmClearance(id).cleared());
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

  /** Parts that were filed one by one do not state the flight's start, like those of 0.2.0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawalsSpareLaterPartsOfStartedFlight(boolean isFiledOneByOne) throws IOException {
    List<Plan> parts = createParts(isFiledOneByOne ? 26 : 27, -60, 2, false);
    if (isFiledOneByOne) {
      parts.reversed().forEach(clients::submitPlan);
    } else {
      assertThat(runSubmit(parts).exitCode()).isZero();
    }

    runAllWithdrawals(parts.getLast());

    assertThat(clients.listActiveIds(parts.getFirst())).hasSize(2);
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
  void closureWithdrawsAllPartsOfUnstartedFlight() throws IOException {
    List<Plan> parts = createParts(29, 1800, 3, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan first = parts.getFirst();
    PlanId namesake =
        clients
            .submitPlan(
                SecureCluster.createFlight(first.operator(), first.reference(), 29.5, 1, false))
            .id();

    assertThat(
            cluster
                .runAs("authority", "close-area", "--withdraw", "--at=29,-100", "--end=+40m")
                .exitCode())
        .isZero();

    assertThat(clients.listActiveIds(first)).containsExactly(namesake);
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

  private static PlanId fileInFirstCell(Reservation area, Window window, boolean isEmergency) {
    Reservation reservation = new Reservation(CellSet.of(area.cells().getCell(0)), 1, window);
    return clients
        .submitPlan(
            new Plan(
                "acme",
                "order",
                2,
                Noise.UNSTATED,
                isEmergency,
                List.of(reservation),
                List.of(),
                List.of()))
        .id();
  }

  private static PlanId delayFlight(PlanId id) {
    return clients
        .submitPlan(authority.prepareAmendments(id).shiftFlight("survey", Duration.ofMinutes(5)))
        .id();
  }

  private static void assertWithdrawalRefused(PlanId id) {
    assertThatThrownBy(() ->
            clients.submitPlan(
                CancelCommand.createCancellation("authority", "withdrawal", List.of(id))
                    .withOptions(new Plan.Options(RuleVersion.CURRENT, null, null, true))))
        .hasMessageContaining("which started");
  }

  private static void runAllWithdrawals(Plan part) throws IOException {
    Plan emergency = createObstacle(part, true);
    String cell = Cells.formatCell(emergency.reservations().getFirst().cells().getCell(0));
    assertThat(
            cluster
                .runAs("authority", "submit", "--preempt", cluster.writePlans(emergency))
                .exitCode())
        .isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(
            cluster
                .runAs("authority", "close-area", "--withdraw", "--cells=" + cell, "--end=+3h")
                .output())
        .contains("started")
        .doesNotContain("withdrawn");
    for (String option : List.of("--dry-run", "--withdraw")) {
      assertThat(
              cluster
                  .runAs("authority", "operator", "plans", part.operator(), option)
                  .output()
                  .lines())
          .isNotEmpty()
          .allMatch(line -> line.startsWith("started"));
    }
  }

  private static CommandResult refusePart(
      List<Plan> parts, int partIndex, ErrorCode code, String... options) throws IOException {
    return clients
        .createProxy(
            parts.getFirst().operator(),
            plan -> {
              if (plan.reservations().equals(parts.get(partIndex).reservations())) {
                throw SubmissionProxy.createFailure(code);
              }
            })
        .runCommand(
            Stream.concat(Stream.of("submit", writeParts(parts)), Stream.of(options))
                .toArray(String[]::new));
  }

  private static CommandResult runSubmit(List<Plan> parts) throws IOException {
    return cluster.runWithToken(
        clients.signToken(parts.getFirst().operator()), "submit", writeParts(parts));
  }

  private static String writeParts(List<Plan> parts) throws IOException {
    return cluster.writePlans(parts.toArray(Plan[]::new));
  }

  private static List<Plan> createParts(
      int latitude, long startOffsetSeconds, int partCount, boolean isEmergency) {
    CellSet cells =
        CellSet.of(
            Cells.H3.gridDisk(Cells.H3.latLngToCell(latitude, -100, 9), 6).stream()
                .limit(CELL_COUNT)
                .mapToLong(Long::longValue)
                .toArray());
    long startSeconds = Instant.now().getEpochSecond() / 60 * 60 + startOffsetSeconds;
    return LongStream.range(0, partCount)
        .mapToObj(index ->
            Window.ofSeconds(
                startSeconds + index * PART_SECONDS, startSeconds + (index + 1) * PART_SECONDS))
        .map(window ->
            new Plan(
                "operator-" + latitude,
                "survey",
                1,
                Noise.UNSTATED,
                isEmergency,
                List.of(new Reservation(cells, 0b1111, window)),
                List.of(),
                List.of()))
        .toList();
  }

  /** Returns a flight that fills one triple of {@code part}. */
  private static Plan createObstacle(Plan part, boolean isEmergency) {
    Reservation reservation = part.reservations().getFirst();
    long endSeconds = reservation.window().getEndSeconds();
    Reservation triple =
        new Reservation(
            CellSet.of(reservation.cells().getCell(0)),
            1,
            Window.ofSeconds(endSeconds - 60, endSeconds));
    return new Plan(
        "authority",
        "obstacle",
        4,
        Noise.UNSTATED,
        isEmergency,
        List.of(triple),
        List.of(),
        List.of());
  }

  private static ClearanceAnswer.@Nullable Denial findDenial(Plan part) {
    return authority.confirmClearance(authority.computePlanId(part)).denial();
  }

  private static void freezeLastSlot(Plan part) {
    Reservation triple = createObstacle(part, false).reservations().getFirst();
    Constraint freeze =
        new Constraint.Freeze(
            new Constraint.Terms(triple.window(), null, "fire"),
            triple.cells(),
            Constraint.Freeze.ALL_LAYERS);
    clients.submitPlan(
        createObstacle(part, false).withEffects(List.of(), List.of(freeze), List.of()));
  }

  /** Returns two full parts and a short one, as 0.2.0 imports them. */
  private static List<Plan> createUnlinkedParts(int latitude, long startOffsetSeconds) {
    List<Plan> parts = createParts(latitude, startOffsetSeconds, 3, false);
    return List.of(parts.get(0), parts.get(1), shortenPart(parts.get(2)));
  }

  private static Plan shortenPart(Plan part) {
    long startSeconds = part.findFlightWindow().getStartSeconds();
    return part.withEffects(
        Amendments.clipReservations(
            part.reservations(), Window.ofSeconds(startSeconds, startSeconds + 120)),
        List.of(),
        List.of());
  }
}
