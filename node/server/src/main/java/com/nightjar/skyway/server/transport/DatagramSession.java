package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.link.Link;
import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.link.PathValidator;
import com.nightjar.skyway.replica.MessageCategory;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Link} of one {@link PeerConnection}, and its carrier. It ends with the connection.
 * While the path is not valid, the connection carries its packets.
 *
 * <p>The connecting side sends to the address of the connection. The other side learns the address
 * from authentic datagrams, so NAT needs no configuration. It changes the address only while the
 * path is not valid, so an address gets only probes until it has returned one. It replies from the
 * address to which the peer sends, because a stateful firewall drops any other reply.
 */
final class DatagramSession {
  static final int UNDETERMINED = -1;

  /** The connection to a peer that is paused or cut off closes sooner. */
  private static final long FALLBACK_REPORT_DELAY_MICROS = 5_000_000;

  private final PeerConnection connection;
  private final DatagramEndpoint endpoint;
  private final TransportContext context;
  private final DatagramCodec codec;
  private final Link link;
  private final PathValidator validator;
  private final Link.MessageReceiver messageReceiver;
  private @Nullable InetSocketAddress remoteAddress;
  private @Nullable InetAddress localAddress;
  private boolean hasNewPackets;
  private long validMicros = DatagramEndpoint.getNowMicros();
  private volatile int reportedDatagramBytes = UNDETERMINED;

  DatagramSession(
      PeerConnection connection,
      DatagramEndpoint endpoint,
      TransportContext context,
      DatagramCodec codec) {
    this.connection = connection;
    this.endpoint = endpoint;
    this.context = context;
    this.codec = codec;
    remoteAddress = connection.isOutbound() ? connection.getRemoteAddress() : null;
    messageReceiver = connection::deliverMessage;
    link = new Link(endpoint.getLinkGroup(), this::sendPacket, validMicros);
    validator = new PathValidator(link, this::sendProbe);
  }

  DatagramEndpoint getEndpoint() {
    return endpoint;
  }

  long getConnectionId() {
    return connection.getConnectionId();
  }

  String getPeerName() {
    return connection.getPeerName();
  }

  /** Returns the address at which the peer expects this node, if this host may select another. */
  @Nullable InetAddress findSecondaryAddress() {
    if (connection.isOutbound()) {
      return null;
    }
    // Connecting a UDP socket looks up the route, and sends nothing.
    try (DatagramChannel channel = DatagramChannel.open().connect(connection.getRemoteAddress())) {
      InetAddress routeSource = ((InetSocketAddress) channel.getLocalAddress()).getAddress();
      return routeSource.equals(connection.getLocalAddress()) ? null : connection.getLocalAddress();
    } catch (IOException _) {
      return connection.getLocalAddress();
    }
  }

  /** Returns, on any thread, the size of a full datagram, 0 for TCP, or {@link #UNDETERMINED}. */
  int getReportedDatagramBytes() {
    return reportedDatagramBytes;
  }

  LinkState getLinkState() {
    return link.getState(DatagramEndpoint.getNowMicros());
  }

  /** Returns false if the message is too large for the link. */
  boolean offerMessage(MessageCategory category, ByteBuffer payload) {
    if (payload.remaining() > Link.MAX_MESSAGE_BYTES) {
      return false;
    }
    if (link.queueMessage(category.ordinal(), payload)) {
      endpoint.requestFlush();
    } else {
      context.getCounter(TransportCounter.DROPPED_MESSAGES).increment();
    }
    return true;
  }

  void receiveDatagram(InetSocketAddress source, InetAddress target, ByteBuffer datagram) {
    int length = datagram.remaining();
    ByteBuffer packet = codec.decodeDatagram(datagram);
    if (packet == null) {
      context.getCounter(TransportCounter.REJECTED_DATAGRAMS).increment();
      return;
    }
    context.getCounter(TransportCounter.RECEIVED_BYTES).add(length);
    if (!connection.isOutbound() && validator.getMaxPacketBytes() == 0) {
      remoteAddress = source;
      localAddress = target;
    }
    receivePacket(packet);
  }

  void receiveFromConnection(ByteBuffer packet) {
    link.recordSecondCarrier(DatagramEndpoint.getNowMicros());
    receivePacket(packet);
    endpoint.finishBatch();
  }

  private void receivePacket(ByteBuffer packet) {
    long nowMicros = DatagramEndpoint.getNowMicros();
    hasNewPackets = true;
    boolean isWellFormed =
        PathValidator.isValidationPacket(packet)
            ? validator.receivePacket(nowMicros, packet)
            : link.receivePacket(nowMicros, packet);
    if (!isWellFormed) {
      context.getCounter(TransportCounter.REJECTED_DATAGRAMS).increment();
    }
  }

  void deliverMessages() {
    if (hasNewPackets && !link.deliverMessages(messageReceiver)) {
      connection.failConnection(new CorruptedFrameException("a message's length is invalid"));
    }
    hasNewPackets = false;
  }

  /** Returns whether packets wait for the pacer. */
  boolean sendPackets(long nowMicros) {
    link.sendPackets(nowMicros);
    return link.isPacing();
  }

  void checkPath(long nowMicros) {
    if (remoteAddress != null) {
      validator.checkPath(nowMicros);
    }
    if (validator.getMaxPacketBytes() > 0) {
      validMicros = nowMicros;
      connection.recordValidPath();
    }
    if (!connection.isSelected()) {
      // An idle link never stalls, so it does not show whether its path still works.
      reportedDatagramBytes = UNDETERMINED;
    } else if (validator.getMaxPacketBytes() > 0) {
      reportedDatagramBytes = validator.getMaxPacketBytes() + DatagramCodec.OVERHEAD_BYTES;
    } else {
      reportedDatagramBytes =
          nowMicros - validMicros > FALLBACK_REPORT_DELAY_MICROS ? 0 : UNDETERMINED;
    }
  }

  private void sendPacket(Link.PacketKind kind, ByteBuffer packet) {
    if (kind == Link.PacketKind.REPAIR) {
      context.getCounter(TransportCounter.REPAIR_PACKETS).increment();
    } else if (kind == Link.PacketKind.RETRANSMISSION) {
      context.getCounter(TransportCounter.RETRANSMITTED_PACKETS).increment();
    }
    if (link.needsReliableCarrier() || packet.remaining() > validator.getMaxPacketBytes()) {
      connection.writeFrame(Frames.encodeFrame(Frames.PACKET_TYPE, packet));
    } else {
      writeDatagram(packet);
    }
  }

  /** Two copies form a batch, which the kernel never fragments and some devices cannot send. */
  private void sendProbe(ByteBuffer packet) {
    if (endpoint.findSocket(localAddress) instanceof UdpSocket socket) {
      socket.closeBatch();
      writeDatagram(packet);
      writeDatagram(packet);
      socket.closeBatch();
    }
  }

  private void writeDatagram(ByteBuffer packet) {
    if (remoteAddress != null && endpoint.findSocket(localAddress) instanceof UdpSocket socket) {
      ByteBuffer datagram = codec.encodeDatagram(packet);
      context.getCounter(TransportCounter.SENT_BYTES).add(datagram.remaining());
      socket.writeDatagram(remoteAddress, datagram);
    }
  }
}
