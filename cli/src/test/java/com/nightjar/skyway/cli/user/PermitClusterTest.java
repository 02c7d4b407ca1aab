package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Permits, and the aircraft and contact of a flight. */
class PermitClusterTest extends AbstractFlightClusterTest {
  private final long startSeconds = Instant.now().getEpochSecond() / 60 * 60 + 1800;
  private final Window window = Window.ofSeconds(startSeconds, startSeconds + 60);

  @Test
  void revocationDeniesTheClearanceAndSendsClosure() throws Exception {
    PlanId closure = closeArea(10, "--exempt=acme", "--exempt=bolt");
    SubmitAnswer flight = clients.submitPlan(createFlight("acme", 10, false));
    assertThat(flight.status()).isEqualTo(PlanStatus.ADMITTED);
    assertThat(clients.submitPlan(createFlight("rival", 10, false)).conflict().rule())
        .isEqualTo(Rule.FREEZE);
    assertThat(authority.confirmClearance(flight.id()).denial())
        .isEqualTo(ClearanceAnswer.Denial.TOO_EARLY);

    try (SkywayClient acme = SkywayClient.connect(cluster.createConfig("acme", 1));
        Feed feed = acme.openFeed(flight.position())) {
      runAsAuthority("permit", closure.toString(), "--revoke=bolt", "--grant=courier");
      runAsAuthority("permit", closure.toString(), "--revoke=acme");

      FeedEvent event = takePlanEvent(feed);
      assertThat(event.type()).isEqualTo(FeedEvent.Type.CLOSURE);
      assertThat(event.covered()).containsExactly(flight.id());
      assertThat(event.plan().id()).isEqualTo(authority.readPlan(closure).current());
      assertThat(getPermits(event.plan().plan())).isEqualTo(Permits.NONE);
      assertThat(acme.confirmClearance(flight.id()).denial())
          .isEqualTo(ClearanceAnswer.Denial.CLOSED);

      runAsAuthority("permit", closure.toString(), "--grant=acme");

      assertThat(takePlanEvent(feed).reopened()).containsExactly(event.plan().id());
      assertThat(acme.confirmClearance(flight.id()).closed()).isEmpty();
    }
    runAsAuthority("cancel", closure.toString());
    assertThat(authority.readOccupancy(getCells(10), window).closed()).isEmpty();
  }

  @Test
  void operatorSeesOnlyItsOwnPermit() throws IOException {
    PlanId closure = closeArea(11, "--exempt=acme", "--exempt=bolt");

    assertThat(getPermits(authority.readPlan(closure).plan()).exemptOperators())
        .containsExactly("acme", "bolt");
    for (String operator : List.of("acme", "rival")) {
      List<String> expected = operator.equals("acme") ? List.of("acme") : List.of();
      try (SkywayClient client = SkywayClient.connect(cluster.createConfig(operator, 1))) {
        assertThat(getPermits(client.readPlan(closure).plan()).exemptOperators())
            .isEqualTo(expected);
        assertThat(client.listActivePlans(getCells(11), window))
            .extracting(listed -> getPermits(listed.plan()).exemptOperators())
            .containsExactly(expected);
        assertThat(client.readOccupancy(getCells(11), window).closed())
            .extracting(ClosedArea::exempt)
            .containsExactly(!expected.isEmpty());
      }
      assertThat(cluster.runAs(operator, "permit", closure.toString(), "--grant=rival").exitCode())
          .isOne();
    }
  }

  @Test
  void bindingFreezeStopsEmergenciesWithoutAPermit() throws IOException {
    PlanId earlier = clients.submitPlan(createFlight("medic", 12, true)).id();
    closeArea(12, "--reference=ordinary");
    assertThat(authority.confirmClearance(earlier).denial())
        .isEqualTo(ClearanceAnswer.Denial.TOO_EARLY);

    PlanId closure = closeArea(12, "--bind-emergencies", "--exempt=fire");

    assertThat(authority.confirmClearance(earlier).denial())
        .isEqualTo(ClearanceAnswer.Denial.CLOSED);
    assertThat(clients.submitPlan(createFlight("police", 12, true)).conflict().core())
        .containsExactly(closure);
    assertThat(clients.submitPlan(createFlight("fire", 12, true)).active()).isTrue();
    assertThat(clients.submitPlan(createFlight("fire", 12, false)).active()).isNull();
  }

  @Test
  void syncKeepsThePermitsOfAChangedZone() throws IOException {
    String zone =
        """
        {"type": "Feature", "properties": {"name": "a"}, "geometry": {"type": "Polygon",
         "coordinates": [[[-100.01, 12.99], [-99.9, 12.99], [-100.01, 13.01], [-100.01, 12.99]]]}}
        """;
    assertThat(runSync(zone)).startsWith("add");
    runAsAuthority("permit", "--reference=zones/ch/a", "--grant=acme", "--bind-emergencies=true");

    assertThat(runSync(zone)).isEmpty();
    assertThat(runSync(zone.replace("-99.9,", "-99.95,"))).startsWith("replace");

    assertThat(authority.listActivePlans(getCells(13), window))
        .extracting(listed -> getPermits(listed.plan()))
        .containsExactly(new Permits(List.of("acme"), true));
  }

  @Test
  void onlyTheOperatorAndTheAuthoritySeeTheContact() throws IOException {
    Aircraft aircraft = new Aircraft("N123AB", "+1 555 0100");
    Plan flight = createFlight("acme", 14, false);
    // A constraint makes a part of the plan public.
    flight =
        flight
            .withEffects(
                flight.reservations(),
                List.of(new Constraint.NoiseCap(window, getCells(14), 100)),
                List.of())
            .withOptions(Plan.Options.DEFAULT.withAircraft(aircraft));
    PlanId first = clients.submitPlan(flight).id();
    PlanId shifted =
        clients
            .getClient("acme")
            .amendPlan(first, AmendRequest.ofShift(authority.readServiceTime(), 60))
            .id();
    clients.submitPlan(createFlight("bolt", 14, false));
    PlanId closure = closeArea(14, "--exempt=bolt");

    List<ListedPlan> covered = authority.listCoveredFlights(closure);

    assertThat(covered).extracting(ListedPlan::id).containsExactly(shifted);
    assertThat(covered.getFirst().plan().options().aircraft()).isEqualTo(aircraft);
    assertThat(runAsAuthority("flights", "--under=" + closure).output())
        .contains("N123AB", "+1 555 0100");
    assertThat(cluster.runAs("rival", "flights", "--under=" + closure).output()).isEmpty();
    try (SkywayClient otherOperatorClient =
        SkywayClient.connect(cluster.createConfig("rival", 0))) {
      List<ListedPlan> visible = otherOperatorClient.listAreaHistory(getCells(14), window, false);
      assertThat(visible).hasSizeGreaterThan(1);
      assertThat(new String(ResponseJson.formatResponse(visible), StandardCharsets.UTF_8))
          .doesNotContain("N123AB", "555 0100");
    }
  }

  @Test
  void listsTheFlightsUnderClosureWithoutEnd() {
    PlanId flight = clients.submitPlan(createFlight("acme", 16, false)).id();
    Constraint freeze =
        new Constraint.Freeze(Window.createOpenEnded(window.startNanos()), getCells(16));
    Plan closure =
        createFlight("authority", 16, false).withEffects(List.of(), List.of(freeze), List.of());

    assertThat(authority.listCoveredFlights(authority.submitPlan(closure).id()))
        .extracting(ListedPlan::id)
        .containsExactly(flight);
  }

  @Test
  void refusesInputPastTheLimits() {
    Plan flight = createFlight("authority", 15, false);
    Constraint.Freeze freeze = new Constraint.Freeze(window, getCells(15));
    List<String> operators =
        IntStream.rangeClosed(0, Permits.MAX_OPERATOR_COUNT).mapToObj(String::valueOf).toList();

    for (List<String> names : List.of(operators, List.of(""), List.of("x".repeat(129)))) {
      Plan closure =
          flight.withEffects(
              List.of(), List.of(freeze.withPermits(new Permits(names, false))), List.of());
      assertThatThrownBy(() -> authority.submitPlan(closure))
          .hasMessageContaining("exempt_operators");
    }
    assertThatThrownBy(() ->
            authority.submitPlan(
                flight.withOptions(
                    Plan.Options.DEFAULT.withAircraft(new Aircraft("", "x".repeat(129))))))
        .hasMessageContaining("contact has 129 characters");
    PlanId id = authority.submitPlan(flight).id();
    assertThatThrownBy(() -> authority.changePermits(id, _ -> Permits.NONE))
        .hasMessageContaining("is no closure");
  }

  private PlanId closeArea(int latitude, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "close-area",
                "--json",
                "--end=+2h",
                "--cells=" + Cells.formatCell(getCells(latitude).getCell(0))));
    arguments.addAll(List.of(options));
    return PlanId.parseId(
        runAsAuthority(arguments.toArray(String[]::new))
            .parseLines()
            .getFirst()
            .at("/freezes/0")
            .asText());
  }

  private String runSync(String file) throws IOException {
    return runAsAuthority(
            "zones", "sync", cluster.writeFile(file), "--operator=authority", "--source=ch")
        .output();
  }

  private CommandResult runAsAuthority(String... arguments) throws IOException {
    CommandResult result = cluster.runAs("authority", arguments);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result;
  }

  private Plan createFlight(String operator, int latitude, boolean isEmergency) {
    return new Plan(
        operator,
        "flight",
        1,
        Noise.UNSTATED,
        isEmergency,
        List.of(new Reservation(getCells(latitude), 1, window)),
        List.of(),
        List.of());
  }

  private static CellSet getCells(int latitude) {
    return createDisk(latitude, 0);
  }

  private static Permits getPermits(Plan plan) {
    return Closures.getPermits(plan.constraints().getFirst());
  }
}
