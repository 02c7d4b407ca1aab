package com.nightjar.skyway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationFilesTest {
  @TempDir private Path directory;

  @Test
  void emptyAirspaceFileHasDefaults() throws IOException {
    Path path = Files.writeString(directory.resolve("airspace.json"), "\uFEFF{}\r\n");

    assertThat(AirspaceJson.readFile(path).getConfig()).isEqualTo(AirspaceConfig.DEFAULT);
  }

  @Test
  void readsWhatItWrote() throws IOException {
    Path path = directory.resolve("file.json");
    AirspaceConfig airspace =
        new AirspaceConfig(
            9,
            2,
            12.5,
            30,
            0,
            3,
            List.of(new AirspaceConfig.Capacity(CellSet.of(0x8926cb91287ffffL), 7)),
            PlanReaderTest.AIRSPACE.getConfig().corridorNetworks());
    Topology topology =
        new Topology(
            List.of(new Topology.Region("dallas", 32.777, -96.797)),
            List.of(
                new Topology.Node("a", "dallas", 0, "127.0.0.1", 7000, 8000, 0),
                new Topology.Node("b", "dallas", 1, "127.0.0.1", 7001, 8001, 9001)));
    ShardMap shardMap = new ShardMap(2, List.of(5), List.of(9));

    AirspaceJson.writeFile(path, airspace);
    assertThat(AirspaceJson.readFile(path).getConfig()).isEqualTo(airspace);
    TopologyJson.writeFile(path, topology);
    assertThat(TopologyJson.readFile(path)).isEqualTo(topology);
    ShardMapJson.writeFile(path, shardMap);
    assertThat(ShardMapJson.readFile(path)).isEqualTo(shardMap);
    ShardMap partitioned =
        new ShardMap(3, List.of(0, 0, 1), List.of(5, 6, 7), List.of(2, 0, 1, 0), List.of(9));
    ShardMapJson.writeFile(path, partitioned);
    assertThat(ShardMapJson.readFile(path)).isEqualTo(partitioned);
  }

  /** Stored configuration hashes cover these bytes. */
  @Test
  void hashedTextKeepsItsReleasedForm() {
    String airspace =
        """
        {"cell_resolution":9,"layer_count":4,"layer_height_m":30,"slot_seconds":60,"default_capacity":4,\
        "max_linked_corridors":24,"capacities":[{"cells":["8926cb91287ffff"],"capacity":7}],\
        "corridor_networks":[{"name":"a","corridors":[{"name":"b","cells":["8926cb91287ffff"]}]}]}\
        """;
    String topology =
        """
        {"regions":[{"name":"a","lat":32.0,"lng":-96.797}],"nodes":[\
        {"name":"b","region":"a","shard":0,"host":"h","peer_port":1,"api_port":2},\
        {"name":"c","region":"a","shard":1,"host":"h","peer_port":3,"api_port":4,"grpc_port":5}]}\
        """;
    AirspaceConfig config =
        AirspaceJson.parseAirspace(airspace.getBytes(StandardCharsets.UTF_8)).getConfig();
    Topology nodes =
        JsonInput.parseDocument(
            topology.getBytes(StandardCharsets.UTF_8), TopologyJson::readTopology);

    assertThat(
            JsonOutput.formatDocument(
                generator -> AirspaceJson.writeHashedAirspace(generator, config)))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(airspace);
    assertThat(JsonOutput.formatDocument(generator -> TopologyJson.writeTopology(generator, nodes)))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(topology);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"layers": 4}                                | layers is an unknown field
          {"layer_count": 4, "layer_count": 4}         | layer_count is repeated
          {"layer_count": "4"}                         | layer_count is "4", expected an integer
          {"capacities": [null]}                       | capacities[0] is null, expected an object
          {"capacities": [{"cells": [], "capacity": null}]} | capacities[0] lacks the required field capacity
          """)
  void refusesMalformedAirspace(String json, String expectedMessage) {
    assertThatThrownBy(() -> AirspaceJson.parseAirspace(json.getBytes(StandardCharsets.UTF_8)))
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void failureNamesFileFieldAndValue() throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("topology.json"),
            "{\"regions\": [{\"name\": \"a\", \"lat\": -96.8}]}");

    assertThatThrownBy(() -> TopologyJson.readFile(path))
        .hasMessage(path + ": regions[0].lat is -96.8, expected degrees from -90 to 90");
  }
}
