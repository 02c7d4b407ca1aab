package com.nightjar.skyway.cli.dev;

import static com.nightjar.skyway.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two shards with index limits of 64 MiB. All plans are in one zone, and fill over half of one. */
@Timeout(600)
class LayoutSpaceTest {
  private static final CellSet CELLS = CellSet.of(0x8926cb91287ffffL);

  private final List<Process> processes = new ArrayList<>();
  private final long startSeconds = Instant.now().getEpochSecond() + 3600;
  @TempDir private Path directory;

  @AfterEach
  void stopNodes() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void refusesOrAbortsChangeWhoseCopyDoesNotFitFullestShard() throws Exception {
    Topology topology = startCluster();
    String clusterOption = "--cluster=" + directory.resolve("cluster");
    try (SkywayClient client =
        SkywayClient.connect(
            ClientConfig.of(
                List.of(ClientConfig.createEndpoint(topology.nodes().getFirst(), false))))) {
      IntStream.range(0, 270).forEach(index -> client.submitPlan(createScheduledFreezes(index)));
      Path corridors =
          Files.writeString(
              directory.resolve("corridors.json"),
              """
              {"corridor_networks": [{"name": "new", "corridors": [{"name": "new-1", "cells": []}]}]}
              """);

      CommandResult sameMap =
          runCommand(
              "layout", "change", clusterOption, "--add-corridors=" + corridors, "--dry-run");
      CommandResult newMap = runCommand("layout", "change", clusterOption, "--partitions=2");

      assertThat(sameMap.errors() + newMap.errors())
          .containsSubsequence(
              "its second replica needs about", "too little index memory", "is aborted");
      Reservation reservation = new Reservation(CELLS, 1, createWindow(-10));
      assertThat(
              client
                  .submitPlan(
                      new Plan(
                          "acme",
                          "flight",
                          1,
                          60,
                          false,
                          List.of(reservation),
                          List.of(),
                          List.of()))
                  .status())
          .isEqualTo(PlanStatus.ADMITTED);
    }
  }

  private Topology startCluster() throws Exception {
    Topology topology =
        LocalCluster.createTopology(
            ReferenceNetwork.REGIONS.subList(0, 1), 2, TestPorts.findFirstPort(2));
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    // A rebalanced map leaves the zone in shard 0.
    ShardMap map = new ShardMap(2, List.of(Zones.getCellZone(CELLS.getCell(0)) + 1), List.of());
    Path cluster = directory.resolve("cluster");
    ClusterDirectory.create(cluster, topology, airspace, map, false);
    for (Topology.Node node : topology.nodes()) {
      ProcessBuilder command =
          NodeProcess.createCommand(
              List.of(
                  "node",
                  "--stop-on-end-of-input",
                  "--cluster=" + cluster,
                  "--name=" + node.name(),
                  "--data=" + directory.resolve(node.name())));
      command.command().add(1, "-Xmx512m");
      processes.add(
          command
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(node.name() + ".log").toFile())
              .start());
    }
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (Topology.Node node : topology.nodes()) {
        HttpRequest health =
            HttpRequest.newBuilder(URI.create(node.formatApiUrl(false) + "/v1/health"))
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        while (!http.sendAsync(health, HttpResponse.BodyHandlers.discarding())
            .handle((response, error) -> error == null && response.statusCode() == 200)
            .get()) {
          assertThat(processes).allMatch(Process::isAlive);
          Thread.sleep(100);
        }
      }
    }
    return topology;
  }

  /** Returns a plan that takes about 150 KB of the index. */
  private Plan createScheduledFreezes(int planIndex) {
    WeeklySchedule schedule =
        WeeklySchedule.of(
            "UTC",
            IntStream.range(0, 64)
                .mapToObj(index ->
                    new WeeklySchedule.Period(DayOfWeek.MONDAY, 120 * index, 120 * index + 60))
                .toList());
    List<Constraint> freezes =
        IntStream.range(64 * planIndex, 64 * planIndex + 64)
            .<Constraint>mapToObj(index ->
                new Constraint.Freeze(
                    new Constraint.Terms(createWindow(index), schedule, ""), CELLS, 1))
            .toList();
    return new Plan("city" + planIndex, "rule", 1, 60, false, List.of(), freezes, List.of());
  }

  private Window createWindow(int minute) {
    return Window.ofSeconds(startSeconds + 60L * minute, startSeconds + 60L * minute + 60);
  }
}
