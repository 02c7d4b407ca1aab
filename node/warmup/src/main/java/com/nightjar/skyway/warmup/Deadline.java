package com.nightjar.skyway.warmup;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** A time limit that is suspended while {@code isExtended} holds. */
record Deadline(long limitNanos, BooleanSupplier isExtended) {
  Deadline(Duration duration, BooleanSupplier isExtended) {
    this(System.nanoTime() + duration.toNanos(), isExtended);
  }

  Deadline(Duration duration) {
    this(duration, () -> false);
  }

  boolean hasTimeLeft() {
    return limitNanos - System.nanoTime() > 0 || isExtended.getAsBoolean();
  }
}
