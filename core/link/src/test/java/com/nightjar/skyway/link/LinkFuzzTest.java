package com.nightjar.skyway.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Gives a link the packets of a faulty peer. Any exception fails the test. */
final class LinkFuzzTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private int acceptedCount;
  private int rejectedCount;
  private int malformedStreamCount;

  @Test
  void survivesMutatedPackets() {
    for (int run = 0; run < Integer.getInteger("link.seeds", 40) * 10; run++) {
      exchangeMutatedPackets();
    }

    assertThat(acceptedCount).isGreaterThan(10_000);
    assertThat(rejectedCount).isGreaterThan(1_000);
    assertThat(malformedStreamCount).isPositive();
  }

  /** The first symbol never arrives, and each repair symbol covers missing ones. */
  @Test
  void holdsBoundedMemoryForSymbolsThatItCannotDeliver() {
    LinkGroup group = new LinkGroup();
    Link link = new Link(group, (_, _) -> {}, 0);
    PacketHeader header = new PacketHeader();
    ByteBuffer packet = ByteBuffer.allocate(Link.MAX_PACKET_BYTES);
    for (int index = 1; index <= 100_000; index++) {
      header.type = random.nextBoolean() ? PacketHeader.SOURCE : PacketHeader.REPAIR;
      header.packetNumber = index;
      header.sequence = random.nextInt(1, 20_000);
      header.windowSize = LinearCombination.MAX_WINDOW_SIZE;
      header.repairIndex = index;
      header.writeTo(packet.clear());
      link.receivePacket(index, packet.putShort((short) Symbol.MAX_BYTES).clear());
      link.deliverMessages((_, _) -> {});
      assertThat(group.pool.getUsedCount()).isLessThan(SendBuffer.MAX_IN_FLIGHT_COUNT + 512);
    }
  }

  private void exchangeMutatedPackets() {
    Queue<byte[]> forward = new ArrayDeque<>();
    Queue<byte[]> backward = new ArrayDeque<>();
    Link first = new Link(new LinkGroup(), (_, packet) -> forward.add(copyBytes(packet)), 0);
    Link second = new Link(new LinkGroup(), (_, packet) -> backward.add(copyBytes(packet)), 0);
    var firstValidator = new PathValidator(first, packet -> forward.add(copyBytes(packet)));
    var secondValidator = new PathValidator(second, packet -> backward.add(copyBytes(packet)));
    for (long nowMicros = 0; nowMicros < 1_000_000; nowMicros += 5_000) {
      runPoll(nowMicros, first, firstValidator, backward);
      runPoll(nowMicros, second, secondValidator, forward);
    }
  }

  private void runPoll(long nowMicros, Link link, PathValidator validator, Queue<byte[]> inbox) {
    while (!inbox.isEmpty()) {
      byte[] bytes = inbox.remove();
      ByteBuffer packet = ByteBuffer.wrap(random.nextInt(8) == 0 ? mutatePacket(bytes) : bytes);
      if (PathValidator.isValidationPacket(packet)
          ? validator.receivePacket(nowMicros, packet)
          : link.receivePacket(nowMicros, packet)) {
        acceptedCount++;
      } else {
        rejectedCount++;
      }
    }
    boolean isWellFormed =
        link.deliverMessages((_, message) ->
            assertThat(message.capacity()).isLessThanOrEqualTo(Link.MAX_MESSAGE_BYTES));
    malformedStreamCount += isWellFormed ? 0 : 1;
    byte[] message = new byte[random.nextInt(4_000)];
    random.nextBytes(message);
    link.queueMessage(0, ByteBuffer.wrap(message));
    validator.checkPath(nowMicros);
    link.sendPackets(nowMicros);
  }

  private byte[] mutatePacket(byte[] original) {
    byte[] bytes =
        Arrays.copyOf(original, random.nextInt(4) == 0 ? random.nextInt(1_600) : original.length);
    for (int count = random.nextInt(4); count > 0 && bytes.length > 0; count--) {
      int index = random.nextInt(Math.min(bytes.length, PacketHeader.BYTES + 8));
      bytes[index] =
          (byte) (random.nextBoolean() ? random.nextInt() : bytes[index] + random.nextInt(-2, 3));
    }
    return bytes;
  }

  private static byte[] copyBytes(ByteBuffer packet) {
    return Arrays.copyOfRange(packet.array(), packet.position(), packet.limit());
  }
}
