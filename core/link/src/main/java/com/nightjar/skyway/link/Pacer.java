package com.nightjar.skyway.link;

/** A token bucket that follows its caller's intervals, so that rare polls cost no throughput. */
final class Pacer {
  /** Unused credit is kept for this long. */
  private static final long MAX_SAVED_MICROS = 20_000;

  private static final long MAX_CONGESTED_SAVED_MICROS = 3_000;
  private static final long MAX_INTERVAL_MICROS = 25_000;

  private long refillMicros;
  private double creditBytes;

  Pacer(long nowMicros) {
    refillMicros = nowMicros - MAX_INTERVAL_MICROS;
  }

  void refillCredit(long nowMicros, CongestionController congestion) {
    double bytesPerMicro = congestion.getBytesPerMicro();
    long savedMicros = congestion.isCongested() ? MAX_CONGESTED_SAVED_MICROS : MAX_SAVED_MICROS;
    creditBytes =
        Math.min(creditBytes, bytesPerMicro * savedMicros)
            + bytesPerMicro * Math.min(nowMicros - refillMicros, MAX_INTERVAL_MICROS);
    refillMicros = nowMicros;
  }

  boolean hasCredit() {
    return creditBytes > 0;
  }

  /** The last packet may overdraw the credit. */
  void chargeBytes(int wireBytes) {
    creditBytes -= wireBytes;
  }
}
