package com.nightjar.skyway.server.transport;

/** The events that the transport counts. */
public enum TransportCounter {
  SENT_BYTES,
  RECEIVED_BYTES,
  /** Messages that were not sent because the send queue was full or the peer was unreachable. */
  DROPPED_MESSAGES,
  /** Packets of forward error correction, sent while links lose packets. */
  REPAIR_PACKETS,
  RETRANSMITTED_PACKETS,
  /** Datagrams that were malformed, forged or replayed, or belong to no open connection. */
  REJECTED_DATAGRAMS,
  OPENED_CONNECTIONS,
  /** Connections closed for a failed handshake or a corrupt frame. */
  REJECTED_CONNECTIONS
}
