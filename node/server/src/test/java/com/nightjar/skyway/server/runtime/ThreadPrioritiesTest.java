package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ThreadPrioritiesTest {
  private static final Path OWN_TASK = Path.of("/proc/thread-self");
  private static final int NICE_FIELD_INDEX = 16;
  private static final int MAX_NICE = 19;

  @ParameterizedTest
  @CsvSource({"C2 CompilerThread0, 10", "store, 3", "step-0, 0"})
  void lowersOnlyBackgroundThreadsAndOnlyOnce(String name, int increment) throws Exception {
    FutureTask<Integer> nice =
        new FutureTask<>(() -> {
          ThreadPriorities.setPriority(OWN_TASK.toRealPath());
          ThreadPriorities.setPriority(OWN_TASK.toRealPath());
          return readNice();
        });
    Thread.ofPlatform().name(name).start(nice);

    assertThat(nice.get()).isEqualTo(Math.min(MAX_NICE, readNice() + increment));
  }

  private static int readNice() throws IOException {
    // The fields follow the thread's name, which may contain spaces.
    String stat = Files.readString(OWN_TASK.resolve("stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
