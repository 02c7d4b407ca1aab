package com.nightjar.skyway.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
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

  @Test
  void acceptedApiConnectionKeepsAnyDefaultButBbr() throws Exception {
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    CompletableFuture<String> algorithm = new CompletableFuture<>();
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(group)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    algorithm.complete(readAlgorithm(channel));
                  }
                });
    CongestionControl.createListenerOptions().forEach(bootstrap::option);
    try (Socket client = new Socket()) {
      client.connect(
          bootstrap.bind(InetAddress.getLoopbackAddress(), 0).sync().channel().localAddress());

      String hostDefault =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_congestion_control")).getFirst();
      assertThat(algorithm.get(30, TimeUnit.SECONDS))
          .isEqualTo(hostDefault.startsWith("bbr") ? "reno" : hostDefault);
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
