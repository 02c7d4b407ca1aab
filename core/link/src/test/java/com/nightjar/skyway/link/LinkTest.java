package com.nightjar.skyway.link;

import static com.nightjar.skyway.link.LinkPair.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.link.Link.PacketKind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Unless a test changes it, the traffic is that of the rush's busiest link: 20 Mbit/s. */
final class LinkTest {
  private final LinkPair pair = new LinkPair(1);
  private final LinkPair.End sender = pair.first;

  LinkTest() {
    sender.setMegabitsPerSecond(20);
    pair.runFor(SECOND_MICROS);
    sender.clearStatistics();
  }

  @Test
  void addsNoDelayAndNoPacketWithoutLoss() {
    pair.runFor(10 * SECOND_MICROS);

    assertThat(sender.getExtraDelayMicros(1)).isZero();
    assertThat(LongStream.of(sender.packetCounts).sum())
        .isEqualTo(sender.getPacketCount(PacketKind.SOURCE));
    assertThat(getByteRatio()).isLessThan(1.1);
  }

  @ParameterizedTest
  @CsvSource({
    "0.001, 1, 0, 1.3",
    "0.005, 1, 0, 1.3",
    "0.02, 1, 4000, 1.45",
    "0.1, 1, 8000, 1.7",
    "0.005, 8, 25000, 1.7"
  })
  void repairsLossWithoutRoundTrip(
      double lossRate, int meanRunLength, long maxP99Micros, double maxByteRatio) {
    for (LinkPair.End end : List.of(pair.first, pair.second)) {
      end.path.lossRate = lossRate;
      end.path.meanRunLength = meanRunLength;
    }
    pair.runFor(40 * SECOND_MICROS);

    assertThat(sender.getExtraDelayMicros(0.99)).isLessThanOrEqualTo(maxP99Micros);
    assertThat(getByteRatio()).isLessThan(maxByteRatio);
  }

  @Test
  void stopsRepairPacketsAfterTheLossEnds() {
    sender.path.lossRate = 0.01;
    pair.runFor(2 * SECOND_MICROS);
    assertThat(sender.getPacketCount(PacketKind.REPAIR)).isPositive();

    sender.path.lossRate = 0;
    measureMegabitsPerSecond(31, 1);

    assertThat(sender.getPacketCount(PacketKind.REPAIR)).isZero();
  }

  @Test
  void hidesReorderingWithoutRetransmissions() {
    sender.path.reorderRate = 0.01;
    pair.runFor(20 * SECOND_MICROS);

    assertThat(sender.getExtraDelayMicros(0.99)).isZero();
    assertThat(sender.getPacketCount(PacketKind.RETRANSMISSION)).isZero();
  }

  @Test
  void keepsItsRateUnderHeavyRandomLoss() {
    sender.path.lossRate = 0.2;
    pair.second.path.lossRate = 0.2;

    assertThat(measureMegabitsPerSecond(3, 20)).isGreaterThan(19.5);
  }

  /** The last case is a policer, which drops packets without delaying any. */
  @ParameterizedTest
  @CsvSource({"15, 50000", "15, 2000000", "3, 50000", "0.4, 200000", "15, 3000"})
  void fillsSaturatedPathWithoutFloodingItAndRecovers(double capacity, long queueMicros) {
    sender.path.megabitsPerSecond = capacity;
    sender.path.queueMicros = queueMicros;
    sender.maxPendingBytes = (long) (capacity * 400_000 / Byte.SIZE);

    assertThat(measureMegabitsPerSecond(5, 20)).isGreaterThan(0.8 * capacity);
    assertThat(getByteRatio()).isLessThan(1.4);

    sender.path.megabitsPerSecond = Double.POSITIVE_INFINITY;
    sender.maxPendingBytes = Long.MAX_VALUE;
    measureMegabitsPerSecond(4, 2);
    assertThat(sender.getExtraDelayMicros(1)).isZero();
  }

  @Test
  void prefersMessagesToRepairPacketsOnNarrowLossyPath() {
    sender.path.megabitsPerSecond = 23;
    sender.path.lossRate = 0.005;

    assertThat(measureMegabitsPerSecond(5, 20)).isGreaterThan(19.5);
    assertThat(sender.getExtraDelayMicros(0.5)).isLessThan(30_000);
  }

  @Test
  void takesNeitherLongerRouteNorPausesForCongestion() {
    sender.path.delayMicros += 150_000;
    measureMegabitsPerSecond(0, 3);
    assertThat(sender.getExtraDelayMicros(1)).isZero();

    for (int step = 1; step <= 20; step++) {
      LinkPair.End paused = step % 2 == 0 ? pair.first : pair.second;
      paused.pausedUntilMicros = pair.nowMicros + step * 20_000L;
      for (int poll = 0; poll < 500; poll++) {
        pair.runFor(1_000);
        assertThat(sender.link.isPacing()).isFalse();
      }
    }
    assertThat(sender.getPacketCount(PacketKind.RETRANSMISSION)).isZero();
  }

  /** chrony slews a clock by up to 8.3%. */
  @ParameterizedTest
  @CsvSource({"0.083, 20", "-0.083, 20", "0.083, 0.2", "-0.083, 0.2", "0.02, 20", "-0.02, 0.2"})
  void takesNoSlewedClockForCongestion(double clockSkew, double megabitsPerSecond) {
    sender.setMegabitsPerSecond(megabitsPerSecond);
    for (double skew : new double[] {clockSkew, 0}) {
      sender.clockSkew = skew;
      for (int step = 0; step < 600; step++) {
        pair.runFor(50_000);
        for (LinkPair.End end : List.of(pair.first, pair.second)) {
          assertThat(end.getLinkState().isCongested()).isFalse();
          assertThat(end.getLinkState().isInboundDelayed()).isFalse();
        }
      }
    }
    assertThat(sender.getExtraDelayMicros(1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0.083, 50000", "-0.083, 50000", "0.083, 2000000", "-0.083, 2000000"})
  void fillsSaturatedPathWhileClockIsSlewed(double clockSkew, long queueMicros) {
    sender.clockSkew = clockSkew;
    fillsSaturatedPathWithoutFloodingItAndRecovers(15, queueMicros);
  }

  @Test
  void takesOverflowsOfPausedReceiverNeitherForLossNorForCongestion() {
    sender.path.socketCapacity = 100;
    for (int step = 0; step < 100; step++) {
      pair.second.pausedUntilMicros = pair.nowMicros + 70_000;
      pair.runFor(200_000);
    }

    assertThat(sender.getPacketCount(PacketKind.RETRANSMISSION)).isPositive();
    assertThat(sender.getPacketCount(PacketKind.REPAIR)).isZero();
    assertThat(sender.getExtraDelayMicros(1)).isLessThan(200_000);
  }

  @Test
  void startsNoRepairPacketsForOverflowsOfStalledTunnel() {
    sender.path.socketCapacity = 60;
    sender.path.reportsOverflows = false;
    for (int step = 0; step < 20; step++) {
      pair.second.pausedUntilMicros = pair.nowMicros + 45_000;
      pair.runFor(SECOND_MICROS);
    }

    assertThat(sender.getPacketCount(PacketKind.RETRANSMISSION)).isPositive();
    assertThat(sender.getPacketCount(PacketKind.REPAIR)).isZero();
    assertThat(pair.second.getPacketCount(PacketKind.REPAIR)).isZero();
  }

  @Test
  void repairsFirstLossWithFewPacketsWhileOnlyAnotherLinkLoses() {
    pair.second.path.lossRate = 0.02;
    pair.runFor(10 * SECOND_MICROS);
    assertThat(sender.getPacketCount(PacketKind.REPAIR)).isBetween(400L, 500L);

    sender.path.pendingDropCount = 1;
    pair.runFor(SECOND_MICROS);

    assertThat(sender.getExtraDelayMicros(1)).isLessThanOrEqualTo(20_000);
    assertThat(sender.getPacketCount(PacketKind.RETRANSMISSION)).isZero();
  }

  @Test
  void sendsNothingWhileIdle() {
    pair.verifyCompleteDelivery(SECOND_MICROS);
    measureMegabitsPerSecond(0, 10);

    assertThat(sender.path.sentBytes).isZero();
  }

  @Test
  void refusesMessagesOnceTheQueueIsFull() {
    ByteBuffer message = ByteBuffer.allocate(Link.MAX_MESSAGE_BYTES);

    assertThat(sender.link.queueMessage(0, message)).isTrue();
    assertThat(sender.link.queueMessage(0, message)).isTrue();
    assertThat(sender.link.queueMessage(0, message)).isFalse();
  }

  /** {@code -Dlink.seeds=N} sets the number of seeds. */
  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("link.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deliversEachMessageOnceAndInOrderUnderRandomFaults(long seed) {
    LinkPair faulty = new LinkPair(seed);
    for (int phase = 0; phase < 8; phase++) {
      drawFaults(faulty, faulty.first);
      drawFaults(faulty, faulty.second);
      faulty.runFor(faulty.random.nextLong(1_500) * 1_000);
    }
    for (LinkPair.End end : List.of(faulty.first, faulty.second)) {
      end.path.lossRate = 0.02;
      end.path.megabitsPerSecond = 200;
    }
    faulty.verifyCompleteDelivery(15 * SECOND_MICROS);
  }

  private static void drawFaults(LinkPair faulty, LinkPair.End end) {
    var random = faulty.random;
    int maxMessageBytes = 1 << random.nextInt(1, 15);
    end.messageBytes = () -> random.nextInt(random.nextInt(500) == 0 ? 1 << 20 : maxMessageBytes);
    end.messageIntervalMicros = 1_000L << random.nextInt(7);
    end.path.delayMicros = random.nextLong(100_000);
    end.path.lossRate = random.nextInt(8) == 0 ? 1 : Math.pow(random.nextDouble(0.7), 2);
    end.path.meanRunLength = random.nextBoolean() ? 1 : random.nextInt(2, 30);
    end.path.reorderRate = random.nextDouble(0.3);
    end.path.reorderMicros = 1L << random.nextInt(20);
    end.path.duplicationRate = random.nextDouble(0.1);
    end.path.megabitsPerSecond = Math.pow(2, random.nextInt(-1, 12));
    end.pausedUntilMicros = faulty.nowMicros + random.nextLong(-2 * SECOND_MICROS, SECOND_MICROS);
  }

  private double getByteRatio() {
    return (double) sender.path.sentBytes / sender.deliveredBytes;
  }

  private double measureMegabitsPerSecond(int warmupSeconds, int seconds) {
    pair.runFor(warmupSeconds * SECOND_MICROS);
    sender.clearStatistics();
    pair.runFor(seconds * SECOND_MICROS);
    return (double) sender.deliveredBytes * Byte.SIZE / (seconds * SECOND_MICROS);
  }
}
