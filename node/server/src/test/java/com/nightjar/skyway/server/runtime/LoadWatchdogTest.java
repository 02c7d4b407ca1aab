package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class LoadWatchdogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final FailureLatch failure = new FailureLatch();

  @Test
  void blockedLoadFailsNode() {
    CompletableFuture<Boolean> disk = new CompletableFuture<>();
    assertThatThrownBy(() -> LoadWatchdog.runLoad(disk::join, TIMEOUT, failure))
        .hasMessageContaining("the load of the data directory has stalled");
    assertThat(failure.hasFailed()).isTrue();
    disk.complete(true);
  }

  @Test
  void loadMayOutlastTimeoutWhileOneOfItsThreadsWorks() throws IOException {
    FutureTask<List<byte[]>> scan =
        new FutureTask<>(() -> {
          List<byte[]> blocks = new ArrayList<>();
          for (long endNanos = System.nanoTime() + TIMEOUT.toNanos() * 3 / 2;
              System.nanoTime() - endNanos < 0;
              Thread.sleep(10)) {
            blocks.add(new byte[100]);
          }
          return blocks;
        });
    Callable<List<byte[]>> load =
        () -> {
          Thread.ofPlatform().start(scan);
          return scan.get();
        };
    assertThat(LoadWatchdog.runLoad(load, TIMEOUT, failure)).isNotEmpty();
  }
}
