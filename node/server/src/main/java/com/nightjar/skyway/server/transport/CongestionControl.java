package com.nightjar.skyway.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Map;

/** The kernel's TCP congestion control algorithms that a node's connections use. */
public enum CongestionControl {
  /** It does not pace, and every kernel permits it, but its rate collapses under random loss. */
  RENO,

  /** It keeps its rate under random loss, and needs the kernel module {@code tcp_bbr}. */
  BBR;

  /** Below this round trip the host's default algorithm is fast enough despite loss. */
  private static final long MIN_ROUND_TRIP_MICROS = 5_000;

  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption(
          "TCP_CONGESTION", /* level= */ 6, /* optname= */ 13, /* length= */ 16);

  private static final boolean IS_BBR_AVAILABLE = probeBbr();

  /** Returns whether the kernel permitted BBR when this process first asked. */
  public static boolean isBbrAvailable() {
    return IS_BBR_AVAILABLE;
  }

  /**
   * Returns the socket options of an API listener, which its connections inherit. They replace BBR,
   * which sends almost nothing for 200 ms in every 10 s, and keep any other default of the host.
   * See journal/congestion-control.md.
   */
  public static Map<ChannelOption<ByteBuffer>, ByteBuffer> createListenerOptions()
      throws IOException {
    ByteBuffer defaultName = ByteBuffer.allocate(OPTION.length());
    Epoll.ensureAvailability();
    Socket socket = Socket.newSocketStream();
    try {
      socket.getRawOpt(OPTION.level(), OPTION.optname(), defaultName);
    } finally {
      socket.close();
    }
    return new String(defaultName.array(), US_ASCII).startsWith("bbr")
        ? Map.of(OPTION, RENO.encodeName())
        : Map.of();
  }

  /**
   * Takes control of a connected {@code channel}. A route's setting overrides an earlier choice.
   */
  static void addHandler(Channel channel, TrafficClass trafficClass) {
    if (TcpStatistics.readFrom(channel).minRoundTripMicros() < MIN_ROUND_TRIP_MICROS) {
      return;
    }
    if (trafficClass == TrafficClass.BULK) {
      if (IS_BBR_AVAILABLE) {
        BBR.applyTo(channel);
      }
      channel.pipeline().addLast(new BulkPacingHandler());
    } else if (IS_BBR_AVAILABLE) {
      channel.pipeline().addLast(new LiveCongestionHandler());
    }
  }

  /** Starts this algorithm from its initial state, unless {@code channel} already uses it. */
  void applyTo(Channel channel) {
    channel.config().setOption(OPTION, encodeName());
  }

  private ByteBuffer encodeName() {
    return ByteBuffer.allocate(OPTION.length())
        .put(0, name().toLowerCase(Locale.ROOT).getBytes(US_ASCII));
  }

  private static boolean probeBbr() {
    Epoll.ensureAvailability();
    Socket socket = Socket.newSocketStream();
    try {
      try {
        socket.setRawOpt(OPTION.level(), OPTION.optname(), BBR.encodeName());
        return true;
      } finally {
        socket.close();
      }
    } catch (IOException _) {
      return false;
    }
  }
}
