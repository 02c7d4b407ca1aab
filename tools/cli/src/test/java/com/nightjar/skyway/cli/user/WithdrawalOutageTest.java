package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.SecureCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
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
      Topology topology = cluster.cluster.getTopology();
      for (int region = 1; region < 3; region++) {
        cluster
            .nodes
            .getProcess(topology.nodes().get(topology.getNodeIndex(1, region)).name())
            .killProcess();
      }

      String emergency =
          cluster.writePlans(createFlight("authority", "medevac", latitude, 1, true));
      assertThat(cluster.runAs("authority", "submit", "--preempt", emergency).output())
          .startsWith("admitted")
          .contains("replaces " + id);
    } finally {
      cluster.nodes.stopAllNodes();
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
