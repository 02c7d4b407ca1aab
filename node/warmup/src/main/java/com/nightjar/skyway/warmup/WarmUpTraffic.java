package com.nightjar.skyway.warmup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Sends generated plans and reads in a closed loop, so a slow machine builds no backlog. */
final class WarmUpTraffic {
  private static final String AUTHORITY = "authority";
  private static final int PLANS_PER_CONNECTION = 1_000;

  /** The other plans of a connection are sent at once, which takes the branches of a backlog. */
  private static final int PACED_PLANS_PER_CONNECTION = 400;

  private static final int PLANS_PER_HTTP1_PLAN = 17;
  private static final int PLANS_PER_BURST = 8;
  private static final int PLANS_PER_READ = 13;
  private static final int PLANS_PER_RARE_REQUESTS = 97;
  private static final int PLANS_PER_NEW_TOKEN = 7;
  private static final long LONG_READ_SECONDS = 1_800;
  private static final int MAX_READ_CELL_COUNT = 4;

  private final List<Topology.Node> nodes;
  private final int maxPlansPerSecond;
  private final Airspace airspace;
  private final @Nullable SslContext sslContext;
  private final @Nullable TokenSigner signer;
  private final Map<String, String> tokenByOperator = new HashMap<>();
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("warm-up", true), EpollIoHandler.newFactory());
  private final LongAdder okCount = new LongAdder();

  WarmUpTraffic(ClusterDirectory cluster, int maxPlansPerSecond) throws IOException {
    this.maxPlansPerSecond = maxPlansPerSecond;
    nodes = cluster.getTopology().nodes();
    airspace = cluster.getAirspace();
    if (cluster.isSecure()) {
      SecurityFiles files = cluster.getSecurityFiles();
      sslContext =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.OPENSSL)
              .trustManager(files.getCaCertificate().toFile())
              .build();
      signer = new TokenSigner(files.getTokenSigningKey());
    } else {
      sslContext = null;
      signer = null;
    }
  }

  /** Returns once the plans are answered, or early at the deadline. */
  void sendPlans(Iterator<Plan> plans, Deadline deadline) throws InterruptedException, IOException {
    while (plans.hasNext() && deadline.hasTimeLeft()) {
      List<WarmUpConnection> connections = new ArrayList<>();
      for (Topology.Node node : nodes) {
        connections.add(
            new WarmUpConnection(eventLoop, node, sslContext, /* usesHttp2= */ true, okCount));
      }
      connections.add(
          new WarmUpConnection(
              eventLoop, nodes.getFirst(), sslContext, /* usesHttp2= */ false, okCount));
      sendBatch(plans, connections, deadline);
      connections.forEach(WarmUpConnection::flushRequests);
      for (WarmUpConnection connection : connections) {
        connection.closeConnection();
      }
    }
  }

  /** Returns the number of responses with status 200. */
  long getOkCount() {
    return okCount.sum();
  }

  void stopEventLoop() throws InterruptedException {
    eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();
  }

  private void sendBatch(
      Iterator<Plan> plans, List<WarmUpConnection> connections, Deadline deadline)
      throws InterruptedException, IOException {
    long intervalNanos = TimeUnit.SECONDS.toNanos(1) / maxPlansPerSecond;
    long startNanos = System.nanoTime();
    for (int index = 0;
        index < PLANS_PER_CONNECTION * nodes.size() && plans.hasNext() && deadline.hasTimeLeft();
        index++) {
      if (index % PLANS_PER_BURST == 0 && index < PACED_PLANS_PER_CONNECTION * nodes.size()) {
        connections.forEach(WarmUpConnection::flushRequests);
        LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
      }
      int nodeIndex = index / PLANS_PER_BURST % nodes.size();
      Plan plan = plans.next();
      String token =
          index % PLANS_PER_NEW_TOKEN == 0 || !plan.constraints().isEmpty()
              ? createToken(plan)
              : getToken(plan.operator());
      // HTTP/1.1 takes a round trip for each plan, so waiting for it would limit all traffic.
      WarmUpConnection connection =
          index % PLANS_PER_HTTP1_PLAN == 0 && !connections.getLast().isFull()
              ? connections.getLast()
              : connections.get(nodeIndex);
      connection.writeRequest(
          HttpMethod.POST, "/v1/plans?wait_ms=9000", token, PlanWriter.DEFAULT.formatPlan(plan));
      if (index % PLANS_PER_READ == 0 && !plan.reservations().isEmpty()) {
        connection.writeRequest(
            HttpMethod.POST, "/v1/occupancy", token, formatArea(plan, index % 2 == 0));
      }
      if (index % PLANS_PER_RARE_REQUESTS == 0) {
        sendRareRequests(connections.get(nodeIndex + 1), plan, token);
      }
    }
  }

  /** A long window makes some responses exceed the serializer's buffer, but not need chunks. */
  private static byte[] formatArea(Plan plan, boolean isLong) {
    Reservation area = plan.reservations().getFirst();
    long startSeconds = area.window().getStartSeconds();
    Window window =
        isLong ? Window.ofSeconds(startSeconds, startSeconds + LONG_READ_SECONDS) : area.window();
    CellSet cells =
        isLong
            ? CellSet.of(area.cells().stream().limit(MAX_READ_CELL_COUNT).toArray())
            : area.cells();
    return new AreaRequest(cells, window).formatArea();
  }

  /** Takes each branch that real traffic takes only now and then. */
  private void sendRareRequests(WarmUpConnection connection, Plan plan, @Nullable String token)
      throws InterruptedException, IOException {
    ObjectNode json =
        (ObjectNode) ResponseJson.MAPPER.readTree(PlanWriter.DEFAULT.formatPlan(plan));
    json.set("operator", json.remove("operator"));
    String respelledPlan =
        json.put("units", plan.units())
            .toString()
            .replaceFirst("Z\"", "+00:00\"")
            .replace("Z\"", "-00:00\"")
            .replace("\":", "\" : ")
            .replace(",", ",\n ");
    connection.writeRequest(
        HttpMethod.POST, "/v1/plans", token, respelledPlan.getBytes(StandardCharsets.UTF_8));
    byte[] noBody = new byte[0];
    connection.writeRequest(
        HttpMethod.GET, "/v1/plans/" + PlanCodec.encodePlan(plan, airspace).id(), token, noBody);
    for (String target : List.of("/v1/state", "/v1/health", "/v1/plans/0")) {
      connection.writeRequest(HttpMethod.GET, target, getToken(AUTHORITY), noBody);
    }
  }

  private @Nullable String getToken(String operator) {
    return tokenByOperator.computeIfAbsent(operator, _ -> signToken(operator, Scope.PLANS));
  }

  private @Nullable String createToken(Plan plan) {
    return signToken(
        plan.operator(), plan.constraints().isEmpty() ? Scope.PLANS : Scope.CONSTRAINTS);
  }

  private @Nullable String signToken(String operator, Scope scope) {
    return signer == null
        ? null
        : signer.signToken(
            operator,
            operator.equals(AUTHORITY) && scope == Scope.PLANS
                ? Set.of(scope, Scope.AUTHORITY)
                : Set.of(scope),
            Instant.now().plus(Duration.ofHours(1)));
  }
}
