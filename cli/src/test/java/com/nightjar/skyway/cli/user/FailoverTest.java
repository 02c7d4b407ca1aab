package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills the node that a client and its feed use, while plans are in flight. */
class FailoverTest {
  private static final int PLAN_COUNT = 400;

  @Test
  @Timeout(300)
  void savesEachPlanOnceAndFeedsEachVerdictOnce(@TempDir Path directory) throws Exception {
    SecureCluster cluster = new SecureCluster(directory, 1);
    List<Topology.Node> nodes = cluster.cluster.getTopology().nodes();
    try (SkywayClient client =
            SkywayClient.connect(cluster.createConfig("acme", 0).withMaxInFlightCount(16));
        Feed feed = client.openFeed(Positions.formatPosition(Positions.ORIGIN))) {
      assertThat(cluster.runAs("acme", "cluster", "status").output())
          .contains("3 of 3 nodes serve");
      assertThat(cluster.runAs("acme", "cluster", "can-stop", "los-angeles-0").exitCode()).isZero();
      List<CompletableFuture<SubmitAnswer>> futures = new ArrayList<>();
      for (int index = 0; index < PLAN_COUNT; index++) {
        futures.add(
            client.submitPlanAsync(
                SecureCluster.createFlight(
                    "acme", "flight-" + index, 30 + index % 50 * 0.1, 1, false)));
        if (index == PLAN_COUNT / 2) {
          cluster.nodes.getProcess(nodes.getFirst().name()).killProcess();
        }
      }
      List<String> answers =
          futures.stream()
              .map(CompletableFuture::join)
              .map(answer -> answer.position() + answer.id() + answer.status())
              .sorted()
              .toList();
      List<String> events = new ArrayList<>();
      while (events.size() < PLAN_COUNT) {
        ListedPlan plan = feed.takeEvent().plan();
        if (plan != null) {
          events.add(plan.position() + plan.id() + plan.status());
        }
      }
      assertThat(events).isEqualTo(answers);
      StateAnswer state = client.readState();
      assertThat(List.of(state.admitted(), state.excluded())).containsExactly(200L, 200L);

      CommandResult status = cluster.runAs("acme", "cluster", "status");
      assertThat(status.output())
          .contains("2 of 3 nodes serve", "cannot connect", "every shard has a majority");
      assertThat(status.exitCode()).isOne();
      assertThat(cluster.runAs("acme", "cluster", "can-stop", "los-angeles-0").output())
          .contains("CANNOT be stopped", "is unreachable or late");
    } finally {
      cluster.nodes.stopAllNodes();
    }
  }
}
