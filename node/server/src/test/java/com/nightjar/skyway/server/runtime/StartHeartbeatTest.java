package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replication.RestartRecord;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class StartHeartbeatTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final RestartRecord RECORD =
      new RestartRecord(3, 2, 1, 0, new RestartRecord.Heartbeat(SECOND_MICROS, 0));

  private final AtomicLong clock = new AtomicLong(SECOND_MICROS);

  @Test
  void keepsContinuityThroughLongLoad() throws InterruptedException {
    CountDownLatch readings = new CountDownLatch(10);
    try (StartHeartbeat heartbeat =
        new StartHeartbeat(
            RECORD,
            () -> {
              readings.countDown();
              return clock.addAndGet(2 * SECOND_MICROS);
            })) {
      readings.await();
      assertThat(heartbeat.advanceRecord().heartbeat().serviceMicros())
          .isGreaterThan(20 * SECOND_MICROS);
    }
  }

  @Test
  void endsContinuityAtPauseDuringLoad() {
    try (StartHeartbeat heartbeat = new StartHeartbeat(RECORD, clock::get)) {
      clock.addAndGet(10 * SECOND_MICROS);
      assertThat(heartbeat.advanceRecord()).isEqualTo(RECORD);
      assertThat(RECORD.isContinuousAt(clock.get())).isFalse();
    }
  }
}
