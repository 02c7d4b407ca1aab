package com.nightjar.skyway.replica.status;

/**
 * Where early retries fill the sockets. The nodes whose prompt refusals cause them may see no retry
 * themselves, so the receiver tells them. It is thread-safe. See journal/input-backlog.md.
 */
public final class RetryBacklog {
  private static final long REPORT_INTERVAL_MICROS = 100_000;

  private volatile boolean hasOwnBacklog;
  private volatile long peerBacklogEndMicros = Long.MIN_VALUE;
  private long nextReportMicros = Long.MIN_VALUE;

  /** Sets this node's state, and returns whether any node of the shard group has a backlog. */
  public boolean exchangeBacklog(boolean hasBacklog, long nowMicros) {
    hasOwnBacklog = hasBacklog;
    return hasBacklog || nowMicros < peerBacklogEndMicros;
  }

  public void recordPeerReport(long nowMicros) {
    peerBacklogEndMicros = nowMicros + 2 * REPORT_INTERVAL_MICROS;
  }

  /** Returns whether the peers must be told now. One thread calls it. */
  public boolean pollDueReport(long nowMicros) {
    boolean isDue = hasOwnBacklog && nowMicros >= nextReportMicros;
    if (isDue) {
      nextReportMicros = nowMicros + REPORT_INTERVAL_MICROS;
    }
    return isDue;
  }
}
