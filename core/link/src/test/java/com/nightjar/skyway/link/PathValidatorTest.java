package com.nightjar.skyway.link;

import static com.nightjar.skyway.link.LinkPair.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PathValidatorTest {
  private final LinkPair pair = new LinkPair(1);
  private final PathValidator validator = pair.first.validator;

  @ParameterizedTest
  @CsvSource({"1500, 1420", "1420, 1320", "1280, 1168", "1000, 0"})
  void followsMtuThatShrinksAndGrows(int mtu, int expectedPacketBytes) {
    pair.first.setMegabitsPerSecond(5);
    pair.runFor(SECOND_MICROS);
    assertThat(validator.getMaxPacketBytes()).isEqualTo(Link.MAX_PACKET_BYTES);

    pair.first.path.maxPacketBytes = mtu - SimulatedPath.CARRIER_BYTES;
    pair.runFor(SECOND_MICROS);
    assertThat(validator.getMaxPacketBytes()).isEqualTo(expectedPacketBytes);

    pair.first.path.maxPacketBytes = Link.MAX_PACKET_BYTES;
    pair.verifyCompleteDelivery(6 * SECOND_MICROS);
    assertThat(validator.getMaxPacketBytes()).isEqualTo(Link.MAX_PACKET_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"1300, 20", "1300, 3", "1000, 20", "0, 20"})
  void keepsItsRateWhenTheMtuFalls(int mtu, double megabitsPerSecond) {
    pair.hasSecondCarrier = true;
    pair.first.setMegabitsPerSecond(megabitsPerSecond);
    pair.runFor(SECOND_MICROS);

    pair.first.path.maxPacketBytes = mtu - SimulatedPath.CARRIER_BYTES;
    pair.runFor(3 * SECOND_MICROS / 2);
    assertThat(pair.first.getExtraDelayMicros(1)).isLessThan(600_000);

    pair.first.clearStatistics();
    pair.runFor(SECOND_MICROS);
    assertThat(pair.first.getExtraDelayMicros(1)).isZero();
    assertThat(pair.first.getPacketCount(Link.PacketKind.REPAIR))
        .isLessThanOrEqualTo(mtu < 1_280 ? 0 : SECOND_MICROS / pair.first.messageIntervalMicros);
  }

  @Test
  void invalidatesPathWhoseReturnDirectionIsBlocked() {
    pair.runFor(SECOND_MICROS);
    pair.second.path.lossRate = 1;
    pair.runFor(SECOND_MICROS);

    assertThat(validator.getMaxPacketBytes()).isZero();
  }

  /** The second carrier must deliver a packet before the peer counts as unreachable. */
  @Test
  void invalidatesSilentPathWithoutWaitingForRetransmissions() {
    pair.runFor(SECOND_MICROS);
    pair.first.path.lossRate = 1;
    pair.second.path.lossRate = 1;
    pair.runFor(280_000);

    assertThat(validator.getMaxPacketBytes()).isZero();
  }

  @Test
  void keepsLossyPathValid() {
    pair.first.path.lossRate = 0.1;
    pair.second.path.lossRate = 0.1;
    pair.runFor(SECOND_MICROS);

    for (int step = 0; step < 2_000; step++) {
      pair.runFor(10_000);
      assertThat(validator.getMaxPacketBytes()).isPositive();
    }
  }
}
