package com.nightjar.skyway.bench.load;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Leaves failed nodes as the Java client does: see {@link LoadConfig.Failover#PROBES} and
 * journal/client-failover.md. It is confined to one event loop.
 */
final class NodeProbes {
  private static final long MAX_UNPROBED_WAIT_MICROS = 300_000;
  private static final long SILENCE_MICROS = 500_000;
  private static final long SUSPICION_MICROS = 1_000_000;
  private static final int USED_NEIGHBOR_COUNT = 4;

  /** Requests a node's health, and later calls {@link #recordProbe}. */
  @FunctionalInterface
  interface ProbeSender {
    void sendProbe(int node);
  }

  private static final class NodeState {
    /** From the oldest incomplete attempt on. */
    final Deque<HttpAttempt> attempts = new ArrayDeque<>();

    int inFlightCount;

    /** The last answer, or the first attempt after a time without any. */
    long activeMicros;

    long probeMicros;
    long failureMicros;
    boolean isProbing;
    boolean hasFailed;
  }

  private final List<NodeState> states;
  private final ProbeSender sender;
  private long answerMicros;

  NodeProbes(int nodeCount, ProbeSender sender) {
    this.sender = sender;
    states = Stream.generate(NodeState::new).limit(nodeCount).toList();
  }

  boolean hasFailed(int node) {
    return states.get(node).hasFailed;
  }

  /** Returns the first of {@code nodes}, or else the least used of the nearest, or -1. */
  int selectNode(List<Integer> nodes) {
    return hasFailed(nodes.getFirst())
        ? nodes.stream()
            .filter(node -> !hasFailed(node))
            .limit(USED_NEIGHBOR_COUNT)
            .min(Comparator.comparingInt(node -> states.get(node).inFlightCount))
            .orElse(-1)
        : nodes.getFirst();
  }

  void startAttempt(int node, HttpAttempt attempt, long nowMicros) {
    NodeState state = states.get(node);
    state.activeMicros = state.inFlightCount++ == 0 ? nowMicros : state.activeMicros;
    state.attempts.add(attempt);
  }

  void finishAttempt(int node, int status, long nowMicros) {
    NodeState state = states.get(node);
    state.inFlightCount--;
    while (state.attempts.peek() instanceof HttpAttempt first && first.isComplete()) {
      state.attempts.remove();
    }
    if (status > 0) {
      state.activeMicros = nowMicros;
      answerMicros = nowMicros;
    }
  }

  void recordFailure(int node, long nowMicros) {
    states.get(node).hasFailed = true;
    states.get(node).failureMicros = nowMicros;
  }

  void recordProbe(int node, int status, long nowMicros) {
    NodeState state = states.get(node);
    state.isProbing = false;
    if (status == 200) {
      state.activeMicros = nowMicros;
      state.hasFailed &= nowMicros - state.failureMicros < SUSPICION_MICROS;
    } else {
      recordFailure(node, nowMicros);
    }
  }

  /** Sends the due probes, and fails the attempts at a node that is silent while another is not. */
  void checkNodes(long nowMicros) {
    for (int node = 0; node < states.size(); node++) {
      NodeState state = states.get(node);
      if (state.isProbing) {
        if (Math.min(nowMicros, answerMicros) - state.probeMicros >= SILENCE_MICROS
            && state.activeMicros < state.probeMicros
            && !state.attempts.isEmpty()) {
          recordFailure(node, nowMicros);
          HttpAttempt.failAttempts(state.attempts, "the node is silent");
        }
      } else if (isProbeDue(state, nowMicros)) {
        state.isProbing = true;
        state.probeMicros = nowMicros;
        sender.sendProbe(node);
      }
    }
  }

  private static boolean isProbeDue(NodeState state, long nowMicros) {
    return (state.hasFailed && nowMicros - state.failureMicros >= SUSPICION_MICROS)
        || (!state.attempts.isEmpty()
            && nowMicros - Math.max(state.activeMicros, state.probeMicros)
                >= MAX_UNPROBED_WAIT_MICROS);
  }
}
