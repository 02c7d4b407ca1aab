package com.nightjar.skyway.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
  @Test
  void repeatsTaskAfterExceptionAndError() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    AtomicInteger runCount = new AtomicInteger();
    PeriodicTask.startTask(
        channel.eventLoop(),
        Duration.ofSeconds(1),
        () -> {
          if (runCount.incrementAndGet() == 1) {
            throw new IllegalStateException();
          }
          throw new StackOverflowError();
        });

    for (int second = 0; second < 3; second++) {
      channel.runPendingTasks();
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
    }

    assertThat(runCount).hasValue(3);
  }
}
