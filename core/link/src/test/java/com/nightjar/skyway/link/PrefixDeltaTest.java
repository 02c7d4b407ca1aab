package com.nightjar.skyway.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Messages with {@link Link#REPORT_TAG} on a link without loss. */
final class PrefixDeltaTest {
  private static final int REPORT_BYTES = 560;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<ByteBuffer> forwardPackets = new ArrayDeque<>();
  private final Queue<ByteBuffer> backwardPackets = new ArrayDeque<>();
  private final Queue<ByteBuffer> expectedMessages = new ArrayDeque<>();
  private final Link sender = createLink(forwardPackets);
  private final Link receiver = createLink(backwardPackets);
  private final byte[] report = createRandomBytes(REPORT_BYTES);
  private boolean receiverReadsDeltas = true;
  private long nowMicros;

  @Test
  void sendsOnlyChangedBytesOfReport() {
    sendChangingReports(100);

    assertThat(sendChangingReports(100)).isLessThan(100 * (PacketHeader.BYTES + 60));
  }

  @Test
  void sendsWholeMessagesToPeerThatReadsNoDeltas() {
    receiverReadsDeltas = false;
    sendChangingReports(100);

    assertThat(sendChangingReports(100))
        .isEqualTo(100 * (PacketHeader.BYTES + Symbol.PREFIX_BYTES + Integer.BYTES + REPORT_BYTES));
  }

  @Test
  void deliversMessagesOfAnyLengthAndTagUnchanged() {
    byte[] content = createRandomBytes(3 * PrefixDelta.MAX_PREFIX_BYTES);
    for (int count = 0; count < 3_000; count++) {
      for (int changeCount = 1 << random.nextInt(13); changeCount > 1; changeCount--) {
        content[random.nextInt(content.length)] = (byte) random.nextInt();
      }
      int length = random.nextInt(random.nextBoolean() ? 20 : content.length);
      queueMessage(random.nextInt(4) == 0 ? 1 : Link.REPORT_TAG, Arrays.copyOf(content, length));
      exchangePackets();
    }
    deliverAllMessages();
  }

  @Test
  void keepsBothEndsEqualWhenFullQueueDropsMessage() {
    sendChangingReports(100);
    int droppedCount = 0;
    for (int count = 0; count < 6; count++) {
      report[random.nextInt(REPORT_BYTES)]++;
      int length = Link.MAX_MESSAGE_BYTES - count * PrefixDelta.MAX_DELTA_BYTES;
      droppedCount += queueMessage(Link.REPORT_TAG, Arrays.copyOf(report, length)) ? 0 : 1;
    }
    deliverAllMessages();
    sendChangingReports(1);

    assertThat(droppedCount).isPositive();
  }

  @Test
  void refusesMessageThatEndsInItsDelta() {
    Symbol symbol = new Symbol();
    symbol.copyFrom(
        ByteBuffer.allocate(8)
            .putShort((short) 8)
            .putInt(MessageAssembler.DELTA_FLAG | 2)
            .put(new byte[] {1, 1})
            .flip());

    assertThat(new MessageAssembler().addSymbol(symbol, (_, _) -> {})).isFalse();
  }

  /** Returns the bytes of the packets. */
  private int sendChangingReports(int messageCount) {
    int byteCount = 0;
    for (int count = 0; count < messageCount; count++) {
      for (int offset = 0; offset < REPORT_BYTES; offset += 40) {
        report[offset]++;
      }
      queueMessage(Link.REPORT_TAG, report.clone());
      byteCount += exchangePackets();
    }
    assertThat(expectedMessages).isEmpty();
    return byteCount;
  }

  private boolean queueMessage(int tag, byte[] content) {
    ByteBuffer message = ByteBuffer.wrap(content);
    return sender.queueMessage(tag, message) && expectedMessages.add(message);
  }

  private void deliverAllMessages() {
    for (int count = 0; count < 10_000 && !expectedMessages.isEmpty(); count++) {
      exchangePackets();
    }
    assertThat(expectedMessages).isEmpty();
  }

  /** Returns the bytes of the sender's packets. */
  private int exchangePackets() {
    nowMicros += 4_000;
    sender.sendPackets(nowMicros);
    int byteCount = 0;
    for (ByteBuffer packet; (packet = forwardPackets.poll()) != null; ) {
      byteCount += packet.remaining();
      assertThat(receiver.receivePacket(nowMicros, packet)).isTrue();
    }
    assertThat(
            receiver.deliverMessages(
                (_, message) -> assertThat(message).isEqualTo(expectedMessages.remove())))
        .isTrue();
    receiver.sendPackets(nowMicros);
    for (ByteBuffer packet; (packet = backwardPackets.poll()) != null; ) {
      PacketHeader header = new PacketHeader();
      header.readFrom(packet.duplicate());
      header.readsDeltas &= receiverReadsDeltas;
      header.writeTo(packet.duplicate());
      assertThat(sender.receivePacket(nowMicros, packet)).isTrue();
    }
    return byteCount;
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static Link createLink(Queue<ByteBuffer> output) {
    return new Link(
        new LinkGroup(),
        (_, packet) -> output.add(ByteBuffer.allocate(packet.remaining()).put(packet).flip()),
        0);
  }
}
