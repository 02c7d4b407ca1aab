package com.nightjar.skyway.server.transport;

/** What a node can ask a peer about its layouts. */
public enum LayoutDocument {
  SUMMARY(-1),
  FULL(-2);

  private final long transportId;

  LayoutDocument(long transportId) {
    this.transportId = transportId;
  }

  /** Returns the id in the preamble of such a query. No transport has a negative id. */
  long getTransportId() {
    return transportId;
  }
}
