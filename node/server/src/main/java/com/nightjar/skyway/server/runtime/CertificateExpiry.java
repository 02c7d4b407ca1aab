package com.nightjar.skyway.server.runtime;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;

/** Follows the expiry of a certificate. One thread polls, and any thread may read. */
final class CertificateExpiry {
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);
  private static final Duration WARNING_INTERVAL = Duration.ofDays(1);

  private final Supplier<Instant> expiry;
  private Instant nextWarningTime = Instant.MIN;

  CertificateExpiry(Supplier<Instant> expiry) {
    this.expiry = expiry;
  }

  Instant getExpiry() {
    return expiry.get();
  }

  /** Returns whether a warning is due at {@code now}. */
  boolean pollWarning(Instant now) {
    if (now.isBefore(getExpiry().minus(WARNING_PERIOD)) || now.isBefore(nextWarningTime)) {
      return false;
    }
    nextWarningTime = now.plus(WARNING_INTERVAL);
    return true;
  }
}
