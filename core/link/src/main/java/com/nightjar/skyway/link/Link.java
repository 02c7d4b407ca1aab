package com.nightjar.skyway.link;

import java.nio.ByteBuffer;

/**
 * One end of a connection that delivers messages once and in order, over a carrier that may lose,
 * reorder or duplicate packets, but does not alter them. Repair packets replace most lost packets,
 * and retransmissions the rest. One thread owns all links of a {@link LinkGroup}.
 */
public final class Link {
  public static final int MAX_PACKET_BYTES = 1_420;
  public static final int MAX_MESSAGE_BYTES = 4 << 20;

  /**
   * The tag of messages that start almost like the previous one with this tag. The link sends only
   * the difference.
   */
  public static final int REPORT_TAG = 0;

  /** The first byte of a link's packet is below this value. A carrier may use the others. */
  public static final int PACKET_TYPE_COUNT = PacketHeader.PING + 1;

  /** The headers of IP, UDP and the carrier. */
  private static final int CARRIER_BYTES = 60;

  /** Exceeds the gap between two heartbeats, which carry acknowledgements at no cost. */
  private static final long ACKNOWLEDGEMENT_DELAY_MICROS = 30_000;

  private static final long GAP_REPORT_INTERVAL_MICROS = 8_000;
  private static final long PING_INTERVAL_MICROS = 50_000;

  /** The data in flight is limited to the sending rate times two round trips and this time. */
  private static final long WINDOW_MARGIN_MICROS = 200_000;

  /** Repair packets close most gaps within this time. */
  private static final long MAX_REPAIR_MICROS = 20_000;

  private static final int MIN_WINDOW_COUNT = 64;
  private static final ByteBuffer EMPTY_BITMAP = ByteBuffer.allocate(0);

  /** Why a packet is sent. */
  public enum PacketKind {
    SOURCE,
    REPAIR,
    RETRANSMISSION,
    CONTROL
  }

  /** The carrier. */
  @FunctionalInterface
  public interface PacketSender {
    /** {@code packet} has an array, and is valid during the call only. */
    void sendPacket(PacketKind kind, ByteBuffer packet);
  }

  /** The application. It may queue messages on any link during a call. */
  @FunctionalInterface
  public interface MessageReceiver {
    /** {@code message} is valid during the call only. */
    void receiveMessage(int tag, ByteBuffer message);
  }

  private final LinkGroup group;
  private final PacketSender sender;
  private final SendBuffer sendBuffer;
  private final ReceiveBuffer receiveBuffer;
  private final ArrivalStatistics arrivals;
  private final RepairPolicy repairs;
  private final CongestionController congestion = new CongestionController();
  private final Pacer pacer;
  private final PacketHeader inbound = new PacketHeader();
  private final PacketHeader outbound = new PacketHeader();
  private int echoedPacketNumber;
  private long progressMicros;
  private long pingDueMicros;
  private long acknowledgementDueMicros = Long.MAX_VALUE;
  private long nextGapReportMicros = Long.MIN_VALUE;
  private long arrivalMicros;
  private long gaplessMicros;
  private boolean hasUnreportedArrival;
  private boolean isPeerCongested;
  private boolean peerReadsDeltas;
  private boolean isPathValid = true;

  public Link(LinkGroup group, PacketSender sender, long nowMicros) {
    this.group = group;
    this.sender = sender;
    sendBuffer = new SendBuffer(group);
    receiveBuffer = new ReceiveBuffer(group);
    arrivals = new ArrivalStatistics(group);
    repairs = new RepairPolicy(group, nowMicros);
    pacer = new Pacer(nowMicros);
    outbound.readsDeltas = true;
  }

  /** Limits the packets of later messages. Those of earlier messages keep their size. */
  public void setMaxPacketBytes(int byteCount) {
    sendBuffer.setMaxSymbolBytes(byteCount - PacketHeader.BYTES);
  }

  /**
   * Copies a message for the next {@link #sendPackets}, and leaves its position unchanged. Returns
   * false, and drops it, if the queue is full. {@code tag} is between 0 and 255.
   */
  public boolean queueMessage(int tag, ByteBuffer message) {
    if (message.remaining() > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message has " + message.remaining() + " bytes, limit is " + MAX_MESSAGE_BYTES);
    }
    return sendBuffer.addMessage(tag, message, tag == REPORT_TAG && peerReadsDeltas);
  }

  /** Consumes a packet. Returns false, and ignores it, if it is malformed. */
  public boolean receivePacket(long nowMicros, ByteBuffer packet) {
    int packetBytes = packet.remaining();
    if (packetBytes < PacketHeader.BYTES || packetBytes > MAX_PACKET_BYTES) {
      return false;
    }
    inbound.readFrom(packet);
    gaplessMicros = receiveBuffer.hasGap() ? gaplessMicros : nowMicros;
    long acknowledgedEnd =
        PacketHeader.expandNumber(inbound.expectedSequence, sendBuffer.getAcknowledgedEnd());
    boolean hasSymbol = inbound.type == PacketHeader.SOURCE || inbound.type == PacketHeader.REPAIR;
    if (inbound.type < 0
        || inbound.type >= PACKET_TYPE_COUNT
        || acknowledgedEnd > sendBuffer.getSentEnd()
        || inbound.echoedPacketNumber - outbound.packetNumber > 0
        || (hasSymbol && !receiveBuffer.addSymbol(inbound, packet))) {
      return false;
    }
    if (inbound.type != PacketHeader.ACKNOWLEDGEMENT) {
      hasUnreportedArrival = true;
      acknowledgementDueMicros =
          Math.min(acknowledgementDueMicros, nowMicros + ACKNOWLEDGEMENT_DELAY_MICROS);
    }
    if (arrivals.recordPacket(nowMicros, inbound, CARRIER_BYTES + packetBytes)) {
      arrivalMicros = nowMicros;
      isPeerCongested = inbound.isCongested;
      peerReadsDeltas = inbound.readsDeltas;
      applyFeedback(nowMicros, acknowledgedEnd);
      if (echoedPacketNumber != 0 && !(hasSymbol && inbound.hasGap)) {
        sendBuffer.detectLosses(
            nowMicros - Integer.toUnsignedLong((int) nowMicros - inbound.echoedSentMicros),
            hasSymbol ? EMPTY_BITMAP : packet);
      }
    }
    return true;
  }

  /**
   * Delivers the messages that a batch of packets has completed. Returns false if the peer's stream
   * is malformed; the link then delivers nothing more.
   */
  public boolean deliverMessages(MessageReceiver receiver) {
    return receiveBuffer.deliverMessages(receiver);
  }

  /**
   * Sends what is due. Call it after queueing or delivering messages, about every millisecond while
   * {@link #isPacing}, and about every 25 ms otherwise.
   */
  public void sendPackets(long nowMicros) {
    if (sendBuffer.getInFlightCount() == 0) {
      progressMicros = nowMicros;
    }
    if (sendBuffer.hasUnsentSymbol() || sendBuffer.hasLostSymbol()) {
      pacer.refillCredit(nowMicros, congestion);
      while (pacer.hasCredit() && sendBuffer.hasLostSymbol()) {
        long sequence = sendBuffer.takeLostSequence(nowMicros);
        chargeSymbol(sendBuffer.getSymbol(sequence));
        sendSource(nowMicros, PacketKind.RETRANSMISSION, sequence);
      }
      sendNewSymbols(nowMicros);
      congestion.recordUnsentBytes(nowMicros, sendBuffer.getUnsentBytes());
    }
    boolean isPingDue = sendBuffer.getInFlightCount() > 0 && nowMicros >= pingDueMicros;
    if (isPingDue
        || nowMicros >= acknowledgementDueMicros
        || (hasUnreportedArrival && receiveBuffer.hasGap() && nowMicros >= nextGapReportMicros)) {
      sendAcknowledgement(nowMicros, isPingDue ? PacketHeader.PING : PacketHeader.ACKNOWLEDGEMENT);
    }
  }

  /** Returns whether packets wait only for the pacer. */
  public boolean isPacing() {
    return sendBuffer.hasLostSymbol() || canSendNewSymbol();
  }

  /** Returns for how long symbols have been in flight without the first being acknowledged. */
  public long getStallMicros(long nowMicros) {
    return sendBuffer.getInFlightCount() == 0 ? 0 : nowMicros - progressMicros;
  }

  /** Returns the time since the last packet arrived. */
  long getSilenceMicros(long nowMicros) {
    return nowMicros - arrivalMicros;
  }

  /** Returns the smoothed round-trip time, or 0 before the first acknowledgement. */
  public long getRoundTripMicros() {
    return congestion.getRoundTripMicros();
  }

  public LinkState getState(long nowMicros) {
    boolean hasOldGap = receiveBuffer.hasGap() && nowMicros - gaplessMicros > MAX_REPAIR_MICROS;
    boolean isInboundDelayed =
        isPeerCongested
            || ((hasOldGap || arrivals.hasQueue())
                && nowMicros - arrivalMicros < PING_INTERVAL_MICROS);
    double capacity = congestion.getCapacity(nowMicros);
    long backlogMicros =
        congestion.isCongested()
            ? congestion.getQueueMicros()
                + (long)
                    (sendBuffer.countWaitingBytes(CARRIER_BYTES + PacketHeader.BYTES) / capacity)
            : 0;
    return new LinkState(congestion.isCongested(), capacity, backlogMicros, isInboundDelayed);
  }

  /**
   * Returns whether packets need a second, reliable carrier. Smaller packets follow oversized ones
   * there, because overtaking those would make them count as lost.
   */
  public boolean needsReliableCarrier() {
    return !isPathValid || sendBuffer.hasOversizedSymbol();
  }

  void setPathValid(boolean isValid) {
    isPathValid = isValid;
  }

  /**
   * Records that the next packet has taken a second carrier, which the first may overtake. For some
   * time, a gap is then no loss, and nor were those before it.
   */
  public void recordSecondCarrier(long nowMicros) {
    arrivals.ignoreGaps(nowMicros);
  }

  /** Forgets the capacity, because the packets were lost for their size or their carrier. */
  void restartCongestionControl() {
    congestion.clearCongestion();
  }

  private void applyFeedback(long nowMicros, long acknowledgedEnd) {
    if (acknowledgedEnd > sendBuffer.getAcknowledgedEnd()) {
      sendBuffer.acknowledgeBefore(acknowledgedEnd);
      progressMicros = nowMicros;
    }
    if (inbound.echoedPacketNumber - echoedPacketNumber > 0) {
      echoedPacketNumber = inbound.echoedPacketNumber;
      congestion.recordFeedback(nowMicros, inbound);
      arrivals.limitQueueDelay(congestion.getRoundTripQueueMicros());
      repairs.recordFeedback(nowMicros, inbound);
    }
  }

  private boolean canSendNewSymbol() {
    if (!sendBuffer.hasUnsentSymbol()) {
      return false;
    }
    double windowBytes =
        congestion.getBytesPerMicro() * (2 * getRoundTripMicros() + WINDOW_MARGIN_MICROS);
    return sendBuffer.getInFlightCount()
        < Math.clamp(
            (long) windowBytes / MAX_PACKET_BYTES,
            MIN_WINDOW_COUNT,
            SendBuffer.MAX_IN_FLIGHT_COUNT);
  }

  private void sendNewSymbols(long nowMicros) {
    long start = sendBuffer.getSentEnd();
    while (pacer.hasCredit() && canSendNewSymbol()) {
      chargeSymbol(sendBuffer.takeUnsentSymbol(nowMicros));
    }
    long end = sendBuffer.getSentEnd();
    for (long sequence = start; sequence < end; sequence++) {
      // Only the last packet of a segmented batch may be short, so the repair packets precede it.
      if (sequence == end - 1 && !needsReliableCarrier()) {
        sendRepairs(nowMicros, (int) (end - start));
      }
      sendSource(nowMicros, PacketKind.SOURCE, sequence);
    }
  }

  /** On a congested link, repair packets get only the rate that messages leave unused. */
  private void sendRepairs(long nowMicros, int sourceCount) {
    for (int count = repairs.allocateRepairs(nowMicros, sourceCount);
        count > 0 && (pacer.hasCredit() || !congestion.isCongested());
        count--) {
      long start =
          sendBuffer.findWindowStart(
              repairs.getWindowSize(), nowMicros - RepairPolicy.MAX_SYMBOL_AGE_MICROS);
      outbound.repairIndex++;
      outbound.sequence = (int) start;
      outbound.windowSize = (int) (sendBuffer.getSentEnd() - start);
      for (long sequence = start; sequence < sendBuffer.getSentEnd(); sequence++) {
        group.combination.addTerm(
            LinearCombination.getRepairCoefficient(outbound.repairIndex, sequence),
            sendBuffer.getSymbol(sequence));
      }
      Symbol repair = group.pool.acquireSymbol();
      group.combination.computeSum(repair);
      chargeSymbol(repair);
      ByteBuffer packet = startPacket(nowMicros, PacketHeader.REPAIR);
      sender.sendPacket(PacketKind.REPAIR, packet.put(repair.bytes, 0, repair.length).flip());
      group.pool.releaseSymbol(repair);
    }
  }

  private void sendSource(long nowMicros, PacketKind kind, long sequence) {
    Symbol symbol = sendBuffer.getSymbol(sequence);
    outbound.sequence = (int) sequence;
    ByteBuffer packet = startPacket(nowMicros, PacketHeader.SOURCE);
    sender.sendPacket(kind, packet.put(symbol.bytes, 0, symbol.length).flip());
  }

  private void sendAcknowledgement(long nowMicros, int type) {
    hasUnreportedArrival = false;
    nextGapReportMicros = nowMicros + GAP_REPORT_INTERVAL_MICROS;
    ByteBuffer packet = startPacket(nowMicros, type);
    receiveBuffer.writeBitmap(packet);
    sender.sendPacket(PacketKind.CONTROL, packet.flip());
  }

  private ByteBuffer startPacket(long nowMicros, int type) {
    if (type != PacketHeader.ACKNOWLEDGEMENT) {
      pingDueMicros = nowMicros + PING_INTERVAL_MICROS;
    }
    acknowledgementDueMicros = Long.MAX_VALUE;
    outbound.type = type;
    outbound.packetNumber++;
    outbound.sentMicros = (int) nowMicros;
    outbound.expectedSequence = (int) receiveBuffer.getExpectedSequence();
    outbound.isCongested = congestion.isCongested();
    outbound.hasGap = receiveBuffer.hasGap();
    arrivals.writeFeedback(outbound);
    outbound.writeTo(group.packet.clear());
    return group.packet;
  }

  private void chargeSymbol(Symbol symbol) {
    pacer.chargeBytes(CARRIER_BYTES + PacketHeader.BYTES + symbol.length);
  }
}
