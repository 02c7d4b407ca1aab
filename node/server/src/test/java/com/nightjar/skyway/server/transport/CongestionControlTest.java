package com.nightjar.skyway.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Checks the raw socket options against the kernel. */
final class CongestionControlTest {
  @Test
  void readsStatisticsAndSetsAlgorithmAndRate() throws Exception {
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      EpollSocketChannel channel =
          (EpollSocketChannel)
              new Bootstrap()
                  .group(group)
                  .channel(EpollSocketChannel.class)
                  .handler(new ChannelInboundHandlerAdapter())
                  .connect(server.getLocalSocketAddress())
                  .sync()
                  .channel();
      long roundTripMicros = channel.tcpInfo().rtt();

      channel
          .eventLoop()
          .submit(() ->
              channel.pipeline().addLast(new LiveCongestionHandler(), new BulkPacingHandler()))
          .sync();

      assertThat(TcpStatistics.readFrom(channel))
          .isEqualTo(new TcpStatistics(false, roundTripMicros, roundTripMicros, 0, 0));
      assertThat(channel.config().getOption(new IntegerUnixChannelOption("rate", 1, 47)))
          .isEqualTo(new BulkPacer().getBytesPerSecond());
      assertThat(readAlgorithm(channel)).isEqualTo("reno");
      if (CongestionControl.isBbrAvailable()) {
        CongestionControl.BBR.applyTo(channel);
        assertThat(readAlgorithm(channel)).isEqualTo("bbr");
      }
    } finally {
      group.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }

  private static String readAlgorithm(Channel channel) {
    return US_ASCII
        .decode(channel.config().getOption(new RawUnixChannelOption("algorithm", 6, 13, 16)))
        .toString()
        .trim();
  }
}
