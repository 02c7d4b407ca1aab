package com.nightjar.skyway.replication;

/** The intervals and timeouts of the protocol. docs/protocol.md explains how they relate. */
final class Timing {
  static final long MAX_FLUSH_INTERVAL_MICROS = 50_000;

  /** The shortest gap between two frames that report no change. */
  static final long MIN_HEARTBEAT_INTERVAL_MICROS = 10_000;

  /** The longest gap between two frames. With a one-way delay it still fits in a round trip. */
  static final long MAX_HEARTBEAT_INTERVAL_MICROS = 24_000;

  /** How long a log record that no verdict waits for, such as a horizon, may stay unsynced. */
  static final long MAX_SYNC_DELAY_MICROS = 50_000;

  /** A link that is this late is bypassed through a relay. */
  static final long RELAY_LATENESS_MICROS = 25_000;

  /** The lateness, beyond that of the median link, at which a voter fences an owner's stream. */
  static final long FENCE_TIMEOUT_MICROS = 50_000;

  /**
   * The lateness, beyond that of the median link, at which a peer or a watermark counts as missing.
   */
  static final long MIN_SUSPICION_TIMEOUT_MICROS = 90_000;

  static final long MAX_SUSPICION_TIMEOUT_MICROS = 1_000_000;

  /** How often the timeouts and watermark leads follow the recorded lags. */
  static final long LAG_REFRESH_INTERVAL_MICROS = 50_000;

  /** A peer is reachable until this long after the echo of a frame was due. */
  static final long REACHABILITY_TIMEOUT_MICROS = 400_000;

  /** A peer's late echoes count while they advance this often. A timely one outlasts this. */
  static final long ECHO_PROGRESS_TIMEOUT_MICROS = 350_000;

  /** How much later echoes, entries and watermarks may arrive over a congested link. */
  static final long CONGESTION_ALLOWANCE_MICROS = 600_000;

  static final long HORIZON_INTERVAL_MICROS = 100_000;

  /** A fence closes a stream at its horizon, so the lead must outlast a takeover. */
  static final long HORIZON_LEAD_MICROS = 800_000;

  static final long SEAL_INTERVAL_MICROS = 50_000;

  /**
   * Covers the election and the first commit of a slow owner's hand-back. It stamps above this
   * lead.
   */
  static final long SEAL_LEAD_MICROS = 550_000;

  /** How long a majority must find an owner live before it displaces a surrogate. */
  static final long HAND_BACK_DELAY_MICROS = 250_000;

  /** How long released entries stay in the log, so that a short gap needs no snapshot. */
  static final long RETENTION_MICROS = 8_000_000;

  /** A monotonic time that is longer ago than any timeout. */
  static final long DISTANT_PAST_MICROS = Long.MIN_VALUE / 4;

  private Timing() {}
}
