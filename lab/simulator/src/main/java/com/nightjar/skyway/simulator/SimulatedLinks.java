package com.nightjar.skyway.simulator;

import com.nightjar.skyway.link.Link;
import com.nightjar.skyway.link.LinkGroup;
import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.replica.MessageCategory;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Carries the live traffic of a generation's shard groups packet by packet, over the server's
 * {@link Link}s. Like a connection, a pair of links ends with either process, or after a long
 * stall.
 */
final class SimulatedLinks {
  private static final long TIMER_MICROS = 10_000;
  private static final long STALL_TIMEOUT_MICROS = 2_500_000;

  private record Direction(int sender, int receiver) {}

  /** One end of a connection. */
  private final class End {
    final SimulatedNode node;
    final SimulatedProcess process;
    final Link link;
    End peer = this;

    End(SimulatedNode node) {
      this.node = node;
      process = Objects.requireNonNull(node.getProcess());
      LinkGroup group = groupsByNode.computeIfAbsent(node.getIndex(), _ -> new LinkGroup());
      link = new Link(group, (_, packet) -> sendPacket(packet), loop.getNowMicros());
    }

    boolean isOpen() {
      return isAlive() && peer.isAlive() && equals(endsByDirection.get(getDirection()));
    }

    Direction getDirection() {
      return new Direction(node.getIndex(), peer.node.getIndex());
    }

    void connectTo(End other) {
      peer = other;
      endsByDirection.put(getDirection(), this);
      loop.scheduleTask(TIMER_MICROS, this::runTimer);
    }

    private boolean isAlive() {
      return process.equals(node.getProcess())
          && link.getStallMicros(loop.getNowMicros()) < STALL_TIMEOUT_MICROS;
    }

    private void runTimer() {
      if (isOpen()) {
        link.sendPackets(loop.getNowMicros());
        loop.scheduleTask(TIMER_MICROS, this::runTimer);
      }
    }

    private void sendPacket(ByteBuffer packet) {
      network.sendMessage(
          node.getMachine(),
          peer.node.getMachine(),
          MessageCategory.LIVE,
          packet,
          peer::receivePacket);
    }

    private void receivePacket(byte[] packet) {
      if (isOpen()
          && !(link.receivePacket(loop.getNowMicros(), ByteBuffer.wrap(packet))
              && link.deliverMessages(this::deliverMessage))) {
        throw new IllegalStateException("the link " + getDirection() + " got a malformed packet");
      }
    }

    private void deliverMessage(int tag, ByteBuffer message) {
      byte[] bytes = new byte[message.remaining()];
      message.get(bytes);
      process.deliverMessage(peer.node.getIndex(), MessageCategory.values()[tag], bytes);
    }
  }

  private final EventLoop loop;
  private final SimulatedNetwork network;
  private final Map<Direction, End> endsByDirection = new HashMap<>();
  private final Map<Integer, LinkGroup> groupsByNode = new HashMap<>();

  SimulatedLinks(EventLoop loop, SimulatedNetwork network) {
    this.loop = loop;
    this.network = network;
  }

  LinkState getLinkState(int sender, int receiver) {
    End end = endsByDirection.get(new Direction(sender, receiver));
    return end == null || !end.isOpen()
        ? LinkState.UNCONGESTED
        : end.link.getState(loop.getNowMicros());
  }

  /** Returns false if no link can carry the message. */
  boolean offerMessage(
      SimulatedNode sender, SimulatedNode receiver, MessageCategory category, ByteBuffer message) {
    if ((category != MessageCategory.LIVE && category != MessageCategory.PROPOSAL)
        || message.remaining() > Link.MAX_MESSAGE_BYTES
        || receiver.getProcess() == null) {
      return false;
    }
    End end = endsByDirection.get(new Direction(sender.getIndex(), receiver.getIndex()));
    if (end == null || !end.isOpen()) {
      end = new End(sender);
      end.connectTo(new End(receiver));
      end.peer.connectTo(end);
    }
    end.link.queueMessage(category.ordinal(), message);
    end.link.sendPackets(loop.getNowMicros());
    return true;
  }
}
