package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.replica.MessageCategory;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The traffic of one class with one peer, over a connection that either side opens on demand.
 *
 * <p>If both sides connect at once, both connections stay open and both sides send on the one that
 * the lower node opened, so that acknowledgements share packets with data.
 */
final class TransportLink {
  private final TrafficEndpoint endpoint;
  private final PeerConnector connector;
  private final boolean prefersOutbound;
  private final long sendDelayMicros;
  private final Queue<ByteBuf> waitingFrames = new ArrayDeque<>();
  private long waitingBytes;
  private long delayedBytes;
  private @Nullable PeerConnection preferred;
  private @Nullable PeerConnection alternative;

  TransportLink(TrafficEndpoint endpoint, int peerNode) {
    TransportConfig config = endpoint.getContext().getConfig();
    this.endpoint = endpoint;
    this.connector = new PeerConnector(endpoint, peerNode, this::writeWaitingFrames);
    this.prefersOutbound = config.nodeIndex() < peerNode;
    this.sendDelayMicros = config.peers().get(peerNode).sendDelayMicros();
  }

  /** Copies and sends {@code payload}. */
  void sendMessage(MessageCategory category, ByteBuffer payload) {
    PeerConnection connection = selectConnection();
    if (sendDelayMicros > 0
        || connection == null
        || hasTwoProcesses()
        || !connection.offerMessage(category, payload)) {
      sendFrame(category, Frames.encodeFrame(category.ordinal(), payload));
    }
  }

  /** Sends the message in {@code frame}, and releases it. */
  void sendFrame(MessageCategory category, ByteBuf frame) {
    if (sendDelayMicros == 0) {
      transmitFrame(category, frame);
    } else if (delayedBytes > endpoint.getTrafficClass().getMaxQueuedBytes()) {
      endpoint.dropFrame(frame);
    } else {
      delayedBytes += frame.readableBytes();
      Runnable transmission =
          () -> {
            delayedBytes -= frame.readableBytes();
            transmitFrame(category, frame);
          };
      var _ =
          endpoint.getEventLoop().schedule(transmission, sendDelayMicros, TimeUnit.MICROSECONDS);
    }
  }

  LinkState getLinkState() {
    PeerConnection connection = selectConnection();
    return connection == null ? LinkState.UNCONGESTED : connection.getLinkState();
  }

  /** Returns whether {@code connection} carries this node's messages. */
  boolean isSelected(PeerConnection connection) {
    return connection.equals(selectConnection());
  }

  /** Adopts a connection after its handshake, closing the one that it supersedes. */
  void attachConnection(PeerConnection connection) {
    boolean isPreferred = connection.isOutbound() == prefersOutbound;
    PeerConnection superseded = isPreferred ? preferred : alternative;
    if (superseded != null) {
      superseded.closeConnection();
    }
    if (isPreferred) {
      preferred = connection;
    } else {
      alternative = connection;
    }
    writeWaitingFrames();
  }

  private void transmitFrame(MessageCategory category, ByteBuf frame) {
    PeerConnection connection = selectConnection();
    if (connection == null) {
      awaitConnection(category, frame);
      return;
    }
    // Two processes under the peer's name learn of each other only from replication frames.
    if (category == MessageCategory.LIVE && alternative != null && hasTwoProcesses()) {
      alternative.writeFrame(frame.retainedDuplicate());
    }
    if (connection.offerMessage(category, Frames.getPayload(frame))) {
      frame.release();
    } else {
      connection.writeFrame(frame);
    }
  }

  private void awaitConnection(MessageCategory category, ByteBuf frame) {
    // The next live replication frame supersedes this one, so it does not wait.
    if (category != MessageCategory.LIVE
        && waitingBytes < endpoint.getTrafficClass().getMaxQueuedBytes() / 4) {
      waitingBytes += frame.readableBytes();
      waitingFrames.add(frame);
    } else {
      endpoint.dropFrame(frame);
    }
    connector.requestConnection();
  }

  private boolean hasTwoProcesses() {
    return preferred != null
        && alternative != null
        && preferred.getPeerStartNonce() != alternative.getPeerStartNonce()
        && preferred.isActive()
        && alternative.isActive();
  }

  /** Writes the waiting frames, or drops them if there is no connection. */
  private void writeWaitingFrames() {
    PeerConnection connection = selectConnection();
    waitingFrames.forEach(connection == null ? endpoint::dropFrame : connection::writeFrame);
    waitingFrames.clear();
    waitingBytes = 0;
  }

  private @Nullable PeerConnection selectConnection() {
    if (preferred != null && preferred.isActive()) {
      return preferred;
    }
    return alternative != null && alternative.isActive() ? alternative : null;
  }
}
