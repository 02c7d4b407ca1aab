package com.nightjar.skyway.storage;

import java.io.InterruptedIOException;

/** Limits the rate at which a scrub reads. */
@FunctionalInterface
public interface ScrubPacer {
  /** Follows a read of {@code byteCount} bytes. An exception ends the scrub. */
  void waitAfterRead(long byteCount) throws InterruptedIOException;
}
