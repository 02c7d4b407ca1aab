package com.nightjar.skyway.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.link.Link;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DatagramCodecTest {
  private static final long EPOCH_SIZE = 1L << AeadProtection.EPOCH_SHIFT;
  private static final ByteBuffer ZEROS = ByteBuffer.allocate(32);

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] forwardSecret = createRandomBytes(TrafficKey.SECRET_BYTES);
  private final byte[] backwardSecret = createRandomBytes(TrafficKey.SECRET_BYTES);
  private final AeadProtection sending = new AeadProtection(forwardSecret, backwardSecret);
  private final AeadProtection receiving = new AeadProtection(backwardSecret, forwardSecret);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dropsEveryMutatedDatagramAndThenAcceptsTheOriginal(boolean isSecure) {
    var sender = new DatagramCodec(1, isSecure ? sending : new ChecksumProtection());
    var receiver = new DatagramCodec(2, isSecure ? receiving : new ChecksumProtection());
    for (int count = 0; count < 20_000; count++) {
      ByteBuffer packet =
          ByteBuffer.wrap(createRandomBytes(1 + random.nextInt(Link.MAX_PACKET_BYTES)));
      byte[] datagram = copyBytes(sender.encodeDatagram(packet));

      assertThat(receiver.decodeDatagram(ByteBuffer.wrap(mutateDatagram(datagram)))).isNull();
      assertThat(receiver.decodeDatagram(ByteBuffer.wrap(datagram))).isEqualTo(packet);
    }
  }

  @Test
  void acceptsReorderedDatagramsButNoReplayOrReflection() {
    DatagramCodec sender = new DatagramCodec(1, sending);
    DatagramCodec receiver = new DatagramCodec(2, receiving);
    List<byte[]> datagrams =
        Stream.generate(() -> copyBytes(sender.encodeDatagram(ZEROS))).limit(2_000).toList();

    assertThat(
            IntStream.of(0, 2, 0, 1, 2, ReplayWindow.SIZE, 0, 3)
                .filter(index ->
                    receiver.decodeDatagram(ByteBuffer.wrap(datagrams.get(index))) != null))
        .containsExactly(0, 2, 1, ReplayWindow.SIZE, 3);
    assertThat(sender.decodeDatagram(ByteBuffer.wrap(datagrams.getLast()))).isNull();
    // Equal plaintexts have equal ciphertexts exactly if a key and a nonce repeat.
    assertThat(datagrams.stream().map(bytes -> ByteBuffer.wrap(bytes, 16, 32)).distinct())
        .hasSameSizeAs(datagrams);
  }

  @Test
  void updatesKeysOnlyForAuthenticRecordsAndKeepsOnePreviousKey() {
    ByteBuffer firstEpoch = sealZeros(sending, EPOCH_SIZE - 1);
    ByteBuffer secondEpoch = sealZeros(sending, EPOCH_SIZE);
    ByteBuffer thirdEpoch = sealZeros(sending, 2 * EPOCH_SIZE);
    ByteBuffer underFirstKey = ByteBuffer.allocate(100);
    new TrafficKey(forwardSecret)
        .applyCipher(Cipher.ENCRYPT_MODE, EPOCH_SIZE, ZEROS, underFirstKey);

    assertThat(isAccepted(EPOCH_SIZE, underFirstKey.flip())).isFalse();
    assertThat(isAccepted(2 * EPOCH_SIZE, thirdEpoch)).isFalse();
    assertThat(isAccepted(EPOCH_SIZE, secondEpoch)).isTrue();
    assertThat(isAccepted(EPOCH_SIZE - 1, firstEpoch)).isTrue();
    assertThat(isAccepted(2 * EPOCH_SIZE, thirdEpoch)).isTrue();
    assertThat(isAccepted(EPOCH_SIZE - 1, firstEpoch)).isFalse();
  }

  private boolean isAccepted(long recordNumber, ByteBuffer sealed) {
    return receiving.openPacket(recordNumber, sealed, ByteBuffer.allocate(100));
  }

  private static ByteBuffer sealZeros(RecordProtection protection, long recordNumber) {
    ByteBuffer sealed = ByteBuffer.allocate(100);
    protection.sealPacket(recordNumber, ZEROS, sealed);
    return sealed.flip();
  }

  /** Leaves the connection id, whose change would select another codec or none. */
  private byte[] mutateDatagram(byte[] datagram) {
    return switch (random.nextInt(4)) {
      case 0 -> createRandomBytes(random.nextInt(2_000));
      case 1 -> Arrays.copyOf(datagram, random.nextInt(datagram.length));
      case 2 -> Arrays.copyOf(datagram, datagram.length + random.nextInt(1, 100));
      default -> {
        byte[] bytes = datagram.clone();
        int index = random.nextInt(Long.BYTES, random.nextBoolean() ? 16 : bytes.length);
        bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        yield bytes;
      }
    };
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    return Arrays.copyOf(buffer.array(), buffer.limit());
  }
}
