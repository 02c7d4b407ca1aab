package com.nightjar.skyway.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.handler.codec.quic.EpollQuicUtils;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicChannelOption;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.ssl.ClientAuth;
import java.io.File;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * An experiment that carries a secure cluster's packets in QUIC DATAGRAM frames. It leaves the
 * cryptography to a library, but serves only one generation, so turn it on only to compare the
 * carriers. See journal/datagram-links.md.
 */
final class QuicCarrier extends SimpleChannelInboundHandler<ByteBuf> {
  static final boolean IS_ENABLED = Boolean.getBoolean("skyway.peer.quic");

  private final TransportContext context;
  private final DatagramEndpoint endpoint;
  private final ChannelFuture clientSocket;
  private final Map<DatagramSession, QuicChannel> channels = new HashMap<>();
  private final Set<DatagramSession> connectingSessions = new HashSet<>();

  QuicCarrier(
      TransportContext context,
      DatagramEndpoint endpoint,
      EventLoop loop,
      InetSocketAddress address) {
    this.context = context;
    this.endpoint = endpoint;
    List<File> files = Objects.requireNonNull(context.getConfig().tls()).getPemFiles();
    var _ =
        bindSocket(
            loop,
            address,
            new QuicServerCodecBuilder()
                .handler(this)
                .option(
                    QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR,
                    EpollQuicUtils.newSegmentedAllocator(32)),
            QuicSslContextBuilder.forServer(files.get(2), null, files.get(1))
                .clientAuth(ClientAuth.REQUIRE)
                .trustManager(files.get(0)));
    clientSocket =
        bindSocket(
            loop,
            new InetSocketAddress(address.getAddress(), 0),
            new QuicClientCodecBuilder(),
            QuicSslContextBuilder.forClient()
                .keyManager(files.get(2), null, files.get(1))
                .endpointIdentificationAlgorithm(null)
                .trustManager(files.get(0)));
  }

  void openConnection(DatagramSession session, InetSocketAddress address) {
    if (clientSocket.isSuccess()
        && !(channels.get(session) instanceof QuicChannel open && open.isActive())
        && connectingSessions.add(session)) {
      var attempt =
          QuicChannel.newBootstrap(clientSocket.channel())
              .handler(this)
              .option(
                  QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR,
                  EpollQuicUtils.newSegmentedAllocator(32))
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 3_000)
              .remoteAddress(address)
              .connect();
      attempt.addListener(_ -> {
        connectingSessions.remove(session);
        if (attempt.isSuccess()) {
          adoptChannel(session, attempt.getNow());
        }
      });
    }
  }

  void writePacket(DatagramSession session, long remoteConnectionId, ByteBuffer packet) {
    if (channels.get(session) instanceof QuicChannel channel && channel.isActive()) {
      var _ =
          channel.write(
              channel
                  .alloc()
                  .directBuffer(Long.BYTES + packet.remaining())
                  .writeLong(remoteConnectionId)
                  .writeBytes(packet.array(), packet.position(), packet.remaining()));
    }
  }

  void flushPackets() {
    channels.values().forEach(QuicChannel::flush);
  }

  @Override
  public boolean isSharable() {
    return true;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext handlerContext, ByteBuf packet)
      throws SSLPeerUnverifiedException {
    if (context.getSessionRegistry().findSession(packet.readLong())
        instanceof DatagramSession session) {
      if (!handlerContext.channel().equals(channels.get(session))) {
        adoptChannel(session, (QuicChannel) handlerContext.channel());
      }
      session.receivePacket(packet.nioBuffer());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext handlerContext) {
    endpoint.finishBatch();
  }

  private void adoptChannel(DatagramSession session, QuicChannel channel)
      throws SSLPeerUnverifiedException {
    if (!Objects.requireNonNull(channel.sslEngine())
        .getSession()
        .getPeerPrincipal()
        .equals(PeerTls.createSubject(session.getPeerName()))) {
      throw new SSLPeerUnverifiedException("the peer is not " + session.getPeerName());
    }
    channels.put(session, channel);
  }

  private static ChannelFuture bindSocket(
      EventLoop loop,
      InetSocketAddress address,
      QuicCodecBuilder<?> codec,
      QuicSslContextBuilder tls) {
    codec
        .sslContext(tls.applicationProtocols("skyway").build())
        .congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
        .initialCongestionWindowPackets(100)
        .localConnectionIdLength(8)
        .maxSendUdpPayloadSize(1_472)
        .maxRecvUdpPayloadSize(1_472)
        .datagram(8_192, 8_192)
        .initialMaxData(64 << 20);
    return new Bootstrap()
        .group(loop)
        .channel(EpollDatagramChannel.class)
        .option(ChannelOption.SO_RCVBUF, UdpSocket.SOCKET_BUFFER_BYTES)
        .option(ChannelOption.SO_SNDBUF, UdpSocket.SOCKET_BUFFER_BYTES)
        .option(EpollChannelOption.UDP_GRO, true)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new FixedRecvByteBufAllocator(64 << 10).maxMessagesPerRead(4_096))
        .handler(codec.build())
        .bind(address);
  }
}
