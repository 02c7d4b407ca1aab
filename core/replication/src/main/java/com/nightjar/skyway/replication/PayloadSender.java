package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one large payload to one peer in fragments between the frames. The frame with its entry
 * then only refers to it. {@link PayloadAssembler} has the formats.
 */
final class PayloadSender {
  /** A payload that neither a plan nor an entry has needed for this long yields to another. */
  static final long EXPIRY_MICROS = 200_000;

  /** The window has opened on any fast link by then. */
  private static final long START_MICROS = 1_000_000;

  final PayloadWindow window = new PayloadWindow();

  private byte @Nullable [] payload;
  private int sentBytes;

  /** It also identifies the transfer. */
  private long startMicros = Timing.DISTANT_PAST_MICROS;

  private long neededAtMicros = Timing.DISTANT_PAST_MICROS;

  /**
   * Starts or continues the transfer unless another is needed, and returns whether it has ended.
   */
  boolean offerPayload(byte[] offered, long nowMicros) {
    if (!Arrays.equals(payload, offered)) {
      if (isNeeded(nowMicros)) {
        return false;
      }
      payload = offered;
      sentBytes = 0;
      startMicros = Math.max(startMicros + 1, nowMicros);
    }
    neededAtMicros = nowMicros;
    return sentBytes == offered.length;
  }

  /** Returns whether the transfer is far behind one that has ended. */
  boolean isSlow(long nowMicros) {
    return payload != null
        && nowMicros - startMicros > START_MICROS
        && sentBytes < payload.length / AppendBudget.MAX_CAPACITY_RATIO;
  }

  boolean isFragmentDue(long nowMicros) {
    return payload != null
        && sentBytes < payload.length
        && isNeeded(nowMicros)
        && window.refreshFragmentBytes(nowMicros) > 0;
  }

  /** A frame must follow, whose echo shows that the fragment has arrived. */
  void sendDueFragment(long nowMicros, Consumer<ByteBuffer> sender) {
    if (payload != null && isFragmentDue(nowMicros)) {
      int byteCount = Math.min(payload.length - sentBytes, window.refreshFragmentBytes(nowMicros));
      sender.accept(PayloadAssembler.encodeFragment(startMicros, payload, sentBytes, byteCount));
      sentBytes += byteCount;
      window.recordBytes(byteCount, nowMicros);
    }
  }

  /** Returns the bytes of the entries before one whose transfer has not ended, or -1. */
  int countBytesBeforeTransfer(Segment segment, long nowMicros) {
    int index = payload != null && sentBytes < payload.length ? findEntry(segment) : -1;
    if (index < 0) {
      return -1;
    }
    neededAtMicros = nowMicros;
    return segment.entries().subList(0, index).stream().mapToInt(LogEntry::getByteCount).sum();
  }

  /** Encodes the frame, without the payload if its transfer has ended. */
  ByteBuffer encodeFrame(Frame frame, FrameCodec codec) {
    if (payload instanceof byte[] sent && sentBytes == sent.length) {
      for (int segmentIndex = 0; segmentIndex < frame.segments().size(); segmentIndex++) {
        int entryIndex = findEntry(frame.segments().get(segmentIndex));
        if (entryIndex >= 0) {
          payload = null;
          return PayloadAssembler.encodeReference(
              startMicros, sent, frame, segmentIndex, entryIndex, codec);
        }
      }
    }
    return codec.encodeFrame(frame);
  }

  private boolean isNeeded(long nowMicros) {
    return payload != null && nowMicros - neededAtMicros < EXPIRY_MICROS;
  }

  private int findEntry(Segment segment) {
    for (int index = 0; index < segment.entries().size(); index++) {
      if (Arrays.equals(segment.entries().get(index).payload, payload)) {
        return index;
      }
    }
    return -1;
  }
}
