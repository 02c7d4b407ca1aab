package com.nightjar.skyway.replication;

import java.util.ArrayDeque;

/**
 * Limits the bytes of large payloads that are in flight on one link. An idle link does not know its
 * capacity, so the window starts small, and grows fast only until an echo shows a queue.
 */
final class PayloadWindow {
  /** A link of 1 Mbit/s passes this within the reachability timeout. */
  static final int INITIAL_BYTES = 32 << 10;

  private static final int MIN_BYTES = INITIAL_BYTES / 4;

  /** Each fragment has its own echo, so that the first of a burst need not wait for the last. */
  private static final double BURST_SHARE = 0.125;

  private static final double MAX_PACED_SHARE = 0.5;

  /** Exceeds the gap between two frames, and is below the lateness that causes a fence. */
  private static final long MAX_DELAY_MICROS = 35_000;

  private static final long IDLE_MICROS = 2_000_000;
  private static final double INITIAL_GAIN = 4;
  private static final double PROBE_GAIN = 1.25;

  /** {@code inFlightBytes} includes the batch. */
  private record Batch(long sentMicros, int byteCount, long inFlightBytes) {}

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long inFlightBytes;
  private double windowBytes;
  private boolean hasQueued;
  private long roundTripMicros = 1;
  private long usedAtMicros = Timing.DISTANT_PAST_MICROS;

  /** Returns how many more bytes may be sent. */
  long refreshFreeBytes(long nowMicros) {
    if (nowMicros - usedAtMicros > IDLE_MICROS) {
      windowBytes = INITIAL_BYTES;
      hasQueued = false;
    }
    return (long) windowBytes - inFlightBytes;
  }

  /** Returns the size of the next fragment, or 0 if none is due. */
  int refreshFragmentBytes(long nowMicros) {
    long freeBytes = refreshFreeBytes(nowMicros);
    // Until the first queue, a window leaves in one burst, whose delay shows the capacity.
    double share =
        hasQueued
            ? Math.min((nowMicros - usedAtMicros) / (double) roundTripMicros, MAX_PACED_SHARE)
            : BURST_SHARE;
    int byteCount = (int) Math.min(freeBytes, share * windowBytes);
    return byteCount >= MIN_BYTES / 4 ? byteCount : 0;
  }

  /** Counts bytes that precede the link's next frame. */
  void recordBytes(int byteCount, long nowMicros) {
    inFlightBytes += byteCount;
    usedAtMicros = nowMicros;
    batches.add(new Batch(nowMicros, byteCount, inFlightBytes));
  }

  /** Applies the echo of the frame that {@code link} has just received. */
  void releaseBatches(PeerLink link) {
    while (batches.peek() instanceof Batch batch && batch.sentMicros() <= link.getEchoedMicros()) {
      batches.remove();
      roundTripMicros = link.delay.getSmoothedRoundTripMicros();
      inFlightBytes -= batch.byteCount();
      long delayMicros =
          link.getReceivedAtMicros()
              - link.getClockSample().echoDelayMicros()
              - batch.sentMicros()
              - link.delay.getMinRoundTripMicros();
      hasQueued |= delayMicros > MAX_DELAY_MICROS;
      // A busy processor delays echoes too, and a smaller window would not help against that.
      if (delayMicros > MAX_DELAY_MICROS && link.backlog.isCongested()) {
        windowBytes = Math.max(MIN_BYTES, windowBytes - batch.byteCount() / 4.0);
      } else {
        double gain = hasQueued ? PROBE_GAIN : INITIAL_GAIN;
        double limitBytes = Math.max(windowBytes, gain * batch.inFlightBytes());
        windowBytes = Math.min(windowBytes + (gain - 1) * batch.byteCount(), limitBytes);
      }
    }
  }
}
