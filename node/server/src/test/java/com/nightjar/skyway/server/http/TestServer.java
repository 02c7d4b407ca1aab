package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import com.nightjar.skyway.server.service.ApiServices;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.slf4j.helpers.NOPLogger;

/** An {@link ApiServer} on loopback in front of a {@link SerialReplica}. */
public final class TestServer implements AutoCloseable {
  public static final String HOST = "127.0.0.1";
  public static final long CELL = 0x8926cb91287ffffL;
  public static final Window WINDOW = Window.ofSeconds(1_800_000_000, 1_800_000_060);
  public static final Airspace AIRSPACE =
      AirspaceJson.parseAirspace(
          """
          {"capacities": [{"cells": ["8926cb91283ffff"], "capacity": 12}],
           "corridor_networks": [{"name": "dallas", "corridors": [
             {"name": "north", "cells": ["8926cb9128fffff"]}, {"name": "south", "cells": []}]}]}\
          """
              .getBytes(StandardCharsets.UTF_8));

  private final SerialReplica replica;
  private final SecurityFiles files;
  private final Topology.Node node;
  private final ApiConfig config;
  private final StepScheduler scheduler =
      new StepScheduler(Thread.currentThread().getThreadGroup());
  private final ApiServer server;

  private TestServer(SecurityFiles files, Duration idleTimeout) throws IOException {
    this(files, idleTimeout, AIRSPACE);
  }

  private TestServer(SecurityFiles files, Duration idleTimeout, Airspace airspace)
      throws IOException {
    replica = new SerialReplica(airspace);
    this.files = files;
    try (ServerSocket api = new ServerSocket(0);
        ServerSocket grpc = new ServerSocket(0)) {
      node =
          new Topology.Node(
              "dallas-0", "dallas", 0, HOST, 1, api.getLocalPort(), grpc.getLocalPort());
    }
    Topology topology =
        new Topology(List.of(new Topology.Region("dallas", 32.8, -96.8)), List.of(node));
    ApiSecurity security = files == null ? null : ApiSecurity.load(files, node.name());
    config =
        new ApiConfig(
            new FixedLayout(topology, airspace),
            Positions.ORIGIN,
            Positions.ORIGIN,
            () -> new Lineage(new UUID(0, 0), List.of()),
            Map::of,
            node.name(),
            node.host(),
            security,
            null,
            2,
            idleTimeout);
    server =
        ApiServer.start(
            config,
            replica,
            scheduler,
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            NOPLogger.NOP_LOGGER);
  }

  public static TestServer startInsecure() throws IOException {
    return startInsecure(Duration.ofMinutes(1));
  }

  public static TestServer startInsecure(Duration idleTimeout) throws IOException {
    return new TestServer(null, idleTimeout);
  }

  static TestServer startInsecure(Airspace airspace) throws IOException {
    return new TestServer(null, Duration.ofMinutes(1), airspace);
  }

  /** Generates the certificates and keys in {@code clusterDirectory}. */
  public static TestServer startSecure(Path clusterDirectory)
      throws IOException, GeneralSecurityException {
    SecurityFiles files = new SecurityFiles(clusterDirectory);
    CertificateAuthority.create(files, UUID.randomUUID()).issueNodeCertificate("dallas-0", HOST);
    TokenKeys.generateKeys(files);
    return new TestServer(files, Duration.ofMinutes(1));
  }

  /** Returns a flight through {@link #CELL}, whose capacity is 4. */
  public static Plan createFlight(String operator, String reference, int units) {
    Reservation reservation = new Reservation(CellSet.of(CELL), 1, WINDOW);
    return new Plan(
        operator,
        reference,
        units,
        Noise.SILENT,
        false,
        List.of(reservation),
        List.of(),
        List.of());
  }

  public static Plan createCancellation(String operator, PlanId... targets) {
    return new Plan(
        operator, "cancel", 1, Noise.SILENT, false, List.of(), List.of(), List.of(targets));
  }

  /** Returns a plan with every field and every type of constraint. */
  public static Plan createFullPlan(String operator) {
    CellSet cells = CellSet.of(CELL);
    Window window = new Window(WINDOW.startNanos() + 1, WINDOW.endNanos());
    List<Constraint> constraints =
        List.of(
            new Constraint.CapacityCap(window, cells, 0b1111, 3),
            new Constraint.NoiseCap(window, cells, 90),
            new Constraint.Freeze(window, cells),
            new Constraint.Freeze(
                new Constraint.Terms(
                    Window.createOpenEnded(window.startNanos()),
                    WeeklySchedule.of(
                        "Europe/Paris",
                        List.of(new WeeklySchedule.Period(DayOfWeek.SUNDAY, 79_200, 30))),
                    "Night"),
                cells,
                0b11,
                new Permits(List.of("bolt", "city"), true)),
            new Constraint.CorridorConstraint(window, true, List.of("north", "south"), 1),
            new Constraint.CorridorConstraint(window, false, List.of("south"), 1));
    return new Plan(
        operator,
        "full",
        2,
        0,
        true,
        List.of(new Reservation(cells, 0b101, window)),
        constraints,
        List.of(),
        new Plan.Options(
                RuleVersion.DEFAULT, new FreezeExit(CELL, 2, window.startNanos()), null, true)
            .withRetryCount(2)
            .withAircraft(new Aircraft("N123AB", "+1 555 0100"))
            .withAnnotations(
                PlanAnnotations.NONE
                    .withFlightStart(window.startNanos() - 1)
                    .withTotalShift(-60 * Window.NANOS_PER_SECOND)
                    .withFlightParts(List.of(new PlanId(4, 5, 6)))
                    .withPreemptionTargets(List.of(new PlanId(1, 2, 3)))));
  }

  ApiServices getServices() {
    return server.getServices();
  }

  /** Returns a second set of services in front of the same replica. */
  ApiServices createServices() {
    return ApiServices.create(
        config, replica, new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
  }

  public SerialReplica getReplica() {
    return replica;
  }

  public Topology.Node getNode() {
    return node;
  }

  /** Returns null for an insecure server. */
  public SecurityFiles getSecurityFiles() {
    return files;
  }

  public String signToken(String operator, Scope... scopes) throws IOException {
    return new TokenSigner(files.getTokenSigningKey())
        .signToken(operator, Set.of(scopes), Instant.now().plusSeconds(600));
  }

  void drainConnections() {
    server.drainConnections();
  }

  public boolean waitForResponses(Duration timeout) throws InterruptedException {
    return server.waitForResponses(timeout);
  }

  @Override
  public void close() {
    server.close();
    replica.close();
    try {
      scheduler.stopThreads();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
