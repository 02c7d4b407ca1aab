package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.server.grpc.GrpcServer;
import com.nightjar.skyway.server.service.ApiServices;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class ApiEventLoopsTest {
  private static final int LOOP_COUNT = 4;
  private final Set<Thread> readingThreads = ConcurrentHashMap.newKeySet();

  @ChannelHandler.Sharable
  private final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      readingThreads.add(Thread.currentThread());
      context
          .executor()
          .execute(() -> {
            var _ = context.writeAndFlush(message);
          });
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void busyLoopsMoveBetweenThreadsAndStopWhileTheyShareOne() throws Exception {
    ApiEventLoops loops = new ApiEventLoops(LOOP_COUNT, 0, () -> {});
    Channel server =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(new EchoHandler())
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < LOOP_COUNT; index++) {
      sockets.add(
          new Socket(
              InetAddress.getLoopbackAddress(),
              ((InetSocketAddress) server.localAddress()).getPort()));
    }

    for (int threadCount : List.of(1, 4, 2, 1, 2, 4, 1)) {
      loops.setSchedule(threadCount, 200_000);
      for (int value = 0; value == 0 || readingThreads.size() != threadCount; value++) {
        exchangeByte(sockets, value & 0xff);
      }
    }

    assertThat(loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync().isSuccess()).isTrue();
    for (Socket socket : sockets) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      socket.close();
    }
  }

  @Test
  void stopsIfShutdownBeginsJustBeforeLoopBlocks() throws Exception {
    AtomicReference<Runnable> pollEndAction = new AtomicReference<>();
    ApiEventLoops loops = new ApiEventLoops(1, 0, () -> pollEndAction.get().run());
    pollEndAction.set(() -> {
      var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    });
    // Like a connection's idle timeout, this task sets how long the selector blocks.
    var _ = loops.schedule(() -> {}, 1, TimeUnit.HOURS);
    assertThat(loops.terminationFuture().await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  @Timeout(60)
  void grpcAcceptorWaitsForEvictionsOnBusyLoops() throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      // This releases the gRPC port.
      server.drainConnections();
      int port = server.getNode().grpcPort();
      ApiServices services = server.createServices();
      ApiEventLoops loops = new ApiEventLoops(LOOP_COUNT, port, new ConnectionLimit(4), () -> {});
      List<Socket> sockets = new ArrayList<>();
      try (var _ =
          new GrpcServer(
              services, loops, loops.trackGrpcConnections(Duration.ofMinutes(1), () -> {}))) {
        for (int count = 0; count < 3; count++) {
          sockets.add(new Socket(TestServer.HOST, port));
          assertAccepted(sockets.getLast());
        }
        for (ApiEventLoop loop : List.of(loops.getLoops()).subList(1, LOOP_COUNT)) {
          var _ =
              loop.submit(() -> {
                Thread.sleep(500);
                return true;
              });
        }
        for (int count = 0; count < 3; count++) {
          sockets.add(new Socket(TestServer.HOST, port));
        }
        assertAccepted(sockets.getLast());
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        services.close();
      }
    }
  }

  @Test
  void threadCountRisesAtOnceAndFallsSlowly() {
    ThreadCountController controller = new ThreadCountController(LOOP_COUNT, 2 * LOOP_COUNT);
    List<Integer> counts = new ArrayList<>();
    for (int index = 0; index < 2 * ThreadCountController.DECREASE_SAMPLE_COUNT; index++) {
      counts.add(controller.updateThreadCount(0.1, 0, false));
    }
    assertThat(counts).startsWith(4, 4).contains(2).endsWith(2, 1);
    assertThat(controller.updateThreadCount(1, 0, false)).isEqualTo(LOOP_COUNT);
  }

  @Test
  void usesOverHalfOfTheProcessorsOnlyWhileShedding() {
    ThreadCountController controller = new ThreadCountController(LOOP_COUNT, LOOP_COUNT);
    assertThat(controller.updateThreadCount(1, 0, false)).isEqualTo(LOOP_COUNT / 2);
    assertThat(controller.updateThreadCount(1, 0, true)).isEqualTo(LOOP_COUNT);
    assertThat(controller.updateThreadCount(0.5, 0, false)).isEqualTo(LOOP_COUNT / 2);
  }

  /** With a sleep after each read, the input would take 256 s. */
  @Test
  void readsUnreadInputWithoutWaitingForThePollInterval() throws Exception {
    int bufferBytes = 64;
    int readCount = 256;
    CountDownLatch remainingReads = new CountDownLatch(readCount);
    InputBacklogMeter meter = new InputBacklogMeter();
    ApiEventLoops loops = new ApiEventLoops(1, 0, () -> {});
    loops.setSchedule(1, TimeUnit.SECONDS.toNanos(1));
    Channel server =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(bufferBytes))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(meter.createHandler(loops.getLoops()[0]::reportUnreadInput))
                        .addLast(
                            new SimpleChannelInboundHandler<ByteBuf>() {
                              @Override
                              protected void channelRead0(
                                  ChannelHandlerContext context, ByteBuf input) {
                                remainingReads.countDown();
                              }
                            });
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    try (Socket socket = new Socket()) {
      socket.connect(server.localAddress());
      socket.getOutputStream().write(new byte[bufferBytes * readCount]);
      assertThat(remainingReads.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void measuresDelayOnlyWhileReadsFillTheirBuffers() throws Exception {
    InputBacklogMeter meter = new InputBacklogMeter();
    EmbeddedChannel channel = new EmbeddedChannel(meter.createHandler(() -> {}));
    channel.writeInbound(Unpooled.buffer(8).writeLong(0));
    Thread.sleep(40);
    channel.writeInbound(Unpooled.buffer(8).writeInt(0));
    assertThat(meter.takeDelayMicros()).isBetween(10_000L, 50_000L);
    channel.writeInbound(Unpooled.buffer(8).writeInt(0));
    assertThat(meter.takeDelayMicros()).isZero();
    channel.finishAndReleaseAll();
  }

  /** An accepted connection gets the server's SETTINGS frame. */
  private static void assertAccepted(Socket socket) throws IOException {
    assertThat(socket.getInputStream().read()).isNotNegative();
  }

  private void exchangeByte(List<Socket> sockets, int value) throws IOException {
    readingThreads.clear();
    for (Socket socket : sockets) {
      socket.getOutputStream().write(value);
    }
    for (Socket socket : sockets) {
      assertThat(socket.getInputStream().read()).isEqualTo(value);
    }
  }
}
