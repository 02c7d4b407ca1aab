package com.nightjar.skyway.replication;

import java.util.List;

/**
 * The only message of the protocol. It repeats the sender's whole state, so a lost frame needs no
 * retransmission except of its entries.
 *
 * @param sequence rises within the sender's incarnation
 * @param isFetchResponse the segments and offers answer a request of the recipient
 * @param machineIncarnations see {@link MachineTracker}. It is empty in an odd group, and before
 *     cluster version 6
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared; boxing would cost.
record Frame(
    long sequence,
    boolean isFetchResponse,
    long[] incarnations,
    long[] machineIncarnations,
    ClockSample clocks,
    PeerReport report,
    List<Segment> segments,
    List<FetchRequest> requests,
    List<BaseOffer> offers) {
  static final long[] NO_MACHINES = {};
}
