package com.nightjar.skyway.server.transport;

/** What a node can ask or tell a peer about the layouts. */
public enum LayoutDocument {
  SUMMARY(-1),
  FULL(-2),
  /** The connecting node sends its full layouts, because the peer's summary is behind them. */
  OFFER(-3),
  /** A node of a successor sends a request for a page of the predecessor's plans. */
  HISTORY(-4);

  private final long transportId;

  LayoutDocument(long transportId) {
    this.transportId = transportId;
  }

  /** Returns the id in the preamble of such a query. No transport has a negative id. */
  long getTransportId() {
    return transportId;
  }
}
