package com.nightjar.skyway.client;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Three regions of two shards on loopback, whose nodes answer from a script and log their requests.
 */
final class MockCluster implements AutoCloseable {
  static final List<String> REGIONS = List.of("home", "far", "near");

  /** One request other than a health probe and the two with which a client starts. */
  record Request(String node, String target, String session, String authorization, String body) {}

  /** Answers a request. */
  interface Responder {
    void writeResponse(Request request, HttpExchange exchange)
        throws IOException, InterruptedException;
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();
  final ShardMap shardMap = ShardMap.createHashed(2, new Airspace(AirspaceConfig.DEFAULT));
  volatile Responder responder;
  final Set<String> silentNodes = ConcurrentHashMap.newKeySet();
  volatile int healthStatus = 503;
  volatile AirspaceConfig airspace = AirspaceConfig.DEFAULT;

  /** If set, {@link #airspace} is that of a node that lags. */
  volatile AirspaceConfig latestAirspace;

  /** The session tokens that a restore has lost. */
  final Set<String> lostTokens = ConcurrentHashMap.newKeySet();

  private final Map<String, HttpServer> serverByNode = new HashMap<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Topology topology;

  MockCluster() throws IOException {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String region : REGIONS) {
      for (int shard = 0; shard < 2; shard++) {
        String name = region + "-" + shard;
        HttpServer server =
            HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                0,
                "/",
                exchange -> handleExchange(name, exchange));
        server.setExecutor(executor);
        server.start();
        serverByNode.put(name, server);
        nodes.add(
            new Topology.Node(
                name,
                region,
                shard,
                "127.0.0.1",
                nodes.size() + 1,
                server.getAddress().getPort(),
                0));
      }
    }
    topology =
        new Topology(
            List.of(
                new Topology.Region("home", 30, -90),
                new Topology.Region("far", 30, -120),
                new Topology.Region("near", 30, -91)),
            nodes);
  }

  ClientConfig createConfig() {
    return ClientConfig.of(
        List.of(ClientConfig.createEndpoint(topology.nodes().getFirst(), false)));
  }

  void stopNode(String name) {
    serverByNode.get(name).stop(0);
  }

  static void writeJson(HttpExchange exchange, int statusCode, Object answer) throws IOException {
    byte[] body = answer instanceof byte[] bytes ? bytes : ResponseJson.formatResponse(answer);
    exchange.sendResponseHeaders(statusCode, body.length);
    exchange.getResponseBody().write(body);
  }

  static void writeError(HttpExchange exchange, ErrorCode code) throws IOException {
    writeJson(
        exchange,
        code.getHttpStatus(),
        ErrorAnswer.of(new RequestException(code, "scripted " + code)));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    serverByNode.keySet().forEach(this::stopNode);
  }

  private void handleExchange(String node, HttpExchange exchange) throws IOException {
    try (exchange) {
      Request request =
          new Request(
              node,
              exchange.getRequestURI().toString(),
              exchange.getRequestHeaders().getFirst("Skyway-Session"),
              exchange.getRequestHeaders().getFirst("Authorization"),
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
      if (silentNodes.contains(node)) {
        new CountDownLatch(1).await();
      }
      if (request.session() != null && lostTokens.contains(request.session())) {
        writeJson(
            exchange,
            503,
            ErrorAnswer.of(new RequestException(ErrorCode.HISTORY_LOST, "Skyway-Session is lost")));
        return;
      }
      switch (request.target()) {
        case "/v1/cluster" ->
            writeJson(
                exchange,
                200,
                new ClusterAnswer(node, topology, shardMap, 0, null, List.of(), null, null));
        case "/v1/health" -> writeJson(exchange, healthStatus, Map.of());
        case "/v1/airspace" -> writeJson(exchange, 200, AirspaceJson.formatAirspace(airspace));
        case "/v1/airspace?consistency=latest" ->
            writeJson(
                exchange,
                200,
                AirspaceJson.formatAirspace(Objects.requireNonNullElse(latestAirspace, airspace)));
        default -> {
          requests.add(request);
          responder.writeResponse(request, exchange);
        }
      }
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
  }
}
