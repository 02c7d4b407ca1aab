package com.nightjar.skyway.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Fields of Linux's {@code struct tcp_info}, some of which Netty's {@code EpollTcpInfo} lacks.
 *
 * @param isSending whether any data is unsent or unacknowledged
 * @param deliveredBytesPerSecond the rate over the last round trip
 */
record TcpStatistics(
    boolean isSending,
    long roundTripMicros,
    long minRoundTripMicros,
    long retransmissionCount,
    long deliveredBytesPerSecond) {
  private static final int UNACKED_OFFSET = 24;
  private static final int RTT_OFFSET = 68;
  private static final int TOTAL_RETRANS_OFFSET = 100;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final int MIN_RTT_OFFSET = 148;
  private static final int DELIVERY_RATE_OFFSET = 160;

  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption(
          "TCP_INFO", /* level= */ 6, /* optname= */ 11, DELIVERY_RATE_OFFSET + Long.BYTES);

  static TcpStatistics readFrom(Channel channel) {
    ByteBuffer info = channel.config().getOption(OPTION).order(ByteOrder.nativeOrder());
    return new TcpStatistics(
        info.getInt(UNACKED_OFFSET) != 0 || info.getInt(NOTSENT_BYTES_OFFSET) != 0,
        info.getInt(RTT_OFFSET),
        info.getInt(MIN_RTT_OFFSET),
        info.getInt(TOTAL_RETRANS_OFFSET),
        info.getLong(DELIVERY_RATE_OFFSET));
  }
}
