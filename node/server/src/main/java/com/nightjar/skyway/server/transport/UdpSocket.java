package com.nightjar.skyway.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.SegmentedDatagramPacket;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.util.UncheckedBooleanSupplier;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A UDP socket with few system calls. A flush is one {@code sendmmsg} for all peers, and the kernel
 * passes consecutive datagrams of one size and peer through its stack as one buffer.
 */
final class UdpSocket extends ChannelInboundHandlerAdapter {
  /** The kernel limits it to {@code net.core.rmem_max} and {@code wmem_max}. */
  static final int SOCKET_BUFFER_BYTES = 4 << 20;

  /** The limits of {@code UDP_SEGMENT}. */
  private static final int MAX_BATCH_BYTES = 65_000;

  private static final int MAX_SEGMENT_COUNT = 64;

  /** With {@code UDP_GRO}, one received buffer holds up to this much. */
  private static final int MAX_COALESCED_BYTES = 64 << 10;

  private static final int MAX_SOCKET_COUNT = 32;
  private static final int BUFFERS_PER_READ = 16;
  private static final int MAX_READS_PER_POLL = 256;

  private static final long OVERFLOW_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int DROP_COUNT_OFFSET = 32;
  private static final RawUnixChannelOption MEMORY_INFO =
      new RawUnixChannelOption(
          "SO_MEMINFO", /* level= */ 1, /* optname= */ 55, DROP_COUNT_OFFSET + Integer.BYTES);

  /** What handles the socket's input. */
  interface Receiver {
    /** {@code datagram} is valid during the call only. */
    void receiveDatagram(UdpSocket socket, InetSocketAddress source, ByteBuf datagram);

    void finishBatch();
  }

  private final Receiver receiver;
  private final ByteBuf input;
  private final InetAddress localAddress;
  private final ChannelFuture binding;
  private final Channel channel;

  /** Its readable bytes are the open batch. */
  private ByteBuf output = ByteBufAllocator.DEFAULT.directBuffer(MAX_BATCH_BYTES);

  private @Nullable InetSocketAddress batchTarget;
  private int segmentBytes;
  private int dropCount;
  private long overflowEndNanos = System.nanoTime();

  /**
   * The transports of several generations each bind {@code address}, and the kernel gives a
   * datagram to any of them. The TCP port already excludes a second process.
   */
  UdpSocket(EventLoop eventLoop, InetSocketAddress address, Receiver receiver) {
    this(
        eventLoop,
        address,
        receiver,
        ByteBufAllocator.DEFAULT.directBuffer(BUFFERS_PER_READ * MAX_COALESCED_BYTES));
  }

  private UdpSocket(
      EventLoop eventLoop, InetSocketAddress address, Receiver receiver, ByteBuf input) {
    this.input = input;
    this.localAddress = address.getAddress();
    this.receiver = receiver;
    binding =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollDatagramChannel.class)
            .option(UnixChannelOption.SO_REUSEPORT, true)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(SOCKET_BUFFER_BYTES / 8, SOCKET_BUFFER_BYTES / 4))
            .option(EpollChannelOption.UDP_GRO, true)
            .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, MAX_COALESCED_BYTES)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new InputAllocator())
            .handler(this)
            .bind(address);
    channel = binding.channel();
  }

  InetAddress getLocalAddress() {
    return localAddress;
  }

  ChannelFuture getBinding() {
    return binding;
  }

  /**
   * Makes up for a small {@code net.core.rmem_max} with more sockets on this bound socket's port,
   * among which the kernel divides the peers. They close with the event loop.
   */
  void addReceivingSockets() {
    // The kernel reports twice the granted size.
    int grantedBytes = channel.config().getOption(ChannelOption.SO_RCVBUF) / 2;
    int socketCount = Math.min(SOCKET_BUFFER_BYTES / grantedBytes, MAX_SOCKET_COUNT);
    for (int index = 1; index < socketCount; index++) {
      var _ =
          new UdpSocket(
              channel.eventLoop(),
              (InetSocketAddress) channel.localAddress(),
              receiver,
              input.retain());
    }
  }

  /** Returns whether the kernel's count of datagrams that did not fit was recently seen to rise. */
  boolean isOverflowing() {
    int count =
        channel
            .config()
            .getOption(MEMORY_INFO)
            .order(ByteOrder.nativeOrder())
            .getInt(DROP_COUNT_OFFSET);
    if (count != dropCount) {
      dropCount = count;
      overflowEndNanos = System.nanoTime() + OVERFLOW_MEMORY_NANOS;
    }
    return overflowEndNanos - System.nanoTime() > 0;
  }

  /** Copies and queues {@code datagram}, or drops it if the socket is closed or full. */
  void writeDatagram(InetSocketAddress target, ByteBuffer datagram) {
    if (!channel.isActive() || !channel.isWritable()) {
      return;
    }
    int length = datagram.remaining();
    if (!target.equals(batchTarget) || length > segmentBytes || length > output.writableBytes()) {
      closeBatch();
      batchTarget = target;
      segmentBytes = length;
      if (output.refCnt() == 1) {
        output.clear();
      } else if (length > output.writableBytes()) {
        output.release();
        output = ByteBufAllocator.DEFAULT.directBuffer(MAX_BATCH_BYTES);
      }
    }
    output.writeBytes(datagram.array(), datagram.position(), length);
    if (length < segmentBytes || output.readableBytes() == MAX_SEGMENT_COUNT * segmentBytes) {
      closeBatch();
    }
  }

  /**
   * Keeps later datagrams out of the batch. The kernel refuses a whole batch that exceeds the MTU.
   */
  void closeBatch() {
    if (batchTarget != null && channel.isActive()) {
      ByteBuf content = output.readRetainedSlice(output.readableBytes());
      var _ =
          channel.write(
              content.readableBytes() > segmentBytes
                  ? new SegmentedDatagramPacket(content, segmentBytes, batchTarget)
                  : new DatagramPacket(content, batchTarget),
              channel.voidPromise());
    }
    batchTarget = null;
  }

  void flushDatagrams() {
    closeBatch();
    channel.flush();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    DatagramPacket datagram = (DatagramPacket) message;
    try {
      receiver.receiveDatagram(this, datagram.sender(), datagram.content());
    } finally {
      datagram.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    receiver.finishBatch();
  }

  /** A datagram that the kernel refuses is lost like any other. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (!(error instanceof IOException)) {
      context.fireExceptionCaught(error);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    input.release();
    output.release();
  }

  /** Gives every read the same buffer, because no datagram is used after its call. */
  private final class InputAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    InputAllocator() {
      super(MAX_READS_PER_POLL);
    }

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return input.clear().retain();
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
          // A read that leaves a buffer unused has emptied the socket.
          return lastBytesRead() == input.capacity() && super.continueReading(hasMoreData);
        }

        @Override
        public int guess() {
          return input.capacity();
        }
      };
    }
  }
}
