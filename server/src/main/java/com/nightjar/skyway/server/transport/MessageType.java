package com.nightjar.skyway.server.transport;

/** The component that a message is addressed to. The ordinal is the wire code. */
public enum MessageType {
  /** Internal to the transport. */
  HANDSHAKE,
  REPLICATION,
  SEQUENCER,
  EXECUTOR
}
