package com.nightjar.skyway.replication;

import com.nightjar.skyway.link.Link;
import com.nightjar.skyway.link.LinkGroup;
import java.nio.ByteBuffer;

/**
 * Carries a group's live frames packet by packet over production {@link Link}s. Packets stay in
 * order. The links are part of the network, so they outlast a member's pause or crash.
 */
final class SimulatedConnections {
  private static final int CARRIER_BYTES = 60;
  private static final long TIMER_MICROS = 2_000;

  /** The highest random delay of the frames that each member sends. */
  final long[] jitterMicros;

  final long[][] frameBytes;
  final long[][] wireBytes;
  double lossRate;

  /** The mean number of consecutive packets that a loss takes. */
  int meanRunLength = 1;

  /** A bottleneck drops a packet that would wait longer. */
  long maxQueueMicros = 50_000;

  private final SimulatedGroup group;
  private final Link[][] links;
  private final long[][] arrivalMicros;
  private final boolean[][] isLosing;
  private long frameJitterMicros;

  SimulatedConnections(SimulatedGroup group) {
    int memberCount = group.members.size();
    this.group = group;
    jitterMicros = new long[memberCount];
    frameBytes = new long[memberCount][memberCount];
    wireBytes = new long[memberCount][memberCount];
    links = new Link[memberCount][memberCount];
    arrivalMicros = new long[memberCount][memberCount];
    isLosing = new boolean[memberCount][memberCount];
    for (SimulatedMember from : group.members) {
      LinkGroup linkGroup = new LinkGroup();
      for (SimulatedMember to : group.members) {
        links[from.index][to.index] =
            new Link(
                linkGroup,
                (_, packet) -> sendPacket(from.index, to.index, packet),
                group.getNowMicros());
      }
    }
    group.network.connections = this;
    runTimers();
  }

  void sendFrame(int from, int to, ByteBuffer frame) {
    frameBytes[from][to] += frame.remaining();
    frameJitterMicros = group.random.nextLong(jitterMicros[from] + 1);
    links[from][to].queueMessage(0, frame);
    links[from][to].sendPackets(group.getNowMicros());
    frameJitterMicros = 0;
  }

  private void sendPacket(int from, int to, ByteBuffer packet) {
    SimulatedNetwork network = group.network;
    int byteCount = CARRIER_BYTES + packet.remaining();
    int bottleneck = network.bottleneckIndex.applyAsInt(from, to);
    wireBytes[from][to] += byteCount;
    if (drawLoss(from, to)
        || network.isBlocked[from][to]
        || network.queueBytes(bottleneck, 0) > maxQueueMicros) {
      return;
    }
    long delayMicros =
        network.delayMicros[from][to]
            + network.extraDelayMicros.applyAsLong(from, to)
            + frameJitterMicros
            + network.queueBytes(bottleneck, byteCount);
    arrivalMicros[from][to] = Math.max(arrivalMicros[from][to], group.getNowMicros() + delayMicros);
    ByteBuffer copy = ByteBuffer.allocate(packet.remaining()).put(packet).flip();
    group.scheduleEvent(
        arrivalMicros[from][to] - group.getNowMicros(), () -> receivePacket(from, to, copy));
  }

  private boolean drawLoss(int from, int to) {
    boolean isInRun = isLosing[from][to] && meanRunLength > 1;
    isLosing[from][to] =
        group.random.nextDouble() < (isInRun ? 1 - 1.0 / meanRunLength : lossRate / meanRunLength);
    return isLosing[from][to];
  }

  private void receivePacket(int from, int to, ByteBuffer packet) {
    Link link = links[to][from];
    boolean isWellFormed =
        link.receivePacket(group.getNowMicros(), packet)
            && link.deliverMessages((_, frame) -> {
              byte[] bytes = new byte[frame.remaining()];
              frame.get(bytes);
              group.getMember(to).deliverFrame(from, bytes);
            });
    group.checker.requireInvariant(isWellFormed, "well-formed packets", to);
  }

  private void runTimers() {
    for (Link[] row : links) {
      for (Link link : row) {
        link.sendPackets(group.getNowMicros());
      }
    }
    group.scheduleEvent(TIMER_MICROS, this::runTimers);
  }
}
