package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.IntervalTimer;
import java.util.ArrayDeque;

/** The value that a rising position had a fixed time ago, on the monotonic clock. */
final class DelayedPosition {
  private static final int SAMPLE_COUNT = 20;

  private record Sample(long position, long dueMicros) {}

  private final long delayMicros;
  private final IntervalTimer timer;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long position = Positions.ORIGIN;

  DelayedPosition(long delayMicros) {
    this.delayMicros = delayMicros;
    timer = new IntervalTimer(delayMicros / SAMPLE_COUNT);
  }

  long getPosition() {
    return position;
  }

  void updatePosition(long currentPosition, long nowMicros) {
    if (timer.pollExpiry(nowMicros)) {
      samples.addLast(new Sample(currentPosition, nowMicros + delayMicros));
      while (samples.getFirst().dueMicros() <= nowMicros) {
        position = samples.removeFirst().position();
      }
    }
  }
}
