package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.SecureCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The authority's commands in shard 0, while shard 1 has no majority. */
@Timeout(300)
class WithdrawalOutageTest {
  @Test
  void preemptsFlightWhoseEarlierPlanLiesInFailedShard(@TempDir Path directory) throws Exception {
    SecureCluster cluster = new SecureCluster(directory, 2);
    try (OperatorClients clients = new OperatorClients(cluster)) {
      int latitude = findLatitude(cluster, 0);
      PlanId id =
          clients
              .submitPlan(createFlight("acme", "order", findLatitude(cluster, 1), 4, false))
              .id();
      Plan route = createFlight("acme", "order", latitude, 4, false);
      for (int count = 0; count < 2; count++) {
        id =
            clients
                .submitPlan(route.withEffects(route.reservations(), List.of(), List.of(id)))
                .id();
      }
      killMajority(cluster);

      String emergency =
          cluster.writePlans(createFlight("authority", "medevac", latitude, 1, true));
      assertThat(cluster.runAs("authority", "submit", "--preempt", emergency).output())
          .startsWith("admitted")
          .contains("replaces " + id);

    } finally {
      cluster.nodes.stopAllNodes();
    }
  }

  @Test
  void withdrawsLocalFlightBesideOneThatCrossesIntoFailedShard(@TempDir Path directory)
      throws Exception {
    SecureCluster cluster = new SecureCluster(directory, 2);
    try (OperatorClients clients = new OperatorClients(cluster)) {
      Plan local = createFlight("acme", "order", findLatitude(cluster, 0), 1, false);
      Plan remote = createFlight("acme", "crossing", findLatitude(cluster, 1), 1, false);
      Reservation reservation = local.reservations().getFirst();
      PlanId localId = clients.submitPlan(local).id();
      PlanId crossingId =
          clients
              .submitPlan(
                  remote.withEffects(
                      List.of(reservation, remote.reservations().getFirst()), List.of(), List.of()))
              .id();
      killMajority(cluster);
      // The node's refusal shows that it has noticed the outage.
      try (SkywayClient client =
          SkywayClient.connect(
              cluster
                  .createConfig("acme", 0)
                  .withTimeouts(Duration.ofSeconds(5), Duration.ofSeconds(5)))) {
        assertThatThrownBy(() -> client.submitPlan(remote)).isInstanceOf(RequestException.class);
      }

      CommandResult result =
          cluster.runAs(
              "authority",
              "close-area",
              "--cells=" + Cells.formatCell(reservation.cells().getCell(0)),
              "--end=+2h",
              "--withdraw",
              "--timeout-s=20");

      assertThat(result.output())
          .containsPattern("withdrawn +" + localId)
          .containsPattern("active +" + crossingId);
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.errors()).contains("run the command again");
    } finally {
      cluster.nodes.stopAllNodes();
    }
  }

  @Test
  void reportsAmendedFlightOfUnknownStartAsActive(@TempDir Path directory) throws Exception {
    SecureCluster cluster = new SecureCluster(directory, 2);
    try (OperatorClients clients = new OperatorClients(cluster)) {
      PlanId firstId =
          clients
              .submitPlan(createFlight("acme", "order", findLatitude(cluster, 1), 1, false))
              .id();
      Plan route = createFlight("acme", "order", findLatitude(cluster, 0), 1, false);
      PlanId id =
          clients
              .submitPlan(route.withEffects(route.reservations(), List.of(), List.of(firstId)))
              .id();
      killNodes(cluster, 3);
      String cell = Cells.formatCell(route.reservations().getFirst().cells().getCell(0));

      CommandResult result =
          cluster.runAs(
              "authority",
              "close-area",
              "--cells=" + cell,
              "--end=+2h",
              "--withdraw",
              "--timeout-s=20");

      assertThat(result.output()).containsPattern("active +" + id);
      assertThat(result.exitCode()).isOne();
    } finally {
      cluster.nodes.stopAllNodes();
    }
  }

  @Test
  void preemptsOlderFlightIfNewestCrossesIntoFailedShard(@TempDir Path directory) throws Exception {
    SecureCluster cluster = new SecureCluster(directory, 2);
    try (OperatorClients clients = new OperatorClients(cluster)) {
      int latitude = findLatitude(cluster, 0);
      Plan local = createFlight("acme", "order", latitude, 2, false);
      Plan remote = createFlight("acme", "crossing", findLatitude(cluster, 1), 2, false);
      PlanId localId = clients.submitPlan(local).id();
      clients.submitPlan(
          remote.withEffects(
              List.of(local.reservations().getFirst(), remote.reservations().getFirst()),
              List.of(),
              List.of()));
      killNodes(cluster, 3);
      String emergency =
          cluster.writePlans(createFlight("authority", "medevac", latitude, 1, true));

      assertThat(
              cluster
                  .runAs("authority", "submit", "--preempt", "--timeout-s=20", emergency)
                  .output())
          .startsWith("admitted")
          .contains("replaces " + localId);
    } finally {
      cluster.nodes.stopAllNodes();
    }
  }

  @Test
  void preemptsFlightThatCrossesIntoHealthyShard(@TempDir Path directory) throws Exception {
    SecureCluster cluster = new SecureCluster(directory, 3);
    try (OperatorClients clients = new OperatorClients(cluster)) {
      int latitude = findLatitude(cluster, 0);
      Reservation local =
          createFlight("acme", "order", latitude, 2, false).reservations().getFirst();
      List<PlanId> ids =
          Stream.of(2, 1)
              .map(shard ->
                  createFlight("acme", "order " + shard, findLatitude(cluster, shard), 2, false))
              .map(remote ->
                  remote.withEffects(
                      List.of(local, remote.reservations().getFirst()), List.of(), List.of()))
              .map(crossing -> clients.submitPlan(crossing).id())
              .toList();
      killNodes(cluster, 3);

      String emergency =
          cluster.writePlans(createFlight("authority", "medevac", latitude, 1, true));
      assertThat(
              cluster
                  .runAs("authority", "submit", "--preempt", "--timeout-s=20", emergency)
                  .output())
          .startsWith("admitted")
          .contains("replaces " + ids.getFirst());
    } finally {
      cluster.nodes.stopAllNodes();
    }
  }

  private static void killMajority(SecureCluster cluster) throws Exception {
    killNodes(cluster, 2);
  }

  private static void killNodes(SecureCluster cluster, int count) throws Exception {
    Topology topology = cluster.cluster.getTopology();
    for (int region = 3 - count; region < 3; region++) {
      cluster
          .nodes
          .getProcess(topology.nodes().get(topology.getNodeIndex(1, region)).name())
          .killProcess();
    }
  }

  private static int findLatitude(SecureCluster cluster, int shard) {
    return IntStream.range(20, 60)
        .filter(latitude ->
            cluster
                    .cluster
                    .getShardMap()
                    .getShard(Zones.getCellZone(Cells.H3.latLngToCell(latitude, -100, 9)))
                == shard)
        .findFirst()
        .orElseThrow();
  }
}
