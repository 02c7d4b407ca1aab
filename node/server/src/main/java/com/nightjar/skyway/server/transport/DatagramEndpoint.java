package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.link.LinkGroup;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@link DatagramSession}s of one transport on the thread of its live traffic. */
final class DatagramEndpoint implements UdpSocket.Receiver {
  private static final long CHECK_INTERVAL_MILLIS = 25;
  private static final long PACING_INTERVAL_MILLIS = 1;
  private static final long BIND_INTERVAL_MICROS = 30_000_000;
  private static final int MAX_HANDOFF_COUNT = 4_096;

  private final TransportContext context;
  private final EventLoop eventLoop;
  private final LinkGroup linkGroup = new LinkGroup(this::isSocketOverflowing);
  private final List<DatagramSession> sessions = new CopyOnWriteArrayList<>();
  private final ByteBuffer input = ByteBuffer.allocate(DatagramCodec.MAX_DATAGRAM_BYTES);
  private final AtomicInteger handoffCount = new AtomicInteger();
  private final Runnable flushTask = this::flushSessions;

  /**
   * The bindings of a wildcard listener's secondary addresses, by which replies get that source.
   */
  private final Map<InetAddress, UdpSocket> secondarySockets = new HashMap<>();

  private @Nullable UdpSocket socket;
  private @Nullable UdpSocket receivingSocket;
  private @Nullable Future<?> checks;
  private long nextBindMicros = Long.MIN_VALUE;
  private boolean isFlushScheduled;
  private boolean isPacingScheduled;

  DatagramEndpoint(TransportContext context, EventLoop eventLoop) {
    this.context = context;
    this.eventLoop = eventLoop;
  }

  static long getNowMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
  }

  LinkGroup getLinkGroup() {
    return linkGroup;
  }

  /** Returns the socket that sends from {@code address}, or else the listener's if it is bound. */
  @Nullable UdpSocket findSocket(@Nullable InetAddress address) {
    return secondarySockets.getOrDefault(address, socket);
  }

  void addSession(DatagramSession session) {
    sessions.add(session);
    context.getSessionRegistry().addSession(session);
    if (context.getSessionRegistry().getLocalAddress() instanceof InetSocketAddress listening
        && listening.getAddress().isAnyLocalAddress()
        && session.findSecondaryAddress() instanceof InetAddress secondary
        && !secondarySockets.containsKey(secondary)) {
      bindSocket(
          new InetSocketAddress(secondary, listening.getPort()),
          bound -> secondarySockets.put(secondary, bound));
    }
    if (checks == null) {
      checks =
          eventLoop.scheduleWithFixedDelay(
              this::checkSessions, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  void removeSession(DatagramSession session) {
    sessions.remove(session);
    context.getSessionRegistry().removeSession(session);
  }

  /** Makes the sessions send at the end of this iteration of the event loop. */
  void requestFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      eventLoop.execute(flushTask);
    }
  }

  @Override
  public void receiveDatagram(UdpSocket inputSocket, InetSocketAddress source, ByteBuf datagram) {
    receivingSocket = inputSocket;
    int length = datagram.readableBytes();
    DatagramSession session =
        DatagramCodec.isValidLength(length)
            ? context.getSessionRegistry().findSession(datagram.getLong(datagram.readerIndex()))
            : null;
    if (session == null) {
      context.getCounter(TransportCounter.REJECTED_DATAGRAMS).increment();
    } else if (session.getEndpoint() == this) {
      datagram.getBytes(datagram.readerIndex(), input.array(), 0, length);
      session.receiveDatagram(source, inputSocket.getLocalAddress(), input.clear().limit(length));
    } else {
      session
          .getEndpoint()
          .handOffDatagram(
              session, source, inputSocket.getLocalAddress(), ByteBufUtil.getBytes(datagram));
    }
  }

  @Override
  public void finishBatch() {
    sessions.forEach(DatagramSession::deliverMessages);
    requestFlush();
  }

  /** Takes a datagram from the thread of another generation's socket. */
  private void handOffDatagram(
      DatagramSession session, InetSocketAddress source, InetAddress target, byte[] datagram) {
    if (handoffCount.get() >= MAX_HANDOFF_COUNT) {
      return;
    }
    handoffCount.incrementAndGet();
    try {
      eventLoop.execute(() -> {
        handoffCount.decrementAndGet();
        session.receiveDatagram(source, target, ByteBuffer.wrap(datagram));
        finishBatch();
      });
    } catch (RejectedExecutionException _) {
      // The generation is stopping.
    }
  }

  private boolean isSocketOverflowing() {
    return receivingSocket != null && receivingSocket.isOverflowing();
  }

  private void checkSessions() {
    long nowMicros = getNowMicros();
    if (socket == null
        && nowMicros >= nextBindMicros
        && context.getSessionRegistry().getLocalAddress() instanceof InetSocketAddress address) {
      nextBindMicros = nowMicros + BIND_INTERVAL_MICROS;
      bindSocket(address, bound -> socket = bound);
      return;
    }
    for (DatagramSession session : sessions) {
      session.checkPath(nowMicros);
    }
    requestFlush();
  }

  private void bindSocket(InetSocketAddress address, Consumer<UdpSocket> listener) {
    UdpSocket unbound = new UdpSocket(eventLoop, address, this);
    unbound
        .getBinding()
        .addListener(binding -> {
          if (binding.isSuccess()) {
            listener.accept(unbound);
            unbound.addReceivingSockets();
          } else {
            context
                .getConfig()
                .logger()
                .atWarn()
                .addKeyValue("address", address)
                .addKeyValue("reason", binding.cause().getMessage())
                .log("cannot bind the UDP peer port, so replication uses TCP");
          }
        });
  }

  private void flushSessions() {
    isFlushScheduled = false;
    long nowMicros = getNowMicros();
    boolean isPacing = false;
    for (DatagramSession session : sessions) {
      isPacing |= session.sendPackets(nowMicros);
    }
    if (socket != null) {
      socket.flushDatagrams();
    }
    secondarySockets.values().forEach(UdpSocket::flushDatagrams);
    if (isPacing && !isPacingScheduled) {
      isPacingScheduled = true;
      Runnable pacingTask =
          () -> {
            isPacingScheduled = false;
            flushSessions();
          };
      var _ = eventLoop.schedule(pacingTask, PACING_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
