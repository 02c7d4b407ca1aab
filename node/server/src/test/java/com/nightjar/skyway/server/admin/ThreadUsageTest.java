package com.nightjar.skyway.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadUsageTest {
  @TempDir private Path taskDirectory;

  /** Two serving threads each run and wait for the given part of 1,000 ns, on two processors. */
  @ParameterizedTest
  @CsvSource({"100, 0, 0.2, 0.1", "100, 200, 0.56, 0.3", "900, 100, 1.82, 1"})
  void countsWaitsOfServingThreadsUnlessTheyCauseThem(
      long runningNanos, long waitingNanos, double expectedCores, double expectedBusiestCores)
      throws IOException {
    writeThread(1, "step-1", 5000, 7000);
    ThreadUsage earlier = ThreadUsage.readUsage(taskDirectory, 0, Map.of(1, 5000L));
    writeThread(1, "step-1", 5000 + runningNanos, 7000 + waitingNanos);
    writeThread(2, "step-0", runningNanos, waitingNanos);
    writeThread(3, "C2 CompilerThre", 500, 500);
    Files.createDirectory(taskDirectory.resolve("4"));

    ThreadUsage.Demand demand =
        ThreadUsage.readUsage(taskDirectory, 1000, Map.of(1, 5000 + runningNanos, 2, runningNanos))
            .computeDemand(earlier, 2);

    assertThat(demand.totalCores()).isCloseTo(expectedCores, within(1e-9));
    assertThat(demand.busiestThreadCores()).isCloseTo(expectedBusiestCores, within(1e-9));
  }

  private void writeThread(int id, String name, long runningNanos, long waitingNanos)
      throws IOException {
    Path directory = Files.createDirectories(taskDirectory.resolve(Integer.toString(id)));
    Files.writeString(directory.resolve("comm"), name + "\n");
    Files.writeString(directory.resolve("schedstat"), runningNanos + " " + waitingNanos + " 9\n");
  }
}
