package com.nightjar.skyway.server.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.UUID;

/**
 * The payload of the first frame in each direction. The connecting node sends first.
 *
 * @param connectionId the random id that datagrams to the sender must carry
 * @param moveCount see {@link TransportConfig#moveCount}
 */
record Handshake(
    UUID clusterId,
    long configurationHash,
    int sourceNode,
    int targetNode,
    long connectionId,
    long startNonce,
    int moveCount) {
  static final int BYTES = 52;

  private static final SecureRandom RANDOM = new SecureRandom();

  static Handshake create(TransportConfig config, int targetNode) {
    return new Handshake(
        config.clusterId(),
        config.configurationHash(),
        config.nodeIndex(),
        targetNode,
        RANDOM.nextLong(),
        config.startNonce(),
        config.moveCount());
  }

  static Handshake decode(ByteBuffer input) throws ProtocolException {
    if (input.remaining() != BYTES) {
      throw new ProtocolException(
          "the handshake has " + input.remaining() + " bytes, expected " + BYTES);
    }
    return new Handshake(
        new UUID(input.getLong(), input.getLong()),
        input.getLong(),
        input.getInt(),
        input.getInt(),
        input.getLong(),
        input.getLong(),
        input.getInt());
  }

  ByteBuffer encode() {
    return ByteBuffer.allocate(BYTES)
        .putLong(clusterId.getMostSignificantBits())
        .putLong(clusterId.getLeastSignificantBits())
        .putLong(configurationHash)
        .putInt(sourceNode)
        .putInt(targetNode)
        .putLong(connectionId)
        .putLong(startNonce)
        .putInt(moveCount)
        .flip();
  }

  /** Checks that the sender is another node of the cluster of {@code config}. */
  void validate(TransportConfig config) throws ProtocolException {
    if (!clusterId.equals(config.clusterId())) {
      throw new ProtocolException(
          "the peer belongs to cluster " + clusterId + ", expected " + config.clusterId());
    }
    if (configurationHash != config.configurationHash()) {
      throw new ProtocolException(
          "node " + sourceNode + " has another airspace, shard map or node order than this node");
    }
    if (targetNode != config.nodeIndex()) {
      throw new ProtocolException(
          "the peer expected node " + targetNode + ", but this is node " + config.nodeIndex());
    }
    if (sourceNode < 0 || sourceNode >= config.peers().size() || sourceNode == targetNode) {
      throw new ProtocolException("the peer claims the invalid node index " + sourceNode);
    }
  }
}
