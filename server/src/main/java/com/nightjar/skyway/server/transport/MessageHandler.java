package com.nightjar.skyway.server.transport;

import java.nio.ByteBuffer;

/** Receives the messages of one lane, on that lane's thread. */
@FunctionalInterface
public interface MessageHandler {
  /** Handles a message. {@code payload} is valid during the call only. */
  void handleMessage(int sourceNode, MessageType type, ByteBuffer payload);
}
