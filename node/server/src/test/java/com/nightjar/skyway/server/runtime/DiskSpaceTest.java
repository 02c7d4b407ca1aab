package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replica.MemoryLevel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  @ParameterizedTest
  @CsvSource({
    "51, 100, 0, NORMAL",
    "49, 100, 0, FULL",
    "37, 100, 0, EXHAUSTED",
    "31025, 500000, 30000, NORMAL",
    "31000, 500000, 30000, FULL",
    "30700, 500000, 30000, EXHAUSTED"
  })
  void reservesSpaceForWritesAndCompaction(
      long freeMib, long totalMib, long indexMib, MemoryLevel expected) {
    assertThat(DiskSpace.create(freeMib << 20, totalMib << 20, indexMib << 20).getLevel())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"100, 100, 100", "100, 160, 40", "100, 210, 0", "100, 70, 70"})
  void outputOfRunningMergeCountsOnce(long liveBytes, long directoryBytes, long expected) {
    assertThat(DiskSpace.computeMergeBytes(liveBytes, directoryBytes)).isEqualTo(expected);
  }
}
