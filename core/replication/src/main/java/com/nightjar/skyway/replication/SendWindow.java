package com.nightjar.skyway.replication;

import com.nightjar.skyway.link.QueueDelayFilter;
import java.util.ArrayDeque;

/**
 * The congestion control of one live link. Reports share the link with entries, so a long queue of
 * entries would make the peer unreachable.
 *
 * <p>The peer's echo acknowledges a frame, and gives its delay. The window is unlimited until a
 * queue grows. It then holds what the link delivers in a round trip and {@link
 * #TARGET_DELAY_MICROS}. A pause of either member is no queue, because the peer echoes only the
 * latest frame.
 */
final class SendWindow {
  private static final long TARGET_DELAY_MICROS = 100_000;

  /**
   * An interval lasts this long from its first echo, so it outlasts the echoes that waited during a
   * pause. Its end resizes the window.
   */
  private static final long INTERVAL_MICROS = 80_000;

  private static final long RATE_SMOOTHING_MICROS = 400_000;

  /** The link counts as congested for this long after its last queue. */
  private static final long CONGESTION_TIMEOUT_MICROS = 2_000_000;

  private static final long SATURATION_TIMEOUT_MICROS = 6_000_000;

  /** The window stays limited for this long after the last queue. */
  private static final long LIMIT_TIMEOUT_MICROS = 60_000_000;

  /** All members drain their congested links at once, because the links may share a queue. */
  private static final long DRAIN_MICROS = 3 * TARGET_DELAY_MICROS / 2;

  private static final long MIN_WINDOW_BYTES = 8 << 10;
  static final long UNLIMITED_BYTES = Integer.MAX_VALUE;
  private static final int MAX_TRACKED_FRAME_COUNT = 8_192;

  private record SentFrame(long sentAtMicros, long endOffset) {}

  private final ArrayDeque<SentFrame> unacknowledgedFrames = new ArrayDeque<>();

  /** Its samples include the offset between the two monotonic clocks. */
  private final QueueDelayFilter outboundDelays = new QueueDelayFilter();

  private final QueueDelayFilter roundTrips = new QueueDelayFilter();
  private long sentBytes;
  private long acknowledgedBytes;
  private long windowBytes = UNLIMITED_BYTES;
  private long withheldBytes;
  private long outboundQueueMicros;
  private double bytesPerMicro;
  private long fullAtMicros = Timing.DISTANT_PAST_MICROS;
  private long queuedAtMicros = Timing.DISTANT_PAST_MICROS;

  /** The first of the current run of high queueing delays, or 0. */
  private long onsetQueueMicros;

  private long intervalEndMicros = Long.MAX_VALUE;
  private long intervalStartPeerMicros = Timing.DISTANT_PAST_MICROS;
  private long intervalStartOffset;

  void recordFrame(long nowMicros, int byteCount) {
    sentBytes += byteCount;
    if (unacknowledgedFrames.size() == MAX_TRACKED_FRAME_COUNT) {
      unacknowledgedFrames.removeFirst();
    }
    unacknowledgedFrames.add(new SentFrame(nowMicros, sentBytes));
  }

  /** Counts another message on the link. The next frame's echo acknowledges it. */
  void recordMessage(int byteCount) {
    sentBytes += byteCount;
  }

  /** Sets how much of this member's own stream waits for the window. */
  void setWithheldBytes(long byteCount) {
    withheldBytes = byteCount;
  }

  void recordEcho(long nowMicros, ClockSample clocks) {
    boolean isNewLiveFrame = false;
    while (!unacknowledgedFrames.isEmpty()
        && unacknowledgedFrames.getFirst().sentAtMicros() <= clocks.echoedMicros()) {
      SentFrame frame = unacknowledgedFrames.removeFirst();
      acknowledgedBytes = frame.endOffset();
      isNewLiveFrame = frame.sentAtMicros() == clocks.echoedMicros();
    }
    if (!isNewLiveFrame) {
      return;
    }
    long arrivalPeerMicros = clocks.monotonicMicros() - clocks.echoDelayMicros();
    long maxRiseMicros = isLimited() ? TARGET_DELAY_MICROS : 0;
    outboundDelays.addSample(nowMicros, arrivalPeerMicros - clocks.echoedMicros(), maxRiseMicros);
    roundTrips.addSample(
        nowMicros, nowMicros - clocks.echoedMicros() - clocks.echoDelayMicros(), maxRiseMicros);
    intervalEndMicros = Math.min(intervalEndMicros, nowMicros + INTERVAL_MICROS);
    if (nowMicros >= intervalEndMicros) {
      updateRate(arrivalPeerMicros);
      resizeWindow(nowMicros);
      intervalEndMicros = Long.MAX_VALUE;
    }
  }

  /**
   * Records that a frame has left out entries because the window was full. A window that shows only
   * earlier traffic soon grows, so it is no congestion: the peer would drop a new relay.
   */
  void recordFullWindow(long nowMicros) {
    if (isSaturated(nowMicros)) {
      fullAtMicros = nowMicros;
    }
  }

  /** Returns whether entries have recently waited, in the link or for the window. */
  boolean isCongested(long nowMicros) {
    return hasRecentQueue(nowMicros)
        || nowMicros - fullAtMicros < Timing.CONGESTION_ALLOWANCE_MICROS;
  }

  /** Returns how many more bytes of this member's stream may wait for the window. */
  long getAppendBytes() {
    return windowBytes / 2 - withheldBytes;
  }

  /** Returns whether the window shows the link's capacity, and not only its traffic. */
  boolean isSaturated(long nowMicros) {
    return nowMicros - queuedAtMicros < SATURATION_TIMEOUT_MICROS;
  }

  private boolean hasRecentQueue(long nowMicros) {
    return nowMicros - queuedAtMicros < CONGESTION_TIMEOUT_MICROS;
  }

  /** Returns the age of the oldest unacknowledged frame, less the link's round trip. */
  long getOverdueMicros(long nowMicros) {
    SentFrame oldest = unacknowledgedFrames.peekFirst();
    return oldest == null ? 0 : nowMicros - oldest.sentAtMicros() - roundTrips.getBaseMicros();
  }

  long getWindowBytes() {
    return windowBytes;
  }

  /** Returns how many bytes of entries may be pushed. The last entry may exceed that. */
  int getPushBytes(MemberClock clock) {
    // A whole window in one frame would leave the link idle until its echo.
    return (int) Math.min(windowBytes / 4, getFreeBytes(clock, windowBytes));
  }

  /** Returns the same for a fetch response, which pushed entries must not starve. */
  int getFetchBytes(MemberClock clock) {
    return getFreeBytes(clock, windowBytes * 5 / 4);
  }

  /** Returns how long a new entry would wait for the link. Only a congested link's is positive. */
  long getBacklogMicros(long nowMicros) {
    return isCongested(nowMicros)
        ? Math.max(1, (long) (outboundQueueMicros + withheldBytes / bytesPerMicro))
        : 0;
  }

  /** Returns the shortest gap between two frames. Their reports alone can fill a link. */
  long getFrameIntervalMicros(long nowMicros) {
    return hasRecentQueue(nowMicros)
        ? Math.clamp(
            outboundQueueMicros / 4, Timing.MAX_HEARTBEAT_INTERVAL_MICROS, TARGET_DELAY_MICROS)
        : 0;
  }

  boolean isLimited() {
    return windowBytes != UNLIMITED_BYTES;
  }

  private int getFreeBytes(MemberClock clock, long limitBytes) {
    if (!isLimited()) {
      return Integer.MAX_VALUE;
    }
    boolean isDraining =
        hasRecentQueue(clock.getNowMicros())
            && Math.floorMod(clock.getSteeredMicros(), QueueDelayFilter.PERIOD_MICROS)
                < DRAIN_MICROS;
    return isDraining
        ? 0
        : Math.clamp(limitBytes - (sentBytes - acknowledgedBytes), 0, Integer.MAX_VALUE);
  }

  /** Uses the peer's clock, because the echoes may have been delayed and arrive in a burst. */
  private void updateRate(long arrivalPeerMicros) {
    double elapsedMicros = (double) Math.max(1, arrivalPeerMicros - intervalStartPeerMicros);
    bytesPerMicro +=
        Math.min(1, elapsedMicros / RATE_SMOOTHING_MICROS)
            * ((acknowledgedBytes - intervalStartOffset) / elapsedMicros - bytesPerMicro);
    intervalStartPeerMicros = arrivalPeerMicros;
    intervalStartOffset = acknowledgedBytes;
  }

  private void resizeWindow(long nowMicros) {
    // The window would shorten a longer queue, and without a limit it would grow.
    long maxSteadyMicros = isLimited() ? 5 * TARGET_DELAY_MICROS / 4 : Long.MAX_VALUE;
    outboundQueueMicros = outboundDelays.finishInterval(maxSteadyMicros);
    long totalQueueMicros =
        roundTrips.finishInterval(isLimited() ? 2 * maxSteadyMicros : Long.MAX_VALUE);
    if (detectQueue(totalQueueMicros)) {
      queuedAtMicros = nowMicros;
    }
    long inboundQueueMicros =
        Math.clamp(totalQueueMicros - outboundQueueMicros, 0, TARGET_DELAY_MICROS);
    long echoMicros =
        roundTrips.getBaseMicros() + inboundQueueMicros + Timing.MAX_HEARTBEAT_INTERVAL_MICROS;
    long targetBytes =
        Math.clamp(
            (long) (bytesPerMicro * (echoMicros + TARGET_DELAY_MICROS)),
            MIN_WINDOW_BYTES,
            UNLIMITED_BYTES - 1);
    if (nowMicros - queuedAtMicros > LIMIT_TIMEOUT_MICROS) {
      windowBytes = UNLIMITED_BYTES;
    } else if (!isLimited() || outboundQueueMicros > TARGET_DELAY_MICROS) {
      windowBytes = targetBytes;
    } else {
      windowBytes = Math.max(windowBytes, targetBytes);
    }
  }

  /** A long inbound queue counts too, because it hides the outbound one. */
  private boolean detectQueue(long totalQueueMicros) {
    long queueMicros = Math.max(outboundQueueMicros, totalQueueMicros - outboundQueueMicros);
    if (queueMicros <= TARGET_DELAY_MICROS / 2) {
      onsetQueueMicros = 0;
      return false;
    }
    if (onsetQueueMicros == 0) {
      onsetQueueMicros = queueMicros;
    }
    // Without a limit a queue keeps growing, unlike the delay of a longer route.
    return isLimited()
        ? outboundQueueMicros > TARGET_DELAY_MICROS / 2
            || totalQueueMicros > 3 * TARGET_DELAY_MICROS
        : queueMicros > onsetQueueMicros + TARGET_DELAY_MICROS / 2;
  }
}
