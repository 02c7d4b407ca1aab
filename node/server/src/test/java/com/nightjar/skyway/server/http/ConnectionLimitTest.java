package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ConnectionLimitTest {
  private final ConnectionLimit limit = new ConnectionLimit(8);

  @Test
  void evictsOldestConnectionsWithoutToken() {
    Channel authenticated = addChannel();
    limit.markAuthenticated(authenticated);
    List<Channel> idleChannels = Stream.generate(this::addChannel).limit(100).toList();

    assertThat(authenticated.isOpen()).isTrue();
    assertThat(idleChannels).filteredOn(Channel::isOpen).isEqualTo(idleChannels.subList(95, 100));
  }

  @Test
  void refusesConnectionAtLimitUntilOneCloses() {
    Channel channel = null;
    for (int count = 0; count < 8; count++) {
      channel = addChannel();
      limit.markAuthenticated(channel);
    }
    assertThat(limit.tryAddChannel(new EmbeddedChannel())).isFalse();
    channel.close().syncUninterruptibly();
    assertThat(limit.tryAddChannel(new EmbeddedChannel())).isTrue();
  }

  @Test
  void waitsForPendingEvictionAtLimit() throws Exception {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
    try {
      List<LocalChannel> channels = Stream.generate(LocalChannel::new).limit(9).toList();
      channels.forEach(channel -> loop.register(channel).syncUninterruptibly());
      var _ =
          loop.submit(() -> {
            Thread.sleep(300);
            return true;
          });

      for (Channel channel : channels) {
        limit.waitForEviction();
        assertThat(limit.tryAddChannel(channel)).isTrue();
      }
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void evictsConnectionWhoseHandlerWouldWaitForItsClient() {
    Channel channel = addChannel();
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {}
            });

    for (int count = 0; count < 6; count++) {
      addChannel();
    }

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void evictsConnectionsWithoutTokenWhoseInputExceedsBudget() {
    ConnectionLimit largeLimit = new ConnectionLimit(50_000);
    List<EmbeddedChannel> channels = Stream.generate(EmbeddedChannel::new).limit(1101).toList();
    byte[] input = new byte[128 << 10];
    channels.forEach(largeLimit::tryAddChannel);
    largeLimit.markAuthenticated(channels.getFirst());

    channels.forEach(channel -> channel.writeInbound(Unpooled.wrappedBuffer(input)));

    assertThat(channels)
        .filteredOn(channel -> !channel.isOpen())
        .isEqualTo(channels.subList(1, 77));
  }

  private Channel addChannel() {
    Channel channel = new EmbeddedChannel();
    assertThat(limit.tryAddChannel(channel)).isTrue();
    return channel;
  }
}
