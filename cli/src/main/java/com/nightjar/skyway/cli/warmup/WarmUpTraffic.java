package com.nightjar.skyway.cli.warmup;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.bench.workload.GeneratedWorkload;
import com.nightjar.skyway.cli.ClusterTls;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Sends generated plans and reads in a closed loop, so a slow machine builds no backlog. */
final class WarmUpTraffic {
  private static final int CONNECTION_COUNT = 96;

  /** 4,000 plans a second keep the compiler busy. More would only take its CPU. */
  private static final long MIN_PLAN_INTERVAL_NANOS = 250_000;

  private static final int PLANS_PER_CONNECTION = 100;
  private static final int PLANS_PER_DUPLICATE = 50;
  private static final int PLANS_PER_READ = 12;
  private static final long LONG_READ_SECONDS = 1_800;
  private static final int MAX_READ_CELL_COUNT = 4;

  private final List<Topology.Node> nodes;
  private final GeneratedWorkload workload;
  private final Airspace airspace;
  private final SocketFactory socketFactory;
  private final @Nullable TokenSigner signer;
  private final Map<String, String> tokenByOperator = new ConcurrentHashMap<>();
  private final BlockingQueue<Plan> plans = new ArrayBlockingQueue<>(CONNECTION_COUNT);
  private final LongAdder answerCount = new LongAdder();

  WarmUpTraffic(ClusterDirectory cluster, GeneratedWorkload workload) throws IOException {
    this.nodes = cluster.getTopology().nodes();
    this.workload = workload;
    airspace = cluster.getAirspace();
    if (cluster.isSecure()) {
      socketFactory = ClusterTls.createClientContext(cluster).getSocketFactory();
      signer = new TokenSigner(cluster.getSecurityFiles().getTokenSigningKey());
    } else {
      socketFactory = SocketFactory.getDefault();
      signer = null;
    }
  }

  /**
   * Sends until {@code maxPlanCount} or the deadline, and returns the number of answers with status
   * 200.
   */
  long sendRequests(int maxPlanCount, long deadlineNanos) throws InterruptedException {
    List<Thread> senders = new ArrayList<>();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      Topology.Node node = nodes.get(index % nodes.size());
      senders.add(Thread.ofPlatform().name("warm-up").daemon().start(() -> runSender(node)));
    }
    try {
      Iterator<Plan> source = workload.streamPlans(Instant.now().getEpochSecond()).iterator();
      long startNanos = System.nanoTime();
      for (long planCount = 0;
          planCount < maxPlanCount && deadlineNanos - System.nanoTime() > 0;
          planCount++) {
        LockSupport.parkNanos(startNanos + planCount * MIN_PLAN_INTERVAL_NANOS - System.nanoTime());
        Plan plan = source.next();
        for (int copy = planCount % PLANS_PER_DUPLICATE == 0 ? 2 : 1; copy > 0; copy--) {
          plans.offer(plan, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
      }
    } finally {
      senders.forEach(Thread::interrupt);
    }
    return answerCount.sum();
  }

  private void runSender(Topology.Node node) {
    try {
      while (true) {
        try (WarmUpConnection connection =
            new WarmUpConnection(socketFactory.createSocket(node.host(), node.apiPort()))) {
          for (int planIndex = 0; planIndex < PLANS_PER_CONNECTION; planIndex++) {
            sendPlan(connection, plans.take(), planIndex);
          }
        }
      }
    } catch (IOException | InterruptedException error) {
      LoggerFactory.getLogger(WarmUpTraffic.class).debug("a warm-up connection ended", error);
    }
  }

  private void sendPlan(WarmUpConnection connection, Plan plan, int planIndex) throws IOException {
    String token = tokenByOperator.computeIfAbsent(plan.operator(), this::createToken);
    countAnswer(
        connection.sendRequest(
            "POST /v1/plans?wait_ms=1000", token, PlanWriter.DEFAULT.formatPlan(plan)));
    if (planIndex % PLANS_PER_READ == 0 && !plan.reservations().isEmpty()) {
      Reservation area = plan.reservations().getFirst();
      // A long window makes some answers exceed the serializer's buffer, but not need chunks.
      long startSeconds = area.window().getStartSeconds();
      Window window =
          planIndex % (2 * PLANS_PER_READ) == 0
              ? area.window()
              : Window.ofSeconds(startSeconds, startSeconds + LONG_READ_SECONDS);
      CellSet cells = CellSet.of(area.cells().stream().limit(MAX_READ_CELL_COUNT).toArray());
      byte[] body = new AreaRequest(cells, window).formatArea();
      countAnswer(connection.sendRequest("POST /v1/occupancy", token, body));
    }
    if (planIndex == 0) {
      sendRareRequests(connection, plan, token);
    }
  }

  /** Takes each branch that real traffic takes only now and then. */
  private void sendRareRequests(WarmUpConnection connection, Plan plan, String token)
      throws IOException {
    byte[] noBody = new byte[0];
    PlanId id = PlanCodec.encodePlan(plan, airspace).id();
    for (String target : List.of("/v1/state", "/v1/health", "/v1/plans/" + id, "/v1/plans/0")) {
      countAnswer(connection.sendRequest("GET " + target, token, noBody));
    }
    String respelledPlan =
        new String(PlanWriter.DEFAULT.formatPlan(plan), StandardCharsets.UTF_8)
            .replace("Z\"", "+00:00\"")
            .replace("\":", "\" : ")
            .replace(",", ",\n ");
    countAnswer(
        connection.sendRequest(
            "POST /v1/plans", token, respelledPlan.getBytes(StandardCharsets.UTF_8)));
  }

  private void countAnswer(int status) {
    answerCount.add(status == 200 ? 1 : 0);
  }

  private String createToken(String operator) {
    return signer == null
        ? ""
        : signer.signToken(
            operator, Set.of(Scope.values()), Instant.now().plus(Duration.ofHours(1)));
  }
}
