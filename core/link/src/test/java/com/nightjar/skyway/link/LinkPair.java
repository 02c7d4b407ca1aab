package com.nightjar.skyway.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/**
 * Two ends of a link in virtual time. Every delivered message is compared with the next sent one.
 */
final class LinkPair {
  static final long SECOND_MICROS = 1_000_000;

  private static final long POLL_MICROS = 1_000;

  private record Message(int tag, ByteBuffer content, long sentMicros) {}

  /** One end, its outbound path, and the statistics of the messages that it has sent. */
  final class End {
    final SimulatedPath path = new SimulatedPath(random);

    /** Has no MTU. It is used while {@link #hasSecondCarrier} and the link requires it. */
    final SimulatedPath secondPath = new SimulatedPath(random);

    final Link link;
    final PathValidator validator;
    final long[] packetCounts = new long[Link.PacketKind.values().length];
    final List<Long> extraDelaysMicros = new ArrayList<>();
    IntSupplier messageBytes = () -> 600;
    long messageIntervalMicros = 4_000;

    /** No message is created while this much is undelivered, as under admission control. */
    long maxPendingBytes = Long.MAX_VALUE;

    long pausedUntilMicros;

    /** How much faster this end's clock runs than the virtual time, as when NTP slews it. */
    double clockSkew;

    long deliveredBytes;

    private long clockOffsetMicros;
    private final ArrayDeque<Message> pendingMessages = new ArrayDeque<>();
    private long pendingBytes;

    End(long clockOffsetMicros) {
      this.clockOffsetMicros = clockOffsetMicros;
      link =
          new Link(
              new LinkGroup(() -> (equals(first) ? second : first).path.hasOverflowed),
              (kind, packet) -> {
                packetCounts[kind.ordinal()]++;
                selectPath().sendPacket(nowMicros, packet);
              },
              clockOffsetMicros);
      validator = new PathValidator(link, packet -> path.sendPacket(nowMicros, packet));
    }

    void setMegabitsPerSecond(double rate) {
      int meanBytes = (int) (rate * messageIntervalMicros / Byte.SIZE);
      messageBytes = () -> random.nextInt(meanBytes / 2, meanBytes * 3 / 2);
    }

    long getPacketCount(Link.PacketKind kind) {
      return packetCounts[kind.ordinal()];
    }

    /** Returns a quantile of the messages' latencies above the path's delay. */
    long getExtraDelayMicros(double quantile) {
      extraDelaysMicros.sort(null);
      return extraDelaysMicros.get((int) (quantile * (extraDelaysMicros.size() - 1)));
    }

    void clearStatistics() {
      Arrays.fill(packetCounts, 0);
      extraDelaysMicros.clear();
      deliveredBytes = 0;
      path.sentBytes = 0;
    }

    LinkState getLinkState() {
      return link.getState(nowMicros + clockOffsetMicros);
    }

    private SimulatedPath selectPath() {
      return hasSecondCarrier && link.needsReliableCarrier() ? secondPath : path;
    }

    private void runPoll(End peer) {
      clockOffsetMicros += (long) (clockSkew * POLL_MICROS);
      if (nowMicros < pausedUntilMicros) {
        return;
      }
      long localMicros = nowMicros + clockOffsetMicros;
      for (ByteBuffer packet; (packet = peer.secondPath.pollPacket(nowMicros)) != null; ) {
        link.recordSecondCarrier(localMicros);
        assertThat(link.receivePacket(localMicros, packet)).isTrue();
      }
      for (ByteBuffer packet; (packet = peer.path.pollPacket(nowMicros)) != null; ) {
        boolean isWellFormed =
            PathValidator.isValidationPacket(packet)
                ? validator.receivePacket(localMicros, packet)
                : link.receivePacket(localMicros, packet);
        assertThat(isWellFormed).isTrue();
      }
      assertThat(link.deliverMessages(peer::verifyDelivery)).isTrue();
      if (isCreatingMessages
          && nowMicros % messageIntervalMicros == 0
          && pendingBytes < maxPendingBytes) {
        createMessage();
      }
      validator.checkPath(localMicros);
      link.sendPackets(localMicros);
    }

    private void createMessage() {
      byte[] content = new byte[messageBytes.getAsInt()];
      random.nextBytes(content);
      Message message = new Message(random.nextInt(256), ByteBuffer.wrap(content), nowMicros);
      if (link.queueMessage(message.tag(), message.content())) {
        pendingMessages.add(message);
        pendingBytes += content.length;
      }
    }

    private void verifyDelivery(int tag, ByteBuffer content) {
      Message expected = pendingMessages.remove();
      assertThat(new Message(tag, content, expected.sentMicros())).isEqualTo(expected);
      pendingBytes -= content.remaining();
      deliveredBytes += content.remaining();
      extraDelaysMicros.add(nowMicros - expected.sentMicros() - path.delayMicros);
    }
  }

  final SplittableRandom random;
  final End first;
  final End second;
  long nowMicros;
  boolean isCreatingMessages = true;
  boolean hasSecondCarrier;

  LinkPair(long seed) {
    random = new SplittableRandom(seed);
    // The first clock's low 32 bits overflow after 3 s.
    first = new End(Integer.MAX_VALUE - 3 * SECOND_MICROS);
    second = new End(random.nextLong(-1L << 50, 1L << 50));
  }

  void runFor(long durationMicros) {
    for (long endMicros = nowMicros + durationMicros;
        nowMicros < endMicros;
        nowMicros += POLL_MICROS) {
      first.runPoll(second);
      second.runPoll(first);
    }
  }

  /** Stops the traffic, and requires that every queued message is delivered in time. */
  void verifyCompleteDelivery(long timeoutMicros) {
    isCreatingMessages = false;
    runFor(timeoutMicros);
    assertThat(first.pendingMessages.size() + second.pendingMessages.size()).isZero();
  }
}
