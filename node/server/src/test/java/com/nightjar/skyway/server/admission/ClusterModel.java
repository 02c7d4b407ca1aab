package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.replica.NodeLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Twelve policies and their clients, in steps of 1 ms. Each node has one processor, which applies
 * every node's plans, and receives and refuses its own requests.
 */
final class ClusterModel {
  static final int NODE_COUNT = 12;
  static final int ROUND_TRIP_MILLIS = 85;

  private static final int REPORT_MILLIS = 75;
  private static final int BODY_BYTES = 2_000;

  // Processor time, in units of applying one plan.
  private static final double ACCEPTANCE_WORK = 4;
  private static final double REFUSAL_WORK = 0.25;

  enum RetryRule {
    NEVER,
    AFTER_RETRY_AFTER,
    AT_ONCE_AT_SAME_NODE,
    AT_ONCE_AT_NEXT_NODE
  }

  /** All attempts of one request. A time is -1 until its event. */
  static final class Operation {
    int index;
    int homeNode;
    String operator = "";
    boolean isUrgent;
    int dueMillis;
    int startMillis = -1;
    int firstRefusalDelayMillis = -1;
    int maxRefusalDelayMillis;
    int lastSendMillis;
    int attemptCount;
    double attemptLatencyMillis;
  }

  final List<Operation> operations = new ArrayList<>();

  private final List<Node> nodes = IntStream.range(0, NODE_COUNT).mapToObj(Node::new).toList();
  private final Map<Integer, List<Runnable>> tasksByMillis = new HashMap<>();
  private final List<Long> groupDelaysMicros = new ArrayList<>(List.of(0L));
  private final Random random = new Random(1);
  private final double capacityPerMilli;
  private final double workPerMilli;
  private final RetryRule retryRule;
  private int nowMillis;
  private double dueCount;
  private int silentCount;
  private int failoverMillis;

  ClusterModel(int capacityPerSecond, RetryRule retryRule) {
    this.retryRule = retryRule;
    capacityPerMilli = capacityPerSecond / 1e3;
    workPerMilli = capacityPerMilli * (1 + ACCEPTANCE_WORK / NODE_COUNT);
  }

  /** Stops the processes of the first {@code nodeCount} nodes. Their requests arrive afterwards. */
  void pauseNodes(int nodeCount, int durationMillis) {
    nodes.subList(0, nodeCount).forEach(node -> node.resumeMillis = nowMillis + durationMillis);
  }

  /**
   * Cuts off the first {@code nodeCount} nodes. Their clients keep sending until the first timeout,
   * then resend all open requests to other nodes, and use those from then on.
   */
  void silenceNodes(int nodeCount, int timeoutMillis) {
    silentCount = nodeCount;
    failoverMillis = nowMillis + timeoutMillis;
  }

  /** {@code loadFactor} gives the demand at each time, as a multiple of the capacity. */
  void runLoad(int durationMillis, IntToDoubleFunction loadFactor) {
    for (int step = 0; step < durationMillis; step++) {
      nowMillis++;
      dueCount += capacityPerMilli * loadFactor.applyAsDouble(nowMillis);
      while (operations.size() < dueCount) {
        Operation operation = createOperation();
        nodes.get(operation.homeNode).receiveAttempt(operation);
      }
      if (tasksByMillis.remove(nowMillis) instanceof List<Runnable> tasks) {
        tasks.forEach(Runnable::run);
      }
      nodes.forEach(Node::runStep);
      long[] delays = nodes.stream().skip(silentCount).mapToLong(Node::getDelayMicros).toArray();
      Arrays.sort(delays);
      groupDelaysMicros.add(delays[(delays.length - 1) / 2]);
    }
  }

  /** Operator 0 sends a tenth of all requests, and operator 399 a three-thousandth. */
  private Operation createOperation() {
    Operation operation = new Operation();
    operation.index = operations.size();
    operation.homeNode = random.nextInt(NODE_COUNT);
    operation.operator = Integer.toString((int) Math.pow(400, random.nextDouble())).intern();
    operation.isUrgent = random.nextInt(20) == 0;
    operation.dueMillis = nowMillis;
    operations.add(operation);
    return operation;
  }

  private void scheduleTask(int timeMillis, Runnable task) {
    tasksByMillis.computeIfAbsent(timeMillis, _ -> new ArrayList<>()).add(task);
  }

  private final class Node {
    final AdmissionPolicy policy = new AdmissionPolicy(512 << 20);
    final int index;
    double backlog;
    int resumeMillis;
    int measurementMillis;

    Node(int index) {
      this.index = index;
    }

    long getDelayMicros() {
      return nowMillis < resumeMillis ? 0 : (long) (1_000 * backlog / workPerMilli);
    }

    void receiveAttempt(Operation operation) {
      if (index < silentCount) {
        Node substitute = nodes.get(silentCount + index % (NODE_COUNT - silentCount));
        scheduleTask(
            Math.max(nowMillis + 1, failoverMillis), () -> substitute.receiveAttempt(operation));
        return;
      }
      if (nowMillis < resumeMillis) {
        scheduleTask(resumeMillis + 1, () -> receiveAttempt(operation));
        return;
      }
      operation.attemptCount++;
      operation.lastSendMillis = nowMillis;
      RequestContent content =
          new TestContent(
              BODY_BYTES,
              /* isSubmission= */ true,
              operation.isUrgent,
              operation.homeNode,
              operation.index);
      Attempt attempt = new Attempt(this, operation, content);
      if (policy.tryStartRequest(operation.operator, content, 1_000L * nowMillis)) {
        attempt.startRequest();
      } else if (policy.queueRequest(attempt, 1_000L * nowMillis) != null) {
        attempt.sendRefusal();
      }
    }

    void runStep() {
      if (nowMillis < resumeMillis) {
        return;
      }
      backlog = Math.max(0, backlog - workPerMilli);
      if (1_000L * (nowMillis - measurementMillis) >= Usage.INTERVAL_MICROS) {
        measurementMillis = nowMillis;
        long groupDelayMicros = groupDelaysMicros.get(Math.max(0, nowMillis - REPORT_MILLIS));
        policy.recordLoad(
            new NodeLoad(getDelayMicros(), groupDelayMicros, 0.5), 1_000L * nowMillis);
      }
      policy.pollRequests(1_000L * nowMillis);
    }
  }

  private final class Attempt extends QueuedRequest {
    private final Node node;
    private final Operation operation;
    private final int sendMillis = nowMillis;

    Attempt(Node node, Operation operation, RequestContent content) {
      super(operation.operator, content);
      this.node = node;
      this.operation = operation;
    }

    @Override
    void startRequest() {
      operation.startMillis = nowMillis;
      operation.attemptLatencyMillis =
          ROUND_TRIP_MILLIS + nowMillis - sendMillis + node.backlog / workPerMilli;
      node.backlog += ACCEPTANCE_WORK;
      nodes.forEach(replica -> replica.backlog++);
    }

    @Override
    void rejectRequest(Refusal refusal) {
      node.backlog += REFUSAL_WORK;
    }

    @Override
    void sendRefusal() {
      if (operation.attemptCount == 1) {
        operation.firstRefusalDelayMillis = nowMillis - sendMillis;
      }
      operation.maxRefusalDelayMillis =
          Math.max(operation.maxRefusalDelayMillis, nowMillis - sendMillis);
      if (retryRule != RetryRule.NEVER) {
        Node next =
            retryRule == RetryRule.AT_ONCE_AT_NEXT_NODE
                ? nodes.get((node.index + 1) % NODE_COUNT)
                : node;
        int delayMillis =
            retryRule == RetryRule.AFTER_RETRY_AFTER
                ? (1_000 + random.nextInt(500)) << Math.min(operation.attemptCount - 1, 2)
                : 5;
        scheduleTask(nowMillis + delayMillis, () -> next.receiveAttempt(operation));
      }
    }
  }
}
