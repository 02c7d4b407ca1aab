package com.nightjar.skyway.server.transport;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The settings of one node's transport.
 *
 * @param transportId tells apart the transports that share a {@link PeerListener}; not negative
 * @param configurationHash a hash of the settings that must be equal on all nodes
 * @param startNonce a value that differs for each start of this node
 * @param moveCount how often this node has got new addresses
 * @param peers every node of the cluster, by node index
 * @param tls null in an insecure cluster
 */
public record TransportConfig(
    UUID clusterId,
    long transportId,
    long configurationHash,
    int nodeIndex,
    long startNonce,
    int moveCount,
    List<PeerAddress> peers,
    @Nullable PeerTls tls,
    Logger logger) {}
