package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.cli.dev.TestPorts;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Real node processes of three regions with TLS and tokens, and the commands that reach them. */
final class SecureCluster {
  final ClusterDirectory cluster;
  final LocalCluster nodes;
  private final Path directory;

  SecureCluster(Path directory, int shardCount) throws Exception {
    this(directory, shardCount, new Airspace(AirspaceConfig.DEFAULT));
  }

  SecureCluster(Path directory, int shardCount, Airspace airspace) throws Exception {
    this(directory, shardCount, airspace, "[]");
  }

  SecureCluster(Path directory, int shardCount, Airspace airspace, String issuersJson)
      throws Exception {
    this.directory = directory;
    Topology topology =
        LocalCluster.createTopology(
            ReferenceNetwork.REGIONS.subList(0, 3),
            shardCount,
            TestPorts.findFirstPort(3 * shardCount));
    cluster =
        ClusterDirectory.create(
            directory.resolve("cluster"),
            topology,
            airspace,
            ShardMap.createHashed(shardCount, airspace),
            true);
    Files.writeString(cluster.getPath().resolve(ApiSecurity.ISSUERS_FILE_NAME), issuersJson);
    nodes = new LocalCluster(cluster, directory, List.of());
    nodes.startAllNodes();
    nodes.waitUntilHealthy();
  }

  /** The operator "authority" has all scopes, and any other has the scope plans. */
  String signToken(String operator) throws IOException {
    return signToken(operator, Instant.now().plusSeconds(3600));
  }

  String signToken(String operator, Instant expiry) throws IOException {
    return new TokenSigner(cluster.getSecurityFiles().getTokenSigningKey())
        .signToken(
            operator,
            operator.equals("authority") ? EnumSet.allOf(Scope.class) : Set.of(Scope.PLANS),
            expiry);
  }

  /** Returns the directory of a cluster with the same nodes and addresses, and other keys. */
  ClusterDirectory createForeignCluster(Path path) throws IOException, GeneralSecurityException {
    return ClusterDirectory.create(
        path, cluster.getTopology(), cluster.getAirspace(), cluster.getShardMap(), true);
  }

  URI getEndpoint(int nodeIndex) {
    return ClientConfig.createEndpoint(cluster.getTopology().nodes().get(nodeIndex), true);
  }

  ClientConfig createConfig(String operator, int nodeIndex) throws IOException {
    String token = signToken(operator);
    return ClientConfig.of(List.of(getEndpoint(nodeIndex)))
        .withCaCertificate(cluster.getSecurityFiles().getCaCertificate())
        .withToken(() -> token);
  }

  CommandResult runAs(String operator, String... arguments) throws IOException {
    return runWithToken(signToken(operator), arguments);
  }

  CommandResult runWithToken(String token, String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.addAll(
        List.of(
            "--cluster",
            cluster.getPath().toString(),
            "--session-file",
            directory.resolve("sessions").toString()));
    if (token != null) {
      all.add("--token=" + token);
    }
    return CommandResult.runCommand(all.toArray());
  }

  String writeFile(String content) throws IOException {
    return Files.writeString(directory.resolve(UUID.randomUUID().toString()), content).toString();
  }

  String writePlans(Plan... plans) throws IOException {
    return writeFile(Stream.of(plans).map(Output::formatJson).collect(Collectors.joining("\n")));
  }

  /** Returns a flight in layer 1 of one cell on the meridian 100 W, 10 to 20 minutes from now. */
  static Plan createFlight(
      String operator, String reference, double latitude, int units, boolean isEmergency) {
    long nowSeconds = Instant.now().getEpochSecond();
    Reservation reservation =
        new Reservation(
            CellSet.of(Cells.H3.latLngToCell(latitude, -100, 9)),
            0b10,
            Window.ofSeconds(nowSeconds + 600, nowSeconds + 1200));
    return new Plan(
        operator,
        reference,
        units,
        Noise.SILENT,
        isEmergency,
        List.of(reservation),
        List.of(),
        List.of());
  }
}
