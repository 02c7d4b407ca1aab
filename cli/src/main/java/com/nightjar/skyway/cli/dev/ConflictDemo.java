package com.nightjar.skyway.cli.dev;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Files three plans at once, from three regions, that fit in pairs but not together. */
final class ConflictDemo {
  private static final List<String> OPERATORS = List.of("acme", "bolt", "crane");
  private static final double LATITUDE = 39.8283;
  private static final double LONGITUDE = -98.5795;
  private static final Duration LEAD_TIME = Duration.ofDays(1);

  private record Outcome(String operator, String region, SubmitAnswer answer) {}

  private ConflictDemo() {}

  static void runDemo(ClusterDirectory cluster, PrintWriter output) {
    Airspace airspace = cluster.getAirspace();
    long cell = Cells.H3.latLngToCell(LATITUDE, LONGITUDE, airspace.getCellResolution());
    long capacity = airspace.getCapacity(cell);
    int units = Math.toIntExact(capacity / 2);
    long startSeconds = Instant.now().plus(LEAD_TIME).getEpochSecond();
    Reservation reservation =
        new Reservation(CellSet.of(cell), 1, Window.ofSeconds(startSeconds, startSeconds + 1));
    output.printf(
        "%nThree plans each ask for %d of the %d units of cell %s. Any two fit; three do not.%n",
        units, capacity, Cells.formatCell(cell));
    for (Outcome outcome : submitPlans(cluster.getTopology(), units, reservation)) {
      SubmitAnswer answer = outcome.answer();
      output.printf(
          "  %-6s via %-14s %-9s %s%n",
          outcome.operator(), outcome.region(), formatName(answer.status()), answer.id());
      ConflictAnswer conflict = answer.conflict();
      if (conflict != null) {
        output.printf("    rule %s, core %s%n", formatName(conflict.rule()), conflict.core());
        output.printf("    Details: bin/skyway explain %s%n", answer.id());
      }
    }
  }

  /** Returns the outcomes in position order. */
  private static List<Outcome> submitPlans(Topology topology, int units, Reservation reservation) {
    List<Topology.Node> nodes =
        IntStream.range(0, OPERATORS.size())
            .mapToObj(
                index -> topology.nodes().get(index * topology.regions().size() / OPERATORS.size()))
            .toList();
    List<SkywayClient> clients = new ArrayList<>();
    try {
      for (Topology.Node node : nodes) {
        clients.add(
            SkywayClient.connect(
                ClientConfig.of(List.of(ClientConfig.createEndpoint(node, false)))));
      }
      List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
      for (int index = 0; index < OPERATORS.size(); index++) {
        String operator = OPERATORS.get(index);
        String region = nodes.get(index).region();
        Plan plan =
            new Plan(
                operator,
                "demo",
                units,
                Noise.UNSTATED,
                false,
                List.of(reservation),
                List.of(),
                List.of());
        outcomes.add(
            clients
                .get(index)
                .submitPlanAsync(plan)
                .thenApply(answer -> new Outcome(operator, region, answer)));
      }
      return outcomes.stream()
          .map(CompletableFuture::join)
          .sorted(Comparator.comparing(outcome -> String.valueOf(outcome.answer().position())))
          .toList();
    } finally {
      clients.forEach(SkywayClient::close);
    }
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
