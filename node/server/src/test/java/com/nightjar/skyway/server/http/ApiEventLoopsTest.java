package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.server.grpc.GrpcServer;
import com.nightjar.skyway.server.scheduling.ScheduledEventLoop;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.service.ApiServices;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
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
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ApiEventLoopsTest {
  private static final int LOOP_COUNT = 4;
  private final StepScheduler scheduler =
      new StepScheduler(Thread.currentThread().getThreadGroup());

  @AfterEach
  void stopThreads() throws InterruptedException {
    scheduler.stopThreads();
  }

  @ChannelHandler.Sharable
  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      context
          .executor()
          .execute(() -> {
            var _ = context.writeAndFlush(message);
          });
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void servesConnectionsWhileBusyOrIdleAndStopsWhileBusy() throws Exception {
    ApiEventLoops loops = new ApiEventLoops(LOOP_COUNT, 0, scheduler);
    Channel server = startEchoServer(loops);
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < LOOP_COUNT; index++) {
      sockets.add(
          new Socket(
              InetAddress.getLoopbackAddress(),
              ((InetSocketAddress) server.localAddress()).getPort()));
    }

    for (int maxRunningCount : List.of(1, 4, 2, 1, 2, 4, 1)) {
      while (!loops.listLoops().stream().allMatch(ScheduledEventLoop::isIdle)) {
        Thread.sleep(1);
      }
      loops.setSchedule(maxRunningCount, 200_000);
      for (int value = 0; value < 256; value++) {
        exchangeByte(sockets, value);
      }
    }

    assertThat(loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync().isSuccess()).isTrue();
    for (Socket socket : sockets) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      socket.close();
    }
  }

  /** With a poll in each interval, the exchanges would take 750 s. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsASequentialClientsRequestsAtOnce() throws Exception {
    ApiEventLoops loops = new ApiEventLoops(1, 0, scheduler);
    loops.setSchedule(1, TimeUnit.SECONDS.toNanos(1));
    loops.setOpenRequestCount(1);
    try (Socket socket = new Socket()) {
      socket.connect(startEchoServer(loops).localAddress());
      for (int count = 0; count < 1_000; count++) {
        exchangeByte(List.of(socket), count & 0xff);
      }
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void stopsAlthoughATaskIsScheduled() throws Exception {
    ApiEventLoops loops = new ApiEventLoops(1, 0, scheduler);
    // Like a connection's idle timeout.
    Future<?> timeout = loops.schedule(() -> {}, 1, TimeUnit.HOURS);
    loops.schedule(() -> loops.shutdownGracefully(), 1, TimeUnit.MILLISECONDS).sync();
    assertThat(loops.terminationFuture().await(30, TimeUnit.SECONDS)).isTrue();
    assertThat(timeout.isCancelled()).isTrue();
  }

  @Test
  @Timeout(60)
  void grpcAcceptorWaitsForEvictionsOnBusyLoops() throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      // This releases the gRPC port.
      server.drainConnections();
      int port = server.getNode().grpcPort();
      ApiServices services = server.createServices();
      ApiEventLoops loops = new ApiEventLoops(LOOP_COUNT, port, new ConnectionLimit(4), scheduler);
      List<Socket> sockets = new ArrayList<>();
      try (var _ =
          new GrpcServer(services, loops, loops.trackGrpcConnections(Duration.ofMinutes(1)))) {
        for (int count = 0; count < 3; count++) {
          sockets.add(new Socket(TestServer.HOST, port));
          assertAccepted(sockets.getLast());
        }
        for (ScheduledEventLoop loop : loops.listLoops().subList(1, LOOP_COUNT)) {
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

  /** With a sleep after each read, the input would take 256 s. */
  @Test
  void readsUnreadInputWithoutWaitingForThePollInterval() throws Exception {
    int bufferBytes = 64;
    int readCount = 256;
    CountDownLatch remainingReads = new CountDownLatch(readCount);
    ApiEventLoops loops = new ApiEventLoops(1, 0, scheduler);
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
  void measuresDelayOnlyWhileReadsFillTheirBuffers() {
    AtomicLong nowNanos = new AtomicLong();
    InputBacklogMeter meter = new InputBacklogMeter(nowNanos::get);
    EmbeddedChannel channel = new EmbeddedChannel(meter.createHandler(() -> 800, () -> {}));
    channel.writeInbound(Unpooled.buffer(8).writeLong(0));
    for (int count = 0; count < 10; count++) {
      nowNanos.addAndGet(2_000_000);
      channel.writeInbound(Unpooled.buffer(8).writeLong(0));
    }
    // A byte waits for 100 reads. Those of the first read did not wait.
    assertThat(meter.takeDelayMicros()).isEqualTo(200_000 * 10 / 11);
    long delayMicros = 0;
    for (int count = 0; count < 30; count++) {
      nowNanos.addAndGet(2_000_000);
      channel.writeInbound(Unpooled.buffer(8).writeInt(0));
      delayMicros = meter.takeDelayMicros();
    }
    assertThat(delayMicros).isZero();
    channel.finishAndReleaseAll();
  }

  @Test
  @Timeout(60)
  void measuresBacklogOfGrpcConnection() throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      server.drainConnections();
      int port = server.getNode().grpcPort();
      ApiServices services = server.createServices();
      ApiEventLoops loops = new ApiEventLoops(1, port, scheduler);
      byte[] preface = ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf());
      byte[] emptySettings = {0, 0, 0, 4, 0, 0, 0, 0, 0};
      // A server ignores frames of an unknown type. Without a payload they are slow to read.
      byte[] frames = new byte[9 << 17];
      for (int index = 3; index < frames.length; index += 9) {
        frames[index] = 0x7f;
      }
      try (var _ =
              new GrpcServer(services, loops, loops.trackGrpcConnections(Duration.ofMinutes(1)));
          Socket socket = new Socket(TestServer.HOST, port)) {
        socket.getOutputStream().write(preface);
        socket.getOutputStream().write(emptySettings);
        while (loops.takeInputDelayMicros() == 0) {
          socket.getOutputStream().write(frames);
        }
      } finally {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        services.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false, 1", "2, false, 1", "4, false, 2", "2, true, 2", "4, true, 4"})
  void usesOverHalfOfTheProcessorsOnlyWhileShedding(
      int processorCount, boolean isShedding, int expectedCount) {
    assertThat(ApiEventLoops.computeMaxRunningCount(processorCount, isShedding))
        .isEqualTo(expectedCount);
  }

  private static Channel startEchoServer(ApiEventLoops loops) throws InterruptedException {
    return new ServerBootstrap()
        .group(loops)
        .channel(EpollServerSocketChannel.class)
        .childHandler(new EchoHandler())
        .bind(InetAddress.getLoopbackAddress(), 0)
        .sync()
        .channel();
  }

  /** An accepted connection gets the server's SETTINGS frame. */
  private static void assertAccepted(Socket socket) throws IOException {
    assertThat(socket.getInputStream().read()).isNotNegative();
  }

  private static void exchangeByte(List<Socket> sockets, int value) throws IOException {
    for (Socket socket : sockets) {
      socket.getOutputStream().write(value);
    }
    for (Socket socket : sockets) {
      assertThat(socket.getInputStream().read()).isEqualTo(value);
    }
  }
}
