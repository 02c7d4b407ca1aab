package com.nightjar.skyway.server.transport;

/** What a node can ask or tell a peer about the layouts. */
public enum LayoutDocument {
  SUMMARY(-1),
  FULL(-2),
  /**
   * The connecting node sends its full layouts, because the peer's summary is behind. The peer then
   * polls.
   */
  OFFER(-3),
  /** A node of a successor sends a request for a page of the predecessor's plans. */
  HISTORY(-4),
  /** A node that finalizes a cluster version asks for the peer's report, and then for its pin. */
  VERSION(-5),

  /** A node with a damaged block sends a request for its plans. */
  PLANS(-6),

  /** A moved node sends its new addresses, because the peer would ask at the earlier ones. */
  MOVE(-7);

  private final long transportId;

  LayoutDocument(long transportId) {
    this.transportId = transportId;
  }

  /** Returns whether {@code transportId} names a JSON query, to which releases only add fields. */
  static boolean isVersionIndependent(long transportId) {
    return transportId < 0
        && transportId != HISTORY.transportId
        && transportId != PLANS.transportId;
  }

  /** Returns the id in the preamble of such a query. No transport has a negative id. */
  long getTransportId() {
    return transportId;
  }
}
