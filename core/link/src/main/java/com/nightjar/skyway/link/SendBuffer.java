package com.nightjar.skyway.link;

import java.nio.ByteBuffer;

/**
 * Cuts messages into source symbols, and keeps each until it is acknowledged. In the stream, a
 * message follows four bytes: its tag, a bit that says whether it starts with a {@link
 * PrefixDelta}, and its length.
 */
final class SendBuffer {
  /** The most symbols that are sent and unacknowledged. The receiver has space for as many. */
  static final int MAX_IN_FLIGHT_COUNT = 4_096;

  private static final int CAPACITY = 8_192;

  /** A symbol is lost once a packet that was sent this much later has arrived. */
  private static final long REORDER_TOLERANCE_MICROS = 6_000;

  /** The sending time of a symbol that waits for its retransmission. */
  private static final long LOST = Long.MAX_VALUE;

  /** The receiver needs space for the prefix beside the delta. */
  private static final int MAX_DELTA_MESSAGE_BYTES =
      Link.MAX_MESSAGE_BYTES - 2 * PrefixDelta.MAX_DELTA_BYTES;

  private final SymbolPool pool;
  private final ByteBuffer delta;
  private final PrefixDelta prefixes = new PrefixDelta();
  private final SymbolRing symbols = new SymbolRing(CAPACITY);
  private final long[] sentMicros = new long[MAX_IN_FLIGHT_COUNT];
  private final ByteBuffer messageHeader = ByteBuffer.allocate(Integer.BYTES);
  private int maxSymbolBytes = Symbol.MAX_BYTES;

  // acknowledgedEnd <= sentEnd <= queuedEnd. No symbol below lostStart is marked as lost, and none
  // from retransmittedEnd on was sent twice.
  private long acknowledgedEnd;
  private long sentEnd;
  private long queuedEnd;
  private long lostStart = Long.MAX_VALUE;
  private long retransmittedEnd;
  private long oversizedEnd;
  private long unsentBytes;

  SendBuffer(LinkGroup group) {
    pool = group.pool;
    delta = group.delta;
  }

  void setMaxSymbolBytes(int byteCount) {
    oversizedEnd = byteCount < maxSymbolBytes ? queuedEnd : oversizedEnd;
    maxSymbolBytes = byteCount;
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  boolean hasOversizedSymbol() {
    return acknowledgedEnd < oversizedEnd;
  }

  /** Returns the size of the unsent and the lost symbols, each with {@code headerBytes}. */
  long countWaitingBytes(int headerBytes) {
    long byteCount = unsentBytes + (queuedEnd - sentEnd) * (headerBytes + Symbol.PREFIX_BYTES);
    for (long sequence = Math.max(lostStart, acknowledgedEnd);
        sequence < retransmittedEnd;
        sequence++) {
      byteCount +=
          sentMicros[getIndex(sequence)] == LOST ? headerBytes + getSymbol(sequence).length : 0;
    }
    return byteCount;
  }

  /** Copies the message, or returns false if the buffer is too full. */
  boolean addMessage(int tag, ByteBuffer message, boolean allowsDelta) {
    boolean hasDelta = allowsDelta && message.remaining() <= MAX_DELTA_MESSAGE_BYTES;
    int maxBytes = message.remaining() + (hasDelta ? PrefixDelta.MAX_DELTA_BYTES : 0);
    int symbolCount = maxBytes / (maxSymbolBytes - Symbol.PREFIX_BYTES) + 2;
    if (queuedEnd + symbolCount - acknowledgedEnd > CAPACITY) {
      return false;
    }
    ByteBuffer suffix = message.duplicate();
    int header = tag << MessageAssembler.TAG_SHIFT;
    delta.limit(0);
    if (hasDelta) {
      prefixes.encodePrefix(suffix, delta);
      header |= MessageAssembler.DELTA_FLAG;
    }
    appendBytes(messageHeader.putInt(0, header | (delta.remaining() + suffix.remaining())));
    appendBytes(delta);
    appendBytes(suffix);
    return true;
  }

  long getAcknowledgedEnd() {
    return acknowledgedEnd;
  }

  long getSentEnd() {
    return sentEnd;
  }

  boolean hasUnsentSymbol() {
    return sentEnd < queuedEnd;
  }

  int getInFlightCount() {
    return (int) (sentEnd - acknowledgedEnd);
  }

  Symbol getSymbol(long sequence) {
    return symbols.getSymbol(sequence);
  }

  /** Completes the first unsent symbol, and counts it as sent. */
  Symbol takeUnsentSymbol(long nowMicros) {
    sentMicros[getIndex(sentEnd)] = nowMicros;
    Symbol symbol = getSymbol(sentEnd++);
    symbol.writePrefix();
    unsentBytes -= symbol.length - Symbol.PREFIX_BYTES;
    return symbol;
  }

  boolean hasLostSymbol() {
    for (lostStart = Math.max(lostStart, acknowledgedEnd); lostStart < sentEnd; lostStart++) {
      if (sentMicros[getIndex(lostStart)] == LOST) {
        return true;
      }
    }
    lostStart = Long.MAX_VALUE;
    return false;
  }

  /** Counts the first lost symbol as sent again. Requires {@link #hasLostSymbol}. */
  long takeLostSequence(long nowMicros) {
    sentMicros[getIndex(lostStart)] = nowMicros;
    return lostStart;
  }

  /** Returns the start of the last symbols in flight that were sent from {@code minMicros} on. */
  long findWindowStart(int maxSize, long minMicros) {
    long lowest = Math.max(acknowledgedEnd, sentEnd - maxSize);
    long start = sentEnd;
    while (start > lowest && sentMicros[getIndex(start - 1)] >= minMicros) {
      start--;
    }
    return start;
  }

  void acknowledgeBefore(long sequence) {
    while (acknowledgedEnd < sequence) {
      pool.releaseSymbol(symbols.removeSymbol(acknowledgedEnd++));
    }
  }

  /**
   * Marks the symbols as lost that the peer lacks, although it has a packet of {@code
   * echoedSentMicros}. {@code bitmap} starts at the first unacknowledged symbol.
   */
  void detectLosses(long echoedSentMicros, ByteBuffer bitmap) {
    for (long sequence = acknowledgedEnd; sequence < sentEnd; sequence++) {
      int bitIndex = (int) (sequence - acknowledgedEnd);
      if (sentMicros[getIndex(sequence)] >= echoedSentMicros - REORDER_TOLERANCE_MICROS) {
        if (sequence >= retransmittedEnd) {
          return;
        }
      } else if (bitIndex / Byte.SIZE >= bitmap.remaining()
          || (bitmap.get(bitmap.position() + bitIndex / Byte.SIZE) & (1 << (bitIndex % Byte.SIZE)))
              == 0) {
        sentMicros[getIndex(sequence)] = LOST;
        lostStart = Math.min(lostStart, sequence);
        retransmittedEnd = Math.max(retransmittedEnd, sequence + 1);
      }
    }
  }

  private void appendBytes(ByteBuffer input) {
    int offset = input.position();
    unsentBytes += input.remaining();
    while (offset < input.limit()) {
      if (!hasUnsentSymbol() || getSymbol(queuedEnd - 1).length >= maxSymbolBytes) {
        Symbol empty = pool.acquireSymbol();
        empty.length = Symbol.PREFIX_BYTES;
        symbols.putSymbol(queuedEnd++, empty);
      }
      Symbol symbol = getSymbol(queuedEnd - 1);
      int byteCount = Math.min(input.limit() - offset, maxSymbolBytes - symbol.length);
      input.get(offset, symbol.bytes, symbol.length, byteCount);
      symbol.length += byteCount;
      offset += byteCount;
    }
  }

  private static int getIndex(long sequence) {
    return (int) sequence & (MAX_IN_FLIGHT_COUNT - 1);
  }
}
