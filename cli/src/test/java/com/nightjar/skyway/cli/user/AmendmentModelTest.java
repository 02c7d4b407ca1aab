package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Amendments in a cluster of two shards, while nodes crash. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AmendmentModelTest {
  private static final int SLOT_SECONDS = 60;
  private static final int MIN_REQUEST_COUNT = 60;

  private record Request(PlanId target, AmendRequest body) {}

  /** One cell of a route in the model, in Unix seconds. */
  private record Leg(long cell, long start, long end) {
    static Leg of(Reservation reservation) {
      return new Leg(
          reservation.cells().getCell(0),
          reservation.window().getStartSeconds(),
          reservation.window().getEndSeconds());
    }
  }

  private record CellSlot(long cell, long slot) {}

  private static SecureCluster cluster;

  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final Map<Request, Set<PlanId>> admittedIdsByRequest = new ConcurrentHashMap<>();
  private final Set<Request> rejectedRequests = ConcurrentHashMap.newKeySet();
  private volatile boolean hasFaults = true;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.nodes.stopAllNodes();
  }

  @Test
  @Order(1)
  void concurrentRequestsEqualModelThatAppliesEachAdmittedOneOnce() throws Exception {
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("acme", 0))) {
      List<Reservation> route =
          createRoute(client.readServiceTime().getEpochSecond() - 600, new Random(0), 2);
      PlanId originalId = client.submitPlan(createFlight("model", route)).id();
      List<CompletableFuture<Boolean>> runs = new ArrayList<>();
      for (int region : List.of(0, 1, 2)) {
        ClientConfig config =
            cluster.createConfig("acme", cluster.cluster.getTopology().getNodeIndex(0, region));
        runs.add(
            client.callAsync(() -> sendRandomRequests(config, originalId, new Random(region))));
      }
      try {
        for (int shard : List.of(0, 1)) {
          Thread.sleep(Duration.ofSeconds(2));
          String name = killNode(shard, shard + 1);
          cluster.nodes.startNode(name);
          cluster.nodes.waitUntilHealthy();
        }
      } finally {
        hasFaults = false;
      }
      runs.forEach(CompletableFuture::join);
      // The node reads every later version for each of these, so a sample suffices.
      requests.stream()
          .gather(Gatherers.windowFixed(16))
          .forEach(window -> sendRequest(client, window.getFirst()));

      assertThat(admittedIdsByRequest.values())
          .hasSizeGreaterThan(20)
          .allMatch(ids -> ids.size() == 1);
      assertThat(rejectedRequests)
          .isNotEmpty()
          .doesNotContainAnyElementsOf(admittedIdsByRequest.keySet());
      assertVersionsEqualModel(client, originalId, route.stream().map(Leg::of).toList());
    }
  }

  @Test
  @Order(2)
  void flightInHealthyShardIsAmendedClearedAndCancelledWhileItsFirstShardIsDown() throws Exception {
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("acme", 0))) {
      Instant now = client.readServiceTime();
      List<Reservation> route = createRoute(now.getEpochSecond() - 30, new Random(0), 1);
      Reservation remote =
          new Reservation(
              CellSet.of(listCells(1).getFirst()),
              1,
              Window.ofSeconds(now.getEpochSecond() - 600, now.getEpochSecond() + 600));
      PlanId originalId = client.submitPlan(createFlight("outage", List.of(remote))).id();
      PlanId id = client.amendPlan(originalId, AmendRequest.ofDiversion(now, route)).id();
      PlanId airborneId = submitAirborneVersion(client, remote, now);
      for (int region : List.of(0, 1, 2)) {
        killNode(1, region);
      }

      for (String change : List.of("--shift-s=20", "--release-after=+10m")) {
        CommandResult result = cluster.runAs("acme", "amend", "--json", id.toString(), change);
        assertThat(result.exitCode()).as("%s", result).isZero();
        assertThat(result.parseLines().getFirst().path("original_id").asText())
            .isEqualTo(originalId.toString());
        id = client.readPlan(id).current();
      }

      assertThat(client.confirmClearance(id).cleared()).isTrue();
      assertThat(cluster.runAs("acme", "amend", airborneId.toString(), "--shift-s=90").exitCode())
          .isZero();
      assertThat(cluster.runAs("acme", "cancel", id.toString()).exitCode()).isZero();
    }
  }

  /**
   * Returns a version that began 10 minutes ago in shard 0, of a flight that had {@code remote}.
   */
  private static PlanId submitAirborneVersion(
      SkywayClient client, Reservation remote, Instant now) {
    List<Reservation> route = createRoute(now.getEpochSecond() - 600, new Random(1), 1);
    List<Reservation> firstRoute = Stream.concat(Stream.of(remote), route.stream()).toList();
    PlanId originalId = client.submitPlan(createFlight("airborne", firstRoute)).id();
    return client.amendPlan(originalId, AmendRequest.ofDiversion(now, route)).id();
  }

  private void assertVersionsEqualModel(
      SkywayClient client, PlanId originalId, List<Leg> originalRoute) {
    // The collector fails if two admitted requests have one target.
    Map<PlanId, Request> requestByTarget =
        admittedIdsByRequest.keySet().stream()
            .collect(Collectors.toMap(Request::target, Function.identity()));
    Map<PlanId, ListedPlan> planById =
        client.findPlansWithContent("acme", "model").stream()
            .collect(Collectors.toMap(ListedPlan::id, Function.identity()));
    PlanId id = originalId;
    List<Leg> route = originalRoute;
    while (requestByTarget.remove(id) instanceof Request request) {
      route = applyChange(route, request.body().change());
      id = admittedIdsByRequest.get(request).iterator().next();
      ListedPlan version = planById.get(id);
      assertThat(version.originalId()).isEqualTo(originalId);
      assertThat(
              listCellSlots(
                  version.plan().reservations().stream().map(Leg::of).toList(), Instant.EPOCH))
          .as("%s", request)
          .isEqualTo(listCellSlots(route, request.body().asOf()));
    }
    assertThat(requestByTarget).isEmpty();
    assertThat(planById.values())
        .filteredOn(plan -> Boolean.TRUE.equals(plan.active()))
        .extracting(ListedPlan::id)
        .containsExactly(id);
  }

  private static List<Leg> applyChange(List<Leg> route, AmendRequest.Change change) {
    return switch (change) {
      case AmendRequest.Shift shift ->
          route.stream()
              .map(leg ->
                  new Leg(leg.cell(), leg.start() + shift.seconds(), leg.end() + shift.seconds()))
              .toList();
      case AmendRequest.Release release ->
          route.stream()
              .map(leg ->
                  new Leg(
                      leg.cell(),
                      leg.start(),
                      Math.min(leg.end(), release.after().getEpochSecond())))
              .filter(leg -> leg.start() < leg.end())
              .toList();
      case AmendRequest.Diversion diversion ->
          diversion.reservations().stream().map(Leg::of).toList();
    };
  }

  private static Set<CellSlot> listCellSlots(List<Leg> route, Instant startTime) {
    return route.stream()
        .flatMap(leg ->
            LongStream.range(
                    Math.max(leg.start(), startTime.getEpochSecond()) / SLOT_SECONDS,
                    Math.ceilDiv(leg.end(), SLOT_SECONDS))
                .mapToObj(slot -> new CellSlot(leg.cell(), slot)))
        .collect(Collectors.toSet());
  }

  private boolean sendRandomRequests(ClientConfig config, PlanId originalId, Random random) {
    try (SkywayClient client = SkywayClient.connect(config)) {
      PlanId id = originalId;
      for (int requestCount = 0; hasFaults || requestCount < MIN_REQUEST_COUNT; requestCount++) {
        id = Objects.requireNonNullElse(client.readPlan(id).current(), id);
        Request request =
            new Request(
                id, createRequest(client.readPlan(id).plan(), client.readServiceTime(), random));
        requests.add(request);
        sendRequest(client, request);
        // A copy of any client's earlier request arrives late.
        sendRequest(client, requests.get(Math.max(0, requests.size() - 1 - random.nextInt(8))));
      }
      return true;
    }
  }

  private void sendRequest(SkywayClient client, Request request) {
    try {
      SubmitAnswer verdict = client.amendPlan(request.target(), request.body());
      if (verdict.status() == PlanStatus.ADMITTED) {
        recordAdmission(request, verdict.id());
      } else {
        assertThat(verdict.conflict().target()).isEqualTo(request.target());
        assertThat(verdict.current()).isNotNull();
        rejectedRequests.add(request);
      }
    } catch (InactivePlanException error) {
      recordAdmission(request, error.getId());
    } catch (RequestException error) {
      assertThat(listValidRefusals(client, request))
          .as("%s for %s", error, request)
          .anyMatch(reason -> error.getMessage().contains(reason));
      rejectedRequests.add(request);
    }
  }

  /** Returns a part of the message of each 400 that the manual permits for {@code request}. */
  private static List<String> listValidRefusals(SkywayClient client, Request request) {
    PlanAnswer target = client.readPlan(request.target());
    long asOf = request.body().asOf().getEpochSecond();
    long now = client.readServiceTime().getEpochSecond() + 1;
    long validFrom =
        target.plan().findFlightWindow().getStartSeconds()
            - FlightStarts.CLEARANCE_LEAD.toSeconds();
    long start = Leg.of(Collections.min(Amendment.listRoute(target.plan()))).start();
    Map<String, Boolean> isValidByReason =
        switch (request.body().change()) {
          case AmendRequest.Release _ -> Map.of();
          case AmendRequest.Shift(long seconds) -> {
            long knownSince =
                target.plan().options().amendment() == null
                    ? start
                    : Math.max(start, target.filedAt().getEpochSecond() + 1);
            yield Map.of(
                "at most the time flown",
                -seconds > Math.max(0, asOf - knownSince) && start + seconds < now,
                "divert it instead",
                seconds > 0 && start + seconds > asOf,
                "may have been cleared",
                asOf < validFrom && validFrom <= now);
          }
          case AmendRequest.Diversion diversion -> {
            long newStart = Leg.of(diversion.reservations().getFirst()).start();
            long begun = Math.max(start, newStart / SLOT_SECONDS * SLOT_SECONDS);
            yield Map.of(
                "which has passed",
                newStart + SLOT_SECONDS <= now,
                "makes that route a take-off",
                asOf < begun && begun <= now,
                "may have been cleared",
                asOf < validFrom && validFrom <= now);
          }
        };
    return isValidByReason.keySet().stream().filter(isValidByReason::get).toList();
  }

  private void recordAdmission(Request request, PlanId id) {
    admittedIdsByRequest.computeIfAbsent(request, _ -> ConcurrentHashMap.newKeySet()).add(id);
  }

  private static AmendRequest createRequest(Plan version, Instant now, Random random) {
    Instant end = Instant.ofEpochSecond(version.findFlightWindow().getEndSeconds());
    return switch (now.until(end).toMinutes() < 15 ? 0 : random.nextInt(4)) {
      case 0 ->
          AmendRequest.ofDiversion(
              now, createRoute(now.getEpochSecond() + random.nextInt(-600, 120), random, 2));
      case 1 -> AmendRequest.ofRelease(now, end.minusSeconds(random.nextInt(200)));
      default -> AmendRequest.ofShift(now, random.nextInt(-200, 200));
    };
  }

  /** Returns 20 legs in the first {@code shardCount} shards. */
  private static List<Reservation> createRoute(long startSeconds, Random random, int shardCount) {
    return LongStream.range(0, 20)
        .mapToObj(index ->
            new Reservation(
                CellSet.of(listCells(random.nextInt(shardCount)).get(random.nextInt(8))),
                1,
                Window.ofSeconds(startSeconds + 100 * index, startSeconds + 100 * index + 130)))
        .toList();
  }

  private static List<Long> listCells(int shard) {
    return IntStream.range(10, 70)
        .mapToObj(latitude -> Cells.H3.latLngToCell(latitude, -100, 9))
        .filter(cell -> cluster.cluster.getShardMap().getShard(Zones.getCellZone(cell)) == shard)
        .toList();
  }

  private static Plan createFlight(String reference, List<Reservation> route) {
    return new Plan("acme", reference, 1, Noise.UNSTATED, false, route, List.of(), List.of());
  }

  private static String killNode(int shard, int region) throws InterruptedException {
    Topology topology = cluster.cluster.getTopology();
    String name = topology.nodes().get(topology.getNodeIndex(shard, region)).name();
    cluster.nodes.getProcess(name).killProcess();
    cluster.nodes.getProcess(name).waitForExit();
    return name;
  }
}
