package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replication.RestartRecord;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Advances the heartbeat of a {@link RestartRecord} while a replica loads and warms up, so that
 * only the time without a running process counts as an interruption. It writes no file, so starts
 * that keep failing end the continuity. Thread-safe.
 */
final class StartHeartbeat implements AutoCloseable {
  private final LongSupplier machineMicros;
  private final Thread thread;
  private RestartRecord record;

  StartHeartbeat(RestartRecord record, LongSupplier machineMicros) {
    this.record = record;
    this.machineMicros = machineMicros;
    thread = Thread.ofPlatform().name("start-heartbeat").daemon().start(this::runHeartbeats);
  }

  /** Returns the record with a current heartbeat, unless this process was interrupted. */
  synchronized RestartRecord advanceRecord() {
    record = record.advanceHeartbeat(machineMicros.getAsLong());
    return record;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runHeartbeats() {
    try {
      while (advanceRecord().isContinuousAt(machineMicros.getAsLong())) {
        TimeUnit.MICROSECONDS.sleep(RestartRecord.Heartbeat.INTERVAL_MICROS);
      }
    } catch (InterruptedException _) {
      // The replica has started or stopped.
    }
  }
}
