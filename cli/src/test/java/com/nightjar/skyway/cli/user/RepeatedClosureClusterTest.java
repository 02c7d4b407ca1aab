package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated closures leave no freeze after the reopening. Each test has its own latitude. */
@Timeout(120)
class RepeatedClosureClusterTest {
  private static final AtomicInteger NEXT_LATITUDE = new AtomicInteger(10);

  private static SecureCluster cluster;
  private static OperatorClients clients;

  private final int latitude = NEXT_LATITUDE.getAndIncrement();
  private final String location = "--at=%d,-100".formatted(latitude);
  private final CellSet cells = CellSet.of(Cells.H3.latLngToCell(latitude, -100, 9));
  private final long nowSeconds = Instant.now().getEpochSecond();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 2);
    clients = new OperatorClients(cluster);
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    clients.close();
    cluster.nodes.stopAllNodes();
  }

  /** Each run has no session file, and the delayed one ran two slots earlier. */
  @ParameterizedTest
  @CsvSource({
    "close-area, now, false", "close-area, now, true", "close-area, +5m, false",
        "close-area, +5m, true",
    "declare, now, false", "declare, now, true", "declare, +3m, false", "declare, +3m, true"
  })
  void delayedRequestLeavesNoFreezeAfterReopening(
      String name, String start, boolean arrivesAfterReopening) throws IOException {
    String argument = name.equals("declare") ? submitAirborneFlight().toString() : "--end=+2h";
    String[] command = {name, location, "--start=" + start, argument};
    AtomicReference<Plan> delayedPlan = new AtomicReference<>();
    SubmissionProxy failingProxy =
        createProxy(
            -120,
            plan -> {
              delayedPlan.set(plan);
              throw SubmissionProxy.createFailure(ErrorCode.OUTCOME_UNKNOWN);
            });
    assertThat(failingProxy.runCommand(command).exitCode()).isEqualTo(Output.EXIT_UNDECIDED);

    PlanId id = runClosure(0, command);
    if (!arrivesAfterReopening) {
      sendClosure(delayedPlan.get(), Instant.now().minusSeconds(120), 0);
    }
    reopenArea(id);
    assertThat(sendClosure(delayedPlan.get(), Instant.now().minusSeconds(120), 0).active())
        .isFalse();

    assertThat(listFreezes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"close-area", "declare"})
  void laterRunsExtendOneFreezeThatTheFirstIdReopens(String name) throws IOException {
    String[] command = {
      name, location, name.equals("declare") ? submitAirborneFlight().toString() : "--end=+15m"
    };
    PlanId firstId = runClosure(-240, command);
    runClosure(-120, command);
    PlanId lastId = runClosure(0, command);

    assertThat(listFreezes())
        .singleElement()
        .satisfies(freeze -> {
          assertThat(freeze.id()).isEqualTo(lastId);
          assertThat(freeze.plan().findEnclosingWindow().getEndSeconds())
              .isGreaterThanOrEqualTo(nowSeconds + 900);
        });
    assertThat(reopenArea(firstId)).isEqualTo(reopenArea(firstId));
    assertThat(listFreezes()).isEmpty();
  }

  @Test
  void concurrentRequestsLeaveOneFreezeThatEachIdNames() {
    Instant asOf = Instant.now();
    List<PlanAnswer> answers =
        IntStream.range(0, 12)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    12,
                    index -> sendClosure(createClosure(index, 3600 + 5 * index), asOf, index % 6)))
            .toList();

    List<ListedPlan> freezes = listFreezes();
    assertThat(freezes).hasSize(1);
    assertThat(answers)
        .allSatisfy(answer -> {
          assertThat(answer.active()).isTrue();
          assertThat(getClient().readClosure(answer.id()).plans())
              .containsExactly(freezes.getFirst().id());
        });
  }

  /** Plain plans stand for two requests whose nodes failed before they merged the freezes. */
  @Test
  void reopeningCancelsUnmergedFreezeOfConcurrentRequest() throws IOException {
    PlanId id = clients.submitPlan(createClosure(0, 3600)).id();
    clients.submitPlan(createClosure(2, 3602));

    reopenArea(id);

    assertThat(listFreezes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"fire, 1200, 2400", "fire, 1200, 7200", "fire, 3600, 7200", "flood, 0, 3600"})
  void keepsClosureThatIsNoRepetition(String reference, long startOffset, long endOffset)
      throws IOException {
    PlanId otherId =
        getClient().closeArea(createClosure(startOffset, endOffset).withReference(reference)).id();

    reopenArea(getClient().closeArea(createClosure(0, 3600)).id());

    assertThat(listFreezes()).extracting(ListedPlan::id).containsExactly(otherId);
  }

  @ParameterizedTest
  @CsvSource({"300, 7180, 7200", "-20, 10800, 10800", "0, 1800, 7200", "600, 1800, 7200"})
  void repetitionWithOtherBoundsLeavesOneFreeze(long startOffset, long endOffset, long expectedEnd)
      throws IOException {
    getClient().closeArea(createClosure(0, 7200));

    PlanAnswer answer = getClient().closeArea(createClosure(startOffset, endOffset));

    assertThat(answer.plan().findEnclosingWindow().getEndSeconds())
        .isGreaterThanOrEqualTo(nowSeconds + expectedEnd);
    reopenArea(answer.id());
    assertThat(listFreezes()).isEmpty();
  }

  @Test
  void cancellationKeepsClosureWithOtherPermits() throws IOException {
    PlanId firstId = runClosure(0, "close-area", location, "--end=+2h", "--exempt=bolt");
    PlanId secondId = runClosure(0, "close-area", location, "--end=+2h");
    getClient().changePermits(firstId, _ -> Permits.NONE);

    reopenArea(firstId);

    assertThat(listFreezes()).extracting(ListedPlan::id).containsExactly(secondId);
  }

  /** The change of permits omits the first 10 minutes, and is later than the request's as_of. */
  @Test
  void delayedExtensionKeepsTheCurrentPermits() {
    Permits permits = new Permits(List.of("medic"), true);
    PlanId id = getClient().closeArea(createClosure(-600, 3600)).id();
    Instant asOf = Instant.now().minusSeconds(10);
    getClient().changePermits(id, _ -> permits);

    PlanAnswer answer = sendClosure(createClosure(-600, 7200), asOf, 0);

    assertThat(listFreezes()).extracting(ListedPlan::id).containsExactly(answer.id());
    assertThat(Closures.getPermits(answer.plan().constraints().getFirst())).isEqualTo(permits);
    assertThat(answer.plan().findEnclosingWindow().getEndSeconds())
        .isGreaterThanOrEqualTo(nowSeconds + 7200);
  }

  @Test
  void repeatedCommandWithdrawsNoFlightWithALaterPermit() throws IOException {
    String[] command = {"close-area", location, "--end=+2h", "--withdraw"};
    getClient().changePermits(runClosure(-120, command), _ -> new Permits(List.of("acme"), false));
    Reservation reservation =
        new Reservation(cells, 1, Window.ofSeconds(nowSeconds + 600, nowSeconds + 660));
    PlanId flightId =
        clients
            .submitPlan(
                new Plan("acme", "a", 1, 60, false, List.of(reservation), List.of(), List.of()))
            .id();

    runClosure(0, command);

    assertThat(getClient().readPlan(flightId).active()).isTrue();
    assertThat(listFreezes()).hasSize(1);
  }

  /** The schedule covers no slot of the first window. */
  @Test
  void firstIdNamesExtensionOfScheduledClosure() {
    PlanId firstId = getClient().closeArea(createScheduledClosure(3600)).id();
    PlanId lastId = getClient().closeArea(createScheduledClosure(7 * 86_400)).id();

    assertThat(getClient().readClosure(firstId).plans()).containsExactly(lastId);
  }

  @Test
  void firstIdNamesVersionWithOtherCells() throws IOException {
    PlanId firstId = getClient().closeArea(createClosure(0, 3600)).id();
    Constraint freeze =
        new Constraint.Freeze(
            Window.ofSeconds(nowSeconds, nowSeconds + 3600),
            AbstractFlightClusterTest.createDisk(latitude, 1));
    clients.submitPlan(
        createClosure(0, 3600).withEffects(List.of(), List.of(freeze), List.of(firstId)));

    assertThat(reopenArea(firstId)).isEqualTo(reopenArea(firstId));
    assertThat(listFreezes()).isEmpty();
  }

  @Test
  void declarationAfterAmendmentExtendsOnlyThatOfTheSameFlight() throws IOException {
    PlanId flightId = submitAirborneFlight();
    Plan otherFlight =
        getClient().readPlan(flightId).plan().withOptions(Plan.Options.DEFAULT.withRetryCount(1));
    PlanId otherId =
        runClosure(0, "declare", location, clients.submitPlan(otherFlight).id().toString());
    PlanId firstId = runClosure(-120, "declare", location, flightId.toString());
    PlanId amendedId =
        getClient().amendPlan(flightId, AmendRequest.ofShift(Instant.now(), 60)).id();

    PlanId lastId = runClosure(0, "declare", location, amendedId.toString());

    assertThat(listFreezes()).extracting(ListedPlan::id).containsExactly(otherId, lastId);
    assertThat(getClient().readClosure(firstId).plans()).containsExactly(lastId);
  }

  /** A concurrent request that has missed the freeze gets a position up to 5 s above it. */
  @Test
  void reopeningFollowsTheLeasesOfConcurrentRequests() {
    PlanAnswer answer = getClient().closeArea(createClosure(0, 3600));

    List<PlanId> targets = getClient().readClosure(answer.id()).plans();

    Plan cancellation = createClosure(0, 3600).withEffects(List.of(), List.of(), targets);
    assertThat(Positions.parsePosition("position", clients.submitPlan(cancellation).position()))
        .isGreaterThanOrEqualTo(
            Positions.parsePosition("position", answer.position())
                + Positions.createPosition(5_000_000, 0));
  }

  @Test
  void firstIdNamesDeclarationThatHasMovedBeyondItsWindow() {
    PlanId flightId = submitAirborneFlight();
    List<PlanId> ids =
        Stream.of(-1200, -600, 0)
            .map(offset ->
                new Constraint.Freeze(
                    Window.ofSeconds(nowSeconds + offset, nowSeconds + offset + 900), cells))
            .map(freeze ->
                getClient()
                    .closeArea(Contingencies.createDeclaration("authority", "a", flightId, freeze))
                    .id())
            .toList();

    assertThat(getClient().readClosure(ids.getFirst()).plans()).containsExactly(ids.getLast());
  }

  @Test
  void closesAndExtendsOverGrpc() throws Exception {
    SkywayProto.Plan.Builder plan = SkywayProto.Plan.newBuilder();
    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 3, cluster.signToken("authority"))) {
      PlanAnswer first = getClient().closeArea(createClosure(0, 3600));
      String firstId = first.id().toString();
      plan.mergeFrom(
          grpc.stub
              .getPlan(
                  SkywayProto.GetPlanRequest.newBuilder()
                      .setId(firstId)
                      .setSession(first.session())
                      .build())
              .getPlan());
      plan.getConstraintsBuilder(0)
          .getWindowBuilder()
          .getEndBuilder()
          .setSeconds(nowSeconds + 7200);

      SkywayProto.GetPlanResponse extension =
          grpc.stub.closeArea(SkywayProto.CloseAreaRequest.newBuilder().setPlan(plan).build());

      assertThat(extension.getPlan().getReplacesList()).containsExactly(firstId);
      assertThat(
              grpc.stub
                  .getClosure(SkywayProto.ClosureRequest.newBuilder().setId(firstId).build())
                  .getPlansList())
          .containsExactly(extension.getVerdict().getId());
    }
  }

  @Test
  void closesSameWindowAgainAfterEachReopening() {
    for (int count = 0; count < 3; count++) {
      PlanAnswer answer = getClient().closeArea(createClosure(0, 3600));
      assertThat(answer.active()).isTrue();
      clients.cancelPlan(answer.id());
    }
  }

  @Test
  void repeatedCancellationKeepsClosureThatFollowedTheReopening() throws IOException {
    PlanId firstId = getClient().closeArea(createClosure(0, 3600)).id();
    CommandResult reopening = reopenArea(firstId);
    PlanId secondId = getClient().closeArea(createClosure(0, 3600)).id();

    CommandResult repetition = reopenArea(firstId);

    assertThat(listFreezes()).extracting(ListedPlan::id).containsExactly(secondId);
    assertThat(repetition).isEqualTo(reopening);
  }

  @Test
  void resendWithSessionAboveTheReopeningSavesNothing() throws Exception {
    Instant asOf = Instant.now().minusSeconds(10);
    PlanAnswer closure = sendClosure(createClosure(0, 3600), asOf, 0);
    clients.cancelPlan(closure.id());
    String session = getClient().readPlan(closure.id()).appliedSet().through();

    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 3, cluster.signToken("authority"))) {
      SkywayProto.GetPlanRequest read =
          SkywayProto.GetPlanRequest.newBuilder()
              .setId(closure.id().toString())
              .setSession(session)
              .build();
      SkywayProto.CloseAreaRequest.Builder resend =
          SkywayProto.CloseAreaRequest.newBuilder()
              .setPlan(grpc.stub.getPlan(read).getPlan())
              .setSession(session);
      resend.getAsOfBuilder().setSeconds(asOf.getEpochSecond());

      assertThat(grpc.stub.closeArea(resend.build()).getVerdict().getId())
          .isEqualTo(closure.id().toString());
    }
    assertThat(listFreezes()).isEmpty();
  }

  @Test
  void delayedRequestDoesNotExtendShortenedClosure() throws IOException {
    Instant asOf = Instant.now().minusSeconds(10);
    PlanId longId = sendClosure(createClosure(0, 7200), asOf, 0).id();
    PlanId shortId = clients.submitPlan(createClosure(0, 3600)).id();
    reopenArea(longId);

    assertThat(sendClosure(createClosure(0, 7200), asOf, 0).active()).isFalse();
    assertThat(listFreezes()).extracting(ListedPlan::id).containsExactly(shortId);
  }

  @Test
  void closesAreaImmediatelyAfterAnotherClientsReopening() throws IOException {
    try (SkywayClient other = SkywayClient.connect(cluster.createConfig("authority", 0))) {
      for (int count = 0; count < 10; count++) {
        PlanAnswer answer = other.closeArea(createClosure(0, 3600 + count));
        assertThat(answer.active()).isTrue();
        clients.cancelPlan(answer.id());
      }
    }
  }

  @Test
  void answersClosureWhoseScheduleCoversNoSlot() {
    Plan closure = createScheduledClosure(3600);

    assertThat(sendClosure(closure, Instant.now(), 0).id())
        .isEqualTo(getClient().computePlanId(closure));
  }

  private Plan createScheduledClosure(long endOffset) {
    DayOfWeek laterDay = LocalDate.now(ZoneOffset.UTC).getDayOfWeek().plus(3);
    WeeklySchedule schedule =
        WeeklySchedule.of("UTC", List.of(new WeeklySchedule.Period(laterDay, 0, 60)));
    Constraint.Terms terms =
        new Constraint.Terms(Window.ofSeconds(nowSeconds, nowSeconds + endOffset), schedule, "");
    return createClosure(0, 3600)
        .withEffects(
            List.of(),
            List.of(new Constraint.Freeze(terms, cells, Constraint.Freeze.ALL_LAYERS)),
            List.of());
  }

  @Test
  void refusesOtherPlansAndOperatorsWithoutScope() throws IOException {
    assertThatThrownBy(() ->
            getClient().closeArea(SecureCluster.createFlight("authority", "a", latitude, 1, false)))
        .hasMessageContaining("expected a plan with one constraint");
    Plan closure =
        SecureCluster.createFlight("acme", "a", latitude, 1, false)
            .withEffects(List.of(), createClosure(0, 60).constraints(), List.of());
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("acme", 0))) {
      assertThatThrownBy(() -> client.closeArea(closure)).hasMessageContaining("scope constraints");
    }
  }

  private Plan createClosure(long startOffset, long endOffset) {
    Window window = Window.ofSeconds(nowSeconds + startOffset, nowSeconds + endOffset);
    return new Plan(
        "authority",
        "fire",
        1,
        Noise.UNSTATED,
        false,
        List.of(),
        List.of(new Constraint.Freeze(window, cells)),
        List.of());
  }

  private PlanId submitAirborneFlight() {
    Reservation reservation =
        new Reservation(cells, 1, Window.ofSeconds(nowSeconds - 600, nowSeconds + 1800));
    return clients
        .submitPlan(createClosure(0, 1).withEffects(List.of(reservation), List.of(), List.of()))
        .id();
  }

  private List<ListedPlan> listFreezes() {
    ListingAnswer listing =
        getClient()
            .callNode(
                cluster.cluster.getTopology().nodes().getFirst(),
                "/v1/active-plans?kind=constraints&consistency=latest",
                ResponseJson.formatResponse(
                    Map.of(
                        "cells",
                        List.of(Cells.formatCell(cells.getCell(0))),
                        "start",
                        Instant.now(),
                        "end",
                        Instant.now().plusSeconds(86_400))),
                ListingAnswer.class);
    return listing.plans();
  }

  private static SkywayClient getClient() {
    return clients.getClient("authority");
  }

  private static PlanAnswer sendClosure(Plan plan, Instant asOf, int nodeIndex) {
    return getClient()
        .callNode(
            cluster.cluster.getTopology().nodes().get(nodeIndex),
            "/v1/closures?as_of=" + asOf,
            ResponseJson.formatResponse(plan),
            PlanAnswer.class);
  }

  /** Returns the first id that the command prints. */
  private static PlanId runClosure(long clockOffsetSeconds, String... command) throws IOException {
    CommandResult result = createProxy(clockOffsetSeconds, _ -> {}).runCommand(command);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return PlanId.parseId(
        Pattern.compile("[0-9a-f]{48}")
            .matcher(result.output())
            .results()
            .findFirst()
            .orElseThrow()
            .group());
  }

  private static CommandResult reopenArea(PlanId id) throws IOException {
    CommandResult result = cluster.runAs("authority", "cancel", id.toString());
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result;
  }

  /** The proxy shifts the service time, as if the command had run at another time. */
  private static SubmissionProxy createProxy(
      long clockOffsetSeconds, Consumer<Plan> beforeSubmission) {
    return new SubmissionProxy(
        getClient(),
        cluster.cluster.getTopology().nodes().getFirst(),
        beforeSubmission,
        (target, answer) ->
            target.equals("/v1/recovery")
                ? ((ObjectNode) answer)
                    .put("service_time", Instant.now().plusSeconds(clockOffsetSeconds).toString())
                : answer);
  }
}
