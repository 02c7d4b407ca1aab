package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;

import com.nightjar.skyway.model.ReferenceNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Submits plans to a group on the reference network, and measures the simulated time until the
 * submitting member has the plan's commit and every watermark at its position.
 */
final class VerdictTimer {
  private static final long RETRY_MICROS = 500_000;

  private static final class Plan {
    int memberIndex;
    long submittedMicros;
    long latencyMicros = Long.MAX_VALUE;
  }

  private record Attempt(Plan plan, SimulatedEntry entry) {}

  final SimulatedGroup group;
  final SimulatedConnections connections;
  long submitIntervalMicros = 1_000;
  IntUnaryOperator payloadBytesByMember = _ -> 16;

  private final List<Plan> plans = new ArrayList<>();
  private final List<List<Attempt>> attemptsByMember = new ArrayList<>();

  VerdictTimer(long seed, long flushIntervalMicros) {
    group = new SimulatedGroup(ReferenceNetwork.REGIONS.size(), seed);
    group.flushIntervalMicros = flushIntervalMicros;
    group.readsFramesAtPolls = true;
    connections = new SimulatedConnections(group);
    Arrays.fill(connections.jitterMicros, 600);
    for (SimulatedMember member : group.members) {
      List<Integer> roundTripMillis = ReferenceNetwork.ROUND_TRIP_MILLIS.get(member.index);
      Arrays.setAll(group.network.delayMicros[member.index], to -> 500L * roundTripMillis.get(to));
      member.syncMicros = 500;
      member.pollListener = () -> recordVerdicts(member);
      attemptsByMember.add(new ArrayList<>());
    }
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    runLoad(2 * SECOND_MICROS);
    clearLatencies();
  }

  /** Submits plans to random running members. */
  void runLoad(long durationMicros) {
    long endMicros = group.getNowMicros() + durationMicros;
    while (group.getNowMicros() < endMicros) {
      Plan plan = new Plan();
      plan.memberIndex = group.random.nextInt(group.members.size());
      plan.submittedMicros = group.getNowMicros();
      SimulatedMember member = group.getMember(plan.memberIndex);
      if (member.isRunning()) {
        plans.add(plan);
        member.runTask(() -> proposePlan(member, plan));
      }
      group.runFor(1 + group.random.nextLong(2 * submitIntervalMicros));
    }
  }

  void pauseRepeatedly(int memberIndex, long pauseMicros, long periodMicros) {
    group.getMember(memberIndex).pauseProcess(pauseMicros);
    group.scheduleEvent(
        periodMicros, () -> pauseRepeatedly(memberIndex, pauseMicros, periodMicros));
  }

  void clearLatencies() {
    plans.clear();
  }

  /** Waits for the last verdicts. A plan that has none then counts as infinitely slow. */
  long measureLatencyMicros(IntPredicate memberFilter, double quantile) {
    group.runFor(
        Math.max(0, plans.getLast().submittedMicros + SECOND_MICROS - group.getNowMicros()));
    long[] sorted =
        plans.stream()
            .filter(plan -> memberFilter.test(plan.memberIndex))
            .mapToLong(plan -> plan.latencyMicros)
            .sorted()
            .toArray();
    return sorted[(int) (quantile * (sorted.length - 1))];
  }

  private void proposePlan(SimulatedMember member, Plan plan) {
    if (plan.latencyMicros != Long.MAX_VALUE) {
      return;
    }
    int target = member.replicator.selectAppendingMember(true);
    if (target == member.index) {
      appendPlan(member, plan);
    } else if (target >= 0) {
      SimulatedMember peer = group.getMember(target);
      int byteCount = payloadBytesByMember.applyAsInt(plan.memberIndex);
      member.replicator.recordForward(target, byteCount);
      connections.sendProposal(member.index, target, byteCount, () -> appendPlan(peer, plan));
    }
    member.scheduleTask(RETRY_MICROS, () -> proposePlan(member, plan));
  }

  private void appendPlan(SimulatedMember member, Plan plan) {
    if (member.replicator.canAppend()) {
      attemptsByMember
          .get(plan.memberIndex)
          .add(
              new Attempt(
                  plan, member.appendEntry(0, payloadBytesByMember.applyAsInt(plan.memberIndex))));
    }
  }

  private void recordVerdicts(SimulatedMember member) {
    long watermark = member.listener.getMinWatermark();
    List<Attempt> attempts = attemptsByMember.get(member.index);
    for (Attempt attempt : attempts) {
      if (attempt.entry().position() <= watermark
          && member.listener.commitTimesMicros.containsKey(attempt.entry().id())) {
        attempt.plan().latencyMicros = group.getNowMicros() - attempt.plan().submittedMicros;
      }
    }
    attempts.removeIf(attempt -> attempt.plan().latencyMicros != Long.MAX_VALUE);
  }
}
