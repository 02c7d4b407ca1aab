package com.nightjar.skyway.server.http;

/**
 * Tells a connection that the node is stopping.
 *
 * @param isFinal whether the connection must start no further request
 */
record DrainEvent(boolean isFinal) {}
