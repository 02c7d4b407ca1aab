package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.link.Link;
import com.nightjar.skyway.link.LinkGroup;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Gets the cipher and the error correction compiled, on a lossy link in memory whose two ends are
 * the same. Until then the JDK's AES-GCM is 40 times slower.
 */
public final class DatagramWarmUp {
  private static final int MESSAGE_COUNT = 6_000;
  private static final int MAX_MESSAGE_BYTES = 8_000;

  /** The compiler counts calls, but the uncompiled cipher's time follows the bytes. */
  private static final int MAX_SHORT_BYTES = 200;

  private static final int MESSAGES_PER_LONG_MESSAGE = 16;
  private static final int PACKETS_PER_LOSS = 20;
  private static final long MESSAGE_INTERVAL_MICROS = 2_000;
  private static final int IN_FLIGHT_COUNT = 32;

  private DatagramWarmUp() {}

  public static void exchangePackets() {
    SplittableRandom random = new SplittableRandom();
    byte[] secret = new byte[TrafficKey.SECRET_BYTES];
    random.nextBytes(secret);
    DatagramCodec codec = new DatagramCodec(0, new AeadProtection(secret, secret));
    Queue<ByteBuffer> inFlight = new ArrayDeque<>();
    Link link =
        new Link(
            new LinkGroup(),
            (_, packet) ->
                inFlight.add(
                    ByteBuffer.allocate(DatagramCodec.MAX_DATAGRAM_BYTES)
                        .put(codec.encodeDatagram(packet))
                        .flip()),
            0);
    ByteBuffer message = ByteBuffer.allocate(MAX_MESSAGE_BYTES);
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      long nowMicros = index * MESSAGE_INTERVAL_MICROS;
      int maxBytes = index % MESSAGES_PER_LONG_MESSAGE == 0 ? MAX_MESSAGE_BYTES : MAX_SHORT_BYTES;
      link.queueMessage(0, message.limit(random.nextInt(maxBytes)));
      link.sendPackets(nowMicros);
      while (inFlight.size() > IN_FLIGHT_COUNT) {
        ByteBuffer packet = codec.decodeDatagram(inFlight.remove());
        if (packet != null && random.nextInt(PACKETS_PER_LOSS) != 0) {
          link.receivePacket(nowMicros, packet);
        }
      }
      link.deliverMessages((_, _) -> {});
    }
  }
}
