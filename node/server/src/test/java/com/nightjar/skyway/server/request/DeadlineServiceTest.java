package com.nightjar.skyway.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replica.TimeAgreement;
import com.nightjar.skyway.server.http.TestServer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DeadlineServiceTest {
  @ParameterizedTest
  @CsvSource({"62, 58, -17", "30, 90, 15", "5, 100, 40"})
  void statedDeadlineNeverExtendsTheLimitFromTheStartOfAPause(
      long pauseSeconds, long timeoutSeconds, long expectedSeconds) throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      server.getReplica().setTimeAgreement(TimeAgreement.CONFIRMED);
      long resumeNanos = System.nanoTime();
      AtomicLong clock = new AtomicLong(resumeNanos - TimeUnit.SECONDS.toNanos(pauseSeconds));
      PauseDetector pauses = new PauseDetector(clock::get);
      clock.set(resumeNanos);
      try (DeadlineService deadlines = new DeadlineService(server.getReplica(), pauses)) {
        RequestDeadline deadline =
            deadlines.createDeadline(deadlines.findServiceMillis() + timeoutSeconds * 1000);

        assertThat(deadline.nanos() - resumeNanos)
            .isEqualTo(TimeUnit.SECONDS.toNanos(expectedSeconds));
      }
    }
  }
}
