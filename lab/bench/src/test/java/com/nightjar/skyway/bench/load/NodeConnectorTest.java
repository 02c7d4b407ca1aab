package com.nightjar.skyway.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Topology;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class NodeConnectorTest {
  @Test
  void everyConnectionUsesReno() throws Exception {
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (ServerSocket server = new ServerSocket(0, 4, InetAddress.getByName("127.0.0.1"))) {
      Topology.Node node = new Topology.Node("a", "a", 0, "127.0.0.1", 1, server.getLocalPort(), 0);
      NodeConnector connector = new NodeConnector(group.next(), node, "a", null);
      for (int index = 0; index < 2; index++) {
        CompletableFuture<Channel> connection = new CompletableFuture<>();
        connector.connectChannel((channel, _) -> connection.complete(channel));

        ByteBuffer algorithm =
            connection
                .get(30, TimeUnit.SECONDS)
                .config()
                .getOption(new RawUnixChannelOption("algorithm", 6, 13, 16));
        assertThat(StandardCharsets.US_ASCII.decode(algorithm).toString().trim()).isEqualTo("reno");
      }
    } finally {
      group.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }
}
