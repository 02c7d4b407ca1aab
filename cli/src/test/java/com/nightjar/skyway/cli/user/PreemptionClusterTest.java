package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.SecureCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code submit --preempt} after earlier runs and during other changes. Each test has its own
 * latitude.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PreemptionClusterTest {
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

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void ignoresSavedConflictOnceEmergencyFits(int cancelledIndex) throws IOException {
    List<PlanId> flights = fillCell(30 + cancelledIndex);
    Plan emergency = createEmergency(30 + cancelledIndex);
    assertThat(clients.submitPlan(emergency).status()).isEqualTo(PlanStatus.EXCLUDED);
    clients.cancelPlan(flights.get(cancelledIndex));

    CommandResult result = runPreemption(emergency);

    assertThat(result.output()).startsWith("admitted").doesNotContain("replaces");
    assertThat(clients.listActiveIds(emergency)).hasSize(1);
    assertThat(runPreemption(emergency)).isEqualTo(result);
  }

  @Test
  void booksOnceIfPlanWithTargetsArrivesAfterNextRun() throws IOException {
    List<PlanId> flights = fillCell(34);
    Plan emergency = createEmergency(34);
    Plan delayed = interceptSubmission(emergency, plan -> !plan.replaces().isEmpty());
    clients.cancelPlan(flights.getFirst());

    assertThat(runPreemption(emergency).exitCode()).isZero();
    clients.submitPlan(delayed);

    assertThat(clients.listActiveIds(emergency)).hasSize(1);
  }

  @Test
  void booksOnceIfPlanWithoutTargetsArrivesAfterNextRun() throws IOException {
    Plan emergency = createEmergency(35);
    Plan delayed = interceptSubmission(emergency, _ -> true);
    List<PlanId> flights = fillCell(35);

    assertThat(runPreemption(emergency).exitCode()).isZero();
    clients.cancelPlan(flights.getFirst());
    clients.submitPlan(delayed);

    assertThat(clients.listActiveIds(emergency)).hasSize(1);
  }

  @Test
  void choosesAgainIfTargetOfInterruptedRunIsInactive() throws IOException {
    fillCell(36);
    Plan emergency = createEmergency(36);
    clients.cancelPlan(
        interceptSubmission(emergency, plan -> !plan.replaces().isEmpty()).replaces().getFirst());
    PlanId newest = clients.submitPlan(createFlight("acme", "newest", 36, 1, false)).id();

    assertThat(runPreemption(emergency).output()).contains("replaces " + newest);
    assertThat(clients.listActiveIds(emergency)).hasSize(1);
  }

  @Test
  void emergencyIsNoAmendmentOfItsOperatorsPreemptedFlight() throws IOException {
    PlanId delivery = clients.submitPlan(createFlight("authority", "delivery", 41, 4, false)).id();

    assertThat(runPreemption(createEmergency(41)).exitCode()).isZero();

    assertThat(authority.readPlan(delivery))
        .extracting(PlanAnswer::active, PlanAnswer::current)
        .containsExactly(false, null);
  }

  @Test
  void booksEmergenciesThatDifferOnlyInAircraft() throws IOException {
    Plan emergency = createEmergency(42);
    for (String aircraftId : List.of("N1", "N2", "N1")) {
      Plan flight =
          emergency.withOptions(emergency.options().withAircraft(new Aircraft(aircraftId, "")));
      assertThat(runPreemption(flight).exitCode()).isZero();
    }

    assertThat(clients.listActiveIds(emergency)).hasSize(2);
  }

  @Test
  void repeatedExclusionSavesOnePlan() throws IOException {
    clients.submitPlan(createFlight("police", "search", 37, 4, true));
    Plan emergency = createEmergency(37);

    for (int run = 0; run < 3; run++) {
      assertThat(runPreemption(emergency).exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);
    }

    assertThat(authority.findPlans("authority", emergency.reference())).hasSize(1);
  }

  @Test
  void amendmentOfStartedFlightSparesTargetThatStartsMeanwhile() throws IOException {
    long nowSeconds = Instant.now().getEpochSecond();
    PlanId earlier =
        clients
            .submitPlan(
                moveStart(createFlight("authority", "patrol", 38, 1, false), nowSeconds - 60))
            .id();
    Plan route = createEmergency(39);
    Plan emergency = route.withEffects(route.reservations(), List.of(), List.of(earlier));
    clients.submitPlan(createFlight("acme", "later", 39, 4, false));
    Plan sent = interceptSubmission(emergency, plan -> plan.replaces().size() == 2);
    PlanId started =
        clients
            .submitPlan(moveStart(createFlight("acme", "started", 40, 1, false), nowSeconds - 60))
            .id();

    assertThatThrownBy(() ->
            clients.submitPlan(
                sent.withEffects(sent.reservations(), List.of(), List.of(earlier, started))))
        .hasMessageContaining("\"started\" of operator \"acme\", which started");
    assertThat(clients.submitPlan(sent).active()).isTrue();
  }

  /** Returns the first plan of a run that {@code isSelected} accepts. It is not saved. */
  private static Plan interceptSubmission(Plan emergency, Predicate<Plan> isSelected)
      throws IOException {
    AtomicReference<Plan> intercepted = new AtomicReference<>();
    CommandResult result =
        clients
            .createProxy(
                "authority",
                plan -> {
                  if (isSelected.test(plan)) {
                    intercepted.set(plan);
                    throw SubmissionProxy.createFailure(ErrorCode.OUTCOME_UNKNOWN);
                  }
                })
            .runCommand("submit", "--preempt", cluster.writePlans(emergency));
    assertThat(result.exitCode()).as("%s", result).isEqualTo(Output.EXIT_UNDECIDED);
    return intercepted.get();
  }

  private static CommandResult runPreemption(Plan emergency) throws IOException {
    return cluster.runAs("authority", "submit", "--preempt", cluster.writePlans(emergency));
  }

  private static Plan createEmergency(int latitude) {
    return createFlight("authority", "medevac " + latitude, latitude, 1, true);
  }

  private static Plan moveStart(Plan flight, long startSeconds) {
    Reservation reservation = flight.reservations().getFirst();
    return flight.withEffects(
        List.of(
            new Reservation(
                reservation.cells(),
                reservation.layerMask(),
                Window.ofSeconds(startSeconds, reservation.window().getEndSeconds()))),
        List.of(),
        List.of());
  }

  private static List<PlanId> fillCell(int latitude) {
    Plan flight = createFlight("acme", "order", latitude, 1, false);
    return IntStream.range(0, 4)
        .mapToObj(index -> clients.submitPlan(flight.withReference("order " + index)).id())
        .toList();
  }
}
