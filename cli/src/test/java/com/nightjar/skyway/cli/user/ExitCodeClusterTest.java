package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exit codes after wrong usage, lost answers and repetitions. Each test has its own latitude. */
@Timeout(180)
class ExitCodeClusterTest {
  private static SecureCluster cluster;
  private static OperatorClients clients;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    String airspace =
        "{'corridor_networks':[{'name':'net','corridors':[{'name':'a','cells':[]}]}]}";
    cluster =
        new SecureCluster(
            directory,
            1,
            AirspaceJson.parseAirspace(
                airspace.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
    clients = new OperatorClients(cluster);
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    clients.close();
    cluster.nodes.stopAllNodes();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cancel",
        "cancel 123",
        "clearance 123",
        "quarantine --dismiss",
        "quarantine 123 --dismiss",
        "close-area --end=+1h",
        "close-area --at=north --end=+1h",
        "occupancy --at=30,-100 --start=+2h --end=+1h",
        "submit - --concurrency=0",
        "amend --reference=a --shift-s=60 --exit-at=30,-100",
        "operator quota acme",
        "config airspace --at=30,-100",
        "flights --timeout-s=0",
        "archive --directory=none --older-than-days=0"
      })
  void wrongUsageExitsWith2(String command) throws IOException {
    CommandResult result = cluster.runAs("authority", command.split(" "));

    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.errors()).contains("--help");
  }

  @Test
  void closureWithUnknownOutcomeExitsWith4AndNamesItsFreeze() throws IOException {
    List<PlanId> ids = new CopyOnWriteArrayList<>();

    CommandResult result =
        clients
            .createProxy(
                "authority",
                plan -> {
                  ids.add(clients.submitPlan(plan).id());
                  throw SubmissionProxy.createFailure(ErrorCode.OUTCOME_UNKNOWN);
                })
            .runCommand("close-area", "--at=31,-100", "--end=+1h");

    assertThat(result.exitCode()).as("%s", result).isEqualTo(Output.EXIT_UNDECIDED);
    assertThat(result.errors()).contains(ids.getFirst().toString());
  }

  @Test
  void withdrawalWithUnknownOutcomeExitsWith4() throws IOException {
    clients.submitPlan(SecureCluster.createFlight("withdrawn", "a", 32, 1, false));

    CommandResult result =
        clients
            .createProxy(
                "authority",
                _ -> {
                  throw SubmissionProxy.createFailure(ErrorCode.OUTCOME_UNKNOWN);
                })
            .runCommand("operator", "plans", "withdrawn", "--withdraw");

    assertThat(result.exitCode()).as("%s", result).isEqualTo(Output.EXIT_UNDECIDED);
  }

  @Test
  void changeWithUnknownOutcomeExitsWith4AndNamesTheLastFailure() throws IOException {
    RequestException failure = SubmissionProxy.createFailure(ErrorCode.OUTCOME_UNKNOWN);

    CommandResult result =
        clients
            .createProxy(
                "authority",
                _ -> {
                  throw failure;
                })
            .runCommand("config", "airspace", "--at=30,-100", "--capacity=7");

    assertThat(result.exitCode()).as("%s", result).isEqualTo(Output.EXIT_UNDECIDED);
    assertThat(result.errors()).contains(failure.getMessage());
  }

  @Test
  void repeatedAmendmentReportsTheSavedOne() throws IOException {
    Plan flight = SecureCluster.createFlight("amender", "a", 33, 1, false);
    String id = clients.submitPlan(flight).id().toString();
    CommandResult first = cluster.runAs("amender", "amend", id, "--shift-s=60");

    assertThat(first.exitCode()).isZero();
    assertThat(cluster.runAs("amender", "amend", id, "--shift-s=60")).isEqualTo(first);
    assertThat(cluster.runAs("amender", "amend", id, "--shift-s=120").exitCode()).isOne();
    assertThat(clients.getClient("amender").findPlans("amender", "a")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"42, --shift-s=60", "43, --release-after=+5m"})
  void amendmentByReferenceIsFiledOnceAfterUnknownOutcome(int latitude, String change)
      throws Exception {
    Plan flight = createAirborneFlight(latitude);
    clients.submitPlan(flight);
    String[] command = {"amend", "--reference=a", "--operator=" + flight.operator(), change};
    runWithLostResponse(flight.operator(), command);
    SubmissionProxy proxy = clients.createProxy(flight.operator(), _ -> {});

    assertThat(proxy.runCommand(command).exitCode()).isZero();

    assertThat(clients.getClient(flight.operator()).findPlans(flight.operator(), "a")).hasSize(2);
    assertThat(proxy.runCommand("amend", command[1], command[2], "--shift-s=60").exitCode())
        .isZero();
    assertThat(clients.getClient(flight.operator()).findPlans(flight.operator(), "a")).hasSize(3);
  }

  @Test
  void repeatedReleaseByReferenceReportsTheSavedOne() throws IOException {
    Plan flight = createAirborneFlight(44);
    clients.submitPlan(flight);
    String[] command = {
      "amend", "--reference=a", "--release-after=" + Instant.now().plusSeconds(600)
    };

    CommandResult first = cluster.runAs(flight.operator(), command);

    assertThat(first.exitCode()).isZero();
    assertThat(cluster.runAs(flight.operator(), command)).isEqualTo(first);
  }

  @Test
  void repeatedDeclarationLeavesOneFreeze() throws Exception {
    Plan flight = createAirborneFlight(45);
    String[] command = {"declare", clients.submitPlan(flight).id().toString(), "--at=45,-100"};
    runWithLostResponse(flight.operator(), command);

    assertThat(cluster.runAs(flight.operator(), command).exitCode()).isZero();

    assertThat(clients.listActiveIds(flight.withReference("a (contingency)"))).hasSize(1);
  }

  @Test
  void repeatedDeclarationCancelsSavedFreezeThatIsNotYetInForce(@TempDir Path directory)
      throws Exception {
    Plan flight = createAirborneFlight(75);
    String[] command = {
      "declare",
      clients.submitPlan(flight).id().toString(),
      "--at=75,-100",
      "--start=+3m",
      "--end=+10m",
      "--session-file=" + directory.resolve("sessions")
    };
    runWithLostResponse(flight.operator(), command);

    // The repetition starts in a later slot.
    CommandResult result =
        new SubmissionProxy(
                clients.getClient(flight.operator()),
                cluster.cluster.getTopology().nodes().getFirst(),
                _ -> {},
                (target, answer) ->
                    target.equals("/v1/recovery")
                        ? ((ObjectNode) answer)
                            .put("service_time", Instant.now().plusSeconds(60).toString())
                        : answer)
            .runCommand(command);

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(clients.listActiveIds(flight.withReference("a (contingency)"))).hasSize(1);
  }

  @Test
  void closureListsAirborneFlightWithConstraintAsStarted() throws IOException {
    Plan flight = createAirborneFlight(76);
    Constraint freeze =
        new Constraint.Freeze(
            flight.findFlightWindow(), CellSet.of(Cells.H3.latLngToCell(76.1, -100, 9)));
    PlanId id =
        clients
            .submitPlan(flight.withEffects(flight.reservations(), List.of(freeze), List.of()))
            .id();

    CommandResult result =
        cluster.runAs("authority", "close-area", "--at=76,-100", "--end=+2h", "--withdraw");

    assertThat(result.output()).containsPattern("started +" + id);
  }

  @Test
  void withdrawalIsNotTakenForRepeatedRelease() throws IOException {
    PlanId id = clients.submitPlan(SecureCluster.createFlight("releaser", "a", 36, 1, false)).id();
    clients.cancelPlan(id);

    CommandResult result = cluster.runAs("releaser", "amend", id.toString(), "--release-after=now");

    assertThat(result.exitCode()).isOne();
    assertThat(result.errors()).contains("expected one");
  }

  @Test
  void repeatedCancellationByReferenceReportsTheSavedOne() throws IOException {
    // The last plan is excluded.
    for (int units = 1; units <= 3; units++) {
      clients.submitPlan(SecureCluster.createFlight("canceller", "a", 34, units, false));
    }
    CommandResult first = cluster.runAs("canceller", "cancel", "--reference=a");

    assertThat(first.exitCode()).isZero();
    assertThat(cluster.runAs("canceller", "cancel", "--reference=a")).isEqualTo(first);
  }

  @Test
  void closureListsFlightsHoursAfterItsStart() {
    Plan flight = SecureCluster.createFlight("listed", "a", 35, 1, false);
    PlanId id = clients.submitPlan(flight).id();
    long nowSeconds = Instant.now().getEpochSecond();

    assertThat(listPlans(flight, Window.ofSeconds(nowSeconds - 9000, nowSeconds + 3600)))
        .containsExactly(id);
    assertThat(listPlans(flight, Window.ofSeconds(nowSeconds - 9000, nowSeconds - 8000))).isEmpty();
  }

  @Test
  void retirementNamesConstraintWithoutEnd() throws IOException {
    Plan flight = SecureCluster.createFlight("city", "standing", 0, 1, false);
    Constraint closure =
        new Constraint.CorridorConstraint(
            Window.createOpenEnded(flight.findFlightWindow().startNanos()), true, List.of("a"), 1);
    PlanId id = clients.submitPlan(flight.withEffects(List.of(), List.of(closure), List.of())).id();

    CommandResult result =
        cluster.runAs("authority", "config", "airspace", "--retire=a", "--after-conflicts");

    assertThat(result.exitCode()).as("%s", result).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(result.output()).contains("conflicts with " + id).doesNotContain("--start");
    assertThat(result.errors()).containsOnlyOnce("changing configuration version");
  }

  @Test
  void configurationIsShownWithCapacitiesOfItsVersion() throws IOException {
    assertThat(
            cluster
                .runAs("authority", "config", "airspace", "--at=40,-100", "--capacity=9")
                .exitCode())
        .isZero();
    SubmissionProxy staleNode =
        new SubmissionProxy(
            clients.getClient("viewer"),
            cluster.cluster.getTopology().nodes().getFirst(),
            _ -> {},
            (target, answer) ->
                target.equals("/v1/airspace")
                    ? clients.getClient("viewer").readJson("/v1/airspace?version=0", JsonNode.class)
                    : answer);

    assertThat(staleNode.runCommand("config", "show").output())
        .contains("1 cell(s) have their own");
    assertThat(cluster.runAs("acme", "config", "show").output())
        .contains("1 cell(s) have their own");
  }

  private static List<PlanId> listPlans(Plan flight, Window window) {
    return new AreaClosure(
            clients.getClient("authority"),
            "authority",
            "closure",
            flight.reservations().getFirst().cells(),
            window,
            Permits.NONE)
        .listActivePlans().stream().map(ListedPlan::id).toList();
  }

  /** Returns in a later second, so that a relative time has another value in the next run. */
  private static void runWithLostResponse(String operator, String... command) throws Exception {
    SubmissionProxy proxy =
        clients.createProxy(
            operator,
            plan -> {
              clients.submitPlan(plan);
              throw SubmissionProxy.createFailure(ErrorCode.OUTCOME_UNKNOWN);
            });
    assertThat(proxy.runCommand(command).exitCode()).isEqualTo(Output.EXIT_UNDECIDED);
    Thread.sleep(Duration.ofMillis(1500));
  }

  private static Plan createAirborneFlight(int latitude) {
    long nowSeconds = Instant.now().getEpochSecond();
    Reservation reservation =
        new Reservation(
            CellSet.of(Cells.H3.latLngToCell(latitude, -100, 9)),
            1,
            Window.ofSeconds(nowSeconds - 60, nowSeconds + 1800));
    return SecureCluster.createFlight("operator-" + latitude, "a", latitude, 1, false)
        .withEffects(List.of(reservation), List.of(), List.of());
  }
}
