package com.nightjar.skyway.link;

import static com.nightjar.skyway.link.LinearCombination.MAX_WINDOW_SIZE;
import static com.nightjar.skyway.link.SendBuffer.MAX_IN_FLIGHT_COUNT;

import java.nio.ByteBuffer;

/** Orders the source symbols, and keeps one window of delivered ones for the repair symbols. */
final class ReceiveBuffer {
  private static final int CAPACITY = 2 * MAX_IN_FLIGHT_COUNT;

  private final SymbolPool pool;
  private final SymbolRing symbols = new SymbolRing(CAPACITY);
  private final RepairDecoder decoder;
  private final MessageAssembler assembler = new MessageAssembler();
  private long expectedSequence;
  private long receivedEnd;
  private boolean isMalformed;

  ReceiveBuffer(LinkGroup group) {
    pool = group.pool;
    decoder = new RepairDecoder(symbols, group);
  }

  /** Returns the first symbol that has not been delivered. */
  long getExpectedSequence() {
    return expectedSequence;
  }

  boolean hasGap() {
    return receivedEnd > expectedSequence;
  }

  /** Stores the body of a source or repair packet, or returns false if it is malformed. */
  boolean addSymbol(PacketHeader header, ByteBuffer body) {
    boolean isSource = header.type == PacketHeader.SOURCE;
    int symbolCount = isSource ? 1 : header.windowSize;
    long start = PacketHeader.expandNumber(header.sequence, expectedSequence);
    long end = start + symbolCount;
    if (body.remaining() <= Symbol.PREFIX_BYTES
        || (isSource && body.getShort(body.position()) != body.remaining())
        || symbolCount == 0
        || symbolCount > MAX_WINDOW_SIZE
        || start < 0
        || end > expectedSequence + MAX_IN_FLIGHT_COUNT) {
      return false;
    }
    if (end <= expectedSequence || (isSource && symbols.hasSymbol(start))) {
      return true;
    }
    Symbol symbol = pool.acquireSymbol();
    symbol.copyFrom(body);
    if (isSource) {
      symbols.putSymbol(start, symbol);
      receivedEnd = Math.max(receivedEnd, end);
      decoder.recordSource(start);
    } else {
      decoder.addRepair(start, end, header.repairIndex, symbol);
    }
    return true;
  }

  /** See {@link Link#deliverMessages}. */
  boolean deliverMessages(Link.MessageReceiver receiver) {
    decoder.recoverSymbols(expectedSequence);
    while (!isMalformed && symbols.hasSymbol(expectedSequence)) {
      isMalformed = !assembler.addSymbol(symbols.getSymbol(expectedSequence), receiver);
      if (expectedSequence >= MAX_WINDOW_SIZE) {
        pool.releaseSymbol(symbols.removeSymbol(expectedSequence - MAX_WINDOW_SIZE));
      }
      expectedSequence++;
    }
    return !isMalformed;
  }

  /** Writes the body of a {@link PacketHeader#ACKNOWLEDGEMENT}. */
  void writeBitmap(ByteBuffer output) {
    for (long start = expectedSequence; start < receivedEnd; start += Byte.SIZE) {
      int bits = 0;
      for (int bitIndex = 0; bitIndex < Byte.SIZE; bitIndex++) {
        bits |= symbols.hasSymbol(start + bitIndex) ? 1 << bitIndex : 0;
      }
      output.put((byte) bits);
    }
  }
}
