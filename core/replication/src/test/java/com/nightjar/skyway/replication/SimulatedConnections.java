package com.nightjar.skyway.replication;

import com.nightjar.skyway.link.Link;
import com.nightjar.skyway.link.LinkGroup;
import com.nightjar.skyway.link.LinkState;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Carries a group's live frames packet by packet over production {@link Link}s. Packets stay in
 * order. The links are part of the network, so they outlast a member's pause or crash. Like a
 * connection, a pair of them closes after a long stall, and is replaced once its path works.
 */
final class SimulatedConnections {
  private static final int CARRIER_BYTES = 60;
  private static final int PROPOSAL_TAG = 1;
  private static final long STALL_TIMEOUT_MICROS = 2_500_000;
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
  private final List<LinkGroup> linkGroups;
  private final Link[][] links;
  private final long[][] arrivalMicros;
  private final boolean[][] isLosing;
  private final boolean[][] isClosed;
  private final Map<Long, Runnable> proposalReceivers = new HashMap<>();
  private long proposalCount;
  private long frameJitterMicros;

  SimulatedConnections(SimulatedGroup group) {
    int memberCount = group.members.size();
    this.group = group;
    jitterMicros = new long[memberCount];
    frameBytes = new long[memberCount][memberCount];
    wireBytes = new long[memberCount][memberCount];
    links = new Link[memberCount][memberCount];
    arrivalMicros = new long[memberCount][memberCount];
    isClosed = new boolean[memberCount][memberCount];
    isLosing = new boolean[memberCount][memberCount];
    linkGroups = Stream.generate(LinkGroup::new).limit(memberCount).toList();
    for (int from = 0; from < memberCount; from++) {
      for (int to = 0; to < memberCount; to++) {
        openLink(from, to);
      }
    }
    group.network.connections = this;
    runTimers();
  }

  LinkState getLinkState(int from, int to) {
    return links[from][to].getState(group.getNowMicros());
  }

  /** Sends {@code byteCount} bytes, and runs {@code receiver} at their arrival. */
  void sendProposal(int from, int to, int byteCount, Runnable receiver) {
    proposalReceivers.put(++proposalCount, receiver);
    links[from][to].queueMessage(
        PROPOSAL_TAG, ByteBuffer.allocate(byteCount).putLong(0, proposalCount));
  }

  void sendFrame(int from, int to, ByteBuffer frame) {
    frameBytes[from][to] += frame.remaining();
    frameJitterMicros = group.random.nextLong(jitterMicros[from] + 1);
    links[from][to].queueMessage(0, frame);
    links[from][to].sendPackets(group.getNowMicros());
    frameJitterMicros = 0;
  }

  private boolean canConnect(int from, int to) {
    SimulatedNetwork network = group.network;
    return !network.isBlocked[from][to]
        && network.queueBytes(network.bottleneckIndex.applyAsInt(from, to), 0)
            < STALL_TIMEOUT_MICROS / 2;
  }

  private void openLink(int from, int to) {
    isClosed[from][to] = false;
    links[from][to] =
        new Link(
            linkGroups.get(from),
            (_, packet) -> sendPacket(from, to, packet),
            group.getNowMicros());
  }

  private void sendPacket(int from, int to, ByteBuffer packet) {
    SimulatedNetwork network = group.network;
    int byteCount = CARRIER_BYTES + packet.remaining();
    int bottleneck = network.bottleneckIndex.applyAsInt(from, to);
    wireBytes[from][to] += byteCount;
    if (drawLoss(from, to)
        || isClosed[from][to]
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
    Link receiver = links[to][from];
    group.scheduleEvent(
        arrivalMicros[from][to] - group.getNowMicros(),
        () -> {
          if (receiver.equals(links[to][from])) {
            receivePacket(from, to, copy);
          }
        });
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
            && link.deliverMessages((tag, frame) -> {
              if (tag == PROPOSAL_TAG) {
                group.getMember(to).runTask(proposalReceivers.remove(frame.getLong()));
                return;
              }
              byte[] bytes = new byte[frame.remaining()];
              frame.get(bytes);
              group.getMember(to).deliverFrame(from, bytes);
            });
    group.checker.requireInvariant(isWellFormed, "well-formed packets", to);
  }

  private void runTimers() {
    for (int from = 0; from < links.length; from++) {
      for (int to = 0; to < links.length; to++) {
        if (links[from][to].getStallMicros(group.getNowMicros()) > STALL_TIMEOUT_MICROS) {
          isClosed[from][to] = true;
          isClosed[to][from] = true;
        }
        if (isClosed[from][to] && canConnect(from, to) && canConnect(to, from)) {
          openLink(from, to);
          openLink(to, from);
        }
        links[from][to].sendPackets(group.getNowMicros());
      }
    }
    group.scheduleEvent(TIMER_MICROS, this::runTimers);
  }
}
